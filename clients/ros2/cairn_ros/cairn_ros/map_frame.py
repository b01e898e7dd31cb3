"""Conversions between the `map` frame, in metres, and longitude and latitude."""

from typing import Any

import numpy as np
from cairn_client.models import Header
from pyproj import Proj
from shapely import affinity, transform
from shapely.geometry import Point, mapping, shape
from shapely.geometry.base import BaseGeometry

# Cairn's edges are straight in degrees, and so curved in the map frame. Pieces this short deviate by under 1 cm.
MAX_EDGE_DEGREES = 0.002
MAX_EDGE_M = 200


class MapFrame:
    """A plane around a datum. Its x axis points `yaw_rad` counterclockwise from east."""

    def __init__(self, datum_lat: float, datum_lon: float, yaw_rad: float) -> None:
        self._projection = Proj(proj="aeqd", lat_0=datum_lat, lon_0=datum_lon, ellps="WGS84")
        self._yaw_rad = yaw_rad

    def project_geometry(self, geometry: BaseGeometry) -> BaseGeometry:
        """Convert longitudes and latitudes to the map frame. An edge may cross the antimeridian."""
        west, _, east, _ = geometry.bounds
        if east - west > 180:
            geometry = transform(geometry, lambda points: np.column_stack([points[:, 0] % 360, points[:, 1]]))
        if geometry.length > MAX_EDGE_DEGREES:
            geometry = geometry.segmentize(MAX_EDGE_DEGREES)
        projected = transform(geometry, lambda points: np.column_stack(self._projection(*points.T)))
        return affinity.rotate(projected, -self._yaw_rad, origin=(0, 0), use_radians=True)

    def convert_to_geojson(self, geometry: BaseGeometry) -> dict[str, Any]:
        """The inverse of `project_geometry`. It adds vertices to edges longer than `MAX_EDGE_M`."""
        rotated = affinity.rotate(geometry.segmentize(MAX_EDGE_M), self._yaw_rad, origin=(0, 0), use_radians=True)
        in_degrees = transform(
            rotated, lambda points: np.column_stack(self._projection(points[:, 0], points[:, 1], inverse=True))
        )
        return dict(mapping(in_degrees))

    def project_footprint(self, header: Header) -> tuple[BaseGeometry, float]:
        """Return a point, line or polygon, and the distance in metres from it that the footprint includes."""
        if header.footprint is None:
            return self.project_geometry(Point(header.lon, header.lat)), header.radius_m
        return self.project_geometry(shape(header.footprint)), (header.width_m or 0) / 2
