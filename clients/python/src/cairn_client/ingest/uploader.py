"""Puts the pieces and tiles of one file that the ledger lacks, and splits a piece that exceeds a limit."""

import json
import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import asdict, dataclass, field
from datetime import datetime
from http import HTTPStatus
from typing import Any

from ..client import Client
from ..errors import ApiError, StorageFullError
from ..terrain.derive import DerivedTile
from ..terrain.tile import TILE_KIND, TILE_KINDS, TILE_MEDIA_TYPE, TerrainError
from .errors import IngestError, PostponedError
from .files import Version, check_unchanged
from .ground import Ground, convert_footprint
from .kinds import DEFAULT_KINDS, PROPERTIES_KIND, describe_missing_kind
from .ledger import FileKey, Ledger, StoredPiece
from .piece import Content, Piece
from .sidecar import Hints

# A header of 1,410 bytes has this many for its source, kind, media type and properties, beside the largest footprint
# and one superseded id.
TEXT_BUDGET_BYTES = 770
# Sources wait while unsaved data fills this share of the store. The rest is for hazards, tiles and prefetched ground.
MAX_BACKLOG_SHARE = 0.5
MAX_PIECE_SHARE = 0.25
WHOLE_KEY = ""
# In the ledger, in place of a kind. No kind has a control character.
DERIVED_TILES = "\ttiles"


class NodeFullError(PostponedError):
    def __init__(self, max_backlog_bytes: int) -> None:
        super().__init__("the node has no space for it until more of its observations are saved")
        self.max_backlog_bytes = max_backlog_bytes
        """Another attempt can succeed once the node's backlog has fallen to this."""


@dataclass
class Destination:
    """The node, and what all files share."""

    client: Client
    node_name: str
    ledger: Ledger
    max_payload_bytes: int
    """Falls when the node refuses a payload."""
    warn: Callable[[str], None]
    checked_kinds: set[str] = field(default_factory=lambda: {PROPERTIES_KIND})

    def check_kind(self, kind: str) -> None:
        """A misspelled kind would keep a hazard out of every answer, so only the default kinds may be missing."""
        if kind not in self.checked_kinds and kind not in (names := [it.name for it in self.client.get_fleet().kinds]):
            if kind not in DEFAULT_KINDS:
                raise IngestError(f"kind {kind!r} is none of the fleet's: {', '.join(names)}")
            self.warn(describe_missing_kind(kind))
        self.checked_kinds.add(kind)


def encode_json(value: object) -> bytes:
    return json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False, allow_nan=False).encode()


def iter_parts(piece: Piece, refusal: str) -> Iterator[Piece]:
    try:
        yield from piece.split()
    except IngestError as error:
        raise IngestError(f"{refusal}, and {error}") from error


