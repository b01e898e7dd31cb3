"""Keeps one intent equal to the robot's planned path."""

import time
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from itertools import accumulate, pairwise
from math import dist

from cairn_client import Client, NotFoundError, Route
from cairn_client.terrain.frame import MAX_EDGE_M, MapFrame, check_coordinates
from shapely.geometry import LineString, MultiPoint

from .settings import Settings

# The intent's times are estimates, so it is renewed this often even if the path stays in its corridor.
RENEWAL_INTERVAL_S = 600


@dataclass(frozen=True)
class DeclaredPath:
    line: LineString
    """In the map frame."""
    route: Route
    """As the node has stored it."""
    declared_at_s: float


class PathIntent:
    """A planner publishes a path every second, so only one that leaves the last corridor changes the intent.

    One thread may call `set_path` while another synchronizes.
    """

    def __init__(self, client: Client, frame: MapFrame, settings: Settings) -> None:
        self._client = client
        self._frame = frame
        self._settings = settings
        self.path: LineString = LineString()
        """In the map frame; empty without a plan."""
        self.declared: DeclaredPath | None = None
        """None without an intent, and while the outcome of a request is unknown."""
        self._synchronized_path: LineString | None = self.path

    def set_path(self, points: list[tuple[float, float]]) -> None:
        """A path of fewer than two different points withdraws the intent. Raises `ValueError` for an invalid one."""
        check_coordinates(MultiPoint(points))
        path = LineString(points if len(set(points)) > 1 else [])
        self.path = path.simplify(self._settings.route_buffer_m / 10)

    def synchronize_intent(self) -> None:
        """After a `CairnError`, the next call tries again."""
        path, settings = self.path, self._settings
        if path is self._synchronized_path:
            return
        if not self._is_declared(path):
            self.declared = self._synchronized_path = None
            if path.is_empty:
                self._client.delete_intent(settings.intent_name, timeout_s=settings.timeout_s)
            else:
                self.declared = DeclaredPath(path, self._put_intent(path), time.monotonic())
        self._synchronized_path = path

    def _is_declared(self, path: LineString) -> bool:
        if not self.declared or time.monotonic() - self.declared.declared_at_s >= RENEWAL_INTERVAL_S:
            return False
        return bool(self.declared.line.buffer(self._settings.route_buffer_m / 2).covers(path))

    def fetch_progress(self) -> dict[str, object]:
        """Return the diagnostic values that say whether waiting would help; none without an intent."""
        if not self.declared:
            return {}
        name, timeout_s = self._settings.intent_name, self._settings.timeout_s
        try:
            progress = self._client.get_intent_progress(name, timeout_s=timeout_s)
            route = self._client.get_intent(name, timeout_s=timeout_s).route
        except NotFoundError:
            route = None
        if route != self.declared.route:
            # The intent has expired or is lost, or the node has applied a request after its timeout.
            self.declared = self._synchronized_path = None
            return {}
        values: dict[str, object] = {"is_known_to_station": progress.is_known_to_station}
        for index, coming in enumerate(progress.passes):
            values[f"passes.{index}.end_at"] = coming.end_at
            values[f"passes.{index}.expected_gain"] = coming.expected_gain
        return values

    def _put_intent(self, path: LineString) -> Route:
        settings = self._settings
        # The conversion then adds no vertex, which would lack a time.
        line = path.segmentize(0.99 * MAX_EDGE_M)
        now = datetime.now(timezone.utc)
        offsets_m = accumulate((dist(start, end) for start, end in pairwise(line.coords)), initial=0.0)
        route = Route(
            geometry=self._frame.convert_to_geojson(line),
            buffer_m=settings.route_buffer_m,
            times=[now + timedelta(seconds=offset_m / settings.speed_m_per_s) for offset_m in offsets_m],
        )
        stored = self._client.put_intent(
            settings.intent_name, route=route, expected_at=now, timeout_s=settings.timeout_s
        )
        return stored.route or route
