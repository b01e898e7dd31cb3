"""Reads ROS messages into the bridge's own types, so that its logic needs no ROS."""

from collections.abc import Callable, Mapping
from typing import Any

from geometry_msgs.msg import PointStamped, PolygonStamped
from nav_msgs.msg import Odometry
from rclpy.subscription import Subscription
from sensor_msgs.msg import NavSatFix, NavSatStatus
from std_msgs.msg import Header

from .clock import Arrival
from .fixes import Fix
from .georeference import RobotPose

# ROS 2 Humble passes no information with a message.
HAS_MESSAGE_INFO = hasattr(Subscription, "CallbackType")

MessageInfo = Mapping[str, Any]


def adapt_callback(callback: Callable[[Any, MessageInfo], None]) -> Callable[..., None]:
    return callback if HAS_MESSAGE_INFO else lambda message: callback(message, {})


def get_publication_time_s(info: MessageInfo) -> float:
    """Return the time by the publisher's system clock, or 0 if it is unknown."""
    return float(info.get("source_timestamp", 0) / 1e9)


def get_header(message: object) -> Header:
    """Return an empty header for a message without one."""
    header = getattr(message, "header", None)
    return header if isinstance(header, Header) else Header()


def get_stamp_s(message: object) -> float:
    """Return the time in the message's header, or 0 if it has none."""
    stamp = get_header(message).stamp
    return float(stamp.sec + stamp.nanosec / 1e9)


def read_fix(message: NavSatFix, arrival: Arrival) -> Fix | None:
    if message.status.status < NavSatStatus.STATUS_FIX:
        return None
    variance_m2 = float(max(message.position_covariance[0], message.position_covariance[4]))
    return Fix(message.latitude, message.longitude, get_stamp_s(message), arrival, variance_m2)


def read_pose(message: Odometry) -> RobotPose:
    point, rotation = message.pose.pose.position, message.pose.pose.orientation
    position_m, orientation = (point.x, point.y, point.z), (rotation.x, rotation.y, rotation.z, rotation.w)
    return RobotPose(get_stamp_s(message), message.child_frame_id, position_m, orientation)


def read_vertices(message: object) -> list[tuple[float, float]] | None:
    """Return the coordinates of a point or polygon, and None for any other message."""
    if isinstance(message, PointStamped):
        return [(message.point.x, message.point.y)]
    if isinstance(message, PolygonStamped):
        return [(point.x, point.y) for point in message.polygon.points]
    return None
