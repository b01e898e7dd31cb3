"""A process that closes the keepout mask if the bridge is killed, hangs, or stops before its subscribers respond.

The bridge writes heartbeats to its standard input, each one byte with the number of the mask's subscribers. While they
are overdue, it closes all ground. Once the bridge has ended, it waits until that many subscribers have that mask.
"""

import contextlib
import os
import select
import signal
import subprocess
import sys
import time

import rclpy
from rclpy.node import Node
from rclpy.signals import SignalHandlerOptions

from .mask_publisher import MaskPublisher

HEARTBEAT_INTERVAL_S = 0.5
HEARTBEAT_TIMEOUT_S = 5
# The bridge assumes a closed mask a little earlier than the watchdog publishes one.
HEARTBEAT_OVERDUE_S = HEARTBEAT_TIMEOUT_S - HEARTBEAT_INTERVAL_S
# The middleware of a hung bridge still sends its last mask to each new subscriber, possibly after the watchdog's.
HANG_REPEAT_INTERVAL_S = 0.2
# A subscriber that has died looks like one that is paused.
DELIVERY_TIMEOUT_S = 60


class Watchdog:
    """The bridge's end."""

    def __init__(self, topic: str, frame_name: str) -> None:
        self._command = [sys.executable, "-m", __name__, topic, frame_name]
        self._process = self._start_process()
        self._sent_at_s = time.monotonic()
        self._sent_count = 0

    def _start_process(self) -> "subprocess.Popen[bytes]":
        # In a session of its own, it outlasts a signal to the bridge's process group.
        process = subprocess.Popen(self._command, stdin=subprocess.PIPE, bufsize=0, start_new_session=True)
        assert process.stdin
        os.set_blocking(process.stdin.fileno(), False)
        return process

    def is_heartbeat_overdue(self) -> bool:
        """Any thread may call it."""
        return time.monotonic() - self._sent_at_s > HEARTBEAT_OVERDUE_S

    def send_heartbeat(self, subscriber_count: int) -> bool:
        """Return whether the process may have published its mask since the last heartbeat."""
        if subscriber_count == self._sent_count and time.monotonic() - self._sent_at_s < HEARTBEAT_INTERVAL_S:
            return False
        was_overdue = self.is_heartbeat_overdue()
        self._sent_at_s, self._sent_count = time.monotonic(), subscriber_count
        if has_exited := self._process.poll() is not None:
            self.stop_process()
            self._process = self._start_process()
        assert self._process.stdin
        with contextlib.suppress(BrokenPipeError):
            self._process.stdin.write(bytes([min(subscriber_count, 255)]))
        return has_exited or was_overdue

    def stop_process(self) -> None:
        """End it without a mask."""
        with self._process:
            self._process.kill()

    def end_heartbeats(self) -> None:
        """Make it close all ground, as after a kill of the bridge."""
        assert self._process.stdin
        self._process.stdin.close()


def main() -> None:
    # A service manager signals every process of the bridge, and the bridge may not live to close its mask.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    topic, frame_name = sys.argv[1:]
    rclpy.init(args=[], signal_handler_options=SignalHandlerOptions.NO)
    node = Node(f"cairn_watchdog_{os.getpid()}", start_parameter_services=False)
    mask = MaskPublisher(node, topic, frame_name)
    subscriber_count, timeout_s = 1, float(HEARTBEAT_TIMEOUT_S)
    while True:
        if not select.select([sys.stdin], [], [], timeout_s)[0]:
            timeout_s = HANG_REPEAT_INTERVAL_S
            mask.invalidate_mask()
            mask.close_all_ground()
            message = "the bridge hangs, so the keepout mask is closed"
            node.get_logger().error(message, throttle_duration_sec=HEARTBEAT_TIMEOUT_S)
        elif beats := os.read(sys.stdin.fileno(), 4096):
            # The bridge may have been killed before it could report its first subscriber.
            subscriber_count, timeout_s = max(beats[-1], 1), HEARTBEAT_TIMEOUT_S
        else:
            break
    mask.invalidate_mask()
    mask.close_all_ground()
    node.get_logger().error("the bridge has ended, so the keepout mask is closed")
    deadline_s = time.monotonic() + DELIVERY_TIMEOUT_S
    while (remaining_s := deadline_s - time.monotonic()) > 0:
        if mask.publisher.get_subscription_count() >= subscriber_count:
            # The previous mask may have preceded the discovery of its subscriber.
            mask.invalidate_mask()
            mask.close_all_ground()
            if mask.wait_for_delivery(subscriber_count, remaining_s):
                break
        time.sleep(0.05)


if __name__ == "__main__":
    main()
