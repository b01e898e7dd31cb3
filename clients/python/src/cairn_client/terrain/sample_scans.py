"""Write the tutorial's point clouds: overlapping scans of invented tundra, captured an hour ago."""

import argparse
import sys
from datetime import datetime, timedelta, timezone
from pathlib import Path

import laspy
import numpy as np
from pyproj import CRS, Transformer
from scipy.spatial import KDTree

from ..ingest.cloud import ADJUSTED_TIME_OFFSET_S
from ..ingest.times import GPS_EPOCH
from .tile import Values

CRS_NAME = "EPSG:32606"
CENTRE_LON, CENTRE_LAT = -149.95, 68.02
SCAN_COUNT, SCAN_SPACING_M, SCAN_RADIUS_M, POINT_COUNT = 5, 120, 100, 80_000
VERTICAL_ERROR_M, NOISE_M = 0.5, 0.01


def compute_heights(points: Values) -> Values:
    """Return ice-wedge polygons, whose troughs deepen to the east, and a pingo. `points` are metres from the centre."""
    distances_m, _ = KDTree(np.random.default_rng(0).uniform(-400, 400, (500, 2))).query(points, 2)
    depths_m = np.clip(0.3 + points[:, 0] / 1000 + 0.25 * np.sin(points[:, 1] / 25), 0, None)
    troughs_m = depths_m * np.exp(-(((distances_m[:, 1] - distances_m[:, 0]) / 4) ** 2))
    pingo_m = 5 * np.exp(-((points - (-130, 30)) ** 2).sum(axis=1) / 22**2)
    return np.asarray(900 + 0.01 * points[:, 0] - troughs_m + pingo_m)


def write_scan(path: Path, index: int) -> None:
    random = np.random.default_rng(index)
    radii_m, angles = SCAN_RADIUS_M * np.sqrt(random.random(POINT_COUNT)), random.uniform(0, 2 * np.pi, POINT_COUNT)
    east_m = (index - SCAN_COUNT // 2) * SCAN_SPACING_M
    points = np.column_stack([east_m + radii_m * np.cos(angles), radii_m * np.sin(angles)])
    centre = Transformer.from_crs("EPSG:4326", CRS_NAME, always_xy=True).transform(CENTRE_LON, CENTRE_LAT)
    header = laspy.LasHeader(version="1.4", point_format=6)
    header.offsets, header.global_encoding.gps_time_type = np.array([*centre, 0]), laspy.header.GpsTimeType.STANDARD
    header.add_crs(CRS(CRS_NAME))
    cloud = laspy.LasData(header)
    cloud.x, cloud.y = (points + centre).T
    cloud.z = compute_heights(points) + random.normal(0, VERTICAL_ERROR_M) + random.normal(0, NOISE_M, POINT_COUNT)
    captured_at = datetime.now(timezone.utc) - timedelta(hours=1)
    cloud.gps_time = np.full(POINT_COUNT, (captured_at - GPS_EPOCH).total_seconds() - ADJUSTED_TIME_OFFSET_S)
    cloud.write(path)


def main() -> None:
    parser = argparse.ArgumentParser("cairn-sample-scans", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist yet")
    output_directory = parser.parse_args().output_directory
    try:
        output_directory.mkdir()
        for index in range(SCAN_COUNT):
            write_scan(output_directory / f"scan-{index + 1}.laz", index)
    except OSError as error:
        sys.exit(f"error: {error}")
