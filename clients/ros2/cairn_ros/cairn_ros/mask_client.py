"""Sends the keepout mask to the mask server, renews its lease, and starts a server if none responds."""

import array
import contextlib
import json
import math
import os
import signal
import socket
import subprocess
import sys
import threading
import time

import numpy as np
from cairn_client.terrain.grid import Extent
from nav_msgs.msg import OccupancyGrid
from numpy.typing import NDArray
from rclpy.node import Node
from rclpy.serialization import serialize_message

from .mask_protocol import (
    ACCEPTED_REPLY,
    BUSY_REPLY,
    CLOSED_REPLY,
    LEASE_DURATION_S,
    MASK_TOPIC,
    RENEWAL_INTERVAL_S,
    REQUEST_PREFIX,
    authenticate_peer,
    get_socket_address,
)

# A server that has not replied, or has not begun to listen, after these times is killed and replaced.
REPLY_TIMEOUT_S = LEASE_DURATION_S
START_TIMEOUT_S = 60
BUSY_FAILURE = "another bridge holds the lease, or the mask server is stopping"


class MaskClient:
    """Any thread may call it. A thread of its own uses the socket."""

    def __init__(self, node: Node, frame_name: str, topic: str = MASK_TOPIC) -> None:
        self._node = node
        self._topic = topic
        self._frame_name = frame_name
        self._address = get_socket_address(node, topic)
        self._server_process: subprocess.Popen[bytes] | None = None
        self._started_at_s = 0.0
        self._condition = threading.Condition()
        self._grid: tuple[Extent, NDArray[np.int8]] | None = None
        self._serialized_mask = b""
        self._expires_at_s = 0.0
        self._is_stopped = False
        # False once a server has confirmed that this bridge's mask is no longer published.
        self._may_be_published = False
        self.failure: str | None = "the mask server has not replied yet"
        self._thread = threading.Thread(target=self._send_masks, daemon=True)
        self._thread.start()

    def renew_lease(self) -> None:
        """Declare that the last mask is still valid."""
        self._expires_at_s = time.monotonic() + LEASE_DURATION_S

    def set_mask(self, extent: Extent, costs: NDArray[np.int8]) -> None:
        """`costs` are by row and column."""
        with self._condition:
            if self._grid and extent == self._grid[0] and (costs == self._grid[1]).all():
                return
            mask = OccupancyGrid()
            mask.data = array.array("b", costs.tobytes())
            mask.header.frame_id = self._frame_name
            mask.header.stamp = mask.info.map_load_time = self._node.get_clock().now().to_msg()
            mask.info.resolution = float(extent.resolution_m)
            mask.info.width = extent.column_count
            mask.info.height = extent.row_count
            mask.info.origin.position.x = float(extent.min_x)
            mask.info.origin.position.y = float(extent.min_y)
            self._grid, self._serialized_mask = (extent, costs), serialize_message(mask)
            self._condition.notify()

    def close_mask(self, min_cost: int) -> None:
        """Raise each cell of the last mask to `min_cost`. Nav2's filter would read the value for unknown as clear."""
        with self._condition:
            if self._grid:
                self.set_mask(self._grid[0], np.maximum(self._grid[1], np.int8(min_cost)))

    def end_lease(self) -> None:
        """Make the server close all ground. One that hangs or has died is replaced, and the next starts closed."""
        with self._condition:
            self._is_stopped = True
            self._condition.notify()
        self._thread.join()

    def _send_masks(self) -> None:
        while not self._is_stopped:
            try:
                if self._expires_at_s > time.monotonic():
                    self._use_connection()
            except OSError as error:
                self.failure = f"the mask is not published: {error}"
            with self._condition:
                self._condition.wait_for(lambda: self._is_stopped, RENEWAL_INTERVAL_S)
        if self._may_be_published:
            self._start_server()

    def _use_connection(self) -> None:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(REPLY_TIMEOUT_S)
            try:
                connection.connect(self._address)
            except ConnectionRefusedError:
                self._start_server()
                raise ConnectionError("the mask server is starting") from None
            process_id = authenticate_peer(connection)
            if self._server_process and self._server_process.pid == process_id:
                # It is no longer starting, so it is replaced even if the kernel has not finished its exit.
                self._started_at_s = -math.inf
            try:
                self._send_requests(connection)
            except TimeoutError:
                if process_id:
                    os.kill(process_id, signal.SIGKILL)
                    # The kernel has freed the address long before the next server binds it.
                    self._start_server()
                raise

    def _send_requests(self, connection: socket.socket) -> None:
        sent_mask = b""
        while not self._is_stopped:
            # In this order, a renewal never covers an older mask than the one for which it was made.
            expires_at_s, mask = self._expires_at_s, self._serialized_mask
            data, sent_mask = b"" if mask is sent_mask else mask, mask
            self._may_be_published = True
            # A server that has disconnected may have left a reply.
            with contextlib.suppress(ConnectionError):
                connection.sendall(REQUEST_PREFIX.pack(expires_at_s, len(data)) + data)
            if (reply := self._receive_reply(connection)) != ACCEPTED_REPLY:
                raise ConnectionError(BUSY_FAILURE if reply == BUSY_REPLY else "the mask server has disconnected")
            self.failure = None
            with self._condition:
                if self._serialized_mask is sent_mask and not self._is_stopped:
                    self._condition.wait(RENEWAL_INTERVAL_S)
        # The server closes the mask, and then its end.
        connection.shutdown(socket.SHUT_WR)
        self._receive_reply(connection)

    def _receive_reply(self, connection: socket.socket) -> bytes:
        reply = connection.recv(1)
        if reply in (BUSY_REPLY, CLOSED_REPLY):
            self._may_be_published = False
        return reply

    def _start_server(self) -> None:
        process, self._server_process = self._server_process, None
        if process and process.poll() is None:
            if time.monotonic() - self._started_at_s < START_TIMEOUT_S:
                self._server_process = process
                return
            process.kill()
        if process:
            self._node.get_logger().error(f"the mask server has exited with status {process.wait()}; starting another")
        topic, frame_name = self._node.resolve_topic_name(self._topic), json.dumps(self._frame_name)
        remappings = ["-r", f"{MASK_TOPIC}:={topic}", "-r", f"__ns:={self._node.get_namespace()}"]
        if self._topic != MASK_TOPIC:
            remappings += ["-r", f"__node:=cairn_{self._topic}_server"]
        arguments = ["--ros-args", *remappings, "-p", f"map_frame:={frame_name}"]
        # It outlives the bridge, so it shares neither the process group nor the pipes of a launcher, nor the token.
        self._server_process = subprocess.Popen(
            [sys.executable, "-m", f"{__package__}.mask_server", *arguments],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env={name: value for name, value in os.environ.items() if name != "CAIRN_TOKEN"},
            start_new_session=True,
        )
        self._started_at_s = time.monotonic()
