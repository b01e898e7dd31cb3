"""Unknown and steep ground stay closed when heights are averaged, cells are resampled, and tiles hide others."""

import itertools
import json
import signal
import socket
import subprocess
import sys
from dataclasses import dataclass, replace
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
import rasterio
import shapely
from affine import Affine
from cairn_client import Client
from cairn_client.ingest.cloud_surface import iter_surface_tiles
from cairn_client.ingest.ground import enclose_mask
from cairn_client.terrain.costmap import LETHAL_COST, UNKNOWN_COST, build_map
from cairn_client.terrain.derive import DerivedTile, iter_cloud_tiles, iter_raster_tiles
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.map_files import write_map_files
from cairn_client.terrain.tile import (
    ELEVATION_BAND,
    SLOPE_BAND,
    Raster,
    TerrainError,
    decode_band,
    decode_tile,
    encode_tile,
)
from pyproj import CRS
from rasterio import warp
from scipy import ndimage
from shapely.geometry import shape

from support import START, TIMEOUT_S, build_box, wait_until
from terrain_support import ORIGIN, UTM_6N, ListedTilesClient, UndeliveredTileClient, start_terrain_fleet, write_raster

CAIRN_MAP = Path(sys.executable).with_name("cairn-map")
SITE_INDEXES = itertools.count()
PIT_WALLS = [(28, 30), (32, 30), (30, 28), (30, 32)]


def create_flat_heights(row_count, column_count):
    return np.random.default_rng(1).normal(300, 0.001, (row_count, column_count))


def create_pit_heights():
    """Return 60 by 60 cells, with walls of 45° at `PIT_WALLS`."""
    return create_flat_heights(60, 60) - np.maximum(4 - np.hypot(*(np.indices((60, 60)) - 29.5)), 0)


def derive_tiles(path):
    with rasterio.open(path) as dataset:
        return list(iter_raster_tiles(dataset))


def list_known_centres(tiles):
    """Return the x and y of each cell with an elevation and a slope."""
    bands = [decode_tile(tile.payload) for tile in tiles]
    centres = [a.transform @ np.add(np.nonzero(np.isfinite(a.values + b.values))[::-1], 0.5) for a, b in bands]
    return np.hstack([np.zeros((2, 0)), *centres])


@dataclass
class Site:
    """Ground of its own for one test. Positions are metres east and south of `origin`."""

    client: Client
    path: Path
    origin: Affine

    def convert_points(self, points, crs="EPSG:4326"):
        return np.column_stack(warp.transform(UTM_6N, crs, *(self.origin @ np.array(points, float).T)))

    def build_polygon(self, *bounds):
        return {"type": "Polygon", "coordinates": [self.convert_points(shapely.box(*bounds).exterior.coords).tolist()]}

    def derive_tiles(self, heights, cell_m=1, offset_m=(0, 0)):
        transform = self.origin @ Affine.translation(*offset_m) @ Affine.scale(cell_m)
        return derive_tiles(write_raster(self.path, heights, transform))

    def put_tiles(self, tiles, age_h):
        for tile in tiles:
            ground = {"lat": tile.footprint.lat, "lon": tile.footprint.lon, "footprint": tile.footprint.polygon}
            captured_at = START - timedelta(hours=age_h)
            self.client.put_observation(tile.payload, kind=tile.kind, captured_at=captured_at, **ground)

    def put_raster(self, heights, age_h, cell_m=1, offset_m=(0, 0)):
        self.put_tiles(self.derive_tiles(heights, cell_m, offset_m), age_h)

    def read_costs(self, points, **options):
        ground = self.build_polygon(*(np.min(points, axis=0) - 60), *(np.max(points, axis=0) + 60))
        cost_map = build_map(self.client, geometry=ground, max_age_s=1, allow_unverified=True, **options)
        points = (cost_map.frame.project_geometry(shapely.Point(point)) for point in self.convert_points(points))
        return np.array([cost_map.costs[cost_map.extent.locate_cell(point)] for point in points])

    def find_passable(self, points, **options):
        return np.isin(self.read_costs(points, **options), [UNKNOWN_COST, LETHAL_COST], invert=True)


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with start_terrain_fleet(tmp_path_factory.mktemp("unknown")) as endpoints:
        yield endpoints


