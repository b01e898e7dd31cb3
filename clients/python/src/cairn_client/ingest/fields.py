"""The members of a sidecar and the options of the same names, and their validation."""

import re
from collections.abc import Callable
from datetime import datetime, timezone, tzinfo
from typing import Annotated, Any, Literal
from zoneinfo import ZoneInfo

import numpy as np
import shapely
from pydantic import AfterValidator, BaseModel, BeforeValidator, ConfigDict, Field, ValidationError, model_validator
from pyproj import CRS
from pyproj.exceptions import CRSError
from shapely.geometry import shape
from shapely.geometry.base import BaseGeometry

from .ground import Ground, enclose_geojson
from .times import UTC

HeightUnit = Literal["m", "dm", "cm", "mm", "ft", "us-ft"]


def parse_crs(text: str) -> CRS:
    try:
        return CRS.from_user_input(text)
    except CRSError as error:
        raise ValueError("expected a coordinate system such as EPSG:32606, or its WKT") from error


def parse_time_zone(text: str) -> tzinfo:
    try:
        if re.fullmatch(r"Z|[+-]\d\d:?\d\d", text):
            return timezone(datetime.strptime(text, "%z").utcoffset() or UTC.utcoffset(None))
        return ZoneInfo(text)
    except (KeyError, OSError, ValueError) as error:
        raise ValueError("expected a time zone such as UTC, -08:00 or America/Anchorage") from error


def parse_footprint(geojson: dict[str, Any]) -> BaseGeometry:
    try:
        features = geojson.get("features", [geojson])
        geometry = shapely.force_2d(shapely.GeometryCollection([shape(it.get("geometry", it)) for it in features]))
    except (AttributeError, LookupError, TypeError, ValueError, shapely.errors.ShapelyError) as error:
        raise ValueError(f"expected a GeoJSON geometry, feature or collection ({error})") from error
    if geometry.is_empty or not (np.abs(shapely.get_coordinates(geometry)) <= [180, 90]).all():
        raise ValueError("expected positions of [longitude, latitude] in degrees")
    return geometry


def validate_with(parse: Callable[[Any], object]) -> AfterValidator:
    """Keep the value as it was written, if `parse` accepts it."""
    return AfterValidator(lambda value: (parse(value), value)[1])


def refuse_plain_number(value: object) -> object:
    """Pydantic would read 20270701 as seconds since 1970."""
    if re.fullmatch(r"[\d.eE+]+", str(value).strip()):
        raise ValueError("expected a time such as 2027-07-01T12:00:00Z")
    return value.strip() if isinstance(value, str) else value


class Fields(BaseModel):
    """The members of a sidecar. Most are options too."""

    model_config = ConfigDict(
        extra="forbid", allow_inf_nan=False, coerce_numbers_to_str=True, str_strip_whitespace=True
    )

    captured_at: Annotated[datetime, BeforeValidator(refuse_plain_number)] | None = None
    time_zone: Annotated[str, validate_with(parse_time_zone)] | None = None
    crs: Annotated[str, validate_with(parse_crs)] | None = None
    height_unit: Annotated[HeightUnit, BeforeValidator(lambda value: str(value).strip().lower())] | None = None
    is_elevation: bool | None = None
    lat: float | None = Field(None, ge=-90, le=90)
    lon: float | None = Field(None, ge=-180, le=180)
    radius_m: float | None = Field(None, ge=0, le=1e6)
    footprint: Annotated[dict[str, Any], validate_with(parse_footprint)] | None = None
    position_topic: str | None = None
    kind: str | None = Field(None, min_length=1)
    media_type: str | None = Field(None, pattern=r"^[!-~]+/[ -~]*[!-~]$")
    importance: float | None = Field(None, gt=0, le=1)
    properties: dict[str, Any] | None = None
    replaces: dict[str, bool] | None = None
    """Whether the file corrects each of these contents, by their tags. A refusal names them."""

    @model_validator(mode="after")
    def check_position(self) -> "Fields":
        if (self.lat is None) != (self.lon is None):
            raise ValueError("lat and lon need each other")
        return self

    @property
    def has_ground(self) -> bool:
        return self.footprint is not None or self.lat is not None

    def build_ground(self, radius_m: float) -> Ground | None:
        if self.footprint is not None:
            return enclose_geojson(parse_footprint(self.footprint), radius_m)
        return None if self.lat is None or self.lon is None else Ground(self.lat, self.lon, radius_m)


def describe_validation_error(error: ValidationError) -> str:
    problems = []
    for problem in error.errors():
        cause = problem["msg"].removeprefix("Value error, ")
        if problem["type"] == "extra_forbidden":
            cause = f"it is unknown; put it into properties, or use one of {', '.join(Fields.model_fields)}"
        problems.append(f"{problem['loc'][0]} {problem['input']!r:.80}: {cause}" if problem["loc"] else cause)
    return "; ".join(problems[:3])
