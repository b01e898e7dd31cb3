"""Tells whether a file has changed, and whether its writers have finished."""

import fcntl
import os
import stat
import time
from pathlib import Path

from .auxiliary import AuxiliaryPaths, find_auxiliary_paths
from .errors import IngestError, PostponedError

# These refuse a lease whenever the server has delegated none.
NETWORK_FILE_SYSTEMS = ("nfs", "nfs4", "cifs", "smb3")
# This kernel's clock sets `st_ctime` on these.
LOCAL_FILE_SYSTEMS = ("ext2", "ext3", "ext4", "xfs", "btrfs", "f2fs", "zfs", "tmpfs", "overlay")
# These store neither inode numbers nor `st_ctime`, so the files of two memory cards can have one version.
CARD_FILE_SYSTEMS = ("msdos", "vfat", "exfat", "fuseblk")

Version = tuple[tuple[int, int, int, int], ...]


def read_version(path: Path, auxiliaries: AuxiliaryPaths | None = None) -> Version:
    """Return a value that changes with the file or its auxiliary files. No writer can set `st_ctime`."""
    statuses = [it.stat() for it in [path, *(auxiliaries or find_auxiliary_paths(path)).list_paths()]]
    if not stat.S_ISREG(statuses[0].st_mode):
        raise IngestError("it is not a regular file")
    return tuple((it.st_ino, it.st_size, it.st_mtime_ns, it.st_ctime_ns) for it in statuses)


def read_file_system_type(path: Path) -> str | None:
    device = path.stat().st_dev
    number = f" {os.major(device)}:{os.minor(device)} "
    mounts = Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()
    return next((line.partition(" - ")[2].split()[0] for line in mounts if number in line), None)


def has_writer(path: Path) -> bool:
    """Linux tells the file's owner and root that it is open for writing, by refusing a read lease.

    The process must ignore SIGIO, which it gets if a writer opens the file during the lease.
    """
    with path.open("rb") as file:
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        except BlockingIOError:
            return read_file_system_type(path) not in NETWORK_FILE_SYSTEMS
        except OSError:
            return False
    return False


def check_finished(path: Path, version: Version, unchanged_s: float, settling_time_s: float) -> None:
    """Raise `PostponedError` unless the file and its auxiliary files are closed, and have had `version` for a while.

    `unchanged_s` is how long this process has seen that version. `st_ctime` counts only on a local file system,
    because elsewhere another machine's clock has set it.
    """
    paths = [path, *find_auxiliary_paths(path).list_paths()]
    if unchanged_s < settling_time_s:
        age_s = time.time() - max(changed_at_ns for *_, changed_at_ns in version) / 1e9
        if age_s < settling_time_s or any(read_file_system_type(it) not in LOCAL_FILE_SYSTEMS for it in paths):
            raise PostponedError(f"it may have changed less than {settling_time_s:g} s ago")
    # Opening a file also makes a network file system refresh its cached attributes.
    if any(map(has_writer, paths)):
        raise PostponedError("a process has it open for writing")
    check_unchanged(path, version)


def check_unchanged(path: Path, version: Version) -> None:
    if read_version(path) != version:
        raise PostponedError("it changed while it was read")
