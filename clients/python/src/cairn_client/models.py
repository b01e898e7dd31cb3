"""The API's responses. Members that a newer node adds are ignored."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any, Generic, Literal, TypeVar

from pydantic import AwareDatetime, BaseModel

from .limits import CheckResult, iter_shortfalls

Include = Literal["missing", "cells"]
Role = Literal["robot", "satellite", "station"]
State = Literal["local", "in_transit", "saved"]


class Position(BaseModel):
    lat: float
    lon: float


class DownloadBudget(BaseModel):
    bytes_per_day: int | None = None
    """The limit in force, in wire bytes."""
    is_overridden: bool
    """Whether a client has set the limit, and not the configuration."""
    received_bytes: int
    day_ends_at: datetime


class PutResponse(BaseModel):
    id: str
    is_new: bool = False
    """False if the node already held the observation, which includes a retry after a lost response."""
    warnings: list[str] = []


class Header(Position):
    """The immutable description of an observation."""

    id: str
    source: str
    captured_at: datetime
    kind: str
    radius_m: float
    """The radius of the observed disc or, with a `footprint`, of a disc that contains it."""
    importance: float
    media_type: str
    properties: dict[str, Any]
    size_bytes: int
    payload_hash: str
    footprint: dict[str, Any] | None = None
    """A GeoJSON LineString or Polygon; None if the observed ground is the disc of `radius_m`."""
    width_m: float | None = None
    """The full width of a LineString `footprint`."""
    supersedes: list[str] = []
    """The ids of the observations that this one corrects."""


class Observation(Header):
    state: State
    is_retracted: bool = False
    is_unconfirmed: bool = False
    """Its robot is revoked, and the operator has not confirmed it. It may be false, and supersedes nothing."""
    superseded_by: list[str] = []
    """The ids of the unretracted observations, known to this node, that correct this one."""
    has_unknown_corrections: bool = False
    """The node has forgotten some corrections of this one, which `superseded_by` lacks."""


class RankedHeader(Header):
    value: float
    """What the observation adds to those listed before it."""
    is_unconfirmed: bool = False
    """Its robot is revoked, and the operator has not confirmed it. It may be false, so it shows no safe ground."""
    captured_in_future: bool = False
    """`captured_at` is more than two minutes ahead of the node's clock, so the observation's age is unknown."""
    superseded_by: list[str] = []
    """The ids of the unretracted observations, known to this node, that correct this one."""
    has_unknown_corrections: bool = False
    """The node has forgotten some corrections of this one, which `superseded_by` lacks."""
    route_offset_m: float | None = None
    """For a route: the distance along it to the first point at which its buffer touches the footprint."""
    passed_at: datetime | None = None
    """For a route with times: when the robot passes that point."""


class Route(BaseModel):
    """A planned drive, and the ground beside it that matters."""

    geometry: dict[str, Any]
    """A GeoJSON LineString."""
    buffer_m: float
    """The distance from the line, on each side."""
    times: list[AwareDatetime] | None = None
    """When the robot expects to pass each position of the line."""


PropertiesT = TypeVar("PropertiesT")


class Feature(BaseModel, Generic[PropertiesT]):
    geometry: dict[str, Any]
    properties: PropertiesT


class MissingScan(Position):
    """An observation of a kind that is not distinct, of which the node has only a summary."""

    id: str
    """The first 16 digits of the observation's id. An intent's `ids` accepts it."""
    source: str
    captured_at: datetime
    kind: str
    radius_m: float
    footprint: dict[str, Any] | None = None
    """A GeoJSON LineString or Polygon; None if the observed ground is the disc of `radius_m`."""
    width_m: float | None = None
    importance: float
    size_bytes: int
    """To within 4.5%."""
    is_unconfirmed: bool = False
    captured_in_future: bool = False


class NewestCapture(BaseModel):
    captured_at: datetime
    """Of the newest known observation, on board or not."""
    missing_id: str | None = None
    """If its payload is not on board: an id that an intent's `ids` accepts."""
    on_board_captured_at: datetime | None = None


class CellCaptures(Position):
    """One H3 cell of the queried ground, at its centre."""

    cell: str
    newest: dict[str, NewestCapture]
    """By kind. It lacks the kinds of which no known observation covers the cell."""


