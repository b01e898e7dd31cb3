"""Asks the Cairn node which ground is verified and where its hazards are, and draws the keepout mask."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from cairn_client import CairnError, Client, Route, TransportError
from cairn_client.models import Answer, RankedHeader
from numpy.typing import NDArray
from shapely.geometry import GeometryCollection, Point
from shapely.geometry.base import BaseGeometry

from .fixes import Fix
from .keepout import Extent, compute_extent, draw_mask, find_cells
from .map_frame import MapFrame
from .path_intent import PathIntent
from .settings import Settings


@dataclass(frozen=True)
class GroundCheck:
    failures: list[str]
    values: dict[str, object]
    hazards: list[RankedHeader]


@dataclass(frozen=True)
class Mask:
    extent: Extent
    costs: NDArray[np.int8]
    failures: list[str]
    """Why no ground is verified."""
    values: dict[str, object]


class MaskBuilder:
    def __init__(self, client: Client, frame: MapFrame, intent: PathIntent, settings: Settings) -> None:
        self._client = client
        self._frame = frame
        self._intent = intent
        self._settings = settings
        # Of the last answer. They stay in the mask while the node is down.
        self._hazards: dict[str, RankedHeader] = {}
        self._drawn_key: object = None
        self._hazard_costs = np.zeros((0, 0), dtype=np.int8)

    def build_mask(self, fix: Fix) -> Mask:
        settings = self._settings
        position = self._frame.project_geometry(Point(fix.lon, fix.lat))
        ground = GeometryCollection([position, self._intent.path])
        extent = compute_extent(ground, settings.mask_margin_m, settings.resolution_m)
        try:
            checks, is_verified = self._verify_ground(extent, position)
        except CairnError as error:
            failures, values = [f"the Cairn node gave no answer: {error}"], {}
            is_verified = np.zeros((), dtype=bool)
        else:
            self._hazards = {header.id: header for check in checks for header in check.hazards}
            failures, values = checks[-1].failures, {"hazard_count": len(self._hazards), **checks[-1].values}
        background = np.where(is_verified & (not failures), np.int8(0), np.int8(settings.unverified_cost))
        return Mask(extent, np.maximum(self._draw_hazards(extent), background), failures, values)

    def _verify_ground(self, extent: Extent, position: Point) -> tuple[list[GroundCheck], NDArray[np.bool_]]:
        """Return the checks, of which the last decides, and the cells that they cover.

        The node fetches headers only for the robot's surroundings and for its intent, and the extent of a long diagonal
        path has other ground too. If the whole extent is not verified, those two may still be.
        """
        settings, declared, is_everywhere = self._settings, self._intent.declared, np.ones((), dtype=bool)
        # A hazard outside the ground closes cells inside it, up to this far.
        reach_m = settings.hazard_margin_m + 2 * extent.get_half_diagonal_m()
        checks = []
        try:
            checks.append(self._check_polygon(extent.build_polygon(), settings.hazard_margin_m))
        except CairnError as error:
            if isinstance(error, TransportError) or not declared:
                raise
        if not declared or (checks and not checks[-1].failures):
            return checks, is_everywhere
        checks.append(self._check_polygon(position.buffer(settings.mask_margin_m).envelope, reach_m))
        if not checks[-1].failures:
            route = Route(geometry=declared.route.geometry, buffer_m=declared.route.buffer_m)
            checks.append(self._check_ground(route=route))
        shapes = [(position, settings.mask_margin_m), (declared.line, declared.route.buffer_m - reach_m)]
        return checks, find_cells(extent, shapes)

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
        hazards = [header for header in answer.current_observations if self._is_hazard(header)]
        return GroundCheck([shortfall.detail for shortfall in result.shortfalls], describe_answer(answer), hazards)

    def _is_hazard(self, header: RankedHeader) -> bool:
        is_withdrawal = bool(header.supersedes) and header.properties.get("withdrawn") is True
        return header.kind in self._settings.hazard_kinds and not is_withdrawal

    def _draw_hazards(self, extent: Extent) -> NDArray[np.int8]:
        key = (extent, set(self._hazards))
        if key != self._drawn_key:
            footprints = map(self._frame.project_footprint, self._hazards.values())
            hazards = ((geometry, distance_m + self._settings.hazard_margin_m) for geometry, distance_m in footprints)
            self._hazard_costs = draw_mask(extent, hazards, 0)
            self._drawn_key = key
        return self._hazard_costs


def describe_answer(answer: Answer) -> dict[str, object]:
    values: dict[str, object] = {"estimated_recall": answer.estimated_recall, "next_contact_at": answer.next_contact_at}
    for kind, coverage in answer.coverage.items():
        for name in ("complete_through", "pending_count", "covered_share"):
            values[f"{kind}.{name}"] = getattr(coverage, name)
        values[f"{kind}.missing_bytes"] = coverage.known.size_bytes - coverage.known.on_board_bytes
    return values
