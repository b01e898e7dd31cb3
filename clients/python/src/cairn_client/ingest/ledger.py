"""Remembers what has been put, because a robot evicts saved observations and would take them again as new.

The ledger follows the node's listing, and each header says which file it is of. So a lost ledger, or a crash between a
put and its entry, loses only what the node has evicted. An entry is confirmed while the node accepts the listing's
cursor. That ends with another fleet, a new disk, a rollback or an index rebuild, after which the node may lack what it
had not yet uploaded. Such entries are kept unconfirmed: the stations may have them, so a correction must name them.
"""

import json
import os
import sqlite3
from collections.abc import Iterable, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple

from blake3 import blake3

from ..client import Client
from ..errors import ApiError, NotFoundError
from ..models import Header, Page
from .entries import LEGACY_PREFIX, Capture, Entry, parse_entry
from .files import CARD_FILE_SYSTEMS, Version, read_file_system_type
from .identity import TAG_DIGIT_COUNT, FileIdentity, compute_file_hash, compute_tag
from .kinds import DEFAULT_KINDS, PROPERTIES_KIND

# The tables `cursors`, `completions` and `pieces` of 0.5.0 are read once, and left as they are.
SCHEMA = """
CREATE TABLE IF NOT EXISTS hashes (path BLOB PRIMARY KEY, version TEXT, content_hash TEXT);
CREATE TABLE IF NOT EXISTS listing (cursor TEXT, legacy_cursor TEXT, loss_count INTEGER, correction_count INTEGER);
CREATE TABLE IF NOT EXISTS entries (
    id TEXT PRIMARY KEY, kind TEXT, key TEXT, lat REAL, lon REAL, file_name TEXT, content_tag TEXT, path_tag TEXT,
    file_time_ms INTEGER, recipe TEXT, supersedes TEXT, payload_tag TEXT, radius_m REAL, times_tag TEXT,
    input_tags TEXT, is_confirmed INTEGER);
CREATE INDEX IF NOT EXISTS entries_by_content ON entries (content_tag, file_time_ms, file_name);
CREATE INDEX IF NOT EXISTS legacy_entries_by_payload ON entries (payload_tag) WHERE content_tag = '';
CREATE TABLE IF NOT EXISTS corrections (
    superseded_id TEXT, id TEXT, is_confirmed INTEGER, PRIMARY KEY (superseded_id, id)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS owners (id TEXT, path_tag TEXT, PRIMARY KEY (id, path_tag)) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS owners_by_path ON owners (path_tag);
CREATE TABLE IF NOT EXISTS paths (path_tag TEXT PRIMARY KEY, path BLOB);
CREATE TABLE IF NOT EXISTS results (
    content_tag TEXT, settings_hash TEXT, result TEXT, PRIMARY KEY (content_tag, settings_hash));
"""
SELECT_ENTRIES = "SELECT *, EXISTS (SELECT 1 FROM corrections WHERE superseded_id = entries.id) FROM entries"
LOCK_TIMEOUT_S = 60
# Raise this when a file would give other observations than before. Each file is then read again, and those that differ
# are superseded.
DERIVATION_VERSION = 2


class Result(NamedTuple):
    """The observations that a content has under some settings. It only saves reading the file again."""

    ids: list[str]
    capture: Capture
    gaps: dict[str, Any]
    has_sidecar_members: bool
    derivation_version: int
    auxiliary_types: list[str]
    sizes: tuple[int, int]
    """Of the content, without its trailing zeros and with them."""


def parse_result(text: str) -> Result:
    ids, capture, *others = json.loads(text)
    return Result(ids, Capture(*capture), *others)


class Revision(NamedTuple):
    """It is in the database, so that it rises for every process that shares the ledger."""

    loss_count: int
    """Rises whenever an entry loses its confirmation."""
    correction_count: int