class KnownAmount(BaseModel):
    """What the fleet is known to have of the queried ground and one kind, the payloads on board included."""

    observation_count: int = 0
    size_bytes: int = 0
    covered_cell_count: int = 0
    value: float = 0
    on_board_bytes: int = 0
    on_board_value: float = 0
    since: datetime | None = None
    as_of: datetime | None = None
    """The figures count all captures after `since` that a station held then. If it is None, there may be more."""


class KindCoverage(BaseModel):
    """What the node holds of one kind, whatever the limits are. Ground that is not covered is unknown, not safe."""

    distinct: bool = True
    """No observation of this kind makes another redundant, and its headers travel ahead of its payloads."""
    observation_count: int
    pending_count: int = 0
    covered_cell_count: int
    covered_share: float
    """The share of the queried ground that lies in the footprints of the payloads on board."""
    newest_age_s: float | None
    oldest_age_s: float | None
    complete_since: datetime | None = None
    """The node has every header captured after this time that `complete_station` held at `complete_through`."""
    complete_through: datetime | None = None
    complete_station: str | None = None
    unheard_stations: list[str] | None = None
    """The stations whose state `complete_station` lacked. With at most one, the answer has every saved hazard."""
    complete_delay_s: float | None = None
    """Its states of the other stations may be this much older than `complete_through`. 0 over terrestrial links."""
    lacks_history: bool = True
    """The kind is distinct, and `complete_since` does not reach back to `since`, or without it by `max_history_s`."""
    max_history_s: float | None = None
    """The operator has declared older observations obsolete, so they may be absent. None if it is unlimited."""
    known: KnownAmount = KnownAmount()

    def _clear_claim(self) -> None:
        self.complete_since = self.complete_through = self.complete_station = None
        self.unheard_stations = self.complete_delay_s = None
        self.lacks_history = self.distinct


class FeatureCollection(BaseModel, Generic[PropertiesT]):
    features: list[Feature[PropertiesT]]


class ObservationCollection(FeatureCollection[PropertiesT], Generic[PropertiesT]):
    @property
    def observations(self) -> list[PropertiesT]:
        return [feature.properties for feature in self.features]


class Matches(ObservationCollection[RankedHeader]):
    """Observations that match an area or a route. `features` are those whose payloads are on board."""

    pending: list[Feature[RankedHeader]] = []
    """The observations of which only the header is on board."""
    missing: list[Feature[MissingScan]] | None = None
    """With `include`: the known scans that are not on board. A watch has the whole list, and only if it has changed."""
    cells: list[CellCaptures] | None = None
    """The same for each cell's newest known captures."""
    truncated: bool
    cursor: str = ""
    """A watch with this cursor reports later changes."""

    @property
    def pending_observations(self) -> list[RankedHeader]:
        return [feature.properties for feature in self.pending]

    @property
    def missing_scans(self) -> list[MissingScan]:
        return [feature.properties for feature in self.missing or []]


class Arrivals(Matches):
    """The changes of an answer since a cursor. Each entry replaces that of its id. A timeout gives empty lists."""

    removed: list[str] = []
    """The ids that have left the answer: retracted, superseded, evicted, or made redundant."""
    reset: bool = False
    """The lists are the whole answer, and every earlier entry is void."""
    catching_up: bool = False
    """The node is a station that may not yet hold all that it should, so the changes may drop entries that exist."""

    @property
    def has_changes(self) -> bool:
        """False after a timeout."""
        has_lists = self.missing is not None or self.cells is not None
        return has_lists or self.reset or bool(self.features or self.pending or self.removed)


