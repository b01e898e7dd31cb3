"""A file system on a loop device, whose disk a case can change beneath the page cache."""

import mmap

from storage_support import *

CLONE_NEWNS = 0x20000
# A node on a smaller disk checkpoints its log before that needs new blocks.
DISK_BYTES = 800 << 20
FORMAT_COMMANDS = {"ext4": "mkfs.ext4 -qb 4096 -E lazy_itable_init=0,lazy_journal_init=0", "btrfs": "mkfs.btrfs -q"}

require_setup(LIBC.unshare(CLONE_NEWNS) == 0, "a mount namespace (needs root)")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def run_tool(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


class LoopDisk:
    """The image is in a tmpfs of its own. `FILE_SYSTEM=btrfs` replaces ext4, and `MOUNT_OPTIONS` adds options."""

    def __init__(self, directory):
        self.pool_directory = tempfile.mkdtemp(dir=directory)
        self.image_path, self.mount_point = f"{self.pool_directory}/image", None
        self.mount_arguments = ["-o", "loop," + os.environ.get("MOUNT_OPTIONS", "rw"), self.image_path]
        run_tool("mount", "-t", "tmpfs", "-o", f"size={2 * DISK_BYTES}", "pool", self.pool_directory)
        atexit.register(unmount, self.pool_directory, MNT_DETACH)
        run_tool("truncate", "-s", str(DISK_BYTES), self.image_path)
        run_tool(*FORMAT_COMMANDS[os.environ.get("FILE_SYSTEM", "ext4")].split(), self.image_path)
        run_tool("fallocate", "-l", str(DISK_BYTES), self.image_path)

    def mount_as_data_directory(self, directory, name):
        self.mount_point = mount_data_directory(directory, name, *self.mount_arguments)
        return self

    def mount_at(self, path):
        os.mkdir(path)
        run_tool("mount", *self.mount_arguments, path)
        atexit.register(unmount, path, MNT_DETACH)
        self.mount_point = path
        return self

    def discard_free_blocks(self):
        run_tool("sync", "-f", self.mount_point)
        run_tool("fstrim", self.mount_point)

    def set_failing(self, is_failing):
        """While it fails, the disk refuses writes to discarded blocks, as an exhausted thin volume does."""
        pool = os.statvfs(self.pool_directory)
        size_bytes = (pool.f_blocks - pool.f_bfree) * pool.f_frsize if is_failing else 2 * DISK_BYTES
        run_tool("mount", "-o", f"remount,size={size_bytes}", self.pool_directory)

    def remount(self):
        """Empties the page cache, as a clean reboot does."""
        require_setup(wait_until(lambda: unmount(self.mount_point), 10), "an unmount")
        run_tool("mount", *self.mount_arguments, self.mount_point)

    def invert_byte(self, payload):
        """Inverts a byte in the middle of `payload` on the disk. A second call restores it."""
        marker = re.escape(payload[len(payload) // 2 :][:16])
        with open(self.image_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
            offsets = [match.end() for match in re.finditer(marker, image)]
            require_setup(offsets, "the payload on the disk")
            for offset in offsets:
                image[offset] ^= 0xFF