@dataclass
class FileUpload:
    destination: Destination
    hints: Hints
    version: Version
    file: FileKey
    content: Content
    show_progress: Callable[["FileUpload"], None]
    counts: Counter[str] = field(default_factory=Counter)
    """Of the observations put in this run, by kind."""
    size_bytes: int = 0

    @property
    def kind(self) -> str:
        return self.hints.stated.kind or self.content.default_kind

    def put_content(self) -> None:
        """The tiles go first: they are small, and they are what other robots drive on."""
        ledger, revision = self.destination.ledger, self.destination.ledger.revision
        self.destination.check_kind(self.kind)
        ground = self.content.whole.locate()
        try:
            if self.content.tiles is not None and not ledger.has_completed(self.file, DERIVED_TILES):
                self.put_tiles(self.content.tiles)
                ledger.add_completion(self.file, DERIVED_TILES, revision)
        except TerrainError as error:
            self.destination.warn(f"{self.hints.path} gives no {TILE_KIND}: {error}")
        self.put_piece(self.content.whole, WHOLE_KEY, ledger.read_pieces(self.file, self.kind), lambda: ground)
        for piece in self.list_outdated_pieces():
            # The new sidecar gives no piece with its kind and key.
            payload, position = encode_json({"withdrawn": piece.id}), Ground(piece.lat, piece.lon)
            when = self.content.whole.captured_at
            self.put_payload(payload, PROPERTIES_KIND, piece.id, "application/json", when, position, {}, piece.id)
        ledger.add_completion(self.file, self.hints.stated.kind or "", revision)

    def list_outdated_pieces(self) -> list[StoredPiece]:
        """Only the default kinds are corrected: an equal file with another sidecar may be a second hazard."""
        is_correction = self.kind in DEFAULT_KINDS and self.hints.sidecar.model_fields_set
        pieces = self.destination.ledger.list_outdated_pieces(self.file) if is_correction else []
        return [piece for piece in pieces if piece.kind in DEFAULT_KINDS]

    def put_tiles(self, tiles: Iterable[DerivedTile]) -> None:
        stored_keys = {key for kind in TILE_KINDS for key in self.destination.ledger.read_pieces(self.file, kind)}
        key = None
        for index, tile in enumerate(tiles):
            if (key := str(index)) not in stored_keys:
                captured_at, ground = self.content.whole.captured_at, convert_footprint(tile.footprint)
                self.put_payload(tile.payload, tile.kind, key, TILE_MEDIA_TYPE, captured_at, ground, {})
        if key is None:
            raise TerrainError("its heights are too few or too far apart for slopes")

    def put_piece(
        self, piece: Piece, key: str, stored_keys: Mapping[str, str], locate: Callable[[], Ground | None]
    ) -> None:
        if key in stored_keys:
            return
        prefix = f"{key}." if key else ""
        if any(stored_key.startswith(prefix) for stored_key in stored_keys):
            refusal: str | None = "an earlier run split it"
        else:
            refusal = self.try_put_piece(piece, key, locate)
        for index, part in enumerate(iter_parts(piece, refusal) if refusal else ()):
            self.put_piece(part, f"{prefix}{index}", stored_keys, part.locate)

    def try_put_piece(self, piece: Piece, key: str, locate: Callable[[], Ground | None]) -> str | None:
        """Return None once it is stored, or the limit that it exceeds."""
        destination = self.destination
        status = destination.client.get_status()
        max_bytes = min(destination.max_payload_bytes, int(status.storage.capacity_bytes * MAX_PIECE_SHARE))
        if (ground := locate()) is None:
            return "its ground is too wide for one observation"
        if (payload := piece.encode(max_bytes)) is None or len(payload) > max_bytes:
            return f"it exceeds {max_bytes} bytes, by --max-payload-bytes or the node's limits"
        max_backlog_bytes = int(status.storage.capacity_bytes * MAX_BACKLOG_SHARE) - len(payload)
        if self.kind in DEFAULT_KINDS and status.backlog.bytes > max_backlog_bytes:
            raise NodeFullError(max_backlog_bytes)
        media_type = piece.media_type if key else self.hints.stated.media_type or piece.media_type
        properties = (self.hints.stated.properties or {}) | self.content.properties | ({"piece": key} if key else {})
        try:
            self.put_payload(payload, self.kind, key, media_type, piece.captured_at, ground, properties)
        except ApiError as error:
            if error.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
                destination.max_payload_bytes = len(payload) - 1
            elif not (error.status == HTTPStatus.BAD_REQUEST and error.detail.startswith("footprint reaches")):
                raise
            return error.detail
        return None

    def put_payload(
        self,
        payload: bytes,
        kind: str,
        key: str,
        media_type: str,
        captured_at: datetime,
        ground: Ground,
        properties: dict[str, Any],
        outdated_id: str | None = None,
    ) -> str:
        client, ledger = self.destination.client, self.destination.ledger
        self.destination.check_kind(kind)
        properties = properties | {"file_name": os.fsencode(self.hints.path.name).decode(errors="replace")}
        max_property_bytes = TEXT_BUDGET_BYTES - len(f"{self.destination.node_name}{kind}{media_type}".encode())
        if len(encode_json(properties)) > max_property_bytes:
            properties = self.shorten_properties(properties, max_property_bytes, ground)
        outdated_ids = [piece.id for piece in self.list_outdated_pieces() if (piece.kind, piece.key) == (kind, key)]
        superseded_ids = [outdated_id] if outdated_id else outdated_ids[:1]
        check_unchanged(self.hints.path, self.version)
        try:
            response = client.put_observation(
                payload,
                kind=kind,
                captured_at=captured_at,
                media_type=media_type,
                importance=self.hints.stated.importance or 1,
                properties=properties,
                supersedes=superseded_ids,
                **asdict(ground),
            )
        except StorageFullError as error:
            raise NodeFullError(client.get_status().backlog.bytes - 1) from error
        ledger.add_piece(self.file, StoredPiece(kind, key, response.id, ground.lat, ground.lon), superseded_ids)
        self.counts[kind] += 1
        self.size_bytes += len(payload)
        self.show_progress(self)
        return response.id

    def shorten_properties(self, properties: dict[str, Any], max_bytes: int, ground: Ground) -> dict[str, Any]:
        """Store them all as an observation of their own. Return its id, and the shortest members that fit beside it."""
        shared = {name: value for name, value in properties.items() if name != "piece"}
        properties_id = self.destination.ledger.read_pieces(self.file, PROPERTIES_KIND).get(WHOLE_KEY)
        if properties_id is None:
            when, where = self.content.whole.captured_at, Ground(ground.lat, ground.lon)
            properties_id = self.put_payload(
                encode_json(shared), PROPERTIES_KIND, WHOLE_KEY, "application/json", when, where, {}
            )
        kept: dict[str, Any] = {"properties_id": properties_id}
        for name in sorted(
            properties, key=lambda it: (it not in ("piece", "file_name"), len(encode_json(properties[it])), it)
        ):
            if len(encode_json(longer := {name: properties[name]} | kept)) <= max_bytes:
                kept = longer
        return kept
