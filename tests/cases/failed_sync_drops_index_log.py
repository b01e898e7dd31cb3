"""Expected: an intent that is acknowledged after a failed sync of the index's log survives a kill and a reboot.

Trigger: the disk refuses the log's new blocks, and recovers. In one run, those blocks have earlier unsynced commits, and
the station goes on. In the other, it is killed and started with the failed commit in the page cache. CONTROL=1 has no failure.
"""

from disk_support import *

directory, robot, north, south = create_station_fleet(get_base_port(25310), 10**11)
# Each copy of the robot has further observations, so importing it makes unsynced commits.
robot_copies = [f"{directory}/robot-copy-{index}" for index in range(16)]
for robot_copy in robot_copies:
    put_observations(robot.start(), 2, 1000)
    robot.stop(signal.SIGTERM)
    run_tool("cp", "-a", "--sparse=always", robot.bundle, robot_copy)


def send_intent(station, name):
    """Its outline is long, so that each commit adds several blocks to the log."""
    points = [[-150 + index / 1e5, 68 + random.random() / 1e4] for index in range(900)]
    geometry = {"type": "Polygon", "coordinates": [[*points, [-149.99, 68.01], [-150, 68.01], points[0]]]}
    intent = {"geometry": geometry, "expected_at": format_time(time.time() + 3600)}
    return station.send_request("PUT", f"/v1/intents/{name}", intent)[0]


def keeps_intent(name, station, is_killed):
    disk = LoopDisk(directory).mount_as_data_directory(directory, name)
    station.start()
    time.sleep(1)
    expected_names = {"acknowledged"}
    # The file system may have reserved some blocks for the log, which are not discarded. So an attempt can succeed.
    for index, robot_copy in enumerate(robot_copies):
        disk.set_failing(False)
        disk.discard_free_blocks()
        if not is_killed:
            require_setup(run_command("import", robot_copy, *station.get_arguments()).returncode == 0, "an import")
        disk.set_failing(not IS_CONTROL)
        if IS_CONTROL or (status := send_intent(station, f"early-{index}")) >= 500:
            break
        require_setup(status == 200 and robot_copy != robot_copies[-1], "a commit to fail")
        expected_names.add(f"early-{index}")
    if is_killed:
        station.stop()
    disk.set_failing(False)
    if is_killed:
        station.start()
    require_setup(wait_until(lambda: send_intent(station, "acknowledged") == 200, 10), "a later commit to succeed")
    station.stop()
    disk.remount()
    intents = station.start().send_request("GET", "/v1/intents")[1]
    station.stop()
    return expected_names <= {intent["name"] for intent in intents["intents"]}


results = {"running": keeps_intent("north", north, False), "killed": keeps_intent("south", south, True)}
finish_case(not all(results.values()), f"whether the acknowledged intent survives: {results}")
