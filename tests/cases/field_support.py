"""Extends node_support with a fleet whose two robots use different satellites."""

from node_support import *

DAY_S = 86400
LAT_PER_M = 1 / 111195
LON_PER_M = LAT_PER_M / math.cos(math.radians(68))


def start_split_fleet(port, area=None, robot_storage_bytes=10**9, robot_rate_bps=10**8):
    """Starts robot - sat - north - south - other-sat - other on UDP ports port to port + 3. area becomes "valley"."""
    directory, init_arguments = create_work_directory(), ()
    if area:
        feature = {"type": "Feature", "properties": {"name": "valley"}, "geometry": area}
        json.dump({"type": "FeatureCollection", "features": [feature]}, open(f"{directory}/areas.geojson", "w"))
        init_arguments = ("--areas", "areas.geojson")
    node_rows = [
        ("north", "station", 10**9, port),
        ("south", "station", 10**9, port + 1),
        ("sat", "satellite", 10**9, port + 2),
        ("other-sat", "satellite", 10**9, port + 3),
        ("robot", "robot", robot_storage_bytes, None),
        ("other", "robot", 10**9, None),
    ]
    create_fleet(directory, node_rows, *init_arguments)
    links = [
        ("robot", "sat", robot_rate_bps),
        ("sat", "north", 10**8),
        ("north", "south", 10**8),
        ("other-sat", "south", 10**8),
        ("other", "other-sat", 10**8),
    ]
    publish_plan(
        directory,
        time.time(),
        [(0, 3000, node_a, node_b, rate_bps, rate_bps, "full", 5, 0) for node_a, node_b, rate_bps in links],
    )
    return directory, {row[0]: Node(directory, row[0]).start() for row in node_rows}


def query_node(node, **members):
    status, answer = node.send_request("POST", "/v1/query", members)
    assert status == 200, answer
    return answer


def get_listed_ids(answer):
    return {feature["id"] for feature in answer["features"] + answer["pending"]}


def build_line(*points_m):
    """Returns a LineString through (east, north) offsets in metres from 68 N, 150 W."""
    return {
        "type": "LineString",
        "coordinates": [[-150 + east_m * LON_PER_M, 68 + north_m * LAT_PER_M] for east_m, north_m in points_m],
    }


def wait_until(predicate, timeout_s):
    deadline_s = time.time() + timeout_s
    while not (result := predicate()) and time.time() < deadline_s:
        time.sleep(0.5)
    return result
