"""The ground that the robot has recently driven on, and may retreat on while that ground is unverified."""

import math
import time
from collections import deque
from dataclasses import dataclass

import numpy as np
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.grid import Extent, find_cells
from numpy.typing import NDArray
from shapely.geometry import LineString, Point

from .fixes import MAX_FIX_COUNT, Fix

# Consecutive fixes that are farther apart than the track's width are joined only within both of these limits.
MAX_SPEED_M_PER_S = 5
MAX_STEP_S = 2
# These two are shares of the width. Together they keep the robot's own cell within the track.
POINT_SPACING_SHARE = 1 / 8
MAX_HALF_DIAGONAL_SHARE = 1 / 4
SIMPLIFICATION_TOLERANCE_M = 0.02


@dataclass(frozen=True)
class TrackPoint:
    position: tuple[float, float]
    """In the map frame."""
    passed_at_s: float
    """By the monotonic clock."""
    is_joined: bool
    """Whether the robot drove here from the previous point."""


class Track:
    """One thread may call `add_fix` while another calls the rest."""

    def __init__(self, frame: MapFrame, width_m: float, max_age_s: float) -> None:
        self._frame = frame
        self._width_m = width_m
        self._max_age_s = max_age_s
        self._new_fixes: deque[tuple[Fix, float]] = deque(maxlen=MAX_FIX_COUNT)
        self._points: deque[TrackPoint] = deque()
        self._last_fix_point: TrackPoint | None = None
        # The later points are not open yet.
        self._opened_through_s = -math.inf

    def add_fix(self, fix: Fix) -> None:
        """Ignore a fix whose standard deviation exceeds half the width: its noise would open ground."""
        if fix.variance_m2 <= (self._width_m / 2) ** 2:
            self._new_fixes.append((fix, time.monotonic()))

    def update_points(self) -> None:
        while self._new_fixes:
            fix, passed_at_s = self._new_fixes.popleft()
            position = self._frame.project_geometry(Point(fix.lon, fix.lat)).coords[0]
            is_joined = False
            if previous := self._last_fix_point:
                step_s = passed_at_s - previous.passed_at_s
                max_step_m = MAX_SPEED_M_PER_S * step_s if step_s <= MAX_STEP_S else 0
                is_joined = math.dist(previous.position, position) <= max(max_step_m, self._width_m)
            self._last_fix_point = point = TrackPoint(position, passed_at_s, is_joined)
            distance_m = math.dist(self._points[-1].position, position) if self._points else math.inf
            if distance_m >= self._width_m * POINT_SPACING_SHARE:
                self._points.append(point)
        while self._points and time.monotonic() - self._points[0].passed_at_s > self._max_age_s:
            self._points.popleft()

    def extend_open_part(self) -> None:
        """Make all points so far part of the open track."""
        self._opened_through_s = self._points[-1].passed_at_s if self._points else -math.inf

    def fits_cells(self, extent: Extent) -> bool:
        """Return whether the cells are small enough to follow the track."""
        return extent.get_half_diagonal_m() <= self._width_m * MAX_HALF_DIAGONAL_SHARE

    def find_open_cells(self, extent: Extent) -> NDArray[np.bool_]:
        """Return the cells whose centres lie on the open part."""
        lines: list[list[tuple[float, float]]] = []
        for point in self._points:
            if point.passed_at_s > self._opened_through_s:
                break
            if not (lines and point.is_joined):
                lines.append([])
            lines[-1].append(point.position)
        geometries = (LineString(line).simplify(SIMPLIFICATION_TOLERANCE_M) for line in lines if len(line) > 1)
        return find_cells(extent, ((geometry, self._width_m / 2) for geometry in geometries))
