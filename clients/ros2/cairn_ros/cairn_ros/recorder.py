"""Puts the messages of one topic as observations. Each is stored, or counted as lost."""

import importlib
import math
import threading
import time
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any

from cairn_client import ApiError, Client, TransportError
from cairn_client.terrain.frame import MapFrame, check_coordinates
from geometry_msgs.msg import PointStamped, PolygonStamped
from rclpy.node import Node, SubscriptionEventCallbacks
from rclpy.qos import HistoryPolicy, QoSProfile, ReliabilityPolicy
from rclpy.serialization import serialize_message
from rclpy.subscription import Subscription
from shapely.geometry import Point, Polygon

from .fixes import FixHistory, get_stamp_s
from .georeference import MAX_POSE_OFFSET_S, Georeferencer
from .pauses import PauseTracker
from .settings import ObservationTopic

# The memory of the messages that wait for the node. Each counts with its payload and `CAPTURE_OVERHEAD_BYTES`.
MAX_WAITING_BYTES = 256 << 20
CAPTURE_OVERHEAD_BYTES = 1024
# The node is overloaded, restarting or full, so a later attempt can succeed.
RETRIED_STATUSES = (408, 429, 502, 503, 504, 507)
RETRY_DELAY_S = 0.5
LOG_INTERVAL_S = 1


@dataclass(frozen=True)
class Capture:
    payload: bytes
    captured_at: datetime
    location: dict[str, Any]
    """The put's position and footprint."""
    georeference: dict[str, Any]


