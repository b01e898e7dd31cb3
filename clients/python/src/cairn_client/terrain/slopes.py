"""Slopes of a grid of heights, and their lower bounds where heights are missing. NaN is unknown."""

import numpy as np
from affine import Affine

from .tile import Values, measure_cell_m

# Between the cells on both sides of a gap. It does not exceed the margin of a block.
MAX_GAP_SPAN_COUNT = 8


def compute_differences(heights: Values, axis: int) -> Values:
    """Return the rise per cell: between both neighbours, or to the only known one, so that edges leave no seam."""
    rises = np.diff(heights, axis=axis, prepend=np.nan, append=np.nan)
    before, after = np.delete(rises, -1, axis), np.delete(rises, 0, axis)
    return np.where(np.isnan(before), after, np.where(np.isnan(after), before, (before + after) / 2))


def compute_slopes_deg(heights: Values, to_metres: Affine) -> Values:
    inverse = ~to_metres
    per_column, per_row = compute_differences(heights, 1), compute_differences(heights, 0)
    gradient = np.hypot(per_column * inverse.a + per_row * inverse.d, per_column * inverse.b + per_row * inverse.e)
    return np.where(np.isnan(heights), np.nan, np.degrees(np.arctan(gradient)))


def compute_min_slopes_deg(heights: Values, to_metres: Affine) -> Values:
    """Return the highest slope along one axis, at a cell or across a gap beside it. It needs no second axis."""
    gradients = []
    for axis, side_m in zip((1, 0), measure_cell_m(to_metres), strict=True):
        rises, lines = np.abs(compute_differences(heights, axis)), np.moveaxis(heights, axis, 0)
        line_rises, is_gap = np.moveaxis(rises, axis, 0), np.ones(lines[1:].shape, bool)
        for span in range(2, MAX_GAP_SPAN_COUNT + 1):
            is_gap = is_gap[:-1] & np.isnan(lines[span - 1 : -1])
            gap_rises = np.where(is_gap, np.abs(lines[span:] - lines[:-span]) / span, np.nan)
            for ends in line_rises[span:], line_rises[:-span]:
                np.fmax(ends, gap_rises, out=ends)
        gradients.append(rises / side_m)
    return np.asarray(np.degrees(np.arctan(np.fmax(*gradients))))
