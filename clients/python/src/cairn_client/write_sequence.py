"""Numbers the attempts of writes, so that a node can refuse one that arrives after a later one.

A number is at least the time in microseconds, which also orders the writes of two processes on one machine.
"""

import threading
import time

WRITE_SEQUENCE_HEADER = "cairn-write-sequence"
# After this many refusals a write is sent without a number, so that concurrent writers cannot starve it.
MAX_NUMBERED_ATTEMPT_COUNT = 4
MAX_SEQUENCE = 2**64 - 1


class SequenceGenerator:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._last_sequence = 0

    def generate_sequence(self, refused_sequence: int) -> int:
        """Return a number above `refused_sequence` and all earlier results."""
        with self._lock:
            sequence = max(self._last_sequence + 1, refused_sequence + 1, time.time_ns() // 1000)
            self._last_sequence = min(sequence, MAX_SEQUENCE)
            return self._last_sequence


# All clients of a process share it, because a program may replace its client after a failure.
SEQUENCE_GENERATOR = SequenceGenerator()
