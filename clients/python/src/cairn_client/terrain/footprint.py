"""Footprints that contain all of an observation's ground, within the limits of a header."""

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
    outline = simplify_outward(ground, frame, hull.area) or hull
    lon, lat = frame.unproject_geometry(outline.representative_point()).coords[0]
    return Footprint(
        round(lat, DECIMAL_COUNT), round(lon, DECIMAL_COUNT), dict(mapping(convert_to_degrees(outline, frame)))
    )


def convert_to_degrees(outline: BaseGeometry, frame: MapFrame) -> BaseGeometry:
    return shapely.transform(frame.unproject_geometry(outline), lambda points: points.round(DECIMAL_COUNT))


def simplify_outward(ground: BaseGeometry, frame: MapFrame, max_area_m2: float) -> BaseGeometry | None:
    """Return one polygon of few vertices around `ground`, or None if that takes more than `max_area_m2`."""
    tolerance_m = MIN_TOLERANCE_M
    while True:
        grown = ground.buffer(tolerance_m + MIN_TOLERANCE_M, cap_style="square", join_style="mitre", mitre_limit=2)
        outline = grown.simplify(tolerance_m)
        if outline.area > max_area_m2:
            return None
        if isinstance(outline, shapely.Polygon) and shapely.get_num_coordinates(outline) <= MAX_VERTEX_COUNT:
            # Rounding moves the vertices, and a long edge that is straight in degrees bends in the frame.
            stated = frame.project_geometry(convert_to_degrees(outline, frame))
            if stated.is_valid and outline.minimum_clearance >= MIN_CLEARANCE_M and stated.contains(ground):
                return outline
        tolerance_m *= TOLERANCE_FACTOR
