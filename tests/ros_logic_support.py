"""A clock, fixes and settings for the tests of the ROS bridge's logic, which need neither ROS nor a node."""

import time

import pytest
from cairn_client.terrain.frame import MapFrame
from cairn_ros import clock, pauses
from cairn_ros.fixes import Fix
from cairn_ros.settings import Settings
from shapely.geometry import Point

FRAME = MapFrame(68.5, -150)
SYSTEM_TIME_OFFSET_S = 1_800_000_000


class FakeClock:
    """Replaces the module `time` in the bridge's modules that date fixes and messages."""

    CLOCK_BOOTTIME = time.CLOCK_BOOTTIME

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.uptime_s = 1000.0
        for module in (clock, pauses):
            monkeypatch.setattr(module, "time", self)

    def clock_gettime(self, _: int) -> float:
        return self.uptime_s

    def time(self) -> float:
        return self.uptime_s + SYSTEM_TIME_OFFSET_S

    def get_arrival(self) -> clock.Arrival:
        return clock.Arrival(self.time(), self.uptime_s)

    def create_fix(self, x: float, y: float, variance_m2: float = 0, clock_offset_s: float = 0) -> Fix:
        lon, lat = FRAME.unproject_geometry(Point(x, y)).coords[0]
        return Fix(lat, lon, self.time() + clock_offset_s, self.get_arrival(), variance_m2)


def create_settings(**changes: object) -> Settings:
    required = {"datum_lat": FRAME.datum_lat, "datum_lon": FRAME.datum_lon, "max_age_s": 3600}
    return Settings.model_validate(required | changes)
