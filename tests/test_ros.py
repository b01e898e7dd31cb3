"""The ROS 2 package between real Cairn nodes and a second rclpy process. ROS discovery stays on this machine."""

import json
import math
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from cairn_client import Client
from cairn_client.models import Header
from cairn_ros.keepout import MAX_CELL_COUNT, compute_extent, draw_mask
from cairn_ros.map_frame import MapFrame
from pyproj import Geod
from shapely.geometry import LineString, Point

from support import CAIRN, REPOSITORY, START, TIMEOUT_S, Endpoint, start_cairn, wait_until, write_scenario

ROS_PYTHON = REPOSITORY / ".venv-ros/bin/python"  # From scripts/install-ros.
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


@dataclass
class Fleet:
    state_directory: Path

    def get_entry(self, name: str) -> dict[str, Any]:
        return dict(json.loads((self.state_directory / "endpoints.json").read_text())[name])

    def get_endpoint(self, name: str) -> Endpoint:
        return Endpoint(self.get_entry(name)["url"], self.get_entry(name)["token"])

    def create_client(self, name: str) -> Client:
        return self.get_endpoint(name).create_client()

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

    def wait_for_disc(self, x: float, y: float, radius_m: float) -> None:
        bounds = pytest.approx([x - radius_m, y - radius_m, x + radius_m, y + radius_m], abs=0.5)
        self.wait_for_state(frame="map", costs=[0, 100], bounds=bounds)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    """Its own fleet, because these tests change the archive."""
    scenario_directory = tmp_path_factory.mktemp("scenario")
    state_directory = tmp_path_factory.mktemp("state")
    write_scenario(scenario_directory)
    with start_cairn("cluster", "up", scenario_directory, "--state-directory", state_directory) as lines:
        assert "nodes are ready" in next(lines, "")
        yield Fleet(state_directory)


@pytest.fixture
def start_robot(fleet: Fleet, tmp_path: Path) -> Iterator[Callable[..., Robot]]:
    def start_process(*arguments: str | Path, token: str = "", **options: Any) -> "subprocess.Popen[str]":
        environment = ENVIRONMENT | {"CAIRN_TOKEN": token, "ROS_LOG_DIR": str(tmp_path)}
        return processes.enter_context(subprocess.Popen(arguments, env=environment, text=True, **options))

    def start_processes(name: str, **changes: object) -> Robot:
        endpoint = fleet.get_endpoint(name)
        parameters = PARAMETERS | {"url": endpoint.url} | changes
        arguments = [argument for key, value in parameters.items() for argument in ("-p", f"{key}:={value}")]
        bridge = start_process(ROS_PYTHON, "-m", "cairn_ros.bridge", "--ros-args", *arguments, token=endpoint.token)
        processes.callback(bridge.terminate)
        # The peer ends when its standard input is closed.
        return Robot(
            bridge,
            start_process(ROS_PYTHON, REPOSITORY / "tests/ros_peer.py", stdin=subprocess.PIPE, stdout=subprocess.PIPE),
        )

    with ExitStack() as processes:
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

    os.kill(fleet.get_entry("rover")["pid"], signal.SIGSTOP)
    try:
        robot.wait_for_status("answer", "gave no answer")
        robot.wait_for_state(costs=[100])
    finally:
        os.kill(fleet.get_entry("rover")["pid"], signal.SIGCONT)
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
