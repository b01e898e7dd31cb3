"""Remembers what has been put, because a robot evicts saved observations and would take them again as new.

Every put is deterministic, so a lost ledger, or a crash between a put and its entry, repeats a put and duplicates
nothing. The ledger is only trusted while the node accepts its listing cursor: that ends with another fleet, a new disk
or a rollback, after which the node may lack what it had not yet uploaded.
"""

import sqlite3
from collections.abc import Sequence
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple

from blake3 import blake3

from ..client import Client
from ..errors import ApiError
from .files import Version
from .kinds import PROPERTIES_KIND

SCHEMA = """
CREATE TABLE IF NOT EXISTS hashes (path BLOB PRIMARY KEY, version TEXT, content_hash TEXT);
CREATE TABLE IF NOT EXISTS cursors (cursor TEXT);
CREATE TABLE IF NOT EXISTS completions (
    content_hash TEXT, settings_hash TEXT, kind TEXT, PRIMARY KEY (content_hash, settings_hash, kind));
CREATE TABLE IF NOT EXISTS pieces (
    content_hash TEXT, settings_hash TEXT, path BLOB, kind TEXT, key TEXT, id TEXT, lat REAL, lon REAL,
    PRIMARY KEY (content_hash, settings_hash, kind, key));
CREATE INDEX IF NOT EXISTS pieces_by_id ON pieces (id);
"""
LOCK_TIMEOUT_S = 60
HASH_CHUNK_BYTES = 1 << 20


@dataclass(frozen=True)
class FileKey:
    """Files with equal hashes are repeats, whatever their names are."""

    content_hash: str
    settings_hash: str
    path: bytes


class StoredPiece(NamedTuple):
    kind: str
    key: str
    id: str
    lat: float
    lon: float


class Ledger:
    def __init__(self, directory: Path, node_name: str, client: Client) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"{blake3(node_name.encode()).hexdigest(8)}.sqlite3"
        self._client, self._database = client, sqlite3.connect(path, LOCK_TIMEOUT_S)
        self._database.executescript(f"PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; {SCHEMA}")
        self._lost_ids: set[str] = set()
        self.revision = 0
        """Rises whenever entries are dropped."""

    def compute_content_hash(self, path: Path, version: Version) -> str:
        key = bytes(path.resolve()), str(version[0])
        query = "SELECT content_hash FROM hashes WHERE (path, version) = (?, ?)"
        if row := self._database.execute(query, key).fetchone():
            return str(row[0])
        hasher = blake3()
        with path.open("rb") as file:
            while chunk := file.read(HASH_CHUNK_BYTES):
                hasher.update(chunk)
        with self._database:
            self._database.execute("REPLACE INTO hashes VALUES (?, ?, ?)", (*key, hasher.hexdigest()))
        return hasher.hexdigest()

    def _fetch_cursor(self, cursor: str | None) -> str:
        *_, page = self._client.iter_pages(kind=PROPERTIES_KIND, cursor=cursor, partial=True)
        return page.resume_cursor

    def _advance_cursor(self) -> None:
        """Must run in a transaction."""
        (cursor,) = self._database.execute("SELECT max(cursor) FROM cursors").fetchone()
        try:
            new_cursor = self._fetch_cursor(cursor)
        except ApiError as error:
            if error.status not in (HTTPStatus.GONE, HTTPStatus.BAD_REQUEST):
                raise
            new_cursor = self._fetch_cursor(None)
            self._database.execute("DELETE FROM completions")
            self._database.execute("DELETE FROM pieces")
            self.revision += 1
        if new_cursor != cursor:
            self._database.execute("DELETE FROM cursors")
            self._database.execute("INSERT INTO cursors VALUES (?)", (new_cursor,))

    def drop_lost_entries(self, lost_ids: Sequence[str]) -> None:
        """Forget what the node has lost: everything with its disk, or `lost_ids` to damage."""
        with self._database:
            self._advance_cursor()
            self.revision += sum(map(self._drop_piece, set(lost_ids) - self._lost_ids))
        self._lost_ids = set(lost_ids)

    def has_completed(self, file: FileKey, kind: str) -> bool:
        """Return whether all of the file's pieces of `kind` are stored. An empty `kind` stands for its default."""
        query = "SELECT 1 FROM completions WHERE (content_hash, settings_hash, kind) = (?, ?, ?)"
        return self._database.execute(query, (file.content_hash, file.settings_hash, kind)).fetchone() is not None

    def has_content(self, file: FileKey) -> bool:
        """Return whether the file is stored whole, with whatever sidecar."""
        query = "SELECT 1 FROM completions WHERE content_hash = ? AND kind = ''"
        return self._database.execute(query, (file.content_hash,)).fetchone() is not None

    def read_pieces(self, file: FileKey, kind: str) -> dict[str, str]:
        """Return the ids of the stored pieces, by key."""
        query = "SELECT key, id FROM pieces WHERE (content_hash, settings_hash, kind) = (?, ?, ?)"
        return dict(self._database.execute(query, (file.content_hash, file.settings_hash, kind)))

    def list_outdated_pieces(self, file: FileKey) -> list[StoredPiece]:
        """Return the pieces that the same content, at the same path, had under an earlier sidecar."""
        query = "SELECT kind, key, id, lat, lon FROM pieces WHERE (content_hash, path) = (?, ?) AND settings_hash != ?"
        rows = self._database.execute(f"{query} ORDER BY id", (file.content_hash, file.path, file.settings_hash))
        return [StoredPiece(*row) for row in rows]

    def add_piece(self, file: FileKey, piece: StoredPiece, superseded_ids: Sequence[str]) -> None:
        with self._database:
            self._advance_cursor()
            for superseded_id in superseded_ids:
                self._drop_piece(superseded_id)
            row = file.content_hash, file.settings_hash, file.path, *piece
            self._database.execute("REPLACE INTO pieces VALUES (?, ?, ?, ?, ?, ?, ?, ?)", row)

    def add_completion(self, file: FileKey, kind: str, revision: int) -> None:
        """Has no effect if entries were dropped after `revision`."""
        with self._database:
            if revision == self.revision:
                row = file.content_hash, file.settings_hash, kind
                self._database.execute("REPLACE INTO completions VALUES (?, ?, ?)", row)

    def _drop_piece(self, observation_id: str) -> int:
        files = "SELECT content_hash, settings_hash FROM pieces WHERE id = ?"
        self._database.execute(
            f"DELETE FROM completions WHERE (content_hash, settings_hash) IN ({files})", (observation_id,)
        )
        return self._database.execute("DELETE FROM pieces WHERE id = ?", (observation_id,)).rowcount
