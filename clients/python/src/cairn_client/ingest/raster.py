"""GeoTIFF files: elevation, from which tiles are derived, and images. They are split into windows."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property
from pathlib import Path

import numpy as np
import rasterio
from affine import Affine, loadsw
from numpy.typing import NDArray
from pyproj import CRS
from rasterio.enums import ColorInterp, MaskFlags
from rasterio.io import DatasetReader, MemoryFile
from rasterio.windows import Window

from ..terrain.datum import fit_local_frame
from ..terrain.derive import iter_raster_tiles
from ..terrain.tile import TILE_MEDIA_TYPE, measure_cell_m
from .auxiliary import find_auxiliary_paths
from .errors import IngestError
from .ground import MASK_SIDE_COUNT, Ground, enclose_mask
from .kinds import ELEVATION_KIND, ORTHOPHOTO_KIND
from .piece import Content, Piece, build_indivisible_piece, read_file
from .raster_values import has_elevation, list_units
from .sidecar import Hints, Statement, build_crs_statements, describe_crs, read_small_file
from .times import UTC, is_blank_time, parse_tiff_time

# Bounds the memory for one window, and so the size of a part.
MAX_WINDOW_BYTES = 64 << 20
MIN_SIDE_CELL_COUNT = 16
# A world file's number with fewer decimals is taken to be exact.
MIN_DECIMAL_COUNT = 6
# A wider raster would be thousands of observations.
MAX_WIDTH_M = 500_000
# These tags describe the layout or the cells of the whole file, and so no window.
DERIVED_NAMESPACES = {"", "IMAGE_STRUCTURE", "SUBDATASETS", "DERIVED_SUBDATASETS", "RPC"}


def list_times(dataset: DatasetReader, hints: Hints) -> list[Statement[datetime]]:
    """TIFFTAG_DATETIME is when the file was written, so it does not contradict a time of acquisition."""
    statements: list[Statement[datetime]] = []
    for name, namespace, zone in [("ACQUISITIONDATETIME", "IMAGERY", UTC), ("TIFFTAG_DATETIME", None, None)]:
        if is_blank_time(text := dataset.tags(ns=namespace).get(name, "")):
            continue
        try:
            time = parse_tiff_time(text)
        except ValueError:
            return [Statement(f"its {name}", repr(text), None)]
        statements.append(Statement(f"its {name}", text, time.replace(tzinfo=time.tzinfo or zone)))
        if hints.is_plausible(time):
            break
    return statements


def build_grid_statements(source: str, transform: Affine) -> list[Statement[Affine]]:
    if transform.is_identity:
        return []
    return [Statement(source, f"the grid {transform[:6]}", None if transform.is_degenerate else transform)]


def undo_rounding(text: str, exact_value: float) -> str:
    """Return `exact_value` if `text` is that, rounded to `MIN_DECIMAL_COUNT` decimals or more."""
    decimal_count = max(len(text.partition(".")[2]), MIN_DECIMAL_COUNT)
    return str(exact_value) if abs(float(text) - exact_value) <= 0.51 * 10**-decimal_count else text


def read_world_file(path: Path, own_transform: Affine) -> list[Statement[Affine]]:
    """The rounding error of a cell's size in degrees can add up to several cells across the raster."""
    text = read_small_file(path).decode("utf-8-sig", "replace")
    numbers = text.replace(",", ".").split()[:6]
    try:
        if not own_transform.is_identity:
            numbers[:4] = map(undo_rounding, numbers[:4], (getattr(own_transform, name) for name in "adbe"))
        return build_grid_statements(path.name, loadsw(" ".join(numbers)))
    except ValueError:
        return [Statement(path.name, repr(text), None)]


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
                for namespace in sorted({"IMAGERY", *source.tag_namespaces()} - DERIVED_NAMESPACES):
                    if not namespace.startswith("xml:"):
                        part.update_tags(ns=namespace, **source.tags(ns=namespace))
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


def describe_bands(dataset: DatasetReader) -> str:
    return repr((dataset.nodatavals, dataset.scales, dataset.offsets, dataset.units, dataset.descriptions))


def read_raster(hints: Hints) -> Content:
    # GDAL's other formats can name further files and URLs.
    with rasterio.Env(GTIFF_REPORT_COMPD_CS=True):
        dataset = rasterio.open(hints.path.resolve(), driver="GTiff")
        systems = build_crs_statements("its .aux.xml file", read_crs(dataset))
    # A reader of the payload has no world file or .aux.xml.
    with (
        rasterio.Env(GTIFF_REPORT_COMPD_CS=True, GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR", GDAL_PAM_ENABLED=False),
        rasterio.open(hints.path.resolve(), driver="GTiff", GEOREF_SOURCES="INTERNAL") as payload,
    ):
        payload_crs, payload_transform, page_count = read_crs(payload), payload.transform, len(payload.subdatasets)
        systems = [*build_crs_statements("it", payload_crs), *systems]
        payload_bands = describe_bands(payload)
        units = [*list_units("it", payload), *list_units("its .aux.xml file", dataset)]
    captured_at = hints.choose_time(list_times(dataset, hints), "it has no capture time")
    is_elevation = has_elevation(dataset, hints)
    kind = ELEVATION_KIND if is_elevation else ORTHOPHOTO_KIND
    grids = build_grid_statements("it", payload_transform)
    for path in find_auxiliary_paths(hints.path).world_files:
        grids += read_world_file(path, payload_transform)
    grids += build_grid_statements("an auxiliary file", dataset.transform)
    if (transform := hints.choose_transform(grids, (dataset.width, dataset.height))) is None:
        ground = hints.choose_ground([], "its cells have no positions")
        return Content(kind, build_indivisible_piece(hints.path, captured_at, "image/tiff", ground, "it has no grid"))
    if dataset.transform.is_identity:
        raise IngestError(f"{grids[0]}, but GDAL cannot read that file. Save it as ASCII, with one number a line")
    if (crs := hints.choose_crs(systems, (transform.c, transform.f))) is None:
        ground, cause = hints.choose_ground([], ""), "it has no crs"
        return Content(kind, build_indivisible_piece(hints.path, captured_at, "image/tiff", ground, cause))

    _, to_metres = fit_local_frame(dataset.transform, crs.to_2d().to_wkt(), dataset.width / 2, dataset.height / 2)
    if (width_m := max(np.multiply(measure_cell_m(to_metres), dataset.shape[::-1]))) > MAX_WIDTH_M:
        raise IngestError(f"it is {width_m:.0f} m wide in {crs.name}, above {MAX_WIDTH_M} m; crop it")
    window = RasterWindow(dataset, crs, captured_at, Window(0, 0, dataset.width, dataset.height))
    if not window.has_data():
        raise IngestError("none of its cells has data")
    hints.check_position(window.locate)

    def split_whole() -> Iterator[Piece]:
        if page_count > 1:
            raise IngestError(f"its parts would have only the first of its {page_count} pages")
        return window.split()

    whole = replace(window.build_piece(), encode=lambda max_bytes: read_file(hints.path, max_bytes), split=split_whole)
    properties: dict[str, object] = {**describe_crs(crs, payload_crs)}
    if payload_transform != dataset.transform:
        properties["transform"] = list(dataset.transform[:6])
    bands = describe_bands(dataset)
    split_settings = "" if bands == payload_bands else bands
    if not is_elevation:
        return Content(kind, whole, properties, None, split_settings)
    metres_per_unit = hints.choose_metres_per_unit(crs, systems, units)
    return Content(kind, whole, properties, iter_raster_tiles(dataset, metres_per_unit, crs), split_settings)
