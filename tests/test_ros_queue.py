"""The ROS bridge's queue of messages, with a simulated node and simulated time."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
import shapely
from cairn_client import ApiError, CairnError, TransportError
from cairn_client.models import PutResponse
from cairn_ros.capture_queue import LOOKUP_TIMEOUT_S, Capture, CaptureQueue, RecordingContext
from cairn_ros.delivery_losses import DeliveryLosses
from cairn_ros.fixes import FixHistory
from cairn_ros.georeference import Georeferencer, RobotPose
from cairn_ros.pauses import PauseTracker
from cairn_ros.settings import ObservationTopic
from shapely.geometry import Point

from ros_logic_support import FRAME, FakeClock, create_settings


class SimulatedRecorder:
    """Is also the node, whose `check_put` may raise an error."""

    def __init__(self, clock: FakeClock, **topic_changes: object) -> None:
        settings = create_settings()
        self.clock, self.fixes, self.pauses = clock, FixHistory(settings.max_fix_age_s), PauseTracker()
        self.georeferencer = Georeferencer(settings)
        context = RecordingContext(self, FRAME, settings, self.fixes, self.pauses, self.georeferencer)
        topic = ObservationTopic(topic="holes", type="a/msg/B", kind="thaw_hole", **topic_changes)
        self.queue = CaptureQueue(context, topic, lambda _: None)
        self.check_put: Callable[[bytes, dict[str, Any]], None] = lambda *_: None
        self.stored: dict[bytes, dict[str, Any]] = {}
        self.pauses.record_activity()

    def put_observation(self, payload: bytes, **parameters: Any) -> PutResponse:
        self.check_put(payload, parameters)
        self.stored[payload] = parameters
        return PutResponse(id="id")

    def add_message(
        self, payload: bytes, stamp_s: float, frame_name: str = "map", vertices: list | None = None
    ) -> None:
        if self.queue.admit_message(stamp_s, self.clock.time()):
            self.queue.add_capture(Capture(payload, stamp_s, frame_name, self.clock.get_arrival(), vertices))

    def run_for(self, duration_s: float) -> None:
        """Attempt one put in each step of 0.1 s."""
        for _ in range(round(duration_s * 10)):
            self.clock.uptime_s += 0.1
            self.pauses.record_activity()
            self.queue.locate_captures()
            if self.queue.list_located():
                self.queue.put_next_capture()

    def get_count(self, name: str) -> object:
        return self.queue.get_values()[f"holes.{name}_count"]

    def get_position(self, payload: bytes) -> tuple[float, float]:
        return FRAME.project_geometry(Point(self.stored[payload]["lon"], self.stored[payload]["lat"])).coords[0]


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> FakeClock:
    return FakeClock(monkeypatch)


@pytest.mark.parametrize("seed", range(4))
def test_every_message_is_stored_through_errors_that_pass(clock: FakeClock, seed: int) -> None:
    errors = [ApiError(status, "failed") for status in (401, 403, 404, 408, 409, 429, 500, 502, 503, 507)]
    errors += [TransportError("timeout"), CairnError("not a Cairn node"), MemoryError()]
    generator, recorder = np.random.default_rng(seed), SimulatedRecorder(clock)

    def fail_randomly(*_: object) -> None:
        if generator.random() < 0.7:
            raise generator.choice(errors)

    recorder.check_put = fail_randomly
    for index in range(100):
        recorder.add_message(bytes([index]), clock.time(), vertices=[(index, 0)])
        recorder.run_for(0.1)
        assert len(recorder.stored) + recorder.queue.count_waiting() == index + 1
    recorder.run_for(100)
    assert (len(recorder.stored), recorder.queue.list_failures()) == (100, [])


def test_a_message_that_keeps_failing_blocks_no_other_and_a_refused_one_is_counted(clock: FakeClock) -> None:
    errors = {
        b"failing": [ApiError(500, "disk")] * 1000,
        b"stalled": [ApiError(400, "no data arrived")],
        b"invalid": [ApiError(400, "invalid lat", "lat")],
    }

    def raise_error(payload: bytes, _: object) -> None:
        if errors.get(payload):
            raise errors[payload].pop()

    recorder = SimulatedRecorder(clock)
    recorder.check_put = raise_error
    for payload in [*errors, b"valid"]:
        recorder.add_message(payload, clock.time(), vertices=[(0, 0)])
    recorder.run_for(2)
    assert recorder.stored.keys() == {b"stalled", b"valid"}
    # The mask gets each stored or refused hazard once, and a waiting one at each call.
    for expected_ids in ["id", "id", None, None], [None]:
        ids = [it.observation_id for it in recorder.queue.take_hazards().values()]
        assert sorted(ids, key=lambda it: it is None) == expected_ids
    assert recorder.queue.list_failures() == [
        "1 message(s) of holes were not stored; the last: invalid lat (HTTP 400)",
        "1 message(s) of holes wait for the node: disk (HTTP 500)",
    ]


@pytest.mark.parametrize(
    ("stamp_step_s", "publication_step_s", "expected_count"),
    [(1.5, 0, 8), (0.25, 0, 2), (0.25, 2, 2), (0, 1.5, 8), (0, 0.25, 2), (-600, 0, 8)],
)
def test_min_interval_s_applies_to_capture_times_and_counts_what_it_omits(
    clock: FakeClock, stamp_step_s: float, publication_step_s: float, expected_count: int
) -> None:
    recorder = SimulatedRecorder(clock, min_interval_s=1)
    times_s = [(clock.time() + index * stamp_step_s, clock.time() + index * publication_step_s) for index in range(8)]
    assert sum(recorder.queue.admit_message(*pair) for pair in times_s) == expected_count
    assert recorder.get_count("thinned") == 8 - expected_count


@pytest.mark.parametrize("has_footprints", [True, False])
@pytest.mark.parametrize("seed", range(12))
def test_any_outline_is_stored_with_ground_that_contains_it(clock: FakeClock, seed: int, has_footprints: bool) -> None:
    def check_footprint(_: bytes, parameters: dict[str, Any]) -> None:
        if footprint := parameters.get("footprint"):
            if not has_footprints:
                raise ApiError(409, "the fleet has not enabled footprints")
            if len(footprint["coordinates"][0]) > 65 or not shapely.geometry.shape(footprint).is_valid:
                raise ApiError(400, "invalid footprint", "footprint")

    generator, recorder = np.random.default_rng(seed), SimulatedRecorder(clock)
    recorder.check_put = check_footprint
    vertex_count, radius_m = (2, 8, 60, 72, 65, 2000)[seed % 6], generator.choice([0.2, 5, 3000])
    angles_rad = generator.uniform(0, 2 * math.pi, vertex_count)
    # Edges between unsorted angles cross.
    angles_rad = np.sort(angles_rad) if seed < 6 else angles_rad
    vertices = radius_m * generator.uniform(0.9, 1, (vertex_count, 1)) * np.c_[np.cos(angles_rad), np.sin(angles_rad)]
    recorder.add_message(b"outline", clock.time(), vertices=vertices.tolist())
    recorder.run_for(0.1)
    stored = recorder.stored[b"outline"]
    if has_footprints:
        ground = FRAME.project_geometry(shapely.geometry.shape(stored["footprint"])).buffer(0.01)
    else:
        ground = Point(recorder.get_position(b"outline")).buffer(stored["radius_m"], quad_segs=64)
    assert ground.contains(shapely.LineString(vertices))
    assert ground.area < 2 * math.pi * (radius_m + 1) ** 2


@pytest.mark.parametrize("pause_s", [0, 12])
def test_a_message_waits_for_its_pose_and_its_fix(clock: FakeClock, pause_s: int) -> None:
    recorder, stamp_s = SimulatedRecorder(clock), clock.time() + 8
    recorder.fixes.add_fix(clock.create_fix(0, 0))
    recorder.georeferencer.add_pose("map", RobotPose(clock.time(), "base_link", (0, 0, 0), (0, 0, 0, 1)))
    recorder.run_for(8)
    delayed_fix = clock.create_fix(16, 0)
    recorder.add_message(b"scan", stamp_s, "lidar")
    clock.uptime_s += pause_s
    recorder.run_for(1)
    recorder.fixes.add_fix(delayed_fix)
    recorder.run_for(1)
    recorder.georeferencer.add_pose("map", RobotPose(stamp_s + 0.01, "base_link", (16, 0, 0), (0, 0, 0, 1)))
    recorder.run_for(0.1)
    assert recorder.get_position(b"scan") == pytest.approx((16, 0), abs=0.01)
    assert recorder.stored[b"scan"]["properties"]["robot_pose"]["position_m"] == [16, 0, 0]


def test_a_message_whose_pose_never_arrives_is_stored_and_reported(clock: FakeClock) -> None:
    recorder = SimulatedRecorder(clock)
    recorder.georeferencer.has_odometry = True
    recorder.fixes.add_fix(clock.create_fix(0, 0))
    recorder.add_message(b"scan", clock.time(), "lidar")
    recorder.run_for(LOOKUP_TIMEOUT_S + 0.2)
    assert list(recorder.stored) == [b"scan"]
    assert "1 message(s) of holes have no georeference" in recorder.queue.list_failures()[0]


@pytest.mark.parametrize(("fix_delay_s", "expected_counts"), [(8, (1, 0)), (20, (0, 1))])
@pytest.mark.parametrize("has_stamp", [False, True])
def test_a_message_before_the_first_fix_waits_for_max_fix_age_s(
    clock: FakeClock, has_stamp: bool, fix_delay_s: int, expected_counts: tuple[int, int]
) -> None:
    recorder = SimulatedRecorder(clock)
    recorder.add_message(b"note", clock.time() * has_stamp, "")
    recorder.run_for(fix_delay_s)
    recorder.fixes.add_fix(clock.create_fix(0, 0))
    recorder.run_for(0.1)
    assert (len(recorder.stored), recorder.get_count("lost")) == expected_counts


@pytest.mark.parametrize(("pause_s", "expected_count"), [(10, 0), (17, 1)])
def test_a_pause_beyond_the_lease_of_the_middleware_stays_reported(
    clock: FakeClock, pause_s: int, expected_count: int
) -> None:
    recorder = SimulatedRecorder(clock)
    clock.uptime_s += pause_s
    recorder.run_for(100)
    assert sum("unknown number of messages of holes" in it for it in recorder.queue.list_failures()) == expected_count


def test_an_undelivered_message_counts_once_whether_or_not_the_middleware_reports_it() -> None:
    losses = DeliveryLosses()
    assert [losses.add_message(*message) for message in [(b"a", 7), (b"b", 100), (b"a", 8)]] == [0, 0, 0]
    assert (losses.add_report(2), losses.add_message(b"a", 11)) == (2, 0)
    assert (losses.add_message(b"b", 104), losses.add_report(3)) == (3, 0)
    assert losses.add_message(b"a", 42) == 30


def locate_old_message(
    clock: FakeClock, receiver_offset_s: int, sensor_offset_s: float, age_s: int, has_earlier_message: bool
) -> tuple[float, bool]:
    """Return the error in metres of a message's position, on a robot at 1 m/s, and whether the status has an error."""
    recorder = SimulatedRecorder(clock)
    for x in range(61):
        recorder.run_for(1)
        recorder.fixes.add_fix(clock.create_fix(x, 0, clock_offset_s=receiver_offset_s))
        if has_earlier_message and x == 5:
            recorder.add_message(b"earlier", clock.time() + sensor_offset_s, "")
    recorder.add_message(b"reading", clock.time() + sensor_offset_s - age_s, "")
    recorder.run_for(LOOKUP_TIMEOUT_S + 0.2)
    return abs(recorder.get_position(b"reading")[0] - (60 - age_s)), bool(recorder.queue.list_failures())


