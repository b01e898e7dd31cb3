"""LAS, LAZ and COPC files. They are decompressed once, into a spool, and split into rectangles of ground."""

import copy
import io
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any

import laspy
import lazrs  # type: ignore[import-untyped]
import numpy as np
from affine import Affine
from laspy import LasHeader, PackedPointRecord
from numpy.typing import NDArray
from pyproj import CRS

from ..terrain.derive import DerivedTile
from ..terrain.tile import TerrainError
from .cloud_surface import iter_surface_tiles
from .errors import IngestError
from .ground import MASK_SIDE_COUNT, Ground, enclose_mask
from .kinds import CLOUD_KIND
from .las_crs import read_las_crs
from .piece import Content, Piece, build_indivisible_piece, read_file
from .sidecar import Hints, Statement, describe_crs
from .spool import Spool
from .times import convert_gps_time

LAS_MEDIA_TYPE, LAZ_MEDIA_TYPE = "application/vnd.las", "application/vnd.laszip"
COPC_MEDIA_TYPE = "application/vnd.laszip+copc"
CHUNK_BYTES = 16 << 20
# Of the uncompressed records of a part. LAZ makes 5 to 20 MB of them.
MAX_PART_BYTES = 64 << 20
MAX_PART_COUNT = 256
WEEK_S = 604_800
# A survey can continue past the end of its week, and a sensor without a fix counts from its start. Without the header's
# flag for standard time, values below the second limit give no date, and with it those below the first.
MAX_FLAGGED_WEEK_TIME_S, MAX_WEEK_TIME_S = 4 * WEEK_S, 52 * WEEK_S
# A file that ends with this many records of zero bytes was preallocated, and is not yet filled.
ZERO_RECORD_COUNT = 16
EXTENDED_RECORD_HEADER_BYTES = 60
ADJUSTED_TIME_OFFSET_S = 1e9
# ASPRS classes: ground, model key point and road surface; low and high noise; water.
GROUND_CLASSES, NOISE_CLASSES, WATER_CLASS = [2, 8, 11], [7, 18], 9
# A cloud with most of its surface this close to 0 has probably been normalized, or has no heights.
MAX_NORMALIZED_HEIGHT_M = 0.25

Records = NDArray[Any]


def find_valid_points(points: PackedPointRecord) -> NDArray[np.bool_]:
    return np.asarray(~np.isin(points.classification, NOISE_CLASSES) & (np.asarray(points.withheld) == 0))


