"""Random surveys through `cairn-ingest` and a real node, against the map that numpy, shapely and GDAL predict.

`CAIRN_TERRAIN_SEEDS=0:300` selects other seeds.
"""

import itertools
import json
import math
import os
import sys
from dataclasses import dataclass, field, replace
from datetime import timedelta
from functools import partial
from pathlib import Path

import laspy
import numpy as np
import pytest
import rasterio
import shapely
from affine import Affine
from cairn_client.terrain.costmap import build_map
from cairn_client.terrain.frame import MapFrame
from cairn_client.terrain.map_files import write_map_files
from pyproj import CRS
from rasterio import warp
from shapely import affinity

from support import START
from terrain_support import ListedTilesClient, start_terrain_fleet

SEEDS = range(*map(int, os.environ.get("CAIRN_TERRAIN_SEEDS", "0:6").split(":")))
CAIRN_INGEST = Path(sys.executable).with_name("cairn-ingest")
# A longitude, a latitude, and systems in use there: WGS 84, NAD27, NAD83, Pulkovo 1942 and ED50, in three units.
REGIONS = [
    (-149.9, 68.0, ["EPSG:32606", "EPSG:26706", "EPSG:2964", "EPSG:3338", "EPSG:4267", "EPSG:3413"]),
    (69.0, 70.0, ["EPSG:32642", "EPSG:28412", "EPSG:4284", "EPSG:3857"]),
    (15.6, 78.0, ["EPSG:32633", "EPSG:23033", "EPSG:4326"]),
]
METRES_PER_UNIT = {"m": 1, "ft": 0.3048, "us-ft": 1200 / 3937}
MAX_SLOPE_DEG, WALL_GRADIENT, SITE_RADIUS_M, PROBE_COUNT = 10, 0.6, 120, 60_000
LAKE_HEIGHT_M, WATER_CLASS = 299, 9
# Surveys of which the map cannot know every cell. The troughs have water at their bottom.
IRREGULAR_TYPES = ["wet_troughs", "missing_pixels", "random_cloud"]
TROUGH_HALF_WIDTH_M, TROUGH_DEPTH_M, WATER_HALF_WIDTH_M = 0.9, 1.2, 0.1


@dataclass
class Site:
    """Positions are metres east and north of the centre. Each pit is a cone that exists from some survey on."""

    crs: str
    gradient: np.ndarray
    pits: np.ndarray
    """Rows of x, y, radius and the index of the first survey that has it."""
    lake: shapely.Polygon
    troughs: shapely.MultiLineString = field(default_factory=shapely.MultiLineString)
    """They exist from the second survey on."""

    def measure_trough_distances_m(self, points):
        return np.nan_to_num(shapely.distance(self.troughs, shapely.points(points)), nan=np.inf)

    def convert_points(self, points, source_crs, target_crs):
        return np.column_stack(warp.transform(source_crs or self.crs, target_crs or self.crs, *points.T))

    def compute_heights(self, points, survey_index):
        heights = 300 + points @ self.gradient + 0.2 * np.sin(points[:, 0] / 15) * np.cos(points[:, 1] / 19)
        for *centre, radius_m, _ in self.pits[self.pits[:, 3] <= survey_index]:
            heights -= WALL_GRADIENT * np.maximum(radius_m - np.hypot(*(points - centre).T), 0)
        if survey_index and not self.troughs.is_empty:
            heights -= TROUGH_DEPTH_M * np.maximum(1 - self.measure_trough_distances_m(points) / TROUGH_HALF_WIDTH_M, 0)
        return heights


@dataclass
class Survey:
    ground: shapely.Geometry
    spacing_m: float
    """The largest distance between its heights, and at least the 1 m to which finer ones are averaged."""
    reach: shapely.Geometry
    """Contains all ground that its tiles may take for known."""
    irregular_type: str | None = None


def draw_gaps(random, min_width_m):
    discs = shapely.buffer(
        shapely.points(random.uniform(-90, 90, (random.choice([0, 3, 20]), 2))), 1.5 * min_width_m + 5
    )
    strips = [shapely.LineString(random.uniform(-150, 150, (2, 2))) for _ in range(random.integers(3))]
    return shapely.union_all([*discs, *(strip.buffer(min_width_m * random.uniform(0.5, 1.5)) for strip in strips)])


