"""GeoTIFF files: elevation, from which tiles are derived, and images. They are split into windows."""

import contextlib
import itertools
import math
import re
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property

import numpy as np
import rasterio
from affine import Affine
from numpy.typing import NDArray
from pydantic import TypeAdapter
from pyproj import CRS
from rasterio.enums import ColorInterp, MaskFlags
from rasterio.io import DatasetReader, MemoryFile
from rasterio.windows import Window

from ..terrain.datum import fit_local_frame
from ..terrain.derive import iter_raster_tiles
from ..terrain.resample import MAX_HEIGHT_M, MIN_HEIGHT_M
from ..terrain.tile import TILE_MEDIA_TYPE, measure_cell_m
from .errors import IngestError
from .ground import MASK_SIDE_COUNT, Ground, enclose_mask
from .kinds import ELEVATION_KIND, ORTHOPHOTO_KIND
from .piece import Content, Piece, build_indivisible_piece, read_file
from .sidecar import METRES_PER_UNIT, Hints, describe_crs
from .times import UTC

# Bounds the memory for one window, and so the size of a part.
MAX_WINDOW_BYTES = 64 << 20
MIN_SIDE_CELL_COUNT = 16
# A wider raster would be thousands of observations.
MAX_WIDTH_M = 500_000
UNIT_PATTERNS = {
    "m": "m|met(er|re)s?",
    "ft": "ft|f(oo|ee)t|international foot",
    "us-ft": "us.*(ft|f(oo|ee)t)|f(oo)?t.?us",
}
OTHER_QUANTITY_PATTERN = r"slope|aspect|shade|intensity|ndvi|index|temperature|thermal|reflectance|cost|count|density"
ELEVATION_WORD_PATTERN = "elevation|altitude|dem|dtm|dsm"
ELEVATION_PATTERN = rf"((ground|terrain|surface)[ _])?({ELEVATION_WORD_PATTERN})([ _]*[(\[]?m(et(er|re)s?)?[)\]]?)?"
SAMPLE_SIDE_COUNT = 256
ELEVATION_TYPES = ("int16", "uint16", "int32", "uint32", "float32", "float64")


def parse_height_unit(text: str) -> float | None:
    units = (unit for unit, pattern in UNIT_PATTERNS.items() if re.fullmatch(pattern, text.strip(), re.IGNORECASE))
    return METRES_PER_UNIT.get(next(units, ""))


def has_elevation(dataset: DatasetReader, hints: Hints) -> bool:
    """One band of numbers is elevation only if its description, the sidecar or the option says so.

    A unit of length proves nothing: depths have one, and GDAL gives any band that of a vertical coordinate system.
    The option applies to a whole directory, so it cannot make an image, an index or a mask elevation.
    """
    if hints.sidecar.is_elevation is not None:
        return hints.sidecar.is_elevation
    colors, unit, dtype = (
        [it for it in dataset.colorinterp if it != ColorInterp.alpha],
        dataset.units[0],
        dataset.dtypes[0],
    )
    description = (dataset.descriptions[0] or "").strip()
    is_other = re.search(OTHER_QUANTITY_PATTERN, description, re.IGNORECASE)
    if len(colors) != 1 or colors[0] == ColorInterp.palette or dtype not in ELEVATION_TYPES or is_other:
        return False
    if hints.options.is_elevation is False or (unit and parse_height_unit(unit) is None):
        return False
    if re.fullmatch(ELEVATION_PATTERN, description, re.IGNORECASE):
        return True
    remedy = f'Write {{"is_elevation": true}}, or false, to {hints.path}.json'
    if hints.options.is_elevation is None:
        raise IngestError(
            f"its one band of {dtype} may be elevation or an image of another quantity. {remedy}, or pass "
            "--is-elevation true or false if that holds for every such file"
        )
    # The last such word counts, so that "north_slope_dem" is elevation and "dem_slope" is not.
    words = re.findall(f"{OTHER_QUANTITY_PATTERN}|{ELEVATION_WORD_PATTERN}", hints.path.stem.lower())
    if words and re.fullmatch(OTHER_QUANTITY_PATTERN, words[-1]):
        raise IngestError(f"its name has {words[-1]!r}, like that of another quantity. {remedy}")
    sample_shape = tuple(min(count, SAMPLE_SIDE_COUNT) for count in dataset.shape)
    values = dataset.read(1, out_shape=sample_shape, masked=True).compressed() * dataset.scales[0] + dataset.offsets[0]
    values = values[(values >= MIN_HEIGHT_M) & (values <= MAX_HEIGHT_M)]
    if values.size and (np.abs(values) <= 1).all():
        raise IngestError(f"its values are from -1 to 1, like those of an index or a mask. {remedy}")
    return True


