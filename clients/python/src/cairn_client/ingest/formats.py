"""Picks the reader of a file by its suffix."""

import mimetypes
from collections.abc import Callable

from .auxiliary import CLOUD_SUFFIXES, RASTER_SUFFIXES
from .cloud import read_cloud
from .errors import IngestError
from .photo import read_photo
from .piece import Content, build_indivisible_piece
from .raster import read_raster
from .recording import read_recording
from .sidecar import Hints

READERS: dict[str, Callable[[Hints], Content]] = {
    **dict.fromkeys(CLOUD_SUFFIXES, read_cloud),
    **dict.fromkeys(RASTER_SUFFIXES, read_raster),
    **dict.fromkeys([".jpg", ".jpeg"], read_photo),
    ".mcap": read_recording,
}


def read_other_file(hints: Hints) -> Content:
    if (kind := hints.choose_member("kind")) is None:
        raise hints.build_error(
            f"its suffix is none of {' '.join(READERS)}, so it has no kind", kind="passability_note"
        )
    # The module's own table, unlike the system's, is the same on every machine.
    media_type = mimetypes.MimeTypes().types_map[True].get(hints.path.suffix.lower(), "application/octet-stream")
    captured_at = hints.choose_time([], "it has no capture time")
    ground = hints.choose_ground([], "it has no position")
    return Content(kind, build_indivisible_piece(hints.path, captured_at, media_type, ground))


def read_content(hints: Hints) -> Content:
    if hints.path.stat().st_size == 0:
        raise IngestError("it is empty")
    return READERS.get(hints.path.suffix.lower(), read_other_file)(hints)
