"""The messages of one topic, from their arrival until the node has stored them. Each is stored, or counted."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from datetime import datetime, timezone
from http import HTTPStatus
from typing import Any

from cairn_client import ApiError, Client
from cairn_client.terrain.frame import MapFrame
from shapely.geometry import Point
from shapely.geometry.base import BaseGeometry

from .clock import Arrival
from .fixes import Fix, FixHistory
from .georeference import MAX_POSE_OFFSET_S, Georeferencer
from .known_hazards import OwnHazard
from .locations import build_ground, iter_locations
from .pauses import MAX_LOSSLESS_PAUSE_S, PauseTracker
from .settings import ObservationTopic, Settings
from .stamp_clocks import ClockEstimate, StampClocks

# The memory of the messages that wait. Each counts with its payload and `CAPTURE_OVERHEAD_BYTES`.
MAX_WAITING_BYTES = 256 << 20
CAPTURE_OVERHEAD_BYTES = 1024
# How long a message waits for a later fix or pose. Pauses of the bridge do not count.
LOOKUP_TIMEOUT_S = 5
RETRY_DELAY_S = 0.5
# Status 400 without a `field` can also mean that the request stalled.
MAX_REFUSAL_COUNT = 3
# An uncertain clock is reported if the other one gives a fix that is further away.
MAX_CLOCK_DISPLACEMENT_M = 2


@dataclass(frozen=True)
class RecordingContext:
    """What the queues of all topics share."""

    client: Client
    frame: MapFrame
    settings: Settings
    fixes: FixHistory
    pauses: PauseTracker
    georeferencer: Georeferencer


@dataclass(eq=False)
class Capture:
    payload: bytes
    stamp_s: float
    """From the header, or 0."""
    frame_name: str
    arrival: Arrival
    vertices: list[tuple[float, float]] | None = None
    """Of a point or polygon. Any other message is stored at `fix`."""
    publisher_id: bytes = b""
    clock: ClockEstimate | None = None
    fix: Fix | None = None
    ground: BaseGeometry | None = None
    """In the map frame, once it is known."""
    georeference: dict[str, Any] = field(default_factory=dict)
    queued_at_s: float = 0
    """By `PauseTracker.active_duration_s`."""
    refusal_count: int = 0
    key: object = field(default_factory=object)
    """Identifies the capture without keeping its payload in memory."""

    def get_time_s(self) -> float:
        return self.stamp_s or self.arrival.system_time_s

    def get_size_bytes(self) -> int:
        return len(self.payload) + CAPTURE_OVERHEAD_BYTES


class CaptureQueue:
    """The main thread adds and locates captures, and another runs `put_captures`. Any thread may read the rest."""

    def __init__(self, context: RecordingContext, topic: ObservationTopic, log_problem: Callable[[str], None]) -> None:
        self._context = context
        self.topic = topic
        self._log_problem = log_problem
        self._condition = threading.Condition()
        self._unlocated: deque[Capture] = deque()
        self._waiting: deque[Capture] = deque()
        self._waiting_bytes = 0
        self._completed_hazards: dict[object, OwnHazard] = {}
        self._has_hazards = topic.kind in context.settings.hazard_kinds
        self._clocks = StampClocks()
        # The stamp and the publication time of the last message that `min_interval_s` has admitted.
        self._admitted_times_s: tuple[float, float] | None = None
        self._lost_count = self._thinned_count = self._missing_pose_count = self._uncertain_clock_count = 0
        self._loss_cause = self._last_warning = ""
        self._delay_cause: str | None = None
        self.completed_at_s = 0.0
        """When the node last stored or refused a message, by the monotonic clock."""

    def count_waiting(self) -> int:
        with self._condition:
            return len(self._unlocated) + len(self._waiting)

    def list_located(self) -> list[Capture]:
        with self._condition:
            return list(self._waiting)

    def take_hazards(self) -> dict[object, OwnHazard]:
        """Return the hazards that wait for the node, and those that it has stored or refused since the last call."""
        with self._condition:
            hazards, self._completed_hazards = self._completed_hazards, {}
            waiting = self.list_located() if self._has_hazards else []
        return hazards | {capture.key: self._build_hazard(capture, None) for capture in waiting}

    def _build_hazard(self, capture: Capture, observation_id: str | None) -> OwnHazard:
        assert capture.ground is not None
        shape = capture.ground, self.topic.radius_m if isinstance(capture.ground, Point) else 0
        return OwnHazard(shape, observation_id)

    def list_failures(self) -> list[str]:
        """A loss stays in the list for as long as the bridge runs."""
        name = self.topic.topic
        failures = [self._describe_losses()] if self._lost_count else []
        if pause_count := self._context.pauses.long_pause_count:
            failures.append(
                f"an unknown number of messages of {name} may be lost: "
                f"the bridge was paused {pause_count} time(s) for over {MAX_LOSSLESS_PAUSE_S} s"
            )
        if self._missing_pose_count and self._context.georeferencer.has_odometry:
            failures.append(self._describe_missing_poses())
        if self._uncertain_clock_count:
            failures.append(
                f"{self._uncertain_clock_count} message(s) of {name} may be stored at a wrong position: "
                "the receiver's clock differs from the system's, and their stamps could be by either"
            )
        if cause := self._delay_cause:
            failures.append(f"{self.count_waiting()} message(s) of {name} wait for the node: {cause}")
        return failures

    def get_values(self) -> dict[str, object]:
        name = self.topic.topic
        values: dict[str, object] = {
            f"{name}.lost_count": self._lost_count,
            f"{name}.waiting_count": self.count_waiting(),
            f"{name}.thinned_count": self._thinned_count,
            f"{name}.missing_pose_count": self._missing_pose_count,
        }
        return values | {f"{name}.last_warning": self._last_warning} if self._last_warning else values

    def record_loss(self, cause: str, count: int = 1) -> None:
        with self._condition:
            self._lost_count += count
            self._loss_cause = cause
            # The next message replaces the lost one.
            self._admitted_times_s = None
            self._log_problem(self._describe_losses())

    def admit_message(self, stamp_s: float, published_at_s: float) -> bool:
        """Apply `min_interval_s` to the stamps or, if they do not differ, to the times of publication."""
        with self._condition:
            if self._admitted_times_s:
                last_stamp_s, last_published_at_s = self._admitted_times_s
                if abs(stamp_s - last_stamp_s or published_at_s - last_published_at_s) < self.topic.min_interval_s:
                    self._thinned_count += 1
                    return False
            self._admitted_times_s = stamp_s, published_at_s
            return True

    def add_capture(self, capture: Capture) -> None:
        capture.queued_at_s = self._context.pauses.active_duration_s
        with self._condition:
            if self._waiting_bytes + capture.get_size_bytes() > MAX_WAITING_BYTES:
                return self.record_loss(f"the messages that wait for the node would exceed {MAX_WAITING_BYTES} bytes")
            self._unlocated.append(capture)
            self._waiting_bytes += capture.get_size_bytes()
        self.locate_captures()

    def locate_captures(self, *, may_wait: bool = True) -> None:
        """Pass each capture to `put_captures` once its fix and pose have arrived, or their timeout has expired."""
        while self._unlocated:
            capture = self._unlocated[0]
            try:
                if not self._locate_capture(capture, may_wait):
                    return
            except Exception as error:  # No message may end the bridge.
                self.record_loss(str(error))
                self._remove_capture(self._unlocated, capture)
                continue
            with self._condition:
                self._waiting.append(self._unlocated.popleft())
                self._condition.notify()

    def abandon_waiting(self) -> int:
        """Count the waiting messages as lost, and return their number."""
        with self._condition:
            count = self.count_waiting()
            self._unlocated.clear()
            self._waiting.clear()
            self._delay_cause = None
        if count:
            self.record_loss("the bridge stopped before the node confirmed it", count)
        return count

    def put_captures(self) -> None:
        while True:
            if not self.put_next_capture():
                time.sleep(RETRY_DELAY_S)

    def put_next_capture(self) -> bool:
        """Wait for a capture, and put it. Return False if it stays queued: only a refusal of itself discards it."""
        with self._condition:
            self._condition.wait_for(lambda: self._waiting)
            capture = self._waiting[0]
        observation_id = None
        try:
            observation_id = self._put_capture(capture)
        except Exception as error:
            if is_refusal(error):
                capture.refusal_count += MAX_REFUSAL_COUNT if getattr(error, "field", None) else 1
            if capture.refusal_count < MAX_REFUSAL_COUNT:
                with self._condition:
                    self._delay_cause = str(error)[-200:]
                    # If the error is specific to this capture, it must not block the others.
                    self._waiting.rotate(-1)
                return False
            self.record_loss(str(error))
        self.completed_at_s, self._delay_cause = time.monotonic(), None
        with self._condition:
            if self._has_hazards:
                self._completed_hazards[capture.key] = self._build_hazard(capture, observation_id)
            self._remove_capture(self._waiting, capture)
        return True

    def _remove_capture(self, captures: deque[Capture], capture: Capture) -> None:
        with self._condition:
            # It is empty after `abandon_waiting`.
            if captures:
                assert captures[0] is capture
                self._waiting_bytes -= captures.popleft().get_size_bytes()

    def _describe_losses(self) -> str:
        return f"{self._lost_count} message(s) of {self.topic.topic} were not stored; the last: {self._loss_cause}"

    def _describe_missing_poses(self) -> str:
        return (
            f"{self._missing_pose_count} message(s) of {self.topic.topic} have no georeference: they are not in the "
            f"frame {self._context.settings.map_frame!r}, and odometry/global has no pose in that frame within "
            f"{MAX_POSE_OFFSET_S} s of their time"
        )

    def _locate_capture(self, capture: Capture, may_wait: bool) -> bool:
        """Return False if the capture waits for a fix or a pose. Raises `ValueError` if it has no position."""
        context, settings = self._context, self._context.settings
        if capture.vertices is not None:
            if capture.frame_name != settings.map_frame:
                raise ValueError(f"frame_id is {capture.frame_name!r}, expected {settings.map_frame!r}")
            capture.ground, capture.vertices = build_ground(capture.vertices), None
            return True
        if not capture.clock and (last_fix := context.fixes.last_fix):
            capture.clock = self._clocks.classify_stamp(
                capture.publisher_id, capture.stamp_s, capture.arrival, last_fix
            )
        clock = capture.clock or ClockEstimate(is_receiver_time=False, is_certain=True)
        fix, is_final = context.fixes.find_fix(capture.stamp_s, capture.arrival, clock.is_receiver_time)
        is_pending = not is_final or context.georeferencer.is_pose_pending(capture.frame_name, capture.get_time_s())
        timeout_s = LOOKUP_TIMEOUT_S + (0 if fix else settings.max_fix_age_s)
        if is_pending and may_wait and context.pauses.active_duration_s - capture.queued_at_s < timeout_s:
            return False
        if fix is None:
            raise ValueError("no position fix has arrived within max_fix_age_s of its time")
        capture.fix, capture.ground = fix, context.frame.project_geometry(Point(fix.lon, fix.lat))
        if not clock.is_certain:
            other_fix = context.fixes.find_fix(capture.stamp_s, capture.arrival, not clock.is_receiver_time)[0] or fix
            other_point = context.frame.project_geometry(Point(other_fix.lon, other_fix.lat))
            self._uncertain_clock_count += other_point.distance(capture.ground) > MAX_CLOCK_DISPLACEMENT_M
        properties = context.georeferencer.build_properties(capture.frame_name, capture.get_time_s())
        if properties is None:
            self._missing_pose_count += 1
            self._log_problem(self._describe_missing_poses())
        capture.georeference = properties or {}
        return True

    def _put_capture(self, capture: Capture) -> str:
        """Return the observation's id. Raises the error of the last location if the node refuses them all."""
        topic, refusal = self.topic, None
        locations: Iterable[dict[str, Any]]
        if capture.fix:
            locations = [{"lat": capture.fix.lat, "lon": capture.fix.lon, "radius_m": topic.radius_m}]
        else:
            locations = iter_locations(capture.ground, topic.radius_m, self._context.frame)
        for location in locations:
            try:
                response = self._context.client.put_observation(
                    capture.payload,
                    kind=topic.kind,
                    captured_at=datetime.fromtimestamp(capture.get_time_s(), timezone.utc),
                    importance=topic.importance,
                    media_type="application/cdr",
                    properties={"ros_type": topic.type, **capture.georeference},
                    **location,
                )
            except ApiError as error:
                # Status 409 also means that the fleet has not enabled footprints.
                if not (is_refusal(error) or error.status == HTTPStatus.CONFLICT):
                    raise
                refusal = error
            else:
                self._last_warning = "; ".join(response.warnings) or self._last_warning
                return response.id
        assert refusal
        raise refusal


def is_refusal(error: Exception) -> bool:
    """Return whether the node has refused the content of the request. Any other error can pass."""
    return isinstance(error, ApiError) and error.status in (HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE)
