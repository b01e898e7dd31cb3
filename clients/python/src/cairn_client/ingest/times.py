"""Capture times."""

import bisect
import re
from datetime import datetime, timedelta, timezone

from pydantic import TypeAdapter

TIME_ADAPTER = TypeAdapter(datetime)
UTC = timezone.utc
UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
GPS_EPOCH = datetime(1980, 1, 6, tzinfo=UTC)
# A clock that was never set counts from 1970, 1980 or 2000. Files of that age need a time from the user.
MIN_FILE_TIME = datetime(2001, 1, 1, tzinfo=UTC)
MAX_CLOCK_LEAD = timedelta(days=1)
# GPS time was 13 s ahead of UTC at `MIN_FILE_TIME`, and gained a second at the start of each of these months.
FIRST_LEAP_COUNT = 13
LEAP_TIMES = [
    datetime(year, month, 1, tzinfo=UTC) for year, month in [(2006, 1), (2009, 1), (2012, 7), (2015, 7), (2017, 1)]
]


def convert_gps_time(seconds: float) -> datetime:
    """Return the UTC time that is `seconds` after `GPS_EPOCH` by the GPS clock."""
    time = GPS_EPOCH + timedelta(seconds=seconds - FIRST_LEAP_COUNT)
    steps = [leap_time + timedelta(seconds=index + 1) for index, leap_time in enumerate(LEAP_TIMES)]
    return time - timedelta(seconds=bisect.bisect_right(steps, time))


def is_blank_time(text: str) -> bool:
    """TIFF and EXIF write an unknown time with spaces or zeros."""
    return not text.strip("0:- ")


def parse_tiff_time(text: str) -> datetime:
    """Parse a time such as `2027:07:01 12:00:00` or one of RFC 3339, with or without a zone, or raise `ValueError`."""
    if not (match := re.fullmatch(r"(\d{4})[:/-](\d\d)[:/-](\d\d)(.*)", re.sub(" ?(UTC|GMT)$", "Z", text.strip()))):
        raise ValueError(f"{text!r} does not start with a date")
    return TIME_ADAPTER.validate_python("{}-{}-{}{}".format(*match.groups()))
