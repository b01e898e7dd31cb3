"""The keepout mask: its extent in the map frame, and the cost of each cell."""

import math
from collections.abc import Iterable

import numpy as np
from cairn_client.terrain.grid import Extent, find_touched_cells
from numpy.typing import NDArray
from shapely.geometry.base import BaseGeometry

KEEPOUT_COST = 100
# A mask that would have more cells gets larger ones.
MAX_CELL_COUNT = 4_000_000
# The mask's edges move in steps of this many cells, so that it stays the same while the robot moves a little.
STEP_CELL_COUNT = 64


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