class Answer(Matches):
    """What the node holds of an area, most useful first."""

    answered_at: datetime
    cell_count: int
    coverage: dict[str, KindCoverage]
    estimated_recall: float | None = None
    """The estimated share on board of the value that other robots have added; None if the node cannot tell."""
    catching_up: bool
    manifest_number: int | None = None
    """The last manifest that the node has whole; None from release 0.4.0. Later retractions may be missing."""
    last_contact_at: datetime | None
    next_contact_at: datetime | None

    @property
    def current_observations(self) -> list[RankedHeader]:
        """What a map should show: the entries of both lists, except those that a correction has replaced.

        A correction that is dated in the future replaces nothing. An entry with `has_unknown_corrections` stays,
        because it may be a hazard, and fails `check_limits`.
        """
        headers = self.observations + self.pending_observations
        future_ids = {header.id for header in headers if header.captured_in_future}
        return [header for header in headers if future_ids.issuperset(header.superseded_by)]

    def check_limits(
        self,
        *,
        max_age_s: float,
        kinds: Sequence[str] | None = None,
        min_history_s: float | None = None,
        min_covered_share: Mapping[str, float] | None = None,
        min_estimated_recall: float | None = None,
    ) -> CheckResult:
        """Return whether this answer was fresh and complete enough at `answered_at`, and if not, why.

        For each of `kinds` (default: the distinct ones), the node must have every header that a station held
        `max_age_s` ago. `min_history_s` accepts headers that are complete only that far back, and requires that if it
        exceeds a kind's `max_history_s`. `min_covered_share` is by kind, such as `terrain_scan`.
        A true result does not mean that the ground is free of hazards.
        """
        shares = min_covered_share or {}
        return CheckResult(list(iter_shortfalls(self, max_age_s, kinds, min_history_s, shares, min_estimated_recall)))

    def apply_changes(self, changes: Arrivals) -> None:
        """Update the lists, `catching_up` and `cursor` from a watch. The lists lose their order.

        `coverage` stays, but loses its claims with `reset` or `catching_up`: `check_limits` then needs a new query.
        """
        if changes.reset or changes.catching_up:
            for coverage in self.coverage.values():
                coverage._clear_claim()
        self.catching_up = changes.catching_up
        void_ids = {header.id for header in changes.observations + changes.pending_observations}.union(changes.removed)
        for entries, additions in [(self.features, changes.features), (self.pending, changes.pending)]:
            kept = [entry for entry in entries if not changes.reset and entry.properties.id not in void_ids]
            entries[:] = kept + additions
        self.missing = self.missing if changes.missing is None else changes.missing
        self.cells = self.cells if changes.cells is None else changes.cells
        self.truncated = changes.truncated or (self.truncated and not changes.reset)
        self.cursor = changes.cursor


class Page(ObservationCollection[Header]):
    """Part of the listing, in order of arrival at the node."""

    retracted_ids: set[str] = set()
    unconfirmed_ids: set[str] = set()
    """The features of revoked robots that the operator has not confirmed."""
    superseded_by: dict[str, list[str]] = {}
    """By the id of a feature: the unretracted observations that correct it."""
    ids_with_unknown_corrections: set[str] = set()
    """The features of which the node has forgotten some corrections."""
    next_cursor: str | None
    resume_cursor: str
    """Lists what arrives after this page, also when it is the last."""
    partial: bool = False
    """The station is catching up, or the node cannot read a header, so observations may be missing."""
    missing_count: int = 0
    """The observations that the station knows to exist and lacks, whatever the filters."""


class AreaProperties(BaseModel):
    name: str


class Explanation(BaseModel):
    id: str
    state: State
    storage_class: Literal["cache", "custody"] | None
    receipted_by: list[str]
    carried_by: list[str]
    own_value: float
    expected_gain: float
    archive_term: float
    score: float
    reason: str


class Intent(BaseModel):
    name: str
    area: str | None = None
    geometry: dict[str, Any] | None = None
    route: Route | None = None
    kinds: list[str] | None = None
    ids: list[str] | None = None
    probability: float | None = None
    expected_at: datetime
    expires_at: datetime | None = None


class ExpectedPass(BaseModel):
    peer: str
    start_at: datetime
    end_at: datetime
    expected_gain: float | None


class IntentProgress(BaseModel):
    declared_at: datetime
    is_known_to_station: bool
    estimated_recall: float | None
    passes: list[ExpectedPass]


class IntentList(BaseModel):
    intents: list[Intent]


class Backlog(BaseModel):
    """The unsaved observations in the node's custody."""

    count: int
    bytes: int
    oldest_unsaved_age_s: float | None


class Storage(BaseModel):
    capacity_bytes: int
    custody_bytes: int
    cache_bytes: int
    partial_bytes: int


class Pass(BaseModel):
    peer: str
    start_at: datetime
    end_at: datetime


