"""Derives terrain tiles from an elevation raster or a point cloud.

A tile keeps the coordinate system and the grid of its source, and has the slopes of that source alone. So nothing is
resampled before the map, and a vertical offset between two sources makes no slope.
"""

import itertools
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace

import numpy as np
from affine import Affine
from numpy.typing import NDArray
from pyproj import CRS
from rasterio.io import DatasetReader
from scipy import ndimage
from scipy.spatial import Delaunay, KDTree, QhullError

from .datum import fit_local_frame
from .footprint import Footprint
from .lakes import MAX_LAKE_WINDOW_COUNT, LakeFinder
from .partition import Mask, iter_parts
from .resample import Axis, read_cells
from .slopes import compute_min_slopes_deg, compute_slopes_deg
from .tile import (
    COARSE_TILE_KIND,
    MAX_CELL_M,
    MAX_FINE_SPACING_M,
    TILE_KIND,
    Raster,
    TerrainError,
    Values,
    encode_tile,
    measure_cell_m,
)

CELL_M = 1.0
SIDE_CELL_COUNT = 256
# Ground between points is interpolated across gaps of up to this many cells. Water, which returns no point, stays
# unknown. In a sparse cloud, the limit is this many times the median distance between neighbours, up to `MAX_CELL_M`.
MAX_GAP_CELL_COUNT = 3
# A cloud's cell has the highest slope of these positions in it. With the centre alone, a fifth of the steep cells of
# real terrain looked passable: see journal/terrain-map.md.
CELL_POSITIONS = [(0.5, 0.5), *itertools.product((0.25, 0.75), repeat=2)]
# The mesh also flattens local relief, so a slope is raised by this share of its excess over the mean of a square of
# this many cells. A plane keeps its slope. See journal/cloud-slopes-miss-steep-cells.md.
RELIEF_GAIN, RELIEF_WINDOW_COUNT = 0.2, 15
# A cloud's spacing is averaged over a square of this many cells.
SPACING_WINDOW_COUNT = 7
# That average exceeds the mean spacing of a random cloud, whose large triangles have most of its ground. So ground is
# sparse only near a square of this many cells that has under this share in fine triangles, or above that average.
SHARE_WINDOW_COUNT, MIN_FINE_SHARE, MAX_CHANCE_SPACING_M = 13, 0.12, 2.5
# No fine or coarse region of a cloud is narrower, so that a footprint can follow their border.
MIN_REGION_CELL_COUNT = 5
# Dense scan lines that are 1.9 m apart count as a grid of 1.5 m. At 1, most random clouds of 2 points per m² would too.
LINE_SPACING_FACTOR = 0.79
MAX_SPACING_SAMPLE_COUNT = 10_000
# A cell's side on the ground over its nominal one. Polar stereographic projections reach 1.031.
MAX_PROJECTION_SCALE = 1.04


@dataclass(frozen=True)
class DerivedTile:
    payload: bytes
    footprint: Footprint
    kind: str


def iter_block_tiles(
    elevation: Raster, slopes_deg: Values, masks: Mapping[str, Mask], interior: tuple[slice, slice]
) -> Iterator[DerivedTile]:
    """Yield the tiles of the rows and columns `interior`. `masks` has the cells of each kind.

    A slope without an elevation is a lower bound, and an elevation without a slope is a lake.
    """
    transform = elevation.transform @ Affine.translation(interior[1].start, interior[0].start)
    for kind, is_known in masks.items():
        for box, is_in_part, footprint in iter_parts(is_known[interior], transform, elevation.crs_wkt):
            heights, slopes = (np.where(is_in_part, it[interior][box], np.nan) for it in (elevation.values, slopes_deg))
            part = Raster(heights, transform @ Affine.translation(box[1].start, box[0].start), elevation.crs_wkt)
            yield DerivedTile(encode_tile(part, slopes), footprint, kind)


def fit_metric_transform(elevation: Raster) -> Affine:
    return fit_local_frame(elevation.transform, elevation.crs_wkt, *np.divide(elevation.values.shape[::-1], 2))[1]