def write_raster_survey(random, site, index, path, crs, unit_m, irregular_type=None, base_cell_m=None):
    """Write one raster, or two adjacent sheets of one. With `base_cell_m`, it spans the site and has no gap."""
    cell_m = base_cell_m or random.choice([0.15, 0.2] if irregular_type else [0.15, 0.3, 0.5, 0.7, 1, 1, 1.4, 2, 5, 8])
    sides_m = np.full(2, 240) if base_cell_m else random.uniform(50, min(200, 500 * cell_m), 2)
    shape = np.ceil(sides_m / cell_m).astype(int)
    centre = random.uniform(-30, 30, 2)
    origin, *steps = site.convert_points(centre + np.array([(0, 0), (1, 0), (0, 1)]), None, crs)
    units_per_m = np.hypot(*(steps - origin))
    transform = Affine.translation(*origin) @ Affine.scale(*(cell_m * units_per_m * (1, -1)))
    transform @= Affine.rotation(random.choice([0, 0, 25])) @ Affine.translation(*(-shape[::-1] / 2))
    rows, columns = np.indices(shape).reshape(2, -1) + 0.5
    points = site.convert_points(np.column_stack(transform @ (columns, rows)), crs, None)
    gaps, nodata = draw_gaps(random, max(2 * cell_m, 1.2)), random.choice([-9999, np.nan, None])
    gaps = shapely.Polygon() if base_cell_m else gaps
    heights = site.compute_heights(points, index) + random.normal(0, 0.004, len(points))
    heights[shapely.contains_xy(site.lake, points)] = LAKE_HEIGHT_M
    values = np.where(shapely.contains_xy(gaps, points), nodata or 0, (heights + random.normal(0, 0.5)) / unit_m)
    if irregular_type == "wet_troughs":
        values[site.measure_trough_distances_m(points) < WATER_HALF_WIDTH_M] = nodata or 0
    elif irregular_type == "missing_pixels":
        values[random.random(len(points)) < random.choice([0.02, 0.1, 0.3])] = nodata or 0
    edges = sorted({0, shape[1], random.choice([0, shape[1] // 2 + 1])})
    paths, sheets, has_data = [], [], ~shapely.contains_xy(gaps, points).reshape(shape)
    for left, right in itertools.pairwise(edges):
        if not has_data[:, left:right].any():
            continue
        paths.append(sheet_path := path.with_name(f"{path.name}-{left}.tif"))
        georeference = crs, transform @ Affine.translation(left, 0)
        with rasterio.open(sheet_path, "w", "GTiff", right - left, shape[0], 1, *georeference, "float32", nodata) as it:
            it.write(values.reshape(shape)[:, left:right], 1)
            it.descriptions = ["elevation"]
        corners = np.array([(left, 0), (right, 0), (right, shape[0]), (left, shape[0])])
        sheets.append(shapely.Polygon(site.convert_points(np.column_stack(transform @ corners.T), crs, None)))
    ground = shapely.union_all(shapely.buffer(sheets, 0.01)) - gaps - site.lake
    # A sheet does not show that a piece of the lake is one if it is narrower than 5 m or 3 cells.
    pieces, radius_m = shapely.intersection(sheets, site.lake - gaps), max(4.5, 2.5 * cell_m)
    narrow_pieces = [piece for piece in shapely.get_parts(pieces) if piece.buffer(-radius_m).is_empty]
    # The pixels in the tip of a piece need not touch the others.
    tips = shapely.difference(pieces, shapely.buffer(shapely.buffer(pieces, -cell_m), 1.5 * cell_m))
    reach = shapely.union_all([ground, *narrow_pieces, *tips]).buffer(0.71 * cell_m + 0.25)
    return paths, Survey(ground, max(cell_m, 1), reach, irregular_type)


def write_cloud_survey(random, site, index, path, crs, unit_m, irregular_type=None):
    """Write a disc of points, at random or on a jittered grid. Half of the sparse ones have a dense centre."""
    spacing_m, radius_m, centre = (
        random.choice([0.4, 0.7, 1.1, 1.8, 3]),
        random.uniform(40, 90),
        random.uniform(-30, 30, 2),
    )

    def draw_points(step_m, min_range_m, max_range_m):
        offsets = np.mgrid[-radius_m:radius_m:step_m, -radius_m:radius_m:step_m].reshape(2, -1).T
        offsets = random.uniform(-radius_m, radius_m, offsets.shape) if irregular_type else offsets
        ranges_m = np.hypot(*offsets.T)
        offsets = offsets[(ranges_m >= min_range_m) & (ranges_m < max_range_m)]
        return centre + offsets + random.uniform(-0.08, 0.08, offsets.shape) * step_m

    spacing_m = random.uniform(1, 1.15) if irregular_type else spacing_m
    dense_range_m = radius_m * random.choice([0, 0.55]) if spacing_m == 1.8 else 0
    points = np.vstack([draw_points(0.5, 0, dense_range_m), draw_points(spacing_m, dense_range_m, radius_m)])
    max_gap_m = 3 * max(spacing_m, 1)
    gaps = draw_gaps(random, 1.5 * max_gap_m)
    points = points[~shapely.contains_xy(gaps, points)]
    positions = site.convert_points(points, None, crs)
    header = laspy.LasHeader(version="1.4", point_format=6)
    header.add_crs(CRS(crs))
    header.offsets, header.scales = [*positions[0], 0], [1e-8 if CRS(crs).is_geographic else 0.001] * 2 + [0.001]
    cloud = laspy.LasData(header)
    cloud.x, cloud.y = positions.T
    cloud.z = (
        site.compute_heights(points, index) + random.normal(0, 0.004, len(points)) + random.normal(0, 0.5)
    ) / unit_m
    cloud.classification = np.where(shapely.contains_xy(site.lake, points), WATER_CLASS, 2)
    cloud.write(path := path.with_suffix(".laz"))
    ground = shapely.Point(centre).buffer(radius_m) - gaps - site.lake
    return [path], Survey(ground, max(spacing_m, 1), ground.buffer(max_gap_m / 2 + 1), irregular_type)


def draw_site(random, lon, lat):
    radii_m = random.choice([4, 4, 4, 6, 10, 22], 30)
    pits = np.column_stack([random.uniform(-110, 110, (30, 2)), radii_m, random.integers(-3, 3, 30)])
    lake = affinity.scale(shapely.Point(random.uniform(-70, 70, 2)).buffer(20), 1, random.uniform(1, 1.5))
    kept = []
    for pit in pits:
        if all(math.dist(pit[:2], other[:2]) > pit[2] + other[2] + 4 for other in kept):
            kept.append(pit)
    crs = f"+proj=tmerc +lon_0={lon} +lat_0={lat} +datum=WGS84"
    return Site(crs, random.uniform(-0.03, 0.03, 2), np.array(kept), lake)


def classify_probes(site, surveys, probes, resolution_m):
    """Return which probes are surely steep, unsurveyed, and gentle and surveyed. Those near a border are none."""
    is_steep, is_surveyed, is_near_pit, is_near_survey = np.zeros((4, len(probes)), bool)
    diagonal_m = resolution_m * math.sqrt(2)
    for index, survey in enumerate(surveys):
        margin_m = 1.5 * survey.spacing_m
        is_inside = shapely.contains_xy(survey.ground.buffer(-margin_m - 1), probes)
        is_within_reach = shapely.contains_xy(survey.reach.buffer(diagonal_m), probes)
        is_surveyed |= shapely.contains_xy(survey.ground.buffer(-margin_m - diagonal_m), probes)
        is_near_pit |= is_within_reach & bool(survey.irregular_type)
        is_near_survey |= shapely.contains_xy(survey.reach, probes)
        for *centre, radius_m, _ in site.pits[site.pits[:, 3] <= index]:
            distances_m = np.hypot(*(probes - centre).T)
            is_steep |= is_inside & (distances_m > margin_m) & (distances_m < radius_m - margin_m)
            is_near_pit |= is_within_reach & (distances_m < radius_m + margin_m + diagonal_m)
    # A coarse survey does not open a gap of under 4 m in the fine ones.
    fine_ground = shapely.union_all([survey.ground for survey in surveys if survey.spacing_m <= 1.5])
    narrow_gaps = (fine_ground.buffer(2).buffer(-2) - fine_ground).buffer(-0.1)
    is_near_gap = shapely.contains_xy(narrow_gaps.buffer(diagonal_m + 2), probes)
    is_near_pit |= site.measure_trough_distances_m(probes) < 12 + diagonal_m
    return is_steep, ~is_near_survey, is_surveyed & ~is_near_pit & ~is_near_gap


def sample_wet_troughs(site, surveys):
    """Return points on the centre lines of the troughs, where a survey shows their walls and their water."""
    points = shapely.get_coordinates(site.troughs.segmentize(0.5))
    ground = shapely.union_all([it.ground for it in surveys if it.irregular_type == "wet_troughs"])
    return points[shapely.contains_xy(ground.buffer(-3), points)]


def iter_survey_writers(random, irregular_type):
    """An irregular survey lies among rasters that would open its steep ground if its tiles lacked that."""
    if not irregular_type:
        for _ in range(random.integers(2, 5)):
            yield random.choice([write_raster_survey, write_cloud_survey])
        return
    yield partial(write_raster_survey, base_cell_m=1 if irregular_type == "wet_troughs" else 8)
    is_cloud = irregular_type == "random_cloud"
    yield partial(write_cloud_survey if is_cloud else write_raster_survey, irregular_type=irregular_type)
    yield partial(write_raster_survey, base_cell_m=random.choice([5, 8]))


@pytest.fixture(scope="module")
def robot(tmp_path_factory):
    with start_terrain_fleet(tmp_path_factory.mktemp("surveys")) as endpoints:
        yield endpoints["offline"]


@pytest.mark.parametrize(
    ("seed", "irregular_type"), [(it, name) for it in SEEDS for name in (None, IRREGULAR_TYPES[it // 2 % 3])]
)
def test_map_opens_gentle_surveyed_ground_and_no_other(robot, tmp_path, seed, irregular_type):
    random = np.random.default_rng(seed)
    lon, lat, systems = REGIONS[seed % len(REGIONS)]
    lon, lat = lon + seed // 60 % 20 * 0.03 + bool(irregular_type) * 0.7, lat + seed % 60 * 0.003
    site, surveys = draw_site(random, lon, lat), []
    (scan_directory := tmp_path / "scans").mkdir()
    if irregular_type == "wet_troughs":
        site.troughs = shapely.MultiLineString(
            [[(x, -60), (x + random.uniform(-5, 5), 60)] for x in range(-45, 46, 30)]
        )
    for index, write_survey in enumerate(iter_survey_writers(random, irregular_type)):
        unit = random.choice([*METRES_PER_UNIT])
        arguments = scan_directory / f"survey-{index}", str(random.choice(systems)), METRES_PER_UNIT[unit]
        paths, survey = write_survey(random, site, index, *arguments)
        surveys.append(survey)
        sidecar = {"captured_at": (START - timedelta(days=9 - index)).isoformat(), "height_unit": unit}
        for path in paths:
            Path(f"{path}.json").write_text(json.dumps(sidecar))
    robot.run_command(CAIRN_INGEST, scan_directory, "--state-directory", tmp_path / "ledger", "--settling-time-s", "0")

    probes = random.uniform(-SITE_RADIUS_M, SITE_RADIUS_M, (PROBE_COUNT, 2))
    crossings = sample_wet_troughs(site, surveys)[:, np.newaxis] + np.arange(-2, 2.1, 0.2)[:, np.newaxis] * (1, 0)
    # A coarse tile may not reach another robot: see `test_node_lists_an_older_coarse_tile_that_is_finer`.
    fine_surveys = [it if it.spacing_m <= 1.5 else replace(it, ground=shapely.Polygon()) for it in surveys]
    ring = site.convert_points(np.array([(-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)]) * 160.0, None, "EPSG:4326")
    ground = {"type": "Polygon", "coordinates": [ring.tolist()]}
    for resolution_m in 1, random.choice([0.25, 0.5, 0.8]), random.choice([1.5, 2, 4, 10]):
        frame = MapFrame(lat + random.uniform(-0.1, 0.1), lon, random.choice([0, random.uniform(-3, 3)]))
        options = {"max_age_s": 1, "allow_unverified": True, "max_slope_deg": MAX_SLOPE_DEG, "frame": frame}
        cost_map, delivered_map = (
            build_map(client, geometry=ground, resolution_m=float(resolution_m), **options)
            for client in (robot.create_client(), ListedTilesClient(robot.create_client()))
        )
        with rasterio.open(write_map_files(cost_map, tmp_path / "map")[0]) as dataset:
            columns, rows = np.floor(~dataset.transform @ site.convert_points(probes, None, dataset.crs).T).astype(int)
            is_passable = dataset.read(1)[rows, columns] < 100
        is_steep, is_unsurveyed, is_gentle = classify_probes(site, surveys, probes, resolution_m)
        is_finely_steep = classify_probes(site, fine_surveys, probes, resolution_m)[0]
        is_passable_elsewhere = delivered_map.costs[::-1].view(np.uint8)[rows, columns] < 100
        assert probes[is_passable_elsewhere & is_finely_steep][:3].tolist() == []
        # A line across a trough has a closed cell within 2 m of its centre.
        if len(crossings):
            points = site.convert_points(crossings.reshape(-1, 2), None, dataset.crs)
            columns, rows = np.floor(~dataset.transform @ points.T).astype(int)
            costs = cost_map.costs[::-1].view(np.uint8)[rows, columns].reshape(crossings.shape[:2])
            assert crossings[costs.max(axis=1) < 100, 10][:3].tolist() == []
        print(f"{resolution_m=:g} steep={is_steep.sum()} gentle={is_gentle.sum()} open={is_passable[is_gentle].sum()}")
        assert not cost_map.skipped_tiles
        assert probes[is_passable & is_steep][:3].tolist() == []
        assert probes[is_passable & is_unsurveyed][:3].tolist() == []
        assert is_passable[is_gentle].sum() >= 0.95 * is_gentle.sum()
