"""Expected: no station lists its archive as whole while a station that may be on an old disk has yet to look for newer packs.

Trigger: both stations are rolled back to snapshots that lack 10 saved observations, which are in station-0's packs, and the archive is unmounted.
FAULT=rollback leaves it mounted. CONTROL=1 runs `cairn repair` after the rollback."""

from tiered_support import *

stations = ["station-0", "station-1"]
with Fleet(
    get_base_port(10720),
    dict.fromkeys(["robot-0", *stations], 1e8),
    [("robot-0", "station-0"), tuple(stations)],
    cycle_s=6000,
    is_started=False,
) as fleet:
    directory = add_archive(fleet, "station-0")
    start_fleet(fleet)
    fleet.put_observation("robot-0")
    wait_until_packed(fleet, "station-0", 1)
    for name in stations:
        fleet.save_snapshot(name)
    ids = {fleet.put_observation("robot-0", 50_000) for _ in range(10)}
    require_setup(fleet.wait_until_saved("robot-0"), "10 saved observations")
    wait_until_packed(fleet, "station-0", 11)
    for name in fleet.names:
        fleet.stop_node(name)
    if os.environ.get("FAULT") != "rollback":
        os.rename(directory, f"{fleet.root}/unmounted")
    for name in reversed(stations):
        fleet.restore_snapshot(name)
        if IS_CONTROL:
            fleet.run_cairn("repair", fleet.get_bundle(name), is_checked=False)
        require_setup(fleet.start_node(name), f"{name} to start")
    counts, end_s = [], fleet.get_time() + 150
    while fleet.get_time() < end_s:
        for name in stations:
            status, page = fleet.send_request(name, "GET", "/v1/observations")
            counts.append(
                (name, len(ids & {entry["id"] for entry in page["features"]}), page["missing_count"])
                if status == 200
                else status
            )
        time.sleep(0.02)
finish_case(
    any(isinstance(count, tuple) and count[1] + count[2] < 10 for count in counts),
    f"listings as (station, of the 10, missing_count) or status: {[(count, counts.count(count)) for count in dict.fromkeys(counts)]}",
)
