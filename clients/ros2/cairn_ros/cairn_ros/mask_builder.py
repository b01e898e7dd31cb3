"""Asks the Cairn node which ground is verified and where its hazards are, and draws the keepout mask."""

import contextlib
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from cairn_client import CairnError, Client, Route, TransportError
from cairn_client.models import Answer
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.grid import Extent, find_cells
from numpy.typing import NDArray
from shapely.geometry import GeometryCollection, LineString, Point
from shapely.geometry.base import BaseGeometry

from .fixes import Fix
from .keepout import KEEPOUT_COST, MIN_TERRAIN_RESOLUTION_M, compute_extent, draw_mask, get_cell_extent, resample_mask
from .known_hazards import KnownHazards, Shape
from .path_intent import DeclaredPath, PathIntent
from .settings import Settings
from .track import Track


@dataclass(frozen=True)
class GroundCheck:
    failures: list[str]
    values: dict[str, object] = field(default_factory=dict)
    has_all_hazards: bool = False
    """Whether the answer had all hazards that the node knows of there."""


@dataclass(frozen=True)
class Verification:
    extent_check: GroundCheck
    part_checks: list[GroundCheck] = field(default_factory=list)
    """Of the robot's surroundings and of its route, if `extent_check` has failed."""
    is_verified: NDArray[np.bool_] = field(default_factory=lambda: np.array(False))
    """By row and column, or one value for all cells."""
    has_answer: bool = True

    def get_decisive_check(self) -> GroundCheck:
        checks = self.part_checks or [self.extent_check]
        return next((check for check in checks if check.failures), checks[-1])

    def is_robot_verified(self, cell: tuple[int, int]) -> bool:
        """The large cells of a long path can exceed the verified surroundings."""
        has_verified_surroundings = bool(self.part_checks) and not self.part_checks[0].failures
        return has_verified_surroundings or bool(self.is_verified[cell] if self.is_verified.ndim else self.is_verified)


@dataclass(frozen=True)
class Mask:
    extent: Extent
    costs: NDArray[np.int8]
    failures: list[str]
    """Why the robot's surroundings or its path are not verified."""
    values: dict[str, object]
    position: Point
    """Of the robot."""
    local_extent: Extent
    """The extent without a path."""


class MaskBuilder:
    def __init__(self, client: Client, frame: MapFrame, intent: PathIntent, track: Track, settings: Settings) -> None:
        self._frame = frame
        self._intent = intent
        self._track = track
        self._settings = settings
        self.hazards = hazards = KnownHazards(client, frame, settings)
        self._verifier = GroundVerifier(client, frame, hazards, settings)
        self._path_painter = MaskPainter(hazards, track, settings)
        self._local_painter = MaskPainter(hazards, track, settings)

    def build_mask(self, fix: Fix) -> Mask:
        settings = self._settings
        position, path = self._frame.project_geometry(Point(fix.lon, fix.lat)), self._intent.path
        extent, local_extent = (
            compute_extent(ground, settings.mask_margin_m, settings.resolution_m)
            for ground in (GeometryCollection([position, path]), position)
        )
        verification = self._verifier.verify_ground(extent, position, path, self._intent.declared)
        self._track.update_points(verification.is_robot_verified(extent.locate_cell(position)))
        costs, hazard_count = self._path_painter.draw_costs(extent, verification)
        check = verification.get_decisive_check()
        values = {"hazard_count": hazard_count, **check.values} if check.values or verification.part_checks else {}
        closed_count = self._count_closed_cells(extent, costs, position, local_extent)
        if closed_count and extent != local_extent:
            # The large cells of a long path can close the robot's own cell. Nav2 then publishes no shorter path.
            if verification.has_answer:
                verification = self._verifier.verify_ground(local_extent, position, LineString(), None)
            local_costs, _ = self._local_painter.draw_costs(local_extent, verification)
            if self._count_closed_cells(local_extent, local_costs, position, local_extent) < closed_count:
                extent, costs = local_extent, local_costs
        return Mask(extent, costs, check.failures, values, position, local_extent)

    def _count_closed_cells(
        self, extent: Extent, costs: NDArray[np.int8], position: Point, local_extent: Extent
    ) -> int:
        """Return in how many published grids a mask closes the robot's cell."""
        cell_costs = [costs[extent.locate_cell(position)]]
        if self._settings.max_slope_deg is not None:
            cell = get_cell_extent(position, max(local_extent.resolution_m, MIN_TERRAIN_RESOLUTION_M))
            cell_costs.append(resample_mask(extent, costs, cell).item())
        return cell_costs.count(KEEPOUT_COST)


class MaskPainter:
    """Draws successive masks of similar extents."""

    def __init__(self, hazards: KnownHazards, track: Track, settings: Settings) -> None:
        self._hazards = hazards
        self._track = track
        self._settings = settings
        self._drawn_key: object = None
        self._hazard_costs = np.zeros((0, 0), dtype=np.int8)

    def draw_costs(self, extent: Extent, verification: Verification) -> tuple[NDArray[np.int8], int]:
        """Return the costs by row and column, and the number of hazards."""
        margin_m = self._settings.hazard_margin_m
        known_hazards = self._hazards.select_near(extent.build_polygon(), margin_m + extent.get_half_diagonal_m())
        key = (extent, set(known_hazards))
        if key != self._drawn_key:
            shapes = known_hazards.values()
            self._hazard_costs = draw_mask(extent, ((it, distance_m + margin_m) for it, distance_m in shapes), 0)
            self._drawn_key = key
        is_open = verification.is_verified
        if not is_open.all() and verification.extent_check.has_all_hazards and self._track.fits_cells(extent):
            is_open = is_open | self._track.find_open_cells(extent)
        background = np.where(is_open, np.int8(0), np.int8(self._settings.unverified_cost))
        return np.maximum(self._hazard_costs, background), len(key[1])


