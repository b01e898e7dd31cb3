"""Puts the messages of one topic as observations."""

import importlib
import math
import time
from collections.abc import Callable
from datetime import datetime, timezone
from typing import Any

from cairn_client import CairnError, Client
from geometry_msgs.msg import PointStamped, PolygonStamped
from rclpy.callback_groups import MutuallyExclusiveCallbackGroup
from rclpy.node import Node
from rclpy.qos import QoSProfile, ReliabilityPolicy
from rclpy.serialization import serialize_message
from sensor_msgs.msg import NavSatFix
from shapely.errors import ShapelyError
from shapely.geometry import Point, Polygon

from .map_frame import MapFrame
from .settings import ObservationTopic

# The messages that can wait while a put is retried.
QUEUE_DEPTH = 100


class TopicRecorder:
    def __init__(
        self,
        node: Node,
        client: Client,
        frame: MapFrame,
        frame_name: str,
        topic: ObservationTopic,
        get_fix: Callable[[], NavSatFix | None],
    ) -> None:
        self._logger = node.get_logger()
        self._client = client
        self._frame = frame
        self._frame_name = frame_name
        self._topic = topic
        self._get_fix = get_fix
        self._stored_at_s = -math.inf
        self.failure: str | None = None
        """Why the last message was not stored."""
        package, _, type_name = topic.type.split("/")
        message_type = getattr(importlib.import_module(f"{package}.msg"), type_name)
        reliability = ReliabilityPolicy.BEST_EFFORT if topic.best_effort else ReliabilityPolicy.RELIABLE
        qos = QoSProfile(depth=QUEUE_DEPTH, reliability=reliability)
        # In its own group, a slow put delays neither the mask nor another topic.
        group = MutuallyExclusiveCallbackGroup()
        node.create_subscription(message_type, topic.topic, self._handle_message, qos, callback_group=group)

    def _handle_message(self, message: object) -> None:
        topic = self._topic
        if time.monotonic() - self._stored_at_s < topic.min_interval_s:
            return
        try:
            self._client.put_observation(
                serialize_message(message),
                kind=topic.kind,
                captured_at=get_capture_time(message),
                importance=topic.importance,
                media_type="application/cdr",
                properties={"ros_type": topic.type},
                **self._locate_message(message),
            )
        except (CairnError, ShapelyError, ValueError) as error:
            self.failure = f"a message of {topic.topic} was not stored: {error}"
            self._logger.error(self.failure)
        else:
            self.failure = None
            self._stored_at_s = time.monotonic()

    def _locate_message(self, message: object) -> dict[str, Any]:
        """Return the put's position and footprint: those of a point or polygon, and otherwise the robot's position."""
        if not isinstance(message, PointStamped | PolygonStamped):
            fix = self._get_fix()
            if fix is None:
                raise ValueError("no position fix has arrived within max_fix_age_s")
            return {"lat": fix.latitude, "lon": fix.longitude, "radius_m": self._topic.radius_m}
        if message.header.frame_id != self._frame_name:
            raise ValueError(f"frame_id is {message.header.frame_id!r}, expected {self._frame_name!r}")
        extent: dict[str, Any]
        if isinstance(message, PointStamped):
            position = Point(message.point.x, message.point.y)
            extent = {"radius_m": self._topic.radius_m}
        else:
            polygon = Polygon([(point.x, point.y) for point in message.polygon.points])
            position = polygon.representative_point()
            extent = {"footprint": self._frame.convert_to_geojson(polygon)}
        lon, lat = self._frame.convert_to_geojson(position)["coordinates"]
        return {"lat": lat, "lon": lon, **extent}


def get_capture_time(message: object) -> datetime:
    """Return the time in the message's header, or the present time if it has none."""
    header = getattr(message, "header", None)
    stamp_s = header.stamp.sec + header.stamp.nanosec / 1e9 if header else 0
    return datetime.fromtimestamp(stamp_s or time.time(), timezone.utc)
