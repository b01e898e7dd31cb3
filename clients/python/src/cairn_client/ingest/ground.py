"""The position and footprint of a piece."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import shapely
from affine import Affine
from numpy.typing import NDArray
from rasterio import features
from scipy import ndimage
from shapely.geometry import shape
from shapely.geometry.base import BaseGeometry

from ..terrain.datum import DEGREES_WKT, fit_local_frame, project_cells, project_points
from ..terrain.footprint import DECIMAL_COUNT, Footprint, enclose_ground
from ..terrain.frame import MapFrame
from .errors import IngestError

# No ground that is wider fits the reach of 9,787 m at the default resolution. The node judges the others.
MAX_SPAN_M = 19_000
# The most cells on a side of the mask from which a footprint is drawn.
MASK_SIDE_COUNT = 128
MIN_TRACK_RADIUS_M = 2.0
TRACK_TOLERANCE_M = 0.5
# A noisy track is simplified further, and widened by as much.
MAX_CORNER_COUNT = 200


@dataclass(frozen=True)
class Ground:
    """The arguments of a put: a disc, or a polygon."""

    lat: float
    lon: float
    radius_m: float = 0
    footprint: Mapping[str, Any] | None = None


def convert_footprint(footprint: Footprint) -> Ground:
    return Ground(footprint.lat, footprint.lon, footprint=footprint.polygon)


def enclose_geometry(geometry: BaseGeometry, frame: MapFrame) -> Ground | None:
    """Return None if `geometry`, which is in `frame`, is too wide for one observation."""
    west, south, east, north = geometry.bounds
    if not max(east - west, north - south) <= MAX_SPAN_M:
        return None
    return convert_footprint(enclose_ground(geometry, frame))


def enclose_mask(is_observed: NDArray[np.bool_], transform: Affine, crs_wkt: str) -> Ground | None:
    """Enclose the cells of `is_observed`. `transform` maps columns and rows to `crs_wkt`."""
    row_count, column_count = is_observed.shape
    frame, _ = fit_local_frame(transform, crs_wkt, column_count / 2, row_count / 2)
    # Closing only adds cells, and leaves far fewer outlines to merge.
    is_closed = ndimage.binary_closing(np.pad(is_observed, 1), np.ones((3, 3)))[1:-1, 1:-1]
    outlines = features.shapes(is_closed.astype(np.uint8), is_closed)
    cells = shapely.MultiPolygon([shape(outline) for outline, _ in outlines]).segmentize(MASK_SIDE_COUNT / 8)
    return enclose_geometry(shapely.transform(cells, lambda it: project_cells(frame, it, transform, crs_wkt)), frame)


def enclose_track(positions: NDArray[np.float64], radius_m: float) -> Ground | None:
    """Enclose the ground within `radius_m` of the line through `positions`, which are longitudes and latitudes."""
    lon, lat = positions[len(positions) // 2].round(DECIMAL_COUNT).tolist()
    frame = MapFrame(lat, lon)
    points = project_points(frame, positions, DEGREES_WKT)
    if not np.ptp(points, axis=0).max() <= MAX_SPAN_M:
        return None
    line = shapely.LineString(np.vstack([points, points[-1]]))
    tolerance_m = TRACK_TOLERANCE_M
    while (
        len(corners := shapely.get_coordinates(line.simplify(tolerance_m, preserve_topology=False))) > MAX_CORNER_COUNT
    ):
        tolerance_m *= 1.5
    # The buffer of a whole line can lose parts where that crosses itself.
    edges = shapely.linestrings(np.stack([corners[:-1], corners[1:]], axis=1)) if len(corners) else shapely.Point(0, 0)
    distance_m = max(radius_m, MIN_TRACK_RADIUS_M) + tolerance_m
    return enclose_geometry(shapely.union_all(shapely.buffer(edges, distance_m, cap_style="square")), frame)


def enclose_geojson(geometry: BaseGeometry, radius_m: float) -> Ground:
    """Enclose the ground within `radius_m` of any `geometry` in degrees."""
    lon, lat = shapely.get_coordinates(geometry)[0].tolist()
    frame = MapFrame(lat, lon)
    parts = [frame.project_geometry(part) for part in shapely.get_parts(shapely.get_parts(geometry))]
    distance_m = max(radius_m, TRACK_TOLERANCE_M)
    ground = shapely.union_all(shapely.buffer(shapely.make_valid(parts), distance_m, cap_style="square"))
    if (enclosed := enclose_geometry(ground, frame)) is None:
        raise IngestError(f"footprint is over {MAX_SPAN_M} m wide; its positions are [longitude, latitude]")
    return enclosed
