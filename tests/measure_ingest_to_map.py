"""Measures the share of a route's mapped ground that a robot has on board during one pass of 2 Mbit/s.

    python tests/measure_ingest_to_map.py ELEVATION.tif OUTPUT_DIRECTORY

One robot ingests 160 clouds and puts 300 holes in a valley of 4 km by 1 km. Six empty robots each declare a route, and
then get one pass. The raster has cells of 1 m, and is mirrored to fill the valley. A run takes about 6 minutes.
"""

import json
import math
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import timedelta
from functools import partial
from pathlib import Path

import numpy as np
import rasterio
from cairn_client.models import Route
from cairn_client.terrain.costmap import UNKNOWN_AGE_H, build_map
from pyproj import Transformer
from scipy.ndimage import map_coordinates

from ingest_support import write_cloud, write_sidecar
from support import START, Endpoint, start_cairn
from terrain_support import ORIGIN, UTM_6N, add_terrain_kinds

VALLEY_M, CLOUD_COUNT, CLOUD_RADIUS_M, POINT_COUNT, HOLE_COUNT = (4000, 1000), 160, 100, 140_000, 300
PROCESS_COUNT = 3
LINES_M = [((335, 150), (3665, 850)), ((335, 850), (3665, 150)), ((300, 500), (3700, 500))]
INTENT_KINDS = [None, ["terrain_tile"]]
ROBOTS = [(f"rover-{3 * i + j}", line, kinds) for i, kinds in enumerate(INTENT_KINDS) for j, line in enumerate(LINES_M)]
PASS_STARTS_S, PASS_S, SAMPLE_TIMES_S = [180 + 5 * index for index in range(len(ROBOTS))], 240, (30, 60, 90, 120)
TO_DEGREES = Transformer.from_crs(UTM_6N, "EPSG:4326", always_xy=True)


def convert_to_degrees(position_m):
    return list(TO_DEGREES.transform(*(ORIGIN @ tuple(position_m))))


def write_scan(raster_path, directory, index):
    with rasterio.open(raster_path) as dataset:
        heights = dataset.read(1, masked=True)
    random = np.random.default_rng(index)
    centre = random.uniform(0, VALLEY_M)
    radii, angles = CLOUD_RADIUS_M * np.sqrt(random.random(POINT_COUNT)), random.uniform(0, math.tau, POINT_COUNT)
    columns, rows = centre[0] + radii * np.cos(angles), centre[1] + radii * np.sin(angles)
    zs = map_coordinates(heights.filled(np.nan), [rows, columns], order=1, mode="mirror")
    zs = zs + random.normal(0, 0.5) + random.normal(0, 0.01, POINT_COUNT)
    points = np.column_stack([*(ORIGIN @ (columns, rows)), zs])[np.isfinite(zs)]
    path = write_cloud(directory / f"{index % PROCESS_COUNT}/scan-{index}.laz", points)
    write_sidecar(path, captured_at=(START - timedelta(hours=random.uniform(1, 24))).isoformat())


def write_scenario(directory):
    roles = {"mapper": "robot", "relay": "satellite", "north": "station", "south": "station"}
    roles |= {name: "robot" for name, *_ in ROBOTS}
    contacts = [f"0,900,{pair},100000000,100000000,1\n" for pair in ("north,south", "relay,north", "mapper,relay")]
    for (name, *_), start_s in zip(ROBOTS, PASS_STARTS_S, strict=True):
        contacts.append(f"{start_s},{start_s + PASS_S},relay,{name},2000000,2000000,20\n")
    files = {
        "scenario.toml": f'name = "valley"\nstart = "{START.isoformat()}"\nduration_s = 900\nwarmup_s = 0\n'
        "cell_resolution = 10\n[kinds.thaw_hole]\nweight = 8.0\nhalf_life_s = 172800\n",
        "nodes.csv": "node,role,storage_bytes\n" + "".join(f"{it},{role},1000000000\n" for it, role in roles.items()),
        "contacts.csv": "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,delay_ms\n" + "".join(contacts),
        "observations.csv": "time_s,robot,kind,lat,lon,radius_m,importance,size_bytes\n",
        "visits.csv": "robot,area,declared_s,expected_s,entry_s\n",
        "areas.geojson": '{"type": "FeatureCollection", "features": []}',
    }
    directory.mkdir()
    for name, text in files.items():
        (directory / name).write_text(text)
    add_terrain_kinds(directory)


