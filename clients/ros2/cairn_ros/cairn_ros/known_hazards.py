"""The hazards that the node has listed. Each stays until an answer shows that it is superseded or retracted."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime

import numpy as np
import shapely
from cairn_client.models import Answer
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.hazards import select_hazards
from shapely.geometry.base import BaseGeometry

# A geometry in the map frame, and the distance in metres from it that the shape includes.
Shape = tuple[BaseGeometry, float]

# A hazard certainly matches a query if they overlap despite these errors of the projection and of the node's sphere.
DISTANCE_FACTOR = 0.95
EDGE_MARGIN_M = 0.1


@dataclass
class KnownHazard:
    shape: Shape
    kind: str
    captured_at: datetime
    listed_at: datetime
    """This and `manifest_number` are of the last answer that listed it."""
    manifest_number: int | None


class KnownHazards:
    def __init__(self, frame: MapFrame, kinds: Sequence[str]) -> None:
        self._frame = frame
        self._kinds = kinds
        self._hazards: dict[str, KnownHazard] = {}

    def add_answer(self, answer: Answer) -> None:
        """Record the hazards that `answer` lists as current, and delete those that it lists as superseded."""
        current = {header.id: header for header in select_hazards(answer, self._kinds)}
        for header in answer.observations + answer.pending_observations:
            if header.id not in current:
                self._hazards.pop(header.id, None)
                continue
            known = self._hazards.get(header.id)
            shape = known.shape if known else self._frame.project_footprint(header)
            self._hazards[header.id] = KnownHazard(
                shape, header.kind, header.captured_at, answer.answered_at, answer.manifest_number
            )

    def list_omitted_ids(self, answer: Answer, ground: Shape) -> list[str]:
        """Return the known hazards that `answer` does not list, although they match its queried `ground`."""
        listed_ids = {header.id for header in answer.observations + answer.pending_observations}
        shapes = {key: hazard.shape for key, hazard in self._hazards.items() if key not in listed_ids}
        geometry, distance_m = ground
        inner_ground = geometry.buffer(DISTANCE_FACTOR * distance_m - EDGE_MARGIN_M)
        return list(select_shapes(shapes, inner_ground, 0, DISTANCE_FACTOR))

    def delete_retracted(self, verified_answer: Answer, ground: Shape) -> None:
        """Delete each hazard whose absence from an answer that has passed its check is no loss of the node's."""
        for hazard_id in self.list_omitted_ids(verified_answer, ground):
            hazard = self._hazards[hazard_id]
            coverage = verified_answer.coverage[hazard.kind]
            assert coverage.complete_since
            assert coverage.complete_through
            # With `min_history_s`, a check can pass although the node has deleted older headers.
            is_in_claim = not coverage.lacks_history or hazard.captured_at > coverage.complete_since
            # A retraction arrives in a manifest. Without one, the claim must be newer than the hazard's last listing.
            has_new_manifest = (verified_answer.manifest_number or 0) > (hazard.manifest_number or 0)
            if is_in_claim and (has_new_manifest or coverage.complete_through > hazard.listed_at):
                del self._hazards[hazard_id]

    def select_near(self, ground: BaseGeometry, margin_m: float) -> dict[str, Shape]:
        """Return, by id, the hazards within `margin_m` of `ground`."""
        return select_shapes({key: hazard.shape for key, hazard in self._hazards.items()}, ground, margin_m, 1)


def select_shapes(
    shapes: dict[str, Shape], ground: BaseGeometry, margin_m: float, distance_factor: float
) -> dict[str, Shape]:
    distances_m = shapely.distance(np.array([geometry for geometry, _ in shapes.values()], dtype=object), ground)
    return {
        key: shape
        for (key, shape), distance_m in zip(shapes.items(), distances_m, strict=True)
        if distance_m <= margin_m + distance_factor * shape[1]
    }
