"""Expected: a server that is down is an outage, which the status reports and `declare-lost --force` can end.

Trigger: while an idle station runs, the server of its archive mount stops answering, so that every system call on it blocks,
as on a hard NFS mount. The script models it by a FUSE mount that never replies. It waits 100 s for `archive.error`, and then
sends SIGTERM. CONTROL=1 uses a mount whose server has disconnected, so that every call fails at once. Needs root and /dev/fuse."""

from storage_support import *

directory, robot, north, south = create_station_fleet(get_base_port(19025))
os.mkdir(archive_directory := f"{directory}/archive")
set_archive(north, archive_directory)
for node in (north, south, robot):
    node.start()
put_observations(robot, 5)
require_setup(wait_until(lambda: north.get_status()["archive"]["packed_count"] == 5, 60), "5 packed payloads")
time.sleep(5)
fuse_device = open("/dev/fuse", "r+b", buffering=0)
options = f"fd={fuse_device.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
require_setup(
    LIBC.mount(b"silent-server", archive_directory.encode(), b"fuse", 0, options) == 0, "a FUSE mount (needs root)"
)
atexit.register(lambda: (fuse_device.close(), unmount(archive_directory, MNT_DETACH)))
if IS_CONTROL:
    fuse_device.close()
error = wait_until(lambda: north.get_status()["archive"]["error"], 100)
declaration = run_command("archive", "declare-lost", "--force", *north.get_arguments(), timeout=60)
print(f"declare-lost --force: {declaration.returncode} {(declaration.stdout + declaration.stderr).strip()!r}")
north.process.send_signal(signal.SIGTERM)
has_stopped = wait_until(lambda: north.process.poll() is not None, 60)
finish_case(
    not error or not has_stopped,
    f"archive.error within 100 s: {error!r}; stopped within 60 s of SIGTERM: {has_stopped}",
)
