"""Terrain tiles, and the map that a robot draws from them."""

import itertools
import json
import sys
from collections.abc import Callable, Iterator
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
import rasterio
import shapely
from affine import Affine
from cairn_client import Client, Route
from cairn_client.terrain.costmap import LETHAL_COST, UNKNOWN_COST, UnverifiedError, build_map
from cairn_client.terrain.derive import DerivedTile, iter_cloud_tiles, iter_raster_tiles
from cairn_client.terrain.footprint import enclose_ground
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.map_files import write_map_files
from cairn_client.terrain.tile import ELEVATION_BAND, SLOPE_BAND, TerrainError, decode_band
from numpy.typing import NDArray
from pyproj import CRS, Transformer
from shapely.geometry import shape

from support import CAIRN, FORMULA_ROBOT, START, Endpoint, wait_until
from terrain_support import ORIGIN, UTM_6N, compute_slopes_deg, create_heights, start_terrain_fleet, write_raster

CAIRN_MAP = Path(sys.executable).with_name("cairn-map")
HEIGHTS = create_heights(400, 560)
# No scan has these rows and columns.
GAP = np.s_[150:170, 200:230]
# The row and column of a thaw hole of 5 m.
HOLE = (300, 100)
TO_DEGREES = Transformer.from_crs(UTM_6N, "EPSG:4326", always_xy=True)
LIMITS = {"max_age_s": 3600, "max_slope_deg": 5}


def locate_cell(row: float, column: float) -> tuple[float, float]:
    return TO_DEGREES.transform(*(ORIGIN @ (column + 0.5, row + 0.5)))


def derive_raster_tiles(path: Path) -> list[DerivedTile]:
    with rasterio.open(path) as dataset:
        return list(iter_raster_tiles(dataset))


def put_tile(client: Client, tile: DerivedTile, age: timedelta, payload: bytes | None = None) -> str:
    ground = {"lat": tile.footprint.lat, "lon": tile.footprint.lon, "footprint": tile.footprint.polygon}
    return client.put_observation(payload or tile.payload, kind=tile.kind, captured_at=START - age, **ground).id


def put_overlapping_scans(client: Client, path: Path) -> set[str]:
    """Cover `HEIGHTS` except `GAP` with 15 scans, each written to `path` first. Return their tiles' ids."""
    heights, random, ids = HEIGHTS.copy(), np.random.default_rng(2), set()
    heights[GAP] = np.nan
    for row, column in itertools.product(range(0, 241, 120), range(0, 401, 100)):
        scan = heights[row : row + 160, column : column + 160] + random.normal(0, 0.5)
        for tile in derive_raster_tiles(write_raster(path, scan, ORIGIN @ Affine.translation(column, row))):
            ids.add(put_tile(client, tile, timedelta(hours=47.5 if column else 4.5)))
    return ids


def sample_band(path: Path, band: int) -> NDArray[np.uint16]:
    """Return the values that GDAL finds at the centres of the cells of `HEIGHTS`."""
    rows, columns = np.indices(HEIGHTS.shape) + 0.5
    with rasterio.open(path) as dataset:
        points = Transformer.from_crs(UTM_6N, dataset.crs.to_wkt(), always_xy=True).transform(
            *(ORIGIN @ (columns, rows))
        )
        columns, rows = np.floor(~dataset.transform @ points).astype(int)
        values = np.pad(dataset.read(band), 1, constant_values=65535)
        return values[np.clip(rows + 1, 0, dataset.height + 1), np.clip(columns + 1, 0, dataset.width + 1)]


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Endpoint]]:
    with start_terrain_fleet(tmp_path_factory.mktemp("terrain")) as endpoints:
        yield endpoints


@pytest.fixture(scope="module")
def robot(fleet: dict[str, Endpoint], tmp_path_factory: pytest.TempPathFactory) -> Endpoint:
    """Has overlapping scans whose heights differ by 0.5 m, and another robot's thaw hole."""
    scout, client = fleet[FORMULA_ROBOT].create_client(), fleet["rover"].create_client()
    client.put_intent("leg", area="alder", expected_at=START + timedelta(hours=1))
    ids = put_overlapping_scans(client, tmp_path_factory.mktemp("scans") / "scan.tif")
    lon, lat = locate_cell(*HOLE)
    ids.add(scout.put_observation(b"hole", kind="thaw_hole", lat=lat, lon=lon, radius_m=5, captured_at=START).id)

    def has_all() -> bool:
        answer = client.query_area("alder", select="all")
        return ids <= {header.id for header in answer.observations} and bool(answer.check_limits(max_age_s=3600))

    wait_until(has_all)
    return fleet["rover"]