@pytest.mark.parametrize(
    ("age_s", "has_earlier_message"), [(0, False), (5, False), (12, False), (16, True), (20, True), (40, True)]
)
@pytest.mark.parametrize(("receiver_offset_s", "sensor_offset_s"), [(18, 0), (18, 18), (-18, 0), (-18, -18), (0, 0)])
def test_an_old_message_gets_the_fix_of_its_own_clock(
    clock: FakeClock, receiver_offset_s: int, sensor_offset_s: int, age_s: int, has_earlier_message: bool
) -> None:
    error_m, has_failure = locate_old_message(clock, receiver_offset_s, sensor_offset_s, age_s, has_earlier_message)
    assert error_m < 0.01
    # Such a stamp is also that of a newer message from a publisher that has changed to the lagging clock.
    is_ambiguous = sensor_offset_s > min(receiver_offset_s, 0) and age_s >= 16
    if has_earlier_message or age_s == 0:
        assert has_failure == is_ambiguous


@pytest.mark.parametrize("latency_s", [0, 2, 4, 7])
@pytest.mark.parametrize(("receiver_offset_s", "first_offset_s"), [(18, 18), (18, 0), (-18, -18), (-18, 0)])
def test_messages_keep_their_fixes_when_their_publisher_changes_its_clock(
    clock: FakeClock, receiver_offset_s: int, first_offset_s: int, latency_s: int
) -> None:
    recorder = SimulatedRecorder(clock)
    offsets_s = {30: first_offset_s} | dict.fromkeys((50, 54, 58), receiver_offset_s - first_offset_s)
    for x in range(70):
        recorder.run_for(1)
        recorder.fixes.add_fix(clock.create_fix(x, 0, clock_offset_s=receiver_offset_s))
        if (capture_x := x - latency_s) in offsets_s:
            recorder.add_message(bytes([capture_x]), clock.time() + offsets_s[capture_x] - latency_s, "")
    recorder.run_for(LOOKUP_TIMEOUT_S + 0.2)
    assert [recorder.get_position(bytes([x]))[0] for x in offsets_s] == pytest.approx(list(offsets_s), abs=0.01)


@pytest.mark.parametrize(("receiver_offset_s", "sensor_offset_s"), [(18, 1.5), (18, 3), (18, 19.5), (-18, -16.5)])
def test_a_slightly_early_stamp_does_not_select_the_other_clock(
    clock: FakeClock, receiver_offset_s: int, sensor_offset_s: float
) -> None:
    assert locate_old_message(clock, receiver_offset_s, sensor_offset_s, 0, False)[0] < 0.01


@pytest.mark.parametrize(("age_s", "has_earlier_message"), [(12, False), (16, False), (18, True)])
def test_an_uncertain_clock_is_reported(clock: FakeClock, age_s: int, has_earlier_message: bool) -> None:
    assert locate_old_message(clock, 18, 18, age_s, has_earlier_message)[1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its stamp is also that of a new message by the other clock"
)
@pytest.mark.parametrize(("age_s", "has_earlier_message"), [(16, False), (20, False), (18, True)])
def test_a_message_that_is_older_than_the_difference_of_the_clocks_gets_the_fix_of_its_own(
    clock: FakeClock, age_s: int, has_earlier_message: bool
) -> None:
    assert locate_old_message(clock, 18, 18, age_s, has_earlier_message)[0] < 0.01