def list_times(dataset: DatasetReader) -> list[datetime]:
    times = []
    with contextlib.suppress(KeyError, ValueError):
        time = TypeAdapter(datetime).validate_python(dataset.tags(ns="IMAGERY")["ACQUISITIONDATETIME"])
        times.append(time if time.tzinfo else time.replace(tzinfo=UTC))
    with contextlib.suppress(KeyError, ValueError):
        times.append(datetime.strptime(dataset.tags()["TIFFTAG_DATETIME"], "%Y:%m:%d %H:%M:%S"))  # noqa: DTZ007
    return times


@dataclass(frozen=True)
class RasterWindow:
    dataset: DatasetReader
    crs: CRS
    captured_at: datetime
    window: Window

    def build_piece(self) -> Piece:
        return Piece(self.captured_at, TILE_MEDIA_TYPE, self.locate, self.encode, self.split)

    def count_bytes(self) -> int:
        cell_bytes = sum(np.dtype(dtype).itemsize for dtype in self.dataset.dtypes)
        return int(self.window.width * self.window.height * cell_bytes)

    def get_transform(self) -> Affine:
        return Affine(*self.dataset.transform[:6]) @ Affine.translation(self.window.col_off, self.window.row_off)

    @cached_property
    def coarse_mask(self) -> tuple[NDArray[np.bool_], Affine]:
        """A coarse cell is set if any of its cells has data. Reading them all fails if the file is cut short."""
        left, top, width, height = self.window.flatten()
        x_factor, y_factor = math.ceil(width / MASK_SIDE_COUNT), math.ceil(height / MASK_SIDE_COUNT)
        mask = np.zeros((math.ceil(height / y_factor), math.ceil(width / x_factor)), bool)
        step = max(MAX_WINDOW_BYTES // 4 * height // self.count_bytes(), 1)
        for row in range(0, height, step):
            values = self.dataset.read(window=Window(left, top + row, width, min(step, height - row)), masked=True)
            has_data = (~np.ma.getmaskarray(values) & ~np.isnan(values.data)).any(axis=0)
            columns = np.logical_or.reduceat(has_data, np.arange(0, width, x_factor), axis=1)
            np.logical_or.at(mask, np.arange(row, row + len(columns)) // y_factor, columns)
        return mask, self.get_transform() @ Affine.scale(x_factor, y_factor)

    def has_data(self) -> bool:
        return bool(self.coarse_mask[0].any())

    def locate(self) -> Ground | None:
        return enclose_mask(*self.coarse_mask, self.crs.to_2d().to_wkt())

    def encode(self, _max_bytes: int) -> bytes | None:
        """The compression is lossless, whatever the source's was."""
        source, (_, _, width, height) = self.dataset, self.window.flatten()
        if self.count_bytes() > MAX_WINDOW_BYTES:
            return None
        dtype = source.dtypes[0]
        layout = {"compress": "deflate", "tiled": True, "predictor": {"f": 3, "c": 1}.get(dtype[0], 2)}
        georeference = self.crs.to_wkt(), self.get_transform()
        with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), MemoryFile() as file:
            with file.open("GTiff", width, height, source.count, *georeference, dtype, source.nodata, **layout) as part:
                if source.colorinterp[0] == ColorInterp.palette:
                    part.write_colormap(1, source.colormap(1))
                part.colorinterp, part.descriptions, part.units = source.colorinterp, source.descriptions, source.units
                part.scales, part.offsets = source.scales, source.offsets
                part.update_tags(**source.tags())
                part.update_tags(ns="IMAGERY", **source.tags(ns="IMAGERY"))
                for band in source.indexes:
                    tags = source.tags(band).items()
                    part.update_tags(band, **{name: text for name, text in tags if not name.startswith("STATISTICS_")})
                part.write(source.read(window=self.window))
                if source.mask_flag_enums[0] == [MaskFlags.per_dataset]:
                    part.write_mask(source.read_masks(1, window=self.window))
            return bytes(file.read())

    def split(self) -> Iterator[Piece]:
        left, top, width, height = self.window.flatten()
        if max(width, height) < MIN_SIDE_CELL_COUNT:
            raise IngestError(f"a window of {width} by {height} cells is not split further")
        part_count = max(math.ceil(self.count_bytes() / MAX_WINDOW_BYTES), 2)
        column_count = min(max(round(math.sqrt(part_count * width / height)), 1), part_count)
        row_count = min(math.ceil(part_count / column_count), height)
        columns = itertools.pairwise(left + index * width // column_count for index in range(column_count + 1))
        rows = itertools.pairwise(top + index * height // row_count for index in range(row_count + 1))
        for row_range, column_range in itertools.product(rows, columns):
            part = replace(self, window=Window.from_slices(row_range, column_range))
            if part.has_data():
                yield part.build_piece()


def read_crs(dataset: DatasetReader) -> CRS | None:
    return CRS(dataset.crs.to_wkt(version="WKT2_2019")) if dataset.crs else None


def read_raster(hints: Hints) -> Content:
    # GDAL's other formats can name further files and URLs.
    with rasterio.Env(GTIFF_REPORT_COMPD_CS=True):
        dataset = rasterio.open(hints.path.resolve(), driver="GTiff")
        file_crs = read_crs(dataset)
        # A reader of the payload has no world file or .aux.xml.
        with rasterio.open(hints.path.resolve(), driver="GTiff", GEOREF_SOURCES="INTERNAL") as payload:
            payload_crs, payload_transform = read_crs(payload), payload.transform
    captured_at = hints.choose_time(list_times(dataset), "it has no capture time")
    is_elevation = has_elevation(dataset, hints)
    kind, crs = ELEVATION_KIND if is_elevation else ORTHOPHOTO_KIND, hints.choose_crs(file_crs)
    if dataset.transform.is_identity or dataset.transform.is_degenerate:
        ground = hints.choose_ground(None, "its cells have no positions")
        return Content(kind, build_indivisible_piece(hints.path, captured_at, "image/tiff", ground, "it has no grid"))
    if crs is None:
        ground, cause = hints.choose_unlocated_ground(), "it has no crs"
        return Content(kind, build_indivisible_piece(hints.path, captured_at, "image/tiff", ground, cause))

    _, to_metres = fit_local_frame(dataset.transform, crs.to_2d().to_wkt(), dataset.width / 2, dataset.height / 2)
    if (width_m := max(np.multiply(measure_cell_m(to_metres), dataset.shape[::-1]))) > MAX_WIDTH_M:
        raise IngestError(f"it is {width_m:.0f} m wide in {crs.name}, above {MAX_WIDTH_M} m; crop it")
    window = RasterWindow(dataset, crs, captured_at, Window(0, 0, dataset.width, dataset.height))
    if not window.has_data():
        raise IngestError("none of its cells has data")
    whole = replace(window.build_piece(), encode=lambda max_bytes: read_file(hints.path, max_bytes))
    properties: dict[str, object] = {**describe_crs(crs, payload_crs)}
    if payload_transform != dataset.transform:
        properties["transform"] = list(dataset.transform[:6])
    if not is_elevation:
        return Content(kind, whole, properties)
    metres_per_unit = hints.choose_metres_per_unit(crs, parse_height_unit(dataset.units[0] or ""))
    return Content(kind, whole, properties, iter_raster_tiles(dataset, metres_per_unit, crs))
