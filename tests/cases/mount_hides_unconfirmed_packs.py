"""Expected: a station that has written packs into the empty mount point of its archive loses nothing to the mount.

Trigger: the station has a new disk and bundle, and sees the unmounted directory through a bind mount, as in a container.
It packs the only copies of 5 observations. The volume is mounted while it is stopped. CONTROL=1 mounts it before the start.
"""

from disk_support import *

directory, robot, north, _ = create_station_fleet(get_base_port(25330))
volume, host_directory, location = (f"{directory}/{name}" for name in ("volume", "host", "archive"))
set_archive(north, location)
for path in (f"{volume}/packs", host_directory, location):
    os.makedirs(path)


def show_in_container(source_directory):
    unmount(location)
    bind_mount(source_directory, location)


def pack_observations(count):
    """Returns their ids, with both nodes stopped."""
    north.start(), robot.start()
    ids, pack_count = put_observations(robot, count), len(list_packs(location))
    require_setup(wait_until(lambda: count_payload_statuses(north, ids) == {200: count}, 30), "the payloads at north")
    require_setup(wait_until(lambda: len(list_packs(location)) > pack_count or pack_count, 30), "a pack")
    time.sleep(3)
    print({key: north.get_status()["archive"].get(key) for key in ("packed_count", "needs_confirmation")})
    robot.stop(), north.stop(signal.SIGTERM)
    return ids


atexit.register(unmount, location, MNT_DETACH)
show_in_container(volume)
ids = [observation_id for _ in range(3) for observation_id in pack_observations(1)]
wipe_disk(directory, north), wipe_disk(directory, robot)
os.remove(f"{north.bundle}/archive.json")
show_in_container(volume if IS_CONTROL else host_directory)
ids += pack_observations(5)
show_in_container(volume)
north.start()


def is_recovered():
    archive = north.get_status()["archive"]
    is_settled = archive["packed_count"] == 8 and archive["pending_check_count"] == 0
    return is_settled and count_payload_statuses(north, ids) == {200: 8}


has_recovered, statuses = wait_until(is_recovered, 15), count_payload_statuses(north, ids)
north.stop()
finish_case(not has_recovered, f"8 payloads, of which 3 were on the volume: {statuses}")
