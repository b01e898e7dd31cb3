"""Expected: an intent brings the only scan that covers its route.

Newer small scans lie in the cells of that scan, but none touches the route. CONTROL=1 leaves them out.
"""

from field_support import *
from storage_support import IS_CONTROL, finish_case, require_setup

_, nodes = start_split_fleet(22230)
robot, other = nodes["robot"], nodes["other"]


def put_scan(east_m, north_m, radius_m, size_bytes, age_s):
    lat, lon, captured_at = 68 + north_m * LAT_PER_M, -150 + east_m * LON_PER_M, format_time(time.time() - age_s)
    return other.put_observation(os.urandom(size_bytes), lat, lon, radius_m=radius_m, captured_at=captured_at)[1]["id"]


covering_id = put_scan(0, 0, 90, 800_000, 5000)
for east_m in () if IS_CONTROL else range(-200, 201, 25):
    for north_m in (-140, -90, -40, 40, 90, 140):
        put_scan(east_m, north_m, 12, 2000, 100)
require_setup(wait_until_saved(other, 60) == 0, "the scans to be saved")
route = {"geometry": build_line((-60, 0), (60, 0)), "buffer_m": 4}


def has_covering_scan(node):
    return covering_id in {feature["id"] for feature in query_node(node, route=route)["features"]}


require_setup(wait_until(lambda: has_covering_scan(nodes["north"]), 20), "the station to list the covering scan")
intent = {"route": route, "probability": 1, "expected_at": format_time(time.time() + 60)}
require_setup(robot.send_request("PUT", "/v1/intents/leg", intent)[0] == 200, "an intent")
has_arrived = wait_until(lambda: has_covering_scan(robot), 25)
finish_case(not has_arrived, f"the covering scan has {'' if has_arrived else 'not '}arrived within 25 s")
