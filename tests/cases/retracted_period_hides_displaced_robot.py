"""Expected: a retracted period or a cutoff removes the observations of the robot that it names, and no others.

Trigger: `scout` is enrolled from a backup with the index of `rover`, and both reach a station before the two branches meet.
A period of `rover` is retracted, and later `rover` is revoked instead. `watcher` first links after the retraction.
CONTROL=1 pulls before enrolling `scout`.
"""

from operator_support import *


def list_hazards(name):
    return {feature["id"] for feature in fleet.query_area(name)["features"]}


def check_listed(stage, names):
    for name in names:
        if not wait_until(lambda name=name: list_hazards(name) == ids["scout"], 30):
            counts = {source: len(ids[source] & list_hazards(name)) for source in ids}
            finish_case(True, f"after {stage}, {name} lists {counts}")


with Deployment(int(os.environ.get("BASE_PORT", 10200))) as fleet:
    for name, role in [("north", "station"), ("south", "station"), ("watcher", "robot")]:
        fleet.enrol_node(name, role)
    pairs = [("north", "south"), ("watcher", "north")]
    fleet.run_cairn(*fleet.write_plan(pairs), "--offline")
    for name in ("north", "south", "watcher"):
        fleet.install_bundle(name)
    shutil.copytree(f"{fleet.root}/fleet", f"{fleet.root}/backup")
    ids = {}
    for robot, station in [("rover", "north"), ("scout", "south")]:
        if IS_CONTROL and robot == "scout":
            shutil.rmtree(f"{fleet.root}/fleet")
            shutil.copytree(f"{fleet.root}/published", f"{fleet.root}/fleet")
        fleet.enrol_node(robot, "robot")
        for name in (station, robot):
            require_setup(fleet.start_node(name), f"{name} to start")
        fleet.publish_directory(station)
        ids[robot] = {fleet.put_observation(robot, lat=68.005 + 0.001 * (2 * i + len(ids))) for i in range(5)}
        require_setup(wait_until(lambda s=station, r=robot: fleet.count_held(s, ids[r]) == 5, 60), f"5 of {robot}")
        for name in (robot, station):
            fleet.stop_node(name, signal.SIGTERM)
        if robot == "rover":
            os.rename(f"{fleet.root}/fleet", f"{fleet.root}/published")
            shutil.copytree(f"{fleet.root}/backup", f"{fleet.root}/fleet")
            # A manifest's number is the time in seconds, or higher after quick changes. The backup's must exceed it.
            time.sleep(6)
    stations = ["north", "south"]
    for name in stations:
        require_setup(fleet.start_node(name), f"{name} to restart")
    for name in stations:
        fleet.run_cairn("fleet", "pull", *fleet.get_connection_arguments(name))
    period = ["--source", "rover", "--since", format_time(time.time() - DAY_S), "--until", format_time(time.time())]
    fleet.run_cairn("fleet", "retract", *period)
    for name in stations:
        fleet.publish_directory(name)
    all_ids = ids["rover"] | ids["scout"]
    require_setup(wait_until(lambda: all(fleet.count_held(name, all_ids) == 10 for name in stations), 90), "10 copies")
    check_listed("the retraction", stations)
    require_setup(fleet.start_node("watcher"), "watcher to start")
    fleet.send_request("watcher", "PUT", "/v1/position", {"lat": 68.01, "lon": -149.99})
    check_listed("the retraction", ["watcher"])
    fleet.run_cairn("fleet", "revoke", "rover", "--cutoff", "2020-01-01")
    fleet.run_cairn("fleet", "retract", *period, "--undo")
    fleet.publish_directory("north")
    time.sleep(3)
    check_listed("the revocation", [*stations, "watcher"])
    for name in ("south", "north", "watcher"):
        fleet.stop_node(name, signal.SIGTERM)
    for name in ("north", "watcher"):
        require_setup(fleet.start_node(name), f"{name} to restart")
        check_listed("a restart", [name])
    for source in ids:
        page = fleet.send_request("north", "GET", f"/v1/observations?partial=true&source={source}")[1]
        if {feature["id"] for feature in page.get("features", [])} != ids[source]:
            finish_case(True, f"the listing of {source} is {page}")
finish_case(False, "every node lists the hazards of scout, and none of rover")
