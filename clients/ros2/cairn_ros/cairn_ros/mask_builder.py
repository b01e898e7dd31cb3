"""Asks the Cairn node which ground is verified and where its hazards are, and draws the keepout mask."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from cairn_client import CairnError, Client, Route, TransportError
from cairn_client.models import Answer, RankedHeader
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.grid import Extent, find_cells
from cairn_client.terrain.hazards import select_hazards
from numpy.typing import NDArray
from shapely.geometry import GeometryCollection, LineString, Point
from shapely.geometry.base import BaseGeometry

from .fixes import Fix
from .keepout import KEEPOUT_COST, compute_extent, draw_mask
from .path_intent import DeclaredPath, PathIntent
from .settings import Settings
from .track import Track


@dataclass(frozen=True)
class GroundCheck:
    failures: list[str]
    values: dict[str, object] = field(default_factory=dict)
    hazards: list[RankedHeader] = field(default_factory=list)
    has_all_hazards: bool = False
    """Whether `hazards` are all that the node knows of there."""


@dataclass(frozen=True)
class Verification:
    extent_check: GroundCheck
    part_checks: list[GroundCheck]
    """Of the robot's surroundings and of its route, if `extent_check` has failed."""
    is_verified: NDArray[np.bool_]
    """By row and column, or one value for all cells."""

    def get_decisive_check(self) -> GroundCheck:
        checks = self.part_checks or [self.extent_check]
        return next((check for check in checks if check.failures), checks[-1])


@dataclass(frozen=True)
class Mask:
    extent: Extent
    costs: NDArray[np.int8]
    failures: list[str]
    """Why the robot's surroundings or its path are not verified."""
    values: dict[str, object]


class MaskBuilder:
    def __init__(self, client: Client, frame: MapFrame, intent: PathIntent, track: Track, settings: Settings) -> None:
        self._frame = frame
        self._intent = intent
        self._track = track
        self._path_painter = MaskPainter(client, frame, track, settings)
        self._local_painter = MaskPainter(client, frame, track, settings)

    def build_mask(self, fix: Fix) -> Mask:
        self._track.update_points()
        position, path = self._frame.project_geometry(Point(fix.lon, fix.lat)), self._intent.path
        mask, has_answer = self._path_painter.draw_mask(position, path, self._intent.declared)
        if has_answer and not path.is_empty and mask.costs[mask.extent.locate_cell(position)] == KEEPOUT_COST:
            # The large cells of a long path can close the robot's own cell. Nav2 then publishes no shorter path.
            local_mask, _ = self._local_painter.draw_mask(position, LineString(), None)
            if local_mask.costs[local_mask.extent.locate_cell(position)] == 0:
                return replace(mask, extent=local_mask.extent, costs=local_mask.costs)
        return mask


class MaskPainter:
    """Draws successive masks of similar extents, and keeps their hazards."""

    def __init__(self, client: Client, frame: MapFrame, track: Track, settings: Settings) -> None:
        self._client = client
        self._frame = frame
        self._track = track
        self._settings = settings
        # They stay in the mask until the node lists all hazards of the extent without them.
        self._hazards: dict[str, RankedHeader] = {}
        self._drawn_key: object = None
        self._hazard_costs = np.zeros((0, 0), dtype=np.int8)

    def draw_mask(self, position: Point, path: LineString, declared: DeclaredPath | None) -> tuple[Mask, bool]:
        """Return the mask that spans `position` and `path`, and whether the node has answered."""
        settings = self._settings
        extent = compute_extent(GeometryCollection([position, path]), settings.mask_margin_m, settings.resolution_m)
        try:
            verification = self._verify_ground(extent, position, path, declared)
        except CairnError as error:
            costs = np.maximum(self._draw_hazards(extent), np.int8(settings.unverified_cost))
            return Mask(extent, costs, [describe_error(error)], {}), not isinstance(error, TransportError)
        checks = [verification.extent_check, *verification.part_checks]
        hazards = {header.id: header for check in checks for header in check.hazards}
        self._hazards = hazards if verification.extent_check.has_all_hazards else self._hazards | hazards
        is_open = self._add_track(extent, position, verification)
        background = np.where(is_open, np.int8(0), np.int8(settings.unverified_cost))
        check = verification.get_decisive_check()
        values = {"hazard_count": len(self._hazards), **check.values}
        return Mask(extent, np.maximum(self._draw_hazards(extent), background), check.failures, values), True

    def _add_track(self, extent: Extent, position: Point, verification: Verification) -> NDArray[np.bool_]:
        """Return the cells that are verified or on the robot's track."""
        is_verified, cell = verification.is_verified, extent.locate_cell(position)
        if is_verified[cell] if is_verified.ndim else is_verified:
            self._track.extend_open_part()
        if is_verified.all() or not verification.extent_check.has_all_hazards or not self._track.fits_cells(extent):
            return is_verified
        is_on_track = self._track.find_open_cells(extent)
        # If fixes on the track extended it, the robot could advance into unverified ground by half a width at a time.
        if not is_on_track[cell]:
            self._track.extend_open_part()
            is_on_track = self._track.find_open_cells(extent)
        return is_verified | is_on_track

    def _verify_ground(
        self, extent: Extent, position: Point, path: LineString, declared: DeclaredPath | None
    ) -> Verification:
        """Raises `CairnError` if the node does not answer for the robot's surroundings.

        The node fetches headers only for those and for its intent, and the extent of a long diagonal path has other
        ground too. If the whole extent is not verified, each of those two may still be.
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
            route_check = try_check(lambda: self._check_ground(route=route))
            if not route_check.failures and declared.route.buffer_m > reach_m:
                shapes.append((declared.line, declared.route.buffer_m - reach_m))
        return Verification(extent_check, [local_check, route_check], find_cells(extent, shapes))

    def _check_polygon(self, box: BaseGeometry, margin_m: float) -> GroundCheck:
        return self._check_ground(geometry=self._frame.convert_to_geojson(box.buffer(margin_m).envelope))

    def _check_ground(self, **ground: Any) -> GroundCheck:
        settings = self._settings
        # The robot's own notes and scans can outnumber the hazards by far, so the query leaves other kinds out.
        kinds = sorted({*settings.hazard_kinds, *settings.min_covered_share})
        answer = self._client.query_area(**ground, kinds=kinds, timeout_s=settings.timeout_s)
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
        hazards = select_hazards(answer, settings.hazard_kinds)
        failures = [shortfall.detail for shortfall in result.shortfalls]
        return GroundCheck(failures, describe_answer(answer), hazards, has_all_hazards=not answer.truncated)

    def _draw_hazards(self, extent: Extent) -> NDArray[np.int8]:
        key = (extent, set(self._hazards))
        if key != self._drawn_key:
            footprints = map(self._frame.project_footprint, self._hazards.values())
            hazards = ((geometry, distance_m + self._settings.hazard_margin_m) for geometry, distance_m in footprints)
            self._hazard_costs = draw_mask(extent, hazards, 0)
            self._drawn_key = key
        return self._hazard_costs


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
