"""Writes a cost map as a Cloud-Optimized GeoTIFF, and as a map for Nav2's map server."""

import json
import math
import os
import tempfile
from pathlib import Path

import numpy as np
import rasterio
from affine import Affine
from PIL import Image

from .costmap import LETHAL_COST, UNKNOWN_AGE_H, UNKNOWN_COST, CostMap, get_cell_transform

NODATA = UNKNOWN_AGE_H
FLAT_COLOR, STEEP_COLOR, LETHAL_COLOR = (250, 248, 235), (230, 159, 0), (30, 30, 30)
HAZARD_COLOR, UNKNOWN_COLOR = (213, 0, 90), (170, 185, 200)


def write_map_files(cost_map: CostMap, path: str | os.PathLike[str]) -> list[Path]:
    """Write `path` with the suffixes .tif, .pgm and .yaml, and return those paths. Each is replaced atomically."""
    path = Path(path)
    name = path.stem if path.suffix.lower() in (".tif", ".tiff", ".pgm", ".yaml") else path.name
    paths = [path.with_name(name + suffix) for suffix in (".tif", ".pgm", ".yaml")]
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".cairn-map-") as directory:
        staged_paths = [Path(directory, path.name) for path in paths]
        write_geotiff(cost_map, staged_paths[0])
        write_nav2_map(cost_map, *staged_paths[1:])
        return [staged_path.replace(path) for staged_path, path in zip(staged_paths, paths, strict=True)]


def describe_map(cost_map: CostMap) -> dict[str, object]:
    frame = cost_map.frame
    return {
        "datum_lat": frame.datum_lat,
        "datum_lon": frame.datum_lon,
        "datum_yaw_rad": frame.yaw_rad,
        "answered_at": cost_map.answer.answered_at.isoformat(),
        "is_verified": bool(cost_map.check),
    }


def write_geotiff(cost_map: CostMap, path: Path) -> None:
    extent = cost_map.extent
    bands = np.empty((3, extent.row_count, extent.column_count), np.uint16)
    # `UNKNOWN_COST` is -1, which as uint16 is `NODATA`.
    bands[0], bands[1] = cost_map.costs[::-1], cost_map.ages_h[::-1]
    bands[2] = (cost_map.is_hazard.view(np.int8) + UNKNOWN_COST * ~(cost_map.is_queried | cost_map.is_hazard))[::-1]
    to_frame = get_cell_transform(extent) @ Affine(1, 0, 0, 0, -1, extent.row_count)
    transform = Affine.rotation(math.degrees(cost_map.frame.yaw_rad)) @ to_frame
    crs_wkt = cost_map.frame.get_crs().to_wkt()
    options = {"compress": "deflate", "level": 1, "resampling": "nearest", "sparse_ok": True, "num_threads": 4}
    with rasterio.open(
        path, "w", "COG", extent.column_count, extent.row_count, 3, crs_wkt, transform, "uint16", NODATA, **options
    ) as dataset:
        dataset.descriptions = ("cost", "age_h", "is_hazard")
        dataset.update_tags(**describe_map(cost_map))
        dataset.write(bands)


def write_picture(cost_map: CostMap, path: str | os.PathLike[str]) -> None:
    """Write a PNG file for people, with one pixel for each cell."""
    # As uint8, `UNKNOWN_COST` is the last index.
    palette = np.full((256, 3), UNKNOWN_COLOR, np.uint8)
    palette[:LETHAL_COST] = np.linspace(FLAT_COLOR, STEEP_COLOR, LETHAL_COST)
    palette[LETHAL_COST], palette[LETHAL_COST + 1] = LETHAL_COLOR, HAZARD_COLOR
    image = Image.fromarray(
        np.where(cost_map.is_hazard, np.uint8(LETHAL_COST + 1), cost_map.costs.view(np.uint8))[::-1]
    )
    image.putpalette(palette.tobytes())
    image.save(path, "PNG")


def write_nav2_map(cost_map: CostMap, image_path: Path, yaml_path: Path) -> None:
    """In the mode `raw`, a grey level up to 100 is the cell's value, and 255 is unknown. The thresholds are unused."""
    extent = cost_map.extent
    image_header = f"P5 {extent.column_count} {extent.row_count} 255\n".encode()
    image_path.write_bytes(image_header + cost_map.costs[::-1].tobytes())
    fields = {
        "image": image_path.name,
        "mode": "raw",
        "resolution": extent.resolution_m,
        "origin": [extent.min_x, extent.min_y, 0.0],
        "negate": 0,
        "occupied_thresh": 0.65,
        "free_thresh": 0.25,
    }
    # A JSON value is also YAML.
    lines = (
        f"{key}: {json.dumps(value, ensure_ascii=False)}\n" for key, value in (fields | describe_map(cost_map)).items()
    )
    yaml_path.write_text("".join(lines), encoding="utf-8")
