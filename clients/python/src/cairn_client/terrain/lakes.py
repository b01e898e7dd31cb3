"""Finds the water that an elevation raster has filled in with one height."""

import numpy as np
from scipy import ndimage

from .partition import NEIGHBOURS, Mask
from .tile import Values

# Measured ground is never exactly level over a square of this side, which also has at least 3 cells.
MIN_LAKE_WIDTH_M = 5
MAX_LAKE_WINDOW_COUNT = 9
MAX_MISSING_SHARE = 0.7
# With coarser rounding, most lakes have the height of their shore, so no level region counts as a terrace.
MAX_ROUNDING_STEP_M = 0.26
# Of a terrace's border, at least this share is one rounding step lower. A lake has a lower shore only at its outlet.
MIN_LOWER_BORDER_SHARE = 0.25
# Relative to the terraces one step above and below. A wider region may be a lake that adjoins a terrace of its height.
MAX_TERRACE_WIDTH_FACTOR = 2


def find_lakes(lows: Values, highs: Values, cell_m: tuple[float, float]) -> Mask:
    """Return the cells that have a part of a filled-in surface: one exact height over `MIN_LAKE_WIDTH_M`."""
    size = [min(max(round(MIN_LAKE_WIDTH_M / side_m), 3), MAX_LAKE_WINDOW_COUNT) for side_m in cell_m[::-1]]
    is_missing = np.isnan(lows)
    # Missing cells do not interrupt a lake.
    levels = find_uniform_heights(lows, highs, size)
    is_seed = np.isfinite(levels) & (
        ndimage.uniform_filter(is_missing.astype(float), size, mode="nearest") < MAX_MISSING_SHARE
    )
    is_lake: Mask = np.zeros_like(is_seed)
    if not is_seed.any():
        return is_lake
    terraces = TerraceDetector(lows, highs)
    for level in np.unique(levels[is_seed]):
        labels, _ = ndimage.label(is_missing | (lows == level) & (highs == level), NEIGHBOURS)
        for label in np.unique(labels[is_seed & (levels == level)]):
            is_level = ~is_missing & (labels == label)
            is_near = ndimage.binary_dilation(is_level, NEIGHBOURS)
            if not terraces.is_terrace(is_level, is_near & ~is_level & ~is_missing, level):
                is_lake |= is_near & (lows <= level) & (highs >= level)
    return is_lake


def find_uniform_heights(lows: Values, highs: Values, size: list[int]) -> Values:
    """Return the height of each cell around which all measured cells in a window of `size` have one, or NaN."""
    is_missing = np.isnan(lows)
    minima = ndimage.minimum_filter(np.where(is_missing, np.inf, lows), size, mode="nearest")
    maxima = ndimage.maximum_filter(np.where(is_missing, -np.inf, highs), size, mode="nearest")
    return np.where(minima == maxima, lows, np.nan)


class TerraceDetector:
    """Recognises the level regions that result from rounding the heights of a gentle slope."""

    def __init__(self, lows: Values, highs: Values) -> None:
        self._lows = lows
        steps_m = np.diff(np.unique([lows[np.isfinite(lows)], highs[np.isfinite(highs)]]))
        self._step_m = float(steps_m.min()) if len(steps_m) > 1 else np.inf
        is_interior = np.pad(np.isfinite(find_uniform_heights(lows, highs, [3, 3])), 1)
        # The distance from each cell to the nearest one of another height, in cells.
        self._radii = ndimage.distance_transform_edt(is_interior)[1:-1, 1:-1] + 1

    def is_terrace(self, is_region: Mask, is_border: Mask, level: float) -> bool:
        if self._step_m > MAX_ROUNDING_STEP_M or not is_border.any():
            return False
        step_counts = np.rint((self._lows - level) / self._step_m)
        if np.mean(step_counts[is_border] == -1) < MIN_LOWER_BORDER_SHARE:
            return False
        adjacent_radius = self._radii[np.abs(step_counts) == 1].max()
        return bool(self._radii[is_region].max() <= MAX_TERRACE_WIDTH_FACTOR * adjacent_radius)
