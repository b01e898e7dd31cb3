"""Expected: after an outage or restart, a terrestrial link sends what its peer missed before anything newer.

Trigger: station-2 is down for half a cycle, in which 20 observations are saved. Ten newer ones arrive once the repair has begun.
With CONTROL=1 the outage lasts two cycles. Speed 5.
"""

from links_support import *

CYCLE_S = 6000
contacts = [
    Contact("robot-0", "station-0", 8e6),
    Contact("station-0", "station-1", 8e6),
    Contact("station-0", "station-2", 1e6),
]
with ShapedFleet(
    18080, dict.fromkeys(["robot-0", "station-0", "station-1", "station-2"], 1e9), contacts, speed=5, cycle_s=CYCLE_S
) as fleet:
    put_observations = lambda count: [
        fleet.put_observation("robot-0", 500_000, lat=random.uniform(60, 70)) for _ in range(count)
    ]
    fleet.sleep_for(20)
    fleet.stop_node("station-2")
    missed_ids = put_observations(20)
    require_setup(fleet.wait_until_saved("robot-0"), "the missed observations to be saved")
    for _ in range(8 if IS_CONTROL else 2):
        fleet.skip_time(CYCLE_S / 4)
        fleet.sleep_for(10)
    require_setup(fleet.start_node("station-2"), "station-2 to restart")
    require_setup(fleet.wait_until(lambda: fleet.count_held("station-2", missed_ids), 60), "the repair to start")
    newer_ids = put_observations(10)
    require_setup(
        fleet.wait_until(lambda: fleet.count_held("station-2", newer_ids), 300), "a newer observation to arrive"
    )
    missing_count = len(missed_ids) - fleet.count_held("station-2", missed_ids)
    finish_case(
        missing_count > 1,
        f"missed observations that station-2 still lacked when the first newer one arrived: {missing_count} of {len(missed_ids)}",
    )
