"""JPEG files, with the position and time of their EXIF tags."""

import contextlib
from collections.abc import Mapping
from datetime import datetime, timedelta
from typing import Any

from PIL.ExifTags import GPS, IFD, Base
from PIL.JpegImagePlugin import JpegImageFile

from .ground import Ground
from .kinds import PHOTO_KIND
from .piece import Content, build_indivisible_piece
from .sidecar import Hints, choose_first
from .times import UTC

# A photo hides an older one only if it covers that one's disc, so photos from different positions all stay listed.
DEFAULT_RADIUS_M = 10.0
# What a missing or malformed tag raises.
TAG_ERRORS = (ArithmeticError, LookupError, TypeError, ValueError)

Tags = Mapping[int, Any]


def read_text(tags: Tags, tag: int) -> str:
    return str(tags[tag]).strip("\0 ")


def read_sexagesimal(tags: Tags, tag: int) -> float:
    """Cameras that write decimal minutes often give the seconds as 0/0."""
    whole, minutes, seconds = (float(it) if it.numerator else 0.0 for it in tags[tag])
    return whole + minutes / 60 + seconds / 3600


def read_position(gps: Tags) -> tuple[float, float] | None:
    with contextlib.suppress(AttributeError, *TAG_ERRORS):
        lat = read_sexagesimal(gps, GPS.GPSLatitude) * {"N": 1, "S": -1}[read_text(gps, GPS.GPSLatitudeRef).upper()]
        lon = read_sexagesimal(gps, GPS.GPSLongitude) * {"E": 1, "W": -1}[read_text(gps, GPS.GPSLongitudeRef).upper()]
        if abs(lat) <= 90 and abs(lon) <= 180 and (lat, lon) != (0, 0):
            return lat, lon
    return None


def list_times(gps: Tags, exif: Tags) -> list[datetime]:
    """The receiver's time is in UTC and does not drift, so it precedes the camera's."""
    times = []
    with contextlib.suppress(AttributeError, *TAG_ERRORS):
        day = datetime.strptime(read_text(gps, GPS.GPSDateStamp), "%Y:%m:%d").replace(tzinfo=UTC)
        times.append(day + timedelta(hours=read_sexagesimal(gps, GPS.GPSTimeStamp)))
    with contextlib.suppress(*TAG_ERRORS):
        text = read_text(exif, Base.DateTimeOriginal)
        times.append(datetime.strptime(text, "%Y:%m:%d %H:%M:%S"))  # noqa: DTZ007
        times[-1] = datetime.strptime(text + read_text(exif, Base.OffsetTimeOriginal), "%Y:%m:%d %H:%M:%S%z")
    return times


def read_photo(hints: Hints) -> Content:
    with JpegImageFile(hints.path) as image:
        tags = image.getexif()
        gps, exif = tags.get_ifd(IFD.GPSInfo), tags.get_ifd(IFD.Exif)
        # Decoding, at an eighth of the size, fails if the file is cut short.
        image.draft("L", (1, 1))
        image.load()
    # A receiver without a fix repeats its last position and time.
    gps = {} if gps.get(GPS.GPSStatus) == "V" else gps
    captured_at = hints.choose_time(list_times(gps, exif), "it has no EXIF time")
    position, radius_m = read_position(gps), choose_first(hints.stated.radius_m, DEFAULT_RADIUS_M) or 0
    ground = hints.choose_ground(position and Ground(*position, radius_m), "it has no valid EXIF position", radius_m)
    return Content(PHOTO_KIND, build_indivisible_piece(hints.path, captured_at, "image/jpeg", ground))