class Archive(BaseModel):
    """A station's two storage tiers."""

    location: str
    error: str | None
    packed_count: int
    packed_bytes: int
    local_bytes: int
    local_capacity_bytes: int
    oldest_check_age_s: float | None = None
    scrub_period_s: int = 0
    pending_check_count: int = 0
    damaged_object_count: int = 0
    unrecovered_count: int = 0
    needs_confirmation: bool = False


class StationClaims(BaseModel):
    """What a station can tell robots about the completeness of their hazards."""

    complete_through: datetime | None
    unheard_stations: list[str]
    max_unheard_stations: int


class Status(BaseModel):
    node: str
    role: Role
    version: str
    time: datetime
    catching_up: bool
    missing_count: int = 0
    catch_up_remaining_s: float | None = None
    live_stream_count: int = 0
    full: bool
    observation_count: int
    position: Position | None
    backlog: Backlog
    storage: Storage
    archive: Archive | None = None
    claims: StationClaims | None = None
    removals: dict[str, int]
    counters: dict[str, int]
    lost: list[str]
    open_links: list[str]
    last_contact_at: datetime | None
    manifest_number: int
    plan_number: int
    plan_expires_at: datetime | None
    recent_passes: list[Pass]
    coming_passes: list[Pass]
    warnings: list[str]


class Kind(BaseModel):
    name: str
    weight: float
    half_life_s: float
    distinct: bool = False
    max_age_s: float | None = None
    max_history_s: float | None = None


class HealthDetails(BaseModel):
    free_bytes: int
    nominal_capacity_bytes: int | None = None
    manifest_number: int
    manifest_version_sum: int | None = None
    plan_number: int
    run_id: int | None = None
    missed_pass_count: int
    released_count: int | None = None
    released_at: datetime | None = None
    clock_error_s: float | None


class Health(BaseModel):
    reported_at: datetime
    observation_count: int
    backlog_count: int
    backlog_bytes: int
    used_bytes: int
    capacity_bytes: int
    position: Position | None
    lost_count: int
    plan_expires_at: datetime | None
    header_format: int | None = None
    """The newest header format that the node reads; None for the first release, which reads only 1."""
    details: HealthDetails | None = None


class FleetNode(BaseModel):
    name: str
    role: Role
    revoked: bool
    health: Health | None
    """None if no report of that node has reached the answering node."""


class Fleet(BaseModel):
    cell_resolution: int
    kinds: list[Kind]
    nodes: list[FleetNode]


EntryState = Literal["pending", "provisional", "final", "incomparable"]
SupplyCause = Literal["missed_passes", "captured_after_pass", "no_notice", "not_delivered", "not_known"]


class AreaEntry(BaseModel):
    """A robot's query of ground that it was about to enter. `/openapi.json` describes each member."""

    robot: str
    area: str | None
    position: Position | None
    entered_at: datetime
    state: EntryState
    awaited_robot_count: int
    awaited_robots: list[str]
    recall: float | None
    """None if other robots had added no value, or if the entry is not evaluated."""
    estimated_recall: float | None
    hazard_count: int | None
    listed_hazard_count: int
    blind: bool
    claim_age_s: int | None
    old_claim: bool
    notice_s: int | None
    contact_age_s: int | None
    missed_pass_count: int
    cause: SupplyCause | None
    """Present if the entry was poorly supplied."""


class EntrySummary(BaseModel):
    entry_count: int
    entry_recall: float | None
    tail_recall: float | None
    final_count: int
    blind_count: int
    old_claim_count: int
    causes: dict[str, int]


class EntryList(BaseModel):
    answered_at: datetime
    since: datetime
    summary: EntrySummary
    entries: list[AreaEntry]
    truncated: bool


class PassBytes(BaseModel):
    """The wire bytes at the published rates, and the payload bytes that arrived."""

    planned_up_bytes: int
    planned_down_bytes: int
    uploaded_bytes: int
    downloaded_bytes: int


class ReportedPass(Pass, PassBytes):
    planned: bool
    missed: bool


class RobotPasses(PassBytes):
    """The passes in a robot's last report, which covers up to 24 hours."""

    robot: str
    reported_at: datetime | None
    pass_count: int
    missed_count: int
    unreported_count: int
    """The planned passes since its last report whose satellite or station has reported since."""
    passes: list[ReportedPass] = []


class PassList(BaseModel):
    robots: list[RobotPasses]
