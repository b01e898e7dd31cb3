"""Decides which stored observations a file's present ones replace.

They are those of its content under other settings, and those of other content at its path with its capture time.
New content with a new capture time replaces nothing. Neither does a file replace what a copy of it is stored as.
"""

import os
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ..terrain.tile import TILE_KINDS
from .destination import Destination, Product
from .entries import WHOLE_KEY, Entry, convert_from_ms
from .errors import IngestError
from .files import Version, check_unchanged, read_version
from .ground import Ground
from .identity import FileIdentity, encode_json
from .kinds import PROPERTIES_KIND
from .proximity import is_near


@dataclass
class FileCorrection:
    """One attempt to bring the node's current observations of a file up to date."""

    destination: Destination
    path: Path
    version: Version
    file: FileIdentity
    show_progress: Callable[["FileCorrection"], None]
    counts: Counter[str] = field(default_factory=Counter)
    """Of the observations put in this attempt, by kind."""
    size_bytes: int = 0
    conflicting_paths: set[Path] = field(default_factory=set)
    """The copies that keep observations current which this file would replace."""
    _copies: dict[Path, FileIdentity | None] = field(default_factory=dict)

    @property
    def file_name(self) -> str:
        return os.fsencode(self.path.name).decode(errors="replace")

    def put_product(self, product: Product, properties: dict[str, Any], entry: Entry) -> str:
        check_unchanged(self.path, self.version)
        observation_id = self.destination.put_product(product, properties, entry)
        self.counts[product.kind] += 1
        self.size_bytes += len(product.payload)
        self.show_progress(self)
        return observation_id

    def _read_copy(self, path: Path) -> FileIdentity | None:
        """Return None unless `path` now has the file's content, and valid auxiliary files."""
        if path not in self._copies:
            self._copies[path] = None
            try:
                version = read_version(path)
                if version[0][1] == self.version[0][1]:
                    content_hash = self.destination.ledger.compute_content_hash(path, version)
                    copy = FileIdentity.read(path, content_hash, self.file.options)
                    self._copies[path] = copy if copy.content_tag == self.file.content_tag else None
            except (FileNotFoundError, NotADirectoryError, IngestError):
                pass
        return self._copies[path]

    def list_copies(self, entries: Iterable[Entry]) -> list[FileIdentity]:
        """Return the other files with this content that have been stored as one of `entries`."""
        paths = {path for entry in entries for path in self.destination.ledger.list_owners(entry.id)}
        return [copy for path in sorted(paths - {self.file.path}) if (copy := self._read_copy(path))]

    def list_outdated_entries(self, file_time_ms: int, kept_ids: Collection[str]) -> list[Entry]:
        ledger, outdated_entries = self.destination.ledger, []
        self.conflicting_paths.clear()
        for entry in ledger.list_correctable_entries(self.file, file_time_ms):
            # --kind adds an observation. Another process may watch the same file without that option.
            is_beside = not (self.file.is_correctable or self.file.sidecar.kind or entry.kind in TILE_KINDS)
            if entry.id in kept_ids or (is_beside and entry.content_tag == self.file.content_tag):
                continue
            if not self._is_needed_by_copy(entry):
                outdated_entries.append(entry)
            elif not self.conflicting_paths:
                ledger.remove_owner(self.file, entry.id)
        return outdated_entries

    def _is_needed_by_copy(self, entry: Entry) -> bool:
        owners = self.destination.ledger.list_owners(entry.id)
        if entry.content_tag != self.file.content_tag:
            return any(path != self.file.path and path.exists() for path in owners)
        results, is_shared = self.destination.ledger.read_results(entry.content_tag), self.file.path in owners
        for copy in (it for it in self.list_copies([entry]) if not it.is_bare_copy_of(self.file)):
            # A copy without a result has been edited too, or its result was lost with the ledger.
            result = results.get(copy.settings_hash)
            if (entry.id in result.ids) if result else not is_shared:
                if is_shared and self.file.is_correctable and copy.is_correctable:
                    self.conflicting_paths.add(copy.path)
                return True
        return False

    def withdraw_entries(self, entries: Iterable[Entry], file_time_ms: int) -> None:
        """For observations that no new one takes the place of."""
        captured_at = convert_from_ms(file_time_ms)
        for it in entries:
            payload, ground = encode_json({"withdrawn": it.id}), Ground(it.lat, it.lon)
            entry = Entry("", PROPERTIES_KIND, it.id, it.lat, it.lon, self.file_name, it.content_tag, supersedes=it.id)
            product = Product(PROPERTIES_KIND, payload, "application/json", captured_at, ground)
            self.put_product(product, {"file_name": self.file_name}, entry)

    def adopt_legacy_entries(self, file_time_ms: int, ground: Ground | None) -> None:
        """Attribute to the file the observations of 0.5.0 that only the node lists.

        A whole file has its hash. Tiles and pieces have its name, its time and its ground, then or now.
        """
        ledger = self.destination.ledger
        entries = ledger.list_legacy_sources(self.file.content_tag)
        origins = [(it.file_name, it.file_time_ms, Ground(it.lat, it.lon, it.radius_m)) for it in entries]
        for name, time_ms, origin in [*origins, (self.file_name, file_time_ms, ground)]:
            entries += [
                it
                for it in ledger.list_legacy_entries(name, time_ms)
                if (it.kind in TILE_KINDS or it.key != WHOLE_KEY)
                and (origin is None or is_near(origin, Ground(it.lat, it.lon)))
            ]
        if entries:
            ledger.replace_entries(entry._replace(content_tag=self.file.content_tag) for entry in entries)
