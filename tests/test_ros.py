"""The ROS 2 package between real Cairn nodes and a second rclpy process. ROS discovery stays on this machine."""

import ctypes
import json
import math
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import rasterio
import shapely
from affine import Affine
from cairn_client import Client
from cairn_client.models import Header
from cairn_client.terrain.costmap import build_map
from cairn_client.terrain.derive import iter_raster_tiles
from cairn_client.terrain.frame import MapFrame
from cairn_ros.keepout import MAX_CELL_COUNT, compute_extent, draw_mask
from cairn_ros.track import SAMPLE_PERIOD_S, STOP_WINDOW_S
from pyproj import Geod
from shapely.geometry import LineString, Point

from support import CAIRN, REPOSITORY, START, TIMEOUT_S, Endpoint, start_cairn, wait_until, write_scenario
from terrain_support import add_terrain_kinds, create_heights, write_raster

ROS_PYTHON = REPOSITORY / ".venv-ros/bin/python"  # From scripts/install-ros.
PR_SET_CHILD_SUBREAPER = 36
DATUM_LAT = 68.51
DATUM_LON = -149.98
PARAMETERS = {
    "datum_lat": DATUM_LAT,
    "datum_lon": DATUM_LON,
    "max_age_s": 3600,
    "hazard_margin_m": 1,
    "update_interval_s": 0.2,
    "observations.holes.topic": "holes",
    "observations.holes.type": "geometry_msgs/msg/PointStamped",
    "observations.holes.kind": "thaw_hole",
    "observations.holes.radius_m": 2,
    "observations.notes.topic": "notes",
    "observations.notes.type": "std_msgs/msg/String",
    "observations.notes.kind": "passability_note",
    "observations.outlines.topic": "outlines",
    "observations.outlines.type": "geometry_msgs/msg/PolygonStamped",
    "observations.outlines.kind": "thaw_hole",
    "observations.readings.topic": "readings",
    "observations.readings.type": "sensor_msgs/msg/Range",
    "observations.readings.kind": "passability_note",
}
ENVIRONMENT = os.environ | {
    "ROS_AUTOMATIC_DISCOVERY_RANGE": "LOCALHOST",
    "ROS_STATIC_PEERS": "",
    "ROS_DOMAIN_ID": str(1 + os.getpid() % 50),
}


def locate_point(east_m: float, north_m: float) -> dict[str, Any]:
    azimuth = math.degrees(math.atan2(east_m, north_m))
    lon, lat, _ = Geod(ellps="WGS84").fwd(DATUM_LON, DATUM_LAT, azimuth, math.hypot(east_m, north_m))
    return {"lat": lat, "lon": lon}


@contextmanager
def pause_process(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@dataclass
class Fleet:
    state_directory: Path

    def get_entry(self, name: str) -> dict[str, Any]:
        return dict(json.loads((self.state_directory / "endpoints.json").read_text())[name])

    def get_endpoint(self, name: str) -> Endpoint:
        return Endpoint(self.get_entry(name)["url"], self.get_entry(name)["token"])

    def create_client(self, name: str) -> Client:
        return self.get_endpoint(name).create_client()

    def pause_node(self, name: str) -> AbstractContextManager[None]:
        return pause_process(self.get_entry(name)["pid"])

    def retract_observation(self, observation_id: str) -> None:
        for arguments in (["retract", observation_id], ["publish"]):
            self.get_endpoint("north").run_command(
                CAIRN, "fleet", *arguments, "--fleet", self.state_directory / "fleet"
            )


@dataclass
class Robot:
    bridge: "subprocess.Popen[str]"
    peer: "subprocess.Popen[str]"

    def send_request(self, **request: object) -> dict[str, Any]:
        assert self.peer.stdout
        print(json.dumps(request), file=self.peer.stdin, flush=True)
        return dict(json.loads(self.peer.stdout.readline()))

    def wait_for_state(self, **expected: object) -> None:
        wait_until(lambda: all(self.send_request().get(name) == value for name, value in expected.items()))

    def wait_for_status(self, name: str, text: str) -> None:
        wait_until(lambda: text in self.send_request().get(f"cairn: {name}", ""))

    def wait_for_costs(self, costs: dict[tuple[float, float], int]) -> None:
        wait_until(lambda: self.send_request(probes=list(costs))["probed_costs"] == list(costs.values()))

    def wait_for_disc(self, x: float, y: float, radius_m: float) -> None:
        bounds = pytest.approx([x - radius_m, y - radius_m, x + radius_m, y + radius_m], abs=0.5)
        self.wait_for_state(frame="map", costs=[0, 100], bounds=bounds)


def list_child_pids(pid: int) -> set[int]:
    return {int(word) for path in Path(f"/proc/{pid}/task").glob("*/children") for word in path.read_text().split()}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    """Its own fleet, because these tests change the archive."""
    scenario_directory = tmp_path_factory.mktemp("scenario")
    state_directory = tmp_path_factory.mktemp("state")
    write_scenario(scenario_directory)
    add_terrain_kinds(scenario_directory)
    with start_cairn("cluster", "up", scenario_directory, "--state-directory", state_directory) as lines:
        assert "nodes are ready" in next(lines, "")
        yield Fleet(state_directory)


@pytest.fixture
def start_robot(fleet: Fleet, tmp_path: Path) -> Iterator[Callable[..., Robot]]:
    def start_process(*arguments: str | Path, token: str = "", **options: Any) -> "subprocess.Popen[str]":
        environment = ENVIRONMENT | {"CAIRN_TOKEN": token, "ROS_LOG_DIR": str(tmp_path)}
        return processes.enter_context(subprocess.Popen(arguments, env=environment, text=True, **options))

    def start_processes(name: str, launcher: tuple[str, str] = ("-m", "cairn_ros.bridge"), **changes: object) -> Robot:
        endpoint = fleet.get_endpoint(name)
        parameters = PARAMETERS | {"url": endpoint.url} | changes
        arguments = [argument for key, value in parameters.items() for argument in ("-p", f"{key}:={value}")]
        bridge = start_process(ROS_PYTHON, *launcher, "--ros-args", *arguments, token=endpoint.token)
        processes.callback(bridge.terminate)
        # The peer ends when its standard input is closed.
        return Robot(
            bridge,
            start_process(ROS_PYTHON, REPOSITORY / "tests/ros_peer.py", stdin=subprocess.PIPE, stdout=subprocess.PIPE),
        )

    def end_mask_servers() -> None:
        for pid in list_child_pids(os.getpid()) - earlier_pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)

    # A mask server outlives its bridge, and then becomes a child of this process.
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1) == 0
    earlier_pids = list_child_pids(os.getpid())
    with ExitStack() as processes:
        processes.callback(end_mask_servers)
        yield start_processes


