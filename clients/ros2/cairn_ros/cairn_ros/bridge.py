"""The ROS node. It reports the position and the path to Cairn, and publishes the keepout mask and diagnostics."""

import array
import math
import os
import signal
import sys
import threading
import time

import rclpy
from cairn_client import CairnError, Client
from cairn_client.models import Answer, RankedHeader
from diagnostic_msgs.msg import DiagnosticArray, DiagnosticStatus, KeyValue
from nav_msgs.msg import OccupancyGrid, Path
from pydantic import ValidationError
from rclpy.duration import Duration
from rclpy.executors import MultiThreadedExecutor
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy
from rclpy.signals import SignalHandlerOptions
from sensor_msgs.msg import NavSatFix, NavSatStatus
from shapely.geometry import GeometryCollection, Point

from .keepout import Extent, compute_extent, draw_mask
from .map_frame import MapFrame
from .path_intent import PathIntent
from .recorder import TopicRecorder
from .settings import parse_settings

POSITION_INTERVAL_S = 10
# What Nav2's keepout filter subscribes with.
MASK_QOS = QoSProfile(depth=1, reliability=ReliabilityPolicy.RELIABLE, durability=DurabilityPolicy.TRANSIENT_LOCAL)
FIX_QOS = QoSProfile(depth=1, reliability=ReliabilityPolicy.BEST_EFFORT)


class Bridge:
    """Its own callbacks share the node's default group, so they never run at the same time."""

    def __init__(self, node: Node, token: str) -> None:
        parameters = {name: parameter.value for name, parameter in node.get_parameters_by_prefix("").items()}
        self.settings = settings = parse_settings(parameters)
        self._node = node
        self._client = Client(settings.url, token)
        self._frame = MapFrame(settings.datum_lat, settings.datum_lon, settings.datum_yaw_rad)
        self._intent = PathIntent(self._client, self._frame, settings)
        self._fix: NavSatFix | None = None
        self._fix_received_at_s = -math.inf
        self._position_sent_at_s = -math.inf
        self._path_failure: str | None = None
        # Of the last answer. They stay in the mask while the node is down.
        self._hazards: list[RankedHeader] = []
        self._published_key: object = None
        self._mask_lock = threading.Lock()
        self._is_stopped = False

        self._mask_publisher = node.create_publisher(OccupancyGrid, "keepout_filter_mask", MASK_QOS)
        self._diagnostics_publisher = node.create_publisher(DiagnosticArray, "/diagnostics", 10)
        node.create_subscription(NavSatFix, "gps/fix", self._handle_fix, FIX_QOS)
        node.create_subscription(Path, "plan", self._handle_path, 1)
        self._recorders = [
            TopicRecorder(node, self._client, self._frame, settings.map_frame, topic, self._get_recent_fix)
            for topic in settings.observations.values()
        ]
        self._publish_mask(self._compute_extent(), is_verified=False)
        node.create_timer(settings.update_interval_s, self._handle_timer)

    def stop_updates(self) -> None:
        """Publish a last mask without any clear ground, because Nav2 keeps using it. Any thread may call this."""
        with self._mask_lock:
            self._is_stopped = True
            self._publish_mask(self._compute_extent(), is_verified=False)
        self._mask_publisher.wait_for_all_acked(Duration(seconds=self.settings.timeout_s))

    def _handle_fix(self, fix: NavSatFix) -> None:
        has_position = abs(fix.latitude) <= 90 and abs(fix.longitude) <= 180
        if has_position and fix.status.status != NavSatStatus.STATUS_NO_FIX:
            self._fix = fix
            self._fix_received_at_s = time.monotonic()

    def _get_recent_fix(self) -> NavSatFix | None:
        return self._fix if time.monotonic() - self._fix_received_at_s <= self.settings.max_fix_age_s else None

    def _handle_path(self, path: Path) -> None:
        points = [(pose.pose.position.x, pose.pose.position.y) for pose in path.poses]
        if points and path.header.frame_id != self.settings.map_frame:
            self._path_failure = f"the path has frame_id {path.header.frame_id!r}, expected {self.settings.map_frame!r}"
        elif not all(math.isfinite(x + y) for x, y in points):
            self._path_failure = "the path has a position that is not finite"
        else:
            self._path_failure = None
            self._intent.set_path(points)

    def _handle_timer(self) -> None:
        diagnostics = DiagnosticArray(status=[self._update_mask(), self._send_reports()])
        diagnostics.header.stamp = self._node.get_clock().now().to_msg()
        self._diagnostics_publisher.publish(diagnostics)

    def _compute_extent(self) -> Extent:
        fix = self._fix
        position = self._frame.project_geometry(Point(fix.longitude, fix.latitude)) if fix else Point(0, 0)
        ground = GeometryCollection([position, self._intent.path])
        return compute_extent(ground, self.settings.mask_margin_m, self.settings.resolution_m)

    def _update_mask(self) -> DiagnosticStatus:
        settings = self.settings
        extent = self._compute_extent()
        failures = [] if self._get_recent_fix() else ["no position fix has arrived within max_fix_age_s"]
        values: dict[str, object] = {}
        try:
            geometry = self._frame.convert_to_geojson(extent.build_polygon())
            answer = self._client.query_area(geometry=geometry, timeout_s=settings.timeout_s)
        except CairnError as error:
            failures.append(f"the Cairn node gave no answer: {error}")
        else:
            self._hazards = [header for header in answer.current_observations if self._is_hazard(header)]
            result = answer.check_limits(
                max_age_s=settings.max_age_s,
                kinds=settings.hazard_kinds,
                min_history_s=settings.min_history_s,
                min_covered_share=settings.min_covered_share,
                min_estimated_recall=settings.min_estimated_recall,
            )
            failures += [shortfall.detail for shortfall in result.shortfalls]
            values = {"hazard_count": len(self._hazards), **describe_answer(answer)}
        with self._mask_lock:
            self._publish_mask(extent, is_verified=not failures and not self._is_stopped)
        return self._build_status("answer", failures, values)

    def _is_hazard(self, header: RankedHeader) -> bool:
        is_withdrawal = bool(header.supersedes) and header.properties.get("withdrawn") is True
        return header.kind in self.settings.hazard_kinds and not is_withdrawal

    def _publish_mask(self, extent: Extent, *, is_verified: bool) -> None:
        key = (extent, is_verified, {header.id for header in self._hazards})
        if key == self._published_key:
            return
        self._published_key = key
        footprints = map(self._frame.project_footprint, self._hazards)
        hazards = ((geometry, distance_m + self.settings.hazard_margin_m) for geometry, distance_m in footprints)
        # Nav2's filter ignores the value for unknown, -1, which would therefore read as clear ground.
        costs = draw_mask(extent, hazards, 0 if is_verified else self.settings.unverified_cost)
        mask = OccupancyGrid()
        mask.data = array.array("b", costs.tobytes())
        mask.header.frame_id = self.settings.map_frame
        mask.header.stamp = mask.info.map_load_time = self._node.get_clock().now().to_msg()
        mask.info.resolution = extent.resolution_m
        mask.info.width = extent.column_count
        mask.info.height = extent.row_count
        mask.info.origin.position.x = extent.min_x
        mask.info.origin.position.y = extent.min_y
        self._mask_publisher.publish(mask)

    def _send_reports(self) -> DiagnosticStatus:
        failures = [self._path_failure, *(recorder.failure for recorder in self._recorders)]
        fix = self._get_recent_fix()
        values: dict[str, object] = {}
        try:
            if fix and time.monotonic() - self._position_sent_at_s >= POSITION_INTERVAL_S:
                self._client.put_position(lat=fix.latitude, lon=fix.longitude, timeout_s=self.settings.timeout_s)
                self._position_sent_at_s = time.monotonic()
            self._intent.synchronize_intent()
            values = self._intent.fetch_progress()
        except CairnError as error:
            failures.append(f"the position or the intent was not stored: {error}")
        return self._build_status("reports", [failure for failure in failures if failure], values)

    def _build_status(self, name: str, failures: list[str], values: dict[str, object]) -> DiagnosticStatus:
        return DiagnosticStatus(
            name=f"{self._node.get_name()}: {name}",
            hardware_id=self.settings.url,
            level=DiagnosticStatus.ERROR if failures else DiagnosticStatus.OK,
            message="; ".join(failures) or "OK",
            values=[
                KeyValue(key=key, value="unknown" if value is None else str(value)) for key, value in values.items()
            ],
        )


