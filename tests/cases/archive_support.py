"""A robot and two stations with directory archives, for the cases in this directory."""

import collections

import node_support
from node_support import *

OLD_BINARY = os.environ.get("CAIRN_OLD_BINARY")


def select_binary(path):
    """Makes later run_cairn and Node.start calls execute path."""
    node_support.BINARY = path


def wait_until(predicate, timeout_s):
    deadline_s = time.time() + timeout_s
    while not (result := predicate()) and time.time() < deadline_s:
        time.sleep(0.25)
    return result


def set_archive(node, location, **settings):
    """Replaces the [archive] table of node.toml. A location of None removes it. An existing directory is confirmed."""
    if location and os.path.isdir(location):
        os.makedirs(f"{location}/packs", exist_ok=True)
    path = f"{node.bundle}/node.toml"
    config = open(path).read().split("\n[archive]")[0]
    if location:
        settings = {"location": location, "pack_delay_s": 1, "local_share": 0.0, **settings}
        config += "\n[archive]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())
    open(path, "w").write(config)


def create_station_fleet(port, station_bytes=10**8, robot_bytes=10**9):
    """Returns the work directory and the stopped nodes robot, north and south. Uses UDP ports port to port + 2."""
    directory = create_work_directory()
    create_fleet(
        directory,
        [
            ("robot", "robot", robot_bytes, None),
            ("north", "station", station_bytes, port),
            ("south", "station", station_bytes, port + 1),
        ],
    )
    publish_plan(
        directory,
        time.time(),
        [(0, 6 * 86400, *pair, 10**8, 10**8, "full", 5, 0) for pair in [("robot", "north"), ("north", "south")]],
    )
    return (
        directory,
        Node(directory, "robot", port + 2),
        Node(directory, "north", port),
        Node(directory, "south", port + 1),
    )


def put_observations(robot, count, size_bytes=200000, **parameters):
    responses = [
        robot.put_observation(os.urandom(size_bytes), 68 + random.random() * 0.3, **parameters) for _ in range(count)
    ]
    assert all(status == 201 for status, _ in responses), responses[-1]
    return [body["id"] for _, body in responses]


def count_payload_statuses(node, ids):
    return dict(collections.Counter(node.send_request("GET", f"/v1/observations/{id}/payload")[0] for id in ids))


def read_metrics(node):
    lines = node.send_request("GET", "/metrics")[1].decode().splitlines()
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))}


def wipe_disk(directory, node):
    node.stop()
    shutil.rmtree(f"{node.bundle}/data")
    os.mkdir(f"{node.bundle}/data")
    run_cairn(directory, "fleet", "init-disk", node.bundle)
