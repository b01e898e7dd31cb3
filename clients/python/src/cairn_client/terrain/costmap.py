"""Draws the answer for an area or a route as a grid of cost, age and hazards."""

import math
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import shapely
from affine import Affine
from numpy.typing import NDArray
from pyproj.exceptions import ProjError
from rasterio.features import geometry_mask
from shapely.geometry import shape
from shapely.geometry.base import BaseGeometry

from ..client import Client
from ..errors import CairnError, NotFoundError
from ..limits import CheckResult
from ..models import Answer, RankedHeader, Route
from .frame import MapFrame
from .grid import Extent, find_cells, find_touched_cells
from .hazards import DEFAULT_HAZARD_KINDS, DEFAULT_HAZARD_MARGIN_M, select_hazards
from .tile import (
    COARSE_TILE_KIND,
    MAX_CELL_M,
    SLOPE_BAND,
    TILE_KIND,
    TILE_KINDS,
    Raster,
    TerrainError,
    decode_band,
    fit_transform,
    measure_cell_m,
)

UNKNOWN_COST, LETHAL_COST = -1, 100
UNKNOWN_AGE_H = 65535
DEFAULT_MAX_SLOPE_DEG = 10.0
# About 1 GB of memory, with the files.
MAX_CELL_COUNT = 64_000_000
FETCH_THREAD_COUNT = 4
UNCONFIRMED_CAUSE = "its robot is revoked, and the operator has not confirmed it"


class UnverifiedError(CairnError):
    """The answer failed its check, so hazards may be missing. `result` has the shortfalls."""

    def __init__(self, result: CheckResult) -> None:
        super().__init__(result)
        self.result = result


@dataclass
class CostMap:
    """Each array is by row and column of `extent`, so its row 0 has the lowest y."""

    frame: MapFrame
    extent: Extent
    answer: Answer
    check: CheckResult
    costs: NDArray[np.int8]
    """0 to 99 by slope, `LETHAL_COST` for a steeper one or a hazard, or `UNKNOWN_COST`."""
    ages_h: NDArray[np.uint16]
    """Of the newest tile, rounded up, or `UNKNOWN_AGE_H`."""
    is_hazard: NDArray[np.bool_]
    is_queried: NDArray[np.bool_]
    """The cells whose hazards the answer has. No other cell is passable."""
    skipped_tiles: dict[str, str] = field(default_factory=dict)
    """By id, why a listed tile is not drawn."""

    def compute_share(self, cost: int) -> float:
        """Return the share of the queried ground that has `cost`."""
        costs = self.costs[self.is_queried]
        return int(np.count_nonzero(costs == cost)) / max(costs.size, 1)


def get_cell_transform(extent: Extent) -> Affine:
    """Return the map from columns and rows to the frame."""
    return Affine.translation(extent.min_x, extent.min_y) @ Affine.scale(extent.resolution_m)


