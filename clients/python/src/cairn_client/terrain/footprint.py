"""Footprints that contain all of an observation's ground, within the limits of a header."""

import itertools
from dataclasses import dataclass
from typing import Any

import numpy as np
import shapely
from shapely.geometry import mapping
from shapely.geometry.base import BaseGeometry

from .frame import MapFrame

MAX_VERTEX_COUNT = 64
# Covers the rounding of coordinates, and the curvature of edges that are straight in degrees.
MIN_TOLERANCE_M = 0.25
# Between a vertex and any other edge. The node refuses a ring that touches itself.
MIN_CLEARANCE_M = 0.1
# No point of a tile's footprint is further from its known ground.
MAX_EXCESS_M = 2
# The tolerances whose outlines can lie within `MAX_EXCESS_M`.
FITTING_TOLERANCES_M = (0.25, 0.55, 0.85)
TOLERANCE_FACTOR = 1.5
DECIMAL_COUNT = 7


@dataclass(frozen=True)
class Footprint:
    """The arguments `lat`, `lon` and `footprint` of a put."""

    lat: float
    lon: float
    polygon: dict[str, Any]


def enclose_ground(ground: BaseGeometry, frame: MapFrame) -> Footprint:
    """Return a small polygon in degrees that contains `ground`, which is any geometry in `frame`."""
    hull = simplify_outward(ground.convex_hull, frame, np.inf)
    assert hull is not None
    return build_footprint(simplify_outward(ground, frame, hull.area) or hull, frame)


def fit_footprint(ground: BaseGeometry, frame: MapFrame) -> Footprint | None:
    """As `enclose_ground`, but return None unless the polygon lies within `MAX_EXCESS_M` of `ground`."""
    limit = ground.buffer(MAX_EXCESS_M, quad_segs=3)
    shapely.prepare(limit)
    shapes = [hull, ground] if limit.contains(hull := ground.convex_hull) else [ground]
    for shape, tolerance_m in itertools.product(shapes, FITTING_TOLERANCES_M):
        outline = grow_and_simplify(shape, tolerance_m)
        if is_valid_outline(outline, ground, frame) and limit.contains(outline):
            return build_footprint(outline, frame)
    return None


def build_footprint(outline: BaseGeometry, frame: MapFrame) -> Footprint:
    lon, lat = frame.unproject_geometry(outline.representative_point()).coords[0]
    return Footprint(
        round(lat, DECIMAL_COUNT), round(lon, DECIMAL_COUNT), dict(mapping(convert_to_degrees(outline, frame)))
    )


def convert_to_degrees(outline: BaseGeometry, frame: MapFrame) -> BaseGeometry:
    return shapely.transform(frame.unproject_geometry(outline), lambda points: points.round(DECIMAL_COUNT))


def grow_and_simplify(ground: BaseGeometry, tolerance_m: float) -> BaseGeometry:
    grown = ground.buffer(tolerance_m + MIN_TOLERANCE_M, cap_style="square", join_style="mitre", mitre_limit=2)
    return grown.simplify(tolerance_m)


def is_valid_outline(outline: BaseGeometry, ground: BaseGeometry, frame: MapFrame) -> bool:
    """Return whether a header can state `outline`, and it then still contains `ground`."""
    if not isinstance(outline, shapely.Polygon) or shapely.get_num_coordinates(outline) > MAX_VERTEX_COUNT:
        return False
    # Rounding moves the vertices, and a long edge that is straight in degrees bends in the frame.
    stated = frame.project_geometry(convert_to_degrees(outline, frame))
    return bool(stated.is_valid and outline.minimum_clearance >= MIN_CLEARANCE_M and stated.contains(ground))


def simplify_outward(ground: BaseGeometry, frame: MapFrame, max_area_m2: float) -> BaseGeometry | None:
    """Return one polygon of few vertices around `ground`, or None if that takes more than `max_area_m2`."""
    tolerance_m = MIN_TOLERANCE_M
    while (outline := grow_and_simplify(ground, tolerance_m)).area <= max_area_m2:
        if is_valid_outline(outline, ground, frame):
            return outline
        tolerance_m *= TOLERANCE_FACTOR
    return None
