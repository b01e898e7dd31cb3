"""Draws the answer for an area or a route as a grid of cost, age and hazards."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np
import shapely
from numpy.typing import NDArray
from rasterio.features import geometry_mask
from shapely.geometry import shape
from shapely.geometry.base import BaseGeometry

from ..client import Client
from ..errors import CairnError
from ..limits import CheckResult
from ..models import Answer, Route
from .frame import MapFrame
from .grid import Extent, find_cells, find_touched_cells
from .hazards import DEFAULT_HAZARD_KINDS, DEFAULT_HAZARD_MARGIN_M, select_hazards
from .mosaic import LETHAL_COST, UNKNOWN_AGE_H, UNKNOWN_COST, Mosaic, get_cell_transform
from .tile import TILE_KIND, TILE_KINDS

__all__ = [
    "DEFAULT_MAX_SLOPE_DEG",
    "LETHAL_COST",
    "UNKNOWN_AGE_H",
    "UNKNOWN_COST",
    "CostMap",
    "UnverifiedError",
    "build_map",
    "get_cell_transform",
]

DEFAULT_MAX_SLOPE_DEG = 10.0
# About 1 GB of memory, with the files.
MAX_CELL_COUNT = 64_000_000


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
    fleet_kinds = {kind.name: kind for kind in client.get_fleet(timeout_s=timeout_s).kinds}
    tile_kinds = [kind for kind in TILE_KINDS if kind == TILE_KIND or kind in fleet_kinds]
    query = partial(client.query_area, area, geometry=geometry, route=wider_route, timeout_s=timeout_s)
    answer = query(kinds=[*hazard_kinds, *tile_kinds])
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
    mosaic = Mosaic(frame, extent, is_queried, max_slope_deg, partial(client.get_payload, timeout_s=timeout_s))
    mosaic.draw_tiles(answer, query(kinds=tile_kinds, select="all", include=["missing"]), fleet_kinds)
    mosaic.costs[is_hazard] = LETHAL_COST
    return CostMap(
        frame, extent, answer, check, mosaic.costs, mosaic.ages_h, is_hazard, is_queried, mosaic.skipped_tiles
    )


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
