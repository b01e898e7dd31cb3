"""The ROS bridge's mask and terrain grid, with a simulated node."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
import shapely
from cairn_client import ApiError, NotFoundError, TransportError
from cairn_client.models import Answer, Feature, KindCoverage, RankedHeader
from cairn_client.terrain.grid import Extent
from cairn_ros import terrain_grid
from cairn_ros.keepout import resample_mask
from cairn_ros.known_hazards import OwnHazard
from cairn_ros.mask_builder import Mask, MaskBuilder
from cairn_ros.path_intent import PathIntent
from cairn_ros.terrain_grid import SlopeLayer, SteepCells, select_grid
from cairn_ros.track import Track
from shapely.geometry import Point

from ros_logic_support import FRAME, FakeClock, create_settings

START = datetime(2027, 7, 1, tzinfo=UTC)


class FakeNode:
    """Answers queries of a polygon. A superseded hazard is only in the answer for `select="all"`."""

    def __init__(self) -> None:
        self.headers: dict[str, RankedHeader] = {}
        self.now = START
        self.complete_since = START - timedelta(days=365)
        self.complete_through: datetime | None = START
        self.lacks_history = False
        self.manifest_number = 1
        self.error: Exception | None = None
        self.held_retracted_ids: set[str] = set()

    def get_status(self, **_: object) -> SimpleNamespace:
        return SimpleNamespace(node="rover")

    def get_observation(self, observation_id: str, **_: object) -> SimpleNamespace:
        if observation_id not in self.held_retracted_ids:
            raise NotFoundError(404, "not held")
        return SimpleNamespace(is_retracted=True)

    def add_hazard(self, name: str, x: float, y: float, age: timedelta = timedelta(), source: str = "other") -> None:
        lon, lat = FRAME.unproject_geometry(Point(x, y)).coords[0]
        self.headers[name] = RankedHeader.model_construct(
            id=name,
            source=source,
            kind="thaw_hole",
            lat=lat,
            lon=lon,
            radius_m=0.5,
            captured_at=self.now - age,
            properties={},
        )

    def query_area(self, *, geometry: dict[str, Any], select: str = "best", **_: object) -> Answer:
        self.now += timedelta(seconds=1)
        if self.error:
            raise self.error
        ground = shapely.geometry.shape(geometry)
        headers = [it for it in self.headers.values() if ground.contains(Point(it.lon, it.lat))]
        coverage = KindCoverage(
            observation_count=0,
            covered_cell_count=0,
            covered_share=0,
            newest_age_s=None,
            oldest_age_s=None,
            complete_since=self.complete_since,
            complete_through=self.complete_through,
            lacks_history=self.lacks_history,
        )
        return Answer.model_construct(
            features=[
                Feature.model_construct(properties=it) for it in headers if select == "all" or not it.superseded_by
            ],
            truncated=False,
            catching_up=False,
            answered_at=self.now,
            coverage={"thaw_hole": coverage},
            manifest_number=self.manifest_number,
            next_contact_at=None,
        )


class SimulatedBridge:
    """Unverified ground costs 1, so that every hazard shows."""

    def __init__(self, clock: FakeClock, **changes: object) -> None:
        settings = create_settings(**{"unverified_cost": 1, "mask_margin_m": 30, "hazard_margin_m": 1} | changes)
        self.clock, self.node = clock, FakeNode()
        self.intent = PathIntent(self.node, FRAME, settings)
        self.builder = MaskBuilder(self.node, FRAME, self.intent, Track(FRAME, 3, 3600), settings)

    def build_mask(self, x: float = 0.25, y: float = 0.25) -> Mask:
        return self.builder.build_mask(self.clock.create_fix(x, y))


def get_cost(mask: Mask, x: float, y: float) -> int:
    return int(mask.costs[mask.extent.locate_cell(Point(x, y))])


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> FakeClock:
    return FakeClock(monkeypatch)


@pytest.mark.parametrize("seed", range(8))
def test_only_a_correction_or_a_retraction_opens_a_hazard(clock: FakeClock, seed: int) -> None:
    """The node loses headers and claims, fails and recovers, while the robot moves beyond its mask and back."""
    generator, bridge = np.random.default_rng(seed), SimulatedBridge(clock)
    node, current_points, seen_names = bridge.node, {}, set()
    free_points = generator.permutation([(x, y) for x in range(-20, 140, 8) for y in range(-20, 21, 8)]).tolist()
    removed_points, fleet_headers, position_x, lost_check_count = [], {}, 0, 0
    lost_names = set()
    for step in range(150):
        action = generator.choice(["add", "add", "lose", "fail", "pass", "correct", "retract", "move", "plan"])
        node.error = None
        if action == "add":
            current_points[str(step)] = free_points.pop()
            node.add_hazard(str(step), *current_points[str(step)])
            fleet_headers[str(step)] = node.headers[str(step)]
        elif action == "lose":
            node.headers = {name: it for name, it in node.headers.items() if generator.random() < 0.3}
            node.complete_through = None
            lost_names |= current_points.keys() - node.headers.keys()
        elif action == "fail":
            node.error = generator.choice([TransportError("timeout"), ApiError(500, "disk")])
        elif action == "pass":
            node.headers, node.complete_through = dict(fleet_headers), node.now
        elif action in ("correct", "retract") and (names := sorted(current_points.keys() & node.headers.keys())):
            name = generator.choice(names)
            removed_points.append(current_points.pop(name))
            if action == "correct":
                node.headers[name].superseded_by = ["correction"]
            else:
                del node.headers[name], fleet_headers[name]
                node.manifest_number += 1
                # The absence of a hazard that no answer has listed since its loss is no evidence.
                node.held_retracted_ids |= {name} & lost_names
        elif action == "move":
            position_x = generator.choice([0, 120])
        elif action == "plan":
            bridge.intent.set_path([(position_x, 0), (generator.choice([position_x, 60]), 0)])
        mask = bridge.build_mask(position_x)
        polygon = mask.extent.build_polygon().buffer(-1)
        visible = {name: point for name, point in current_points.items() if polygon.contains(Point(point))}
        seen_names |= set() if node.error else visible.keys() & node.headers.keys()
        lost_names -= set() if node.error else visible.keys() & node.headers.keys()
        assert all(get_cost(mask, *visible[name]) == 100 for name in seen_names & visible.keys())
        lost_check_count += len(seen_names & visible.keys() - node.headers.keys())
        if not mask.failures:
            assert all(get_cost(mask, *point) == 0 for point in removed_points if polygon.contains(Point(point)))
    assert lost_check_count


def test_a_correction_clears_a_hazard_while_the_check_fails(clock: FakeClock) -> None:
    bridge = SimulatedBridge(clock)
    bridge.node.complete_through = None
    bridge.node.add_hazard("hole", 10, 0)
    assert get_cost(bridge.build_mask(), 10, 0) == 100
    bridge.node.headers["hole"].superseded_by = ["correction"]
    assert get_cost(bridge.build_mask(), 10, 0) == 1


def test_a_passing_check_clears_no_hazard_that_its_claim_does_not_cover(clock: FakeClock) -> None:
    bridge = SimulatedBridge(clock, min_history_s=3600)
    node = bridge.node
    node.add_hazard("old", 10, 0, timedelta(days=30))
    node.add_hazard("new", -10, 0)
    bridge.build_mask()
    node.headers, node.lacks_history, node.complete_since = {}, True, START - timedelta(days=1)
    mask = bridge.build_mask()
    assert (mask.failures, get_cost(mask, 10, 0), get_cost(mask, -10, 0)) == ([], 100, 100)
    node.complete_through = node.now
    mask = bridge.build_mask()
    assert (get_cost(mask, 10, 0), get_cost(mask, -10, 0)) == (100, 100)
    node.manifest_number += 1
    mask = bridge.build_mask()
    assert (get_cost(mask, 10, 0), get_cost(mask, -10, 0)) == (100, 0)


@pytest.mark.parametrize(
    ("source", "shows_loss", "new_manifest_count"),
    [("rover", True, 0), ("rover", False, 1), ("other", False, 0), ("other", True, 1)],
)
def test_a_lost_hazard_outlasts_new_claims_and_manifests_until_the_node_states_its_retraction(
    clock: FakeClock, source: str, shows_loss: bool, new_manifest_count: int
) -> None:
    bridge = SimulatedBridge(clock)
    node = bridge.node
    node.add_hazard("hole", 10, 0, source=source)
    bridge.build_mask()
    node.headers, node.complete_through = {}, None
    if shows_loss:
        bridge.build_mask()
    node.complete_through = node.now + timedelta(seconds=1)
    node.manifest_number += new_manifest_count
    mask = bridge.build_mask()
    assert (mask.failures, get_cost(mask, 10, 0)) == ([], 100)
    node.held_retracted_ids.add("hole")
    node.manifest_number += 1
    assert get_cost(bridge.build_mask(), 10, 0) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node states no retraction of a header that it lacks")
def test_another_robots_hazard_outlasts_a_loss_that_coincides_with_a_new_manifest(clock: FakeClock) -> None:
    bridge = SimulatedBridge(clock)
    bridge.node.add_hazard("hole", 10, 0)
    bridge.build_mask()
    bridge.node.headers, bridge.node.manifest_number = {}, 2
    assert get_cost(bridge.build_mask(), 10, 0) == 100


@pytest.mark.parametrize("error", [None, TransportError("timeout")])
def test_the_mask_around_the_robot_has_the_hazards_of_the_mask_of_its_path(
    clock: FakeClock, error: Exception | None
) -> None:
    bridge = SimulatedBridge(clock)
    bridge.node.add_hazard("hole", 5, 0)
    assert get_cost(bridge.build_mask(), 0.25, 0.25) == 0
    bridge.node.headers, bridge.node.complete_through, bridge.node.error = {}, None, error
    bridge.intent.set_path([(0, 0), (10_000, 10_000)])
    mask = bridge.build_mask()
    assert (mask.extent.resolution_m, get_cost(mask, 0.25, 0.25), get_cost(mask, 5, 0)) == (0.5, 1, 100)


@pytest.mark.parametrize("error", [None, TransportError("timeout")])
def test_an_own_hazard_is_closed_until_an_answer_lists_its_correction(
    clock: FakeClock, error: Exception | None
) -> None:
    bridge, shape = SimulatedBridge(clock), (Point(10, 0), 2)
    bridge.node.error = error
    for hazards in {"capture": OwnHazard(shape, None)}, {}, {"capture": OwnHazard(shape, "hole")}, {}:
        bridge.builder.hazards.add_own_hazards(hazards)
        mask = bridge.build_mask()
        assert [get_cost(mask, x, 0) for x in (10, 12.5, 14)] == [100, 100, 1 if error else 0]
    bridge.node.error = None
    bridge.node.add_hazard("hole", 10, 0)
    bridge.node.headers["hole"].superseded_by = ["correction"]
    assert get_cost(bridge.build_mask(), 10, 0) == 0


def test_a_long_path_closes_the_robots_cell_in_no_grid_through_the_mask(clock: FakeClock) -> None:
    """Cells of 1.2 m are not aligned with the terrain's, so a closed neighbour can overlap the robot's cell."""
    bridge, slopes = SimulatedBridge(clock, resolution_m=0.3, max_slope_deg=10), create_flat_slopes(1)
    bridge.node.add_hazard("hole", -1.3, 0.6)
    bridge.intent.set_path([(0, 0), (1500, 1500)])
    mask = bridge.build_mask(1.5, 0.5)
    extent, costs = select_grid([slopes], (mask.extent, mask.costs), mask.position)
    assert costs[extent.locate_cell(mask.position)] == 0


def create_flat_slopes(resolution_m: float) -> tuple[Extent, np.ndarray]:
    return Extent(-8 * resolution_m, -8 * resolution_m, 16, 16, resolution_m), np.zeros((16, 16), np.int8)


@pytest.mark.parametrize(
    ("path_cost", "local_cost", "expected_resolution_m"),
    [(50, 0, 4), (100, 0, 1), (-1, 0, 1), (100, -1, 1), (100, 100, 4)],
)
def test_the_terrain_grid_spans_the_path_unless_that_costs_the_robots_cell(
    path_cost: int, local_cost: int, expected_resolution_m: int
) -> None:
    candidates = [create_flat_slopes(4), create_flat_slopes(1)]
    candidates[0][1][8, 8], candidates[1][1][8, 8] = path_cost, local_cost
    extent, _ = select_grid(candidates, create_flat_slopes(4), Point(0.5, 0.5))
    assert extent.resolution_m == expected_resolution_m


def test_steep_ground_stays_closed_until_a_check_passes(monkeypatch: pytest.MonkeyPatch) -> None:
    def redraw_costs(min_x: int, costs: list[int], is_verified: bool, hazard_x: int | None = None) -> list[int]:
        layer.extent = Extent(min_x, 0, len(costs), 1, 1)
        is_hazard = np.array([[min_x + index == hazard_x for index in range(len(costs))]])
        cost_map = SimpleNamespace(
            extent=layer.extent,
            costs=np.array([costs], np.int8),
            is_hazard=is_hazard,
            check=is_verified,
            is_queried=np.ones_like(is_hazard),
        )
        monkeypatch.setattr(terrain_grid, "build_map", lambda *_, **__: cost_map)
        layer.redraw_slopes()
        return layer.get_slopes()[1][0].tolist()

    layer = SlopeLayer(None, FRAME, create_settings(), 10, SteepCells())
    assert redraw_costs(0, [0, 0, 100, 100], True, hazard_x=3) == [0, 0, 100, 100]
    assert redraw_costs(1, [-1, -1, -1, -1], False) == [-1, 100, -1, -1]
    assert redraw_costs(0, [5, 5, 5, 5], False) == [5, 5, 100, 5]
    assert redraw_costs(1, [5, 5, 5, 5], True) == [5, 5, 5, 5]


def test_steep_cells_are_shared_by_the_layers_and_outlast_a_change_of_resolution() -> None:
    def merge_costs(layer: str, resolution_m: int, costs: list[int], is_verified: bool) -> list[int]:
        extent, is_hazard = Extent(0, 0, len(costs), 1, resolution_m), np.zeros((1, len(costs)), bool)
        fields = {"costs": np.array([costs], np.int8), "is_hazard": is_hazard, "is_queried": ~is_hazard}
        return steep_cells.merge_map(layer, SimpleNamespace(extent=extent, check=is_verified, **fields))[1][0].tolist()

    steep_cells = SteepCells()
    merge_costs("local", 1, [0, 100], False)
    assert merge_costs("path", 1, [5, 5, 5, 100], False) == [5, 100, 5, 100]
    assert merge_costs("path", 2, [5, 5, 5], False) == [100, 100, 5]
    assert merge_costs("local", 1, [5, 5], False) == [5, 100]
    assert merge_costs("local", 1, [5, 5], True) == [5, 5]
    assert merge_costs("path", 1, [5, 5, 5, 5], False) == [5, 5, 5, 100]


@pytest.mark.parametrize("mask_resolution_m", [0.1, 0.25, 0.3, 0.5, 1, 2.4])
@pytest.mark.parametrize("resolution_m", [1, 4])
def test_a_terrain_cell_has_the_highest_cost_of_the_mask_cells_that_overlap_it(
    mask_resolution_m: float, resolution_m: float
) -> None:
    def list_boxes(extent: Extent) -> np.ndarray:
        rows, columns = np.indices((extent.row_count, extent.column_count)).reshape(2, -1) * extent.resolution_m
        xs, ys = extent.min_x + columns, extent.min_y + rows
        return shapely.box(xs, ys, xs + extent.resolution_m, ys + extent.resolution_m)

    mask_extent = Extent(-64 * mask_resolution_m, -32 * mask_resolution_m, 128, 96, mask_resolution_m)
    extent = Extent(-12, -8, 20, 16, resolution_m)
    generator = np.random.default_rng(1)
    mask_costs = (generator.integers(1, 100, (96, 128)) * (generator.random((96, 128)) < 0.02)).astype(np.int8)
    cells = shapely.buffer(list_boxes(extent), -1e-4)
    expected = np.where(shapely.contains(mask_extent.build_polygon(), cells), 0, 100)
    cell_indexes, mask_indexes = shapely.STRtree(list_boxes(mask_extent)).query(cells, "intersects")
    np.maximum.at(expected, cell_indexes, mask_costs.ravel()[mask_indexes])
    assert resample_mask(mask_extent, mask_costs, extent).ravel().tolist() == expected.tolist()
