"""Expected: a node in service keeps its links when a manifest that never was in force turns up.

Trigger: robot-0 is enrolled, and has yet to be deployed. robot-1 is enrolled and never published, and the bundle of robot-0 is then copied to that robot.
The operator's directory is restored from a backup and pulled, as documented. robot-2 is enrolled (with the index of robot-1), published, and saves an
observation. robot-0 then starts. robot-1 never runs. robot-2 must still save. CONTROL=1 copies the bundle before robot-1 is enrolled."""

from custody_support import *

stations = ["station-0", "station-1"]
contacts = [tuple(stations), *((f"robot-{index}", "station-0") for index in range(3))]
with Fleet(
    get_base_port(10400), dict.fromkeys([*stations, "robot-0"], 2e8), contacts, speed=10, cycle_s=120, is_started=False
) as fleet:
    for name in stations:
        fleet.start_node(name)
    if IS_CONTROL:
        fleet.install_bundle("robot-0")
    shutil.copytree(f"{fleet.root}/fleet", f"{fleet.root}/backup")
    fleet.enrol_node("robot-1", 2e8)
    fleet.sign_plan()
    fleet.install_bundle("robot-0")
    # A manifest number is a time in seconds.
    time.sleep(14)
    shutil.rmtree(f"{fleet.root}/fleet")
    shutil.copytree(f"{fleet.root}/backup", f"{fleet.root}/fleet")
    fleet.run_cairn("fleet", "pull", *fleet.get_connection_arguments("station-0"))
    fleet.enrol_node("robot-2", 2e8)
    fleet.contacts = [contact for contact in fleet.contacts if contact[0] != "robot-1"]
    fleet.sign_plan()
    fleet.publish_manifest("station-0")
    require_setup(fleet.start_node("robot-2"), "robot-2 to start")
    first_id = fleet.put_observation("robot-2")
    require_setup(fleet.wait_until_saved("robot-2"), "a saved observation of robot-2")
    require_setup(fleet.start_node("robot-0"), "robot-0 to start")
    fleet.sleep_for(120)
    observation_id = fleet.put_observation("robot-2")
    is_saved = fleet.wait_until_saved("robot-2", 360)
    for name in ("robot-2", "robot-0", "station-0"):
        if name in fleet.processes:
            status = fleet.get_status(name)
            print(name, "links", status["open_links"], "warnings", status["warnings"])
    holders = list_holders(fleet, stations, observation_id)
    is_listed = first_id in list_ids(fleet.query_area("station-0"))
finish_case(
    not is_saved, f"saved on robot-2: {bool(is_saved)}; held by {holders}; its first observation is listed: {is_listed}"
)