@pytest.mark.parametrize("datum", [[], ["--datum", "68.49", "-150.02", "0.6"]])
def test_map_finds_the_steep_cells_and_no_seam(robot: Endpoint, tmp_path: Path, datum: list[str]) -> None:
    options = ["--area", "alder", "--max-age-s", "3600", "--max-slope-deg", "5", "--output", tmp_path / "a: map"]
    robot.run_command(CAIRN_MAP, *options, *datum)
    costs, ages_h, hazards = (sample_band(tmp_path / "a: map.tif", band) for band in (1, 2, 3))
    is_steep, is_scanned = compute_slopes_deg(HEIGHTS) > 5, np.ones(HEIGHTS.shape, bool)
    is_scanned[GAP] = False
    is_marked = (costs == LETHAL_COST) & (hazards == 0)
    assert is_marked[is_steep & is_scanned & (hazards == 0)].mean() > 0.99
    assert is_marked.sum() < 1.5 * is_steep.sum()
    assert (costs[151:169, 201:229] == 65535).all()
    assert (costs[is_scanned] != 65535).mean() > 0.99
    assert (ages_h[10, 10], ages_h[10, 500]) == (5, 48)
    distances_m = np.hypot(*(np.indices(HEIGHTS.shape) - np.reshape(HOLE, (2, 1, 1))))
    assert (hazards[distances_m <= 7] == 1).all()
    assert (costs[distances_m <= 7] == LETHAL_COST).all()
    assert (hazards[distances_m > 9] == 0).all()
    with rasterio.open(tmp_path / "a: map.tif") as dataset:
        assert dataset.tags(ns="IMAGE_STRUCTURE")["LAYOUT"] == "COG"