@pytest.fixture
def site(fleet, tmp_path):
    origin = ORIGIN @ Affine.translation(0, 1000 * next(SITE_INDEXES))
    return Site(fleet["offline"].create_client(), tmp_path / "a.tif", origin)


@pytest.mark.parametrize(
    ("crs", "lon", "lat"),
    [
        ("EPSG:26706", -150, 67),
        ("EPSG:28412", 69, 70),
        ("+proj=utm +zone=33 +ellps=intl +towgs84=-87,-98,-121", 15, 78),
    ],
)
def test_map_and_footprints_have_the_datum_shift_of_gdal(site, crs, lon, lat):
    (x,), (y,) = warp.transform("EPSG:4326", crs, [lon], [lat])
    transform = Affine(1, 0, x - 30, 0, -1, y + 30)
    [tile] = derive_tiles(write_raster(site.path, create_pit_heights(), transform, crs))
    site.put_tiles([tile], 1)
    frame, ground = MapFrame(lat, lon), build_box(lon - 0.01, lat - 0.003, lon + 0.01, lat + 0.003)
    cost_map = build_map(site.client, geometry=ground, max_age_s=1, allow_unverified=True, frame=frame)
    cell = np.argwhere(cost_map.costs == LETHAL_COST).mean(axis=0)[::-1] + 0.5
    assert np.hypot(*(cell + np.array([cost_map.extent.min_x, cost_map.extent.min_y]))) < 0.5
    for polygon in (
        tile.footprint.polygon,
        enclose_mask(np.ones((60, 60), bool), transform, CRS(crs).to_wkt()).footprint,
    ):
        assert frame.project_geometry(shape(polygon)).centroid.distance(shapely.Point(0, 0)) < 0.5


def test_datum_without_a_transformation_is_refused(site):
    # NAD27 has no transformation in Siberia.
    for crs, transform in ("+proj=utm +zone=6 +ellps=clrk66", ORIGIN), ("EPSG:4267", Affine(3e-5, 0, 69, 0, -1e-5, 70)):
        with pytest.raises(TerrainError, match="no known transformation to WGS 84"):
            derive_tiles(write_raster(site.path, create_pit_heights(), transform, crs))
    assert derive_tiles(write_raster(site.path, create_pit_heights(), ORIGIN, "+proj=utm +zone=6 +ellps=GRS80"))
    [tile] = site.derive_tiles(heights := create_flat_heights(60, 60))
    raster = Raster(heights, site.origin, CRS("+proj=utm +zone=6 +ellps=clrk66").to_wkt())
    site.put_tiles([replace(tile, payload=encode_tile(raster, heights * 0))], 1)
    assert site.read_costs(PIT_WALLS).tolist() == [UNKNOWN_COST] * 4


@pytest.mark.parametrize("missing_value", [np.nan, 0, -9999])
def test_one_missing_pixel_makes_its_cell_unknown(tmp_path, missing_value):
    heights = create_flat_heights(100, 100)
    heights[:, 43] = missing_value
    with rasterio.open(write_raster(tmp_path / "a.tif", heights, ORIGIN @ Affine.scale(0.1)), "r+") as dataset:
        dataset.nodata = None
    tiles = derive_tiles(tmp_path / "a.tif")
    assert set(list_known_centres(tiles)[0] - ORIGIN.c) == {column + 0.5 for column in range(10) if column != 4}
    assert {np.nanmax(np.abs(decode_band(tile.payload, ELEVATION_BAND).values - 300)) for tile in tiles} == {0}


@pytest.mark.parametrize("missing_share", [0, 0.1])
def test_partly_measured_cells_close_steep_ground_and_open_none(site, missing_share):
    """A trough of 2 m has 0.2 m of water at its bottom, and an older survey lacks it."""
    site.put_raster(create_flat_heights(20, 40), 2)
    offsets_m = np.abs((np.indices((400, 400))[1] + 0.5) / 10 - 20)
    is_missing = (offsets_m < 0.1) | (np.random.default_rng(2).random((400, 400)) < missing_share)
    site.put_raster(np.where(is_missing, np.nan, create_flat_heights(400, 400) + np.minimum(offsets_m, 1)), 1, 0.1)
    assert site.read_costs(list(itertools.product((19.5, 20.5), range(5, 35)))).tolist() == [LETHAL_COST] * 60
    assert site.find_passable([(10, 10), (10, 30)]).tolist() == [True, missing_share == 0]


