"""Expected: a satellite keeps the copies for a running station that its plan reaches within a cycle.

Trigger: the plan has a gap of GAP_CYCLES (10) between satellite-0's passes over station-1, which has no other link and misses no pass.
Late in the gap, robot-1 declares an intent for more than satellite-0 holds. CONTROL=1 uses a gap of 7 cycles."""

from custody_support import *

CYCLE_S, NEW_COUNT = 120, 10
GAP_CYCLES = 7 if IS_CONTROL else int(os.environ.get("GAP_CYCLES", 10))
GAP_START_S = 600
PASS_AT_S = GAP_START_S + GAP_CYCLES * CYCLE_S
contacts = [("robot-0", "station-0", 2e7), ("station-0", "station-1", 2e7, 0, 400)]
contacts += [
    ("satellite-0", "station-1", 4e6, start_s, start_s + 90)
    for start_s in (GAP_START_S - 90, PASS_AT_S, PASS_AT_S + GAP_CYCLES * CYCLE_S)
]
for start_s in range(0, 40 * CYCLE_S, CYCLE_S):
    contacts += [
        ("satellite-0", "station-0", 4e6, start_s, start_s + 60),
        ("satellite-0", "robot-1", 2e5, start_s + 70, start_s + 110),
    ]
quotas = {"robot-0": 1e8, "robot-1": 1e8, "satellite-0": 4e6, "station-0": 2e8, "station-1": 2e8}
with Fleet(get_base_port(21640), quotas, contacts, speed=20, cycle_s=CYCLE_S) as fleet:
    old_ids = [
        fleet.put_observation("robot-0", 200_000, kind="terrain_scan", lat=68.002 + index * 6e-4) for index in range(40)
    ]
    require_setup(
        fleet.wait_until(lambda: fleet.count_held("station-1", old_ids) == 40, 400), "old observations at both stations"
    )
    fleet.sleep_for(GAP_START_S + 10 - fleet.get_time())
    ids = [
        fleet.put_observation("robot-0", 200_000, kind="terrain_scan", lat=60 + index * 0.01)
        for index in range(NEW_COUNT)
    ]
    count_carried = lambda: sum(fleet.get_state("satellite-0", it) not in (404, "pending", "remote") for it in ids)
    fleet.sleep_for(PASS_AT_S - 2 * CYCLE_S - 20 - fleet.get_time())
    print("before the intent:", fleet.count_held("satellite-0", ids), fleet.get_status("satellite-0")["storage"])
    require_setup(fleet.declare_intent("robot-1", notice_s=300) in (200, 201), "an intent")
    fleet.sleep_for(PASS_AT_S - 10 - fleet.get_time())
    print("before the pass:", fleet.count_held("satellite-0", ids), fleet.get_status("satellite-0")["storage"])
    fleet.block_link("satellite-0", "station-0")
    fleet.sleep_for(PASS_AT_S + 100 - fleet.get_time())
    held_count = fleet.count_held("station-1", ids)
    require_setup(fleet.get_status("station-1")["last_contact_at"] > format_time(PASS_AT_S), "a pass over station-1")
finish_case(held_count < NEW_COUNT, f"station-1 holds {held_count} of {NEW_COUNT} after its pass")
