"""Expected: a robot's observation is saved once two stations have it, also after a manifest from an old backup.

Trigger: the key of station-2 is replaced while robot-0 is between passes. The operator's directory is restored from a backup, in which the address of
robot-1 is changed, and its bundle spreads its manifest. robot-0 then captures, and has a link to station-0 for five cycles.
station-0 and station-1 have their original keys. CONTROL=1 does not restore the backup."""

from custody_support import *

CYCLE_S = 120
stations = ["station-0", "station-1", "station-2"]
contacts = [
    ("robot-0", "station-0"),
    ("station-0", "station-1"),
    ("station-0", "station-2"),
    ("station-1", "station-2"),
    ("robot-1", "station-0"),
]
with Fleet(
    get_base_port(10400),
    dict.fromkeys(["robot-0", *stations, "robot-1"], 2e8),
    contacts,
    speed=10,
    cycle_s=CYCLE_S,
    is_started=False,
) as fleet:
    for name in ("robot-0", *stations):
        fleet.start_node(name)
    fleet.put_observation("robot-0")
    require_setup(fleet.wait_until_saved("robot-0"), "a saved observation")
    shutil.copytree(f"{fleet.root}/fleet", f"{fleet.root}/backup")
    close_link(fleet, "robot-0", "station-0")
    fleet.stop_node("station-2", signal.SIGTERM)
    replace_key(fleet, "station-2", "station-0")
    fleet.start_node("station-2")
    require_setup(
        fleet.wait_until(lambda: not fleet.get_status("station-2")["catching_up"], 600), "station-2 to catch up"
    )
    fleet.sleep_for(30)
    if not IS_CONTROL:
        shutil.rmtree(f"{fleet.root}/fleet")
        shutil.copytree(f"{fleet.root}/backup", f"{fleet.root}/fleet")
    previous_number = fleet.get_status("station-0")["manifest_number"]
    # A manifest's number is the time in seconds, or higher after quick changes. The backup's must exceed it.
    time.sleep(max(previous_number + 1.5 - time.time(), 0))
    fleet.run_cairn("fleet", "set-address", "robot-1", "127.0.0.1:1")
    require_setup(fleet.start_node("robot-1"), "robot-1 to start")
    require_setup(
        fleet.wait_until(lambda: fleet.get_status("station-0")["manifest_number"] > previous_number, 600),
        "the second manifest on station-0",
    )
    observation_id = fleet.put_observation("robot-0")
    open_link(fleet, "robot-0", "station-0")
    is_saved = fleet.wait_until_saved("robot-0", 5 * CYCLE_S)
    holders = list_holders(fleet, stations, observation_id)
    warnings = fleet.get_status("robot-0")["warnings"]
finish_case(not is_saved, f"saved on robot-0: {bool(is_saved)}; held by {holders}; warnings of robot-0: {warnings}")