@pytest.mark.parametrize("gap_count", [1, 3])
def test_older_tile_opens_no_step_whose_face_has_no_data(site, gap_count):
    site.put_raster(heights := create_flat_heights(40, 40), 2)
    heights[:, 20:] += 1.5
    heights[:, 20 : 20 + gap_count] = np.nan
    site.put_raster(heights, 1)
    assert site.read_costs([(19.5, 20), (20.5 + gap_count, 20)]).tolist() == [LETHAL_COST] * 2


def test_slope_along_one_axis_closes_a_strip_and_opens_none(site):
    heights = create_flat_heights(40, 40) + np.maximum(np.arange(40) - 20, 0)
    site.put_raster(np.where(np.indices((40, 40))[0] == 10, heights, np.nan), 1)
    assert site.read_costs([(10, 10.5), (30, 10.5)], resolution_m=0.25).tolist() == [UNKNOWN_COST, LETHAL_COST]


def test_partly_measured_edge_does_not_enclose_a_survey(site):
    site.put_raster(create_flat_heights(20, 20), 24, 5)
    ranges_m = np.hypot(*(np.indices((400, 400)) - 200)) / 10
    site.put_raster(np.where(ranges_m < 18, create_flat_heights(400, 400), np.nan), 1, 0.1, (30, 30))
    assert site.find_passable([(x, 50) for x in range(10, 90)]).all()


def test_raster_of_10_m_gives_a_tile(site):
    assert [tile.kind for tile in site.derive_tiles(create_flat_heights(24, 24), 10)] == ["coarse_terrain_tile"]


@pytest.mark.parametrize(("gradient", "step_m"), [(0.01, 0.1), (0.001, 0.01)])
def test_terraces_of_rounded_heights_are_passable_and_a_lake_among_them_is_not(site, gradient, step_m):
    ys, xs = np.indices((120, 120))
    heights = np.where(np.hypot(xs - 60, ys - 90) < 15, 60, xs) * gradient + create_flat_heights(120, 120)
    site.put_raster(np.round(heights / step_m) * step_m, 1)
    assert site.find_passable(list(itertools.product([*range(10, 50), *range(70, 115)], range(5, 60, 5)))).all()
    assert site.read_costs([(60, 90), (50, 90), (70, 90)]).tolist() == [UNKNOWN_COST] * 3


def find_known_cells(path, heights):
    """Return the cells of 1 m that the tiles of `heights`, rounded to 0.1 m, know."""
    tiles = derive_tiles(write_raster(path, np.round(heights + create_flat_heights(*heights.shape), 1)))
    is_known = np.zeros(heights.shape, bool)
    is_known[tuple(np.array(~ORIGIN @ list_known_centres(tiles), int)[::-1])] = True
    return is_known


@pytest.mark.parametrize("lake_count", [2, 3])
def test_lakes_one_rounding_step_apart_are_no_terraces(tmp_path, lake_count):
    ys, xs = np.indices((250, 240))
    heights, is_lake = xs * 0.01, np.zeros(xs.shape, bool)
    for index in range(lake_count):
        is_inside = np.hypot(xs - 100 - 10 * index, ys - 45 - 80 * index) < 30
        heights[is_inside] = 0.7 + 0.1 * index
        is_lake |= is_inside
    is_known = find_known_cells(tmp_path / "a.tif", heights)
    assert not is_known[is_lake].any()
    assert is_known[:, np.r_[10:60, 160:230]].all()


@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize(("centre_x", "radius_m"), [(178, 50), (192, 50), (150, 26), (380, 188)])
def test_lake_across_the_edge_of_a_block_is_unknown(tmp_path, centre_x, radius_m, is_transposed):
    """The raster is split at column 150, or at 200 and 400."""
    ys, xs = np.indices((240, 300 if radius_m < 100 else 600))
    is_lake = np.hypot(xs - centre_x, ys - 120) < radius_m
    heights = np.where(is_lake, centre_x - radius_m, xs) * 0.005
    is_known = find_known_cells(tmp_path / "a.tif", heights.T if is_transposed else heights)
    is_known = is_known.T if is_transposed else is_known
    assert not is_known[is_lake].any()
    assert is_known[:, np.r_[15:45, -25:-15]].all()


