"""The payload of `TILE_KINDS`: a small GeoTIFF of elevation and slope. docs/terrain.md specifies it."""

import math
import warnings
from dataclasses import dataclass

import numpy as np
from affine import Affine
from numpy.typing import NDArray
from rasterio.errors import CRSError, NotGeoreferencedWarning, RasterioError
from rasterio.io import MemoryFile

TILE_KIND = "terrain_tile"
# For sources whose heights are over `MAX_FINE_SPACING_M` apart, so that their tiles hide no finer ones.
COARSE_TILE_KIND = "coarse_terrain_tile"
TILE_KINDS = (TILE_KIND, COARSE_TILE_KIND)
MAX_FINE_SPACING_M = 1.5
TILE_MEDIA_TYPE = "image/tiff; application=geotiff"
MAX_SIDE_CELL_COUNT = 512
MAX_CELL_M = 10
NODATA = -32768
ELEVATION_STEP_M = 0.05
SLOPE_STEP_DEG = 0.25
ELEVATION_BAND, SLOPE_BAND = 1, 2

Values = NDArray[np.floating]


class TerrainError(ValueError):
    """The input has no usable terrain. The message names the cause."""


@dataclass(frozen=True)
class Raster:
    values: Values
    """By row and column; NaN where unknown."""
    transform: Affine
    """From column and row, at the cells' corners, to `crs_wkt`."""
    crs_wkt: str


def measure_cell_m(transform: Affine) -> tuple[float, float]:
    """Return a cell's width and height, for a `transform` to metres."""
    return math.hypot(transform.a, transform.d), math.hypot(transform.b, transform.e)


def encode_tile(elevation: Raster, slopes_deg: Values) -> bytes:
    """Slopes are rounded up, so that no cell looks more passable than it is."""
    known_heights = elevation.values[np.isfinite(elevation.values)]
    offset_m = float(round(np.median(known_heights))) if len(known_heights) else 0.0
    heights = np.rint((elevation.values - offset_m) / ELEVATION_STEP_M)
    heights[np.abs(heights) >= -NODATA] = np.nan
    bands = np.nan_to_num([heights, np.ceil(slopes_deg / SLOPE_STEP_DEG)], nan=NODATA).astype(np.int16)
    _, row_count, column_count = bands.shape
    layout = {"compress": "deflate", "zlevel": 9, "predictor": 2, "interleave": "band", "blockysize": row_count}
    with MemoryFile() as file:
        with file.open(
            "GTiff", column_count, row_count, 2, elevation.crs_wkt, elevation.transform, "int16", NODATA, **layout
        ) as dataset:
            dataset.scales, dataset.offsets = (ELEVATION_STEP_M, SLOPE_STEP_DEG), (offset_m, 0)
            dataset.descriptions = ("elevation_m", "slope_deg")
            dataset.write(bands)
        return bytes(file.read())


def decode_band(payload: bytes, band: int) -> Raster:
    """Return `ELEVATION_BAND` or `SLOPE_BAND`. Raises `TerrainError` if `payload` is not a tile."""
    return decode_tile(payload)[band - 1]


def decode_tile(payload: bytes) -> list[Raster]:
    """Return the elevation and the slopes. Raises `TerrainError` if `payload` is not a tile."""
    try:
        # Any robot can have written the payload, and GDAL's other formats can name files and URLs.
        with warnings.catch_warnings(), MemoryFile(payload) as file:
            warnings.simplefilter("ignore", NotGeoreferencedWarning)
            with file.open(driver="GTiff") as dataset:
                if dataset.dtypes != ("int16", "int16") or dataset.crs is None:
                    raise TerrainError("it does not have two bands of int16 and a coordinate system")
                if (side_count := max(*dataset.shape, *dataset.block_shapes[0])) > MAX_SIDE_CELL_COUNT:
                    raise TerrainError(f"it has {side_count} cells on a side, above {MAX_SIDE_CELL_COUNT}")
                bands, crs_wkt = zip(dataset.read(), dataset.scales, dataset.offsets, strict=True), dataset.crs.to_wkt()
                values = [np.where(it == NODATA, np.nan, it * np.float32(a) + np.float32(b)) for it, a, b in bands]
                return [Raster(it, dataset.transform, crs_wkt) for it in values]
    except (RasterioError, CRSError) as error:
        raise TerrainError(f"it is not a readable GeoTIFF: {error}") from error
