"""Derives terrain tiles from an elevation raster or a point cloud.

A tile keeps the coordinate system and the grid of its source, and has the slopes of that source alone. So nothing is
resampled before the map, and a vertical offset between two sources makes no slope.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import shapely
from affine import Affine
from numpy.typing import NDArray
from pyproj import CRS
from rasterio import features
from rasterio.enums import MaskFlags, Resampling
from rasterio.io import DatasetReader
from rasterio.windows import Window
from scipy.spatial import Delaunay, QhullError
from shapely.geometry import shape

from .footprint import Footprint, enclose_ground
from .frame import MapFrame
from .tile import (
    COARSE_TILE_KIND,
    MAX_CELL_M,
    MAX_FINE_SPACING_M,
    TILE_KIND,
    Raster,
    TerrainError,
    Values,
    encode_tile,
    get_transformer,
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
# The parts of a tile that are further apart than twice this get footprints, and so tiles, of their own.
PART_MARGIN_M = 5
# Other values of a raster, such as -9999, stand for missing data that it does not declare.
MIN_HEIGHT_M, MAX_HEIGHT_M = -900, 8900
DEGREES_WKT = CRS.from_epsg(4326).to_wkt()


@dataclass(frozen=True)
class DerivedTile:
    payload: bytes
    footprint: Footprint
    kind: str


def fit_local_frame(transform: Affine, crs_wkt: str, column: float, row: float) -> tuple[MapFrame, Affine]:
    """Return a frame around (`column`, `row`), and the map from columns and rows to it."""
    points = transform @ (column + np.array([0, 1, 0]), row + np.array([0, 0, 1]))
    (lon, *lons), (lat, *lats) = degrees = np.array(get_transformer(crs_wkt, DEGREES_WKT).transform(*points)).tolist()
    if not (np.abs(degrees) <= [[360], [90]]).all():
        raise TerrainError(f"the position {transform @ (column, row)} is not on Earth in {CRS(crs_wkt).name}")
    frame = MapFrame(lat, lon)
    right, down = (frame.project_geometry(shapely.Point(point)).coords[0] for point in zip(lons, lats, strict=True))
    return frame, Affine(right[0], down[0], 0, right[1], down[1], 0) @ Affine.translation(-column, -row)


def compute_differences(heights: Values, axis: int) -> Values:
    """Return the rise per cell: between both neighbours, or to the only known one, so that edges leave no seam."""
    rises = np.diff(heights, axis=axis, prepend=np.nan, append=np.nan)
    before, after = np.delete(rises, -1, axis), np.delete(rises, 0, axis)
    return np.where(np.isnan(before), after, np.where(np.isnan(after), before, (before + after) / 2))


def compute_slopes_deg(heights: Values, to_metres: Affine) -> Values:
    inverse = ~to_metres
    per_column, per_row = compute_differences(heights, 1), compute_differences(heights, 0)
    gradient = np.hypot(per_column * inverse.a + per_row * inverse.d, per_column * inverse.b + per_row * inverse.e)
    return np.asarray(np.degrees(np.arctan(gradient)))


def iter_block_tiles(
    elevation: Raster,
    interior: tuple[slice, slice],
    off_centre_heights: Sequence[Values] = (),
    sample_count: int | None = None,
) -> Iterator[DerivedTile]:
    """Yield the tiles of the rows and columns `interior`. The other cells, and `off_centre_heights`, give slopes.

    `sample_count` is the number of cells with a measured height, if the others are interpolated.
    """
    heights, (rows, columns) = elevation.values, interior
    if np.isnan(heights[interior]).all():
        return
    frame, to_metres = fit_local_frame(elevation.transform, elevation.crs_wkt, *np.divide(heights.shape[::-1], 2))
    spacing_cells = math.sqrt(np.isfinite(heights).sum() / sample_count) if sample_count else 1
    kind = TILE_KIND if spacing_cells * max(measure_cell_m(to_metres)) <= MAX_FINE_SPACING_M else COARSE_TILE_KIND
    slopes_deg = np.fmax.reduce([compute_slopes_deg(it, to_metres) for it in (heights, *off_centre_heights)])
    slopes_deg = np.where(np.isnan(heights), np.nan, slopes_deg)[interior]
    is_known = np.isfinite(slopes_deg)
    shift = Affine.translation(columns.start, rows.start)
    outlines = features.shapes(is_known.view(np.uint8), is_known, transform=to_metres @ shift)
    ground = shapely.MultiPolygon([shape(outline) for outline, _ in outlines])
    for part in shapely.get_parts(ground.buffer(PART_MARGIN_M, join_style="bevel")):
        if part.is_empty:
            continue
        is_in_part = is_known & features.geometry_mask([part], is_known.shape, to_metres @ shift, invert=True)
        if not is_in_part.any():
            continue
        row_indexes, column_indexes = np.nonzero(is_in_part)
        box = np.s_[row_indexes.min() : row_indexes.max() + 1, column_indexes.min() : column_indexes.max() + 1]
        transform = elevation.transform @ shift @ Affine.translation(box[1].start, box[0].start)
        part_heights, part_slopes = (np.where(is_in_part, it, np.nan)[box] for it in (heights[interior], slopes_deg))
        payload = encode_tile(Raster(part_heights, transform, elevation.crs_wkt), part_slopes)
        part_ground = shapely.MultiPolygon([polygon for polygon in ground.geoms if part.intersects(polygon)])
        yield DerivedTile(payload, enclose_ground(part_ground, frame), kind)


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
    if max(cell_m) > MAX_CELL_M:
        raise TerrainError(f"the raster's cells of {max(cell_m):.1f} m are above {MAX_CELL_M} m, too large for slopes")
    x_factor, y_factor = (max(round(CELL_M / side_m), 1) for side_m in cell_m)
    column_count, row_count = dataset.width // x_factor, dataset.height // y_factor
    if min(column_count, row_count) < 2:
        raise TerrainError(f"the raster has {column_count} by {row_count} cells of about 1 m, too few for slopes")
    for (top, bottom), (left, right) in itertools.product(split_evenly(row_count), split_evenly(column_count)):
        first_row, first_column = max(top - 1, 0), max(left - 1, 0)
        height, width = min(bottom + 1, row_count) - first_row, min(right + 1, column_count) - first_column
        window = Window(first_column * x_factor, first_row * y_factor, width * x_factor, height * y_factor)
        options = {"out_shape": (height, width), "out_dtype": "float64", "resampling": Resampling.average}
        values = dataset.read(1, window=window, masked=True, **options).filled(np.nan)
        if dataset.mask_flag_enums[0] == [MaskFlags.all_valid]:
            # GDAL fills missing ground with 0 if the raster has no value for it.
            values[values == 0] = np.nan
        heights = (values * dataset.scales[0] + dataset.offsets[0]) * metres_per_unit
        heights[(heights < MIN_HEIGHT_M) | (heights > MAX_HEIGHT_M)] = np.nan
        transform = dataset.transform @ Affine.scale(x_factor, y_factor) @ Affine.translation(first_column, first_row)
        interior = np.s_[top - first_row : bottom - first_row, left - first_column : right - first_column]
        yield from iter_block_tiles(Raster(heights, transform, crs_wkt), interior)


def group_by_cell(cells: NDArray[np.integer]) -> tuple[NDArray[np.int64], NDArray[np.intp]]:
    """Return the distinct rows of `cells`, which has two non-negative columns, and the index of each row among them."""
    keys, indexes = np.unique(cells[:, 0].astype(np.int64) << 32 | cells[:, 1], return_inverse=True)
    return np.column_stack([keys >> 32, keys & 0xFFFFFFFF]), indexes


def interpolate_heights(points: Values, side_count: int) -> Values:
    """Return the heights by index in `CELL_POSITIONS`, row and column, from `points` of column, row and height."""
    heights = np.full((len(CELL_POSITIONS), side_count, side_count), np.nan)
    try:
        mesh = Delaunay(points[:, :2])
    except QhullError:  # The points are too few, or lie on one line.
        return heights
    corners = points[mesh.simplices]
    edges = corners - np.roll(corners, 1, axis=1)
    edge_lengths = np.hypot(edges[..., 0], edges[..., 1])
    max_gap = min(MAX_GAP_CELL_COUNT * max(float(np.median(edge_lengths.min(axis=1))), 1), MAX_CELL_M / CELL_M)
    normals = np.cross(edges[:, 0], edges[:, 1])
    is_surface = (edge_lengths.max(axis=1) <= max_gap) & (normals[:, 2] != 0)
    (left, top), (right, bottom) = mesh.min_bound.astype(int), mesh.max_bound.astype(int) + 1
    cells = np.mgrid[top:bottom, left:right].reshape(2, -1)[::-1].T
    for layer, position in zip(heights, CELL_POSITIONS, strict=True):
        triangles = mesh.find_simplex(cells + position)
        is_known = (triangles >= 0) & is_surface[triangles]
        known_cells, corner, normal = cells[is_known], corners[triangles[is_known], 0], normals[triangles[is_known]]
        drops = ((known_cells + position - corner[:, :2]) * normal[:, :2]).sum(axis=1) / normal[:, 2]
        layer[known_cells[:, 1], known_cells[:, 0]] = corner[:, 2] - drops
    return heights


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


def iter_cloud_tiles(xs: Values, ys: Values, heights_m: Values, crs: CRS) -> Iterator[DerivedTile]:
    """Yield the tiles of the surface through the points. Pass only ground points, if the cloud has classes."""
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
        heights = interpolate_heights(nearby, side_count)
        elevation = Raster(heights[0], transform @ Affine.translation(*corner), crs_wkt)
        yield from iter_block_tiles(elevation, (interior, interior), list(heights[1:]), len(nearby))