def test_tiles_ignore_overviews(tmp_path):
    path, transform = tmp_path / "a.tif", ORIGIN @ Affine.scale(0.25)
    with rasterio.open(write_raster(path, create_flat_heights(80, 80), transform), "r+") as dataset:
        dataset.build_overviews([2, 4])
        dataset.write(300 + np.indices((80, 80))[0] / 4, 1)
    [tile] = derive_tiles(path)
    assert decode_band(tile.payload, SLOPE_BAND).values.min() >= 45


@pytest.mark.parametrize("resolution_m", [0.25, 1, 10, 30])
@pytest.mark.parametrize("gap_m", [0, 0.4, 8])
def test_gap_between_rasters_is_unknown_and_a_seam_is_open(site, resolution_m, gap_m):
    # The pixels are no whole number of cells.
    site.put_raster(create_flat_heights(500, 200), 1, 0.3)
    site.put_raster(create_flat_heights(150, 60), 2, 1, (60 + gap_m, 0))
    is_passable = site.find_passable([(60 + gap_m / 2, y) for y in range(50, 100)], resolution_m=resolution_m)
    # A corner of a cell may reach 0.25 m into a gap.
    assert is_passable.all() if gap_m == 0 else is_passable.mean() <= (0.1 if gap_m < 1 else 0)


def test_large_tiles_in_degrees_leave_no_seam(site):
    transform = Affine(3.6e-4, 0, 15, 0, -8e-5, 78)
    site.put_tiles(derive_tiles(write_raster(site.path, create_flat_heights(300, 500), transform, "EPSG:4326")), 1)
    ground = build_box(15.001, 77.977, 15.179, 77.999)
    cost_map = build_map(site.client, geometry=ground, max_age_s=1, allow_unverified=True, resolution_m=4)
    assert cost_map.compute_share(UNKNOWN_COST) == 0


@pytest.mark.parametrize(("cell_m", "threshold"), [(1, -0.5), (1, 0.3), (1, 1.5), (6, 1)])
def test_footprints_have_the_known_cells_and_no_ground_over_2_m_from_them(site, cell_m, threshold):
    field = ndimage.gaussian_filter(np.random.default_rng(5).normal(size=(130, 130)), 3)
    is_known = ndimage.binary_opening(field / field.std() < threshold, np.ones((2, 2)))
    tiles = site.derive_tiles(np.where(is_known, create_flat_heights(130, 130), np.nan), cell_m)
    rows, columns = np.nonzero(is_known)
    limit = shapely.union_all(shapely.box(columns, rows, columns + 1, rows + 1)).buffer(2.02 / cell_m)
    to_cells = ~(site.origin @ Affine.scale(cell_m))
    for tile in tiles:
        footprint = shape(warp.transform_geom("EPSG:4326", UTM_6N, tile.footprint.polygon))
        assert shapely.get_num_coordinates(footprint) <= 64
        assert shapely.contains_xy(footprint, *list_known_centres([tile])).all()
        assert limit.contains(shapely.affinity.affine_transform(footprint, to_cells.to_shapely()))
    assert list_known_centres(tiles).shape[1] == is_known.sum()


@pytest.mark.parametrize("has_older_survey", [True, False])
@pytest.mark.parametrize("gap", [np.s_[20:40, 20:40], np.s_[:, 27:29]], ids=["hull", "narrow"])
def test_coarse_tile_opens_no_gap_inside_a_footprint(site, has_older_survey, gap):
    """The newer tile has the footprint of 0.5.0, which included wide gaps."""
    site.put_raster(create_flat_heights(20, 20), 24, 5)
    [survey] = site.derive_tiles(heights := create_pit_heights())
    site.put_tiles([survey] * has_older_survey, 2)
    heights[gap] = np.nan
    payload = encode_tile(Raster(heights, site.origin, CRS(UTM_6N).to_wkt()), heights * 0 + 1)
    site.put_tiles([replace(survey, payload=payload)], 1)
    expected_costs = [LETHAL_COST, 3] if has_older_survey else [UNKNOWN_COST] * 2
    assert site.read_costs([(28, 30), (28, 22)], resolution_m=0.25).tolist() == expected_costs
    assert site.find_passable([(x, 10) for x in np.arange(50, 70, 0.5)]).all()


