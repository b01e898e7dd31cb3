"""Conversions between the `map` frame, in metres, and longitude and latitude."""

import math
from collections.abc import Callable
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyproj import CRS, Proj
from shapely import affinity, get_coordinates, get_rings, transform
from shapely.errors import ShapelyError
from shapely.geometry import LineString, Point, Polygon, mapping, shape
from shapely.geometry.base import BaseGeometry

from ..models import Header, MissingScan

# Cairn's edges are straight in degrees, and so curved in the map frame. Pieces this short deviate by under 1 cm.
MAX_EDGE_DEGREES = 0.002
MAX_EDGE_M = 200
# Bounds the vertices that one edge can gain.
MAX_COORDINATE_M = 2_000_000
EARTH_RADIUS_M = 6_371_000

Points = NDArray[np.float64]


def check_coordinates(geometry: BaseGeometry) -> None:
    if not (np.abs(get_coordinates(geometry)) <= MAX_COORDINATE_M).all():
        raise ValueError(f"a position is not within {MAX_COORDINATE_M} m of the datum")


def split_edges(points: Points, max_length: float) -> Points:
    pieces = [
        np.linspace(start, end, max(math.ceil(math.dist(start, end) / max_length), 1), endpoint=False)
        for start, end in pairwise(points)
    ]
    return np.concatenate([*pieces, points[-1:]])


def convert_lines(geometry: BaseGeometry, convert: Callable[[Points], Points]) -> BaseGeometry:
    """Convert the points of each line or ring. Unlike shapely's `segmentize`, it leaves an invalid polygon whole."""
    if isinstance(geometry, Polygon):
        exterior, *interiors = (convert(get_coordinates(ring)) for ring in get_rings(geometry))
        return Polygon(exterior, interiors)
    points = convert(get_coordinates(geometry))
    return Point(points[0]) if isinstance(geometry, Point) else LineString(points)


class MapFrame:
    """A plane around a datum. Its x axis points `yaw_rad` counterclockwise from east."""

    def __init__(self, datum_lat: float, datum_lon: float, yaw_rad: float = 0) -> None:
        # With an ellipsoid and no datum, PROJ and GDAL would convert to `get_crs` without a datum shift.
        self._projection = Proj(proj="aeqd", lat_0=datum_lat, lon_0=datum_lon, datum="WGS84")
        self.datum_lat, self.datum_lon, self.yaw_rad = datum_lat, datum_lon, yaw_rad

    def get_crs(self) -> CRS:
        """Return the system that has the frame's origin, and whose x axis points east."""
        return self._projection.crs

    def project_geometry(self, geometry: BaseGeometry) -> BaseGeometry:
        """Convert a point, line or polygon in degrees to the map frame. An edge may cross the antimeridian."""

        def project_points(points: Points) -> Points:
            unwrapped = np.column_stack([np.unwrap(points[:, 0], period=360), points[:, 1]])
            return self.project_positions(split_edges(unwrapped, MAX_EDGE_DEGREES))

        return convert_lines(geometry, project_points)

    def project_positions(self, positions: Points) -> Points:
        """Convert rows of longitude and latitude to the map frame."""
        east, north = self._projection(positions[:, 0], positions[:, 1], errcheck=True)
        cos, sin = math.cos(self.yaw_rad), math.sin(self.yaw_rad)
        return np.column_stack([east * cos + north * sin, north * cos - east * sin])

    def unproject_geometry(self, geometry: BaseGeometry) -> BaseGeometry:
        """Convert each vertex from the map frame to degrees."""
        rotated = affinity.rotate(geometry, self.yaw_rad, origin=(0, 0), use_radians=True)
        return transform(
            rotated, lambda points: np.column_stack(self._projection(points[:, 0], points[:, 1], inverse=True))
        )

    def convert_to_geojson(self, geometry: BaseGeometry) -> dict[str, Any]:
        """The inverse of `project_geometry`. It adds vertices to edges longer than `MAX_EDGE_M`."""
        geometry = convert_lines(geometry, lambda points: split_edges(points, MAX_EDGE_M))
        return dict(mapping(self.unproject_geometry(geometry)))

    def project_footprint(self, header: Header | MissingScan) -> tuple[BaseGeometry, float]:
        """Return a point, line or polygon, and the distance in metres from it that the footprint includes.

        The disc of `radius_m` contains the footprint, and stands in for one that cannot be projected.
        """
        try:
            geometry = None if header.footprint is None else self.project_geometry(shape(header.footprint))
        except (ShapelyError, ValueError, RuntimeError):
            geometry = None
        if geometry is None:
            geometry, distance_m = self.project_geometry(Point(header.lon, header.lat)), header.radius_m
        else:
            distance_m = (header.width_m or 0) / 2
        # The projection stretches distances across the direction to the datum.
        angle_rad = np.hypot(*get_coordinates(geometry).T).max() / EARTH_RADIUS_M
        return geometry, float(distance_m / np.sinc(angle_rad / math.pi))