def test_nav2_map_has_the_hole_at_its_position_in_the_frame(robot: Endpoint, tmp_path: Path) -> None:
    frame = MapFrame(68.5, -150, 1.0)
    write_map_files(
        build_map(robot.create_client(), "alder", frame=frame, resolution_m=2, **LIMITS), tmp_path / "m.tif"
    )
    fields = {key: json.loads(value) for key, value in (line.split(": ") for line in (tmp_path / "m.yaml").open())}
    header, pixels = (tmp_path / fields["image"]).read_bytes().split(b"\n", 1)
    # The map server's row 0 is the image's last.
    cells = np.frombuffer(pixels, np.uint8).reshape(-1, int(header.split()[1]))[::-1]

    def read_cell(row: int, column: int) -> int:
        point = frame.project_geometry(shapely.Point(locate_cell(row, column)))
        x, y = (np.subtract(point.coords[0], fields["origin"][:2]) // fields["resolution"]).astype(int)
        return int(cells[y, x])

    assert (fields["mode"], fields["is_verified"]) == ("raw", True)
    assert (read_cell(*HOLE), read_cell(160, 215)) == (LETHAL_COST, 255)
    assert read_cell(10, 10) < 50
    steep_cells = np.argwhere(compute_slopes_deg(HEIGHTS)[:140] > 5)[::50]
    assert {read_cell(*cell) for cell in steep_cells} == {LETHAL_COST}


@pytest.mark.parametrize("resolution_m", [10, 40])
def test_coarse_cell_with_unknown_ground_is_not_passable(robot: Endpoint, resolution_m: float) -> None:
    cost_map = build_map(robot.create_client(), "alder", resolution_m=resolution_m, max_age_s=3600, max_slope_deg=60)
    gap_cells = itertools.product(range(151, 169, 3), range(201, 229, 3))
    points = [cost_map.frame.project_geometry(shapely.Point(locate_cell(*cell))).coords[0] for cell in gap_cells]
    columns, rows = (np.subtract(points, (cost_map.extent.min_x, cost_map.extent.min_y)) // resolution_m).astype(int).T
    assert set(cost_map.costs[rows, columns].tolist()) == {UNKNOWN_COST}
    is_passable = (cost_map.costs != UNKNOWN_COST) & (cost_map.costs != LETHAL_COST)
    corners = shapely.box(0, 0, *HEIGHTS.shape[::-1]) - shapely.box(
        GAP[1].start, GAP[0].start, GAP[1].stop, GAP[0].stop
    )
    scanned = cost_map.frame.project_geometry(
        shapely.transform(corners, lambda it: np.column_stack(locate_cell(*(it.T[::-1] - 0.5))))
    )
    rows, columns = np.indices(is_passable.shape)
    xs, ys = cost_map.extent.min_x + columns * resolution_m, cost_map.extent.min_y + rows * resolution_m
    cells = shapely.box(xs, ys, xs + resolution_m, ys + resolution_m)
    assert not (is_passable & ~shapely.contains(scanned.buffer(0.25), cells)).any()
    assert is_passable[shapely.contains(scanned.buffer(-0.25), cells) & ~cost_map.is_hazard].all()


def test_route_map_leaves_other_ground_unknown_and_has_a_hazard_beside_its_buffer(robot: Endpoint) -> None:
    # The hole's edge is 1 m outside the buffer, and its margin inside.
    line = {"type": "LineString", "coordinates": [locate_cell(274, 20), locate_cell(274, 300), locate_cell(20, 300)]}
    cost_map = build_map(robot.create_client(), route=Route(geometry=line, buffer_m=20), **LIMITS)
    assert (cost_map.is_hazard & cost_map.is_queried).any()
    assert (cost_map.costs[~cost_map.is_queried & ~cost_map.is_hazard] == UNKNOWN_COST).all()
    assert cost_map.compute_share(UNKNOWN_COST) < 0.01


def test_intent_brings_every_tile_that_the_map_needs(tmp_path: Path) -> None:
    with start_terrain_fleet(tmp_path) as endpoints:
        client = endpoints["rover"].create_client()
        ids = put_overlapping_scans(endpoints[FORMULA_ROBOT].create_client(), tmp_path / "scan.tif")
        client.put_intent("leg", area="alder", expected_at=START + timedelta(hours=1))
        wait_until(lambda: ids <= {header.id for header in client.query_area("alder").observations})


def test_robot_lists_the_tiles_that_it_lacks_and_fetches_one_by_its_id(tmp_path: Path) -> None:
    with start_terrain_fleet(tmp_path) as endpoints:
        rover, client = endpoints["rover"], endpoints["rover"].create_client()
        client.put_intent("leg", area="alder", kinds=["thaw_hole"], expected_at=START + timedelta(hours=1))
        answer = client.query_area("alder", include=["missing", "cells"])
        ids = put_overlapping_scans(endpoints[FORMULA_ROBOT].create_client(), tmp_path / "scan.tif")

        def watch_until(is_met: Callable[[], bool]) -> None:
            def watch_once() -> bool:
                options = {"include": ["missing", "cells"], "cursor": answer.cursor, "timeout_s": 1}
                answer.apply_changes(client.watch_area("alder", **options))
                return is_met()

            wait_until(watch_once)

        watch_until(lambda: {scan.id for scan in answer.missing_scans} == {id[:16] for id in ids})
        assert (answer.features, answer.pending) == ([], [])
        scan = answer.missing_scans[0]
        assert shape(scan.footprint).contains(shapely.Point(scan.lon, scan.lat))
        assert scan.id in {cell.newest[scan.kind].missing_id for cell in answer.cells if scan.kind in cell.newest}
        output = rover.run_command(CAIRN, "query", "--area", "alder", "--missing", "--cells").stdout
        assert all(text in output for text in (scan.id, answer.cells[0].cell, "Missing: these scans"))

        rover.run_command(CAIRN, "intent", "set", "tile", "--ids", scan.id, "--expected-at", "0s")
        watch_until(lambda: bool(answer.features) and len(answer.missing_scans) == len(ids) - 1)
        assert [header.id[:16] for header in answer.observations] == [scan.id]
        assert answer.cells == client.query_area("alder", include=["cells"]).cells
        assert len(client.query_area("alder", include=["missing"], limit=3).missing_scans) == 3


def test_failed_check_writes_no_map_unless_overridden(fleet: dict[str, Endpoint], tmp_path: Path) -> None:
    command = [CAIRN_MAP, "--area", "alder", "--max-age-s", "3600", "--resolution-m", "5", "--output", tmp_path / "m"]
    result = fleet["offline"].run_command(*command, check=False)
    assert (result.returncode, list(tmp_path.iterdir())) == (1, [])
    assert "no station has confirmed the thaw_hole headers" in result.stderr
    with pytest.raises(UnverifiedError):
        build_map(fleet["offline"].create_client(), "alder", **LIMITS)
    assert "hazards may be missing" in fleet["offline"].run_command(*command, "--allow-unverified").stderr
    assert "is_verified: false" in (tmp_path / "m.yaml").read_text()


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (["--area", "nowhere"], "nowhere"),
        (["--area", "alder", "--resolution-m", "0.05"], "raise resolution_m 0.05"),
        (["--area", "alder", "--max-slope-deg", "nan"], "max_slope_deg nan"),
        (["--area", "alder", "--hazard-kind", "thaw-hole"], "thaw-hole"),
        (["--area", "alder", "--datum", "-150", "68", "0"], "is not a latitude"),
        (["--route", "absent.geojson"], "cannot read GeoJSON from absent.geojson"),
    ],
)
def test_bad_options_name_the_cause(robot: Endpoint, tmp_path: Path, options: list[str], expected_text: str) -> None:
    result = robot.run_command(CAIRN_MAP, *options, "--max-age-s", "3600", "--output", tmp_path / "m", check=False)
    assert result.returncode != 0
    assert expected_text in result.stderr
    assert "Traceback" not in result.stderr