def store_valley(mapper, directory):
    command = [Path(sys.executable).with_name("cairn-ingest"), "--url", mapper.url, "--token", mapper.token]
    processes = [
        subprocess.Popen([*command, path, "--state-directory", directory / f"ledger-{path.name}"])
        for path in (directory / "scans").iterdir()
    ]
    client, random = mapper.create_client(), np.random.default_rng(CLOUD_COUNT)
    for _ in range(HOLE_COUNT):
        lon, lat = convert_to_degrees(random.uniform(0, VALLEY_M))
        payload, age = random.bytes(random.integers(50_000, 500_000)), timedelta(hours=random.uniform(1, 24))
        client.put_observation(payload, kind="thaw_hole", lat=lat, lon=lon, radius_m=3, captured_at=START - age)
    assert [process.wait() for process in processes] == [0] * PROCESS_COUNT
    headers = [header for page in client.iter_pages(partial=True) for header in page.observations]
    for kind in ("terrain_scan", "terrain_tile", "thaw_hole"):
        sizes = [header.size_bytes for header in headers if header.kind == kind]
        print(f"{kind}: {len(sizes)} observations, {sum(sizes)} bytes")


def measure_passes(nodes):
    clients = {name: node.create_client() for name, node in nodes.items()}
    draw_map = partial(build_map, max_age_s=10800, allow_unverified=True)
    routes, is_mapped = {}, {}
    for name, line, kinds in ROBOTS:
        geometry = {"type": "LineString", "coordinates": list(map(convert_to_degrees, line))}
        routes[name] = Route(geometry=geometry, buffer_m=50)
        clients[name].put_intent("leg", route=routes[name], kinds=kinds, expected_at=START + timedelta(hours=1))
        is_mapped[name] = draw_map(clients["mapper"], route=routes[name]).ages_h != UNKNOWN_AGE_H

    def sleep_until(time_s):
        remaining_s = time_s - (clients["mapper"].get_status().time - START).total_seconds()
        time.sleep(max(remaining_s, 0))
        return remaining_s

    print(f"ready {sleep_until(PASS_STARTS_S[0]):.0f} s before the passes: {clients['mapper'].get_status().backlog}")
    for sample_time_s in SAMPLE_TIMES_S:
        for (name, _, kinds), start_s in zip(ROBOTS, PASS_STARTS_S, strict=True):
            sleep_until(start_s + sample_time_s)
            started_at_s = time.monotonic()
            cost_map = draw_map(clients[name], route=routes[name])
            duration_s, answer = time.monotonic() - started_at_s, cost_map.answer
            share = (cost_map.ages_h != UNKNOWN_AGE_H)[is_mapped[name]].mean()
            print(
                f"{name} {kinds=} at {(answer.answered_at - START).total_seconds() - start_s:.1f} s: {share=:.3f} of "
                f"{is_mapped[name].sum()} cells, verified={bool(cost_map.check)}, build_map {duration_s:.2f} s, "
                f"{clients[name].get_status().storage}"
            )


def main():
    raster_path, directory = map(Path, sys.argv[1:])
    for index in range(PROCESS_COUNT):
        (directory / f"scans/{index}").mkdir(parents=True)
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        list(executor.map(partial(write_scan, raster_path, directory / "scans"), range(CLOUD_COUNT)))
    write_scenario(directory / "scenario")
    with start_cairn("cluster", "up", directory / "scenario", "--state-directory", directory / "state") as lines:
        assert "nodes are ready" in next(lines, "")
        entries = json.loads((directory / "state/endpoints.json").read_text())
        nodes = {name: Endpoint(entry["url"], entry["token"]) for name, entry in entries.items()}
        store_valley(nodes["mapper"], directory)
        measure_passes(nodes)


if __name__ == "__main__":
    main()
