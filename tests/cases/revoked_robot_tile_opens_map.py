"""Expected: the map draws no tile of a revoked robot, unless the operator confirms it.

Before its cutoff, robot-1 dates a flat tile of ground that nobody has scanned, and a steep one over robot-0's flat tile."""

from pathlib import Path

import numpy as np
import rasterio
from affine import Affine
from answers_support import *
from cairn_client import Client
from cairn_client.terrain.costmap import LETHAL_COST, UNKNOWN_COST, build_map
from cairn_client.terrain.derive import iter_raster_tiles
from cairn_client.terrain.tile import TILE_KIND
from shapely.geometry import Point

quotas = dict.fromkeys(["robot-0", "robot-1", "station-0", "station-1"], 1e9)
contacts = [(name, "station-0") for name in quotas if name != "station-0"]
SCANNED_LON, UNSCANNED_LON, LAT = -150.0, -149.99, 68.015
BASE_ELEVATION_M = 700
# Exactly level ground would be a filled-in lake. Slopes are rounded up to 0.25°, which has this cost.
GENTLE_GRADIENT, GENTLE_COST = 0.002, 3
# A tile of 100 by 100 cells of about 1 m, around the origin.
TILE_TRANSFORM = Affine.scale(2.4e-5, -0.9e-5) @ Affine.translation(-50, -50)

with Fleet(get_base_port(19720), quotas, contacts) as fleet:

    def create_client(name):
        return Client(f"http://127.0.0.1:{fleet.get_port(name, 2)}", fleet.tokens[name])

    def put_tile(name, time_s, lon, gradient):
        path, transform = Path(fleet.root, "scan.tif"), Affine.translation(lon, LAT) @ TILE_TRANSFORM
        with rasterio.open(path, "w", "GTiff", 100, 100, 1, "EPSG:4326", transform, "float32") as dataset:
            dataset.write(BASE_ELEVATION_M + gradient * np.indices((100, 100))[0], 1)
        with rasterio.open(path) as dataset:
            [tile] = iter_raster_tiles(dataset)
        ground = {"lat": tile.footprint.lat, "lon": tile.footprint.lon, "footprint": tile.footprint.polygon}
        captured_at = datetime.datetime.fromisoformat(format_time(time_s))
        return create_client(name).put_observation(tile.payload, kind=TILE_KIND, captured_at=captured_at, **ground).id

    def read_costs():
        """Return the costs of the scanned and of the unscanned ground."""
        geometry = build_polygon(-150.005, 68.014, -149.985, 68.016)
        cost_map = build_map(create_client("station-0"), geometry=geometry, max_age_s=3600, allow_unverified=True)
        points = (cost_map.frame.project_geometry(Point(lon, LAT)) for lon in (SCANNED_LON, UNSCANNED_LON))
        return [int(cost_map.costs[cost_map.extent.locate_cell(point)]) for point in points]

    def check_change(arguments, expected_costs):
        fleet.run_cairn("fleet", *arguments)
        fleet.publish_manifest("station-0")
        if not fleet.wait_until(lambda: read_costs() == expected_costs, 100):
            finish_case(True, f"after {arguments}, the costs are {read_costs()}, expected {expected_costs}")

    put_tile("robot-0", -7200, SCANNED_LON, GENTLE_GRADIENT)
    steep_id = put_tile("robot-1", -3600, SCANNED_LON + 0.0005, 1)
    put_tile("robot-1", -3600, UNSCANNED_LON, GENTLE_GRADIENT)
    require_setup(
        fleet.wait_until(lambda: read_costs() == [LETHAL_COST, GENTLE_COST], 600), "robot-1's tiles in the map"
    )
    require_setup(fleet.wait_until_saved("robot-0"), "robot-0's tile on the stations")
    check_change(["revoke", "robot-1", "--cutoff", format_time(-60), "--force"], [GENTLE_COST, UNKNOWN_COST])
    check_change(["confirm", "robot-1", steep_id], [LETHAL_COST, UNKNOWN_COST])
finish_case(False, "the map followed each change")
