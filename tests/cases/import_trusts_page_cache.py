"""Expected: after `cairn import` has exited with 0, the station's disks have every payload of the source.

Trigger: the station already lists the payloads, one on its disk and one only in a pack. A byte of each changes on the disk,
while the page cache keeps the right one. CONTROL=1 damages nothing.
"""

from disk_support import *

directory, robot, north, south = create_station_fleet(get_base_port(25340))
payload = os.urandom(100_000)
observation_id = robot.start().put_observation(payload)[1]["id"]
robot.stop(signal.SIGTERM)


def import_payload(station):
    result = run_command("import", robot.bundle, *station.get_arguments())
    print(result.stdout + result.stderr, end="")
    return result.returncode == 0


def repeat_import(station, disk, packed_count):
    """Returns whether the import succeeds, and the statuses of a download after a reboot."""
    require_setup(import_payload(station.start()), "the first import")
    get_packed_count = lambda: station.get_status().get("archive", {}).get("packed_count", 0)
    require_setup(wait_until(lambda: get_packed_count() == packed_count, 30), f"packed_count {packed_count}")
    require_setup(count_payload_statuses(station, [observation_id]) == {200: 1}, "a download to fill the cache")
    if not IS_CONTROL:
        disk.invert_byte(payload)
    is_successful = import_payload(station)
    station.stop(signal.SIGTERM)
    disk.remount()
    statuses = count_payload_statuses(station.start(), [observation_id])
    station.stop()
    return is_successful, statuses


data_disk = LoopDisk(directory).mount_as_data_directory(directory, "north")
archive_disk = LoopDisk(directory).mount_at(f"{directory}/archive")
set_archive(south, archive_disk.mount_point)
results = {"local": repeat_import(north, data_disk, 0), "packed": repeat_import(south, archive_disk, 1)}
finish_case(
    any(result != (True, {200: 1}) for result in results.values()),
    f"whether the import succeeds, and the download after a reboot: {results}",
)
