"""The ground that the robot has recently driven on, and may retreat on while that ground is unverified.

On unverified ground, the track grows only after a departure: the robot is farther from the track than noise can
explain, so it does not follow the mask. See journal/ros-track-needs-a-departure.md.
"""

import math
import statistics
from collections import deque
from dataclasses import dataclass, replace

import numpy as np
import shapely
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.grid import Extent, find_cells
from numpy.typing import NDArray
from shapely.geometry import LineString, Point

from .clock import get_uptime_s
from .fixes import MAX_FIX_COUNT, Fix

# A sample is the median of the fixes of this period.
SAMPLE_PERIOD_S = 0.5
RECENT_SAMPLE_COUNT = 16
# The speed is measured over at least `SPEED_WINDOW_S`.
MAX_SPEED_M_PER_S = 5
SPEED_WINDOW_S = 1
# Samples that are farther apart than the track's width are joined only within this time.
MAX_STEP_S = 2
# A departure takes this many samples beyond the track's edge, by its width and by this many standard deviations.
DEPARTURE_SAMPLE_COUNT = 3
DEPARTURE_DEVIATION_COUNT = 4
# The robot has stopped if it has moved less than the spacing of points, plus a standard deviation, in this time.
STOP_WINDOW_S = 2
NOISE_FIX_COUNT = 50
# The median length of the second difference of positions with white noise, in standard deviations per axis.
SECOND_DIFFERENCE_MEDIAN = math.sqrt(6 * 2 * math.log(2))
# These two are shares of the width. Together they keep the robot's own cell within the track.
POINT_SPACING_SHARE = 1 / 8
MAX_HALF_DIAGONAL_SHARE = 1 / 4
SIMPLIFICATION_TOLERANCE_M = 0.02


@dataclass(frozen=True)
class TrackPoint:
    position: tuple[float, float]
    """In the map frame."""
    passed_at_s: float
    """By `get_uptime_s`."""
    deviation_m: float = 0
    """The standard deviation of a fix: the stated one, or for a sample the measured one if that is larger."""
    is_joined: bool = False
    """Whether the robot drove here from the previous point."""


class FixSampler:
    """Reduces the fixes to one sample per `SAMPLE_PERIOD_S`, and measures their noise."""

    def __init__(self) -> None:
        self._period: list[TrackPoint] = []
        self._positions: deque[tuple[float, float]] = deque(maxlen=NOISE_FIX_COUNT)

    def add_point(self, point: TrackPoint) -> TrackPoint | None:
        """Return the sample of the period that `point` ends, if any."""
        self._positions.append(point.position)
        period = self._period
        if not period or point.passed_at_s - period[0].passed_at_s < SAMPLE_PERIOD_S:
            period.append(point)
            return None
        self._period = [point]
        x, y = np.median([it.position for it in period], axis=0).tolist()
        lengths_m = np.hypot(*np.diff(np.array(self._positions), 2, axis=0).T)
        measured_m = float(np.median(lengths_m)) / SECOND_DIFFERENCE_MEDIAN if len(lengths_m) else 0
        deviation_m = max(measured_m, *(it.deviation_m for it in period))
        return TrackPoint((x, y), statistics.median(it.passed_at_s for it in period), deviation_m)


