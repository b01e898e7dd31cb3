"""Expected: `cairn_replication_lag_seconds` keeps growing while a station lacks a saved observation.

One of three stations never runs. Another restarts once it has reported a lag. CONTROL=1 leaves the restart out.
"""

from operator_support import *

MIN_LAG_S = 10


def read_gauges(fleet):
    """Return north's gauges, or None unless it counts the observation as unreplicated."""
    samples = re.findall(r"^cairn_(\w+) (\S+)$", fleet.read_metrics("north"), re.M)
    gauges = {name: float(value) for name, value in samples}
    return gauges if gauges["unreplicated_observations"] == 1 else None


with Deployment(15020) as fleet:
    for name, role in [("north", "station"), ("south", "station"), ("island", "station"), ("rover", "robot")]:
        fleet.enrol_node(name, role)
    fleet.run_cairn(*fleet.write_plan([("north", "south"), ("rover", "north")]), "--offline")
    for name in ("north", "south", "rover"):
        require_setup(fleet.start_node(name), f"{name} to start")
    require_setup(fleet.put_observation("rover") and fleet.wait_until_saved("rover"), "a saved observation")
    require_setup(wait_until(lambda: read_gauges(fleet), 60), "an unreplicated observation")
    time.sleep(MIN_LAG_S + 1)
    require_setup(read_gauges(fleet)["replication_lag_seconds"] >= MIN_LAG_S, f"a lag of {MIN_LAG_S} s")
    if not IS_CONTROL:
        fleet.stop_node("north", signal.SIGTERM)
        require_setup(fleet.start_node("north"), "north to restart")
    require_setup(gauges := wait_until(lambda: read_gauges(fleet), 60), "the observation to stay unreplicated")
    lag_s = gauges["replication_lag_seconds"]
    finish_case(lag_s < MIN_LAG_S, f"the lag was at least {MIN_LAG_S} s, and is {lag_s} s")
