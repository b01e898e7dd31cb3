"""Finds files, and tells whether their writers have finished."""

import fcntl
import os
import stat
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from .errors import IngestError, PostponedError
from .formats import is_ingestible
from .sidecar import list_sidecar_paths

# These refuse a lease whenever the server has delegated none.
NETWORK_FILE_SYSTEMS = ("nfs", "nfs4", "cifs", "smb3")

Version = tuple[tuple[int, int, int, int], ...]


def iter_files(paths: Sequence[Path], errors: list[OSError]) -> Iterator[Path]:
    """Yield each of `paths` that is no directory, and the ingestible files under the others, except hidden ones."""
    sidecar_paths = {sidecar_path for path in paths if path.name for sidecar_path in list_sidecar_paths(path)}
    for path in paths:
        if not path.is_dir() and path not in sidecar_paths:
            yield path
        for directory, directory_names, names in os.walk(path, onerror=errors.append) if path.is_dir() else ():
            directory_names[:] = sorted(name for name in directory_names if not name.startswith("."))
            yield from filter(is_ingestible, (Path(directory, it) for it in sorted(names) if not it.startswith(".")))


def read_version(path: Path) -> Version:
    """Return a value that changes with the file or its sidecars. A writer can set `st_mtime`, but not `st_ctime`."""
    statuses = [it.stat() for it in [path, *list_sidecar_paths(path)]]
    if not stat.S_ISREG(statuses[0].st_mode):
        raise IngestError("it is not a regular file")
    return tuple((it.st_ino, it.st_size, it.st_mtime_ns, it.st_ctime_ns) for it in statuses)


def is_on_network(device: int) -> bool:
    number = f"{os.major(device)}:{os.minor(device)}"
    mounts = (line.split() for line in Path("/proc/self/mountinfo").read_text(errors="replace").splitlines())
    return any(it[2] == number and it[it.index("-") + 1] in NETWORK_FILE_SYSTEMS for it in mounts)


def has_writer(path: Path) -> bool:
    """Linux tells the file's owner and root that it is open for writing, by refusing a read lease.

    The process must ignore SIGIO, which it gets if a writer opens the file during the lease.
    """
    with path.open("rb") as file:
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except BlockingIOError:
            return not is_on_network(os.fstat(file.fileno()).st_dev)
        except OSError:
            return False
    return False


def check_finished(path: Path, version: Version, unchanged_s: float, settling_time_s: float) -> None:
    """Raise `PostponedError` unless the file is closed, and it and its sidecars have not changed for a while."""
    age_s = time.time() - max(changed_at_ns for *_, changed_at_ns in version) / 1e9
    if max(age_s, unchanged_s) < settling_time_s:
        raise PostponedError(f"it changed less than {settling_time_s:g} s ago")
    if any(map(has_writer, [path, *list_sidecar_paths(path)])):
        raise PostponedError("a process has it open for writing")


def check_unchanged(path: Path, version: Version) -> None:
    if read_version(path) != version:
        raise PostponedError("it changed while it was read")
