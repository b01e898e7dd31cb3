"""The slopes of `build_map`, and their combination with the keepout mask."""

import threading
import time
from collections.abc import Sequence

import numpy as np
from cairn_client import Client
from cairn_client.terrain.costmap import LETHAL_COST, UNKNOWN_COST, CostMap, build_map
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.grid import Extent
from numpy.typing import NDArray
from shapely.geometry import Point

from .keepout import MIN_TERRAIN_RESOLUTION_M, resample_mask
from .settings import Settings

# The slopes expire once they have not been redrawn for this many of their periods.
MAX_PERIOD_COUNT = 3

Grid = tuple[Extent, NDArray[np.int8]]


def combine_grids(slopes: Grid, mask: Grid) -> Grid:
    extent, slope_costs = slopes
    mask_costs = resample_mask(*mask, extent)
    is_unknown = (slope_costs == UNKNOWN_COST) & (mask_costs < LETHAL_COST)
    return extent, np.where(is_unknown, slope_costs, np.maximum(slope_costs, mask_costs))


def select_grid(candidates: Sequence[Grid], mask: Grid, position: Point) -> Grid:
    """Combine `mask` with the first of the slopes that leaves the robot's cell passable, or else unknown."""

    def rank_grid(grid: Grid) -> tuple[bool, bool]:
        extent, costs = grid
        row, column = extent.locate_cell(position)
        cost = costs[row, column] if 0 <= row < extent.row_count and 0 <= column < extent.column_count else LETHAL_COST
        return cost == LETHAL_COST, cost == UNKNOWN_COST

    return min((combine_grids(slopes, mask) for slopes in candidates), key=rank_grid)


class SteepCells:
    """The cells that the layers have closed for their slope. Hazards are left to the mask. Any thread may call it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # By layer and resolution.
        self._grids: dict[tuple[object, float], Grid] = {}

    def merge_map(self, layer: object, cost_map: CostMap) -> Grid:
        """Return the map's costs. While its check fails, the node may have lost tiles, so steep cells stay closed."""
        extent = cost_map.extent
        costs = ((cost_map.costs == LETHAL_COST) & ~cost_map.is_hazard) * np.int8(LETHAL_COST)
        with self._lock:
            for other_extent, other_costs in self._grids.values():
                if cost_map.check:
                    # The map's rim and its hazards say nothing about slopes.
                    may_be_steep = (cost_map.costs == LETHAL_COST) | ~cost_map.is_queried
                    other_costs *= resample_mask(extent, may_be_steep.view(np.int8), other_extent, outside_cost=1)
                elif other_extent.resolution_m <= extent.resolution_m:
                    # A larger cell could close the robot's own.
                    np.maximum(costs, resample_mask(other_extent, other_costs, extent, outside_cost=0), out=costs)
            self._grids[layer, extent.resolution_m] = extent, costs
            return extent, np.where(costs == LETHAL_COST, costs, cost_map.costs)


class SlopeLayer:
    """The slopes of one extent. A thread of its own runs `redraw_slopes`, which takes too long for every update."""

    def __init__(
        self, client: Client, frame: MapFrame, settings: Settings, max_slope_deg: float, steep_cells: SteepCells
    ) -> None:
        self._client, self._frame, self._settings, self._max_slope_deg = client, frame, settings, max_slope_deg
        self.extent: Extent | None = None
        """The extent to draw, or None if the layer is unused."""
        self._slopes: Grid | None = None
        self._steep_cells = steep_cells
        self._drawn_extent: Extent | None = None
        self._redraw_at_s = self._expires_at_s = 0.0
        self._draw_failure: str | None = None

    def get_slopes(self) -> Grid | None:
        """Return the last drawing, which may be of an earlier extent, unless it has expired."""
        return self._slopes if self.extent and time.monotonic() <= self._expires_at_s else None

    def get_failure(self) -> str | None:
        if self._draw_failure or self.get_slopes():
            return self._draw_failure
        return "its slopes are overdue" if self._slopes else "it is not drawn yet"

    def redraw_slopes(self) -> None:
        """Draw `extent` if that has changed, or the last drawing is old. The next mask publishes it."""
        settings, extent, started_at_s = self._settings, self.extent, time.monotonic()
        if extent is None:
            self._slopes = self._drawn_extent = self._draw_failure = None
            return
        if extent == self._drawn_extent and started_at_s < self._redraw_at_s:
            return
        try:
            cost_map = build_map(
                self._client,
                geometry=self._frame.convert_to_geojson(extent.build_polygon()),
                max_age_s=settings.max_age_s,
                min_history_s=settings.min_history_s,
                allow_unverified=True,
                max_slope_deg=self._max_slope_deg,
                hazard_kinds=settings.hazard_kinds,
                hazard_margin_m=settings.hazard_margin_m,
                resolution_m=max(extent.resolution_m, MIN_TERRAIN_RESOLUTION_M),
                frame=self._frame,
                timeout_s=settings.timeout_s,
            )
        except Exception as error:  # The last slopes expire, and the next step tries again.
            self._draw_failure = f"it could not be drawn: {error}"
            return
        now_s = time.monotonic()
        self._slopes, self._drawn_extent, self._draw_failure = self._steep_cells.merge_map(self, cost_map), extent, None
        self._redraw_at_s = now_s + settings.terrain_interval_s
        period_s = settings.terrain_interval_s + settings.update_interval_s + now_s - started_at_s
        self._expires_at_s = now_s + MAX_PERIOD_COUNT * period_s
