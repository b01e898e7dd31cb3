"""Expected: an origin learns of a save through wrong clocks, so that its space returns.

Trigger: all clocks step two days ahead, moments apart, just after a put, while the robot has a lasting link to a station. It is a race,
so the script makes up to 25 trials. Both stations then say `saved`; the robot must too. CONTROL=1 leaves the clocks alone.
"""

from answers_support import *

CYCLE_S, TRIAL_COUNT = 600, 25
quotas = dict.fromkeys(["robot-0", "station-0", "station-1"], 1e9)
with Fleet(
    get_base_port(16840), quotas, [("robot-0", "station-0"), ("station-0", "station-1")], speed=20, cycle_s=CYCLE_S
) as fleet:
    fleet.sleep_for(60)
    for trial_index in range(TRIAL_COUNT):
        observation_id = fleet.put_observation("robot-0")
        require_setup(observation_id, "an acknowledged put")
        time.sleep(0.005 * trial_index)
        if not IS_CONTROL:
            fleet.skip_time(2 * DAY_S)
        if not (is_released := fleet.wait_until_saved("robot-0", 2 * CYCLE_S)):
            break
        fleet.sleep_for(30)
    states = {name: fleet.get_state(name, observation_id) for name in quotas}
finish_case(not is_released, f"trial {trial_index + 1} of {TRIAL_COUNT}: {states}")
