"""Pauses of the bridge's main thread, during which messages wait in the middleware."""

import math
import time

from .clock import Arrival, get_uptime_s

MIN_PAUSE_S = 1
# The messages of a pause arrive within this time after it, because publishers repeat what was not acknowledged.
MAX_REDELIVERY_S = 30
# Fast DDS announces a participant every 3 s, and by default drops one that is silent for 20 s. After such a pause the
# bridge may match its publishers anew, and then gets no report of the messages that they no longer have.
MAX_LOSSLESS_PAUSE_S = 15


class PauseTracker:
    """Only the main thread may call it."""

    def __init__(self) -> None:
        self._active_at_s: float | None = None
        # Of the last pause, by the system clock. Pauses that follow each other closely count as one.
        self._started_at_s = self._ended_at_s = -math.inf
        self.active_duration_s = 0.0
        """A clock that stops during pauses."""
        self.long_pause_count = 0
        """The pauses above `MAX_LOSSLESS_PAUSE_S`."""

    def record_activity(self) -> None:
        previous_s, self._active_at_s = self._active_at_s, get_uptime_s()
        duration_s = 0 if previous_s is None else self._active_at_s - previous_s
        self.active_duration_s += min(duration_s, MIN_PAUSE_S)
        self.long_pause_count += duration_s > MAX_LOSSLESS_PAUSE_S
        if duration_s > MIN_PAUSE_S:
            now_s = time.time()
            if now_s - duration_s > self._ended_at_s + MAX_REDELIVERY_S:
                self._started_at_s = now_s - duration_s
            self._ended_at_s = now_s

    def estimate_arrival(self, published_at_s: float) -> Arrival:
        """Use `published_at_s` if a pause has delayed the message. Otherwise the publisher's clock is not trusted."""
        self.record_activity()
        now_s = time.time()
        is_recent = now_s <= self._ended_at_s + MAX_REDELIVERY_S
        is_delayed = is_recent and self._started_at_s - MIN_PAUSE_S <= published_at_s <= now_s - MIN_PAUSE_S
        delay_s = now_s - published_at_s if is_delayed else 0
        return Arrival(now_s - delay_s, get_uptime_s() - delay_s)
