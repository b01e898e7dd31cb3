"""The clocks that date fixes and messages."""

import time
from dataclasses import dataclass


def get_uptime_s() -> float:
    """Return a monotonic time that also advances while the host is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@dataclass(frozen=True)
class Arrival:
    """When a message arrived, or would have arrived without a pause of the bridge."""

    system_time_s: float
    uptime_s: float
