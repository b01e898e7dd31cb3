"""Writes a cost map as a Cloud-Optimized GeoTIFF, and as a map for Nav2's map server."""

import contextlib
import json
import math
import os
import tempfile
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

import numpy as np
import rasterio
from affine import Affine
from numpy.typing import NDArray
from PIL import Image
from rasterio.errors import RasterioIOError
from rasterio.io import MemoryFile

from .costmap import LETHAL_COST, UNKNOWN_AGE_H, UNKNOWN_COST, CostMap, get_cell_transform

NODATA = UNKNOWN_AGE_H
STAGING_PREFIX = ".cairn-map-"
VERIFIED_LINE, UNVERIFIED_LINE = b"\nis_verified: true", b"\nis_verified: false"
FLAT_COLOR, STEEP_COLOR, LETHAL_COLOR = (250, 248, 235), (230, 159, 0), (30, 30, 30)
HAZARD_COLOR, UNKNOWN_COLOR = (213, 0, 90), (170, 185, 200)


def list_map_paths(path: Path) -> list[Path]:
    name = path.stem if path.suffix.lower() in (".tif", ".tiff", ".pgm", ".yaml") else path.name
    return [path.with_name(name + suffix) for suffix in (".tif", ".pgm", ".yaml")]


def write_map_files(cost_map: CostMap, path: str | os.PathLike[str]) -> list[Path]:
    """Write `path` with the suffixes .tif, .pgm and .yaml, and return those paths. Each is replaced atomically."""
    paths = list_map_paths(Path(path))
    with tempfile.TemporaryDirectory(dir=paths[0].parent, prefix=STAGING_PREFIX) as directory:
        staged_paths = [Path(directory, path.name) for path in paths]
        write_geotiff(cost_map, staged_paths[0])
        write_nav2_map(cost_map, *staged_paths[1:])
        return [staged_path.replace(path) for staged_path, path in zip(staged_paths, paths, strict=True)]


def mark_map_unverified(path: str | os.PathLike[str]) -> list[Path]:
    """Set `is_verified` to false in the files of an earlier `write_map_files`, and return those that had true.

    Their costs stay, because their hazards are still real. A file that cannot be rewritten is deleted.
    """
    geotiff_path, _, yaml_path = list_map_paths(Path(path))
    writers: dict[Path, Callable[[Path], object]] = {}
    with contextlib.suppress(RasterioIOError), rasterio.open(geotiff_path, driver="GTiff") as dataset:
        if dataset.tags().get("is_verified") == str(True):
            writers[geotiff_path] = partial(copy_unverified_geotiff, geotiff_path)
    if yaml_path.is_file() and VERIFIED_LINE in (text := yaml_path.read_bytes()):
        writers[yaml_path] = lambda it: it.write_bytes(text.replace(VERIFIED_LINE, UNVERIFIED_LINE))
    for file_path, write_file in writers.items():
        try:
            with tempfile.TemporaryDirectory(dir=file_path.parent, prefix=STAGING_PREFIX) as directory:
                write_file(staged_path := Path(directory, file_path.name))
                staged_path.replace(file_path)
        except OSError:
            file_path.unlink()
    return list(writers)


def copy_unverified_geotiff(source_path: Path, path: Path) -> None:
    """An update in place would break the layout of a Cloud-Optimized GeoTIFF."""
    with rasterio.open(source_path, driver="GTiff") as source:
        tags = source.tags() | {"is_verified": False}
        write_bands(path, source.read(), source.crs.to_wkt(), source.transform, tags)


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
    write_bands(path, bands, cost_map.frame.get_crs().to_wkt(), transform, describe_map(cost_map))


def write_bands(
    path: Path, bands: NDArray[np.uint16], crs_wkt: str, transform: Affine, tags: Mapping[str, object]
) -> None:
    # GDAL has no resampling for overviews that keeps every impassable and unknown cell.
    options = {"compress": "deflate", "level": 1, "overviews": "none", "sparse_ok": True, "num_threads": 4}
    with MemoryFile() as file:
        with file.open("COG", *bands.shape[::-1], crs_wkt, transform, "uint16", NODATA, **options) as dataset:
            dataset.descriptions = ("cost", "age_h", "is_hazard")
            dataset.update_tags(**tags)
            dataset.write(bands)
        # Unlike GDAL, Python raises `OSError` for every failed write.
        path.write_bytes(file.read())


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