def split_evenly(cell_count: int) -> Iterator[tuple[int, int]]:
    block_count = math.ceil(cell_count / SIDE_CELL_COUNT)
    return itertools.pairwise(index * cell_count // block_count for index in range(block_count + 1))


def iter_raster_tiles(
    dataset: DatasetReader, metres_per_unit: float = 1, crs: CRS | None = None
) -> Iterator[DerivedTile]:
    """Yield the tiles of the first band, whose heights have `metres_per_unit`. Cells under 1 m are averaged.

    `crs` replaces the dataset's own.
    """
    if (crs := crs or dataset.crs) is None:
        raise TerrainError("the raster has no coordinate system")
    crs_wkt = CRS(crs.to_wkt()).to_2d().to_wkt()
    cell_m = measure_cell_m(fit_local_frame(dataset.transform, crs_wkt, dataset.width / 2, dataset.height / 2)[1])
    if max(cell_m) > MAX_CELL_M * MAX_PROJECTION_SCALE:
        raise TerrainError(f"the raster's cells of {max(cell_m):.1f} m are above {MAX_CELL_M} m, too large for slopes")
    x_factor, y_factor = (max(round(CELL_M / side_m), 1) for side_m in cell_m)
    column_count, row_count = round(dataset.width / x_factor), round(dataset.height / y_factor)
    if min(column_count, row_count) < 2:
        raise TerrainError(f"the raster has {column_count} by {row_count} cells of about 1 m, too few for slopes")
    axes = Axis(dataset.height, row_count), Axis(dataset.width, column_count)
    transform = dataset.transform @ Affine.scale(dataset.width / column_count, dataset.height / row_count)
    margin = MAX_LAKE_WINDOW_COUNT
    lakes, deferred_blocks = LakeFinder(), list[tuple[tuple[int, int], ...]]()

    def iter_tiles(block: tuple[tuple[int, int], ...], may_defer: bool) -> Iterator[DerivedTile]:
        (top, bottom), (left, right) = block
        rows = range(max(top - margin, 0), min(bottom + margin, row_count))
        columns = range(max(left - margin, 0), min(right + margin, column_count))
        missing_shares, heights, lows, highs = read_cells(dataset, axes, rows, columns, metres_per_unit)
        if np.isnan(heights).all():
            return
        elevation = Raster(heights, transform @ Affine.translation(columns.start, rows.start), crs_wkt)
        to_metres = fit_metric_transform(elevation)
        interior = np.s_[top - rows.start : bottom - rows.start, left - columns.start : right - columns.start]
        corner = rows.start, columns.start
        is_lake, is_final = lakes.find_lakes(lows, highs, measure_cell_m(to_metres), corner, interior)
        if may_defer and not is_final:
            deferred_blocks.append(block)
            return
        slopes_deg = compute_slopes_deg(heights, to_metres)
        is_known = np.isfinite(slopes_deg) & (missing_shares == 0)
        # The mean of a partly measured cell is off its centre, which can flatten the slopes of its neighbours.
        complete_slopes_deg = compute_slopes_deg(np.where(missing_shares == 0, heights, np.nan), to_metres)
        slopes_deg = np.fmax.reduce([slopes_deg, complete_slopes_deg, compute_min_slopes_deg(heights, to_metres)])
        slopes_deg[is_lake] = np.nan
        elevation = replace(elevation, values=np.where(is_known | is_lake, heights, np.nan))
        kind = TILE_KIND if max(cell_m) <= MAX_FINE_SPACING_M else COARSE_TILE_KIND
        yield from iter_block_tiles(elevation, slopes_deg, {kind: np.isfinite(slopes_deg) | is_lake}, interior)

    for block in itertools.product(split_evenly(row_count), split_evenly(column_count)):
        yield from iter_tiles(block, may_defer=True)
    lakes.merge_regions()
    for deferred_block in deferred_blocks:
        yield from iter_tiles(deferred_block, may_defer=False)


def group_by_cell(cells: NDArray[np.integer]) -> tuple[NDArray[np.int64], NDArray[np.intp]]:
    """Return the distinct rows of `cells`, which has two non-negative columns, and the index of each row among them."""
    keys, indexes = np.unique(cells[:, 0].astype(np.int64) << 32 | cells[:, 1], return_inverse=True)
    return np.column_stack([keys >> 32, keys & 0xFFFFFFFF]), indexes


def sample_spacings(cells: Values) -> Values:
    """Return the distance to the second nearest neighbour, for up to `MAX_SPACING_SAMPLE_COUNT` of `cells`."""
    step = math.ceil(len(cells) / MAX_SPACING_SAMPLE_COUNT)
    return np.asarray(KDTree(cells, balanced_tree=False).query(cells[::step], [3])[0][:, 0])


def interpolate_heights(points: Values, side_count: int, max_gap: float) -> tuple[Values, Values]:
    """Return the heights by index in `CELL_POSITIONS`, row and column, from `points` of column, row and height.

    Also return the spacing of the points around each cell's centre, or 0.
    """
    heights = np.full((len(CELL_POSITIONS), side_count, side_count), np.nan)
    spacings = np.zeros((side_count, side_count))
    try:
        mesh = Delaunay(points[:, :2])
    except QhullError:  # The points are too few, or lie on one line.
        return heights, spacings
    corners = points[mesh.simplices]
    edges = corners - np.roll(corners, 1, axis=1)
    edge_lengths = np.sort(np.hypot(edges[..., 0], edges[..., 1]))
    normals = np.cross(edges[:, 0], edges[:, 1])
    is_surface = (edge_lengths[:, 2] <= max_gap) & (normals[:, 2] != 0)
    # The first is the step of a grid with that density. The middle edge is the distance between scan lines.
    triangle_spacings = np.maximum(np.sqrt(np.abs(normals[:, 2])), edge_lengths[:, 1] * LINE_SPACING_FACTOR)
    (left, top), (right, bottom) = mesh.min_bound.astype(int), mesh.max_bound.astype(int) + 1
    cells = np.mgrid[top:bottom, left:right].reshape(2, -1)[::-1].T
    for layer, position in zip(heights, CELL_POSITIONS, strict=True):
        triangles = mesh.find_simplex(cells + position)
        is_known = (triangles >= 0) & is_surface[triangles]
        known_cells, corner, normal = cells[is_known], corners[triangles[is_known], 0], normals[triangles[is_known]]
        drops = ((known_cells + position - corner[:, :2]) * normal[:, :2]).sum(axis=1) / normal[:, 2]
        layer[known_cells[:, 1], known_cells[:, 0]] = corner[:, 2] - drops
        if position == CELL_POSITIONS[0]:
            spacings[known_cells[:, 1], known_cells[:, 0]] = triangle_spacings[triangles[is_known]]
    return heights, spacings


def sharpen_heights(heights: Values) -> Values:
    """Undo the blur of linear interpolation, whose kernel has a variance of 1/6 cell². A plane stays as it is."""
    curvatures = (np.nan_to_num(np.diff(heights, 2, axis, prepend=np.nan, append=np.nan)) for axis in (0, 1))
    return np.asarray(heights - sum(curvatures) / 12)


def compute_window_means(values: Values, size: int) -> Values:
    """Return the mean of the known values in a square of `size` cells around each known one."""
    is_known = np.isfinite(values)
    sums, counts = (ndimage.uniform_filter(it, size) for it in (np.nan_to_num(values), is_known.astype(float)))
    return np.asarray(np.divide(sums, counts, out=np.full_like(sums, np.nan), where=is_known))


def find_fine_cells(spacings_m: Values) -> Mask:
    """Return the regions whose heights are at most `MAX_FINE_SPACING_M` apart. A spacing of 0 is unknown."""
    is_known = spacings_m > 0

    known_spacings_m = np.where(is_known, spacings_m, np.nan)
    # The margin exceeds the rounding of coordinates.
    max_spacing_m, means_m = MAX_FINE_SPACING_M + 0.01, compute_window_means(known_spacings_m, SPACING_WINDOW_COUNT)
    is_seed = (
        compute_window_means(np.where(is_known, spacings_m <= max_spacing_m, np.nan), SHARE_WINDOW_COUNT)
        < MIN_FINE_SHARE
    )
    is_seed |= means_m > MAX_CHANCE_SPACING_M
    is_sparse = (means_m > max_spacing_m) & ndimage.maximum_filter(is_seed, SHARE_WINDOW_COUNT)
    # The border becomes coarse, because a fine tile hides older fine ones.
    window = np.ones((MIN_REGION_CELL_COUNT, MIN_REGION_CELL_COUNT), bool)
    return np.asarray(ndimage.binary_opening(~ndimage.binary_dilation(is_sparse, window), window))


def find_first_edge(coordinates: Values) -> float:
    """Return a cell edge below all `coordinates`, which are in cells. Points on a grid get the centres of the cells."""
    resultant = np.exp(2j * np.pi * coordinates[:10_000]).mean()
    phase = float(np.angle(resultant)) / (2 * np.pi) + 0.5 if abs(resultant) > 0.5 else 0
    return math.floor(float(coordinates.min()) - phase) + phase


def fit_cell_sizes(position: Values, crs: CRS) -> list[float]:
    """Return the width and height, in the units of `crs`, of a cell of about `CELL_M` at `position`."""
    probe = Affine.translation(*position) @ Affine.scale(1e-5 if crs.is_geographic else 1)
    sides_m = measure_cell_m(fit_local_frame(probe, crs.to_2d().to_wkt(), 0, 0)[1])
    # Rounding to two digits keeps cells of exactly one unit in a projection whose scale is near 1.
    return [float(f"{probe.a * CELL_M / side_m:.1e}") for side_m in sides_m]


def iter_cloud_tiles(
    xs: Values, ys: Values, heights_m: Values, crs: CRS, spacing: float | None = None
) -> Iterator[DerivedTile]:
    """Yield the tiles of the surface through the points. Pass only ground points, if the cloud has classes.

    If the points are a part of a cloud, `spacing` is the median of `sample_spacings` over the whole of it.
    """
    points = np.column_stack([xs, ys, heights_m])
    points = points[np.isfinite(points).all(axis=1)]
    if not len(points):
        return
    crs_wkt = crs.to_2d().to_wkt()
    sizes = fit_cell_sizes(np.median(points[:, :2], axis=0), crs)
    left, top = find_first_edge(points[:, 0] / sizes[0]), -find_first_edge(-points[:, 1] / sizes[1])
    transform = Affine.scale(*sizes) @ Affine(1, 0, left, 0, -1, top)
    points[:, 0], points[:, 1] = np.maximum(~transform @ (points[:, 0], points[:, 1]), 0)
    if points[:, :2].max() >= 2**31:
        raise TerrainError("the points span more than the Earth")
    # The centroid of each cell's points averages their noise, and bounds the size of the mesh.
    _, indexes = group_by_cell(points[:, :2].astype(np.int64))
    centroids = np.column_stack([np.bincount(indexes, column) / np.bincount(indexes) for column in points.T])
    spacing = spacing or float(np.median(sample_spacings(centroids[:, :2])))
    max_gap = min(MAX_GAP_CELL_COUNT * max(spacing, 1), MAX_CELL_M / CELL_M)
    blocks, indexes = group_by_cell((centroids[:, :2] // SIDE_CELL_COUNT).astype(np.int64))
    members = np.split(centroids[np.argsort(indexes, kind="stable")], np.bincount(indexes).cumsum()[:-1])
    by_block = dict(zip(map(tuple, blocks.tolist()), members, strict=True))
    margin = round(MAX_CELL_M / CELL_M)
    side_count, interior = SIDE_CELL_COUNT + 2 * margin, slice(margin, margin + SIDE_CELL_COUNT)
    for column, row in by_block:
        neighbours = itertools.product(range(column - 1, column + 2), range(row - 1, row + 2))
        corner = (column * SIDE_CELL_COUNT - margin, row * SIDE_CELL_COUNT - margin)
        nearby = np.concatenate([by_block[block] for block in neighbours if block in by_block]) - (*corner, 0)
        nearby = nearby[((nearby >= 0) & (nearby < side_count))[:, :2].all(axis=1)]
        heights, spacings = interpolate_heights(nearby, side_count, max_gap)
        elevation = Raster(heights[0], transform @ Affine.translation(*corner), crs_wkt)
        if np.isnan(elevation.values).all():
            continue
        to_metres = fit_metric_transform(elevation)
        layers = [heights[0], *map(sharpen_heights, heights[1:])]
        slopes_deg = np.fmax.reduce([compute_slopes_deg(layer, to_metres) for layer in layers])
        excess_deg = np.maximum(slopes_deg - compute_window_means(slopes_deg, RELIEF_WINDOW_COUNT), 0)
        slopes_deg = np.minimum(slopes_deg + RELIEF_GAIN * excess_deg, 90)
        elevation = replace(elevation, values=np.where(np.isfinite(slopes_deg), heights[0], np.nan))
        slopes_deg = np.fmax(slopes_deg, compute_min_slopes_deg(heights[0], to_metres))
        has_slope, is_fine = np.isfinite(slopes_deg), find_fine_cells(spacings * max(measure_cell_m(to_metres)))
        masks = {TILE_KIND: has_slope & is_fine, COARSE_TILE_KIND: has_slope & ~is_fine}
        yield from iter_block_tiles(elevation, slopes_deg, masks, (interior, interior))
