"""The keepout mask: its extent in the map frame, and the cost of each cell."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.geometry.base import BaseGeometry

KEEPOUT_COST = 100
# A mask that would have more cells gets larger ones.
MAX_CELL_COUNT = 4_000_000
# The mask's edges move in steps of this many cells, so that it stays the same while the robot moves a little.
STEP_CELL_COUNT = 64
SEGMENTS_PER_QUADRANT = 16


@dataclass(frozen=True)
class Extent:
    """The cell in row 0 and column 0 has its corner at (`min_x`, `min_y`). Rows follow y, and columns x."""

    min_x: float
    min_y: float
    column_count: int
    row_count: int
    resolution_m: float

    def build_polygon(self) -> BaseGeometry:
        max_x = self.min_x + self.column_count * self.resolution_m
        max_y = self.min_y + self.row_count * self.resolution_m
        return shapely.box(self.min_x, self.min_y, max_x, max_y)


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
    costs = np.full((extent.row_count, extent.column_count), background_cost, dtype=np.int8)
    xs = extent.min_x + (np.arange(extent.column_count) + 0.5) * extent.resolution_m
    ys = extent.min_y + (np.arange(extent.row_count) + 0.5) * extent.resolution_m
    for geometry, distance_m in hazards:
        # Half a diagonal reaches the centre of each touched cell. The cosine makes the polygon contain its circles.
        reach_m = (distance_m + extent.resolution_m / math.sqrt(2)) / math.cos(math.pi / 4 / SEGMENTS_PER_QUADRANT)
        outline = geometry.buffer(reach_m, quad_segs=SEGMENTS_PER_QUADRANT)
        min_x, min_y, max_x, max_y = outline.bounds
        columns = slice(*np.searchsorted(xs, [min_x, max_x]))
        rows = slice(*np.searchsorted(ys, [min_y, max_y]))
        window = costs[rows, columns]
        open_rows, open_columns = np.nonzero(window != KEEPOUT_COST)
        is_inside = shapely.intersects_xy(outline, xs[columns][open_columns], ys[rows][open_rows])
        window[open_rows[is_inside], open_columns[is_inside]] = KEEPOUT_COST
    return costs