def test_coarse_tile_opens_no_strip_that_a_node_takes_for_covered(site):
    site.put_raster(create_flat_heights(20, 20), 24, 5)
    for left in 0, 42.5:
        site.put_raster(create_flat_heights(60, 40), 1, 1, (left, 0))
    assert site.find_passable([(41.2, 30), (41.2, 80)]).tolist() == [False, True]


def test_coarse_tile_opens_no_rim_of_a_footprint_that_hides_an_undelivered_tile(site):
    site.put_raster(create_flat_heights(20, 20), 24, 5, (-20, -20))
    [survey] = site.derive_tiles(heights := create_flat_heights(40, 40) + (np.arange(40) == 39))
    site.put_tiles([survey], 2)
    heights[:, 39] = np.nan
    payload = encode_tile(Raster(heights, site.origin, CRS(UTM_6N).to_wkt()), heights * 0)
    site.put_tiles([replace(survey, payload=payload)], 1)
    site.client = ListedTilesClient(site.client)
    assert not site.find_passable([(39.5, y) for y in range(1, 40)], resolution_m=0.25).any()
    assert site.find_passable([(x, 20) for x in np.arange(-5, 5, 0.25)], resolution_m=0.25).all()


@pytest.mark.parametrize("has_headers", [False, True])
@pytest.mark.parametrize("old_side_m", [40, 100], ids=["redundant", "listed"])
def test_older_tile_opens_no_gap_of_a_footprint_that_hides_an_undelivered_tile(site, old_side_m, has_headers):
    site.put_raster(create_flat_heights(old_side_m, old_side_m), 480)
    is_trough = np.isin(np.indices((60, 60))[1], (29, 30))
    site.put_raster(create_flat_heights(60, 60) - is_trough, 48, 1, (-10, -10))
    site.put_raster(np.where(is_trough, np.nan, create_flat_heights(60, 60)), 1, 1, (-10, -10))
    site.client = UndeliveredTileClient(site.client, START - timedelta(hours=48), has_headers)
    assert not site.find_passable([(20, y) for y in range(5, 35)]).any()
    assert site.find_passable([(30, y) for y in np.arange(0, max(old_side_m, 50) - 2, 0.5)]).all()


def test_undelivered_tile_closes_no_edge_of_a_newer_tile_that_does_not_hide_it(site):
    for side_m, age_h in (100, 480), (80, 48), (40, 1):
        site.put_raster(create_flat_heights(side_m, side_m), age_h)
    site.client = UndeliveredTileClient(site.client, START - timedelta(hours=48))
    assert site.find_passable([(20, y) for y in np.arange(5, 95, 0.5)]).all()


@pytest.mark.parametrize("cell_m", [1, 2])
def test_redundant_tile_closes_ground_under_any_number_of_newer_ones(site, cell_m):
    site.put_raster(create_flat_heights(20, 20), 48, 8)
    [survey] = site.derive_tiles(heights := create_pit_heights(), cell_m)
    site.put_tiles([survey], 24)
    heights[20:40, 20:40] = np.nan
    payload = encode_tile(Raster(heights, site.origin @ Affine.scale(cell_m), CRS(UTM_6N).to_wkt()), heights * 0)
    for age_h in range(1, 13):
        site.put_tiles([replace(survey, payload=payload)], age_h)
    assert site.read_costs(np.multiply(PIT_WALLS, cell_m)).tolist() == [LETHAL_COST] * 4


def test_newer_tiles_replace_an_older_one_also_at_their_seam(site):
    site.put_raster(create_pit_heights(), 2)
    for left in -200, 28:
        site.put_raster(create_flat_heights(256, 228), 1, 1, (left, -100))
    assert site.find_passable(PIT_WALLS).all()


def test_invalid_tile_closes_all_but_the_ground_of_better_tiles(site):
    site.put_raster(create_flat_heights(20, 20), 24, 5)
    site.put_tiles(survey := site.derive_tiles(create_pit_heights()), 3)
    site.put_tiles([replace(survey[0], payload=site.path.read_bytes())], 2)
    site.put_raster(create_flat_heights(15, 60), 1)
    assert site.find_passable([*PIT_WALLS, (30, 5), (80, 80)]).tolist() == [False] * 4 + [True] * 2


