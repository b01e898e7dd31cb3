"""Decides a file's time, position, coordinate system and unit. The readers of the formats only report what they find.

There is one order of precedence:

1. The JSON sidecar overrides everything.
2. The file and its other auxiliary files make statements. Each must be understood, and all must agree.
3. An option fills a gap, where there is no statement.
"""

import json
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from functools import cached_property, partial
from pathlib import Path
from typing import Any, Generic, TypeVar

from affine import Affine
from pydantic import ValidationError
from pyproj import CRS, Transformer
from pyproj.exceptions import CRSError, ProjError

from .auxiliary import find_auxiliary_paths
from .errors import IngestError
from .fields import Fields, describe_validation_error, parse_crs, parse_time_zone
from .ground import Ground
from .proximity import is_near
from .times import MAX_CLOCK_LEAD, MIN_FILE_TIME, UTC
from .units import METRES_PER_UNIT

MAX_SIDECAR_BYTES = 16 << 20
# Clocks drift, and a time without a zone may be 14 hours from UTC.
MAX_TIME_DIFFERENCE = timedelta(days=1)
# Two systems agree if they give the file's data positions that are this close. NAD83 and WGS 84 differ by up to 2 m.
MAX_CRS_DIFFERENCE_M = 3
# The international foot and the US survey foot agree.
MAX_UNIT_DIFFERENCE = 1e-5
EXAMPLE_TIME, EXAMPLE_ZONE, EXAMPLE_CRS = "2027-07-01T12:00:00Z", "America/Anchorage", "EPSG:32606"

ValueT = TypeVar("ValueT")


