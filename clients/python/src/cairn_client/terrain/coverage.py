"""Which cells of a map a set of tiles knows wholly, at any resolution and rotation.

A cell is known if it touches known ground, and it has no exposed point: one just outside a tile's known ground that no
other tile knows. So a gap shows in a cell of any size, and the seam between two adjacent tiles does not.
"""

import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import shapely
from affine import Affine
from numpy.typing import NDArray
from shapely.geometry.base import BaseGeometry

from .datum import transform_points
from .frame import Points
from .tile import measure_cell_m

# A narrower gap between tiles is a seam. It exceeds the error of `fit_transform`.
MAX_SEAM_M = 0.1
BOUNDARY_SPACING_M = 0.25
# `fit_transform` holds over this side.
MAX_PATCH_M = 300
QUARTER_SHIFTS = [Affine.translation(*shift) for shift in itertools.product((-0.25, 0.25), repeat=2)]
# In cells of the map. A tile's cell of this side contains a quarter's centre of the cell that contains its own centre.
MIN_SAMPLED_SIDE = 0.75
# Bounds the memory for a tile of very oblong cells.
MAX_CELL_DIVISOR = 32

Mask = NDArray[np.bool_]
Window = tuple[slice, slice]


def clip_window(corners: Points, shape: Sequence[int]) -> Window:
    """Return the rows and columns of `shape` that the bounding box of `corners`, which are column and row, touches."""
    bounds = np.clip([np.floor(corners.min(axis=0)), np.floor(corners.max(axis=0)) + 1], 0, shape[::-1])
    (left, bottom), (right, top) = bounds.astype(int).tolist()
    return slice(bottom, top), slice(left, right)


def locate_points(coordinates: Iterable[NDArray[np.floating]], shape: Sequence[int]) -> NDArray[np.intp]:
    """Return the flat index of the cell of `shape` that contains each point, or -1. Columns come first."""
    xs, ys = coordinates
    is_inside = (xs >= 0) & (xs < shape[1]) & (ys >= 0) & (ys < shape[0])
    return np.where(is_inside, ys.astype(np.intp) * shape[1] + xs.astype(np.intp), -1)


def locate_centres(source_shape: Sequence[int], transform: Affine, target_shape: Sequence[int]) -> NDArray[np.intp]:
    """As `locate_points`, for the transformed centres of the cells of `source_shape`."""
    rows, columns = (np.arange(count, dtype=np.float32) + np.float32(0.5) for count in source_shape)
    a, b, c, d, e, f = np.array(transform[:6], np.float32)
    xs, ys = (columns * a + c) + rows[:, np.newaxis] * b, (columns * d + f) + rows[:, np.newaxis] * e
    return locate_points((xs, ys), target_shape)


def select_cells(is_candidate: Mask, window: Window, ground: BaseGeometry) -> Mask:
    """Return those candidates among the cells of `window` whose centres lie in `ground`."""
    (rows, columns), is_selected = np.nonzero(is_candidate), np.zeros_like(is_candidate)
    centres = columns + window[1].start + 0.5, rows + window[0].start + 0.5
    is_selected[rows, columns] = shapely.contains_xy(ground, *centres)
    return is_selected


def iter_patch_windows(shape: Sequence[int], cell_m: tuple[float, float]) -> Iterator[Window]:
    def list_slices(count: int, side_m: float) -> list[slice]:
        edges = np.linspace(0, count, math.ceil(count * side_m / MAX_PATCH_M) + 1).round().astype(int).tolist()
        return [slice(*pair) for pair in itertools.pairwise(edges)]

    return itertools.product(list_slices(shape[0], cell_m[1]), list_slices(shape[1], cell_m[0]))


