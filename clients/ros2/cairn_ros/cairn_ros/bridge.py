"""The ROS node. It reports the position and the path to Cairn, draws the keepout mask and publishes diagnostics."""

import math
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from operator import attrgetter
from typing import TYPE_CHECKING

import numpy as np
import rclpy
from cairn_client import Client
from cairn_client.terrain.frame import MapFrame
from diagnostic_msgs.msg import DiagnosticArray, DiagnosticStatus, KeyValue
from nav_msgs.msg import Odometry, Path
from pydantic import ValidationError
from rclpy.duration import Duration
from rclpy.executors import SingleThreadedExecutor
from rclpy.node import Node
from rclpy.qos import QoSProfile, ReliabilityPolicy
from rclpy.signals import SignalHandlerOptions
from sensor_msgs.msg import NavSatFix

from .capture_queue import RecordingContext
from .clock import get_uptime_s
from .dds_profile import apply_dds_profile
from .fixes import FixHistory
from .georeference import Georeferencer
from .mask_builder import MaskBuilder
from .mask_client import MaskClient
from .messages import HAS_MESSAGE_INFO, MessageInfo, adapt_callback, get_publication_time_s, read_fix, read_pose
from .path_intent import PathIntent
from .pauses import PauseTracker
from .recorder import TopicRecorder
from .settings import parse_settings
from .track import Track

if TYPE_CHECKING:
    from .terrain_publisher import TerrainPublisher

POSITION_INTERVAL_S = 10
KIND_CHECK_INTERVAL_S = 60
# The messages of a pause need its fixes and poses. Without its time of publication, a delayed fix would count as new.
FIX_QOS = QoSProfile(depth=400 if HAS_MESSAGE_INFO else 1, reliability=ReliabilityPolicy.BEST_EFFORT)
ODOMETRY_QOS = QoSProfile(depth=2000, reliability=ReliabilityPolicy.BEST_EFFORT)
ODOMETRY_TOPIC = "odometry/global"
SPIN_TIMEOUT_S = 0.05
OLD_FIX_FAILURE = "no position fix has arrived within max_fix_age_s"
OVERDUE_FAILURE = "the update of the mask is overdue"
# An update of the mask is overdue after `update_interval_s` and this many times `timeout_s`.
UPDATE_TIMEOUT_FACTOR = 2
# A stop takes messages until none has arrived for the first time, or for the second time in all.
STOP_IDLE_S = 0.5
STOP_RECEPTION_S = 2
# Before and after that, it empties the middleware's queues, for at most this long in all.
STOP_BACKLOG_TIMEOUT_S = 60
# It then waits for the node, until none of them has been stored for this long.
STOP_PUT_TIMEOUT_S = 5


