"""The robot's own hazards and those that the node has listed. Each stays until it is superseded or retracted."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
import shapely
from cairn_client import Client, NotFoundError
from cairn_client.models import Answer, RankedHeader
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.hazards import select_hazards
from shapely.geometry.base import BaseGeometry

from .settings import Settings

# A geometry in the map frame, and the distance in metres from it that the shape includes.
Shape = tuple[BaseGeometry, float]

# A hazard certainly matches a query if they overlap despite these errors of the projection and of the node's sphere.
DISTANCE_FACTOR = 0.95
EDGE_MARGIN_M = 0.1
# Bounds the time of one check after the node has lost many headers. Later checks look up the others.
MAX_LOOKUP_COUNT = 50

Key = TypeVar("Key")


@dataclass(frozen=True)
class OwnHazard:
    shape: Shape
    observation_id: str | None
    """None while it waits for the node, and after a refusal."""


@dataclass
class KnownHazard:
    shape: Shape
    header: RankedHeader | None = None
    """None until an answer lists it."""
    manifest_number: int = 0
    """Of the last answer that listed it."""
    is_pending: bool = False
    """That answer had its header alone."""
    may_be_lost: bool = False
    """Its absence is no evidence of a retraction."""
    lookup_manifest_number: int | None = None
    """The manifest under which the node last did not state that it is retracted."""


class KnownHazards:
    def __init__(self, client: Client, frame: MapFrame, settings: Settings) -> None:
        self._client, self._frame = client, frame
        self._kinds, self._timeout_s = settings.hazard_kinds, settings.timeout_s
        self._hazards: dict[str, KnownHazard] = {}
        self._unstored_shapes: dict[object, Shape] = {}

    def add_own_hazards(self, hazards: Mapping[object, OwnHazard]) -> None:
        """The keys identify them between calls. One that the node never stores stays."""
        for key, hazard in hazards.items():
            if hazard.observation_id is None:
                self._unstored_shapes[key] = hazard.shape
                continue
            self._unstored_shapes.pop(key, None)
            self._hazards.setdefault(hazard.observation_id, KnownHazard(hazard.shape))

    def add_answer(self, answer: Answer) -> None:
        """Record the hazards that `answer` lists as current, and delete those that it lists as superseded."""
        current = {header.id: header for header in select_hazards(answer, self._kinds)}
        pending_ids = {header.id for header in answer.pending_observations}
        for header in answer.observations + answer.pending_observations:
            if header.id not in current:
                self._hazards.pop(header.id, None)
                continue
            known = self._hazards.get(header.id)
            shape = known.shape if known and known.header else self._frame.project_footprint(header)
            self._hazards[header.id] = KnownHazard(shape, header, answer.manifest_number or 0, header.id in pending_ids)

    def list_omitted_ids(self, answer: Answer, ground: Shape) -> list[str]:
        """Return the known hazards that `answer` does not list, although they match its queried `ground`."""
        listed_ids = {header.id for header in answer.observations + answer.pending_observations}
        shapes = {key: hazard.shape for key, hazard in self._hazards.items() if key not in listed_ids}
        geometry, distance_m = ground
        inner_ground = geometry.buffer(DISTANCE_FACTOR * distance_m - EDGE_MARGIN_M)
        return list(select_shapes(shapes, inner_ground, 0, DISTANCE_FACTOR))

    def delete_retracted(self, answer: Answer, is_verified: bool, ground: Shape) -> None:
        """Delete the retracted hazards of `ground`, if `answer` has passed its check.

        A node states the retraction of an observation that it holds. It deletes a retracted header without a trace.
        """
        manifest_number = answer.manifest_number or 0
        omitted = {key: self._hazards[key] for key in self.list_omitted_ids(answer, ground)}
        if not is_verified:
            for hazard in omitted.values():
                # A retraction arrives in a manifest, so this absence is a loss, whatever manifests follow.
                hazard.may_be_lost |= not answer.truncated and manifest_number <= hazard.manifest_number
            return
        hazard_ids = [key for key, hazard in omitted.items() if hazard.lookup_manifest_number != manifest_number]
        for hazard_id in hazard_ids[:MAX_LOOKUP_COUNT]:
            hazard = omitted[hazard_id]
            try:
                is_retracted = self._client.get_observation(hazard_id, timeout_s=self._timeout_s).is_retracted
            except NotFoundError:
                is_retracted = self._is_absence_a_retraction(hazard, answer)
            if is_retracted:
                del self._hazards[hazard_id]
            else:
                hazard.lookup_manifest_number = manifest_number

    def _is_absence_a_retraction(self, hazard: KnownHazard, verified_answer: Answer) -> bool:
        has_new_manifest = (verified_answer.manifest_number or 0) > hazard.manifest_number
        if hazard.may_be_lost or not hazard.header or not has_new_manifest:
            return False
        # A claim covers only what stations have received, and the robot may have held the only copy of its own.
        if not hazard.is_pending and hazard.header.source == self._client.get_status(timeout_s=self._timeout_s).node:
            return False
        coverage = verified_answer.coverage[hazard.header.kind]
        assert coverage.complete_since
        # With `min_history_s`, a check can pass although the node has deleted older headers.
        return not coverage.lacks_history or hazard.header.captured_at > coverage.complete_since

    def select_near(self, ground: BaseGeometry, margin_m: float) -> dict[object, Shape]:
        """Return the hazards within `margin_m` of `ground`. A hazard's key changes with its shape."""
        shapes: dict[object, Shape] = {(key, bool(it.header)): it.shape for key, it in self._hazards.items()}
        return select_shapes(shapes | self._unstored_shapes, ground, margin_m, 1)


def select_shapes(
    shapes: dict[Key, Shape], ground: BaseGeometry, margin_m: float, distance_factor: float
) -> dict[Key, Shape]:
    distances_m = shapely.distance(np.array([geometry for geometry, _ in shapes.values()], dtype=object), ground)
    return {
        key: shape
        for (key, shape), distance_m in zip(shapes.items(), distances_m, strict=True)
        if distance_m <= margin_m + distance_factor * shape[1]
    }
