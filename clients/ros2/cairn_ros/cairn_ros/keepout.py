"""The keepout mask: its extent in the map frame, and the cost of each cell."""

import math
from collections.abc import Iterable

import numpy as np
from cairn_client.terrain.grid import Extent, find_touched_cells
from numpy.typing import NDArray
from shapely.geometry import Point
from shapely.geometry.base import BaseGeometry

KEEPOUT_COST = 100
# A mask that would have more cells gets larger ones.
MAX_CELL_COUNT = 4_000_000
# The mask's edges move in steps of this many cells, so that it stays the same while the robot moves a little.
STEP_CELL_COUNT = 64
# Two cells overlap if they share more than this part of a cell, which covers rounding errors.
EDGE_TOLERANCE = 1e-6
# The least size of the terrain grid's cells.
MIN_TERRAIN_RESOLUTION_M = 1.0


def compute_extent(ground: BaseGeometry, margin_m: float, resolution_m: float) -> Extent:
    """Return an extent that contains everything within `margin_m` of `ground`."""
    min_x, min_y, max_x, max_y = ground.bounds
    while True:
        step_m = STEP_CELL_COUNT * resolution_m
        left, bottom = (math.floor((bound - margin_m) / step_m) for bound in (min_x, min_y))
        right, top = (math.ceil((bound + margin_m) / step_m) for bound in (max_x, max_y))
        column_count = (right - left) * STEP_CELL_COUNT
        row_count = (top - bottom) * STEP_CELL_COUNT
        if column_count * row_count <= MAX_CELL_COUNT:
            return Extent(left * step_m, bottom * step_m, column_count, row_count, resolution_m)
        resolution_m *= 2


def draw_mask(extent: Extent, hazards: Iterable[tuple[BaseGeometry, float]], background_cost: int) -> NDArray[np.int8]:
    """Return the costs by row and column. A hazard, a geometry with a distance, closes each cell that it touches."""
    return np.where(find_touched_cells(extent, hazards), KEEPOUT_COST, background_cost).astype(np.int8)


def get_cell_extent(position: Point, resolution_m: float) -> Extent:
    """Return the one cell at `position` of a grid that has a corner at the origin, as every published one does."""
    min_x, min_y = (math.floor(value / resolution_m) * resolution_m for value in (position.x, position.y))
    return Extent(min_x, min_y, 1, 1, resolution_m)


def resample_mask(
    mask_extent: Extent, mask_costs: NDArray[np.int8], extent: Extent, outside_cost: int = KEEPOUT_COST
) -> NDArray[np.int8]:
    """Return the highest cost of the mask's cells that overlap each cell of `extent`."""
    costs = np.pad(mask_costs, 1, constant_values=outside_cost)
    axes = (extent.min_y - mask_extent.min_y, extent.row_count), (extent.min_x - mask_extent.min_x, extent.column_count)
    for axis, (offset_m, count) in enumerate(axes):
        edges = (offset_m + np.arange(count + 1) * extent.resolution_m) / mask_extent.resolution_m + 1
        first, last = (
            np.clip(np.floor(it), 0, costs.shape[axis] - 1).astype(np.intp)
            for it in (edges[:-1] + EDGE_TOLERANCE, edges[1:] - EDGE_TOLERANCE)
        )
        highest = costs.take(first, axis)
        for step in range(1, int((last - first).max()) + 1):
            np.maximum(highest, costs.take(np.minimum(first + step, last), axis), out=highest)
        costs = highest
    return costs