class Bridge:
    """The main thread runs every callback, and never waits for the Cairn node.

    The mask, the reports and each topic have a thread for their requests. All intervals use monotonic clocks.
    """

    def __init__(self, node: Node, token: str) -> None:
        parameters = {name: parameter.value for name, parameter in node.get_parameters_by_prefix("").items()}
        self.settings = settings = parse_settings(parameters)
        self._node = node
        self._executor = SingleThreadedExecutor()
        self._executor.add_node(node)
        # Each thread repeats its own requests.
        self._client = Client(settings.url, token, retry_count=1)
        frame = MapFrame(settings.datum_lat, settings.datum_lon, settings.datum_yaw_rad)
        self._intent = PathIntent(self._client, frame, settings)
        self._fixes = FixHistory(settings.max_fix_age_s)
        self._pauses = PauseTracker()
        self._track = Track(frame, settings.track_width_m, settings.max_track_age_s)
        self._mask_builder = MaskBuilder(self._client, frame, self._intent, self._track, settings)
        self._update_timeout_s = settings.update_interval_s + UPDATE_TIMEOUT_FACTOR * settings.timeout_s
        self._position_sent_at_s = self._kinds_checked_at_s = -math.inf
        self._diagnosed_at_s = self._mask_updated_at_s = get_uptime_s()
        self._kind_failures: list[str] = []
        self._path_failure: str | None = None
        self._unreported_path_failure: str | None = None
        # The failures and values of the two statuses.
        self._answer_result: tuple[list[str], dict[str, object]] = ([OLD_FIX_FAILURE], {})
        self._report_result: tuple[list[str], dict[str, object]] = ([], {})

        # Without a fix the robot may be anywhere, so the server's mask, which closes all ground, stays until then.
        self._publishers: list[MaskClient | TerrainPublisher] = [MaskClient(node, settings.map_frame)]
        self._terrain: TerrainPublisher | None = None
        steps = [self._update_mask, self._send_reports, self._check_kinds]
        if settings.max_slope_deg is not None:
            # Only this needs GDAL.
            from . import terrain_publisher

            terrain = terrain_publisher.TerrainPublisher(node, self._client, frame, settings, settings.max_slope_deg)
            self._publishers.append(terrain)
            self._terrain = terrain
            steps += [layer.redraw_slopes for layer in terrain.layers]
        self._diagnostics_publisher = node.create_publisher(DiagnosticArray, "/diagnostics", 10)
        node.create_subscription(NavSatFix, "gps/fix", adapt_callback(self._handle_fix), FIX_QOS)
        node.create_subscription(Path, "plan", self._handle_path, 1)
        self._georeferencer = Georeferencer(settings)
        node.create_subscription(Odometry, ODOMETRY_TOPIC, self._handle_odometry, ODOMETRY_QOS)
        context = RecordingContext(self._client, frame, settings, self._fixes, self._pauses, self._georeferencer)
        self._recorders = [TopicRecorder(node, context, topic) for topic in settings.observations.values()]
        self._queues = [recorder.queue for recorder in self._recorders]
        for run_step in steps:
            threading.Thread(target=self._repeat_step, args=(run_step,), daemon=True).start()

    def spin_once(self) -> None:
        self._executor.spin_once(timeout_sec=SPIN_TIMEOUT_S)
        self._pauses.record_activity()
        now_s = get_uptime_s()
        # This precedes the renewal, so that the mask from before a pause gets no new lease.
        if now_s - self._mask_updated_at_s > self._update_timeout_s and self._answer_result[0] != [OVERDUE_FAILURE]:
            self._close_mask(OVERDUE_FAILURE)
        for publisher in self._publishers:
            publisher.renew_lease()
        if not self._georeferencer.has_odometry:
            self._georeferencer.has_odometry = self._node.count_publishers(ODOMETRY_TOPIC) > 0
        for queue in self._queues:
            queue.locate_captures()
        if now_s - self._diagnosed_at_s >= self.settings.update_interval_s:
            self._diagnosed_at_s = now_s
            self._publish_diagnostics()

    def stop_updates(self) -> bool:
        """Close the mask, and store the messages that have arrived. Return whether the node confirmed them all."""
        for publisher in self._publishers:
            publisher.end_lease()
        deadline_s = time.monotonic() + STOP_BACKLOG_TIMEOUT_S
        self._take_backlog(deadline_s)
        started_at_s = time.monotonic()

        def measure_idle_s(field: str) -> float:
            return time.monotonic() - max([started_at_s, *map(attrgetter(field), self._recorders)])

        while measure_idle_s("received_at_s") < STOP_IDLE_S and time.monotonic() - started_at_s < STOP_RECEPTION_S:
            self._executor.spin_once(timeout_sec=SPIN_TIMEOUT_S)
        is_drained = self._take_backlog(deadline_s)
        # A publisher that is still active may have sent more.
        is_cut_off = measure_idle_s("received_at_s") < STOP_IDLE_S
        for queue in self._queues:
            queue.locate_captures(may_wait=False)
        if is_cut_off or any(queue.count_waiting() for queue in self._queues):
            # A service manager may kill the bridge before the last report.
            counts = {name: value for queue in self._queues for name, value in queue.get_values().items()}
            self._node.get_logger().warning(f"stopping; no later message is stored, and some may wait: {counts}")
        started_at_s = time.monotonic()
        while (
            any(it.count_waiting() for it in self._queues)
            and measure_idle_s("queue.completed_at_s") < STOP_PUT_TIMEOUT_S
        ):
            time.sleep(SPIN_TIMEOUT_S)
        abandoned_count = sum(queue.abandon_waiting() for queue in self._queues)
        for failure in (failure for recorder in self._recorders for failure in recorder.list_failures()):
            self._node.get_logger().error(failure)
        self._answer_result = (["the bridge has stopped"], {})
        self._publish_diagnostics()
        self._diagnostics_publisher.wait_for_all_acked(Duration(seconds=self.settings.timeout_s))
        return is_drained and not abandoned_count

    def _take_backlog(self, deadline_s: float) -> bool:
        """Return whether each topic's queue in the middleware was empty by the monotonic `deadline_s`."""
        recorders = self._recorders
        while recorders := [recorder for recorder in recorders if recorder.take_message()]:
            # The fixes and the reports of lost messages keep arriving.
            self._executor.spin_once(timeout_sec=0)
            if time.monotonic() > deadline_s:
                self._node.get_logger().error("stopping; ROS holds an unknown number of messages that are not stored")
                return False
        return True

    def _repeat_step(self, run_step: Callable[[], None]) -> None:
        while True:
            next_at_s = time.monotonic() + self.settings.update_interval_s
            run_step()
            time.sleep(max(next_at_s - time.monotonic(), 0))

    def _handle_fix(self, message: NavSatFix, info: MessageInfo) -> None:
        fix = read_fix(message, self._pauses.estimate_arrival(get_publication_time_s(info)))
        if fix and self._fixes.add_fix(fix):
            self._track.add_fix(fix)

    def _handle_odometry(self, message: Odometry) -> None:
        self._georeferencer.add_pose(message.header.frame_id, read_pose(message))

    def _handle_path(self, path: Path) -> None:
        points = [(pose.pose.position.x, pose.pose.position.y) for pose in path.poses]
        try:
            if points and path.header.frame_id != self.settings.map_frame:
                raise ValueError(f"it has frame_id {path.header.frame_id!r}, expected {self.settings.map_frame!r}")
            self._intent.set_path(points)
            self._path_failure = None
        except ValueError as error:
            self._path_failure = self._unreported_path_failure = f"the path was not stored: {error}"

    def _close_mask(self, failure: str) -> None:
        for publisher in self._publishers:
            publisher.close_mask(self.settings.unverified_cost)
        self._answer_result = ([failure], {})

    def _update_mask(self) -> None:
        started_at_s = get_uptime_s()
        try:
            for queue in self._queues:
                self._mask_builder.hazards.add_own_hazards(queue.take_hazards())
            if self._fixes.last_fix:
                mask = self._mask_builder.build_mask(self._fixes.last_fix)
                failures = [] if self._fixes.get_recent_fix() else [OLD_FIX_FAILURE]
                if get_uptime_s() - started_at_s > self._update_timeout_s:
                    failures.append(OVERDUE_FAILURE)
                min_cost = np.int8(self.settings.unverified_cost if failures else 0)
                if self._terrain:
                    self._terrain.set_extents(mask)
                for publisher in self._publishers:
                    publisher.set_mask(mask.extent, np.maximum(mask.costs, min_cost))
                self._answer_result = (failures + mask.failures, mask.values)
        except Exception as error:  # Every failure closes the mask.
            self._close_mask(f"the mask could not be drawn: {error!r}")
        self._mask_updated_at_s = get_uptime_s()

    def _check_kinds(self) -> None:
        """The node archives a kind that the manifest lacks, but no answer lists it."""
        if not self._queues or time.monotonic() - self._kinds_checked_at_s < KIND_CHECK_INTERVAL_S:
            return
        try:
            kinds = sorted(kind.name for kind in self._client.get_fleet(timeout_s=self.settings.timeout_s).kinds)
        except Exception as error:  # The next step tries again.
            self._kind_failures = [f"the kinds of the topics are not checked: {error}"]
            return
        self._kinds_checked_at_s = time.monotonic()
        self._kind_failures = [
            f"the messages of {topic.topic} are in no answer or mask: kind {topic.kind!r} is not one of {kinds}"
            for topic in self.settings.observations.values()
            if topic.kind not in kinds
        ]
        for failure in self._kind_failures:
            self._node.get_logger().error(failure)

    def _send_reports(self) -> None:
        fix = self._fixes.get_recent_fix()
        try:
            if fix and time.monotonic() - self._position_sent_at_s >= POSITION_INTERVAL_S:
                self._client.put_position(lat=fix.lat, lon=fix.lon, timeout_s=self.settings.timeout_s)
                self._position_sent_at_s = time.monotonic()
            self._intent.synchronize_intent()
            self._report_result = ([], self._intent.fetch_progress())
        except Exception as error:  # The next step tries again.
            self._report_result = ([f"the position or the intent was not stored: {error}"], {})

    def _publish_diagnostics(self) -> None:
        failures, values = self._report_result
        path_failure, self._unreported_path_failure = self._path_failure or self._unreported_path_failure, None
        failures = [path_failure, *failures] if path_failure else failures
        failures = failures + self._kind_failures
        for recorder in self._recorders:
            failures, values = failures + recorder.list_failures(), values | recorder.queue.get_values()
        answer_failures, answer_values = self._answer_result
        answer_failures = answer_failures + [failure for it in self._publishers if (failure := it.failure)]
        statuses = [
            self._build_status("answer", answer_failures, answer_values),
            self._build_status("reports", failures, values),
        ]
        diagnostics = DiagnosticArray(status=statuses)
        diagnostics.header.stamp = self._node.get_clock().now().to_msg()
        self._diagnostics_publisher.publish(diagnostics)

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


def main() -> None:
    # The token is no ROS parameter, because every ROS node can read those.
    token = os.environ.get("CAIRN_TOKEN") or sys.exit("error: set CAIRN_TOKEN to an API token with the write scope")
    stop_requested = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda *_: stop_requested.set())
    with apply_dds_profile():
        # rclpy's own signal handlers would shut ROS down before the last messages are stored.
        rclpy.init(signal_handler_options=SignalHandlerOptions.NO)
        node = Node("cairn", automatically_declare_parameters_from_overrides=True)
    try:
        bridge = Bridge(node, token)
    except ValidationError as error:
        causes = [f"parameter {'.'.join(map(str, cause['loc']))}: {cause['msg']}" for cause in error.errors()]
        sys.exit(f"error: {'; '.join(causes)}")
    try:
        while not stop_requested.is_set():
            bridge.spin_once()
    finally:
        is_complete = bridge.stop_updates()
    node.destroy_node()
    rclpy.shutdown()
    # Threads may still wait for the Cairn node or run native code, which the interpreter's shutdown would unload.
    os._exit(0 if is_complete else 1)


if __name__ == "__main__":
    main()
