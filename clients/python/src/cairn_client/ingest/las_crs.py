"""The coordinate system of a LAS file."""

import io
import struct

import rasterio
from laspy import LasHeader
from PIL import Image
from PIL.TiffImagePlugin import ImageFileDirectory_v2
from PIL.TiffTags import ASCII, DOUBLE, SHORT
from pyproj import CRS
from rasterio.io import MemoryFile

from .raster import read_crs
from .sidecar import Statement, build_crs_statements, parse_crs_statements
from .units import METRES_PER_UNIT

# The ids of the records, which are also the numbers of the TIFF tags.
WKT_ID, KEYS_ID, DOUBLES_ID, TEXT_ID = 2112, 34735, 34736, 34737
VERTICAL_UNITS_KEY = 4099
UNITS_BY_CODE = {9001: "m", 9002: "ft", 9003: "us-ft", 1033: "cm", 1025: "mm"}


def read_las_crs(header: LasHeader) -> tuple[list[Statement[CRS]], list[Statement[float]]]:
    """Return what the file states of its system, and of the metres per unit of height apart from that."""
    records = {
        record.record_id: bytes(record.record_data_bytes())
        for record in [*header.vlrs, *(header.evlrs or [])]
        if record.user_id == "LASF_Projection"
    }
    text = records.get(WKT_ID, b"").partition(b"\0")[0].decode(errors="replace")
    keys = [key for key in unpack_records("<4H", records.get(KEYS_ID, b""))[1:] if key[0]]
    units = [
        Statement("its VerticalUnitsGeoKey", f"the unit {value}", METRES_PER_UNIT.get(UNITS_BY_CODE.get(value, "")))
        for key, _, _, value in keys
        if key == VERTICAL_UNITS_KEY and value
    ]
    key_crs = parse_geotiff_keys(keys, records) if keys else None
    # The code of a vertical system names a datum, and this key replaces its unit.
    key_systems = build_crs_statements("its GeoTIFF keys", key_crs.to_2d() if key_crs and units else key_crs)
    wkt_systems = parse_crs_statements("its WKT record", text)
    # The header's flag says which record is in force.
    if header.global_encoding.wkt and wkt_systems:
        return wkt_systems, units
    return [*key_systems, *(it for it in wkt_systems if it.value or not key_systems)], units


def unpack_records(layout: str, data: bytes) -> list[tuple[int, ...]]:
    return list(struct.iter_unpack(layout, data[: len(data) - len(data) % struct.calcsize(layout)]))


def parse_geotiff_keys(keys: list[tuple[int, ...]], records: dict[int, bytes]) -> CRS | None:
    """GDAL reads them from a TIFF file of one cell.

    laspy knows only EPSG codes: it takes a user-defined projection for degrees, and ignores the key of the unit.
    """
    tags = ImageFileDirectory_v2()
    tags.tagtype.update({KEYS_ID: SHORT, DOUBLES_ID: DOUBLE, TEXT_ID: ASCII})
    tags[KEYS_ID] = (1, 1, 0, len(keys), *(value for key in keys for value in key))
    tags[DOUBLES_ID] = tuple(value for (value,) in unpack_records("<d", records.get(DOUBLES_ID, b""))) or (0.0,)
    tags[TEXT_ID] = records.get(TEXT_ID, b"").replace(b"\0", b"|").decode("ascii", "replace") + "|"
    Image.new("L", (1, 1)).save(image := io.BytesIO(), "TIFF", tiffinfo=tags)
    with rasterio.Env(GTIFF_REPORT_COMPD_CS=True), MemoryFile(image.getvalue()) as file, file.open() as dataset:
        return read_crs(dataset)
