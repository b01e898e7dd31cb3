"""Lists the files to store. Each other visible file is an auxiliary file of one of them, or is reported."""

import os
import stat
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from .auxiliary import GDAL_SUFFIXES, WORLD_FILE_SUFFIXES, AuxiliaryPaths, find_auxiliary_paths
from .errors import IngestError
from .files import Version, read_version
from .formats import READERS
from .sidecar import is_unrelated_json
from .supervisor import Supervisor

LISTING_TIMEOUT_S = 20
TEMPORARY_SUFFIXES = (".part", ".partial", ".filepart", ".crdownload", ".tmp", ".temp", ".bak", "~", ".lock")
# Such a file is a version of another or describes one, so the sidecar of its stem is not its own.
DERIVED_SUFFIXES = (*TEMPORARY_SUFFIXES, ".prj", *WORLD_FILE_SUFFIXES, *GDAL_SUFFIXES)
COMPRESSION_SUFFIXES = (".zstd", ".zst", ".gz", ".bz2", ".xz", ".lz4", ".zip")


@dataclass
class Listing:
    supervisor: Supervisor
    versions: dict[Path, Version] = field(default_factory=dict)
    sidecar_owners: set[Path] = field(default_factory=set)
    """Those of `versions` that have a JSON sidecar."""
    skipped_paths: list[Path] = field(default_factory=list)
    errors: dict[Path, str] = field(default_factory=dict)
    resolved_directories: set[Path] = field(default_factory=set)
    """Links can form a cycle. Inodes would not do: Btrfs subvolumes share them over NFS."""

    def add_arguments(self, paths: Sequence[Path]) -> None:
        """A named file is stored whatever its suffix is, unless it is an auxiliary file of another."""
        file_paths = self._add_directories(paths)
        auxiliaries = self._find_auxiliaries(file_paths, lambda _: True)
        used_paths = {it for found in auxiliaries.values() for it in found.list_paths()}
        self._add_files({path: found for path, found in auxiliaries.items() if path not in used_paths})
        self.skipped_paths += {it for found in auxiliaries.values() for it in found.gdal_files} & set(file_paths)

    def _run_task(self, path: Path, task: Callable[[], object]) -> None:
        try:
            with self.supervisor.track_task(str(path), LISTING_TIMEOUT_S):
                task()
        except (IngestError, OSError, RuntimeError) as error:
            # Each volume's root has one, which only the superuser can read.
            if not (isinstance(error, PermissionError) and path.name == "lost+found"):
                self.errors[path] = str(error)

    def _add_directories(self, paths: Iterable[Path]) -> list[Path]:
        """Return those of `paths` that are no directories."""
        file_paths, pending_paths = list[Path](), list(paths)[::-1]
        named_paths = set(pending_paths)

        def add_path(path: Path) -> None:
            if not stat.S_ISDIR(path.stat().st_mode):
                file_paths.extend({path} & named_paths)
            elif (directory := path.resolve()) not in self.resolved_directories:
                self.resolved_directories.add(directory)
                pending_paths.extend(reversed(self._add_entries(path)))

        while pending_paths:
            self._run_task(path := pending_paths.pop(), partial(add_path, path))
        return file_paths

    def _add_entries(self, directory: Path) -> list[Path]:
        """Add the files of `directory`, and return its subdirectories."""
        with os.scandir(directory) as iterator:
            entries = {entry.name: entry for entry in iterator if not entry.name.startswith(".")}
        directories, paths = list[Path](), list[Path]()

        def add_entry(path: Path) -> None:
            (directories if entries[path.name].is_dir() else paths).append(path)

        for name in sorted(entries):
            if entries[name].is_symlink():
                self._run_task(path := directory / name, partial(add_entry, path))
            else:
                add_entry(directory / name)
        auxiliaries = self._find_auxiliaries(paths, {name.lower() for name in entries}.__contains__)
        selected = {path: found for path, found in auxiliaries.items() if path.suffix.lower() in READERS}
        # `scan.json` describes `scan.tif`, and so no `scan.dbf` beside it.
        claimed_paths = {it for found in selected.values() for it in found.list_paths()}

        def select_by_stem(path: Path, sidecar_path: Path) -> None:
            if not is_unrelated_json(sidecar_path):
                selected[path] = auxiliaries[path]

        for path, found in auxiliaries.items():
            if found.sidecar is None or path in selected:
                continue
            is_derived = path.stem in entries or path.name.lower().endswith(DERIVED_SUFFIXES)
            if found.sidecar.stem == path.name:
                selected[path] = found
            elif not (is_derived or found.sidecar in claimed_paths):
                self._run_task(path, partial(select_by_stem, path, found.sidecar))
        self._add_files(selected)
        used_paths = (it for found in selected.values() for it in (found.sidecar, found.prj, *found.world_files))
        used_names = {it.name.lower() for it in used_paths if it}
        for path in (it for it in auxiliaries if it not in selected and it.name.lower() not in used_names):
            if path.suffix.lower() in COMPRESSION_SUFFIXES and Path(path.stem).suffix.lower() in READERS:
                self.errors[path] = "it is compressed; decompress it, or give it a sidecar with a kind"
            else:
                self.skipped_paths.append(path)
        return directories

    def _find_auxiliaries(self, paths: Iterable[Path], has_name: Callable[[str], bool]) -> dict[Path, AuxiliaryPaths]:
        auxiliaries = {}

        def find_paths(path: Path) -> None:
            auxiliaries[path] = find_auxiliary_paths(path, has_name)

        for path in paths:
            self._run_task(path, partial(find_paths, path))
        return auxiliaries

    def _add_files(self, auxiliaries: dict[Path, AuxiliaryPaths]) -> None:
        def add_file(path: Path) -> None:
            self.versions[path] = read_version(path, auxiliaries[path])
            if auxiliaries[path].sidecar:
                self.sidecar_owners.add(path)

        for path in sorted(auxiliaries, key=str):
            self._run_task(path, partial(add_file, path))
