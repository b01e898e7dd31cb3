"""Expected: a retraction that a station has accepted reaches every robot, also if a page of members clashes.

Trigger: as old_backup_undoes_retraction.py, but the lost directory and the restored one each enrol a spare robot, under one index.
Neither spare runs. CONTROL=1 enrols a spare only in the restored directory."""

from custody_support import *

CYCLE_S = 120
stations = ["station-0", "station-1"]
contacts = [("robot-0", "station-0"), ("station-0", "station-1"), ("robot-1", "station-0")]
with Fleet(
    get_base_port(10400),
    dict.fromkeys(["robot-0", "robot-1", *stations], 2e8),
    contacts,
    speed=20,
    cycle_s=CYCLE_S,
    is_started=False,
) as fleet:

    def add_spare_robot(name):
        fleet.write_file("nodes.csv", f"node,role,storage_bytes\n{name},robot,200000000\n")
        fleet.run_cairn("fleet", "add", "--from", "nodes.csv")

    for name in ("robot-0", *stations):
        fleet.start_node(name)
    false_id, other_id = (fleet.put_observation("robot-0", kind="passability_note", lat=lat) for lat in (68.01, 68.02))
    require_setup(fleet.wait_until_saved("robot-0"), "two saved observations")
    shutil.copytree(f"{fleet.root}/fleet", f"{fleet.root}/backup")
    close_link(fleet, "robot-0", "station-0")
    fleet.run_cairn("fleet", "retract", false_id)
    if not IS_CONTROL:
        add_spare_robot("robot-8")
    fleet.publish_manifest("station-0")
    time.sleep(6)
    shutil.rmtree(f"{fleet.root}/fleet")
    shutil.copytree(f"{fleet.root}/backup", f"{fleet.root}/fleet")
    add_spare_robot("robot-9")
    fleet.run_cairn("fleet", "retract", other_id)
    require_setup(fleet.start_node("robot-1"), "robot-1 to start")
    is_spread = fleet.wait_until(lambda: other_id not in list_ids(fleet.query_area("station-0")), 600)
    require_setup(is_spread, "the second manifest at station-0")
    open_link(fleet, "robot-0", "station-0")
    fleet.wait_until(lambda: false_id not in list_ids(fleet.query_area("robot-0")), 5 * CYCLE_S)
    listing_names = [name for name in fleet.names if false_id in list_ids(fleet.query_area(name))]
    print({name: fleet.get_status(name)["warnings"] for name in ("robot-0", "station-0")})
finish_case(listing_names, f"nodes that list the retracted note: {listing_names}")
