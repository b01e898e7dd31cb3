"""What the first band of a raster measures, and in which unit."""

import math
import re

import numpy as np
from rasterio.enums import ColorInterp
from rasterio.io import DatasetReader
from rasterio.windows import Window

from ..terrain.resample import MAX_HEIGHT_M, MIN_HEIGHT_M
from .errors import IngestError
from .sidecar import Hints, Statement
from .units import parse_height_unit

OTHER_QUANTITY_PATTERN = r"slope|aspect|shade|intensity|ndvi|index|temperature|thermal|reflectance|cost|count|density"
OTHER_UNIT_PATTERN = r"(deg|°|rad|percent|%|kelvin|celsius|reflectance|count).*|k|c|db|dn"
ABSENT_UNIT_PATTERN = r"|unknown|unspecified|undefined|none"
ELEVATION_WORD_PATTERN = "elevation|altitude|dem|dtm|dsm"
ELEVATION_PATTERN = rf"((ground|terrain|surface)[ _])?({ELEVATION_WORD_PATTERN})"
# What GIS programs call a band of any quantity, and words that may mean a height above ground.
NEUTRAL_PATTERN = r"|(band|layer|lyr|b)[ _.]*\d*|gr[ae]y|data|values?|z|heights?|min|max|mean|idw"
DESCRIBED_UNIT_PATTERN = r"(?P<name>.*?)(?:[ _]*[(\[](?P<enclosed>[^()\[\]]+)[)\]]|[ _,]+(?:in )?(?P<last>[a-z-]+))"
SAMPLE_ROW_COUNT = 64
# -1 marks unknown slopes in some programs. Slopes in percent exceed 100 on a minority of the ground.
MIN_SLOPE, MAX_MEDIAN_SLOPE = -1, 100
ELEVATION_TYPES = ("int16", "uint16", "int32", "uint32", "float32", "float64")


def split_description(dataset: DatasetReader) -> tuple[str, str]:
    """Return the quantity and the unit of length of a description such as `elevation (ft)`. Either may be empty."""
    description = (dataset.descriptions[0] or "").strip().lower()
    if (match := re.fullmatch(DESCRIBED_UNIT_PATTERN, description)) and parse_height_unit(
        unit := match["enclosed"] or match["last"]
    ):
        return match["name"], unit
    return description, ""


def list_units(source: str, dataset: DatasetReader) -> list[Statement[float]]:
    tags = (text for name, text in dataset.tags(1).items() if name.lower() in ("unit", "units"))
    texts = (text.strip() for text in (dataset.units[0] or "", split_description(dataset)[1], *tags))
    return [
        Statement(source, f"the unit {text!r}", parse_height_unit(text))
        for text in texts
        if not re.fullmatch(ABSENT_UNIT_PATTERN, text, re.IGNORECASE)
    ]


def has_elevation(dataset: DatasetReader, hints: Hints) -> bool:
    """One band of numbers is elevation only if the sidecar, its description or the option says so.

    A unit of length proves nothing: depths have one, and GDAL gives any band that of a vertical coordinate system.
    The option applies to a whole directory, so it cannot make an image, an index or a mask elevation.
    """
    if hints.sidecar.is_elevation is not None:
        return hints.sidecar.is_elevation
    colors, dtype = [it for it in dataset.colorinterp if it != ColorInterp.alpha], dataset.dtypes[0]
    if len(colors) != 1 or colors[0] == ColorInterp.palette or dtype not in ELEVATION_TYPES:
        return False
    quantity, unit = split_description(dataset)[0], (dataset.units[0] or "").strip().lower()
    if re.fullmatch(ELEVATION_PATTERN, quantity):
        return True
    if re.search(OTHER_QUANTITY_PATTERN, quantity) or re.fullmatch(OTHER_UNIT_PATTERN, unit):
        return False
    remedy = f'Write {{"is_elevation": true}}, or false, to {hints.path}.json'
    if (option := hints.fill_gap("is_elevation")) is None:
        raise IngestError(
            f"its one band of {dtype} may be elevation or an image of another quantity. {remedy}, or pass "
            "--is-elevation true or false if that holds for every such file"
        )
    if not option:
        return False
    # The last such word counts, so that "north_slope_dem" is elevation and "dem_slope" is not.
    if not re.fullmatch(f"{NEUTRAL_PATTERN}|.*(?<![a-z])({ELEVATION_WORD_PATTERN})[^a-z]*", quantity):
        raise IngestError(f"its band states the quantity {quantity!r}, but --is-elevation is true. {remedy}")
    words = re.findall(f"{OTHER_QUANTITY_PATTERN}|{ELEVATION_WORD_PATTERN}", hints.path.stem.lower())
    if words and re.fullmatch(OTHER_QUANTITY_PATTERN, words[-1]):
        raise IngestError(f"its name has {words[-1]!r}, like that of another quantity. {remedy}")
    # A read with `out_shape` would use overviews, which may be those of an earlier file.
    rows = range(0, dataset.height, math.ceil(dataset.height / SAMPLE_ROW_COUNT))
    samples = [dataset.read(1, window=Window(0, row, dataset.width, 1), masked=True).compressed() for row in rows]
    values = np.concatenate(samples) * dataset.scales[0] + dataset.offsets[0]
    values = values[(values >= MIN_HEIGHT_M) & (values <= MAX_HEIGHT_M)]
    # Either extreme may be an undeclared fill value, such as -99 or 255.
    is_low_fill = (values < MIN_SLOPE) & (values == values.min(initial=0))
    is_high_fill = (values > MAX_MEDIAN_SLOPE) & (values == values.max(initial=0))
    values = values[~(is_low_fill | is_high_fill)]
    if values.size and (np.abs(values) <= 1).all():
        raise IngestError(f"its values are from -1 to 1, like those of an index or a mask. {remedy}")
    # Without a nodata value, 0 is unknown.
    values = values[values != 0]
    is_unlabelled = re.fullmatch(NEUTRAL_PATTERN, quantity)
    if is_unlabelled and values.size and values.min() >= MIN_SLOPE and np.median(values) <= MAX_MEDIAN_SLOPE:
        raise IngestError(
            f"its band does not name elevation, and its values from {values.min():g} to {values.max():g} could be "
            f"slopes in degrees or percent. {remedy}"
        )
    return True
