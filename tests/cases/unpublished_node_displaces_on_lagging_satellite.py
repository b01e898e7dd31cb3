"""Expected: an enrolment that was never published takes no index from a robot in service.

Trigger: `spare` is enrolled in a directory that is then lost, and `scout` gets its index from the backup. `relay` is off when that is
published, and meets `spare` as its first peer after the start. It is the only peer of `scout`. CONTROL=1 lets `relay` meet the station first.
"""

from operator_support import *

with Deployment(int(os.environ.get("BASE_PORT", 10320))) as fleet:
    for name, role in [("north", "station"), ("relay", "satellite")]:
        fleet.enrol_node(name, role)
        fleet.install_bundle(name)
    shutil.copytree(f"{fleet.root}/fleet", f"{fleet.root}/backup")
    fleet.enrol_node("spare", "robot")
    fleet.install_bundle("spare")
    shutil.rmtree(f"{fleet.root}/fleet")
    os.rename(f"{fleet.root}/backup", f"{fleet.root}/fleet")
    # A manifest's number is the time in seconds, or higher after quick changes. The backup's must exceed it.
    time.sleep(6)
    fleet.enrol_node("scout", "robot")
    require_setup(fleet.start_node("north"), "north to start")
    fleet.publish_directory("north")
    number = fleet.get_status("north")["manifest_number"]
    if not IS_CONTROL:
        fleet.stop_node("north", signal.SIGTERM)
    require_setup(fleet.start_node("relay"), "relay to start")
    if IS_CONTROL:
        require_setup(wait_until(lambda: fleet.get_status("relay")["manifest_number"] == number, 60), "the manifest")
    require_setup(fleet.start_node("spare"), "spare to start")
    wait_until(lambda: "spare" in fleet.get_status("relay")["open_links"], 20)
    fleet.stop_node("spare")
    if not IS_CONTROL:
        require_setup(fleet.start_node("north"), "north to restart")
    require_setup(wait_until(lambda: fleet.get_status("relay")["manifest_number"] == number, 60), "the manifest")
    fleet.stop_node("north", signal.SIGTERM)
    require_setup(fleet.start_node("scout"), "scout to start")
    ids = [fleet.put_observation("scout")]
    is_held = wait_until(lambda: fleet.count_held("relay", ids), 40)
    warnings = fleet.get_status("scout")["warnings"]
finish_case(not is_held, f"relay {'holds' if is_held else 'lacks'} the put of scout, which warns {warnings}")
