"""Finds the water that an elevation raster has filled in with one height."""

import statistics
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from scipy import ndimage

from .partition import NEIGHBOURS, Box, Mask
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
# Those may be lakes too, so the second factor applies to the median of the terraces of this many steps above and below.
# At 2, a quarter of rolling ground was unknown: see journal/lakes-count-as-terraces.md.
COMPARED_STEP_COUNT, MAX_MEDIAN_WIDTH_FACTOR = 3, 3

Cell = tuple[int, int]
"""A row and a column of the whole raster."""


class LakeFinder:
    """Finds the filled-in surfaces of one raster, block by block: one exact height over `MIN_LAKE_WIDTH_M`.

    A region that is too wide for a terrace in one block is a lake in all blocks, once `merge_regions` has run.
    """

    def __init__(self) -> None:
        self._lake_cells: set[Cell] = set()
        self._regions_by_cell: defaultdict[Cell, list[list[Cell]]] = defaultdict(list)
        """The cells of each other level region on the seams between blocks."""

    def find_lakes(
        self, lows: Values, highs: Values, cell_m: tuple[float, float], corner: Cell, interior: Box
    ) -> tuple[Mask, bool]:
        """Return the cells that have a part of a lake, and whether no other block can add to them.

        The arrays start at the raster's cell `corner`, and have the block `interior` and its margin.
        """
        is_lake, is_final = np.zeros(lows.shape, bool), True
        is_seam, terraces = mark_seams(lows.shape, interior), None
        for level, is_level in iter_level_regions(lows, highs, cell_m):
            terraces = terraces or TerraceDetector(lows, highs, interior)
            is_near = ndimage.binary_dilation(is_level, NEIGHBOURS)
            seam_cells = [(row, column) for row, column in (np.argwhere(is_level & is_seam) + corner).tolist()]
            if terraces.is_too_wide(is_level, level) or not self._lake_cells.isdisjoint(seam_cells):
                self._lake_cells.update(seam_cells)
            else:
                for cell in seam_cells:
                    self._regions_by_cell[cell].append(seam_cells)
                # The lower border may lie beyond the block, so its absence does not count in other blocks.
                if terraces.has_lower_border(is_near & ~is_level & np.isfinite(lows), level):
                    is_final &= not seam_cells
                    continue
            is_lake |= is_near & (lows <= level) & (highs >= level)
        return is_lake, is_final

    def merge_regions(self) -> None:
        """Extend the lakes to the regions of all blocks so far that share a cell with one."""
        cells = list(self._lake_cells)
        while cells:
            for region in self._regions_by_cell.pop(cells.pop(), []):
                self._lake_cells.update(region)
                cells += region
                region.clear()


def mark_seams(shape: tuple[int, ...], interior: Box) -> Mask:
    """Return the first rows and columns of the block `interior` and of the next blocks, except at the raster's edge."""
    is_seam_row, is_seam_column = (
        np.isin(np.arange(count), [it.start or -1, it.stop]) for count, it in zip(shape, interior, strict=True)
    )
    return np.logical_or.outer(is_seam_row, is_seam_column)


def iter_level_regions(lows: Values, highs: Values, cell_m: tuple[float, float]) -> Iterator[tuple[float, Mask]]:
    """Yield the height and the cells of each region that has one exact height over `MIN_LAKE_WIDTH_M`."""
    size = [min(max(round(MIN_LAKE_WIDTH_M / side_m), 3), MAX_LAKE_WINDOW_COUNT) for side_m in cell_m[::-1]]
    is_missing = np.isnan(lows)
    # Missing cells do not interrupt a lake.
    levels = find_uniform_heights(lows, highs, size)
    is_seed = np.isfinite(levels) & (
        ndimage.uniform_filter(is_missing.astype(float), size, mode="nearest") < MAX_MISSING_SHARE
    )
    for level in np.unique(levels[is_seed]):
        labels, _ = ndimage.label(is_missing | (lows == level) & (highs == level), NEIGHBOURS)
        for label in np.unique(labels[is_seed & (levels == level)]):
            yield level, ~is_missing & (labels == label)


def find_uniform_heights(lows: Values, highs: Values, size: list[int]) -> Values:
    """Return the height of each cell around which all measured cells in a window of `size` have one, or NaN."""
    is_missing = np.isnan(lows)
    minima = ndimage.minimum_filter(np.where(is_missing, np.inf, lows), size, mode="nearest")
    maxima = ndimage.maximum_filter(np.where(is_missing, -np.inf, highs), size, mode="nearest")
    return np.where(minima == maxima, lows, np.nan)


class TerraceDetector:
    """Recognises the level regions that result from rounding the heights of a gentle slope."""

    def __init__(self, lows: Values, highs: Values, interior: Box) -> None:
        self._lows, self._interior = lows, interior
        steps_m = np.diff(np.unique([lows[np.isfinite(lows)], highs[np.isfinite(highs)]]))
        self._step_m = float(steps_m.min()) if len(steps_m) > 1 else np.inf
        is_uniform = np.isfinite(find_uniform_heights(lows, highs, [3, 3]))
        # Bounds of the distance from each cell to the nearest one of another height, in cells. The upper one takes a
        # region to continue beyond the margin. A side without a margin is the raster's edge.
        has_margins = [(it.start > 0, it.stop < count) for it, count in zip(interior, lows.shape, strict=True)]
        self._min_radii, self._max_radii = (
            ndimage.distance_transform_edt(np.pad(is_uniform, 1, constant_values=it))[1:-1, 1:-1] + 1
            for it in (False, has_margins)
        )

    def _count_steps(self, level: float) -> Values:
        return np.rint((self._lows - level) / self._step_m)

    def has_lower_border(self, is_border: Mask, level: float) -> bool:
        return bool(is_border.any() and np.mean(self._count_steps(level)[is_border] == -1) >= MIN_LOWER_BORDER_SHARE)

    def is_too_wide(self, is_region: Mask, level: float) -> bool:
        """Also true if the block has no terraces to compare the region with."""
        step_counts = self._count_steps(level)
        masks = {it: step_counts == it for it in range(-COMPARED_STEP_COUNT, COMPARED_STEP_COUNT + 1) if it}
        radii = {count: float(self._min_radii[mask].max()) for count, mask in masks.items() if mask.any()}
        if self._step_m > MAX_ROUNDING_STEP_M or not radii:
            return True
        adjacent_radius, median_radius = max(radii.get(-1, 0), radii.get(1, 0)), statistics.median_low(radii.values())
        radius = self._max_radii[self._interior][is_region[self._interior]].max(initial=0)
        return bool(radius > min(MAX_TERRACE_WIDTH_FACTOR * adjacent_radius, MAX_MEDIAN_WIDTH_FACTOR * median_radius))
