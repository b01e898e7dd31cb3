"""Expected: hazards in the west of a valley do not fail a robot's check of the east, which has none.

There are more of them than the robot's header table holds. CONTROL=1 puts 50.
"""

from concurrent.futures import ThreadPoolExecutor

from answers_support import *

MAX_AGE_S = 300
EAST = {"geometry": build_polygon(-149.96, 68.005, -149.955, 68.025)}

quotas = {"station-a": 1e9, "station-b": 1e9, "robot-small": 4e6, "robot-source": 1e9}
pairs = [("station-a", "station-b"), ("robot-small", "station-a"), ("robot-source", "station-b")]
with Fleet(get_base_port(22630), quotas, [(*pair, 2e7) for pair in pairs], cycle_s=60) as fleet:

    def passes_east_check():
        return passes_check(fleet.send_request("robot-small", "POST", "/v1/query", EAST)[1], MAX_AGE_S)

    def put_hazard(index):
        return fleet.put_observation(
            "robot-source", 8, lat=68.002 + index // 40 * 0.0005, lon=-150.048 + index % 40 * 0.0003
        )

    require_setup(fleet.declare_intent("robot-small", notice_s=5000) == 200, "an intent")
    require_setup(fleet.wait_until(passes_east_check, 600), "the check to pass before the puts")
    with ThreadPoolExecutor(16) as executor:
        require_setup(all(executor.map(put_hazard, range(50 if IS_CONTROL else 1600))), "every put")
    require_setup(fleet.wait_until_saved("robot-source"), "the hazards to be saved")
    has_failed = fleet.wait_until(lambda: not passes_east_check(), 200)
    is_fault = has_failed and not fleet.wait_until(passes_east_check, 100)
    finish_case(is_fault, f"the check of the east {'fails' if is_fault else 'passes'}")