class Ledger:
    def __init__(self, directory: Path, node_name: str, client: Client) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"{blake3(node_name.encode()).hexdigest(8)}.sqlite3"
        self._client, self._node_name, self._database = client, node_name, sqlite3.connect(path, LOCK_TIMEOUT_S)
        self._execute, self._lost_ids = self._database.execute, set[str]()
        self._database.executescript(f"PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; {SCHEMA}")
        with self._database:
            is_new = self._execute(
                "INSERT INTO listing SELECT NULL, NULL, 0, 0 WHERE (SELECT count(*) FROM listing) = 0"
            )
            if is_new.rowcount and self._execute("SELECT 1 FROM sqlite_master WHERE name = 'pieces'").fetchone():
                self._import_legacy_tables()

    def _import_legacy_tables(self) -> None:
        self._execute("UPDATE listing SET legacy_cursor = (SELECT max(cursor) FROM cursors)")
        for content_hash, settings_hash, path, kind, key, id_, lat, lon in self._execute("SELECT * FROM pieces"):
            if kind == PROPERTIES_KIND and key:
                self._execute("REPLACE INTO corrections VALUES (?, ?, 1)", (key, id_))
                continue
            file_name, content_tag = path.rpartition(b"/")[2].decode(errors="replace"), content_hash[:TAG_DIGIT_COUNT]
            entry = Entry(id_, kind, key, lat, lon, file_name, content_tag, recipe=LEGACY_PREFIX + settings_hash)
            self._insert_entry(entry)
            self._execute("REPLACE INTO paths VALUES (?, ?)", (compute_tag(path), path))
            self._execute("REPLACE INTO owners VALUES (?, ?)", (id_, compute_tag(path)))

    def compute_content_hash(self, path: Path, version: Version) -> str:
        key = bytes(path.resolve()), str(version[0])
        row = self._execute("SELECT content_hash FROM hashes WHERE (path, version) = (?, ?)", key).fetchone()
        if row and read_file_system_type(path) not in CARD_FILE_SYSTEMS:
            return str(row[0])
        content_hash = compute_file_hash(path)
        with self._database:
            self._execute("REPLACE INTO hashes VALUES (?, ?, ?)", (*key, content_hash))
        return content_hash

    def read_revision(self) -> Revision:
        return Revision(*self._execute("SELECT loss_count, correction_count FROM listing").fetchone())

    def read_superseded_ids(self) -> set[str]:
        return {id_ for (id_,) in self._execute("SELECT superseded_id FROM corrections")}

    def _fetch_page(self, cursor: str | None) -> Page | None:
        """Return None if the node refuses `cursor`."""
        try:
            return next(self._client.iter_pages(source=self._node_name, cursor=cursor, partial=True))
        except ApiError as error:
            if cursor is None or error.status not in (HTTPStatus.GONE, HTTPStatus.BAD_REQUEST):
                raise
            return None

    def follow_listing(self, entry: Entry | None = None) -> None:
        """Read what the node has stored since the last call. `entry` has just been put.

        No transaction spans a request, so that a stalled process blocks no other.
        """
        while True:
            cursors = self._execute("SELECT cursor, legacy_cursor FROM listing").fetchone()
            is_legacy_cursor_void = cursors[1] is not None and self._fetch_page(cursors[1]) is None
            page = None if is_legacy_cursor_void else self._fetch_page(cursors[0])
            evicted_corrections = self._list_evicted_corrections(page) if page else []
            if page and not entry and not page.features and (page.resume_cursor, None) == cursors:
                return
            with self._database:
                update = "UPDATE listing SET cursor = ?, legacy_cursor = NULL WHERE cursor IS ? AND legacy_cursor IS ?"
                if not self._execute(update, (page and page.resume_cursor, *cursors)).rowcount:
                    continue
                if entry:
                    self._add_entry(entry)
                if page is None:
                    self._drop_confirmations("1")
                else:
                    self._database.executemany(
                        "INSERT OR IGNORE INTO corrections VALUES (?, ?, 0)", evicted_corrections
                    )
                    for header in page.observations:
                        self._add_header(header)
            if page and page.next_cursor is None:
                return
            entry = None

    def _list_evicted_corrections(self, page: Page) -> list[tuple[str, str]]:
        """Return pairs of a superseded id and its correction. A correction that is on board shows whose it is."""
        pairs, listed_ids = [], {header.id for header in page.observations}
        for superseded_id, ids in page.superseded_by.items():
            for correction_id in set(ids) - listed_ids:
                try:
                    self._client.get_observation(correction_id)
                except NotFoundError:
                    pairs.append((superseded_id, correction_id))
        return pairs

    def _insert_entry(self, entry: Entry) -> None:
        row = entry[:-1]
        is_new = self._execute(f"INSERT OR IGNORE INTO entries VALUES ({', '.join('?' * len(row))})", row).rowcount
        if is_new and entry.path_tag:
            self._execute("REPLACE INTO owners VALUES (?, ?)", (entry.id, entry.path_tag))

    def _add_entry(self, entry: Entry) -> None:
        self._insert_entry(entry)
        update = "UPDATE entries SET is_confirmed = 1, file_time_ms = ?, supersedes = ? WHERE id = ?"
        self._execute(update, (entry.file_time_ms, entry.supersedes, entry.id))
        self._add_corrections(entry.id, filter(None, entry.supersedes.split(",")))

    def _add_header(self, header: Header) -> None:
        """A correction that the user has put is not recorded, so that ingest does not undo it."""
        if entry := parse_entry(header):
            self._add_entry(entry)
            return
        self._execute("UPDATE entries SET is_confirmed = 1 WHERE id = ?", (header.id,))
        if header.kind == PROPERTIES_KIND:
            self._add_corrections(header.id, header.supersedes)

    def _add_corrections(self, correction_id: str, superseded_ids: Iterable[str]) -> None:
        for superseded_id in superseded_ids:
            self._execute("REPLACE INTO corrections VALUES (?, ?, 1)", (superseded_id, correction_id))
            self._execute("UPDATE listing SET correction_count = correction_count + 1")

    def _drop_confirmations(self, condition: str, *parameters: str) -> None:
        for table in ("entries", "corrections"):
            if self._execute(f"UPDATE {table} SET is_confirmed = 0 WHERE {condition}", parameters).rowcount:
                self._execute("UPDATE listing SET loss_count = loss_count + 1")

    def drop_lost_entries(self, lost_ids: Sequence[str]) -> None:
        """Drop the confirmation of what the node has lost: everything with its disk, or `lost_ids` to damage."""
        self.follow_listing()
        with self._database:
            for lost_id in set(lost_ids) - self._lost_ids:
                self._drop_confirmations("id = ?", lost_id)
        self._lost_ids = set(lost_ids)

    def _select_entries(self, condition: str, *parameters: object) -> list[Entry]:
        return [Entry(*row) for row in self._execute(f"{SELECT_ENTRIES} WHERE {condition} ORDER BY rowid", parameters)]

    def read_entries(self, ids: Iterable[str]) -> list[Entry]:
        return [entry for id_ in ids for entry in self._select_entries("id = ?", id_)]

    def list_entries(self, content_tag: str) -> list[Entry]:
        return self._select_entries("content_tag = ?", content_tag)

    def list_correctable_entries(self, file: FileIdentity, file_time_ms: int | None) -> list[Entry]:
        """Return those that may be current, of the file's content, or of its path and capture time."""
        is_open = "NOT EXISTS (SELECT 1 FROM corrections WHERE superseded_id = entries.id AND is_confirmed)"
        entries = self._select_entries(f"content_tag = ? AND {is_open}", file.content_tag)
        condition = "id IN (SELECT id FROM owners WHERE path_tag = ?) AND +file_time_ms = ? AND +content_tag != ?"
        entries += self._select_entries(f"{condition} AND {is_open}", file.path_tag, file_time_ms, file.content_tag)
        return [entry for entry in entries if entry.kind in DEFAULT_KINDS]

    def list_legacy_sources(self, payload_tag: str) -> list[Entry]:
        """Return the observations with that payload which 0.5.0 has put, and no ledger has recorded."""
        return self._select_entries("content_tag = '' AND payload_tag = ?", payload_tag)

    def list_legacy_entries(self, file_name: str, file_time_ms: int | None) -> list[Entry]:
        return self._select_entries("content_tag = '' AND file_time_ms = ? AND file_name = ?", file_time_ms, file_name)

    def replace_entries(self, entries: Iterable[Entry]) -> None:
        """Set the content and the recipe of entries of 0.5.0."""
        rows = [(it.content_tag, it.recipe, it.file_time_ms, it.id) for it in entries]
        with self._database:
            update = "UPDATE entries SET content_tag = ?, recipe = ?, file_time_ms = ? WHERE id = ?"
            self._database.executemany(update, rows)

    def add_paths(self, paths: Iterable[Path]) -> None:
        """A header has only the hash of its file's path."""
        with self._database:
            rows = [(compute_tag(bytes(path)), bytes(path)) for path in paths]
            self._database.executemany("INSERT OR IGNORE INTO paths VALUES (?, ?)", rows)

    def list_owners(self, observation_id: str) -> list[Path]:
        """Return the known paths that have been stored as that observation."""
        rows = self._execute("SELECT path FROM owners JOIN paths USING (path_tag) WHERE id = ?", (observation_id,))
        return [Path(os.fsdecode(path)) for (path,) in rows]

    def add_owner(self, file: FileIdentity, ids: Iterable[str]) -> None:
        with self._database:
            self._database.executemany(
                "INSERT OR IGNORE INTO owners VALUES (?, ?)", [(it, file.path_tag) for it in ids]
            )

    def remove_owner(self, file: FileIdentity, observation_id: str) -> None:
        with self._database:
            self._execute("DELETE FROM owners WHERE (id, path_tag) = (?, ?)", (observation_id, file.path_tag))

    def read_results(self, content_tag: str, has_superseded: bool = False) -> dict[str, Result]:
        """Return them by the hash of their settings; those with a superseded observation only if `has_superseded`."""
        rows = self._execute("SELECT settings_hash, result FROM results WHERE content_tag = ?", (content_tag,))
        results = {settings_hash: parse_result(text) for settings_hash, text in rows}
        return {
            settings_hash: result
            for settings_hash, result in results.items()
            if has_superseded or not any(entry.is_superseded for entry in self.read_entries(result.ids))
        }

    def is_complete(self, result: Result) -> bool:
        """Return whether reading the file again would add nothing."""
        entries = self.read_entries(result.ids)
        return result.derivation_version == DERIVATION_VERSION and all(entry.is_confirmed for entry in entries)

    def add_result(self, content_tag: str, settings_hash: str, result: Result) -> None:
        with self._database:
            self._execute("REPLACE INTO results VALUES (?, ?, ?)", (content_tag, settings_hash, json.dumps(result)))