@dataclass(frozen=True)
class Patch:
    """A part of a tile, small enough for an affine map."""

    values: NDArray[np.int8]
    """By row and column; -1 where unknown."""
    to_cells: Affine
    """To the map's columns and rows."""
    map_shape: tuple[int, int]
    resolution_m: float

    @cached_property
    def window(self) -> Window:
        corners = np.array([(0, 0), (0, 1), (1, 0), (1, 1)]) * self.values.shape[::-1]
        margin = MAX_SEAM_M / self.resolution_m
        corners = transform_points(self.to_cells, corners)
        return clip_window(np.vstack([corners - margin, corners + margin]), self.map_shape)

    @cached_property
    def _padded_values(self) -> NDArray[np.int8]:
        """The flat index -1 is unknown."""
        return np.append(self.values, np.int8(-1))

    def _get_window_grid(self) -> tuple[tuple[int, int], Affine]:
        rows, columns = self.window
        shape = rows.stop - rows.start, columns.stop - columns.start
        return shape, Affine.translation(-columns.start, -rows.start) @ self.to_cells

    @cached_property
    def maxima(self) -> NDArray[np.int8]:
        """For each cell of `window`, the highest value that it overlaps, or -1.

        The smaller of two cells is sampled in each quarter, so an overlap of under a quarter of its side may not count.
        That includes no cell's centre, which is where its slope is measured.
        """
        shape, to_window = self._get_window_grid()
        width, height = measure_cell_m(to_window)
        if min(width, height) >= MIN_SAMPLED_SIDE:
            indexes = (locate_centres(shape, ~to_window @ shift, self.values.shape) for shift in QUARTER_SHIFTS)
            return np.asarray(np.maximum.reduce([self._padded_values[it] for it in indexes]))
        row_factor, column_factor = (min(math.ceil(side), MAX_CELL_DIVISOR) for side in (height, width))
        values = self.values.repeat(row_factor, axis=0).repeat(column_factor, axis=1)
        to_window @= Affine.scale(1 / column_factor, 1 / row_factor)
        maxima = np.full(math.prod(shape) + 1, -1, np.int8)
        for shift in Affine.identity(), *QUARTER_SHIFTS:
            np.maximum.at(maxima, locate_centres(values.shape, to_window @ shift, shape).ravel(), values.ravel())
        return maxima[:-1].reshape(shape)

    def find_known_points(self, points: Points) -> Mask:
        """`points` are rows of the map's column and row."""
        return self._padded_values[locate_points(transform_points(~self.to_cells, points).T, self.values.shape)] >= 0

    def sample_boundary(self) -> Points:
        """Return points that are `MAX_SEAM_M` outside each edge between a known and an unknown cell."""
        is_known, point_sets = np.pad(self.values >= 0, 1).view(np.int8), list[Points]()
        width_m, height_m = np.multiply(measure_cell_m(self.to_cells), self.resolution_m)
        for known, along_m, across_m, order in (is_known, height_m, width_m, 1), (is_known.T, width_m, height_m, -1):
            steps = np.diff(known[1:-1], axis=1)
            lines, edges = np.nonzero(steps)
            sample_count = math.ceil(along_m / BOUNDARY_SPACING_M)
            along = (lines[:, np.newaxis] + (np.arange(sample_count) + 0.5) / sample_count).ravel()
            across = (edges - steps[lines, edges] * min(MAX_SEAM_M / across_m, 0.5)).repeat(sample_count)
            point_sets.append(transform_points(self.to_cells, np.column_stack([across, along][::order])))
        return np.concatenate(point_sets)


class Coverage:
    """The ground that the patches added so far know."""

    def __init__(self, shape: tuple[int, int]) -> None:
        self._shape = shape
        self._is_touched, self._is_within_patch = np.zeros(shape, bool), np.zeros(shape, bool)
        self._patches: list[Patch] = []
        self._exposed_points: list[Points] = []
        self._bounds = np.zeros((0, 4), np.int64)

    def _list_neighbours(self, window: Window) -> list[int]:
        (rows, columns), (tops, bottoms, lefts, rights) = window, self._bounds.T
        overlaps = (tops < rows.stop) & (bottoms > rows.start) & (lefts < columns.stop) & (rights > columns.start)
        return np.flatnonzero(overlaps).tolist()

    def _mark_cells(self, points: Points, window: Window) -> Mask:
        rows, columns = window
        shape = rows.stop - rows.start, columns.stop - columns.start
        is_marked = np.zeros(math.prod(shape) + 1, bool)
        is_marked[locate_points((points - (columns.start, rows.start)).T, shape)] = True
        return is_marked[:-1].reshape(shape)

    def add_patch(self, patch: Patch) -> None:
        window, points, is_touched = patch.window, patch.sample_boundary(), patch.maxima >= 0
        self._is_touched[window] |= is_touched
        self._is_within_patch[window] |= is_touched & ~self._mark_cells(points, window)
        indexes = locate_points(points.T, self._shape)
        points = points[(indexes >= 0) & ~self._is_within_patch.ravel()[indexes]]
        for index in self._list_neighbours(window):
            if len(points):
                points = points[~self._patches[index].find_known_points(points)]
            if len(exposed := self._exposed_points[index]):
                self._exposed_points[index] = exposed[~patch.find_known_points(exposed)]
        self._patches.append(patch)
        self._exposed_points.append(points)
        self._bounds = np.vstack([self._bounds, [edge for it in window for edge in (it.start, it.stop)]])

    def _list_exposed_points(self, window: Window) -> Points:
        return np.concatenate([np.zeros((0, 2)), *(self._exposed_points[it] for it in self._list_neighbours(window))])

    def find_known_cells(self, window: Window) -> Mask:
        return self._is_touched[window] & ~self._mark_cells(self._list_exposed_points(window), window)

    def find_gaps(self, window: Window, ground: BaseGeometry) -> Mask:
        """Return the cells of `window` that have an unknown point of `ground`, which is in columns and rows."""
        points = self._list_exposed_points(window)
        is_exposed = self._mark_cells(points[shapely.contains_xy(ground, points)], window)
        return is_exposed | select_cells(~self._is_touched[window], window, ground)
