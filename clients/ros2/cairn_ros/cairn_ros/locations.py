"""The ground of a stored message, and the positions and footprints with which a put can state it."""

import contextlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import shapely
from cairn_client.terrain.footprint import MAX_VERTEX_COUNT, enclose_ground
from cairn_client.terrain.frame import MapFrame, check_coordinates
from pyproj.exceptions import ProjError
from shapely.errors import ShapelyError
from shapely.geometry import Point, Polygon
from shapely.geometry.base import BaseGeometry

# A footprint's vertices are within 9,787 m of its position at the default cell resolution.
MAX_OUTLINE_RADIUS_M = 10_000
# The node measures a radius on a sphere, from a rounded position.
DISC_RADIUS_FACTOR = 1.01
DISC_MARGIN_M = 0.05


def build_ground(vertices: list[tuple[float, float]]) -> BaseGeometry:
    """Return the point or polygon of `vertices`, or their convex hull if they form no valid polygon."""
    if not vertices:
        raise ValueError("the polygon has no point")
    points = shapely.multipoints(vertices)
    check_coordinates(points)
    if len(vertices) >= 3 and (polygon := Polygon(vertices)).is_valid:
        return polygon
    return points.convex_hull


def iter_locations(ground: BaseGeometry, radius_m: float, frame: MapFrame) -> Iterator[dict[str, Any]]:
    """Yield the put's position and footprint, from the exact one to a disc. Each contains `ground`.

    `radius_m` applies to a point.
    """

    def convert_position(point: Point) -> dict[str, Any]:
        lon, lat = frame.convert_to_geojson(point)["coordinates"]
        return {"lat": lat, "lon": lon}

    if isinstance(ground, Point):
        yield convert_position(ground) | {"radius_m": radius_m}
        return
    centre = ground.envelope.centroid
    enclosing_radius_m = float(np.hypot(*(shapely.get_coordinates(ground) - centre.coords[0]).T).max())
    if enclosing_radius_m <= MAX_OUTLINE_RADIUS_M:
        # The last coordinate of a ring repeats the first.
        if isinstance(ground, Polygon) and len(ground.exterior.coords) - 1 <= MAX_VERTEX_COUNT:
            yield convert_position(ground.representative_point()) | {"footprint": frame.convert_to_geojson(ground)}
        # The disc also replaces an outline that cannot be computed.
        with contextlib.suppress(ProjError, ShapelyError):
            outline = enclose_ground(ground, frame)
            yield {"lat": outline.lat, "lon": outline.lon, "footprint": outline.polygon}
    yield convert_position(centre) | {"radius_m": enclosing_radius_m * DISC_RADIUS_FACTOR + DISC_MARGIN_M}