def test_another_robots_hole_appears_and_its_correction_and_retraction_clear_it(
    fleet: Fleet, start_robot: Callable[..., Robot]
) -> None:
    def put_hole(east_m: float, north_m: float, **fields: Any) -> str:
        fields |= locate_point(east_m, north_m)
        return other_robot.put_observation(b"hole", kind="thaw_hole", captured_at=START, radius_m=3, **fields).id

    rover = fleet.create_client("rover")
    other_robot = fleet.create_client(rover.get_fleet().nodes[1].name)
    robot = start_robot("rover")
    robot.wait_for_state(is_connected=True, costs=[100])
    robot.wait_for_status("answer", "no position fix")
    robot.send_request(fix=[DATUM_LAT, DATUM_LON], path=[(index, index / 2) for index in range(601)])
    robot.wait_for_status("answer", "OK")
    robot.wait_for_state(costs=[0])
    wait_until(lambda: len(rover.list_intents()) == 1)
    wait_until(lambda: "is_known_to_station" in robot.send_request())
    route = rover.get_intent("ros-path").route
    position = rover.get_status().position
    assert route
    assert position
    assert route.geometry["coordinates"][-1][::-1] == pytest.approx(list(locate_point(600, 300).values()), abs=1e-7)
    assert (position.lat, position.lon) == (DATUM_LAT, DATUM_LON)

    hole_id = put_hole(500, 230)
    robot.wait_for_disc(500, 230, 4)
    correction_id = put_hole(-80, 40, supersedes=hole_id)
    robot.wait_for_disc(-80, 40, 4)
    put_hole(-80, 40, supersedes=correction_id, properties={"withdrawn": True})
    robot.wait_for_state(costs=[0])
    second_id = put_hole(20, -150)
    robot.wait_for_disc(20, -150, 4)
    fleet.retract_observation(second_id)
    robot.wait_for_state(costs=[0])
    robot.send_request(path=[])
    wait_until(lambda: rover.list_intents() == [])

    with fleet.pause_node("rover"):
        robot.wait_for_status("answer", "gave no answer")
        robot.wait_for_state(costs=[100])
    robot.wait_for_state(costs=[0])
    robot.bridge.terminate()
    assert robot.bridge.wait(TIMEOUT_S) == 0
    robot.wait_for_state(costs=[100])


def test_a_stale_answer_leaves_no_clear_ground(start_robot: Callable[..., Robot]) -> None:
    robot = start_robot("rover", max_age_s=0.001, unverified_cost=60)
    robot.send_request(fix=[DATUM_LAT, DATUM_LON])
    robot.wait_for_status("answer", "above max_age_s")
    robot.wait_for_state(costs=[60])


def test_messages_are_put_at_their_point_or_at_the_fix(fleet: Fleet, start_robot: Callable[..., Robot]) -> None:
    client = fleet.create_client("offline")
    robot = start_robot("offline", datum_yaw_rad=math.pi / 2, unverified_cost=1)
    robot.send_request(fix=[DATUM_LAT, DATUM_LON])
    robot.wait_for_state(is_connected=True, costs=[1])
    wait_until(lambda: client.get_status().position is not None)
    robot.wait_for_status("answer", "no station has confirmed")
    robot.send_request(hole=[30, 10], frame="odom")
    robot.wait_for_status("reports", "frame_id is 'odom'")
    robot.send_request(hole=[30, 10], note="firm ground")
    robot.wait_for_state(costs=[1, 100], bounds=pytest.approx([27, 7, 33, 13], abs=0.5))
    wait_until(lambda: client.get_status().observation_count == 2)
    note, hole = sorted(client.query_area("alder").observations, key=lambda header: header.kind)
    assert {"lat": hole.lat, "lon": hole.lon} == pytest.approx(locate_point(-10, 30), abs=1e-7)
    assert (note.lat, note.lon, note.properties) == (DATUM_LAT, DATUM_LON, {"ros_type": "std_msgs/msg/String"})
    assert b"firm ground" in client.get_payload(note)


def start_at(start_robot: Callable[..., Robot], name: str, north_m: float, **changes: object) -> Robot:
    """Each test has a datum of its own, so that it sees no other test's observations."""
    datum = locate_point(0, north_m)
    robot = start_robot(name, datum_lat=datum["lat"], datum_lon=datum["lon"], **changes)
    robot.send_request(fix=[datum["lat"], datum["lon"]])
    robot.wait_for_state(is_connected=True)
    wait_until(lambda: "hazard_count" in robot.send_request())
    return robot


def list_headers(client: Client, north_m: float) -> list[Header]:
    lat = locate_point(0, north_m)["lat"]
    pages = client.iter_pages(bbox=(DATUM_LON - 0.1, lat - 0.01, DATUM_LON + 0.1, lat + 0.01))
    return [header for page in pages for header in page.observations]


