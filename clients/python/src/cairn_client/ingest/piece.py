"""What the module of a format makes of a file."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NoReturn

from ..terrain.derive import DerivedTile
from .errors import IngestError
from .ground import Ground


@dataclass(frozen=True)
class Piece:
    """A file, or a part of it that is a valid file of its own. Equal input gives equal pieces.

    The parts never depend on the node's limits, only the depth to which they are split does. So an index into `split`
    names the same part in every run.
    """

    captured_at: datetime
    media_type: str
    locate: Callable[[], Ground | None]
    """Returns None if the ground reaches too far for one observation."""
    encode: Callable[[int], bytes | None]
    """May return None if the payload would exceed that many bytes."""
    split: Callable[[], Iterator["Piece"]]
    """Yields at least two parts or one smaller part, each valid until the next, or raises `IngestError`."""


@dataclass(frozen=True)
class Content:
    default_kind: str
    whole: Piece
    properties: dict[str, Any] = field(default_factory=dict)
    """What a reader needs and the file lacks."""
    tiles: Iterable[DerivedTile] | None = None
    """None unless the file has elevation."""
    split_settings: str = ""
    """What the parts have from auxiliary files, and the whole file lacks."""


def read_file(path: Path, max_bytes: int) -> bytes | None:
    return path.read_bytes() if path.stat().st_size <= max_bytes else None


def build_indivisible_piece(
    path: Path, captured_at: datetime, media_type: str, ground: Ground, cause: str = "its format cannot be split"
) -> Piece:
    def refuse_split() -> NoReturn:
        raise IngestError(cause)

    return Piece(captured_at, media_type, lambda: ground, lambda max_bytes: read_file(path, max_bytes), refuse_split)
