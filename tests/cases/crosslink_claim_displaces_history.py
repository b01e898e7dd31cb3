"""Expected: a declared valley's history reaches the robot after its demand's round trip to a station.

The fleet has three thaw holes that are older than the retention. In each cycle, satellite-0 meets the station, then
satellite-1 over a crosslink, and then robot-1, which has declared the valley. satellite-1 meets the station after
satellite-0. No node or link fails, and all clocks are right. The robot's check must pass within CYCLE_COUNT cycles.

Cause: `should_replace_claim` (headers/claims.rs) prefers the later `through`. A claim that has crossed a crosslink has no
history tiles (`restrict_history`), so it replaces the station's claim that had them, before each pass of the robot.
With CONTROL=1, the plan has no crosslink.
"""

from answers_support import *

CYCLE_S, CYCLE_COUNT, START_S = 300, 6, 300
quotas = dict.fromkeys(["robot-0", "robot-1", "satellite-0", "satellite-1", "station-0", "station-1"], 1e9)
contacts = [("robot-0", "station-0"), ("station-0", "station-1")]
for start_s in range(START_S, START_S + (CYCLE_COUNT + 20) * CYCLE_S, CYCLE_S):
    contacts += [
        ("satellite-0", "station-0", 2e6, start_s, start_s + 90),
        ("satellite-1", "station-1", 2e6, start_s + 90, start_s + 170),
        ("satellite-0", "robot-1", 2e6, start_s + 230, start_s + 295),
    ]
    contacts += [] if IS_CONTROL else [("satellite-0", "satellite-1", 2e6, start_s + 170, start_s + 225)]
with Fleet(get_base_port(16000), quotas, contacts, speed=20, cycle_s=CYCLE_S) as fleet:
    ids = {fleet.put_observation("robot-0", time_s=-9 * DAY_S, lat=68.005 + 0.002 * index) for index in range(3)}
    require_setup(fleet.wait_until_saved("robot-0", 250), "3 saved observations")
    require_setup(
        fleet.send_request("robot-1", "PUT", "/v1/position", {"lat": 68.1, "lon": -150.0})[0] == 204, "a position"
    )
    require_setup(fleet.declare_intent("robot-1", notice_s=4000) == 200, "an intent")
    results = []
    for index in range(1, CYCLE_COUNT + 1):
        fleet.sleep_for(START_S + index * CYCLE_S - fleet.get_time())
        answer = fleet.query_area("robot-1")
        coverage = answer["coverage"]["thaw_hole"]
        results.append(passes_check(answer, 2 * CYCLE_S) and ids <= list_ids(answer))
        print(
            f"pass {index}: {len(ids & list_ids(answer))} of 3 holes listed,",
            {key: coverage[key] for key in ("complete_since", "complete_through", "complete_station", "lacks_history")},
            flush=True,
        )
    require_setup(coverage["complete_through"], "a claim on robot-1")
finish_case(not any(results), f"the check passed after {sum(results)} of {CYCLE_COUNT} passes")
