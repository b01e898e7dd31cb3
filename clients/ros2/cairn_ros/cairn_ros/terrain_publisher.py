"""Publishes the grid of `build_map`, closed wherever the keepout mask is.

The mask decides what is verified, at each of its updates, and the grid has a mask server and a lease of its own. So the
grid closes whenever the mask does, however old its slopes are, and it leaves the same track open.
"""

import threading

import numpy as np
from cairn_client import Client
from cairn_client.terrain.costmap import LETHAL_COST
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.grid import Extent
from numpy.typing import NDArray
from rclpy.node import Node
from shapely.geometry import Point

from .mask_builder import Mask
from .mask_client import MaskClient
from .settings import Settings
from .terrain_grid import Grid, SlopeLayer, SteepCells, select_grid

TERRAIN_TOPIC = "terrain_map"


class TerrainPublisher:
    """Has the methods of `MaskClient`, and is given the same masks. Any thread may call it."""

    def __init__(self, node: Node, client: Client, frame: MapFrame, settings: Settings, max_slope_deg: float) -> None:
        self._grid = MaskClient(node, settings.map_frame, TERRAIN_TOPIC)
        self.renew_lease, self.end_lease = self._grid.renew_lease, self._grid.end_lease
        self._lock = threading.RLock()
        self._mask: Grid | None = None
        self._position = Point()
        # The large cells of a long path can close the robot's own cell, so the local slopes are always ready.
        steep_cells = SteepCells()
        self.layers = [SlopeLayer(client, frame, settings, max_slope_deg, steep_cells) for _ in range(2)]
        self._path_layer, self._local_layer = self.layers

    @property
    def failure(self) -> str | None:
        layer = self._path_layer if self._path_layer.extent else self._local_layer
        failure = layer.get_failure() or self._grid.failure
        return failure and f"{TERRAIN_TOPIC}: {failure}"

    def set_extents(self, mask: Mask) -> None:
        with self._lock:
            self._position, self._local_layer.extent = mask.position, mask.local_extent
            self._path_layer.extent = None if mask.extent == mask.local_extent else mask.extent

    def set_mask(self, extent: Extent, costs: NDArray[np.int8]) -> None:
        with self._lock:
            self._mask = extent, costs
            if candidates := [slopes for layer in self.layers if (slopes := layer.get_slopes())]:
                self._grid.set_mask(*select_grid(candidates, self._mask, self._position))
            else:
                self._grid.close_mask(LETHAL_COST)

    def close_mask(self, min_cost: int) -> None:
        with self._lock:
            if self._mask:
                self.set_mask(self._mask[0], np.maximum(self._mask[1], np.int8(min_cost)))
