"""Converts positions from any coordinate system to WGS 84, with the datum shift that GDAL would choose."""

import contextlib
from functools import lru_cache
from typing import Any

import numpy as np
from affine import Affine
from numpy.typing import NDArray
from pyproj import CRS, Transformer
from pyproj.exceptions import ProjError

from .frame import MapFrame, Points
from .tile import TerrainError

DEGREES_WKT = CRS.from_epsg(4326).to_wkt()
# The semi-axes of WGS 84 and of GRS 80, which differ by 0.1 mm.
GEOCENTRIC_SEMI_AXES_M = (6_378_137, 6_356_752.314)


@lru_cache(maxsize=32)
def create_transformer(crs_wkt: str) -> tuple[Transformer, CRS]:
    crs = CRS(crs_wkt).to_2d()
    try:
        return Transformer.from_crs(crs, DEGREES_WKT, always_xy=True), crs
    except ProjError as error:
        raise TerrainError(f"{crs.name} cannot be converted to WGS 84: {error}") from error


def select_transformer(crs_wkt: str, x: float, y: float) -> Transformer:
    """Return the operation that PROJ selects at (`x`, `y`). It gives longitude and latitude in WGS 84.

    PROJ selects for each point, so a tile on the border between the areas of two operations would otherwise be torn.
    Raises `TerrainError` for a ballpark operation, which omits the datum shift, unless the ellipsoid is that of WGS 84.
    """
    transformer, crs = create_transformer(crs_wkt)
    if not (np.abs(transformer.transform(x, y)) <= [360, 90]).all():
        raise TerrainError(f"the position {(float(x), float(y))} is not on Earth in {crs.name}")
    # pyproj has no last operation if the only one changes no coordinate.
    with contextlib.suppress(ProjError):
        transformer = transformer.get_last_used_operation()
    if "ballpark" in transformer.description.lower():
        assert crs.ellipsoid is not None
        semi_axes_m = crs.ellipsoid.semi_major_metre, crs.ellipsoid.semi_minor_metre
        if not np.allclose(semi_axes_m, GEOCENTRIC_SEMI_AXES_M, rtol=0, atol=0.01):
            raise TerrainError(
                f"the crs {crs.name!r}, on the ellipsoid {crs.ellipsoid.name!r}, has no known transformation to WGS 84 "
                f"at {(float(x), float(y))}, so positions could be hundreds of metres off; state a crs that has one"
            )
    return transformer


def project_points(frame: MapFrame, points: Points, crs_wkt: str) -> Points:
    """Convert rows of x and y in `crs_wkt` to `frame`, all with the operation of their median."""
    degrees = np.column_stack(select_transformer(crs_wkt, *np.median(points, axis=0)).transform(*points.T))
    if not (is_valid := (np.abs(degrees) <= [360, 90]).all(axis=1)).all():
        raise TerrainError(f"the position {points[~is_valid][0].tolist()} is not on Earth in {CRS(crs_wkt).name}")
    return frame.project_positions(degrees)


def transform_points(transform: Affine, points: NDArray[Any]) -> Points:
    (a, b, c, d, e, f), (xs, ys) = transform[:6], points.T
    return np.column_stack([xs * a + ys * b + c, xs * d + ys * e + f])


def project_cells(frame: MapFrame, cells: NDArray[np.floating], transform: Affine, crs_wkt: str) -> Points:
    """As `project_points`, for rows of column and row, which `transform` maps to `crs_wkt`."""
    return project_points(frame, transform_points(transform, cells), crs_wkt)


def fit_transform(frame: MapFrame, transform: Affine, crs_wkt: str, column: float, row: float) -> Affine:
    """Return the affine map from columns and rows to `frame` that is exact around (`column`, `row`).

    Within 150 m of there, and up to a latitude of 80°, it is within 2 cm of the true map.
    """
    cells = np.array([(0, 0), (1, 0), (0, 1)]) + np.array([column, row])
    (x, y), (x_right, y_right), (x_down, y_down) = project_cells(frame, cells, transform, crs_wkt).tolist()
    return Affine(x_right - x, x_down - x, x, y_right - y, y_down - y, y) @ Affine.translation(-column, -row)


def fit_local_frame(transform: Affine, crs_wkt: str, column: float, row: float) -> tuple[MapFrame, Affine]:
    """Return a frame around (`column`, `row`), and the map from columns and rows to it."""
    position = transform @ (column, row)
    lon, lat = select_transformer(crs_wkt, *position).transform(*position)
    frame = MapFrame(lat, lon)
    return frame, fit_transform(frame, transform, crs_wkt, column, row)
