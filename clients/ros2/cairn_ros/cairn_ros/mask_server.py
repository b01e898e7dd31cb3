"""The only publisher of the keepout mask. Its latched mask is the bridge's under a lease, and otherwise all closed.

It outlives the bridge, so that a subscriber gets the closed mask however late it starts or resumes.
"""

import array
import asyncio
import contextlib
import os
import signal
import socket
import sys
import time

from nav_msgs.msg import OccupancyGrid
from rclpy.node import Node
from rclpy.serialization import deserialize_message
from std_msgs.msg import Header

from .mask_protocol import (
    ACCEPTED_REPLY,
    BUSY_REPLY,
    CLOSED_REPLY,
    LEASE_DURATION_S,
    MASK_TOPIC,
    REQUEST_PREFIX,
    authenticate_peer,
    get_socket_address,
)
from .mask_publisher import MaskPublisher, create_node

# How long a stop waits for the subscribers to acknowledge the closed mask.
STOP_TIMEOUT_S = 60


def build_closed_mask(header: Header) -> OccupancyGrid:
    """Return a mask with the cost 100 at every position on Earth."""
    mask = OccupancyGrid(header=header)
    mask.info.map_load_time = header.stamp
    mask.info.width = mask.info.height = 64
    mask.info.resolution = 2.0**20
    mask.info.origin.position.x = mask.info.origin.position.y = -(2.0**25)
    mask.data = array.array("b", [100] * mask.info.width * mask.info.height)
    return mask


class MaskServer:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._frame_name: str = node.declare_parameter("map_frame", "map").value
        self._publisher = MaskPublisher(node)
        self._lease_writer: asyncio.StreamWriter | None = None
        self._is_stopping = False
        self._close_all_ground()

    async def serve_until_stopped(self, listener: socket.socket) -> None:
        stop_requested = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
        await asyncio.start_unix_server(self._handle_connection, sock=listener)
        replacement = asyncio.create_task(self._publisher.replace_participants())
        await stop_requested.wait()
        replacement.cancel()
        self._is_stopping = True
        self._close_all_ground()
        await self._publisher.close(STOP_TIMEOUT_S)
        # The interpreter's shutdown would end the lease's task, which uses the destroyed publisher.
        os._exit(0)

    async def _handle_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            try:
                authenticate_peer(writer.get_extra_info("socket"))
                if self._lease_writer or self._is_stopping:
                    writer.write(BUSY_REPLY)
                    await asyncio.wait_for(reader.read(), LEASE_DURATION_S)
                else:
                    await self._serve_lease(reader, writer)
            except Exception as error:  # No request may end the server.
                self._node.get_logger().warning(f"the connection of a bridge has ended: {error!r}")

    async def _serve_lease(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._lease_writer, header, expires_at_s = writer, None, time.monotonic() + LEASE_DURATION_S
        try:
            while True:
                expires_at_s, data = await asyncio.wait_for(read_request(reader), expires_at_s - time.monotonic())
                if self._is_stopping:
                    return
                if not expires_at_s > time.monotonic():
                    raise TimeoutError("the lease ended before its request arrived")
                expires_at_s = min(expires_at_s, time.monotonic() + LEASE_DURATION_S)
                if data:
                    mask = deserialize_message(data, OccupancyGrid)
                    header, self._frame_name = mask.header, mask.header.frame_id
                    self._publisher.publish_mask(mask)
                if header:
                    self._publisher.publish_heartbeat(header)
                writer.write(ACCEPTED_REPLY)
        finally:
            self._close_all_ground()

    def _close_all_ground(self) -> None:
        header = Header(frame_id=self._frame_name, stamp=self._node.get_clock().now().to_msg())
        lease_writer, self._lease_writer = self._lease_writer, None
        self._publisher.publish_mask(build_closed_mask(header))
        if lease_writer:
            lease_writer.write(CLOSED_REPLY)


async def read_request(reader: asyncio.StreamReader) -> tuple[float, bytes]:
    expires_at_s, size_bytes = REQUEST_PREFIX.unpack(await reader.readexactly(REQUEST_PREFIX.size))
    return expires_at_s, await reader.readexactly(size_bytes)


def main() -> None:
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    node = create_node(enable_rosout=True)
    listener = socket.socket(socket.AF_UNIX)
    try:
        listener.bind(get_socket_address(node))
    except OSError as error:
        sys.exit(f"error: another mask server publishes {node.resolve_topic_name(MASK_TOPIC)}: {error}")
    asyncio.run(MaskServer(node).serve_until_stopped(listener))


if __name__ == "__main__":
    main()
