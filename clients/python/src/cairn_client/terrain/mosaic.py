"""Combines the tiles on board into costs. A cell is passable only if tiles know all of it, and none finds it steep.

The node lists a tile unless the footprints of better ones cover it, but a footprint has more ground than its tile
knows. So tiles are drawn from the best down, and a redundant one counts wherever no better fine tile knows the ground.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import compress

import numpy as np
import shapely
from affine import Affine
from numpy.typing import NDArray
from pyproj.exceptions import ProjError
from shapely import affinity
from shapely.geometry.base import BaseGeometry

from ..errors import NotFoundError
from ..models import Answer, Kind, MissingScan, RankedHeader
from .coverage import Coverage, Mask, Patch, Window, clip_window, iter_patch_windows, select_cells
from .datum import fit_transform
from .footprint import MAX_EXCESS_M, MIN_TOLERANCE_M
from .frame import MapFrame
from .grid import Extent
from .hazards import is_withdrawal
from .tile import MAX_CELL_M, TILE_KIND, TILE_KINDS, Raster, TerrainError, decode_tile, measure_cell_m

UNKNOWN_COST, LETHAL_COST = -1, 100
UNKNOWN_AGE_H = 65535
FETCH_THREAD_COUNT = 4
# Of each kind, for one cell. Further ones close ground and open none, because the time of `Coverage` grows with the
# square of the overlapping tiles, as where a standing robot has repeated a scan.
MAX_REDUNDANT_TILE_COUNT = 8
# Ground that is this far inside the footprints of fine tiles is not their margin.
FOOTPRINT_RIM_M = MAX_EXCESS_M + 1
# The footprint of a rectangular tile is this far from its cells.
MIN_FOOTPRINT_MARGIN_M = 2 * MIN_TOLERANCE_M
# A node takes a narrower gap between footprints for covered.
MAX_HIDDEN_GAP_M = 2
UNCONFIRMED_CAUSE = "its robot is revoked, and the operator has not confirmed it"


def get_cell_transform(extent: Extent) -> Affine:
    """Return the map from columns and rows to the frame."""
    return Affine.translation(extent.min_x, extent.min_y) @ Affine.scale(extent.resolution_m)


def list_tiles(answer: Answer) -> list[RankedHeader]:
    on_board_ids = {header.id for header in answer.observations if header.kind in TILE_KINDS}
    return [header for header in answer.current_observations if header.id in on_board_ids and not is_withdrawal(header)]


def list_missing_tiles(answer: Answer) -> list[MissingScan]:
    """Return the fine tiles of which the node has only a summary or a header."""
    pending_ids = {header.id for header in answer.pending_observations}
    headers = (it for it in answer.current_observations if it.id in pending_ids and not is_withdrawal(it))
    scans = [*answer.missing_scans, *(MissingScan.model_validate(it, from_attributes=True) for it in headers)]
    return [scan for scan in scans if scan.kind == TILE_KIND and not scan.is_unconfirmed]


def compute_rank(header: RankedHeader | MissingScan, kind: Kind | None) -> tuple[bool, float, str]:
    """Return a key that sorts the tiles of `kind` as the node does, the most valuable first."""
    half_lives = header.captured_at.timestamp() / (kind.half_life_s if kind else math.inf)
    hides_nothing = header.captured_in_future or (
        not isinstance(header, MissingScan) and header.has_unknown_corrections
    )
    return hides_nothing, -(math.log2(header.importance) + half_lives), header.id


def compute_age_h(header: RankedHeader, answer: Answer) -> int:
    age_h = math.ceil((answer.answered_at - header.captured_at).total_seconds() / 3600)
    return UNKNOWN_AGE_H if header.captured_in_future else min(max(age_h, 0), UNKNOWN_AGE_H - 1)


def convert_to_costs(slopes: Raster, max_slope_deg: float) -> NDArray[np.int8]:
    costs = np.minimum(np.ceil(slopes.values * (LETHAL_COST - 1) / max_slope_deg), LETHAL_COST)
    return np.where(slopes.values >= 0, costs, UNKNOWN_COST).astype(np.int8)


def remove_rim(covered: BaseGeometry) -> BaseGeometry:
    """`covered` is a union of footprints with a margin of half of `MAX_HIDDEN_GAP_M`."""
    return covered.buffer(-FOOTPRINT_RIM_M - MAX_HIDDEN_GAP_M / 2)


class Mosaic:
    """Each array is by row and column of `extent`."""

    def __init__(
        self,
        frame: MapFrame,
        extent: Extent,
        is_queried: Mask,
        max_slope_deg: float,
        fetch_payload: Callable[[RankedHeader], bytes],
    ) -> None:
        self._frame, self._extent, self._is_queried = frame, extent, is_queried
        self._max_slope_deg, self._fetch_payload = max_slope_deg, fetch_payload
        self._shape, self._to_cells = (extent.row_count, extent.column_count), ~get_cell_transform(extent)
        self._coverage = Coverage(self._shape)
        self._is_blocked = np.zeros(self._shape, bool)
        """The best data is missing or invalid, or shows water, so no other tile opens the cell."""
        self.costs = np.full(self._shape, UNKNOWN_COST, np.int8)
        self.ages_h = np.full(self._shape, UNKNOWN_AGE_H, np.uint16)
        self.skipped_tiles: dict[str, str] = {}

    def draw_tiles(self, answer: Answer, full_answer: Answer, kinds: Mapping[str, Kind]) -> None:
        """`full_answer` is that of the same query with `select="all"` and `include=["missing"]`."""
        listed_tiles = {tile.id: tile for tile in list_tiles(answer)}
        self.skipped_tiles |= {tile.id: UNCONFIRMED_CAUSE for tile in listed_tiles.values() if tile.is_unconfirmed}
        tiles = [
            it
            for it in ({it.id: it for it in list_tiles(full_answer)} | listed_tiles).values()
            if not it.is_unconfirmed
        ]
        tiles.sort(key=lambda tile: compute_rank(tile, kinds.get(tile.kind)))
        fine_tiles = [tile for tile in tiles if tile.kind == TILE_KIND]
        coarse_tiles = [tile for tile in tiles if tile.kind != TILE_KIND]
        missing_tiles = list_missing_tiles(full_answer)
        ranked_tiles: list[RankedHeader | MissingScan] = [*fine_tiles, *missing_tiles]
        ranked_tiles.sort(key=lambda tile: compute_rank(tile, kinds.get(TILE_KIND)))
        while ranked_tiles and isinstance(ranked_tiles[-1], MissingScan):
            ranked_tiles.pop()
        everywhere = slice(0, self._shape[0]), slice(0, self._shape[1])
        with ThreadPoolExecutor(FETCH_THREAD_COUNT) as executor:
            payloads = {it.id: executor.submit(self._fetch_payload, it).result for it in tiles if it.id in listed_tiles}
            self._draw_kind(ranked_tiles, payloads, answer, self._coverage.find_known_cells)
            if coarse_tiles:
                self._block_gaps(fine_tiles, missing_tiles)
                # The cells of coarse tiles differ sevenfold, so a newer one does not replace an older one.
                is_fine = self._coverage.find_known_cells(everywhere)
                self._draw_kind(coarse_tiles, payloads, answer, is_fine.__getitem__)
        is_open = self._coverage.find_known_cells(everywhere) & ~self._is_blocked
        is_unknown = ~(self._is_queried & (is_open | (self.costs == LETHAL_COST)))
        np.copyto(self.costs, UNKNOWN_COST, where=is_unknown)
        np.copyto(self.ages_h, UNKNOWN_AGE_H, where=is_unknown)

    def _draw_kind(
        self,
        tiles: Iterable[RankedHeader | MissingScan],
        listed_payloads: Mapping[str, Callable[[], bytes]],
        answer: Answer,
        find_decided_cells: Callable[[Window], Mask],
    ) -> None:
        """A listed tile counts in every cell, and a redundant one in all but those of `find_decided_cells`."""
        redundant_counts = np.zeros(self._shape, np.uint8)
        better_tiles: list[RankedHeader] = []
        better_footprints: list[BaseGeometry] = []
        for tile in tiles:
            if isinstance(tile, MissingScan):
                for it in better_tiles[len(better_footprints) :]:
                    better_footprints.append(self._merge_footprints([it], MAX_HIDDEN_GAP_M / 2))
                self._block_gaps_over_missing_tile(tile, better_footprints)
                continue
            better_tiles.append(tile)
            # A forgotten correction may have withdrawn a tile, so it closes ground and opens none.
            may_open = not tile.has_unknown_corrections
            if not (is_listed := tile.id in listed_payloads):
                window, footprint = self._locate_footprint(tile)
                is_needed = self._is_queried[window] & ~(find_decided_cells(window) | self._is_blocked[window])
                is_needed = select_cells(is_needed, window, footprint)
                if not is_needed.any():
                    continue
                is_needed &= redundant_counts[window] < MAX_REDUNDANT_TILE_COUNT
                may_open &= bool(is_needed.any())
                redundant_counts[window] += is_needed
            try:
                payload = listed_payloads.get(tile.id, partial(self._fetch_payload, tile))()
                patches = list(self._iter_patches(*decode_tile(payload)))
            except (NotFoundError, TerrainError, ProjError) as error:
                if is_listed:
                    self.skipped_tiles[tile.id] = str(error)
                    window, footprint = self._locate_footprint(tile)
                    self._block_cells(window, select_cells(self._is_queried[window], window, footprint))
                continue
            # All patches see the coverage of the better tiles alone.
            masks = [is_listed or ~find_decided_cells(patch.window) for patch, _ in patches]
            for (patch, lakes), is_counted in zip(patches, masks, strict=True):
                if lakes:
                    self._block_cells(lakes.window, lakes.maxima >= 0)
                self._draw_patch(patch, is_counted, compute_age_h(tile, answer))
                if may_open:
                    self._coverage.add_patch(patch)

    def _draw_patch(self, patch: Patch, is_counted: Mask | bool, age_h: int) -> None:
        costs, ages_h, maxima = self.costs[patch.window], self.ages_h[patch.window], patch.maxima
        is_drawn = (maxima != UNKNOWN_COST) & is_counted
        np.maximum(costs, maxima, out=costs, where=is_drawn)
        np.minimum(ages_h, age_h, out=ages_h, where=is_drawn)

    def _iter_patches(self, elevation: Raster, slopes: Raster) -> Iterator[tuple[Patch, Patch | None]]:
        """Yield the costs of each patch that has queried ground, and its lakes, if it has any."""
        fit_patch_transform = partial(fit_transform, self._frame, slopes.transform, slopes.crs_wkt)
        to_metres = fit_patch_transform(*np.divide(slopes.values.shape[::-1], 2))
        cell_m = measure_cell_m(to_metres)
        if not (abs(to_metres.determinant) > 0 and max(cell_m) <= 2 * MAX_CELL_M):
            raise TerrainError(f"its cells are empty, or larger than {MAX_CELL_M} m")
        costs = convert_to_costs(slopes, self._max_slope_deg)
        is_lake = np.isfinite(elevation.values) & (costs == UNKNOWN_COST)
        # The slope of a partly measured cell is a lower bound, so it can close the cell and cannot open it.
        costs[np.isnan(elevation.values) & (costs < LETHAL_COST)] = UNKNOWN_COST
        for rows, columns in (windows := list(iter_patch_windows(costs.shape, cell_m))):
            if len(windows) > 1:
                to_metres = fit_patch_transform((columns.start + columns.stop) / 2, (rows.start + rows.stop) / 2)
            to_cells = self._to_cells @ to_metres @ Affine.translation(columns.start, rows.start)
            create_patch = partial(
                Patch, to_cells=to_cells, map_shape=self._shape, resolution_m=self._extent.resolution_m
            )
            if self._is_queried[(patch := create_patch(costs[rows, columns])).window].any():
                has_lake = is_lake[rows, columns]
                yield patch, create_patch(has_lake.view(np.int8) - np.int8(1)) if has_lake.any() else None

    def _convert_to_cells(self, geometry: BaseGeometry) -> BaseGeometry:
        return affinity.affine_transform(geometry, self._to_cells.to_shapely())

    def _locate_footprint(self, tile: RankedHeader) -> tuple[Window, BaseGeometry]:
        """Return a polygon that has the centre of each cell that the footprint of `tile` touches, and its window."""
        geometry, distance_m = self._frame.project_footprint(tile)
        polygon = self._convert_to_cells(geometry.buffer(distance_m + self._extent.get_half_diagonal_m()))
        return clip_window(np.reshape(polygon.bounds, (2, 2)), self._shape), polygon

    def _block_cells(self, window: Window, is_selected: Mask) -> None:
        """A cell that better tiles know stays as it is."""
        self._is_blocked[window] |= is_selected & ~self._coverage.find_known_cells(window)

    def _merge_footprints(self, tiles: Iterable[RankedHeader | MissingScan], margin_m: float) -> BaseGeometry:
        footprints = map(self._frame.project_footprint, tiles)
        return shapely.union_all([geometry.buffer(distance_m + margin_m) for geometry, distance_m in footprints])

    def _block_gaps(self, fine_tiles: list[RankedHeader], missing_tiles: list[MissingScan]) -> None:
        """Keep coarse tiles out of gaps inside fine ones, where a footprint may hide a tile that is not on board.

        Their rim is blocked only where the node knows of such a tile. Otherwise no robot could cross their edges.
        """
        covered = self._merge_footprints(fine_tiles, MAX_HIDDEN_GAP_M / 2)
        hidden = covered & self._merge_footprints(missing_tiles, -MIN_FOOTPRINT_MARGIN_M)
        self._block_unknown_ground(remove_rim(covered) | hidden)

    def _block_gaps_over_missing_tile(self, tile: MissingScan, better_footprints: list[BaseGeometry]) -> None:
        """Keep worse tiles out of the gaps of better ones, whose footprints may keep the node from fetching `tile`.

        The rim of those footprints stays open if `tile` extends beyond them, because an intent then fetches it.
        """
        footprint = self._merge_footprints([tile], -MIN_FOOTPRINT_MARGIN_M)
        overlaps = shapely.intersects(footprint, better_footprints)
        covered = shapely.union_all(list(compress(better_footprints, overlaps)))
        self._block_unknown_ground(footprint if covered.covers(footprint) else footprint & remove_rim(covered))

    def _block_unknown_ground(self, ground_m: BaseGeometry) -> None:
        if not ground_m.is_empty:
            ground = self._convert_to_cells(ground_m)
            window = clip_window(np.reshape(ground.bounds, (2, 2)), self._shape)
            self._is_blocked[window] |= self._coverage.find_gaps(window, ground)
