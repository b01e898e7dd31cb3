"""Small sensor files of each format, on the terrain of `terrain_support`."""

import json
import math
from datetime import UTC, datetime
from pathlib import Path

import laspy
import numpy as np
from mcap_ros2.writer import Writer
from PIL import Image
from PIL.ExifTags import GPS, IFD
from pyproj import CRS

from terrain_support import ORIGIN, UTM_6N

CAPTURED_AT = datetime(2024, 7, 1, 12, tzinfo=UTC)
# `CAPTURED_AT` is 1,403,870,418 s after the GPS epoch, of which 18 are leap seconds.
ADJUSTED_GPS_TIME_S = 403_870_418
FIX_DEFINITION = f"""NavSatStatus status
float64 latitude
float64 longitude
{"=" * 80}
MSG: sensor_msgs/NavSatStatus
int8 status
"""


def create_points(width_m, height_m, count, slope_deg=0.0, seed=1):
    """Return x, y and z of random points on a plane that rises to the east."""
    random = np.random.default_rng(seed)
    xs, ys = random.uniform(0, width_m, count), random.uniform(0, height_m, count)
    return np.column_stack([ORIGIN.c + xs, ORIGIN.f - ys, 300 + xs * math.tan(math.radians(slope_deg))])


def write_cloud(path, points, crs=UTM_6N, records=(), version="1.4", **dimensions):
    header = laspy.LasHeader(version=version, point_format=6 if version == "1.4" else 1)
    header.offsets, header.scales = points.min(axis=0).round(), np.array([0.001] * 3)
    header.vlrs.extend(records)
    if crs:
        header.add_crs(CRS(crs))
    cloud = laspy.LasData(header)
    cloud.x, cloud.y, cloud.z = points.T
    for name, values in ({"gps_time": ADJUSTED_GPS_TIME_S + np.arange(len(points)) / 1e5} | dimensions).items():
        cloud[name] = np.broadcast_to(values, len(points))
    cloud.write(path)
    return path


def write_photo(path, lat=68.5, lon=-149.98, gps_tags=None, exif_tags=None, seed=1):
    tags = Image.Exif()
    position = {
        GPS.GPSLatitudeRef: "N" if lat >= 0 else "S",
        GPS.GPSLatitude: (int(abs(lat)), abs(lat) % 1 * 60, 0),
        GPS.GPSLongitudeRef: "E" if lon >= 0 else "W",
        GPS.GPSLongitude: (int(abs(lon)), abs(lon) % 1 * 60, 0),
    }
    gps_time = {GPS.GPSDateStamp: "2024:07:01", GPS.GPSTimeStamp: (12, 0, 0)}
    tags[IFD.GPSInfo] = position | (gps_time if gps_tags is None else gps_tags)
    tags[IFD.Exif] = exif_tags or {}
    Image.fromarray(np.random.default_rng(seed).integers(0, 255, (64, 64, 3), np.uint8)).save(path, exif=tags)
    return path


def write_recording(path, tracks, data_bytes=100, start=CAPTURED_AT):
    """`tracks` has, by topic, one longitude, latitude and status for each second. Each is followed by random data."""
    random = np.random.default_rng(1)
    with path.open("wb") as file, Writer(file) as writer:
        fix_schema = writer.register_msgdef("sensor_msgs/msg/NavSatFix", FIX_DEFINITION)
        data_schema = writer.register_msgdef("test_msgs/msg/Data", "uint8[] data")
        for index, fixes in enumerate(zip(*tracks.values(), strict=True)):
            time_ns = (int(start.timestamp()) + index) * 10**9
            for topic, (lon, lat, status) in zip(tracks, fixes, strict=True):
                fix = {"status": {"status": status}, "latitude": lat, "longitude": lon}
                writer.write_message(topic, fix_schema, fix, time_ns, time_ns)
            writer.write_message("/data", data_schema, {"data": random.bytes(data_bytes)}, time_ns, time_ns)
    return path


def write_sidecar(path, **members):
    Path(f"{path}.json").write_text(json.dumps(members))
    return path
