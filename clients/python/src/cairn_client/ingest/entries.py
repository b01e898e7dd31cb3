"""What is known of an observation that ingest has put, and the property from which that can be recovered."""

import re
from datetime import datetime, timedelta
from typing import Any, NamedTuple

from ..models import Header
from .identity import TAG_DIGIT_COUNT
from .input_tags import PIECE_LETTER
from .kinds import DEFAULT_KINDS
from .times import UNIX_EPOCH

TAG_PROPERTY = "ingest_tag"
TAG_PATTERN = re.compile(
    r"(?P<content>\w+)\.(?P<path>\w+)\.(?P<time_ms>-?\d{1,15})\.(?P<recipe>\w+)\.(?P<times>\w*)\.(?P<inputs>\w*)",
    re.ASCII,
)
WHOLE_KEY = ""
# Precedes the hash of the settings, in the place of the recipe of an entry from a ledger of 0.5.0.
LEGACY_PREFIX = "0.5.0:"


class Capture(NamedTuple):
    """What tells a file's capture from others that have had its path."""

    time_ms: int
    times_tag: str
    """A hash of all times that the file states. Empty if none is that of a set clock, or the sidecar has another."""
    is_own_time: bool
    """`time_ms` is from neither the sidecar nor --captured-at, which can outlast the content."""
    is_date_only: bool = False
    """Each time that the file states is midnight."""
    disc: tuple[float, float, float] | None = None
    """The latitude, longitude and radius in metres of the file's ground. None if it is too wide for one observation."""


class Entry(NamedTuple):
    id: str
    kind: str
    key: str
    """The path of a piece in the tree of splits."""
    lat: float
    lon: float
    file_name: str
    content_tag: str = ""
    """Of the file. Empty for an observation of 0.5.0 that is only known from the node."""
    path_tag: str = ""
    """Empty if the header has no `TAG_PROPERTY`."""
    file_time_ms: int | None = None
    recipe: str = ""
    """A hash of all that decides the observation, except for the file's content and name, and `key`."""
    supersedes: str = ""
    payload_tag: str = ""
    radius_m: float = 0
    times_tag: str = ""
    """As in `Capture`."""
    input_tags: str = ""
    """The options and auxiliary files with which it was put."""
    is_confirmed: bool = True
    """The node holds it, or has evicted it once it was saved."""
    is_superseded: bool = False
    """Ingest has put a correction of it, which the node may have lost since."""

    def build_tag_properties(self) -> dict[str, Any]:
        tag = f"{self.content_tag}.{self.path_tag}.{self.file_time_ms}.{self.recipe}.{self.times_tag}.{self.input_tags}"
        return {TAG_PROPERTY: tag} if self.path_tag else {}


def convert_to_ms(time: datetime) -> int:
    return (time - UNIX_EPOCH) // timedelta(milliseconds=1)


def convert_from_ms(time_ms: int) -> datetime:
    return UNIX_EPOCH + timedelta(milliseconds=time_ms)


def parse_entry(header: Header) -> Entry | None:
    """Return None unless ingest may correct the observation."""
    properties = header.properties
    match, file_name = TAG_PATTERN.fullmatch(str(properties.get(TAG_PROPERTY))), properties.get("file_name")
    if header.kind not in DEFAULT_KINDS or not (match or isinstance(file_name, str)):
        return None
    key = str(properties.get("piece", WHOLE_KEY)) if not match or PIECE_LETTER in match["inputs"] else WHOLE_KEY
    entry = Entry(header.id, header.kind, key, header.lat, header.lon, str(file_name))._replace(
        file_time_ms=convert_to_ms(header.captured_at),
        supersedes=",".join(header.supersedes),
        payload_tag=header.payload_hash[:TAG_DIGIT_COUNT],
        radius_m=header.radius_m,
    )
    if match is None:
        return entry
    return entry._replace(
        content_tag=match["content"],
        path_tag=match["path"],
        file_time_ms=int(match["time_ms"]),
        recipe=match["recipe"],
        times_tag=match["times"],
        input_tags=match["inputs"],
    )
