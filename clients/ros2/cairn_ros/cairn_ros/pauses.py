"""Pauses of the bridge's main thread, during which messages wait in the middleware."""

import math
import time

MIN_PAUSE_S = 1
# The messages of a pause arrive within this time after it, because publishers repeat what was not acknowledged.
MAX_REDELIVERY_S = 30


class PauseTracker:
    """Only the main thread may call it."""

    def __init__(self) -> None:
        self._active_at_s = time.monotonic()
        # Of the last pause, by the system clock. Pauses that follow each other closely count as one.
        self._started_at_s = self._ended_at_s = -math.inf

    def record_activity(self) -> None:
        previous_s, self._active_at_s = self._active_at_s, time.monotonic()
        if (duration_s := self._active_at_s - previous_s) > MIN_PAUSE_S:
            now_s = time.time()
            if now_s - duration_s > self._ended_at_s + MAX_REDELIVERY_S:
                self._started_at_s = now_s - duration_s
            self._ended_at_s = now_s

    def is_delayed(self, published_at_s: float) -> bool:
        """Return whether a pause has delayed a message. Otherwise its arrival is safer than its publisher's clock."""
        self.record_activity()
        is_recent = time.time() <= self._ended_at_s + MAX_REDELIVERY_S
        return is_recent and self._started_at_s - MIN_PAUSE_S <= published_at_s <= time.time() - MIN_PAUSE_S
