"""The ROS bridge's track, with simulated fixes and time."""

import math

import numpy as np
import pytest
from cairn_ros.keepout import compute_extent
from cairn_ros.track import Track
from shapely.geometry import Point

from ros_logic_support import FRAME, FakeClock

EXTENT = compute_extent(Point(0, 0), 60, 0.5)


class SimulatedRobot:
    """Sends fixes to a track of 3 m, and updates it once a second."""

    def __init__(self, clock: FakeClock, rate_hz: int = 10, seed: int = 0) -> None:
        self.clock, self.rate_hz, self.generator = clock, rate_hz, np.random.default_rng(seed)
        self.track = Track(FRAME, 3, 3600)
        self.position = np.array([0.25, 0.25])
        self.noise_m = self.variance_m2 = 0.0
        self.is_verified = False
        self.open_cells = self.track.find_open_cells(EXTENT)
        self.fix_count = 0

    def send_fix(self) -> None:
        self.clock.uptime_s += 1 / self.rate_hz
        x, y = self.position + self.generator.normal(0, self.noise_m, 2)
        self.track.add_fix(self.clock.create_fix(x, y, self.variance_m2))
        self.fix_count += 1
        if self.fix_count % self.rate_hz == 0:
            self.track.update_points(self.is_verified)
            self.open_cells = self.track.find_open_cells(EXTENT)

    def stand_still(self, duration_s: int) -> None:
        for _ in range(duration_s * self.rate_hz):
            self.send_fix()

    def drive_to(self, x: float, y: float, speed_m_per_s: float = 2) -> None:
        step_count = math.ceil(math.dist(self.position, (x, y)) / speed_m_per_s * self.rate_hz)
        for position in np.linspace(self.position, (x, y), step_count + 1)[1:]:
            self.position = position
            self.send_fix()

    def follow_open_cells(self, duration_s: int, turn_probability: float) -> None:
        """Drive east at 1 m/s, or in random directions, as far as the cells are open."""
        angle_rad = 0.0
        for _ in range(duration_s * self.rate_hz):
            if self.generator.random() < turn_probability / self.rate_hz:
                angle_rad = self.generator.uniform(-2, 2)
            for _ in range(10):
                target = self.position + np.array([math.cos(angle_rad), math.sin(angle_rad)]) / (10 * self.rate_hz)
                if self.is_open(*target):
                    self.position = target
            self.send_fix()

    def is_open(self, x: float, y: float) -> bool:
        return bool(self.open_cells[EXTENT.locate_cell(Point(x, y))])


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> FakeClock:
    return FakeClock(monkeypatch)


@pytest.mark.parametrize("seed", range(16))
def test_a_robot_that_follows_the_mask_opens_no_ground_while_the_check_fails(clock: FakeClock, seed: int) -> None:
    robot = SimulatedRobot(clock, rate_hz=(1, 10)[seed % 2], seed=seed)
    robot.noise_m = (0.1, 0.3, 0.7, 1.2)[seed // 4]
    robot.variance_m2 = robot.noise_m**2 * (seed // 2 % 2)
    robot.is_verified = True
    robot.drive_to(20, 0.25, 1)
    robot.stand_still(10)
    robot.is_verified = False
    robot.stand_still(30)
    initial_cells = robot.open_cells
    robot.position = np.array([19.0, 0.25])
    assert initial_cells.sum() > 150
    robot.follow_open_cells(120, turn_probability=0.2 * (seed % 3))
    assert not (robot.open_cells & ~initial_cells).any()


@pytest.mark.parametrize("seed", range(6))
def test_a_robot_that_is_moving_when_the_check_fails_advances_by_two_widths_at_most(
    clock: FakeClock, seed: int
) -> None:
    robot = SimulatedRobot(clock, seed=seed)
    robot.noise_m, robot.is_verified = 0.3, True
    robot.drive_to(20, 0.25, 1)
    robot.is_verified = False
    robot.follow_open_cells(70, turn_probability=0)
    assert 20 < robot.position[0] < 26


@pytest.mark.parametrize("rate_hz", [1, 10])
@pytest.mark.parametrize("noise_m", [0.3, 1, 3])
def test_the_unstated_noise_of_a_standing_robot_opens_no_ground(clock: FakeClock, rate_hz: int, noise_m: float) -> None:
    robot = SimulatedRobot(clock, rate_hz)
    robot.noise_m = noise_m
    robot.stand_still(120)
    assert not robot.open_cells.any()


@pytest.mark.parametrize("is_verified", [False, True])
@pytest.mark.parametrize("rate_hz", [1, 10, 50])
@pytest.mark.parametrize("speed_m_per_s", [5.5, 8, 20, 1000])
def test_a_drift_above_the_speed_limit_opens_no_corridor(
    clock: FakeClock, rate_hz: int, speed_m_per_s: float, is_verified: bool
) -> None:
    robot = SimulatedRobot(clock, rate_hz)
    robot.is_verified = is_verified
    robot.drive_to(10, 0)
    robot.stand_still(4)
    for y in (33, 0):
        robot.drive_to(10, y, speed_m_per_s)
        robot.stand_still(4)
    assert robot.is_open(5, 0)
    assert [y for y in range(5, 28) if robot.is_open(10, y)] == []


@pytest.mark.parametrize("rate_hz", [1, 10])
@pytest.mark.parametrize("speed_m_per_s", [0.3, 1, 2, 4.5])
@pytest.mark.parametrize("length_m", [6, 13, 21.5])
def test_the_ground_of_a_manual_drive_opens_up_to_the_robot(
    clock: FakeClock, rate_hz: int, speed_m_per_s: float, length_m: float
) -> None:
    robot = SimulatedRobot(clock, rate_hz)
    robot.stand_still(1)
    robot.drive_to(length_m, 0.25, speed_m_per_s)
    robot.stand_still(6)
    assert all(robot.is_open(x, 0.25) for x in np.linspace(0.25, length_m, 50))
    assert not any(robot.is_open(*point) for point in [(length_m + 2, 0.25), (3, 2.25), (-2, 0.25)])


def test_a_robot_that_brakes_after_the_check_has_failed_can_retreat(clock: FakeClock) -> None:
    robot = SimulatedRobot(clock)
    robot.is_verified = True
    robot.drive_to(20, 0.25)
    robot.is_verified = False
    robot.drive_to(24, 0.25)
    robot.stand_still(4)
    assert all(robot.is_open(x, 0.25) for x in np.linspace(1, 24, 50))


def test_a_manual_drive_from_the_middle_of_the_track_joins_it_without_a_shortcut(clock: FakeClock) -> None:
    robot = SimulatedRobot(clock)
    for point in [(20, 0), (20, 20), (20, 0), (5, 0), (5, 12)]:
        robot.drive_to(*point)
        robot.stand_still(4)
    assert all(robot.is_open(5, y) for y in np.linspace(0, 12, 30))
    assert not robot.is_open(12, 10)


def test_the_track_expires_during_a_suspension(clock: FakeClock) -> None:
    robot = SimulatedRobot(clock)
    robot.drive_to(10, 0)
    robot.stand_still(4)
    assert robot.is_open(5, 0)
    clock.uptime_s += 3601
    robot.stand_still(1)
    assert not robot.open_cells.any()