def test_negative_slope_is_unknown(site):
    [tile] = site.derive_tiles(heights := create_flat_heights(60, 60))
    payload = encode_tile(Raster(heights, site.origin, CRS(UTM_6N).to_wkt()), heights * 0 - 9999 / 4)
    site.put_tiles([DerivedTile(payload, tile.footprint, tile.kind)], 1)
    assert not site.find_passable(PIT_WALLS).any()


@pytest.mark.parametrize("cell_m", [0.25, 1, 5])
def test_filled_in_lake_is_unknown_whatever_older_tiles_show(site, cell_m):
    site.put_raster(create_flat_heights(20, 20), 24, 5)
    ys, xs = (np.indices((round(100 / cell_m),) * 2) + 0.5) * cell_m
    is_lake = (np.hypot(xs - 50, ys - 50) < 20) | ((xs > 50) & (np.abs(ys - 52.5) < 1))
    site.put_raster(np.where(is_lake, 299.99, create_flat_heights(*xs.shape)), 1, cell_m)
    assert site.read_costs([(50, 50), (34, 50), (90, 52.5)]).tolist() == [UNKNOWN_COST] * 3
    assert site.find_passable([(20, 50), (90, 62)]).all()


def create_coarse_surveys(site):
    """Return the tiles of a raster of 2 m with a pit at (60, 60), and of one of 8 m without it."""
    return site.derive_tiles(create_pit_heights(), 2), site.derive_tiles(create_flat_heights(20, 20), 8, (-16, -16))


def test_newer_coarse_tile_hides_no_slope_of_an_older_one_on_board(site):
    for age_h, tiles in zip((2, 1), create_coarse_surveys(site), strict=True):
        site.put_tiles(tiles, age_h)
    assert site.read_costs(np.multiply(PIT_WALLS, 2)).tolist() == [LETHAL_COST] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node takes all coarse tiles for equally fine")
def test_node_lists_an_older_coarse_tile_that_is_finer(site):
    """A node delivers only the tiles that it lists."""
    for age_h, tiles in zip((2, 1), create_coarse_surveys(site), strict=True):
        site.put_tiles(tiles, age_h)
    assert len(site.client.query_area(geometry=site.build_polygon(40, 40, 80, 80)).observations) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a footprint includes the partly measured cells")
def test_node_lists_a_survey_under_a_newer_raster_with_missing_pixels(site):
    site.put_raster(create_flat_heights(40, 40), 48)
    is_missing = np.random.default_rng(0).random((600, 600)) < 0.03
    site.put_raster(np.where(is_missing, np.nan, create_flat_heights(600, 600)), 1, 0.1, (-10, -10))
    tiles = site.client.query_area(geometry=site.build_polygon(2, 2, 38, 38)).observations
    assert START - timedelta(hours=48) in {tile.captured_at for tile in tiles}


@pytest.mark.parametrize("steps_m", [(2, 2), (1.7, 1.7), (0.3, 2.2)])
def test_sparse_outskirts_of_a_dense_cloud_are_coarse(steps_m):
    dense = np.mgrid[-80:80:0.5, -80:80:0.5].reshape(2, -1)
    sparse = np.mgrid[-80 : 80 : steps_m[0], -80 : 80 : steps_m[1]].reshape(2, -1)
    points = np.hstack([dense[:, np.hypot(*dense) < 55], sparse[:, np.hypot(*sparse) >= 55]])
    tiles = list(iter_cloud_tiles(*(ORIGIN @ points), np.full(points.shape[1], 300.0), CRS(UTM_6N)))
    fine_ranges_m = np.hypot(*(~ORIGIN @ list_known_centres([it for it in tiles if it.kind == "terrain_tile"])))
    assert fine_ranges_m.max() < 57
    assert (fine_ranges_m < 50).sum() > 0.99 * np.pi * 50**2
    assert list_known_centres(tiles).shape[1] > 0.95 * 160**2


