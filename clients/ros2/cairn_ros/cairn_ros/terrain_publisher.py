"""Publishes the grid of `build_map`, closed wherever the keepout mask is.

The mask decides what is verified, at each of its updates, and the grid has a mask server and a lease of its own. So the
grid closes whenever the mask does, however old its slopes are, and it leaves the same track open. A thread redraws the
slopes, which takes too long for every update.
"""

import itertools
import threading
import time

import numpy as np
from cairn_client import Client
from cairn_client.terrain.costmap import LETHAL_COST, UNKNOWN_COST, CostMap, build_map
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.grid import Extent
from numpy.typing import NDArray
from rclpy.node import Node

from .mask_client import MaskClient
from .settings import Settings

TERRAIN_TOPIC = "terrain_map"
MIN_RESOLUTION_M = 1.0
# The grid closes once the slopes have not been redrawn for this many of their periods.
MAX_PERIOD_COUNT = 3


def sample_mask(mask_extent: Extent, mask_costs: NDArray[np.int8], extent: Extent) -> NDArray[np.int8]:
    """Return the mask's highest cost in the four quarters of each cell of `extent`. Beyond the mask, it is lethal."""

    def locate_cells(offset_m: float, count: int, mask_count: int) -> list[NDArray[np.intp]]:
        positions_m = (offset_m + (np.arange(count) + share) * extent.resolution_m for share in (0.25, 0.75))
        return [np.clip(it // mask_extent.resolution_m + 1, 0, mask_count + 1).astype(np.intp) for it in positions_m]

    rows = locate_cells(extent.min_y - mask_extent.min_y, extent.row_count, mask_extent.row_count)
    columns = locate_cells(extent.min_x - mask_extent.min_x, extent.column_count, mask_extent.column_count)
    padded = np.pad(mask_costs, 1, constant_values=LETHAL_COST)
    samples = [
        padded[row_indexes][:, column_indexes] for row_indexes, column_indexes in itertools.product(rows, columns)
    ]
    return np.asarray(np.maximum.reduce(samples))


class TerrainPublisher:
    """Has the methods of `MaskClient`, and is given the same masks. Any thread may call it."""

    def __init__(self, node: Node, client: Client, frame: MapFrame, settings: Settings, max_slope_deg: float) -> None:
        self._client, self._frame, self._settings, self._max_slope_deg = client, frame, settings, max_slope_deg
        self._grid = MaskClient(node, settings.map_frame, TERRAIN_TOPIC)
        self.renew_lease, self.end_lease = self._grid.renew_lease, self._grid.end_lease
        self._lock = threading.RLock()
        self._mask: tuple[Extent, NDArray[np.int8]] | None = None
        self._map: CostMap | None = None
        self._drawn_extent: Extent | None = None
        self._redraw_at_s = self._expires_at_s = 0.0
        self._draw_failure: str | None = "it is not drawn yet"

    @property
    def failure(self) -> str | None:
        is_expired = time.monotonic() > self._expires_at_s
        failure = self._draw_failure or ("its slopes are overdue" if is_expired else self._grid.failure)
        return failure and f"{TERRAIN_TOPIC}: {failure}"

    def set_mask(self, extent: Extent, costs: NDArray[np.int8]) -> None:
        with self._lock:
            self._mask = extent, costs
            if self._map is None or time.monotonic() > self._expires_at_s:
                self._grid.close_mask(LETHAL_COST)
                return
            slope_costs, mask_costs = self._map.costs, sample_mask(extent, costs, self._map.extent)
            is_unknown = (slope_costs == UNKNOWN_COST) & (mask_costs < LETHAL_COST)
            self._grid.set_mask(
                self._map.extent, np.where(is_unknown, slope_costs, np.maximum(slope_costs, mask_costs))
            )

    def close_mask(self, min_cost: int) -> None:
        with self._lock:
            if self._mask:
                self.set_mask(self._mask[0], np.maximum(self._mask[1], np.int8(min_cost)))

    def redraw_slopes(self) -> None:
        """Draw the mask's extent if that has changed, or the last drawing is old. The next mask publishes it."""
        settings, started_at_s = self._settings, time.monotonic()
        if self._mask is None or (self._mask[0] == self._drawn_extent and started_at_s < self._redraw_at_s):
            return
        extent = self._mask[0]
        try:
            cost_map = build_map(
                self._client,
                geometry=self._frame.convert_to_geojson(extent.build_polygon()),
                max_age_s=settings.max_age_s,
                allow_unverified=True,
                max_slope_deg=self._max_slope_deg,
                hazard_kinds=settings.hazard_kinds,
                hazard_margin_m=settings.hazard_margin_m,
                resolution_m=max(extent.resolution_m, MIN_RESOLUTION_M),
                frame=self._frame,
                timeout_s=settings.timeout_s,
            )
        except Exception as error:  # The last slopes expire, and the next step tries again.
            self._draw_failure = f"it could not be drawn: {error}"
            return
        now_s = time.monotonic()
        with self._lock:
            self._map, self._drawn_extent, self._draw_failure = cost_map, extent, None
            self._redraw_at_s = now_s + settings.terrain_interval_s
            period_s = settings.terrain_interval_s + settings.update_interval_s + now_s - started_at_s
            self._expires_at_s = now_s + MAX_PERIOD_COUNT * period_s
