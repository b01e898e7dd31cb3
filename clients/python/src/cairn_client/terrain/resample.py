"""Reads an elevation raster into cells of about 1 m. It masks at full resolution, and uses no overview."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from rasterio.enums import MaskFlags
from rasterio.io import DatasetReader
from rasterio.windows import Window
from scipy import ndimage

from .tile import Values

# Other values of a raster, such as -9999, stand for missing data that it does not declare.
MIN_HEIGHT_M, MAX_HEIGHT_M = -900, 8900
MAX_STRIP_PIXEL_COUNT = 2_000_000
# Measured ground is never exactly level over a square of this side, which also has at least 3 cells.
MIN_LAKE_WIDTH_M = 5
MAX_LAKE_WINDOW_COUNT = 9
MAX_MISSING_SHARE = 0.7


@dataclass(frozen=True)
class Axis:
    """Divides the raster's pixels evenly among cells. A cell may have a fraction of a pixel, so none is left over."""

    pixel_count: int
    cell_count: int

    def locate_pixels(self, cells: range) -> tuple[NDArray[np.int64], Values]:
        """Return, by offset and cell, the indexes of the pixels that a cell overlaps, and their shares of it."""
        # In units of 1 / `cell_count` pixels, so that the edges are exact.
        starts = np.array(cells, np.int64) * self.pixel_count
        ends = starts + self.pixel_count
        firsts, lasts = starts // self.cell_count, (ends - 1) // self.cell_count
        indexes = firsts + np.arange((lasts - firsts).max() + 1)[:, np.newaxis]
        overlaps = np.minimum((indexes + 1) * self.cell_count, ends) - np.maximum(indexes * self.cell_count, starts)
        return np.minimum(indexes, lasts), np.maximum(overlaps, 0) / self.pixel_count


def reduce_rows(statistics: list[Values], indexes: NDArray[np.int64], shares: Values) -> list[Values]:
    """Reduce the rows of a mean, a minimum and a maximum. One NaN makes all three NaN."""
    means, lows, highs = (values[indexes - indexes.min()] for values in statistics)
    return [np.einsum("ijk,ij->jk", means, shares), lows.min(axis=0), highs.max(axis=0)]


def read_heights(dataset: DatasetReader, window: Window, metres_per_unit: float) -> Values:
    values = dataset.read(1, window=window, masked=True, out_dtype="float64").filled(np.nan)
    if dataset.mask_flag_enums[0] == [MaskFlags.all_valid]:
        # GDAL fills missing ground with 0 if the raster has no value for it.
        values[values == 0] = np.nan
    with np.errstate(over="ignore"):
        heights = (values * dataset.scales[0] + dataset.offsets[0]) * metres_per_unit
    return np.where((heights >= MIN_HEIGHT_M) & (heights <= MAX_HEIGHT_M), heights, np.nan)


def read_cells(
    dataset: DatasetReader, axes: tuple[Axis, Axis], rows: range, columns: range, metres_per_unit: float
) -> Values:
    """Return the mean, the lowest and the highest height of each cell, or NaN if any of its pixels has none."""
    column_indexes, column_shares = axes[1].locate_pixels(columns)
    column_range = int(column_indexes.min()), int(column_indexes.max()) + 1
    step = max(MAX_STRIP_PIXEL_COUNT // (column_indexes.size * math.ceil(axes[0].pixel_count / axes[0].cell_count)), 1)
    strips = []
    for start in range(0, len(rows), step):
        row_indexes, row_shares = axes[0].locate_pixels(rows[start : start + step])
        window = Window.from_slices((int(row_indexes.min()), int(row_indexes.max()) + 1), column_range)
        statistics = reduce_rows([read_heights(dataset, window, metres_per_unit)] * 3, row_indexes, row_shares)
        strips.append(reduce_rows([values.T for values in statistics], column_indexes, column_shares))
    return np.concatenate(strips, axis=2).transpose(0, 2, 1)


def find_lakes(lows: Values, highs: Values, cell_m: tuple[float, float]) -> NDArray[np.bool_]:
    """Return the cells that have a part of a filled-in surface: one exact height over `MIN_LAKE_WIDTH_M`."""
    size = [min(max(round(MIN_LAKE_WIDTH_M / side_m), 3), MAX_LAKE_WINDOW_COUNT) for side_m in cell_m[::-1]]
    is_missing = np.isnan(lows)
    # Missing cells do not interrupt a lake.
    levels = ndimage.minimum_filter(np.where(is_missing, np.inf, lows), size, mode="nearest")
    is_seed = levels == ndimage.maximum_filter(np.where(is_missing, -np.inf, highs), size, mode="nearest")
    is_seed &= ~is_missing & (
        ndimage.uniform_filter(is_missing.astype(float), size, mode="nearest") < MAX_MISSING_SHARE
    )
    is_lake, neighbours = np.zeros_like(is_seed), np.ones((3, 3), bool)
    for level in np.unique(levels[is_seed]):
        labels, _ = ndimage.label(is_missing | (lows == level) & (highs == level), neighbours)
        is_level = ~is_missing & np.isin(labels, np.unique(labels[is_seed & (levels == level)]))
        is_lake |= ndimage.binary_dilation(is_level, neighbours) & (lows <= level) & (highs >= level)
    return np.asarray(is_lake)