def test_a_burst_during_a_pause_of_the_node_is_stored_before_the_bridge_stops(
    fleet: Fleet, start_robot: Callable[..., Robot]
) -> None:
    robot = start_at(start_robot, "offline", 50_000)
    with fleet.pause_node("offline"):
        robot.send_request(holes=[(index, 10) for index in range(300)], path=[(0, 0), (1500, 0)])
        robot.wait_for_state(**{"holes.waiting_count": "300"})
        robot.wait_for_costs({(1500, 0): 100})
        assert "no position fix" not in robot.send_request()["cairn: answer"]
        robot.bridge.terminate()
    assert robot.bridge.wait(TIMEOUT_S) == 0
    assert len(list_headers(fleet.create_client("offline"), 50_000)) == 300


def test_messages_that_a_stop_leaves_unconfirmed_are_reported(
    fleet: Fleet, start_robot: Callable[..., Robot], capfd: pytest.CaptureFixture[str]
) -> None:
    robot = start_at(start_robot, "offline", 55_000)
    with fleet.pause_node("offline"):
        robot.send_request(holes=[(index, 10) for index in range(5)])
        robot.wait_for_state(**{"holes.waiting_count": "5"})
        robot.bridge.terminate()
        assert robot.bridge.wait(TIMEOUT_S) == 1
    assert "5 message(s) of holes were not stored" in capfd.readouterr().err


def build_circle(radius_m: float, vertex_count: int) -> list[tuple[float, float]]:
    angles = [2 * math.pi * index / vertex_count for index in range(vertex_count)]
    return [(radius_m * math.cos(angle), radius_m * math.sin(angle)) for angle in angles]


def test_a_detailed_crossing_or_degenerate_outline_is_stored(fleet: Fleet, start_robot: Callable[..., Robot]) -> None:
    robot = start_at(start_robot, "offline", 115_000, unverified_cost=1)
    for outline in [build_circle(5, 72), [(20, -5), (30, 5), (30, -5), (20, 5)], [(50, 0), (60, 0)], [(80, 0)]]:
        robot.send_request(outline=outline)
    wait_until(lambda: len(list_headers(fleet.create_client("offline"), 115_000)) == 4)
    robot.wait_for_costs({(0, 4.9): 100, (0, 8): 1, (21, 0): 100, (55, 0): 100, (55, 4): 1, (80, 0): 100})


def test_a_kind_that_the_manifest_lacks_is_an_error_before_any_message(start_robot: Callable[..., Robot]) -> None:
    robot = start_at(start_robot, "offline", 120_000, **{"observations.holes.kind": "thaw_holes"})
    robot.wait_for_status("reports", "kind 'thaw_holes' is not one of")
    robot.send_request(hole=[10, 0])
    wait_until(lambda: "not in the manifest" in robot.send_request().get("holes.last_warning", ""))


def test_the_mask_has_a_hazard_that_waits_for_the_node(fleet: Fleet, start_robot: Callable[..., Robot]) -> None:
    robot = start_at(start_robot, "offline", 125_000, unverified_cost=1)
    with fleet.pause_node("offline"):
        robot.send_request(hole=[10, 0])
        robot.wait_for_costs({(10, 0): 100, (20, 0): 1})


def test_the_report_of_a_refused_message_outlasts_later_ones(fleet: Fleet, start_robot: Callable[..., Robot]) -> None:
    robot, client = start_at(start_robot, "offline", 60_000), fleet.create_client("offline")
    # The first two exceed the largest footprint.
    for vertex_count, radius_m in [(80, 50_000), (2000, 50_000), (8, 50)]:
        robot.send_request(outline=build_circle(radius_m, vertex_count))
    wait_until(lambda: len(list_headers(client, 60_000)) == 1)
    robot.wait_for_state(**{"outlines.waiting_count": "0", "outlines.lost_count": "2"})
    assert "2 message(s) of outlines were not stored" in robot.send_request()["cairn: reports"]
    robot.wait_for_state(hazard_count="3")


def test_the_retraction_of_the_robots_own_hazard_clears_it(fleet: Fleet, start_robot: Callable[..., Robot]) -> None:
    robot, station = start_at(start_robot, "rover", -9000), fleet.create_client("north")
    robot.send_request(hole=[10, 0])
    robot.wait_for_costs({(10, 0): 100, (30, 0): 0})
    wait_until(lambda: len(list_headers(station, -9000)) == 1)
    fleet.retract_observation(list_headers(station, -9000)[0].id)
    robot.wait_for_costs({(10, 0): 0})


def test_a_message_keeps_the_position_of_its_capture(fleet: Fleet, start_robot: Callable[..., Robot]) -> None:
    robot, client = start_at(start_robot, "offline", 65_000, mask_margin_m=10), fleet.create_client("offline")
    first, second = locate_point(0, 65_000), locate_point(500, 65_000)
    with fleet.pause_node("offline"):
        robot.send_request(note="first")
        robot.send_request(note="second")
        robot.wait_for_state(**{"notes.waiting_count": "2"})
        stamp_s = time.time() - 0.3
        robot.send_request(fix=[second["lat"], second["lon"]])
        robot.wait_for_costs({(500, 0): 100})
        robot.send_request(reading=stamp_s)
    wait_until(lambda: len(list_headers(client, 65_000)) == 3)
    assert [header.lon for header in list_headers(client, 65_000)] == pytest.approx([first["lon"]] * 3, abs=1e-6)