def describe_answer(answer: Answer) -> dict[str, object]:
    values: dict[str, object] = {"estimated_recall": answer.estimated_recall, "next_contact_at": answer.next_contact_at}
    for kind, coverage in answer.coverage.items():
        for name in ("complete_through", "pending_count", "covered_share"):
            values[f"{kind}.{name}"] = getattr(coverage, name)
        values[f"{kind}.missing_bytes"] = coverage.known.size_bytes - coverage.known.on_board_bytes
    return values


def main() -> None:
    # The token is no ROS parameter, because every ROS node can read those.
    token = os.environ.get("CAIRN_TOKEN") or sys.exit("error: set CAIRN_TOKEN to an API token with the write scope")
    # rclpy's own signal handlers would shut the publisher down before the last mask.
    rclpy.init(signal_handler_options=SignalHandlerOptions.NO)
    stop_requested = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_requested.set())
    node = Node("cairn", automatically_declare_parameters_from_overrides=True)
    try:
        bridge = Bridge(node, token)
    except ValidationError as error:
        causes = [f"parameter {'.'.join(map(str, cause['loc']))}: {cause['msg']}" for cause in error.errors()]
        sys.exit(f"error: {'; '.join(causes)}")
    executor = MultiThreadedExecutor(num_threads=2 + len(bridge.settings.observations))
    executor.add_node(node)
    try:
        while not stop_requested.is_set():
            executor.spin_once(timeout_sec=0.2)
    finally:
        bridge.stop_updates()
        executor.shutdown(timeout_sec=bridge.settings.timeout_s)


if __name__ == "__main__":
    main()