def build_map(
    client: Client,
    area: str | None = None,
    *,
    geometry: Mapping[str, Any] | None = None,
    route: Route | None = None,
    max_age_s: float,
    min_history_s: float | None = None,
    allow_unverified: bool = False,
    max_slope_deg: float = DEFAULT_MAX_SLOPE_DEG,
    hazard_kinds: Sequence[str] = DEFAULT_HAZARD_KINDS,
    hazard_margin_m: float = DEFAULT_HAZARD_MARGIN_M,
    resolution_m: float = 1.0,
    frame: MapFrame | None = None,
    timeout_s: float | None = None,
) -> CostMap:
    """Return the map of a named `area`, a GeoJSON Polygon or MultiPolygon, or a `route`, from what is on board.

    Raises `UnverifiedError` if `Answer.check_limits` fails for `hazard_kinds`, unless `allow_unverified`. The default
    `frame` has its origin at the ground's first position, and x pointing east. `timeout_s` bounds each request.
    """
    if not 0 < max_slope_deg <= 90:
        raise ValueError(f"max_slope_deg {max_slope_deg} is not above 0 and at most 90")
    if not 0.05 <= resolution_m <= 1000:
        raise ValueError(f"resolution_m {resolution_m} is not from 0.05 to 1000")
    if not 0 <= hazard_margin_m <= 1000:
        raise ValueError(f"hazard_margin_m {hazard_margin_m} is not from 0 to 1000")
    if not hazard_kinds:
        raise ValueError("hazard_kinds is empty")
    # A hazard this far outside the queried ground closes cells inside it.
    reach_m = hazard_margin_m + resolution_m / math.sqrt(2)
    wider_route = route and route.model_copy(update={"buffer_m": route.buffer_m + reach_m})
    coarse_kinds = [kind.name for kind in client.get_fleet(timeout_s=timeout_s).kinds if kind.name == COARSE_TILE_KIND]
    kinds = [*hazard_kinds, TILE_KIND, *coarse_kinds]
    answer = client.query_area(area, geometry=geometry, route=wider_route, kinds=kinds, timeout_s=timeout_s)
    check = answer.check_limits(max_age_s=max_age_s, kinds=hazard_kinds, min_history_s=min_history_s)
    if not (check or allow_unverified):
        raise UnverifiedError(check)

    geojson = route.geometry if route else geometry or client.list_areas(timeout_s=timeout_s)[str(area)]
    parts = shapely.get_parts(shapely.force_2d(parse_geometry(geojson)))
    frame = frame or MapFrame(*shapely.get_coordinates(parts[0])[0, ::-1].tolist())
    parts = np.array([frame.project_geometry(part) for part in parts])
    extent = fit_extent(shapely.total_bounds(parts).tolist(), route.buffer_m if route else 0, resolution_m)
    shape_2d = extent.row_count, extent.column_count
    if route:
        is_queried = find_cells(extent, [(parts[0], route.buffer_m)])
    else:
        is_queried = geometry_mask(parts, shape_2d, get_cell_transform(extent), invert=True)
        is_queried &= ~find_cells(extent, ((ring, reach_m) for ring in shapely.get_rings(parts)))
    footprints = map(frame.project_footprint, select_hazards(answer, hazard_kinds))
    is_hazard = find_touched_cells(extent, ((it, distance_m + hazard_margin_m) for it, distance_m in footprints))
    costs, ages_h = np.full(shape_2d, UNKNOWN_COST, np.int8), np.full(shape_2d, UNKNOWN_AGE_H, np.uint16)
    cost_map = CostMap(frame, extent, answer, check, costs, ages_h, is_hazard, is_queried)
    draw_tiles(cost_map, client, max_slope_deg, timeout_s)
    costs[is_hazard] = LETHAL_COST
    return cost_map


def parse_geometry(geojson: Mapping[str, Any]) -> BaseGeometry:
    """The node has accepted `geojson`, so it is bare or the only feature of a document."""
    feature = geojson["features"][0] if "features" in geojson else geojson
    return shape(feature.get("geometry", feature))


def fit_extent(bounds: Sequence[float], margin_m: float, resolution_m: float) -> Extent:
    left, bottom = (math.floor((bound - margin_m) / resolution_m) for bound in bounds[:2])
    right, top = (math.floor((bound + margin_m) / resolution_m) + 1 for bound in bounds[2:])
    if (cell_count := (right - left) * (top - bottom)) > MAX_CELL_COUNT:
        raise ValueError(f"the map has {cell_count} cells, above {MAX_CELL_COUNT}; raise resolution_m {resolution_m}")
    return Extent(left * resolution_m, bottom * resolution_m, right - left, top - bottom, resolution_m)