def test_invalid_tile_leaves_its_ground_unknown(fleet: dict[str, Endpoint], tmp_path: Path) -> None:
    client, path = fleet["small"].create_client(), write_raster(tmp_path / "scan.tif", HEIGHTS[:50, :50])
    [tile] = derive_raster_tiles(path)
    virtual_raster = f"""<VRTDataset rasterXSize="50" rasterYSize="50"><VRTRasterBand dataType="Int16" band="1">
        <SimpleSource><SourceFilename>{path}</SourceFilename></SimpleSource></VRTRasterBand></VRTDataset>"""
    for index, payload in enumerate([b"text", virtual_raster.encode(), path.read_bytes(), tile.payload[:-200]]):
        observation_id = put_tile(client, tile, timedelta(hours=9 - index), payload)
        cost_map = build_map(client, geometry=tile.footprint.polygon, allow_unverified=True, **LIMITS)
        assert (list(cost_map.skipped_tiles), cost_map.compute_share(UNKNOWN_COST)) == ([observation_id], 1)


@pytest.mark.parametrize("source", ["raster", "cloud"])
def test_newer_coarse_source_hides_no_trough(fleet: dict[str, Endpoint], tmp_path: Path, source: str) -> None:
    client, origin = fleet["offline"].create_client(), ORIGIN @ Affine.translation(0, 1000 * len(source))
    [fine_tile] = derive_raster_tiles(write_raster(tmp_path / "a.tif", HEIGHTS[:80, :80], origin))
    heights, transform = np.random.default_rng(1).normal(300, 0.001, (30, 30)), origin @ Affine(8, 0, -80, 0, 8, -80)
    if source == "raster":
        coarse_tiles = derive_raster_tiles(write_raster(tmp_path / "b.tif", heights, transform))
    else:
        columns, rows = np.indices((60, 60)).reshape(2, -1) / 2
        coarse_tiles = list(iter_cloud_tiles(*(transform @ (columns, rows)), np.full(3600, 300.0), CRS(UTM_6N)))

    def build_costs() -> NDArray[np.int8]:
        return build_map(client, geometry=fine_tile.footprint.polygon, allow_unverified=True, **LIMITS).costs

    put_tile(client, fine_tile, timedelta(days=30))
    is_lethal = build_costs() == LETHAL_COST
    for tile in coarse_tiles:
        put_tile(client, tile, timedelta(hours=1))
    assert is_lethal.sum() > 100
    assert ((build_costs() == LETHAL_COST) == is_lethal).all()
    cost_map = build_map(client, geometry=coarse_tiles[0].footprint.polygon, allow_unverified=True, **LIMITS)
    assert cost_map.compute_share(UNKNOWN_COST) < 0.05


