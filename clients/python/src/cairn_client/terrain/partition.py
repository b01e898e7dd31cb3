"""Divides known cells into parts whose footprints have no other ground, because a footprint hides older tiles."""

from collections.abc import Iterator

import numpy as np
import shapely
from affine import Affine
from numpy.typing import NDArray
from rasterio import features
from scipy import ndimage
from shapely.geometry import shape

from .datum import fit_local_frame, project_cells
from .footprint import MAX_EXCESS_M, Footprint, fit_footprint
from .tile import MAX_FINE_SPACING_M, measure_cell_m

# Keeps an edge within a few centimetres of the curve that it is in another coordinate system.
MAX_EDGE_M = 300
# A footprint has too few vertices for more.
MAX_HOLE_COUNT = 12
NEIGHBOURS = np.ones((3, 3), bool)

Mask = NDArray[np.bool_]
Box = tuple[slice, slice]


def fill_small_holes(is_known: Mask, cell_m: tuple[float, float]) -> Mask:
    """Add the enclosed gaps that lie wholly within `MAX_EXCESS_M` of known cells."""
    labels, _ = ndimage.label(np.pad(~is_known, 1, constant_values=True))
    is_far = ndimage.distance_transform_edt(~is_known, sampling=cell_m[::-1]) > MAX_EXCESS_M
    inner_labels = labels[1:-1, 1:-1]
    return np.isin(inner_labels, [labels[0, 0], *np.unique(inner_labels[is_far])], invert=True)


def iter_parts(is_known: Mask, transform: Affine, crs_wkt: str) -> Iterator[tuple[Box, Mask, Footprint]]:
    """Yield the rows and columns of each part, which of those cells it has, and its footprint."""
    if not is_known.any():
        return
    frame, to_metres = fit_local_frame(transform, crs_wkt, *np.divide(is_known.shape[::-1], 2))
    cell_m = measure_cell_m(to_metres)

    def fit_part(is_covered: Mask, top: int, left: int) -> Footprint | None:
        if ndimage.label(np.pad(~is_covered, 1, constant_values=True), NEIGHBOURS)[1] > MAX_HOLE_COUNT + 1:
            return None
        outlines = features.shapes(is_covered.astype(np.uint8), is_covered, transform=Affine.translation(left, top))
        cells = shapely.MultiPolygon([shape(outline) for outline, _ in outlines]).segmentize(MAX_EDGE_M / max(cell_m))
        return fit_footprint(shapely.transform(cells, lambda it: project_cells(frame, it, transform, crs_wkt)), frame)

    def iter_components(is_covered: Mask, top: int, left: int) -> Iterator[tuple[Box, Mask, Footprint]]:
        # One footprint can span a gap of two fine cells.
        is_linked = ndimage.binary_dilation(is_covered) if max(cell_m) <= MAX_FINE_SPACING_M else is_covered
        labels = ndimage.label(is_linked, NEIGHBOURS)[0] * is_covered
        for label, (rows, columns) in enumerate(ndimage.find_objects(labels), 1):
            is_in_part = labels[rows, columns] == label
            part_top, part_left = top + rows.start, left + columns.start
            box = np.s_[part_top : top + rows.stop, part_left : left + columns.stop]
            if not (is_part_known := is_in_part & is_known[box]).any():
                continue
            if footprint := fit_part(is_in_part, part_top, part_left):
                yield box, is_part_known, footprint
                continue
            assert is_in_part.size > 1, "a footprint fits any single cell"
            axis = int(np.argmax(is_in_part.shape))
            first_half, second_half = np.array_split(is_in_part, 2, axis)
            offset = first_half.shape[axis]
            yield from iter_components(first_half, part_top, part_left)
            yield from iter_components(second_half, part_top + offset * (1 - axis), part_left + offset * axis)

    yield from iter_components(fill_small_holes(is_known, cell_m), 0, 0)