def draw_tiles(cost_map: CostMap, client: Client, max_slope_deg: float, timeout_s: float | None) -> None:
    """The node has left out the tiles that better ones cover. Where the others overlap, the highest cost counts."""
    answer = cost_map.answer
    on_board_ids = {header.id for header in answer.observations if header.kind in TILE_KINDS}
    tiles = [header for header in answer.current_observations if header.id in on_board_ids]
    cost_map.skipped_tiles |= {tile.id: UNCONFIRMED_CAUSE for tile in tiles if tile.is_unconfirmed}
    headers = [tile for tile in tiles if not tile.is_unconfirmed]
    frame_wkt = cost_map.frame.get_crs().to_wkt()
    to_cells = ~get_cell_transform(cost_map.extent) @ Affine.rotation(-math.degrees(cost_map.frame.yaw_rad))
    with ThreadPoolExecutor(FETCH_THREAD_COUNT) as executor:
        payloads = [executor.submit(client.get_payload, header, timeout_s=timeout_s) for header in headers]
        for header, payload in zip(headers, payloads, strict=True):
            try:
                slopes = decode_band(payload.result(), SLOPE_BAND)
                row_count, column_count = slopes.values.shape
                to_metres = fit_transform(slopes.transform, slopes.crs_wkt, frame_wkt, column_count / 2, row_count / 2)
                if to_metres.is_degenerate or not max(measure_cell_m(to_metres)) <= 2 * MAX_CELL_M:
                    raise TerrainError(f"its cells are empty, or larger than {MAX_CELL_M} m")
            except (NotFoundError, TerrainError, ProjError) as error:
                cost_map.skipped_tiles[header.id] = str(error)
                continue
            draw_tile(
                cost_map, convert_to_costs(slopes, max_slope_deg), to_cells @ to_metres, compute_age_h(header, answer)
            )


def compute_age_h(header: RankedHeader, answer: Answer) -> int:
    age_h = math.ceil((answer.answered_at - header.captured_at).total_seconds() / 3600)
    return UNKNOWN_AGE_H if header.captured_in_future else min(max(age_h, 0), UNKNOWN_AGE_H - 1)


def convert_to_costs(slopes: Raster, max_slope_deg: float) -> NDArray[np.int8]:
    costs = np.clip(np.ceil(slopes.values * (LETHAL_COST - 1) / max_slope_deg), 0, LETHAL_COST)
    return np.asarray(np.fmax(costs, UNKNOWN_COST), np.int8)


def draw_tile(cost_map: CostMap, tile_costs: NDArray[np.int8], to_cells: Affine, age_h: int) -> None:
    """A cell takes the highest cost of the tile at its centre and of the tile's cells whose centres it contains, and is
    passable only if all of those are known. So no rotation or coarser resolution drops a steep or unknown one.
    """
    row_count, column_count = tile_costs.shape
    corners = np.array(to_cells @ (np.array([0, 0, 1, 1]) * column_count, np.array([0, 1, 0, 1]) * row_count))
    limits = cost_map.costs.shape[::-1]
    (left, bottom), (right, top) = np.clip([corners.min(axis=1), corners.max(axis=1) + 1], 0, limits).astype(int)
    if left == right or bottom == top:
        return
    to_window, shape_2d = Affine.translation(-left, -bottom) @ to_cells, (top - bottom, right - left)
    costs = np.append(tile_costs, np.int8(UNKNOWN_COST))[locate_centres(shape_2d, ~to_window, tile_costs.shape)]
    highest = np.append(costs, np.int8(UNKNOWN_COST))
    is_known, indexes = highest != UNKNOWN_COST, locate_centres(tile_costs.shape, to_window, shape_2d)
    is_known[indexes[tile_costs == UNKNOWN_COST]] = False
    np.maximum.at(highest, indexes.ravel(), tile_costs.ravel())
    highest, window = highest[:-1].reshape(shape_2d), np.s_[bottom:top, left:right]
    is_drawn = (is_known[:-1].reshape(shape_2d) | (highest == LETHAL_COST)) & cost_map.is_queried[window]
    np.maximum(cost_map.costs[window], highest, out=cost_map.costs[window], where=is_drawn)
    np.minimum(cost_map.ages_h[window], age_h, out=cost_map.ages_h[window], where=is_drawn)


def locate_centres(source_shape: Sequence[int], transform: Affine, target_shape: Sequence[int]) -> NDArray[np.intp]:
    """Return, for each source cell, the flat index of the target cell that contains its centre, or -1."""
    rows, columns = (np.arange(count, dtype=np.float32) + np.float32(0.5) for count in source_shape)
    a, b, c, d, e, f = np.array(transform[:6], np.float32)
    xs, ys = (columns * a + c) + rows[:, np.newaxis] * b, (columns * d + f) + rows[:, np.newaxis] * e
    is_inside = (xs >= 0) & (xs < target_shape[1]) & (ys >= 0) & (ys < target_shape[0])
    return np.where(is_inside, ys.astype(np.intp) * target_shape[1] + xs.astype(np.intp), -1)
