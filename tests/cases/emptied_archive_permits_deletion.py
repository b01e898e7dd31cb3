"""Expected: an origin deletes only what two stations have on disk.

Trigger: station-0 has packed 10 observations and freed its local copies, and no other station has them.
Its archive is then emptied. After its status reports that, station-1 gets them from the origin and signs. The origin counts
both receipts, and evicts its copies. CONTROL=1 leaves the archive intact."""

from custody_support import *

stations = ["station-0", "station-1"]
contacts = [("robot-0", "station-0", 5e7), ("robot-0", "station-1", 5e7), ("station-0", "station-1", 5e7)]
with Fleet(get_base_port(19080), {"robot-0": 8e6, **dict.fromkeys(stations, 1e8)}, contacts, is_started=False) as fleet:
    archive_directory = f"{fleet.root}/archive"
    os.makedirs(f"{archive_directory}/packs")
    fleet.append_config(
        "station-0", f'\n[archive]\nlocation = "{archive_directory}"\npack_delay_s = 1\nlocal_share = 0.0\n'
    )
    fleet.block_link("robot-0", "station-1")
    for name in fleet.names:
        fleet.start_node(name)
    require_setup(
        fleet.wait_until(lambda: not any(fleet.get_status(name)["catching_up"] for name in stations), 600),
        "stations that have caught up",
    )
    close_link(fleet, *stations)
    ids = [fleet.put_observation("robot-0", 500_000, kind="terrain_scan", lat=66 + index * 0.01) for index in range(10)]
    require_setup(
        fleet.wait_until(lambda: fleet.count_held("station-0", ids) == 10, 300), "10 observations on station-0"
    )
    fleet.block_link("robot-0", "station-0")
    require_setup(
        fleet.wait_until(lambda: fleet.get_status("station-0")["archive"]["packed_count"] == 10, 600),
        "10 packed payloads",
    )
    require_setup(fleet.get_status("robot-0")["backlog"]["count"] == 10, "10 unsaved observations before the fault")
    if not IS_CONTROL:
        for name in os.listdir(archive_directory):
            shutil.rmtree(path) if os.path.isdir(path := f"{archive_directory}/{name}") else os.remove(path)
        fleet.count_held("station-0", ids)
        fleet.wait_until(lambda: fleet.get_status("station-0")["archive"]["error"], 300)
    print("archive.error:", fleet.get_status("station-0")["archive"]["error"])
    fleet.blocked.clear()
    fleet.wait_until_saved("robot-0", 900)
    states = {fleet.get_state("robot-0", observation_id) for observation_id in ids}
    fleet.block_link("robot-0")
    for index in range(20):
        fleet.put_observation("robot-0", 400_000, kind="terrain_scan", lat=67 + index * 0.01)
    holders = [list_holders(fleet, fleet.names, observation_id) for observation_id in ids]
    exposed_count = sum("robot-0" not in names and len(names) < 2 for names in holders)
finish_case(
    exposed_count,
    f"states at the origin: {states}; the origin deleted {exposed_count} of 10 observations that fewer than two stations hold",
)
