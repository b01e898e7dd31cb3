"""Expected: a location that has worked never prevents a start, and a server that is down is an outage.

Trigger: the archive directory is a network mount whose server does not answer, so that every system call on it blocks, as
on a hard NFS mount (the default). The script models it by a FUSE mount that never replies. The station is then started.
CONTROL=1 uses a mount whose server has disconnected, so that every call fails at once. Needs root and /dev/fuse."""

from storage_support import *

START_TIMEOUT_S = 150

directory, robot, north, south = create_station_fleet(get_base_port(19020))
os.mkdir(archive_directory := f"{directory}/archive")
set_archive(north, archive_directory)
for node in (north, south, robot):
    node.start()
ids = put_observations(robot, 5)
require_setup(wait_until(lambda: north.get_status()["archive"]["packed_count"] == 5, 60), "5 packed payloads")
north.stop(signal.SIGTERM)
fuse_device = open("/dev/fuse", "r+b", buffering=0)
options = f"fd={fuse_device.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
require_setup(
    LIBC.mount(b"silent-server", archive_directory.encode(), b"fuse", 0, options) == 0, "a FUSE mount (needs root)"
)
atexit.register(lambda: (fuse_device.close(), unmount(archive_directory, MNT_DETACH)))
if IS_CONTROL:
    fuse_device.close()
started_at_s = time.time()
is_started = start_with_prefix(north, [], START_TIMEOUT_S)
elapsed_s = time.time() - started_at_s
if is_started:
    print("archive error:", wait_until(lambda: north.get_status()["archive"]["error"], 60))
finish_case(not is_started, f"the station {'started' if is_started else 'has not started'} after {elapsed_s:.0f} s")
