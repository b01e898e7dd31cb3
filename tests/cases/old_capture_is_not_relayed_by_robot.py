"""Expected: a saved observation reaches each station within two cycles of its earliest possible arrival, also over robots.

Trigger: robot-0 uploads five observations that were captured 30 cycles ago (50 hours at the default cycle), and five new ones.
station-0 and station-1 save them. robot-1 alternates between station-0 and station-2, which has no other link.
CONTROL=1 dates the old ones 20 cycles back."""

from custody_support import *

CYCLE_S, stations = 120, ["station-0", "station-1", "station-2"]
contacts = [("robot-0", "station-0"), ("station-0", "station-1")]
for index in range(60):
    contacts += [
        ("robot-1", "station-0", 2e6, index * CYCLE_S, index * CYCLE_S + 45),
        ("robot-1", "station-2", 2e6, index * CYCLE_S + 60, index * CYCLE_S + 105),
    ]
with Fleet(
    get_base_port(31080), dict.fromkeys(["robot-0", "robot-1", *stations], 2e8), contacts, speed=20, cycle_s=CYCLE_S
) as fleet:
    fleet.sleep_for(2 * CYCLE_S)
    age_s = (20 if IS_CONTROL else 30) * CYCLE_S
    old_ids = [
        fleet.put_observation("robot-0", 50_000, fleet.get_time() - age_s, lat=68.005 + 0.002 * index)
        for index in range(5)
    ]
    new_ids = [fleet.put_observation("robot-0", 50_000, lat=68.02 + 0.002 * index) for index in range(5)]
    require_setup(fleet.wait_until_saved("robot-0"), "saved observations")
    saved_s = fleet.get_time()
    require_setup(
        fleet.wait_until(lambda: fleet.count_held("station-2", new_ids) == 5, 4 * CYCLE_S),
        "the new observations on station-2",
    )
    print(f"the new ones arrived after {(fleet.get_time() - saved_s) / CYCLE_S:.1f} cycles")
    fleet.wait_until(lambda: fleet.count_held("station-2", old_ids) == 5, 10 * CYCLE_S)
    held_count, status = fleet.count_held("station-2", old_ids), fleet.get_status("station-2")
    print(
        "robot-1 holds",
        fleet.count_held("robot-1", old_ids),
        "old ones; station-2:",
        {key: status[key] for key in ("catching_up", "missing_count", "warnings")},
    )
    cycle_count = (fleet.get_time() - saved_s) / CYCLE_S
finish_case(
    held_count < 5, f"station-2 holds {held_count} of 5 old captures {cycle_count:.1f} cycles after they were saved"
)
