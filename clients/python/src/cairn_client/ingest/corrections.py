"""Decides which stored observations a file's present ones replace.

They are those of its content under other settings, and those of other content of its capture at its path. New content
with a new capture time replaces nothing. Neither does a file replace what a copy of it is stored as. If the evidence
fits both a correction and a new capture, the file is refused.
"""

import json
import os
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ..terrain.tile import TILE_KINDS
from .destination import Destination, Product
from .discovery import LISTING_TIMEOUT_S
from .entries import WHOLE_KEY, Capture, Entry, convert_from_ms
from .errors import CopyConflictError, IngestError
from .files import Version, check_unchanged, read_version
from .ground import Ground
from .identity import FileIdentity, compute_prefix_tag, encode_json
from .input_tags import decode_auxiliary_types, decode_option_tags
from .kinds import PHOTO_KIND, PROPERTIES_KIND
from .proximity import is_near, measure_distance_m, measure_radius_m
from .stored_options import StoredOptions


def is_part_of(position: Ground, ground: Ground | None, other_grounds: Iterable[Ground]) -> bool:
    """A `position` that is only near `ground` belongs to any of `other_grounds` whose disc contains it."""

    def has_position(it: Ground) -> bool:
        return measure_distance_m(it, position) <= measure_radius_m(it)

    if ground is None or has_position(ground):
        return True
    return is_near(ground, position) and not any(map(has_position, other_grounds))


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
    shared_entries: list[Entry] = field(default_factory=list)
    """Those of these observations that have the file's content."""
    _copies: dict[tuple[Path, str], FileIdentity | None] = field(default_factory=dict)
    _overlaps: dict[str, bool] = field(default_factory=dict)
    _prefix_tags: dict[tuple[int, int], str] = field(default_factory=dict)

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

    def _read_copy(self, path: Path, content_tag: str) -> FileIdentity | None:
        """Return None unless `path` now has that content, and valid auxiliary files."""
        try:
            with self.destination.supervisor.track_task(str(path.parent), LISTING_TIMEOUT_S):
                try:
                    version = read_version(path)
                    if content_tag == self.file.content_tag and version[0][1] != self.version[0][1]:
                        return None
                    content_hash = self.destination.ledger.compute_content_hash(path, version)
                    copy = FileIdentity.read(path, content_hash, self.file.options)
                except (FileNotFoundError, NotADirectoryError, IngestError):
                    return None
        except (IngestError, OSError) as error:
            raise CopyConflictError(f"its copy {path} decides what it replaces, but is unreadable: {error}") from error
        return copy if copy.content_tag == content_tag else None

    def list_copies(self, entries: Iterable[Entry]) -> list[FileIdentity]:
        """Return the other files that have been stored as one of `entries`, and still have its content."""
        ledger = self.destination.ledger
        keys = {
            (path, it.content_tag) for it in entries for path in ledger.list_owners(it.id) if path != self.file.path
        }
        for key in keys - self._copies.keys():
            self._copies[key] = self._read_copy(*key)
        return [copy for key in sorted(keys) if (copy := self._copies[key])]

    def list_outdated_entries(self, capture: Capture, kept_ids: Collection[str]) -> list[Entry]:
        """Raises `CopyConflictError` if an entry of other content may or may not be of this capture."""
        ledger, outdated_entries, ambiguous_entries = self.destination.ledger, list[Entry](), list[Entry]()
        self.conflicting_paths.clear()
        self.shared_entries.clear()
        for entry in ledger.list_correctable_entries(self.file, capture.time_ms):
            if entry.content_tag != self.file.content_tag:
                if (is_same_capture := self._is_same_capture(capture, entry)) is False:
                    continue
                copies = self.list_copies([entry])
                if is_same_capture:
                    self.conflicting_paths.update(copy.path for copy in copies)
                if not copies:
                    (outdated_entries if is_same_capture else ambiguous_entries).append(entry)
            elif entry.id in kept_ids or self._is_beside(entry):
                continue
            elif not self._is_needed_by_copy(entry):
                outdated_entries.append(entry)
            elif not self.conflicting_paths:
                ledger.remove_owner(self.file, entry.id)
        if ambiguous_entries:
            example = json.dumps({"replaces": {entry.content_tag: True for entry in ambiguous_entries}})
            raise CopyConflictError(
                f"its path is stored at {ambiguous_entries[0].lat}, {ambiguous_entries[0].lon} with other content and "
                f"the same time {convert_from_ms(capture.time_ms)}. Their own times and ground do not show whether "
                "it is a correction or a new capture. If it is a new capture, give it its own captured_at. If it is a "
                f"correction, add {example} to {self.path}.json; with false, both stay current"
            )
        return outdated_entries

    def _is_beside(self, entry: Entry) -> bool:
        """--kind adds an observation. Another process may watch the same file without that option."""
        return not (self.file.is_correctable or self.file.sidecar.kind or entry.kind in TILE_KINDS)

    def _is_same_capture(self, capture: Capture, entry: Entry) -> bool | None:
        """`entry` is of other content with the file's path and time. Return None if that cannot be decided."""
        if (is_replaced := (self.file.sidecar.replaces or {}).get(entry.content_tag)) is not None:
            return is_replaced
        has_equal_times = bool(capture.times_tag) and capture.times_tag == entry.times_tag
        if capture.is_own_time and entry.times_tag and not has_equal_times:
            return False
        # 0.5.0 recorded only the chosen time. Only a photo has a second one.
        has_equal_times |= capture.is_own_time and not entry.path_tag and entry.kind != PHOTO_KIND
        if has_equal_times and (self._is_move_allowed(capture, entry) or self._has_overlap(capture, entry.content_tag)):
            return True
        return self._is_completion_of(entry.content_tag) or None

    def _is_move_allowed(self, capture: Capture, entry: Entry) -> bool:
        """Return whether a photo's tags or an auxiliary file may have corrected the position of one capture."""
        has_auxiliaries = (
            self.file.auxiliary_types or self.file.sidecar.model_fields_set or decode_auxiliary_types(entry.input_tags)
        )
        return not capture.is_date_only and (entry.kind == PHOTO_KIND or bool(has_auxiliaries))

    def _has_overlap(self, capture: Capture, content_tag: str) -> bool:
        """Return whether the disc of the file or of a stored piece of that content contains the centre of the other.

        Superseded pieces count, so that the result stays the same during a correction. The discs of adjacent surveys
        intersect, so that is not enough.
        """
        if capture.disc is None:
            return False
        if content_tag not in self._overlaps:
            lat, lon, radius_m = capture.disc
            entries = [it for it in self.destination.ledger.list_entries(content_tag) if it.kind != PROPERTIES_KIND]
            self._overlaps[content_tag] = any(
                measure_distance_m(Ground(lat, lon), Ground(it.lat, it.lon)) <= max(radius_m, it.radius_m)
                for it in [it for it in entries if it.kind not in TILE_KINDS] or entries
            )
        return self._overlaps[content_tag]

    def _is_completion_of(self, content_tag: str) -> bool:
        """Return whether that content is an interrupted copy of the file."""
        for result in self.destination.ledger.read_results(content_tag, has_superseded=True).values():
            written_size, size = result.sizes
            if size <= self.version[0][1] and (written_size, size) not in self._prefix_tags:
                self._prefix_tags[written_size, size] = compute_prefix_tag(self.path, written_size, size)
            return self._prefix_tags.get((written_size, size)) == content_tag
        return False

    def read_stored_options(self) -> StoredOptions:
        """Return those of the last put of this content: for this path if there is one, else for a copy."""
        ledger, file = self.destination.ledger, self.file
        entries = [it for it in reversed(ledger.list_correctable_entries(file, None)) if not self._is_beside(it)]
        if not entries:
            return StoredOptions()
        entry = next((it for it in entries if file.path in ledger.list_owners(it.id)), entries[0])
        results = (it for it in ledger.read_results(file.content_tag).values() if entry.id in it.ids)
        values = {name: value for result in results for name, value in result.gaps.items()}
        return StoredOptions(values, decode_option_tags(entry.input_tags))

    def check_auxiliaries_kept(self, capture: Capture, kept_ids: Collection[str], has_tiles: bool = True) -> None:
        """An auxiliary file that was deleted, or not moved with its file, must not silently change observations."""
        file = self.file
        is_confirmed = (file.sidecar.replaces or {}).get(file.content_tag)
        present_types = {
            *file.auxiliary_types,
            *["sidecar"] * file.has_sidecar,
            *[".prj file"] * bool(file.sidecar.crs),
        }
        for entry in [*self.list_outdated_entries(capture, kept_ids), *self.shared_entries]:
            if entry.content_tag != file.content_tag or (entry.kind in TILE_KINDS and not has_tiles):
                continue
            if not (lost_types := decode_auxiliary_types(entry.input_tags) - present_types):
                continue
            # A file without which the observation was the same has stated nothing.
            for result in self.destination.ledger.read_results(file.content_tag, has_superseded=True).values():
                if entry.id in result.ids:
                    lost_types &= set(result.auxiliary_types)
            if lost_types and not is_confirmed:
                members = {} if lost_types == {"sidecar"} else {"replaces": {file.content_tag: True}}
                raise self.build_lost_file_error(" and a ".join(sorted(lost_types)), members)

    def build_lost_file_error(self, auxiliary_type: str, members: object) -> CopyConflictError:
        return CopyConflictError(
            f"its content is stored with a {auxiliary_type}, but it now has none. Restore that, or write "
            f"{json.dumps(members)} to {self.path}.json to store it without"
        )

    def _is_needed_by_copy(self, entry: Entry) -> bool:
        owners = self.destination.ledger.list_owners(entry.id)
        results, is_shared = self.destination.ledger.read_results(entry.content_tag), self.file.path in owners
        for copy in (it for it in self.list_copies([entry]) if not it.is_bare_copy_of(self.file)):
            # A copy without a result has been edited too, or its result was lost with the ledger.
            result = results.get(copy.settings_hash)
            if (entry.id in result.ids) if result else not is_shared:
                if is_shared and self.file.is_correctable and copy.is_correctable:
                    self.conflicting_paths.add(copy.path)
                    self.shared_entries.append(entry)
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
            namesakes = ledger.list_legacy_entries(name, time_ms)
            parts = [it for it in namesakes if it.kind in TILE_KINDS or it.key != WHOLE_KEY]
            other_grounds = [
                Ground(it.lat, it.lon, it.radius_m)
                for it in namesakes
                if it.kind not in TILE_KINDS and it.key == WHOLE_KEY and it.payload_tag != self.file.content_tag
            ]
            entries += [it for it in parts if is_part_of(Ground(it.lat, it.lon), origin, other_grounds)]
        if entries:
            ledger.replace_entries(entry._replace(content_tag=self.file.content_tag) for entry in entries)