@dataclass(frozen=True)
class CloudPart:
    header: LasHeader
    crs: CRS
    captured_at: datetime
    spool: Spool
    key: int

    def build_piece(self) -> Piece:
        return Piece(self.captured_at, LAZ_MEDIA_TYPE, self.locate, self.encode, self.split)

    def iter_points(self) -> Iterator[PackedPointRecord]:
        return (PackedPointRecord(records, self.header.point_format) for records in self.spool.iter_records(self.key))

    def iter_positions(self, has_noise: bool) -> Iterator[NDArray[np.int64]]:
        """Yield the integer X and Y as two rows."""
        for points in self.iter_points():
            positions = np.array([points.X, points.Y], np.int64)
            yield positions if has_noise else positions.compress(find_valid_points(points), axis=1)

    def measure_points(self, has_noise: bool) -> tuple[int, NDArray[np.int64], NDArray[np.int64]]:
        """Return their count, the least X and Y, and the extents."""
        rows = [(it.shape[1], *it.min(axis=1), *it.max(axis=1)) for it in self.iter_positions(has_noise) if it.size]
        table = np.array(rows or [(0, 0, 0, 0, 0)])
        lows = table[:, 1:3].min(axis=0)
        return int(table[:, 0].sum()), lows, table[:, 3:].max(axis=0) - lows + 1

    @cached_property
    def bounds(self) -> tuple[int, NDArray[np.int64], NDArray[np.int64]]:
        return self.measure_points(has_noise=True)

    def get_transform(self) -> Affine:
        """Return the map from the integer X and Y to `crs`."""
        return Affine.translation(*self.header.offsets[:2]) @ Affine.scale(*self.header.scales[:2])

    def count_bytes(self) -> int:
        return int(self.bounds[0] * self.header.point_format.size)

    def locate(self) -> Ground | None:
        """Noise does not count as observed ground, unless the part has nothing else."""
        count, lows, extents = self.measure_points(has_noise := False)
        if not count:
            count, lows, extents = self.measure_points(has_noise := True)
        side_count = min(math.ceil(math.sqrt(count) / 4), MASK_SIDE_COUNT)
        mask = np.zeros((side_count, side_count), bool)
        for positions in self.iter_positions(has_noise):
            columns, rows = (positions - lows[:, np.newaxis]) * side_count // extents[:, np.newaxis]
            mask[rows, columns] = True
        transform = self.get_transform() @ Affine.translation(*lows) @ Affine.scale(*(extents / side_count))
        return enclose_mask(mask, transform, self.crs.to_2d().to_wkt())

    def encode(self, _max_bytes: int) -> bytes | None:
        """Return a LAZ file with the source's header and records, except for the index of a COPC file."""
        if self.count_bytes() > MAX_PART_BYTES:
            return None
        header, file = copy.copy(self.header), io.BytesIO()
        header.vlrs = [record for record in header.vlrs if record.user_id != "copc"]
        header.evlrs = laspy.vlrs.vlrlist.VLRList(record for record in header.evlrs or [] if record.user_id != "copc")
        # laspy would write today's date.
        header.creation_date = header.creation_date or self.captured_at.date()
        with laspy.LasWriter(file, header, do_compress=True, closefd=False, encoding_errors="ignore") as writer:
            for points in self.iter_points():
                writer.write_points(points)
            if header.evlrs:
                writer.write_evlrs(header.evlrs)
        return file.getvalue()

    def split(self) -> Iterator[Piece]:
        count, lows, extents = self.bounds
        if extents.max() == 1:
            raise IngestError(f"{count} points at one position cannot be split")
        part_count = min(max(math.ceil(1.25 * self.count_bytes() / MAX_PART_BYTES), 2), MAX_PART_COUNT)
        width, height = extents * self.header.scales[:2]
        column_count = min(max(round(math.sqrt(part_count * abs(width / height))), 1), part_count, extents[0])
        column_count = part_count if extents[1] == 1 else column_count
        row_count = math.ceil(part_count / column_count)
        spool = Spool(self.header.point_format.dtype())
        for records in self.spool.iter_records(self.key):
            columns = (records["X"] - lows[0]) * column_count // extents[0]
            spool.distribute_records(
                (records["Y"] - lows[1]) * row_count // extents[1] * column_count + columns, records
            )
        for key in spool.list_keys():
            yield replace(self, spool=spool, key=key).build_piece()

    def iter_tiles(self, metres_per_unit: float, is_stated_elevation: bool) -> Iterator[DerivedTile]:
        """Use the ground points or, if no point has such a class, all but noise and water."""

        def select_ground(points: PackedPointRecord) -> NDArray[np.bool_]:
            return find_valid_points(points) & np.isin(points.classification, GROUND_CLASSES)

        def iter_surface_points() -> Iterator[NDArray[np.float64]]:
            has_ground = any(select_ground(points).any() for points in self.iter_points())
            for points in self.iter_points():
                is_used = select_ground(points) if has_ground else find_valid_points(points)
                is_used &= np.asarray(points.classification) != WATER_CLASS
                integers = np.column_stack([points.X[is_used], points.Y[is_used], points.Z[is_used]])
                yield (integers * self.header.scales + self.header.offsets) * (1, 1, metres_per_unit)

        if not is_stated_elevation:
            masks = (np.abs(points[:, 2]) <= MAX_NORMALIZED_HEIGHT_M for points in iter_surface_points())
            zero_count, point_count = np.sum([(mask.sum(), mask.size) for mask in masks], axis=0)
            if 2 * zero_count > point_count:
                raise TerrainError(
                    f"most of its surface is within {MAX_NORMALIZED_HEIGHT_M} m of 0, so it may have heights above "
                    'ground. If they are elevations, write {"is_elevation": true} to its sidecar'
                )
        yield from iter_surface_tiles(iter_surface_points(), self.crs)


