"""The properties with which a reader can locate the coordinates in a stored message."""

import math
from collections import deque
from dataclasses import dataclass
from typing import Any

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
        self.has_odometry = False
        """Whether the odometry has had a publisher. Otherwise no message waits for a pose."""

    def add_pose(self, parent_frame_name: str, pose: RobotPose) -> None:
        """Ignore a pose that is not in the map frame, or not finite."""
        self.has_odometry = True
        if parent_frame_name == self._map_frame_name and all(map(math.isfinite, pose.position_m + pose.orientation)):
            self._poses.append(pose)

    def is_pose_pending(self, frame_name: str, stamp_s: float) -> bool:
        """Return whether a message needs a pose, and the nearest one may have yet to arrive."""
        needs_pose = self.has_odometry and frame_name not in ("", self._map_frame_name)
        return needs_pose and not (self._poses and self._poses[-1].stamp_s >= stamp_s)

    def build_properties(self, frame_name: str, stamp_s: float) -> dict[str, Any] | None:
        """Return no property for an empty `frame_name`, and None if the frame needs a pose that has not arrived."""
        if not frame_name:
            return {}
        if frame_name == self._map_frame_name:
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
