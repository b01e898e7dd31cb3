"""Expected: a repeated put, `repair --check` and the verification of a pack see damage that the page cache hides.

Trigger: a byte changes on the disk after its sync, while the cache keeps the right one. CONTROL=1 damages nothing.
"""

from disk_support import *

directory, robot, north, _ = create_station_fleet(get_base_port(25320))
data_disk = LoopDisk(directory).mount_as_data_directory(directory, "robot")
archive_disk = LoopDisk(directory).mount_at(f"{directory}/archive")
set_archive(north, archive_disk.mount_point, local_share=0.9)
payloads, captured_at = [os.urandom(100_000) for _ in range(2)], format_time(time.time())
north.start(), robot.start()
ids = [robot.put_observation(payload, captured_at=captured_at)[1]["id"] for payload in payloads]
require_setup(wait_until(lambda: north.get_status()["observation_count"] == 2, 30), "the payloads at the station")
require_setup(wait_until(lambda: north.get_status()["archive"]["oldest_check_age_s"], 30), "a verified pack")
time.sleep(2)


def damage_payload(disk, payload):
    for path in glob.glob(f"{disk.mount_point}/segments/*") + list_packs(disk.mount_point):
        subprocess.run(["cat", path], capture_output=True)
    if not IS_CONTROL:
        disk.invert_byte(payload)


damage_payload(archive_disk, payloads[0])
detections = {"verify": run_command("archive", "verify", *north.get_arguments()).returncode == 1}
north.stop()
damage_payload(data_disk, payloads[0])
detections["repeated put"] = robot.put_observation(payloads[0], captured_at=captured_at)[0] != 200
robot.stop(signal.SIGTERM)
damage_payload(data_disk, payloads[1])
detections["check"] = run_command("repair", "--check", robot.bundle).returncode == 1
finish_case(set(detections.values()) != {not IS_CONTROL}, f"whether each finds damage: {detections}")
