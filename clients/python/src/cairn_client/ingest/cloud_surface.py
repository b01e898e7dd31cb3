"""Derives the tiles of a cloud of any size in bounded memory: one region at a time, from one point per cell."""

import itertools
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray
from pyproj import CRS

from ..terrain.derive import (
    SIDE_CELL_COUNT,
    DerivedTile,
    find_first_edge,
    fit_cell_sizes,
    iter_cloud_tiles,
    sample_spacings,
)
from .spool import Spool

# Neighbouring regions share twice this many cells, so that their tiles leave no seam.
MARGIN_CELL_COUNT = 6
PADDED_SIDE_COUNT = 4 * SIDE_CELL_COUNT
REGION_SIDE_COUNT = PADDED_SIDE_COUNT - 2 * MARGIN_CELL_COUNT
# The position is in cells from the corner of the padded region.
POINT_TYPE = np.dtype([("column", "f4"), ("row", "f4"), ("height_m", "f4")])
KEY_STRIDE = 1 << 32
# Of a histogram, in cells. A smaller or larger spacing does not change the limit on gaps.
SPACING_EDGES = np.linspace(0.5, 4, 351)


def iter_surface_tiles(chunks: Iterable[NDArray[np.float64]], crs: CRS) -> Iterator[DerivedTile]:
    """Each row of a chunk is an x and a y in `crs`, and a height in metres."""
    chunks = (chunk for chunk in chunks if len(chunk))
    if (first_chunk := next(chunks, None)) is None:
        return
    # The first region is centred on the first points, so that a small cloud is in one.
    centre = np.median(first_chunk[:, :2], axis=0)
    sizes = np.array(fit_cell_sizes(centre, crs))
    edges = np.array([find_first_edge(coordinates) for coordinates in (first_chunk[:, :2] / sizes).T])
    origin = edges + np.floor(centre / sizes - edges) - REGION_SIDE_COUNT // 2
    spool, occupied_keys = Spool(POINT_TYPE), set[int]()
    for chunk in itertools.chain([first_chunk], chunks):
        cells = chunk[:, :2] / sizes - origin
        occupied_keys.update(np.unique(compute_keys(np.floor(cells / REGION_SIDE_COUNT))).tolist())
        lows, highs = (np.floor((cells + sign * MARGIN_CELL_COUNT) / REGION_SIDE_COUNT) for sign in (-1, 1))
        for shift in itertools.product((0, 1), repeat=2):
            indexes = np.flatnonzero((lows[:, 0] + shift[0] <= highs[:, 0]) & (lows[:, 1] + shift[1] <= highs[:, 1]))
            regions = lows[indexes] + shift
            positions = cells[indexes] - regions * REGION_SIDE_COUNT + MARGIN_CELL_COUNT
            points = np.column_stack([positions, chunk[indexes, 2]]).astype(np.float32)
            spool.distribute_records(compute_keys(regions), points.view(POINT_TYPE).ravel())
    spacing = measure_spacing(spool, sorted(occupied_keys))
    for key in sorted(occupied_keys):
        column, row = divmod(key + KEY_STRIDE // 2, KEY_STRIDE)
        corner = origin + np.array([column, row - KEY_STRIDE // 2]) * REGION_SIDE_COUNT - MARGIN_CELL_COUNT
        columns, rows, heights_m = compute_centroids(spool.iter_records(key))
        yield from iter_cloud_tiles(
            (columns + corner[0]) * sizes[0], (rows + corner[1]) * sizes[1], heights_m, crs, spacing
        )


def measure_spacing(spool: Spool, keys: list[int]) -> float:
    """Return the median of `sample_spacings` over all regions, so that a region of stray points is no sparse cloud."""
    counts = np.zeros(len(SPACING_EDGES) - 1)
    for key in keys:
        cells = compute_centroids(spool.iter_records(key))[:2].T
        spacings = np.clip(sample_spacings(cells), SPACING_EDGES[0], SPACING_EDGES[-1])
        counts += np.histogram(spacings, SPACING_EDGES)[0] * len(cells) / len(spacings)
    return float(SPACING_EDGES[np.searchsorted(counts.cumsum(), counts.sum() / 2)])


def compute_keys(regions: NDArray[np.float64]) -> NDArray[np.int64]:
    return regions[:, 0].astype(np.int64) * KEY_STRIDE + regions[:, 1].astype(np.int64)


def compute_centroids(chunks: Iterable[NDArray[np.void]]) -> NDArray[np.float64]:
    """Return, as three rows, the mean of the points of each cell that has any."""
    sums = np.zeros((4, PADDED_SIDE_COUNT**2))
    for points in chunks:
        columns, rows = (np.clip(points[name].astype(np.int64), 0, PADDED_SIDE_COUNT - 1) for name in ("column", "row"))
        indexes = rows * PADDED_SIDE_COUNT + columns
        first_index = indexes.min()
        for row, weights in zip(sums, [points["column"], points["row"], points["height_m"], None], strict=True):
            totals = np.bincount(indexes - first_index, weights)
            row[first_index : first_index + len(totals)] += totals
    sums = sums[:, np.flatnonzero(sums[3])]
    return np.asarray(sums[:3] / sums[3])
