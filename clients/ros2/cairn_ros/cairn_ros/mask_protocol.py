"""The connection from the bridge to the mask server.

A request is `REQUEST_PREFIX`, followed by an `OccupancyGrid` as CDR if the mask has changed. Each gets a reply of one
byte. A server outlives upgrades of the bridge, so this layout must stay compatible.
"""

import hashlib
import os
import socket
import struct

from rclpy.node import Node

MASK_TOPIC = "keepout_filter_mask"
LEASE_DURATION_S = 5
RENEWAL_INTERVAL_S = 0.5
# The lease's end by the host's monotonic clock, so that a delayed request grants no more time, and the mask's size.
REQUEST_PREFIX = struct.Struct("!dI")
ACCEPTED_REPLY = b"A"
# Another bridge holds the lease, or the server is stopping.
BUSY_REPLY = b"B"
# The server has ended the lease, and has closed all ground. It needs no request.
CLOSED_REPLY = b"C"
# Linux's `struct ucred`.
CREDENTIALS = struct.Struct("iII")


def get_socket_address(node: Node, topic: str = MASK_TOPIC) -> str:
    """Return the abstract Unix address for the server of `topic`. The kernel lets one live process bind it."""
    key = f"{node.context.get_domain_id()} {node.resolve_topic_name(topic)}"
    return f"\0cairn-mask-{hashlib.sha256(key.encode()).hexdigest()}"


def authenticate_peer(connection: socket.socket) -> int:
    """Return the peer's process id, or 0 if it is in another namespace. An abstract address has no permissions."""
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, CREDENTIALS.size)
    process_id, user_id, _ = CREDENTIALS.unpack(credentials)
    if user_id != os.geteuid():
        raise PermissionError(f"process {process_id} has user id {user_id}, expected {os.geteuid()}")
    return int(process_id)