@pytest.mark.parametrize(
    ("crs", "transform"),
    [
        (UTM_6N, ORIGIN),
        (UTM_6N, ORIGIN @ Affine.scale(0.25)),
        (UTM_6N, ORIGIN @ Affine.rotation(30) @ Affine.scale(2)),
        ("EPSG:3857", Affine(2.5, 0, -16_697_924, 0, -2.5, 10_597_000)),
        ("EPSG:4326", Affine(2e-5, 0, 179.995, 0, -1e-5, 68.5)),
    ],
)
def test_slope_of_a_plane_is_the_same_on_every_grid(tmp_path: Path, crs: str, transform: Affine) -> None:
    rows, columns = np.indices((300, 600)) + 0.5
    lon, lat = Transformer.from_crs(crs, 4326, always_xy=True).transform(*(transform @ (0, 0)))
    to_metres = Transformer.from_crs(crs, MapFrame(lat, lon).get_crs(), always_xy=True)
    xs, ys = to_metres.transform(*(transform @ (columns, rows)))
    heights = np.tan(np.radians(11.9)) * (0.6 * xs - 0.8 * ys)
    tiles = derive_raster_tiles(write_raster(tmp_path / "plane.tif", heights, transform, crs))
    slopes_deg = np.concatenate([decode_band(tile.payload, SLOPE_BAND).values.ravel() for tile in tiles])
    assert set(slopes_deg.tolist()) == {12}


def test_cloud_gives_small_tiles_with_its_heights_and_leaves_a_pond_unknown() -> None:
    random = np.random.default_rng(3)
    columns, rows = random.uniform(0, [[400], [120]], (2, 300_000))
    is_dry = np.hypot(columns - 256, rows - 60) > 6
    columns, rows = columns[is_dry], rows[is_dry]
    heights = 300 + np.tan(np.radians(7.9)) * columns + random.normal(0, 0.01, len(rows))
    tiles = list(iter_cloud_tiles(*(ORIGIN @ (columns, rows)), heights, CRS(UTM_6N)))
    known_count = 0
    for tile in tiles:
        elevation, slopes = decode_band(tile.payload, ELEVATION_BAND), decode_band(tile.payload, SLOPE_BAND)
        is_known = np.isfinite(slopes.values)
        rows, columns = np.add(np.nonzero(is_known), 0.5)
        assert shapely.contains_xy(
            shape(tile.footprint.polygon), *TO_DEGREES.transform(*(elevation.transform @ (columns, rows)))
        ).all()
        columns, rows = ~ORIGIN @ elevation.transform @ (columns, rows)
        assert np.hypot(columns - 256, rows - 60).min() > 5
        is_complete = np.isfinite(elevation.values[is_known])
        assert is_complete.mean() > 0.97
        columns, is_known = columns[is_complete], is_known & np.isfinite(elevation.values)
        assert np.abs(elevation.values[is_known] - 300 - np.tan(np.radians(7.9)) * columns).max() < 0.07
        assert abs(np.median(slopes.values[is_known]) - 8) <= 0.25
        known_count += is_known.sum()
    assert known_count > 0.98 * 400 * 120
    assert sum(len(tile.payload) for tile in tiles) < known_count


def test_degenerate_sources_give_no_tile_or_name_the_cause(tmp_path: Path) -> None:
    xs = np.arange(100.0)
    assert not list(iter_cloud_tiles(xs + ORIGIN.c, xs + ORIGIN.f, xs, CRS(UTM_6N)))
    assert not derive_raster_tiles(write_raster(tmp_path / "empty.tif", np.full((9, 9), np.nan)))
    with pytest.raises(TerrainError, match=r"cells of 30\.0 m"):
        derive_raster_tiles(write_raster(tmp_path / "coarse.tif", HEIGHTS, ORIGIN @ Affine.scale(30)))
    with pytest.raises(TerrainError, match="not on Earth"):
        list(iter_cloud_tiles(xs + ORIGIN.c, xs + ORIGIN.f, xs, CRS(4326)))


@pytest.mark.parametrize("seed", range(20))
def test_footprint_contains_any_ground_within_the_limits_of_a_header(seed: int) -> None:
    random, frame = np.random.default_rng(seed), MapFrame(68.5, 179.99 if seed % 2 else -150)
    track = shapely.LineString(random.normal(0, 10 ** random.uniform(0, 2.3), (200, 2)).cumsum(axis=0))
    ground = [track, track.buffer(3), shapely.MultiPoint(track.coords), shapely.Point(track.coords[0])][seed % 4]
    polygon = shape(enclose_ground(ground, frame).polygon)
    assert shapely.get_num_coordinates(polygon) <= 64
    assert frame.project_geometry(polygon).contains(ground)
    assert frame.project_geometry(polygon).area < 1.2 * ground.convex_hull.buffer(2).area
