"""The topic of the keepout mask. Closing the mask depends on neither the Cairn node nor a hazard's footprint."""

import array
import math
import threading
import time

import numpy as np
from nav_msgs.msg import OccupancyGrid
from numpy.typing import NDArray
from rclpy.duration import Duration
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy

from .keepout import KEEPOUT_COST, WORLD_EXTENT, Extent

# What Nav2's keepout filter subscribes with.
MASK_QOS = QoSProfile(depth=1, reliability=ReliabilityPolicy.RELIABLE, durability=DurabilityPolicy.TRANSIENT_LOCAL)
# Another publisher, such as the watchdog of an earlier bridge, may have replaced the mask.
REPEAT_INTERVAL_S = 10
WORLD_COSTS = np.full((WORLD_EXTENT.row_count, WORLD_EXTENT.column_count), KEEPOUT_COST, dtype=np.int8)


class MaskPublisher:
    """Starts with a mask that closes all ground, and publishes it at the first call. Any thread may call it."""

    def __init__(self, node: Node, topic: str, frame_name: str) -> None:
        self._node = node
        self._frame_name = frame_name
        self.publisher = node.create_publisher(OccupancyGrid, topic, MASK_QOS)
        self._lock = threading.RLock()
        self._extent = WORLD_EXTENT
        self._costs = WORLD_COSTS
        self._repeat_at_s = -math.inf
        self._is_stopped = False

    def publish_mask(self, extent: Extent, costs: NDArray[np.int8]) -> None:
        """Publish the costs by row and column, unless they are those of a recent mask."""
        with self._lock:
            is_recent = time.monotonic() < self._repeat_at_s
            if self._is_stopped or (is_recent and extent == self._extent and (costs == self._costs).all()):
                return
            self._extent, self._costs, self._repeat_at_s = extent, costs, time.monotonic() + REPEAT_INTERVAL_S
            mask = OccupancyGrid()
            mask.data = array.array("b", costs.tobytes())
            mask.header.frame_id = self._frame_name
            mask.header.stamp = mask.info.map_load_time = self._node.get_clock().now().to_msg()
            mask.info.resolution = float(extent.resolution_m)
            mask.info.width = extent.column_count
            mask.info.height = extent.row_count
            mask.info.origin.position.x = float(extent.min_x)
            mask.info.origin.position.y = float(extent.min_y)
            self.publisher.publish(mask)

    def close_mask(self, min_cost: int) -> None:
        """Raise each cell of the last mask to `min_cost`. Nav2's filter would read the value for unknown as clear."""
        with self._lock:
            self.publish_mask(self._extent, np.maximum(self._costs, min_cost).astype(np.int8))

    def close_all_ground(self) -> None:
        self.publish_mask(WORLD_EXTENT, WORLD_COSTS)

    def invalidate_mask(self) -> None:
        """Make the next call publish, because another process has published a mask."""
        with self._lock:
            self._repeat_at_s = -math.inf

    def stop_updates(self, min_cost: int) -> None:
        """Close the mask for good, because Nav2 keeps using it."""
        with self._lock:
            self.close_mask(min_cost)
            self._is_stopped = True

    def wait_for_delivery(self, subscriber_count: int, timeout_s: float) -> bool:
        """Return whether all subscribers, and at least `subscriber_count`, have acknowledged the last mask."""
        is_acknowledged = self.publisher.wait_for_all_acked(Duration(seconds=timeout_s))
        # That wait also succeeds if the middleware drops a silent subscriber, which keeps its mask if it resumes.
        return bool(is_acknowledged and self.publisher.get_subscription_count() >= subscriber_count)
