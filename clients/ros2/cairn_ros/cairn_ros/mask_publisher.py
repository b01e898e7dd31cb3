"""Publishes the mask and its heartbeat from a DDS participant, which it replaces whenever a subscriber has left.

Fast DDS drops a subscriber that is silent for 20 s, and may never match it again once it resumes. A participant that is
created after the drop has no such history. See journal/ros-mask-server.md.
"""

import asyncio
import time

import rclpy
from nav_msgs.msg import OccupancyGrid
from rclpy.context import Context
from rclpy.duration import Duration
from rclpy.node import Node
from rclpy.qos import DurabilityPolicy, QoSProfile, ReliabilityPolicy
from rclpy.signals import SignalHandlerOptions
from std_msgs.msg import Header

from .mask_protocol import MASK_TOPIC

# What Nav2's keepout filter subscribes with.
MASK_QOS = QoSProfile(depth=1, reliability=ReliabilityPolicy.RELIABLE, durability=DurabilityPolicy.TRANSIENT_LOCAL)
POLL_INTERVAL_S = 0.2
# How long the previous participant keeps publishing while its successor has matched fewer subscribers.
MATCH_TIMEOUT_S = 5


def create_node(*, enable_rosout: bool) -> Node:
    """Return a node in a context of its own, and so with a participant of its own. Only one may log to `rosout`."""
    context = Context()
    rclpy.init(context=context, signal_handler_options=SignalHandlerOptions.NO)
    return Node("cairn_mask_server", context=context, enable_rosout=enable_rosout, start_parameter_services=False)


def close_node(node: Node) -> None:
    node.destroy_node()
    rclpy.shutdown(context=node.context)


class Participant:
    def __init__(self, node: Node) -> None:
        self.node = node
        self.mask_publisher = node.create_publisher(OccupancyGrid, MASK_TOPIC, MASK_QOS)
        self.heartbeat_publisher = node.create_publisher(Header, f"{self.mask_publisher.topic_name}/heartbeat", 1)
        self._publishers = (self.mask_publisher, self.heartbeat_publisher)
        self._subscriber_ids: set[bytes] = set()

    def count_matches(self) -> int:
        return sum(publisher.get_subscription_count() for publisher in self._publishers)

    def poll_departure(self) -> bool:
        """Return whether a subscriber has left since the last call."""
        previous_ids = self._subscriber_ids
        self._subscriber_ids = {
            bytes(subscriber.endpoint_gid)
            for publisher in self._publishers
            for subscriber in self.node.get_subscriptions_info_by_topic(publisher.topic_name)
        }
        return not previous_ids <= self._subscriber_ids

    def destroy_publishers(self) -> None:
        for publisher in self._publishers:
            self.node.destroy_publisher(publisher)


class MaskPublisher:
    """Only one participant publishes at a time, because ROS does not order the messages of two."""

    def __init__(self, node: Node) -> None:
        """`node` has the first participant, and stays open until `close`, for the caller's logs."""
        self._first_node = node
        self._participant = Participant(node)
        self._mask: OccupancyGrid | None = None

    def publish_mask(self, mask: OccupancyGrid) -> None:
        self._mask = mask
        self._participant.mask_publisher.publish(mask)

    def publish_heartbeat(self, header: Header) -> None:
        self._participant.heartbeat_publisher.publish(header)

    async def close(self, timeout_s: float) -> None:
        """Wait up to `timeout_s` for the subscribers to acknowledge the mask, and then end the participant."""
        await asyncio.to_thread(self._participant.mask_publisher.wait_for_all_acked, Duration(seconds=timeout_s))
        close_node(self._participant.node)

    async def replace_participants(self) -> None:
        """Run until cancelled."""
        retired_node = None
        while True:
            while not self._participant.poll_departure():
                await asyncio.sleep(POLL_INTERVAL_S)
            successor = await asyncio.to_thread(lambda: Participant(create_node(enable_rosout=False)))
            deadline_s = time.monotonic() + MATCH_TIMEOUT_S
            while successor.count_matches() < self._participant.count_matches() and time.monotonic() < deadline_s:
                await asyncio.sleep(POLL_INTERVAL_S)
            previous, self._participant = self._participant, successor
            previous.destroy_publishers()
            if self._mask:
                self.publish_mask(self._mask)
            # The announcement of a participant's end can deadlock a paused subscriber, so each outlives one successor.
            if retired_node and retired_node is not self._first_node:
                await asyncio.to_thread(close_node, retired_node)
            retired_node = previous.node