def test_a_receiver_whose_clock_is_ahead_does_not_select_an_earlier_fix(
    fleet: Fleet, start_robot: Callable[..., Robot]
) -> None:
    robot, client = start_at(start_robot, "offline", 85_000, mask_margin_m=10), fleet.create_client("offline")
    robot.send_request(has_stamped_fixes=True, fix_offset_s=8)
    time.sleep(1)
    second = locate_point(500, 85_000)
    robot.send_request(fix=[second["lat"], second["lon"]])
    robot.wait_for_costs({(500, 0): 100})
    # A sensor may use the robot's clock or the receiver's.
    for offset_s in (0, 8):
        robot.send_request(reading=time.time() + offset_s)
    wait_until(lambda: len(list_headers(client, 85_000)) == 2)
    assert [header.lon for header in list_headers(client, 85_000)] == pytest.approx([second["lon"]] * 2, abs=1e-6)


def test_a_message_without_a_stamp_keeps_its_time_through_a_pause_of_the_bridge(
    fleet: Fleet, start_robot: Callable[..., Robot]
) -> None:
    robot, client = start_at(start_robot, "offline", 90_000, max_fix_age_s=60), fleet.create_client("offline")
    robot.bridge.send_signal(signal.SIGSTOP)
    try:
        time.sleep(0.5)
        robot.send_request(note="during the pause")
        published_at_s = time.time()
        time.sleep(3)
    finally:
        robot.bridge.send_signal(signal.SIGCONT)
    wait_until(lambda: len(list_headers(client, 90_000)) == 1)
    assert list_headers(client, 90_000)[0].captured_at.timestamp() <= published_at_s


def test_the_hazards_of_a_pause_beyond_the_default_lease_are_stored(
    fleet: Fleet, start_robot: Callable[..., Robot]
) -> None:
    robot = start_at(start_robot, "offline", 130_000)
    with pause_process(robot.bridge.pid):
        for index in range(5):
            robot.send_request(hole=[10 * index, 10])
            time.sleep(5)
    wait_until(lambda: len(list_headers(fleet.create_client("offline"), 130_000)) == 5)
    robot.wait_for_status("reports", "paused 1 time(s)")


def test_a_stop_takes_every_message_that_the_middleware_holds(
    fleet: Fleet, start_robot: Callable[..., Robot], capfd: pytest.CaptureFixture[str]
) -> None:
    robot = start_at(start_robot, "offline", 95_000)
    # Each takes milliseconds to locate, and is then refused for its size.
    robot.send_request(outline=build_circle(50_000, 600), count=1200)
    robot.bridge.terminate()
    robot.bridge.wait(4 * TIMEOUT_S)
    assert "1200 message(s) of outlines were not stored" in capfd.readouterr().err


@pytest.mark.parametrize(
    "change", [{"has_stamped_fixes": False}, {"fix": [0.0, 0.0]}, {"fix": [68.0, -150.0], "status": -2}]
)
def test_a_repeated_or_unset_fix_is_no_position(start_robot: Callable[..., Robot], change: dict[str, object]) -> None:
    robot = start_robot("rover", max_fix_age_s=2)
    robot.send_request(fix=[DATUM_LAT, DATUM_LON], has_stamped_fixes=True)
    robot.wait_for_costs({(-150, 150): 0})
    robot.send_request(**change)
    robot.wait_for_status("answer", "no position fix")
    robot.wait_for_costs({(-150, 150): 100})


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_mask_closes_when_the_bridge_is_killed_or_hangs(
    start_robot: Callable[..., Robot], signal_number: int
) -> None:
    robot = start_robot("rover")
    # Before the first fix, the robot may be anywhere.
    robot.wait_for_costs({(0, 0): 100, (900_000, -900_000): 100})
    robot.send_request(fix=[DATUM_LAT, DATUM_LON])
    robot.wait_for_costs({(-150, 150): 0})
    robot.bridge.send_signal(signal_number)
    try:
        robot.wait_for_costs({(-150, 150): 100})
    finally:
        robot.bridge.send_signal(signal.SIGCONT)
    if signal_number == signal.SIGSTOP:
        robot.wait_for_costs({(-150, 150): 0})


def start_open_robot(start_robot: Callable[..., Robot], **changes: object) -> Robot:
    robot = start_robot("rover", **changes)
    robot.send_request(fix=[DATUM_LAT, DATUM_LON])
    robot.wait_for_costs({(-150, 150): 0})
    return robot


