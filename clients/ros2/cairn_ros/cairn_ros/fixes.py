"""The robot's recent positions."""

from collections import deque
from dataclasses import dataclass
from operator import attrgetter

from .clock import Arrival, get_uptime_s

# An hour at 10 Hz.
MAX_FIX_COUNT = 36_000
# A fix whose stamp is this near to its arrival was stamped by the system clock.
MAX_LATENCY_S = 1


@dataclass(frozen=True)
class Fix:
    lat: float
    lon: float
    stamp_s: float
    """By the receiver's clock, or 0."""
    arrival: Arrival
    variance_m2: float
    """The larger of the two horizontal variances that the receiver states, or 0."""


class FixHistory:
    """Only one thread may call `add_fix` and `find_fix`."""

    def __init__(self, max_age_s: float) -> None:
        self._max_age_s = max_age_s
        self._fixes: deque[Fix] = deque(maxlen=MAX_FIX_COUNT)
        self.last_fix: Fix | None = None

    def add_fix(self, fix: Fix) -> bool:
        """Return False for a fix without a position, such as the default of 0,0, and for a repeat of the last."""
        has_position = abs(fix.lat) <= 90 and abs(fix.lon) <= 180 and (fix.lat, fix.lon) != (0, 0)
        is_repeat = fix.stamp_s and self.last_fix and fix.stamp_s == self.last_fix.stamp_s
        if not has_position or is_repeat:
            return False
        self._fixes.append(fix)
        self.last_fix = fix
        return True

    def get_recent_fix(self) -> Fix | None:
        fix = self.last_fix
        return fix if fix and get_uptime_s() - fix.arrival.uptime_s <= self._max_age_s else None

    def find_fix(self, stamp_s: float, arrival: Arrival, is_receiver_time: bool) -> tuple[Fix | None, bool]:
        """Return the fix that is nearest to a message, if one is within `max_age_s`, and whether that result is final.

        It is not final while a fix that has yet to arrive could be much nearer. `stamp_s` is 0 without a stamp.
        """
        if not self.last_fix:
            return None, False
        if not stamp_s:
            get_time_s, time_s = attrgetter("arrival.uptime_s"), arrival.uptime_s
        else:
            get_time_s, time_s = attrgetter("stamp_s" if is_receiver_time else "arrival.system_time_s"), stamp_s
        nearest, nearest_offset_s = None, self._max_age_s
        for fix in reversed(self._fixes):
            offset_s = get_time_s(fix) - time_s
            if abs(offset_s) <= nearest_offset_s:
                nearest, nearest_offset_s = fix, abs(offset_s)
            if offset_s <= 0:
                break
        return nearest, get_time_s(self.last_fix) >= time_s - (MAX_LATENCY_S if nearest else 0)