class TopicRecorder:
    """The subscription's callback only queues a message with its time and position. A thread of its own puts it."""

    def __init__(
        self,
        node: Node,
        client: Client,
        frame: MapFrame,
        frame_name: str,
        topic: ObservationTopic,
        fixes: FixHistory,
        pauses: PauseTracker,
        georeferencer: Georeferencer,
    ) -> None:
        self._logger = node.get_logger()
        self._client = client
        self._frame = frame
        self._frame_name = frame_name
        self._topic = topic
        self._fixes = fixes
        self._pauses = pauses
        self._georeferencer = georeferencer
        self._missing_pose_count = 0
        self._accepted_at_s = -math.inf
        self.received_at_s = -math.inf
        self.stored_at_s = -math.inf
        self._condition = threading.Condition()
        self._waiting: deque[Capture] = deque()
        self._waiting_bytes = 0
        self._delay_cause: str | None = None
        self._subscription_failure: str | None = None
        self.lost_count = 0
        self._loss_cause = ""
        package, _, type_name = topic.type.split("/")
        message_type = getattr(importlib.import_module(f"{package}.msg"), type_name)
        reliability = ReliabilityPolicy.BEST_EFFORT if topic.best_effort else ReliabilityPolicy.RELIABLE
        events = SubscriptionEventCallbacks(
            message_lost=lambda info: self._record_loss("ROS did not deliver it", info.total_count_change),
            incompatible_qos=lambda _: self._record_mismatch("its QoS does not match; check best_effort"),
        )
        # The constructor of ROS 2 Humble lacks this event.
        events.incompatible_type = lambda _: self._record_mismatch(f"its type is not {topic.type}")
        # With KEEP_LAST, the middleware would overwrite the messages of a burst without a report.
        qos = QoSProfile(history=HistoryPolicy.KEEP_ALL, reliability=reliability)
        # ROS 2 Humble passes no information with a message.
        has_info = hasattr(Subscription, "CallbackType")
        callback = self._handle_message if has_info else lambda message: self._handle_message(message, {})
        self._subscription = node.create_subscription(message_type, topic.topic, callback, qos, event_callbacks=events)
        threading.Thread(target=self._put_captures, daemon=True).start()

    def count_waiting(self) -> int:
        return len(self._waiting)

    def list_failures(self) -> list[str]:
        """A loss stays in the list for as long as the bridge runs."""
        failures = [self._subscription_failure] if self._subscription_failure else []
        if self.lost_count:
            failures.append(self._describe_losses())
        if cause := self._delay_cause:
            failures.append(f"{self.count_waiting()} message(s) of {self._topic.topic} wait for the node: {cause}")
        return failures

    def get_values(self) -> dict[str, object]:
        name = self._topic.topic
        return {
            f"{name}.lost_count": self.lost_count,
            f"{name}.waiting_count": self.count_waiting(),
            f"{name}.missing_pose_count": self._missing_pose_count,
        }

    def take_message(self) -> bool:
        """Queue one message that the middleware holds. Unlike the executor, it returns whether there was one."""
        with self._subscription.handle:
            taken = self._subscription.handle.take_message(self._subscription.msg_type, False)
        if taken:
            self._handle_message(*taken)
        return bool(taken)

    def abandon_waiting(self) -> int:
        """Count the waiting messages as lost, and return their number."""
        with self._condition:
            count = len(self._waiting)
            self._waiting.clear()
            self._delay_cause = None
        if count:
            self._record_loss("the bridge stopped before the node confirmed it", count)
        return count

    def _describe_losses(self) -> str:
        return f"{self.lost_count} message(s) of {self._topic.topic} were not stored; the last: {self._loss_cause}"

    def _record_loss(self, cause: str, count: int = 1) -> None:
        with self._condition:
            self.lost_count += count
            self._loss_cause = cause
            self._logger.error(self._describe_losses(), throttle_duration_sec=LOG_INTERVAL_S)

    def _record_mismatch(self, cause: str) -> None:
        self._subscription_failure = f"the messages of a publisher of {self._topic.topic} are not stored: {cause}"

    def _handle_message(self, message: object, info: Mapping[str, Any]) -> None:
        self.received_at_s = time.monotonic()
        if self.received_at_s - self._accepted_at_s < self._topic.min_interval_s:
            return
        published_at_s = info.get("source_timestamp", 0) / 1e9
        stamp_s = get_stamp_s(message) or (published_at_s if self._pauses.is_delayed(published_at_s) else 0)
        try:
            captured_at = datetime.fromtimestamp(stamp_s or time.time(), timezone.utc)
            location = self._locate_message(message, stamp_s)
            georeference = self._build_georeference(message, captured_at)
            capture = Capture(serialize_message(message), captured_at, location, georeference)
        except Exception as error:  # No message may end the bridge.
            return self._record_loss(str(error))
        size_bytes = len(capture.payload) + CAPTURE_OVERHEAD_BYTES
        with self._condition:
            if self._waiting_bytes + size_bytes > MAX_WAITING_BYTES:
                return self._record_loss(f"the messages that wait for the node would exceed {MAX_WAITING_BYTES} bytes")
            self._waiting.append(capture)
            self._waiting_bytes += size_bytes
            self._accepted_at_s = self.received_at_s
            self._condition.notify()

    def _put_captures(self) -> None:
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._waiting)
                capture = self._waiting[0]
            try:
                self._put_capture(capture)
                self.stored_at_s = time.monotonic()
            except Exception as error:
                if isinstance(error, TransportError) or (
                    isinstance(error, ApiError) and error.status in RETRIED_STATUSES
                ):
                    self._delay_cause = str(error)[-200:]
                    time.sleep(RETRY_DELAY_S)
                    continue
                self._record_loss(str(error))
                self._accepted_at_s = -math.inf
            with self._condition:
                self._delay_cause = None
                if self._waiting:
                    self._waiting_bytes -= len(self._waiting.popleft().payload) + CAPTURE_OVERHEAD_BYTES

    def _put_capture(self, capture: Capture) -> None:
        self._client.put_observation(
            capture.payload,
            kind=self._topic.kind,
            captured_at=capture.captured_at,
            importance=self._topic.importance,
            media_type="application/cdr",
            properties={"ros_type": self._topic.type, **capture.georeference},
            **capture.location,
        )

    def _build_georeference(self, message: object, captured_at: datetime) -> dict[str, Any]:
        if isinstance(message, PointStamped | PolygonStamped):
            return {}
        properties = self._georeferencer.build_properties(message, captured_at.timestamp())
        if properties is None:
            self._missing_pose_count += 1
            self._logger.warning(
                f"a message of {self._topic.topic} has no georeference: it is not in the frame {self._frame_name!r}, "
                f"and odometry/global has no pose in that frame within {MAX_POSE_OFFSET_S} s of its time",
                throttle_duration_sec=LOG_INTERVAL_S,
            )
        return properties or {}

    def _locate_message(self, message: object, stamp_s: float) -> dict[str, Any]:
        """Return the put's position and footprint: those of a point or polygon, and otherwise the robot's position."""
        if not isinstance(message, PointStamped | PolygonStamped):
            fix = self._fixes.find_fix(stamp_s)
            if fix is None:
                raise ValueError("no position fix has arrived within max_fix_age_s of its time")
            return {"lat": fix.lat, "lon": fix.lon, "radius_m": self._topic.radius_m}
        if message.header.frame_id != self._frame_name:
            raise ValueError(f"frame_id is {message.header.frame_id!r}, expected {self._frame_name!r}")
        extent: dict[str, Any]
        if isinstance(message, PointStamped):
            position = Point(message.point.x, message.point.y)
            check_coordinates(position)
            extent = {"radius_m": self._topic.radius_m}
        else:
            polygon = Polygon([(point.x, point.y) for point in message.polygon.points])
            check_coordinates(polygon)
            if polygon.is_empty:
                raise ValueError("the polygon has no point")
            position = polygon.representative_point()
            extent = {"footprint": self._frame.convert_to_geojson(polygon)}
        lon, lat = self._frame.convert_to_geojson(position)["coordinates"]
        return {"lat": lat, "lon": lon, **extent}
