"""Expected: one robot's flood fails no check of other ground.

robot-1 stores 1,600 corrections of its own thaw holes, 80 km from the valley. They exceed the header table of robot-0, a
small robot. Its check of the valley, which has no observation, must pass within five cycles after they are saved.

Cause: `HeaderBlock::compute_gap` (cairn-model/src/header_block.rs) gives the gap of a deleted correction every kind, and all the ground of its zones.
CONTROL=1 stores the same number of thaw holes at the same positions, without `supersedes`.
"""

from concurrent.futures import ThreadPoolExecutor

from answers_support import *

STATION_A, STATION_B, READER, WRITER = "station-0", "station-1", "robot-0", "robot-1"
FLOOD_COUNT, DISTANCE_KM = 1600, 80
contacts = [(STATION_A, STATION_B, 2e7), (READER, STATION_A, 2e7), (WRITER, STATION_B, 2e7)]
quotas = {STATION_A: 1e9, STATION_B: 1e9, READER: 4e6, WRITER: 1e9}
with Fleet(get_base_port(23240), quotas, contacts, cycle_s=60) as fleet:

    def put_hazard(index, **parameters):
        return fleet.put_observation(
            WRITER,
            8,
            lat=68.015 - DISTANCE_KM / 111.2 + index // 40 * 0.0005,
            lon=-150 + index % 40 * 0.0003,
            **parameters,
        )

    require_setup(
        fleet.send_request(READER, "PUT", "/v1/position", {"lat": 68.015, "lon": -150.0})[0] == 204, "a position"
    )
    wait_for_first_claim(fleet, READER)
    with ThreadPoolExecutor(16) as executor:
        original_ids = list(executor.map(put_hazard, range(FLOOD_COUNT)))
        put_correction = lambda index: put_hazard(index, **({} if IS_CONTROL else {"supersedes": original_ids[index]}))
        require_setup(all(original_ids) and all(executor.map(put_correction, range(FLOOD_COUNT))), "every put")
    require_setup(fleet.wait_until_saved(WRITER, 900), "the observations to be saved")
    fleet.sleep_for(200)
    share = measure_passed_share(fleet, READER, 100, max_age_s=300)
    print("warnings:", fleet.get_status(READER)["warnings"])
finish_case(share < 0.5, f"{share:.2f} of the checks of an empty valley pass, {DISTANCE_KM:.0f} km from the flood")