@contextmanager
def start_second_peer(robot: Robot) -> Iterator[Robot]:
    command = [str(ROS_PYTHON), str(REPOSITORY / "tests/ros_peer.py"), "--ros-args", "-r", "gps/fix:=unused"]
    with subprocess.Popen(command, env=ENVIRONMENT, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as peer:
        viewer = Robot(robot.bridge, peer)
        viewer.wait_for_costs({(-150, 150): 0})
        yield viewer


def test_the_mask_closes_for_a_subscriber_that_a_new_server_discovers_late(start_robot: Callable[..., Robot]) -> None:
    robot = start_open_robot(start_robot)
    with pause_process(robot.peer.pid):
        # The bridge starts another server, which cannot discover the paused subscriber.
        [first_pid] = list_child_pids(robot.bridge.pid)
        os.kill(first_pid, signal.SIGKILL)
        wait_until(lambda: list_child_pids(robot.bridge.pid) - {first_pid})
        robot.bridge.kill()
        time.sleep(12)
    robot.wait_for_costs({(-150, 150): 100})


def test_the_mask_closes_for_a_subscriber_that_was_dropped_before_the_bridge_ended(
    start_robot: Callable[..., Robot],
) -> None:
    """A kill, because Fast DDS can deadlock in a subscriber if a participant announces its exit during the pause."""
    robot = start_open_robot(start_robot)
    with start_second_peer(robot) as viewer:
        with pause_process(robot.peer.pid):
            # The middleware drops a silent subscriber after 20 s.
            time.sleep(25)
            robot.bridge.kill()
            viewer.wait_for_costs({(-150, 150): 100})
            time.sleep(3)
        robot.wait_for_costs({(-150, 150): 100})


def test_the_server_publishes_from_a_new_participant_after_each_departure(start_robot: Callable[..., Robot]) -> None:
    """Only a new one is sure to match a dropped subscriber again."""
    robot = start_open_robot(start_robot)
    for _ in range(3):
        with start_second_peer(robot) as viewer:
            # The server polls for subscribers in the loop that sends the heartbeat, and must first see this one.
            wait_until(lambda viewer=viewer: viewer.send_request().get("heartbeat_count", 0) > 6)
            previous_ids = robot.send_request()["publisher_ids"]
        wait_until(lambda ids=previous_ids: (new := robot.send_request()["publisher_ids"]) != ids and len(new) == 1)
        count = robot.send_request()["heartbeat_count"]
        wait_until(lambda count=count: robot.send_request()["heartbeat_count"] > count + 1)
        robot.wait_for_state(costs=[0], is_mask_confirmed=True)
    robot.bridge.kill()
    robot.wait_for_costs({(-150, 150): 100})


def test_the_server_outlives_a_stop_and_serves_one_bridge_at_a_time(start_robot: Callable[..., Robot]) -> None:
    first = start_open_robot(start_robot)
    [server_pid] = list_child_pids(first.bridge.pid)
    second = start_robot("rover", max_age_s=0.001, unverified_cost=60, track_width_m=0)
    second.wait_for_status("answer", "another bridge holds the lease")
    second.wait_for_state(costs=[0], publisher_count=1)
    first.bridge.terminate()
    second.wait_for_state(costs=[60])
    assert not list_child_pids(second.bridge.pid)
    second.bridge.terminate()
    assert (first.bridge.wait(TIMEOUT_S), second.bridge.wait(TIMEOUT_S)) == (0, 0)
    second.wait_for_costs({(0, 0): 100, (900_000, -900_000): 100})
    assert os.waitpid(server_pid, os.WNOHANG) == (0, 0)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_a_server_that_ends_or_hangs_is_replaced(start_robot: Callable[..., Robot], signal_number: int) -> None:
    robot = start_open_robot(start_robot)
    [server_pid] = list_child_pids(robot.bridge.pid)
    os.kill(server_pid, signal_number)
    robot.send_request(path=[(0, 0), (400, 0)])
    wait_until(lambda: server_pid not in list_child_pids(robot.bridge.pid))
    robot.wait_for_costs({(-150, 150): 0, (550, 0): 0})
    robot.wait_for_status("answer", "OK")


def test_a_stop_of_both_processes_closes_the_mask_and_leaves_no_server(start_robot: Callable[..., Robot]) -> None:
    """A service manager signals every process of a unit."""
    robot = start_open_robot(start_robot)
    earlier_pids = list_child_pids(os.getpid())
    [server_pid] = list_child_pids(robot.bridge.pid)
    os.kill(server_pid, signal.SIGTERM)
    robot.bridge.terminate()
    assert robot.bridge.wait(TIMEOUT_S) == 0
    robot.wait_for_costs({(-150, 150): 100})
    assert list_child_pids(os.getpid()) - earlier_pids <= {server_pid}
    assert os.waitpid(server_pid, 0) == (server_pid, 0)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_stop_closes_the_mask_although_the_server_has_just_ended_or_hangs(
    start_robot: Callable[..., Robot], signal_number: int
) -> None:
    robot = start_open_robot(start_robot)
    [server_pid] = list_child_pids(robot.bridge.pid)
    os.kill(server_pid, signal_number)
    robot.bridge.terminate()
    assert robot.bridge.wait(TIMEOUT_S) == 0
    robot.wait_for_costs({(-150, 150): 100})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no process is left to publish the closed mask")
def test_the_mask_closes_when_the_bridge_and_its_server_die_together(start_robot: Callable[..., Robot]) -> None:
    robot = start_open_robot(start_robot)
    [server_pid] = list_child_pids(robot.bridge.pid)
    os.kill(server_pid, signal.SIGSTOP)
    robot.bridge.kill()
    os.kill(server_pid, signal.SIGKILL)
    time.sleep(2)
    assert robot.send_request(probes=[(-150, 150)])["probed_costs"] == [100]


def test_the_heartbeat_names_the_mask_and_ends_with_the_lease(start_robot: Callable[..., Robot]) -> None:
    robot = start_open_robot(start_robot)
    robot.wait_for_state(is_mask_confirmed=True)
    with pause_process(robot.bridge.pid):
        robot.wait_for_costs({(-150, 150): 100})
        heartbeat_count = robot.send_request()["heartbeat_count"]
        time.sleep(2)
        assert robot.send_request()["heartbeat_count"] == heartbeat_count
    wait_until(lambda: robot.send_request()["heartbeat_count"] > heartbeat_count + 2)
    robot.wait_for_state(costs=[0], is_mask_confirmed=True)


def test_a_subscriber_that_starts_during_a_hang_gets_no_open_mask(start_robot: Callable[..., Robot]) -> None:
    # A call through `PyDLL` keeps the interpreter's lock, so only the middleware's threads run.
    bridge_source = (
        "import ctypes, signal; from cairn_ros import bridge; "
        "signal.signal(signal.SIGUSR1, lambda *_: ctypes.PyDLL(None).pause()); bridge.main()"
    )
    # With a depth of 1, a second publisher's mask could go unseen.
    subscriber_source = (
        "import os, rclpy, rclpy.qos as qos; from nav_msgs.msg import OccupancyGrid; rclpy.init(); "
        "node = rclpy.create_node('late'); "
        "check = lambda mask: node.create_timer(10, lambda: os._exit(0)) if min(mask.data) else os._exit(3); "
        "profile = qos.QoSProfile(depth=100, durability=qos.DurabilityPolicy.TRANSIENT_LOCAL); "
        "node.create_subscription(OccupancyGrid, 'keepout_filter_mask', check, profile); "
        "rclpy.spin(node)"
    )
    robot = start_robot("rover", ("-c", bridge_source), max_fix_age_s=60)
    robot.send_request(fix=[DATUM_LAT, DATUM_LON])
    robot.wait_for_status("answer", "OK")
    robot.wait_for_costs({(-150, 150): 0})
    with ExitStack() as stack:
        stack.callback(robot.bridge.kill)
        robot.bridge.send_signal(signal.SIGUSR1)
        robot.wait_for_costs({(900_000, -900_000): 100})
        subprocess.run([ROS_PYTHON, "-c", subscriber_source], env=ENVIRONMENT, timeout=TIMEOUT_S, check=True)


def test_the_mask_stays_closed_while_only_the_main_thread_hangs(start_robot: Callable[..., Robot]) -> None:
    # Python runs a signal handler in the main thread.
    source = (
        "import signal, time; from cairn_ros import bridge; "
        "signal.signal(signal.SIGUSR1, lambda *_: time.sleep(20)); bridge.main()"
    )
    robot = start_robot("rover", ("-c", source), max_fix_age_s=60)
    robot.send_request(fix=[DATUM_LAT, DATUM_LON])
    robot.wait_for_costs({(-150, 150): 0})
    robot.bridge.send_signal(signal.SIGUSR1)
    deadline_s = time.monotonic() + 18
    probes = [(-150, 150), (900_000, -900_000)]
    robot.wait_for_costs(dict.fromkeys(probes, 100))
    while (costs := robot.send_request(probes=probes)["probed_costs"]) and time.monotonic() < deadline_s:
        assert costs == [100, 100]
        time.sleep(0.1)
    robot.wait_for_costs({(-150, 150): 0})


def test_the_mask_closes_at_a_kill_after_a_hang_beside_an_unresponsive_subscriber(
    start_robot: Callable[..., Robot],
) -> None:
    robot = start_robot("rover")
    robot.send_request(fix=[DATUM_LAT, DATUM_LON])
    robot.wait_for_costs({(-150, 150): 0})
    with start_second_peer(robot) as viewer, ExitStack() as peer_pause:
        with pause_process(robot.bridge.pid):
            peer_pause.enter_context(pause_process(viewer.peer.pid))
            robot.wait_for_costs({(-150, 150): 100})
            time.sleep(1)
        robot.wait_for_costs({(-150, 150): 0})
        robot.bridge.kill()
        robot.wait_for_costs({(-150, 150): 100})


@pytest.mark.parametrize("goal", [(200_000, 0), (1_500_000, 1_500_000)])
def test_a_path_into_unverified_ground_leaves_the_surroundings_open(
    fleet: Fleet, start_robot: Callable[..., Robot], goal: tuple[int, int]
) -> None:
    """The second path needs cells that are larger than the surroundings."""
    robot = start_open_robot(start_robot)
    robot.wait_for_status("answer", "OK")
    with fleet.pause_node("relay"):
        robot.send_request(path=[(0, 0), goal])
        wait_until(lambda: robot.send_request()["cairn: answer"] != "OK")
        time.sleep(2)
        *local_costs, goal_cost = robot.send_request(probes=[(0, 0), (-100, 0), goal])["probed_costs"]
        assert local_costs == [0, 0]
        assert goal_cost in (100, None)
        robot.send_request(path=[])
        robot.wait_for_status("answer", "OK")


def test_a_verified_route_opens_although_the_query_of_its_extent_times_out(
    fleet: Fleet, start_robot: Callable[..., Robot]
) -> None:
    source = """
import cairn_client, shapely.geometry
from cairn_ros import bridge
query_area = cairn_client.Client.query_area
def query_small_area(client, **members):
    if "geometry" in members and shapely.geometry.shape(members["geometry"]).area > 0.01:
        raise cairn_client.TransportError("timeout")
    return query_area(client, **members)
cairn_client.Client.query_area = query_small_area
bridge.main()
"""
    robot = start_open_robot(start_robot, launcher=("-c", source), route_buffer_m=200)
    robot.send_request(path=[(0, 0), (-30_000, -30_000)])
    robot.wait_for_costs({(0, 0): 0, (-29_000, -29_000): 0, (-20_000, -1000): 100})
    robot.wait_for_status("answer", "OK")
    robot.send_request(path=[])
    wait_until(lambda: fleet.create_client("rover").list_intents() == [])


def drive_robot(robot: Robot, north_m: float, points: list[tuple[float, float]], variance_m2: float = 0) -> float:
    """`points` are in the map frame of `start_at`. Steps of 2 m stay below the track's limit of 5 m/s.

    Return the duration in seconds of the longest step.
    """
    datum = locate_point(0, north_m)
    frame, times_s = MapFrame(datum["lat"], datum["lon"], 0), [time.monotonic()]
    for point in points:
        robot.send_request(fix=frame.convert_to_geojson(Point(point))["coordinates"][::-1], variance_m2=variance_m2)
        time.sleep(0.8)
        times_s.append(time.monotonic())
    return float(np.diff(times_s).max())


def drive_until_open(robot: Robot, north_m: float, start_x: int) -> int:
    """Drive 10 m east, and return the x at which the robot's cell has opened.

    A stall of the test counts as a stop, so only a leg with one is followed by another.
    """
    for end_x in range(start_x + 10, start_x + 100, 10):
        max_step_s = drive_robot(robot, north_m, [(x, 0) for x in range(end_x - 10, end_x + 2, 2)])
        has_stalled = max_step_s > STOP_WINDOW_S - SAMPLE_PERIOD_S
        for _ in range(100 if has_stalled else TIMEOUT_S * 10):
            if robot.send_request(probes=[(end_x, 0)])["probed_costs"] == [0]:
                return end_x
            time.sleep(0.1)
        if not has_stalled:
            break
    raise AssertionError(f"the robot's cell is still closed at x = {end_x}")


def test_a_failed_check_leaves_the_track_open_except_at_hazards(
    fleet: Fleet, start_robot: Callable[..., Robot]
) -> None:
    robot = start_at(start_robot, "offline", 100_000)
    robot.wait_for_state(costs=[100])
    # A jump of the fix is no track.
    drive_robot(robot, 100_000, [(x, 0) for x in [*range(0, 22, 2), 60, 60]])
    end_x = drive_until_open(robot, 100_000, 60)
    expected = {(1, 0): 0, (10, 0): 0, (10, 3): 100, (40, 0): 100, (61, 0): 0, (end_x, 0): 0, (end_x + 3, 0): 100}
    robot.wait_for_costs(expected)
    robot.send_request(hole=[10, 0], path=[(70, 0), (20_000, 20_000)])
    robot.wait_for_costs(expected | {(10, 0): 100})
    with fleet.pause_node("offline"):
        robot.wait_for_state(costs=[100])


def test_an_outlier_or_an_inaccurate_fix_opens_no_ground(start_robot: Callable[..., Robot]) -> None:
    robot = start_at(start_robot, "offline", 107_000)
    drive_robot(robot, 107_000, [(0, 0), (2, 0), (2, 0), (2, 9.5), (2, 0), (2, 0), (4, 0)])
    drive_robot(robot, 107_000, [(4, -2), (4, -4), (4, -2)], variance_m2=9)
    drive_robot(robot, 107_000, [(x, 0) for x in range(4, 18, 2)], variance_m2=1)
    robot.wait_for_costs({(1, 0): 0, (9, 0): 0})
    assert robot.send_request(probes=[(2, 5), (2, 9.5), (4, -4)])["probed_costs"] == [100, 100, 100]


def test_driving_on_the_track_does_not_extend_it_and_it_expires(start_robot: Callable[..., Robot]) -> None:
    robot = start_at(start_robot, "offline", 105_000, max_track_age_s=25)
    drive_robot(robot, 105_000, [(x, 0.1) for x in range(0, 12, 2)])
    robot.wait_for_costs({(5, 1.2): 0, (5, 2.2): 100})
    drive_robot(robot, 105_000, [(7, 0.1)] + [(5, 1.2)] * 5)
    assert robot.send_request(probes=[(5, 1.2), (5, 2.2)])["probed_costs"] == [0, 100]
    robot.wait_for_state(costs=[100])


def test_the_terrain_grid_is_that_of_build_map_and_closes_with_the_mask(
    fleet: Fleet, start_robot: Callable[..., Robot], tmp_path: Path
) -> None:
    def wait_for_terrain(costs: list[int]) -> None:
        wait_until(lambda: robot.send_request(probes=probes)["terrain_costs"] == costs)

    def compute_costs() -> list[int]:
        ground = frame.convert_to_geojson(shapely.box(-100, -100, 100, 100))
        cost_map = build_map(client, geometry=ground, max_age_s=3600, max_slope_deg=5, hazard_margin_m=1, frame=frame)
        return [int(cost_map.costs[cost_map.extent.locate_cell(Point(probe))]) for probe in probes]

    client, datum = fleet.create_client("rover"), locate_point(0, -3000)
    frame, probes = MapFrame(datum["lat"], datum["lon"], 0.5), [(x + 0.5, x // 2 + 0.5) for x in range(-70, 70)]
    path = write_raster(
        tmp_path / "a.tif", create_heights(90, 90), Affine(1, 0, -45, 0, -1, 45), frame.get_crs().to_wkt()
    )
    with rasterio.open(path) as dataset:
        [tile] = iter_raster_tiles(dataset)
    client.put_observation(
        tile.payload, kind="terrain_tile", captured_at=START, footprint=tile.footprint.polygon, **datum
    )
    robot = start_at(start_robot, "rover", -3000, datum_yaw_rad=0.5, max_slope_deg=5, terrain_interval_s=3600)
    robot.wait_for_status("answer", "OK")
    costs = compute_costs()
    assert {-1, 100} < set(costs)
    wait_for_terrain(costs)

    # The slopes are not redrawn during this test, so each change comes from the mask.
    client.put_observation(b"hole", kind="thaw_hole", captured_at=START, radius_m=4, **datum)
    wait_until(lambda: robot.send_request(probes=probes)["terrain_costs"][68:72] == [100] * 4)
    assert costs[68:72] != [100] * 4
    with fleet.pause_node("rover"):
        wait_for_terrain([100] * len(probes))
    wait_until(lambda: robot.send_request(probes=probes)["terrain_costs"][:60] == costs[:60])
    with pause_process(robot.bridge.pid):
        wait_for_terrain([100] * len(probes))
    wait_until(lambda: robot.send_request(probes=probes)["terrain_costs"][:60] == costs[:60])
    robot.bridge.kill()
    wait_for_terrain([100] * len(probes))


def test_the_terrain_grid_of_unverified_ground_is_closed_except_on_the_track(start_robot: Callable[..., Robot]) -> None:
    robot = start_at(start_robot, "offline", -6000, max_slope_deg=5)
    drive_robot(robot, -6000, [(x, 0) for x in range(0, 12, 2)])
    wait_until(lambda: robot.send_request(probes=[(3, 0.1), (3, 4)])["terrain_costs"] == [-1, 100])


def test_a_message_with_a_frame_gets_a_georeference(fleet: Fleet, start_robot: Callable[..., Robot]) -> None:
    robot, client = start_at(start_robot, "offline", 110_000, datum_yaw_rad=0.7), fleet.create_client("offline")
    stamp_s = time.time()
    for offset_s, x, frame in [(-1, 29, "map"), (-0.1, 30, "map"), (0, 31, "odom"), (1, 32, "map")]:
        robot.send_request(pose=[stamp_s + offset_s, x, 4], frame=frame)
    time.sleep(1)
    for offset_s, frame in [(-0.5, "map"), (0, "base_link"), (0.5, "base_link")]:
        robot.send_request(reading=stamp_s + offset_s, frame=frame)
    wait_until(lambda: len(list_headers(client, 110_000)) == 3)
    plain = {"ros_type": "sensor_msgs/msg/Range"}
    located = plain | {"map_frame": "map", "datum": locate_point(0, 110_000) | {"yaw_rad": 0.7}}
    posed = located | {"robot_pose": {"frame": "base_link", "position_m": [30, 4, 0], "orientation": [0, 0, 0.6, 0.8]}}
    assert [header.properties for header in list_headers(client, 110_000)] == [located, posed, plain]
    robot.wait_for_state(**{"readings.missing_pose_count": "1"})


def test_the_margin_of_a_hazard_outside_the_mask_is_closed(fleet: Fleet, start_robot: Callable[..., Robot]) -> None:
    robot = start_at(start_robot, "offline", 70_000, unverified_cost=1, hazard_margin_m=30)
    robot.send_request(hole=[240, 0])
    robot.wait_for_costs({(220, 0): 100, (200, 0): 1})


def test_a_path_far_from_the_datum_is_refused(start_robot: Callable[..., Robot]) -> None:
    robot = start_at(start_robot, "offline", 75_000)
    robot.send_request(path=[(0, 0), (2e8, 2e8)])
    robot.wait_for_status("reports", "m of the datum")


def test_an_intent_that_differs_from_the_path_is_declared_again(
    fleet: Fleet, start_robot: Callable[..., Robot]
) -> None:
    robot, client = start_at(start_robot, "offline", 80_000, intent_name="replaced"), fleet.create_client("offline")
    robot.send_request(path=[(0, 0), (600, 0)])
    wait_until(lambda: "is_known_to_station" in robot.send_request())
    expected = client.get_intent("replaced").route
    assert expected
    # As after a request that the node applied although the bridge had given it up.
    client.put_intent("replaced", area="alder", expected_at=START)
    wait_until(
        lambda: (route := client.get_intent("replaced").route) is not None and route.geometry == expected.geometry
    )


@pytest.mark.parametrize(
    ("rings", "expected_points"),
    [
        ([[(-20, 30), (20, 30), (20, 70), (-20, 70)], [(5, 55), (5, 55), (5, 55)]], [(-10, 50), (5, 55)]),
        ([[(-20, 30), (20, 30), (20, 70), (-20, 70)], [(5, 55), (15, 55), (15, 55)]], [(-10, 50)]),
        ([[(-50, -30), (50, -27), (50, -27), (-50, -30)]], [(0, -28.5)]),
        ([[(-40, -40), (40, 40), (40, -40), (-40, 40)]], [(-30, 0), (30, 0)]),
        ([[(0, 0)]], [(0, 0), (60, 0)]),
    ],
)
def test_a_degenerate_polygon_closes_its_ground(
    rings: list[list[tuple[float, float]]], expected_points: list[tuple[float, float]]
) -> None:
    coordinates = [[list(locate_point(*point).values())[::-1] for point in [*ring, ring[0]]] for ring in rings]
    footprint = {"type": "Polygon", "coordinates": coordinates}
    header = Header.model_construct(footprint=footprint, radius_m=70, lat=DATUM_LAT, lon=DATUM_LON)
    extent = compute_extent(Point(0, 0), 100, 1)
    costs = draw_mask(extent, [MapFrame(DATUM_LAT, DATUM_LON, 0).project_footprint(header)], 0)
    assert all(costs[int(y - extent.min_y), int(x - extent.min_x)] == 100 for x, y in expected_points)
    assert costs[0, 0] == 0


def test_a_line_closes_exactly_the_cells_within_its_distance_also_if_it_crosses_itself() -> None:
    generator, extent = np.random.default_rng(1), compute_extent(Point(0, 0), 60, 1)
    xs, ys = np.meshgrid(*(extent.min_x + 0.5 + np.arange(count) for count in (extent.column_count, extent.row_count)))
    for _ in range(30):
        points = generator.uniform(-40, 40, (generator.integers(2, 6), 2)).tolist()
        line, distance_m = LineString(points + points[-2::-1]), generator.uniform(0, 15)
        is_expected = shapely.distance(line, shapely.points(xs, ys)) <= distance_m + math.sqrt(0.5)
        assert ((draw_mask(extent, [(line, distance_m)], 0) == 100) == is_expected).all()


def test_a_misspelled_parameter_is_refused(
    start_robot: Callable[..., Robot], capfd: pytest.CaptureFixture[str]
) -> None:
    assert start_robot("offline", hazard_margin=5).bridge.wait(TIMEOUT_S) == 1
    assert "parameter hazard_margin:" in capfd.readouterr().err


def test_a_thin_line_across_the_antimeridian_closes_an_unbroken_row_of_cells() -> None:
    line = {"type": "LineString", "coordinates": [[179.999, 71.0], [-179.999, 71.0]]}
    hazard = MapFrame(71, 180, 0).project_footprint(Header.model_construct(footprint=line))
    costs = draw_mask(compute_extent(Point(0, 0), 100, 1), [hazard], 0)
    assert costs.any(axis=0).sum() == pytest.approx(72.7, abs=2)
    assert costs.any(axis=1).sum() <= 2


def test_a_long_path_gets_larger_cells() -> None:
    path = LineString([(0, 0), (30_000, 20_000)])
    extent = compute_extent(path, 200, 0.5)
    assert extent.build_polygon().contains(path.buffer(200))
    assert MAX_CELL_COUNT / 4 < extent.column_count * extent.row_count <= MAX_CELL_COUNT
