"""Keeps one intent equal to the robot's planned path."""

import time
from datetime import datetime, timedelta, timezone
from itertools import accumulate, pairwise
from math import dist

from cairn_client import Client, NotFoundError, Route
from shapely.geometry import LineString

from .map_frame import MAX_EDGE_M, MapFrame
from .settings import Settings

# The intent's times are estimates, so it is renewed this often even if the path stays in its corridor.
RENEWAL_INTERVAL_S = 600


class PathIntent:
    """A planner publishes a path every second, so only one that leaves the last corridor changes the intent."""

    def __init__(self, client: Client, frame: MapFrame, settings: Settings) -> None:
        self._client = client
        self._frame = frame
        self._settings = settings
        self.path: LineString = LineString()
        """In the map frame; empty without a plan."""
        self._is_synchronized = True
        self._corridor = self.path
        self._declared_at_s = 0.0

    def set_path(self, points: list[tuple[float, float]]) -> None:
        """A path of fewer than two different points withdraws the intent."""
        path = LineString(points if len(set(points)) > 1 else [])
        self.path = path.simplify(self._settings.route_buffer_m / 10)
        self._is_synchronized = False

    def synchronize_intent(self) -> None:
        """After a `CairnError`, the next call tries again."""
        if self._is_synchronized:
            return
        is_recent = time.monotonic() - self._declared_at_s < RENEWAL_INTERVAL_S
        if self.path.is_empty:
            self._client.delete_intent(self._settings.intent_name, timeout_s=self._settings.timeout_s)
            self._corridor = self.path
        elif not (is_recent and self._corridor.covers(self.path)):
            self._put_intent()
            self._corridor = self.path.buffer(self._settings.route_buffer_m / 2)
            self._declared_at_s = time.monotonic()
        self._is_synchronized = True

    def fetch_progress(self) -> dict[str, object]:
        """Return the diagnostic values that say whether waiting would help; none without an intent."""
        if self._corridor.is_empty:
            return {}
        try:
            progress = self._client.get_intent_progress(self._settings.intent_name, timeout_s=self._settings.timeout_s)
        except NotFoundError:
            # The intent has expired, or the node has lost it, so the next synchronization declares it again.
            self._corridor = LineString()
            self._is_synchronized = False
            return {}
        values: dict[str, object] = {"is_known_to_station": progress.is_known_to_station}
        for index, coming in enumerate(progress.passes):
            values[f"passes.{index}.end_at"] = coming.end_at
            values[f"passes.{index}.expected_gain"] = coming.expected_gain
        return values

    def _put_intent(self) -> None:
        settings = self._settings
        # The conversion then adds no vertex, which would lack a time.
        line = self.path.segmentize(0.99 * MAX_EDGE_M)
        now = datetime.now(timezone.utc)
        offsets_m = accumulate((dist(start, end) for start, end in pairwise(line.coords)), initial=0.0)
        route = Route(
            geometry=self._frame.convert_to_geojson(line),
            buffer_m=settings.route_buffer_m,
            times=[now + timedelta(seconds=offset_m / settings.speed_m_per_s) for offset_m in offsets_m],
        )
        self._client.put_intent(settings.intent_name, route=route, expected_at=now, timeout_s=settings.timeout_s)