@pytest.mark.parametrize(
    ("density", "kind"), [(1, "terrain_tile"), (0.7, "terrain_tile"), (0.3, "coarse_terrain_tile")]
)
def test_kind_of_a_random_cloud_follows_its_mean_spacing(density, kind):
    points = np.random.default_rng(0).uniform(0, 120, (2, round(density * 120**2)))
    tiles = list(iter_cloud_tiles(*(ORIGIN @ points), np.full(points.shape[1], 300.0), CRS(UTM_6N)))
    assert list_known_centres([it for it in tiles if it.kind == kind]).size > 0.98 * list_known_centres(tiles).size


def test_cloud_marks_narrow_troughs_between_its_cells(site):
    def compute_heights(xs):
        return 300 + 0.22 * np.sin(xs * 2 * np.pi / 5.3)

    xs, ys = np.random.default_rng(2).uniform(0, 100, (2, 50_000))
    site.put_tiles(iter_cloud_tiles(*(site.origin @ (xs, ys)), compute_heights(xs), CRS(UTM_6N)), 1)
    points = np.random.default_rng(3).uniform(5, 95, (1000, 2))
    is_steep = np.abs(compute_heights(points[:, 0] + 1) - compute_heights(points[:, 0] - 1)) / 2 > np.tan(
        np.radians(10)
    )
    # No slope exceeds the limit by over 1.5°. Without sharpening and overlaps, 0.58 are passable.
    assert site.find_passable(points[is_steep]).mean() < 0.15


@pytest.mark.parametrize("distance_m", [300, 1500])
def test_stray_points_of_a_dense_cloud_are_no_surface(distance_m):
    dense, stray = np.mgrid[0:60:0.5, 0:60:0.5].reshape(2, -1), np.mgrid[0:60:5, 0:60:5].reshape(2, -1) + distance_m
    xs, ys = ORIGIN @ np.hstack([dense, stray])
    tiles = list(iter_surface_tiles([np.column_stack([xs, ys, np.full(len(xs), 300.0)])], CRS(UTM_6N)))
    assert np.max(~ORIGIN @ list_known_centres(tiles)) < 61


def test_geotiff_has_no_overview_that_drops_cells(site, tmp_path):
    ground = site.build_polygon(0, 0, 700, 700)
    paths = write_map_files(build_map(site.client, geometry=ground, max_age_s=1, allow_unverified=True), tmp_path / "m")
    with rasterio.open(paths[0]) as dataset:
        assert dataset.overviews(1) == []


def test_failed_run_leaves_no_earlier_file_verified(fleet, tmp_path):
    def read_files():
        with rasterio.open(tmp_path / "m.tif") as dataset:
            assert dataset.tags(ns="IMAGE_STRUCTURE")["LAYOUT"] == "COG"
            fields = dict(line.split(": ") for line in (tmp_path / "m.yaml").read_text().splitlines())
            flags = dataset.tags()["is_verified"], json.loads(fields.pop("is_verified"))
            return flags, (fields, dataset.profile, dataset.read().tobytes(), (tmp_path / "m.pgm").read_bytes())

    client = fleet["rover"].create_client()
    client.put_intent("leg", area="alder", expected_at=START + timedelta(hours=1))
    wait_until(lambda: bool(client.query_area("alder").check_limits(max_age_s=3600)))
    command = [CAIRN_MAP, "--area", "alder", "--max-age-s", "3600", "--resolution-m", "5", "--output", tmp_path / "m"]
    for endpoint in fleet["offline"], replace(fleet["rover"], token="wrong"):
        fleet["rover"].run_command(*command)
        flags, content = read_files()
        assert flags == ("True", True)
        result = endpoint.run_command(*command, check=False)
        assert (result.returncode, "no longer verified" in result.stderr) == (1, True)
        assert read_files() == (("False", False), content)

    fleet["rover"].run_command(*command)
    fleet["rover"].run_command(*command, "--help")
    assert read_files()[0] == ("True", True)
    assert fleet["rover"].run_command(*command, "--route", tmp_path / "absent.geojson", check=False).returncode == 2
    assert read_files()[0] == ("False", False)

    fleet["rover"].run_command(*command)
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(TIMEOUT_S)
        connection_options = ["--url", f"http://127.0.0.1:{server.getsockname()[1]}", "--token", "unused"]
        with subprocess.Popen([*command, *connection_options]) as process, server.accept()[0]:
            process.terminate()
            assert process.wait(TIMEOUT_S) == -signal.SIGTERM
    assert read_files()[0] == ("False", False)
