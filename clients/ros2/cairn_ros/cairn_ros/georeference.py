"""The properties with which a reader can locate the coordinates in a stored message."""

import math
from collections import deque
from dataclasses import dataclass
from typing import Any

from nav_msgs.msg import Odometry
from std_msgs.msg import Header

from .fixes import get_stamp_s
from .settings import Settings

# A minute at 100 Hz.
MAX_POSE_COUNT = 6000
MAX_POSE_OFFSET_S = 0.2


@dataclass(frozen=True)
class RobotPose:
    stamp_s: float
    frame_name: str
    position_m: tuple[float, float, float]
    orientation: tuple[float, float, float, float]


class Georeferencer:
    """Only the main thread may call it."""

    def __init__(self, settings: Settings) -> None:
        self._map_frame_name = settings.map_frame
        self._datum = {"lat": settings.datum_lat, "lon": settings.datum_lon, "yaw_rad": settings.datum_yaw_rad}
        self._poses: deque[RobotPose] = deque(maxlen=MAX_POSE_COUNT)

    def add_odometry(self, message: Odometry) -> None:
        """Ignore a pose that is not in the map frame, or not finite."""
        point, rotation = message.pose.pose.position, message.pose.pose.orientation
        position_m, orientation = (point.x, point.y, point.z), (rotation.x, rotation.y, rotation.z, rotation.w)
        if message.header.frame_id == self._map_frame_name and all(map(math.isfinite, position_m + orientation)):
            self._poses.append(RobotPose(get_stamp_s(message), message.child_frame_id, position_m, orientation))

    def build_properties(self, message: object, stamp_s: float) -> dict[str, Any] | None:
        """Return no property for a message without a frame, and None if its frame needs a pose that has not arrived."""
        header = getattr(message, "header", None)
        if not isinstance(header, Header) or not header.frame_id:
            return {}
        if header.frame_id == self._map_frame_name:
            return {"map_frame": self._map_frame_name, "datum": self._datum}
        pose = min(self._poses, key=lambda pose: abs(pose.stamp_s - stamp_s), default=None)
        if pose is None or abs(pose.stamp_s - stamp_s) > MAX_POSE_OFFSET_S:
            return None
        robot_pose = {
            "frame": pose.frame_name,
            "position_m": [round(value, 3) for value in pose.position_m],
            "orientation": [round(value, 6) for value in pose.orientation],
        }
        return {"map_frame": self._map_frame_name, "datum": self._datum, "robot_pose": robot_pose}