def refuse_repeated_names(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(members := dict(pairs)) < len(pairs):
        names = [name for name, _ in pairs]
        raise ValueError(f"{next(name for name in members if names.count(name) > 1)} occurs twice")
    return members


def read_small_file(path: Path) -> bytes:
    if path.stat().st_size > MAX_SIDECAR_BYTES:
        raise IngestError(f"its sidecar {path.name} has over {MAX_SIDECAR_BYTES} bytes")
    return path.read_bytes()


def read_sidecar(path: Path) -> Fields:
    if (sidecar_path := find_auxiliary_paths(path).sidecar) is None:
        return Fields.model_validate({})
    try:
        if not (data := read_small_file(sidecar_path)).strip():
            raise ValueError("it is empty; a sidecar without members is {}")
        members = json.loads(data, object_pairs_hook=refuse_repeated_names)
        if not isinstance(members, dict):
            raise ValueError("it is not a JSON object")
        return Fields.model_validate({name: value for name, value in members.items() if value not in (None, "")})
    except (RecursionError, ValueError) as error:
        cause = describe_validation_error(error) if isinstance(error, ValidationError) else error
        raise IngestError(f"its sidecar {sidecar_path.name} is invalid: {cause}") from error


def is_unrelated_json(path: Path) -> bool:
    """Return whether it is too large for a sidecar, or is valid JSON with content but no member of a sidecar."""
    try:
        value = json.loads(read_small_file(path))
    except IngestError:
        return True
    except (RecursionError, ValueError):
        return False
    return not isinstance(value, dict) or (bool(value) and Fields.model_fields.keys().isdisjoint(value))


def choose_first(*values: ValueT | None) -> ValueT | None:
    return next((value for value in values if value is not None), None)


@dataclass(frozen=True)
class Statement(Generic[ValueT]):
    """A value that a file or an auxiliary file states."""

    source: str
    text: str
    value: ValueT | None
    """None if `text` is not understood."""

    def __str__(self) -> str:
        return f"{self.source} states {self.text:.100}"


def build_crs_statements(source: str, crs: CRS | None) -> list[Statement[CRS]]:
    """GDAL reports an unnamed local system for GeoTIFF keys that state only a unit."""
    if crs is None:
        return []
    horizontal_crs, *other_systems = crs.sub_crs_list or [crs]
    if horizontal_crs.is_engineering and horizontal_crs.name.lower().startswith(("unnamed", "unknown")):
        return [it for other in other_systems for it in build_crs_statements(source, other)]
    return [Statement(source, f"{crs.name} ({crs.type_name})", crs)]


def parse_crs_statements(source: str, text: str) -> list[Statement[CRS]]:
    try:
        return build_crs_statements(source, CRS.from_user_input(text)) if text.strip("'\" \r\n") else []
    except CRSError:
        return [Statement(source, repr(text), None)]


def build_unit_statements(source: str, crs: CRS | None) -> list[Statement[float]]:
    """An axis of depth is not understood as one of height."""
    axes = [axis for axis in crs.axis_info if axis.direction in ("up", "down")] if crs else []
    return [
        Statement(
            source, f"{it.name.lower()} in {it.unit_name}", it.unit_conversion_factor if it.direction == "up" else None
        )
        for it in axes
    ]


def is_on_surface(crs: CRS) -> bool:
    return crs.is_projected or crs.is_geographic


def is_same_system(first: CRS, second: CRS, position: tuple[float, float]) -> bool:
    if not (is_on_surface(first) and is_on_surface(second)):
        return first.equals(second)
    try:
        converted = Transformer.from_crs(first.to_2d(), second.to_2d(), always_xy=True).transform(*position)
    except ProjError:
        return False
    metres_per_unit = first.axis_info[0].unit_conversion_factor * (6.4e6 if first.is_geographic else 1)
    return math.dist(position, converted) * metres_per_unit <= MAX_CRS_DIFFERENCE_M


def is_same_time(first: datetime, second: datetime) -> bool:
    first, second = (it.replace(tzinfo=it.tzinfo or UTC) for it in (first, second))
    return abs(first - second) <= MAX_TIME_DIFFERENCE


@dataclass(frozen=True)
class Hints:
    """Decides between the sidecar, the file and the options, in that order."""

    path: Path
    sidecar: Fields
    options: Fields
    now: datetime
    gaps: dict[str, Any] = field(default_factory=dict)
    """The options that were read, because neither the sidecar nor the file has the value; None if not passed."""
    time_statements: list[Statement[datetime]] = field(default_factory=list)
    """Those that `choose_time` was given, also if the sidecar overrides them."""

    def fill_gap(self, name: str) -> Any:  # noqa: ANN401
        self.gaps[name] = self.options.model_dump(mode="json", include={name})[name]
        return getattr(self.options, name)

    def choose_member(self, name: str) -> Any:  # noqa: ANN401
        """For the members that no file has."""
        return value if (value := getattr(self.sidecar, name)) is not None else self.fill_gap(name)

    def build_error(self, problem: str, **examples: object) -> IngestError:
        options = " ".join(f"--{name.replace('_', '-')} {value}" for name, value in examples.items())
        return IngestError(
            f"{problem}. Pass, for example, {options}, or write {json.dumps(examples)} to {self.path}.json"
        )

    def build_refusal(self, problem: str, **examples: object) -> IngestError:
        """For a problem that no option resolves."""
        remedy = f", or write the right value, such as {json.dumps(examples)}, to {self.path}.json" if examples else ""
        remedy = remedy or ", or delete the auxiliary file that is wrong"
        return IngestError(f"{problem}. Correct that{remedy}")

    def merge_statements(
        self, statements: Sequence[Statement[ValueT]], is_same: Callable[[ValueT, ValueT], bool], **examples: object
    ) -> ValueT | None:
        """Return the first value, or None if there is no statement."""
        values: list[ValueT] = []
        for statement in statements:
            if statement.value is None:
                others = "".join(f"; {it}" for it in statements if it is not statement)
                raise self.build_refusal(f"{statement}, which is not understood{others}", **examples)
            if values and not is_same(values[0], statement.value):
                raise self.build_refusal(f"{statements[0]}, but {statement}", **examples)
            values.append(statement.value)
        return next(iter(values), None)

    def is_plausible(self, time: datetime) -> bool:
        return MIN_FILE_TIME <= time.replace(tzinfo=time.tzinfo or UTC) <= self.now + MAX_CLOCK_LEAD

    def add_time_zone(self, time: datetime) -> datetime | None:
        """Return None if `time` has no zone, and none is stated."""
        if time.tzinfo:
            return time
        return time.replace(tzinfo=parse_time_zone(zone)) if (zone := self.choose_member("time_zone")) else None

    def choose_time(self, statements: Sequence[Statement[datetime]], problem: str) -> datetime:
        """`statements` has the best first, each with or without a zone. `problem` says why it may be empty."""
        self.time_statements.extend(statements)
        time = self.sidecar.captured_at or self._choose_file_time(statements) or self.fill_gap("captured_at")
        if time is None:
            problem = f"its time {statements[0].text} is not that of a set clock" if statements else problem
            raise self.build_error(problem, captured_at=EXAMPLE_TIME)
        if (zoned_time := self.add_time_zone(time)) is None:
            raise self.build_error(f"its time {time} has no time zone", time_zone=EXAMPLE_ZONE)
        if zoned_time > self.now + MAX_CLOCK_LEAD:
            raise IngestError(f"captured_at {zoned_time} is over a day after the node's time {self.now}")
        return zoned_time

    def _choose_file_time(self, statements: Sequence[Statement[datetime]]) -> datetime | None:
        statements = [it for it in statements if it.value is None or self.is_plausible(it.value)]
        time = self.merge_statements(statements, is_same_time, captured_at=EXAMPLE_TIME)
        if time is None or self.add_time_zone(time) or (option_time := self.options.captured_at) is None:
            return time
        # Only the zone is a gap, so the option must agree with the rest.
        if not is_same_time(time, option_time):
            problem = f"{statements[0]} without a time zone, but --captured-at is {option_time}"
            raise self.build_refusal(problem, captured_at=EXAMPLE_TIME)
        return None

    def choose_ground(
        self, statements: Sequence[Statement[tuple[float, float]]], problem: str, default_radius_m: float = 0
    ) -> Ground:
        """Each of `statements` is a latitude and a longitude."""
        radius_m = choose_first(self.choose_member("radius_m"), default_radius_m) or 0
        if ground := self.sidecar.build_ground(radius_m):
            return ground
        if position := self.merge_statements(statements, tuple.__eq__, lat=68.02, lon=-149.95):
            return Ground(*position, radius_m)
        lat, lon = self.fill_gap("lat"), self.fill_gap("lon")
        if lat is None:
            raise self.build_error(problem, lat=68.02, lon=-149.95)
        return Ground(lat, lon, radius_m)

    @cached_property
    def prj_statements(self) -> list[Statement[CRS]]:
        if (path := find_auxiliary_paths(self.path).prj) is None:
            return []
        return parse_crs_statements(path.name, read_small_file(path).decode("utf-8-sig", "replace").strip())

    def choose_crs(self, statements: Sequence[Statement[CRS]], position: tuple[float, float]) -> CRS | None:
        """`position` has coordinates of the file's data. Return None if only a stated position can locate the file."""
        if self.sidecar.crs:
            statements = build_crs_statements("its sidecar", parse_crs(self.sidecar.crs))
        else:
            statements = [it for it in (*statements, *self.prj_statements) if not is_only_vertical(it.value)]
        if not statements and (option := self.fill_gap("crs")):
            statements = build_crs_statements("--crs", parse_crs(option))
        crs = self.merge_statements(statements, partial(is_same_system, position=position), crs=EXAMPLE_CRS)
        if crs and is_on_surface(crs):
            return crs
        # --crs contradicts a local system, and --lat and --lon may be meant for other files.
        is_contradicted = crs and (crs.is_geocentric or self.options.crs)
        if self.sidecar.has_ground or (self.options.has_ground and not is_contradicted):
            return None
        if crs is None:
            raise self.build_error("it states no coordinate system with positions on Earth", crs=EXAMPLE_CRS)
        option_text = f", and --crs {self.options.crs} does not replace it" if self.options.crs else ""
        problem = f"{statements[0]}, which is neither projected nor geographic{option_text}"
        raise IngestError(
            f"{problem}. Reproject it, or write lat and lon to {self.path}.json, or crs if the file's own is wrong"
        )

    def choose_transform(self, statements: Sequence[Statement[Affine]], size: tuple[int, int]) -> Affine | None:
        """Two grids agree if each corner of the raster, which has `size` columns and rows, is within a cell."""
        corners = [(column, row) for column in (0, size[0]) for row in (0, size[1])]
        return self.merge_statements(
            statements, lambda first, second: all(math.dist(~first @ second @ it, it) <= 1 for it in corners)
        )

    def check_position(self, locate: Callable[[], Ground | None]) -> None:
        """A sidecar's position cannot move a file that has a coordinate system, so it must not contradict that."""
        stated = self.sidecar.build_ground(self.sidecar.radius_m or 0)
        if stated and (ground := locate()) and not is_near(ground, stated):
            problem = f"its sidecar states the position {stated.lat}, {stated.lon}"
            raise self.build_refusal(f"{problem}, but its data is at {ground.lat}, {ground.lon}", crs=EXAMPLE_CRS)

    def choose_metres_per_unit(
        self, crs: CRS, crs_statements: Sequence[Statement[CRS]], statements: Sequence[Statement[float]]
    ) -> float:
        """Return the unit of heights. A `crs` without a vertical axis does not replace that of the file's own."""
        if self.sidecar.height_unit:
            return METRES_PER_UNIT[self.sidecar.height_unit]
        statements = (build_unit_statements("its sidecar", crs) if self.sidecar.crs else []) or [
            *statements,
            *(
                unit
                for it in (*crs_statements, *self.prj_statements)
                for unit in build_unit_statements(it.source, it.value)
            ),
        ]
        if not statements:
            statements = build_unit_statements("--crs", crs)
            if option := self.fill_gap("height_unit"):
                statements.append(Statement("--height-unit", option, METRES_PER_UNIT[option]))
        value = self.merge_statements(
            statements, lambda *it: math.isclose(*it, rel_tol=MAX_UNIT_DIFFERENCE), height_unit="m"
        )
        # Where positions are in feet, files have heights in either unit.
        if value is None and crs.is_projected and (axis := crs.axis_info[0]).unit_conversion_factor != 1:
            raise self.build_error(
                f"its positions are in {axis.unit_name}, and its heights have no unit", height_unit="ft"
            )
        return value or 1


def is_only_vertical(crs: CRS | None) -> bool:
    return crs is not None and len(crs.axis_info) == 1


def describe_crs(crs: CRS, file_crs: CRS | None) -> dict[str, str]:
    """Return the property that tells a reader the coordinate system, unless the file does."""
    return {} if file_crs is not None and crs.equals(file_crs) else {"crs": crs.to_string()}
