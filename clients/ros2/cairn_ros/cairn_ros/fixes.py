"""The robot's recent positions."""

import math
import time
from collections import deque
from dataclasses import dataclass

from sensor_msgs.msg import NavSatFix, NavSatStatus
from std_msgs.msg import Header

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
    arrived_at_s: float
    """By the system clock."""
    variance_m2: float
    """The larger of the two horizontal variances that the receiver states, or 0."""


def get_stamp_s(message: object) -> float:
    """Return the time in the message's header, or 0 if it has none."""
    header = getattr(message, "header", None)
    return float(header.stamp.sec + header.stamp.nanosec / 1e9) if isinstance(header, Header) else 0


class FixHistory:
    """Only one thread may call `add_fix` and `find_fix`."""

    def __init__(self, max_age_s: float) -> None:
        self._max_age_s = max_age_s
        self._fixes: deque[Fix] = deque(maxlen=MAX_FIX_COUNT)
        self._updated_at_s = -math.inf
        self.last_fix: Fix | None = None

    def add_fix(self, message: NavSatFix) -> Fix | None:
        """Return None for a message without a position, such as the default of 0,0, and for a repeat of the last."""
        variance_m2 = float(max(message.position_covariance[0], message.position_covariance[4]))
        fix = Fix(message.latitude, message.longitude, get_stamp_s(message), time.time(), variance_m2)
        has_position = abs(fix.lat) <= 90 and abs(fix.lon) <= 180 and (fix.lat, fix.lon) != (0, 0)
        is_repeat = fix.stamp_s and self.last_fix and fix.stamp_s == self.last_fix.stamp_s
        if has_position and message.status.status >= NavSatStatus.STATUS_FIX and not is_repeat:
            self._fixes.append(fix)
            self.last_fix = fix
            self._updated_at_s = time.monotonic()
            return fix
        return None

    def get_recent_fix(self) -> Fix | None:
        return self.last_fix if time.monotonic() - self._updated_at_s <= self._max_age_s else None

    def find_fix(self, stamp_s: float) -> Fix | None:
        """Return the fix that is nearest to `stamp_s`, if one is within `max_age_s`. For 0, return the recent fix."""
        if not stamp_s:
            return self.get_recent_fix()
        field = "stamp_s" if self._uses_receiver_clock(stamp_s) else "arrived_at_s"
        nearest, nearest_offset_s = None, self._max_age_s
        for fix in reversed(self._fixes):
            offset_s = getattr(fix, field) - stamp_s
            if abs(offset_s) <= nearest_offset_s:
                nearest, nearest_offset_s = fix, abs(offset_s)
            if offset_s <= 0:
                break
        return nearest

    def _uses_receiver_clock(self, stamp_s: float) -> bool:
        """If the receiver's clock differs from the system's, `stamp_s` is by the one whose present is nearer to it."""
        if not self.last_fix:
            return False
        clock_offset_s = self.last_fix.stamp_s - self.last_fix.arrived_at_s
        age_s = time.time() - stamp_s
        return abs(clock_offset_s) <= MAX_LATENCY_S or abs(age_s + clock_offset_s) < abs(age_s)
