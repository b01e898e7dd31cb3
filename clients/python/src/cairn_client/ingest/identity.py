"""The hashes by which files and their observations are recognized."""

import json
import os
from dataclasses import dataclass
from pathlib import Path

from blake3 import blake3

from .auxiliary import find_auxiliary_paths
from .fields import Fields
from .kinds import DEFAULT_KINDS
from .sidecar import read_sidecar, read_small_file

HASH_CHUNK_BYTES = 1 << 20
# Of the hashes that are in headers.
TAG_DIGIT_COUNT = 16


def encode_json(value: object) -> bytes:
    return json.dumps(value, sort_keys=True, separators=(",", ":"), ensure_ascii=False, allow_nan=False).encode()


def compute_tag(data: bytes) -> str:
    return blake3(data).hexdigest()[:TAG_DIGIT_COUNT]


def compute_file_hash(path: Path) -> str:
    hasher = blake3()
    with path.open("rb") as file:
        while chunk := file.read(HASH_CHUNK_BYTES):
            hasher.update(chunk)
    return hasher.hexdigest()


def measure_written_size(path: Path) -> tuple[int, int]:
    """Return the file's size without its trailing zeros, and with them."""
    with path.open("rb") as file:
        size = end = file.seek(0, os.SEEK_END)
        while end:
            start = file.seek(max(end - HASH_CHUNK_BYTES, 0))
            if data := file.read(end - start).rstrip(b"\0"):
                return start + len(data), size
            end = start
    return 0, size


def compute_prefix_tag(path: Path, written_size: int, size: int) -> str:
    """Return the content tag of a preallocated copy of `size` bytes that was interrupted after `written_size`."""
    hasher = blake3()
    with path.open("rb") as file:
        for offset in range(0, size, HASH_CHUNK_BYTES):
            data = file.read(min(max(written_size - offset, 0), HASH_CHUNK_BYTES))
            hasher.update(data.ljust(min(size - offset, HASH_CHUNK_BYTES), b"\0"))
    return hasher.hexdigest()[:TAG_DIGIT_COUNT]


def resolve_directory(path: Path) -> Path:
    """A link to a file keeps its own name, because its sidecar is found by that."""
    return path.parent.resolve() / path.name


def dump_fields(*fields: Fields) -> list[dict[str, object]]:
    return [it.model_dump(mode="json", exclude_none=True) for it in fields]


@dataclass(frozen=True)
class FileIdentity:
    """What decides the observations of a file, apart from the options that fill its gaps."""

    path: Path
    content_tag: str
    sidecar: Fields
    has_sidecar: bool
    auxiliary_hashes: list[str]
    """Of the auxiliary files other than the sidecar."""
    auxiliary_types: list[str]
    options: Fields

    @classmethod
    def read(cls, path: Path, content_hash: str, options: Fields) -> "FileIdentity":
        paths = find_auxiliary_paths(path)
        hashes = [compute_file_hash(it) for it in paths.list_paths() if it != paths.sidecar]
        content_tag, has_sidecar = content_hash[:TAG_DIGIT_COUNT], paths.sidecar is not None
        sidecar = read_sidecar(path)
        return cls(resolve_directory(path), content_tag, sidecar, has_sidecar, hashes, paths.list_types(), options)

    @property
    def path_tag(self) -> str:
        return compute_tag(bytes(self.path))

    @property
    def is_correctable(self) -> bool:
        """An equal file of another kind, with another sidecar or other options, may be a second hazard."""
        return (self.sidecar.kind or self.options.kind) in (None, *DEFAULT_KINDS)

    def _dump_settings(self, sidecar: Fields) -> list[dict[str, object]]:
        return dump_fields(sidecar) if self.is_correctable else dump_fields(sidecar, self.options)

    @property
    def settings_hash(self) -> str:
        return compute_tag(encode_json([self._dump_settings(self.sidecar), self.auxiliary_hashes]))

    def compute_legacy_settings_hash(self) -> str:
        """Return the hash that a ledger of 0.5.0 has for these settings."""
        sidecar = self.sidecar
        if not sidecar.crs and (prj_path := find_auxiliary_paths(self.path).prj):
            text = read_small_file(prj_path).decode("utf-8-sig", "replace").replace("\r\n", "\n").strip()
            sidecar = sidecar.model_copy(update={"crs": text})
        return blake3(encode_json(self._dump_settings(sidecar))).hexdigest()

    def is_bare_copy_of(self, other: "FileIdentity") -> bool:
        """Return whether this is `other`, copied without its sidecar or without all of its auxiliary files."""
        if self.has_sidecar or self.content_tag != other.content_tag or not other.is_correctable:
            return False
        if self.auxiliary_hashes == other.auxiliary_hashes:
            return self.is_correctable and other.has_sidecar
        return self.is_correctable and not self.auxiliary_hashes
