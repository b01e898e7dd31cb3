"""Reads an elevation raster into cells of about 1 m. It masks at full resolution, and uses no overview."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from rasterio.enums import MaskFlags
from rasterio.io import DatasetReader
from rasterio.windows import Window

from .tile import Values

# Other values of a raster, such as -9999, stand for missing data that it does not declare.
MIN_HEIGHT_M, MAX_HEIGHT_M = -900, 8900
MAX_STRIP_PIXEL_COUNT = 2_000_000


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
    """Reduce the rows of two means, a minimum and a maximum. The last two ignore NaN."""
    *means, lows, highs = (values[indexes - indexes.min()] for values in statistics)
    return [*(np.einsum("ijk,ij->jk", it, shares) for it in means), np.fmin.reduce(lows), np.fmax.reduce(highs)]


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
    """Return each cell's share of missing pixels, and the mean, lowest and highest height of the others, or NaN."""
    column_indexes, column_shares = axes[1].locate_pixels(columns)
    column_range = int(column_indexes.min()), int(column_indexes.max()) + 1
    step = max(MAX_STRIP_PIXEL_COUNT // (column_indexes.size * math.ceil(axes[0].pixel_count / axes[0].cell_count)), 1)
    strips = []
    for start in range(0, len(rows), step):
        row_indexes, row_shares = axes[0].locate_pixels(rows[start : start + step])
        window = Window.from_slices((int(row_indexes.min()), int(row_indexes.max()) + 1), column_range)
        is_missing = np.isnan(heights := read_heights(dataset, window, metres_per_unit))
        statistics = [is_missing.astype(np.float32), np.where(is_missing, 0, heights), heights, heights]
        statistics = reduce_rows(statistics, row_indexes, row_shares)
        strips.append(reduce_rows([values.T for values in statistics], column_indexes, column_shares))
    missing_shares, sums, lows, highs = np.concatenate(strips, axis=2).transpose(0, 2, 1)
    means = np.divide(sums, 1 - missing_shares, out=np.full_like(sums, np.nan), where=np.isfinite(lows))
    return np.array([missing_shares, means, lows, highs])
