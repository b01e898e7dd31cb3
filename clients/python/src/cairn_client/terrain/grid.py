"""A grid of square cells in a map frame, and the cells that shapes touch."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
import shapely
from numpy.typing import NDArray
from shapely.geometry.base import BaseGeometry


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

    def locate_cell(self, point: shapely.Point) -> tuple[int, int]:
        """Return the row and the column."""
        return int((point.y - self.min_y) // self.resolution_m), int((point.x - self.min_x) // self.resolution_m)

    def get_half_diagonal_m(self) -> float:
        """Return the farthest that a point of a cell is from its centre."""
        return self.resolution_m / math.sqrt(2)


def find_cells(extent: Extent, shapes: Iterable[tuple[BaseGeometry, float]]) -> NDArray[np.bool_]:
    """Return, by row and column, whether a cell's centre is within the distance of one of `shapes`.

    It measures the distance to each edge, because shapely's buffer loses parts of lines that cross themselves and of
    invalid polygons.
    """
    is_found = np.zeros((extent.row_count, extent.column_count), dtype=bool)
    xs = extent.min_x + (np.arange(extent.column_count) + 0.5) * extent.resolution_m
    ys = extent.min_y + (np.arange(extent.row_count) + 0.5) * extent.resolution_m

    def select_window(points: NDArray[np.float64], margin_m: float) -> tuple[slice, slice]:
        (min_x, min_y), (max_x, max_y) = points.min(axis=0) - margin_m, points.max(axis=0) + margin_m
        return slice(*np.searchsorted(ys, [min_y, max_y])), slice(*np.searchsorted(xs, [min_x, max_x]))

    for geometry, distance_m in shapes:
        rings = shapely.get_rings(geometry)
        for line in map(shapely.get_coordinates, rings if len(rings) else [geometry]):
            for start, end in pairwise(line if len(line) > 1 else [*line, *line]):
                rows, columns = select_window(np.array([start, end]), distance_m)
                offsets_x, offsets_y = xs[columns] - start[0], ys[rows, np.newaxis] - start[1]
                edge_x, edge_y = end - start
                shares = np.clip((offsets_x * edge_x + offsets_y * edge_y) / (edge_x**2 + edge_y**2 or 1), 0, 1)
                distances_m = np.hypot(offsets_x - shares * edge_x, offsets_y - shares * edge_y)
                is_found[rows, columns] |= distances_m <= distance_m
        if len(rings):
            rows, columns = select_window(shapely.get_coordinates(rings[0]), 0)
            is_inside = [shapely.intersects_xy(shapely.Polygon(it), xs[columns], ys[rows, np.newaxis]) for it in rings]
            is_found[rows, columns] |= is_inside[0] & ~np.any(is_inside[1:], axis=0)
    return is_found


def find_touched_cells(extent: Extent, shapes: Iterable[tuple[BaseGeometry, float]]) -> NDArray[np.bool_]:
    """As `find_cells`, but any point of a cell counts."""
    margin_m = extent.get_half_diagonal_m()
    return find_cells(extent, ((geometry, distance_m + margin_m) for geometry, distance_m in shapes))
