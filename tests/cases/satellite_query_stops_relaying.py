"""Expected: a saved observation reaches every station within two cycles of a path with capacity.

Trigger: station-2 is reached only through a satellite, whose cache is full of copies that every station has. A client with a `read`
token repeats one query on the satellite every 30 s, as an open dashboard does, and fetches nothing. CONTROL=1 has no client."""

from custody_support import *

CYCLE_S, CYCLE_COUNT = 240, 8
stations = ["station-0", "station-1", "station-2"]
contacts = [("robot-0", "station-0", 2e7), ("station-0", "station-1", 2e7)]
for start_s in range(0, 40 * CYCLE_S, CYCLE_S):
    contacts += [
        ("satellite-0", "station-0", 4e6, start_s, start_s + 80),
        ("satellite-0", "station-2", 4e6, start_s + 120, start_s + 200),
    ]
with Fleet(
    get_base_port(10120),
    {"robot-0": 2e8, "satellite-0": 1.2e7, **dict.fromkeys(stations, 2e8)},
    contacts,
    speed=20,
    cycle_s=CYCLE_S,
) as fleet:
    put_hole = lambda index: fleet.put_observation("robot-0", 300000, lat=68.001 + index * 4e-4)
    first_ids = [put_hole(index) for index in range(45)]
    require_setup(
        fleet.wait_until(lambda: fleet.count_held("station-2", first_ids) == len(first_ids), 10 * CYCLE_S),
        "45 relayed observations",
    )
    fleet.sleep_for(CYCLE_S)

    def repeat_query():
        while fleet.is_running:
            fleet.query_area("satellite-0")
            fleet.sleep_for(30)

    if not IS_CONTROL:
        threading.Thread(target=repeat_query, daemon=True).start()
    # A few of these fit the space that evictions leave free.
    ids = [put_hole(index) for index in range(45, 57)]
    require_setup(fleet.wait_until_saved("robot-0"), "12 more saved observations")
    saved_s = fleet.get_time()
    fleet.wait_until(lambda: fleet.count_held("station-2", ids) == len(ids), CYCLE_COUNT * CYCLE_S)
    held_count, cycle_count = fleet.count_held("station-2", ids), (fleet.get_time() - saved_s) / CYCLE_S
    print(
        "the satellite holds",
        fleet.count_held("satellite-0", first_ids),
        "copies that every station has; warnings:",
        fleet.get_status("satellite-0")["warnings"],
    )
finish_case(
    held_count < len(ids),
    f"after {cycle_count:.1f} cycles, station-2 has {held_count} of {len(ids)} saved observations",
)
