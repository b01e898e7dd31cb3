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

from blake3 import blake3

from ..client import Client
from ..errors import ApiError
from .files import Version
from .kinds import PROPERTIES_KIND

SCHEMA = """
CREATE TABLE IF NOT EXISTS hashes (path BLOB PRIMARY KEY, version TEXT, content_hash TEXT);
CREATE TABLE IF NOT EXISTS cursors (cursor TEXT);
CREATE TABLE IF NOT EXISTS files (
    content_hash TEXT, settings_hash TEXT, name BLOB, PRIMARY KEY (content_hash, settings_hash));
CREATE TABLE IF NOT EXISTS pieces (
    content_hash TEXT, settings_hash TEXT, name BLOB, kind TEXT, key TEXT, id TEXT,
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
    """Of the sidecar and the option `--kind`."""
    name: bytes


class Ledger:
    def __init__(self, directory: Path, node_name: str, client: Client) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.path = directory / f"{blake3(node_name.encode()).hexdigest(8)}.sqlite"
        self._client, self._database = client, sqlite3.connect(self.path, LOCK_TIMEOUT_S)
        self._database.executescript(f"PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; {SCHEMA}")
        self.revision = 0
        """Rises whenever entries are dropped."""

    def compute_content_hash(self, path: Path, version: Version) -> str:
        key = bytes(path.resolve()), str(version[0])
        if row := self._database.execute(
            "SELECT content_hash FROM hashes WHERE (path, version) = (?, ?)", key
        ).fetchone():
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
            self._database.execute("DELETE FROM files")
            self._database.execute("DELETE FROM pieces")
            self.revision += 1
        if new_cursor != cursor:
            self._database.execute("DELETE FROM cursors")
            self._database.execute("INSERT INTO cursors VALUES (?)", (new_cursor,))

    def drop_lost_entries(self, lost_ids: Sequence[str]) -> None:
        """Forget what the node has lost: everything with its disk, or `lost_ids` to damage."""
        with self._database:
            self._advance_cursor()
            for lost_id in lost_ids:
                query = "DELETE FROM files WHERE content_hash IN (SELECT content_hash FROM pieces WHERE id = ?)"
                self._database.execute(query, (lost_id,))
                self.revision += self._database.execute("DELETE FROM pieces WHERE id = ?", (lost_id,)).rowcount

    def has_file(self, file: FileKey) -> bool:
        query = "SELECT 1 FROM files WHERE (content_hash, settings_hash) = (?, ?)"
        return self._database.execute(query, (file.content_hash, file.settings_hash)).fetchone() is not None

    def read_pieces(self, file: FileKey, kind: str) -> dict[str, str]:
        """Return the ids of the stored pieces, by key."""
        query = "SELECT key, id FROM pieces WHERE (content_hash, settings_hash, kind) = (?, ?, ?)"
        return dict(self._database.execute(query, (file.content_hash, file.settings_hash, kind)))

    def read_outdated_pieces(self, file: FileKey, kind: str) -> dict[str, str]:
        """As `read_pieces`, for those that the same file had under its previous sidecar."""
        query = "SELECT key, id FROM pieces WHERE (content_hash, name, kind) = (?, ?, ?) AND settings_hash != ?"
        return dict(self._database.execute(query, (file.content_hash, file.name, kind, file.settings_hash)))

    def add_piece(self, file: FileKey, kind: str, key: str, observation_id: str, superseded_ids: Sequence[str]) -> None:
        with self._database:
            self._advance_cursor()
            for superseded_id in superseded_ids:
                query = "DELETE FROM files WHERE (content_hash, settings_hash) IN (SELECT content_hash, settings_hash"
                self._database.execute(f"{query} FROM pieces WHERE id = ?)", (superseded_id,))
                self._database.execute("DELETE FROM pieces WHERE id = ?", (superseded_id,))
            row = file.content_hash, file.settings_hash, file.name, kind, key, observation_id
            self._database.execute("REPLACE INTO pieces VALUES (?, ?, ?, ?, ?, ?)", row)

    def add_file(self, file: FileKey) -> None:
        with self._database:
            self._database.execute(
                "REPLACE INTO files VALUES (?, ?, ?)", (file.content_hash, file.settings_hash, file.name)
            )
