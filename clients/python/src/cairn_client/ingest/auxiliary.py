"""Finds the files that describe a file: its JSON sidecar, its .prj file, and those that GDAL reads beside a raster."""

import errno
import stat
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

CLOUD_SUFFIXES, RASTER_SUFFIXES = (".las", ".laz"), (".tif", ".tiff")
WORLD_FILE_SUFFIXES = (".tfw", ".tifw", ".tiffw", ".wld")
# GDAL appends these to a raster's name or stem. No observation has all of their content.
GDAL_SUFFIXES = (".aux.xml", ".aux", ".msk", ".tab", ".imd")


@dataclass(frozen=True)
class AuxiliaryPaths:
    sidecar: Path | None
    prj: Path | None
    world_files: tuple[Path, ...]
    gdal_files: tuple[Path, ...]

    def list_paths(self) -> list[Path]:
        return [it for it in (self.sidecar, self.prj, *self.world_files, *self.gdal_files) if it]

    def list_types(self) -> list[str]:
        """Leave out the sidecar."""
        paths = {".prj file": self.prj, "world file": self.world_files, "GDAL file such as .aux.xml": self.gdal_files}
        return [name for name, it in paths.items() if it]


def is_regular_file(path: Path) -> bool:
    """Raises `OSError` if that is unknown: an unreadable sidecar must not count as absent."""
    try:
        return stat.S_ISREG(path.stat().st_mode)
    except OSError as error:
        if error.errno == errno.ENAMETOOLONG or (error.errno == errno.ENOENT and not path.is_symlink()):
            return False
        raise


@lru_cache(maxsize=8)
def index_names(directory: Path, _cache_key: object) -> dict[str, str]:
    """Return the names in `directory` by their lower-case form."""
    try:
        return {name.lower(): name for name in sorted(path.name for path in directory.iterdir())}
    except PermissionError:
        return {}


def find_any_case(path: Path) -> tuple[Path, ...]:
    """A directory's timestamps are coarse, so its index also expires after a second."""
    status = path.parent.stat()
    names = index_names(path.parent, (status.st_ino, status.st_ctime_ns, int(time.monotonic())))
    name = names.get(path.name.lower())
    return (path.with_name(name),) if name and is_regular_file(path.with_name(name)) else ()


def find_auxiliary_paths(path: Path, has_name: Callable[[str], bool] = lambda _: True) -> AuxiliaryPaths:
    """`has_name` saves system calls: it returns False for a lower-case name that the directory lacks in any case."""

    def find_paths(base: Path, stems: Iterable[str], suffixes: Iterable[str]) -> tuple[Path, ...]:
        bases = dict.fromkeys((stem, suffix) for suffix in suffixes for stem in stems)
        # Some file systems ignore the case of names.
        names = (
            stem + ending
            for stem, suffix in bases
            if (name := (stem + suffix).lower()) != base.name.lower() and (base is not path or has_name(name))
            for ending in (suffix, suffix.upper())
        )
        paths = map(base.with_name, names)
        return tuple(filter(is_regular_file, paths))

    def find_gdal_paths(base: Path, stems: Iterable[str], suffixes: Iterable[str]) -> tuple[Path, ...]:
        """GDAL ignores the case of the stem too."""
        return tuple(
            it
            for suffix in suffixes
            for stem in stems
            if base is not path or has_name((stem + suffix).lower())
            for it in find_paths(base, [stem], [suffix]) or find_any_case(base.with_name(stem + suffix))
        )

    stems, suffix = [path.name, path.stem, path.stem.removesuffix(".copc")], path.suffix.lower()
    sidecars = find_paths(path, stems, [".json"])
    prj_files = find_paths(path, stems, [".prj"]) if suffix in (*CLOUD_SUFFIXES, *RASTER_SUFFIXES) else ()
    if prj_files and find_paths(path, [prj_files[0].stem], [".shp"]):
        # It is the shapefile's.
        prj_files = ()
    world_files = gdal_files = tuple[Path, ...]()
    if suffix in RASTER_SUFFIXES:
        # GDAL is given the target of a link.
        target = path.resolve() if path.is_symlink() else path
        world_files = find_gdal_paths(target, [target.stem], WORLD_FILE_SUFFIXES)
        gdal_files = find_gdal_paths(target, [target.name, target.stem], GDAL_SUFFIXES)
    return AuxiliaryPaths(next(iter(sidecars), None), next(iter(prj_files), None), world_files, gdal_files)
