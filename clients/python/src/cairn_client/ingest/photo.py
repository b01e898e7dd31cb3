"""JPEG files, with the position and time of their EXIF tags."""

import re
from collections.abc import Callable, Mapping
from datetime import datetime, timedelta
from typing import Any

from PIL.ExifTags import GPS, IFD, Base
from PIL.JpegImagePlugin import JpegImageFile

from .kinds import PHOTO_KIND
from .piece import Content, build_indivisible_piece
from .sidecar import Hints, Statement, ValueT
from .times import UTC, is_blank_time, parse_tiff_time

# A photo hides an older one only if it covers that one's disc, so photos from different positions all stay listed.
DEFAULT_RADIUS_M = 10.0
# What a missing or malformed tag raises.
TAG_ERRORS = (ArithmeticError, AttributeError, LookupError, TypeError, ValueError)
# Some cameras fill the rationals of an unknown value with this.
UNKNOWN_NUMERATOR = 0xFFFFFFFF
WGS84_DATUM_PATTERN = (
    r"|unknown|.*(wgs|world geodetic system).?(19)?84.*|nad.?83( ?\(\w+\))?|etrs.?89|itrf.?\d*|epsg.?4326"
)

Tags = Mapping[int, Any]


def read_text(tags: Tags, tag: int) -> str:
    value = tags.get(tag, "")
    return (value.decode(errors="replace") if isinstance(value, bytes) else str(value)).strip("\0 ")


def has_number(tags: Tags, tag: int) -> bool:
    """EXIF writes an unknown number as 0/0."""
    if not isinstance(value := tags.get(tag), tuple):
        return value is not None
    return (getattr(value[0], "numerator", None), getattr(value[0], "denominator", 1)) != (0, 0) and all(
        getattr(it, "numerator", None) != UNKNOWN_NUMERATOR for it in value
    )


def read_sexagesimal(tags: Tags, tag: int, limit: float) -> float:
    """Cameras that write decimal minutes often give the seconds as 0/0."""
    numbers = [float(it) if it.numerator else 0.0 for it in tags[tag]]
    whole, minutes, seconds = map(abs, numbers)
    if not (minutes <= 60 and seconds <= 61 and (value := whole + minutes / 60 + seconds / 3600) <= limit):
        raise ValueError(f"{numbers} is out of range")
    return -value if min(numbers) < 0 else value


def read_coordinate(gps: Tags, tag: int, reference_tag: int, references: tuple[str, str], limit: float) -> float:
    """Against the standard, some cameras write a sign too. It must agree with the reference."""
    value, is_negative = read_sexagesimal(gps, tag, limit), references.index(read_text(gps, reference_tag).upper())
    if value < 0 and not is_negative:
        raise ValueError(f"{value} contradicts the reference {references[0]}")
    return -abs(value) if is_negative else value


def build_statement(source: str, text: str, parse: Callable[[], ValueT]) -> Statement[ValueT]:
    try:
        return Statement(source, text, parse())
    except TAG_ERRORS:
        return Statement(source, text, None)


def list_positions(gps: Tags) -> list[Statement[tuple[float, float]]]:
    tags = [GPS.GPSLatitude, GPS.GPSLatitudeRef, GPS.GPSLongitude, GPS.GPSLongitudeRef, GPS.GPSMapDatum]
    is_origin = gps.get(GPS.GPSLatitude) == gps.get(GPS.GPSLongitude) == (0, 0, 0)
    if is_origin or not (has_number(gps, GPS.GPSLatitude) and has_number(gps, GPS.GPSLongitude)):
        return []

    def parse_position() -> tuple[float, float]:
        if not re.fullmatch(WGS84_DATUM_PATTERN, datum := read_text(gps, GPS.GPSMapDatum), re.IGNORECASE):
            raise ValueError(f"the datum {datum} is not WGS 84")
        lat = read_coordinate(gps, GPS.GPSLatitude, GPS.GPSLatitudeRef, ("N", "S"), 90)
        return lat, read_coordinate(gps, GPS.GPSLongitude, GPS.GPSLongitudeRef, ("E", "W"), 180)

    text = " ".join(read_text(gps, tag) for tag in tags).strip()
    statement = build_statement("its EXIF position", text, parse_position)
    return [] if statement.value == (0, 0) else [statement]


def list_times(gps: Tags, exif: Tags) -> list[Statement[datetime]]:
    """The receiver's time is in UTC and does not drift, so it precedes the camera's."""
    day, time = read_text(gps, GPS.GPSDateStamp), read_text(exif, Base.DateTimeOriginal)
    offset = offset if (offset := read_text(exif, Base.OffsetTimeOriginal)).strip(": ") else ""

    def parse_gps_time() -> datetime:
        midnight = parse_tiff_time(f"{day} 00:00:00").replace(tzinfo=UTC)
        return midnight + timedelta(hours=abs(read_sexagesimal(gps, GPS.GPSTimeStamp, 24.01)))

    statements = []
    if not is_blank_time(day) and has_number(gps, GPS.GPSTimeStamp):
        statements.append(build_statement("its GPS time", f"{day} {gps[GPS.GPSTimeStamp]}", parse_gps_time))
    if not is_blank_time(time):
        statements.append(
            build_statement("its DateTimeOriginal", time + offset, lambda: parse_tiff_time(time + offset))
        )
    return statements


def read_photo(hints: Hints) -> Content:
    with JpegImageFile(hints.path) as image:
        tags = image.getexif()
        gps, exif = tags.get_ifd(IFD.GPSInfo), tags.get_ifd(IFD.Exif)
        # Decoding, at an eighth of the size, fails if the file is cut short.
        image.draft("L", (1, 1))
        image.load()
    # A receiver without a fix repeats its last position and time.
    gps = {} if read_text(gps, GPS.GPSStatus) == "V" else gps
    captured_at = hints.choose_time(list_times(gps, exif), "it has no EXIF time")
    ground = hints.choose_ground(list_positions(gps), "it has no valid EXIF position", DEFAULT_RADIUS_M)
    return Content(PHOTO_KIND, build_indivisible_piece(hints.path, captured_at, "image/jpeg", ground))