class Track:
    """One thread may call `add_fix` while another calls the rest."""

    def __init__(self, frame: MapFrame, width_m: float, max_age_s: float) -> None:
        self._frame = frame
        self._width_m = width_m
        self._max_age_s = max_age_s
        self._new_fixes: deque[Fix] = deque(maxlen=MAX_FIX_COUNT)
        self._sampler = FixSampler()
        self._samples: deque[TrackPoint] = deque(maxlen=RECENT_SAMPLE_COUNT)
        # The number of consecutive samples, up to the last, that are within the speed limit and `MAX_STEP_S`.
        self._continuous_count = 0
        self._open_points: deque[TrackPoint] = deque()
        self._open_lines: list[LineString] = []
        # These follow the open points, and have not been driven on within the open part.
        self._closed_points: deque[TrackPoint] = deque()
        self._was_verified = False
        # After verified ground or a departure, the track may grow once more, to where the robot stops.
        self._is_awaiting_stop = False

    def add_fix(self, fix: Fix) -> None:
        """Ignore a fix whose standard deviation exceeds half the width: its noise would open ground."""
        if self._width_m and fix.variance_m2 <= (self._width_m / 2) ** 2:
            self._new_fixes.append(fix)

    def update_points(self, is_verified: bool) -> None:
        """`is_verified` says whether the robot's ground is verified."""
        # The robot has driven by the previous mask until now.
        is_recording, self._was_verified = is_verified or self._was_verified, is_verified
        while self._new_fixes:
            fix = self._new_fixes.popleft()
            position = self._frame.project_geometry(Point(fix.lon, fix.lat)).coords[0]
            point = TrackPoint(position, fix.arrival.uptime_s, math.sqrt(max(fix.variance_m2, 0)))
            sample = self._sampler.add_point(point)
            if sample and sample.deviation_m <= self._width_m / 2 and self._accept_sample(sample):
                self._add_point(sample, is_recording)
                if not is_recording:
                    self._extend_unverified_part()
        for points in (self._open_points, self._closed_points):
            while points and get_uptime_s() - points[0].passed_at_s > self._max_age_s:
                points.popleft()
        if is_recording:
            self._open_all_points()
            self._is_awaiting_stop = True
        else:
            self._build_lines()

    def fits_cells(self, extent: Extent) -> bool:
        """Return whether the cells are small enough to follow the track."""
        return extent.get_half_diagonal_m() <= self._width_m * MAX_HALF_DIAGONAL_SHARE

    def find_open_cells(self, extent: Extent) -> NDArray[np.bool_]:
        """Return the cells whose centres lie on the open part."""
        return find_cells(extent, ((line, self._width_m / 2) for line in self._open_lines))

    def _find_sample(self, min_age_s: float) -> TrackPoint | None:
        """Return the newest sample that is at least `min_age_s` older than the last."""
        max_time_s = self._samples[-1].passed_at_s - min_age_s
        return next((sample for sample in reversed(self._samples) if sample.passed_at_s <= max_time_s), None)

    def _accept_sample(self, sample: TrackPoint) -> bool:
        """Return False for a sample above the speed limit, and delete the points of its window."""

        def is_too_fast(start: TrackPoint, tolerance_m: float) -> bool:
            max_distance_m = MAX_SPEED_M_PER_S * (sample.passed_at_s - start.passed_at_s)
            return math.dist(start.position, sample.position) > max(max_distance_m, tolerance_m)

        previous = self._samples[-1] if self._samples else sample
        self._samples.append(sample)
        window_start = self._find_sample(SPEED_WINDOW_S)
        if is_too_fast(previous, self._width_m) or (window_start and is_too_fast(window_start, 0)):
            for points in (self._open_points, self._closed_points):
                while points and points[-1].passed_at_s > (window_start or previous).passed_at_s:
                    points.pop()
            self._continuous_count = 0
            return False
        is_continuous = sample.passed_at_s - previous.passed_at_s <= MAX_STEP_S
        self._continuous_count = self._continuous_count + 1 if is_continuous else 1
        return True

    def _add_point(self, sample: TrackPoint, is_recording: bool) -> None:
        closed_points, is_continuous = self._closed_points, self._continuous_count > 1
        if not is_recording and self._measure_distance_m(sample.position) <= self._width_m / 2:
            # Driving on the open part extends nothing, and an excursion without a departure may have been noise.
            closed_points.clear()
            is_continuous = False
        elif closed_points and math.dist(closed_points[0].position, sample.position) <= self._width_m / 2:
            # The same holds for a robot that stays near the start of a new part.
            while len(closed_points) > 1:
                closed_points.pop()
        points = closed_points or self._open_points
        distance_m = math.dist(points[-1].position, sample.position) if points else math.inf
        if distance_m >= self._width_m * POINT_SPACING_SHARE:
            closed_points.append(replace(sample, is_joined=is_continuous or distance_m <= self._width_m))

    def _extend_unverified_part(self) -> None:
        if self._has_departed():
            self._open_all_points()
            self._is_awaiting_stop = True
        elif self._is_awaiting_stop and self._has_stopped():
            self._is_awaiting_stop = False
            if self._has_overrun():
                self._open_all_points()

    def _has_overrun(self) -> bool:
        """Return whether the robot is off the open part, or so far beyond its end that its cell may be."""
        position = self._samples[-1].position
        distance_m = self._measure_distance_m(position)
        end_distance_m = math.dist(self._open_points[-1].position, position) if self._open_points else math.inf
        is_beyond_end = end_distance_m <= distance_m + SIMPLIFICATION_TOLERANCE_M
        return distance_m > self._width_m * (MAX_HALF_DIAGONAL_SHARE if is_beyond_end else 1 / 2)

    def _has_stopped(self) -> bool:
        earlier = self._find_sample(STOP_WINDOW_S)
        distance_m = math.dist(earlier.position, self._samples[-1].position) if earlier else math.inf
        return distance_m < self._width_m * POINT_SPACING_SHARE + self._samples[-1].deviation_m

    def _has_departed(self) -> bool:
        if self._continuous_count < DEPARTURE_SAMPLE_COUNT or not self._closed_points:
            return False
        samples = list(self._samples)[-DEPARTURE_SAMPLE_COUNT:]
        margin_m = max(self._width_m, DEPARTURE_DEVIATION_COUNT * max(sample.deviation_m for sample in samples))
        # The robot must have driven that far: a jump of the fix is no departure.
        start = next((it for it in reversed(self._closed_points) if not it.is_joined), self._closed_points[0])
        return all(
            math.dist(start.position, sample.position) > margin_m
            and self._measure_distance_m(sample.position) > self._width_m / 2 + margin_m
            for sample in samples
        )

    def _measure_distance_m(self, position: tuple[float, float]) -> float:
        """Return the distance to the centre line of the open part."""
        return float(shapely.distance(self._open_lines, Point(position)).min(initial=math.inf))

    def _open_all_points(self) -> None:
        self._open_points += self._closed_points
        self._closed_points.clear()
        self._build_lines()

    def _build_lines(self) -> None:
        parts: list[list[tuple[float, float]]] = []
        for point in self._open_points:
            if not (parts and point.is_joined):
                parts.append([])
            parts[-1].append(point.position)
        # A shorter part may be the noise of a fix that has jumped.
        long_parts = (part for part in parts if math.hypot(*np.ptp(part, axis=0)) >= self._width_m / 2)
        self._open_lines = [LineString(part).simplify(SIMPLIFICATION_TOLERANCE_M) for part in long_parts]
