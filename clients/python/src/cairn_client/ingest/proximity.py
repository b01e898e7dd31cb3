"""Distances between the grounds of observations."""

import numpy as np
from pyproj import Geod

from .ground import Ground

# The error of a position that a user or a plain receiver states.
POSITION_ERROR_M = 50
ELLIPSOID = Geod(ellps="WGS84")


def measure_distance_m(first: Ground, second: Ground) -> float:
    return float(ELLIPSOID.inv(first.lon, first.lat, second.lon, second.lat)[2])


def measure_radius_m(ground: Ground) -> float:
    """Return the radius of the disc around the position that contains `ground`."""
    if ground.footprint is None:
        return ground.radius_m
    vertices = np.array(ground.footprint["coordinates"][0])
    return max(measure_distance_m(ground, Ground(lat, lon)) for lon, lat in vertices)


def is_near(first: Ground, second: Ground) -> bool:
    """Return whether the discs that contain them are at most `POSITION_ERROR_M` apart."""
    return measure_distance_m(first, second) <= measure_radius_m(first) + measure_radius_m(second) + POSITION_ERROR_M