def spool_points(path: Path) -> tuple[LasHeader, Spool, float | None]:
    """Also return the earliest GPS time other than 0, which stands for none."""
    with laspy.open(path) as reader:
        header, point_count, min_time_s = reader.header, 0, math.inf
        spool = Spool(header.point_format.dtype())
        check_size(path, header)
        for points in reader.chunk_iterator(CHUNK_BYTES // header.point_format.size):
            spool.append_records(0, points.array)
            point_count += len(points)
            last_records = points.array[-ZERO_RECORD_COUNT:]
            if "gps_time" in header.point_format.dimension_names:
                times_s = np.asarray(points.gps_time)
                min_time_s = min(min_time_s, times_s.min(where=np.isfinite(times_s) & (times_s != 0), initial=math.inf))
    if not point_count or point_count != header.point_count:
        raise IngestError(f"it has {point_count} points, and its header states {header.point_count}")
    if len(last_records) == ZERO_RECORD_COUNT and not any(last_records.tobytes()):
        raise IngestError(f"it is unfinished: its last {ZERO_RECORD_COUNT} points have only zero bytes")
    return header, spool, float(min_time_s) if math.isfinite(min_time_s) else None


def check_size(path: Path, header: LasHeader) -> None:
    """A writer updates the count in the header last, so an unfinished LAS file has more points than that."""
    if not (header.are_points_compressed or header.number_of_evlrs or header.start_of_waveform_data_packet_record):
        point_count = (path.stat().st_size - header.offset_to_point_data) // header.point_format.size
        if point_count != header.point_count:
            raise IngestError(
                f"it is unfinished: it has {point_count} points, and its header states {header.point_count}"
            )


def find_split_obstacle(path: Path, header: LasHeader) -> str | None:
    """Return what the file has beside its header, records and points, because the parts would lack that."""
    if header.global_encoding.waveform_data_packets_internal or header.start_of_waveform_data_packet_record:
        return "its waveform packets"
    end_offset = header.offset_to_point_data + header.point_count * header.point_format.size
    if header.number_of_evlrs:
        end_offset = header.start_of_first_evlr
    elif header.are_points_compressed:
        end_offset = find_compressed_end(path)
    with path.open("rb") as file:
        for _ in range(header.number_of_evlrs):
            file.seek(end_offset + 20)
            end_offset += EXTENDED_RECORD_HEADER_BYTES + int.from_bytes(file.read(8), "little")
        file.seek(end_offset)
        # Zero bytes are padding.
        has_trailer = any(any(chunk) for chunk in iter(lambda: file.read(CHUNK_BYTES), b""))
    return f"its bytes from offset {end_offset}, which are in no record" if has_trailer else None


def find_compressed_end(path: Path) -> int:
    """Return the offset after the chunk table, which follows the points of a LAZ file."""
    with path.open("rb") as file:
        header = LasHeader.read_from(file)
        layout = lazrs.LazVlr(header.vlrs.get("LasZipVlr")[0].record_data)
        file.seek(header.offset_to_point_data)
        table_offset, trailer_bytes = int.from_bytes(file.read(8), "little", signed=True), 0
        # A writer that cannot seek appends the offset.
        if table_offset < 0:
            file.seek(-8, io.SEEK_END)
            table_offset, trailer_bytes = int.from_bytes(file.read(8), "little"), 8
        file.seek(header.offset_to_point_data)
        lazrs.write_chunk_table(table := io.BytesIO(), lazrs.read_chunk_table(file, layout), layout)
    return table_offset + table.tell() + trailer_bytes


def choose_time(hints: Hints, header: LasHeader, time_s: float | None) -> datetime:
    """Many files lack the flag for standard time, so a value that no count of a week's seconds reaches is one too."""
    if time_s is None:
        return hints.choose_time([], "its points have no GPS time")
    if abs(time_s) <= (MAX_FLAGGED_WEEK_TIME_S if header.global_encoding.gps_time_type else MAX_WEEK_TIME_S):
        return hints.choose_time([], "its GPS times are seconds of a week that it does not name")
    if abs(time_s) >= ADJUSTED_TIME_OFFSET_S:
        return hints.choose_time([], f"its GPS time {time_s:.0f} is not adjusted standard GPS time")
    time = convert_gps_time(time_s + ADJUSTED_TIME_OFFSET_S)
    return hints.choose_time([Statement("its GPS time", str(time), time)], "")


def read_cloud(hints: Hints) -> Content:
    header, spool, time_s = spool_points(hints.path)
    captured_at, (systems, units) = choose_time(hints, header, time_s), read_las_crs(header)
    is_copc = any(record.user_id == "copc" for record in header.vlrs)
    media_type = COPC_MEDIA_TYPE if is_copc else LAZ_MEDIA_TYPE if header.are_points_compressed else LAS_MEDIA_TYPE
    if (crs := hints.choose_crs(systems, (header.mins[0], header.mins[1]))) is None:
        ground, cause = hints.choose_ground([], ""), "it cannot be split without a crs"
        return Content(CLOUD_KIND, build_indivisible_piece(hints.path, captured_at, media_type, ground, cause))
    part = CloudPart(header, crs, captured_at, spool, 0)
    hints.check_position(part.locate)

    def split_whole() -> Iterator[Piece]:
        if obstacle := find_split_obstacle(hints.path, header):
            raise IngestError(f"its parts would lack {obstacle}")
        return part.split()

    whole = Piece(captured_at, media_type, part.locate, lambda limit: read_file(hints.path, limit), split_whole)
    properties = describe_crs(crs, systems[0].value if systems else None)
    if hints.sidecar.is_elevation is False:
        return Content(CLOUD_KIND, whole, properties)
    tiles = part.iter_tiles(hints.choose_metres_per_unit(crs, systems, units), bool(hints.sidecar.is_elevation))
    return Content(CLOUD_KIND, whole, properties, tiles)
