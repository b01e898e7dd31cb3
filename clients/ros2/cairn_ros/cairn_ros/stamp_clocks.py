"""Infers whether a publisher stamps its messages by the system's clock or by the receiver's."""

from collections import deque
from dataclasses import dataclass

from .clock import Arrival
from .fixes import MAX_LATENCY_S, Fix

# A negative age needs a wrong clock, so it counts as a delay that is this many times longer.
EARLY_STAMP_FACTOR = 4
# A clock is certain if the delay by the other one is at least this many times longer.
MIN_DELAY_RATIO = 4
# The recent messages of a topic, of all its publishers.
MAX_SAMPLE_COUNT = 256


@dataclass(frozen=True)
class ClockEstimate:
    is_receiver_time: bool
    is_certain: bool


@dataclass(frozen=True)
class AgeSample:
    publisher_id: bytes
    system_age_s: float
    clock_offset_s: float
    """The receiver's time less the system's."""


def estimate_clock(system_age_s: float, clock_offset_s: float) -> ClockEstimate:
    ages_s = system_age_s + clock_offset_s, system_age_s
    delays_s = [max(age_s, -EARLY_STAMP_FACTOR * age_s) for age_s in ages_s]
    is_fresh = min(map(abs, ages_s)) <= MAX_LATENCY_S
    return ClockEstimate(delays_s[0] < delays_s[1], is_fresh or max(delays_s) >= MIN_DELAY_RATIO * min(delays_s))


class StampClocks:
    """A late message by the leading clock looks like a newer one by the other, so its publisher's least age decides."""

    def __init__(self) -> None:
        self._samples: deque[AgeSample] = deque(maxlen=MAX_SAMPLE_COUNT)

    def classify_stamp(self, publisher_id: bytes, stamp_s: float, arrival: Arrival, last_fix: Fix) -> ClockEstimate:
        """Also record the message, so call it once for each."""
        offset_s, system_age_s = last_fix.stamp_s - last_fix.arrival.system_time_s, arrival.system_time_s - stamp_s
        if not stamp_s or abs(offset_s) <= MAX_LATENCY_S:
            return ClockEstimate(is_receiver_time=True, is_certain=True)
        self._samples.append(AgeSample(publisher_id, system_age_s, offset_s))
        # A step of either clock invalidates the earlier samples. A stamp far ahead of both clocks is an outlier.
        min_valid_age_s = min(system_age_s, min(0, -offset_s) - abs(offset_s) / EARLY_STAMP_FACTOR)
        least_age_s = min(
            it.system_age_s
            for it in self._samples
            if it.publisher_id == publisher_id
            and abs(it.clock_offset_s - offset_s) <= MAX_LATENCY_S
            and it.system_age_s >= min_valid_age_s
        )
        own, publishers = estimate_clock(system_age_s, offset_s), estimate_clock(least_age_s, offset_s)
        if own.is_receiver_time == publishers.is_receiver_time:
            return publishers
        # The message is late, or its publisher has changed its clock, as a lidar does that loses the receiver's pulse.
        own_delay_s = abs(system_age_s + offset_s * own.is_receiver_time)
        usual_delay_s = max(least_age_s + offset_s * publishers.is_receiver_time, 0)
        has_changed_clock = own_delay_s <= usual_delay_s + MAX_LATENCY_S or not publishers.is_certain
        return ClockEstimate((own if has_changed_clock else publishers).is_receiver_time, is_certain=False)
