"""What the user states about a file: in its sidecar, which overrides the file, or in options, which fill its gaps."""

import json
import re
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, timezone, tzinfo
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar
from zoneinfo import ZoneInfo

import numpy as np
import shapely
from pydantic import AfterValidator, BaseModel, BeforeValidator, ConfigDict, Field, ValidationError, model_validator
from pyproj import CRS
from pyproj.exceptions import CRSError
from shapely.geometry import shape
from shapely.geometry.base import BaseGeometry

from .errors import IngestError
from .ground import Ground, enclose_geojson
from .times import MAX_CLOCK_LEAD, MIN_FILE_TIME, UTC

METRES_PER_UNIT = {"m": 1.0, "ft": 0.3048, "us-ft": 1200 / 3937}
MAX_SIDECAR_BYTES = 16 << 20

ValueT = TypeVar("ValueT")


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
    height_unit: Literal["m", "ft", "us-ft"] | None = None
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

    @model_validator(mode="after")
    def check_position(self) -> "Fields":
        if (self.lat is None) != (self.lon is None):
            raise ValueError("lat and lon need each other")
        return self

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


def list_sidecar_paths(path: Path) -> list[Path]:
    """Return the JSON sidecar and the .prj file of `path`, as far as they exist."""
    stems = [path.name, path.stem, path.stem.removesuffix(".copc")]
    groups = ([path.with_name(stem + it) for stem in stems for it in (end, end.upper())] for end in (".json", ".prj"))
    return [found for group in groups if (found := next((it for it in group if it != path and it.is_file()), None))]


def refuse_repeated_names(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(members := dict(pairs)) < len(pairs):
        names = [name for name, _ in pairs]
        raise ValueError(f"{next(name for name in members if names.count(name) > 1)} occurs twice")
    return members


def read_sidecar(path: Path) -> Fields:
    members: dict[str, Any] = {}
    for sidecar_path in reversed(list_sidecar_paths(path)):
        try:
            if sidecar_path.stat().st_size > MAX_SIDECAR_BYTES:
                raise ValueError(f"it has over {MAX_SIDECAR_BYTES} bytes")
            if sidecar_path.suffix.lower() == ".prj":
                members["crs"] = sidecar_path.read_text("utf-8-sig").strip()
            elif isinstance(it := json.loads(sidecar_path.read_bytes(), object_pairs_hook=refuse_repeated_names), dict):
                members |= {name: value for name, value in it.items() if value not in (None, "")}
            else:
                raise ValueError("it is not a JSON object")
            Fields.model_validate(members)
        except (RecursionError, ValueError) as error:
            cause = describe_validation_error(error) if isinstance(error, ValidationError) else error
            raise IngestError(f"its sidecar {sidecar_path.name} is invalid: {cause}") from error
    return Fields.model_validate(members)


def choose_first(*values: ValueT | None) -> ValueT | None:
    return next((value for value in values if value is not None), None)


@dataclass(frozen=True)
class Hints:
    """Decides between the sidecar, the file and the options, in that order."""

    path: Path
    sidecar: Fields
    options: Fields
    now: datetime

    @property
    def stated(self) -> Fields:
        """For the members that no file has."""
        return self.options.model_copy(update={name: value for name, value in self.sidecar if value is not None})

    def build_error(self, problem: str, **examples: object) -> IngestError:
        options = " ".join(f"--{name.replace('_', '-')} {value}" for name, value in examples.items())
        return IngestError(
            f"{problem}. Pass, for example, {options}, or write {json.dumps(examples)} to {self.path}.json"
        )

    def add_time_zone(self, time: datetime) -> datetime | None:
        """Return None if `time` has no zone, and none is stated."""
        if time.tzinfo:
            return time
        return time.replace(tzinfo=parse_time_zone(self.stated.time_zone)) if self.stated.time_zone else None

    def is_plausible(self, time: datetime) -> bool:
        return MIN_FILE_TIME <= time <= self.now + MAX_CLOCK_LEAD

    def choose_time(self, file_times: list[datetime], problem: str) -> datetime:
        """`file_times` has the best first, each with or without a zone. `problem` says why it may be empty."""
        zoned_times = [self.add_time_zone(time) for time in file_times]
        file_time = next((time for time in zoned_times if time and self.is_plausible(time)), None)
        time = choose_first(self.sidecar.captured_at, file_time, self.options.captured_at)
        if time is None and None in zoned_times:
            problem = f"its time {file_times[zoned_times.index(None)]} has no time zone"
            raise self.build_error(problem, time_zone="America/Anchorage")
        if time is None:
            problem = f"its time {file_times[0]} is not that of a set clock" if file_times else problem
            raise self.build_error(problem, captured_at="2027-07-01T12:00:00Z")
        if (zoned_time := self.add_time_zone(time)) is None:
            raise self.build_error(f"captured_at {time} has no time zone", time_zone="America/Anchorage")
        if zoned_time > self.now + MAX_CLOCK_LEAD:
            raise IngestError(f"captured_at {zoned_time} is over a day after the node's time {self.now}")
        return zoned_time

    def choose_ground(self, file_ground: Ground | None, problem: str, default_radius_m: float = 0) -> Ground:
        radius_m = default_radius_m if self.stated.radius_m is None else self.stated.radius_m
        ground = self.sidecar.build_ground(radius_m) or file_ground or self.options.build_ground(radius_m)
        if ground is None:
            raise self.build_error(problem, lat=68.02, lon=-149.95)
        return ground

    def choose_crs(self, file_crs: CRS | None) -> CRS | None:
        """Return None if nothing states a system that has positions on the Earth's surface."""
        sidecar_crs, option_crs = (it.crs and parse_crs(it.crs) for it in (self.sidecar, self.options))
        systems = (crs for crs in (sidecar_crs, file_crs, option_crs) if isinstance(crs, CRS))
        return next((crs for crs in systems if crs.is_projected or crs.is_geographic), None)

    def choose_unlocated_ground(self) -> Ground:
        """For a cloud or raster without a coordinate system."""
        if not any(it.footprint or it.lat is not None for it in (self.sidecar, self.options)):
            raise self.build_error("it states no coordinate system with positions on Earth", crs="EPSG:32606")
        return self.choose_ground(None, "")

    def choose_metres_per_unit(self, crs: CRS, file_value: float | None) -> float:
        """Return the unit of heights. Where positions are in feet, files have heights in either unit."""
        sidecar_value, option_value = (METRES_PER_UNIT.get(it.height_unit or "") for it in (self.sidecar, self.options))
        crs_value = crs.axis_info[2].unit_conversion_factor if len(crs.axis_info) == 3 else None
        value = choose_first(sidecar_value, file_value, crs_value, option_value)
        if value is None and crs.is_projected and (axis := crs.axis_info[0]).unit_conversion_factor != 1:
            raise self.build_error(
                f"its positions are in {axis.unit_name}, and its heights have no unit", height_unit="ft"
            )
        return value or 1


def describe_crs(crs: CRS, file_crs: CRS | None) -> dict[str, str]:
    """Return the property that tells a reader the coordinate system, unless the file does."""
    return {} if file_crs is not None and crs.equals(file_crs) else {"crs": crs.to_string()}
