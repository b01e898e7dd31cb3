"""Expected: after a failed sync and a restart, a robot acknowledges and a station holds only what is on its disk.

Trigger: the disk refuses new blocks while payloads arrive. The node stops, the disk recovers, and the node starts without
a reboot, so the refused bytes are still cached. CONTROL=1 remounts before that start.
"""

from disk_support import *

directory, robot, north, _ = create_station_fleet(get_base_port(25300), 10**11, 10**11)
payloads, captured_at = [os.urandom(500_000) for _ in range(6)], format_time(time.time())
false_alarms = []


def put_payloads():
    return [robot.put_observation(payload, captured_at=captured_at) for payload in payloads]


def store_across_failure(name, node, store_payloads, is_successful):
    """Returns the second result of `store_payloads`, with the node stopped."""
    disk = LoopDisk(directory).mount_as_data_directory(directory, name)
    node.start()
    disk.discard_free_blocks()
    disk.set_failing(True)
    require_setup(not is_successful(store_payloads()), f"the writes of {name} to fail")
    node.stop(signal.SIGTERM)
    disk.set_failing(False)
    if IS_CONTROL:
        disk.remount()
    node.start()
    require_setup(is_successful(result := store_payloads()), f"the repeated writes of {name} to succeed: {result}")
    false_alarms.extend(warning for warning in node.get_status()["warnings"] if "damaged" in warning)
    node.stop(signal.SIGTERM)
    disk.remount()
    return result


def import_payloads():
    return run_command("import", robot.bundle, *north.get_arguments())


responses = store_across_failure("robot", robot, put_payloads, lambda it: all(status < 300 for status, _ in it))
ids = [body["id"] for _, body in responses]
robot_statuses = count_payload_statuses(robot.start(), ids)
put_payloads()
robot.stop(signal.SIGTERM)
store_across_failure(
    "north", north, import_payloads, lambda result: sum(map(int, re.findall(r"\d+", result.stdout))) == 6
)
statuses = [robot_statuses, count_payload_statuses(north.start(), ids)]
north.stop()
print("warnings of damage:", false_alarms)
finish_case(
    statuses != [{200: 6}] * 2 or false_alarms,
    f"acknowledged payloads after a reboot, at the robot and the station: {statuses}",
)