class GroundVerifier:
    """Checks ground, and passes every answer to `hazards`."""

    def __init__(self, client: Client, frame: MapFrame, hazards: KnownHazards, settings: Settings) -> None:
        self._client = client
        self._frame = frame
        self._hazards = hazards
        self._settings = settings

    def verify_ground(
        self, extent: Extent, position: Point, path: LineString, declared: DeclaredPath | None
    ) -> Verification:
        """Nothing is verified if the node does not answer for the robot's surroundings."""
        try:
            return self._verify_ground(extent, position, path, declared)
        except CairnError as error:
            return Verification(GroundCheck([describe_error(error)]), has_answer=not isinstance(error, TransportError))

    def _verify_ground(
        self, extent: Extent, position: Point, path: LineString, declared: DeclaredPath | None
    ) -> Verification:
        """The node fetches headers only for the robot's surroundings and for its intent, and the extent of a long
        diagonal path has other ground too. If the whole extent is not verified, each of those two may still be.
        """
        settings = self._settings

        def check_extent() -> GroundCheck:
            return self._check_polygon(extent.build_polygon(), settings.hazard_margin_m)

        if path.is_empty:
            extent_check = check_extent()
            return Verification(extent_check, [], np.array(not extent_check.failures))
        # A hazard outside the ground closes cells inside it, up to this far.
        reach_m = settings.hazard_margin_m + 2 * extent.get_half_diagonal_m()
        local_check = self._check_polygon(position.buffer(settings.mask_margin_m).envelope, reach_m)
        extent_check = try_check(check_extent)
        if not extent_check.failures:
            return Verification(extent_check, [], np.array(True))
        shapes = [] if local_check.failures else [(position, settings.mask_margin_m)]
        route_check = extent_check
        if declared:
            route = Route(geometry=declared.route.geometry, buffer_m=declared.route.buffer_m)
            route_check = try_check(lambda: self._check_ground((declared.line, route.buffer_m), route=route))
            if not route_check.failures and declared.route.buffer_m > reach_m:
                shapes.append((declared.line, declared.route.buffer_m - reach_m))
        return Verification(extent_check, [local_check, route_check], find_cells(extent, shapes))

    def _check_polygon(self, box: BaseGeometry, margin_m: float) -> GroundCheck:
        polygon = box.buffer(margin_m).envelope
        return self._check_ground((polygon, 0), geometry=self._frame.convert_to_geojson(polygon))

    def _check_ground(self, shape: Shape, **ground: Any) -> GroundCheck:
        """`ground` is `shape` as the members of a query."""
        settings = self._settings
        # The robot's own notes and scans can outnumber the hazards by far, so the query leaves other kinds out.
        kinds = sorted({*settings.hazard_kinds, *settings.min_covered_share})
        answer = self._client.query_area(**ground, kinds=kinds, timeout_s=settings.timeout_s)
        self._hazards.add_answer(answer)
        if self._hazards.list_omitted_ids(answer, shape):
            # Only this lists a superseded hazard whose correction is on board. After an error, the hazard stays.
            with contextlib.suppress(CairnError):
                self._hazards.add_answer(
                    self._client.query_area(
                        **ground, kinds=settings.hazard_kinds, select="all", timeout_s=settings.timeout_s
                    )
                )
        if settings.min_estimated_recall is not None:
            of_all_kinds = self._client.query_area(**ground, limit=1, timeout_s=settings.timeout_s)
            answer.estimated_recall = of_all_kinds.estimated_recall
        result = answer.check_limits(
            max_age_s=settings.max_age_s,
            kinds=settings.hazard_kinds,
            min_history_s=settings.min_history_s,
            min_covered_share=settings.min_covered_share,
            min_estimated_recall=settings.min_estimated_recall,
        )
        # After an error, the hazards stay.
        with contextlib.suppress(CairnError):
            self._hazards.delete_retracted(answer, bool(result), shape)
        failures = [shortfall.detail for shortfall in result.shortfalls]
        return GroundCheck(failures, describe_answer(answer), has_all_hazards=not answer.truncated)


def try_check(run_check: Callable[[], GroundCheck]) -> GroundCheck:
    """The node may refuse a large query, or exceed the timeout for it. That fails only the check of its ground."""
    try:
        return run_check()
    except CairnError as error:
        return GroundCheck([describe_error(error)])


def describe_error(error: CairnError) -> str:
    return f"the Cairn node gave no answer: {error}"


def describe_answer(answer: Answer) -> dict[str, object]:
    values: dict[str, object] = {"estimated_recall": answer.estimated_recall, "next_contact_at": answer.next_contact_at}
    for kind, coverage in answer.coverage.items():
        for name in ("complete_through", "pending_count", "covered_share"):
            values[f"{kind}.{name}"] = getattr(coverage, name)
        values[f"{kind}.missing_bytes"] = coverage.known.size_bytes - coverage.known.on_board_bytes
    return values
