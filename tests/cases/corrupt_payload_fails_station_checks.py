"""A gap fails the checks of its own ground and kind, and of no other.

A read finds a terrain scan corrupt on a station, 450 km from the valley, while the other station is out of reach. A check of
the valley's hazards on the first station must go on passing. CONTROL=1 corrupts no byte.
"""

import glob

from answers_support import *

STATION, OTHER_STATION, ROBOT = "station-0", "station-1", "robot-0"
with Fleet(
    get_base_port(23360),
    dict.fromkeys([STATION, OTHER_STATION, ROBOT], 10**10),
    [(STATION, OTHER_STATION), (ROBOT, STATION)],
) as fleet:
    scan_id = fleet.put_observation(ROBOT, payload=b"x" * 3000, kind="terrain_scan", lat=66, lon=-140)
    require_setup(fleet.wait_until_saved(ROBOT), "a saved scan")
    wait_for_first_claim(fleet, ROBOT)
    fleet.stop_node(ROBOT)
    fleet.block_link(OTHER_STATION)
    for path in () if IS_CONTROL else glob.glob(f"{fleet.get_bundle(STATION)}/data/segments/*"):
        with open(path, "r+b") as segment:
            os.pwrite(segment.fileno(), b"y", segment.read(1 << 20).index(b"x" * 300))
    require_setup((fleet.fetch_status(STATION, scan_id) == 200) == IS_CONTROL, "a read that finds the corruption")
    fleet.sleep_for(20)
    passed_share = measure_passed_share(fleet, STATION, 30, DAY_S)
finish_case(passed_share < 0.5, f"{passed_share:.0%} of the station's checks passed, 450 km from the corrupt scan")
