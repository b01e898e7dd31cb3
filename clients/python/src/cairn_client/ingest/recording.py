"""MCAP files, with the track of their satellite fixes. They are split into runs of records."""

import io
import json
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta
from types import SimpleNamespace

import numpy as np
from mcap.records import Attachment, Channel, Header, Message, Metadata, Schema
from mcap.stream_reader import StreamReader
from mcap.writer import Writer
from mcap_ros2.decoder import DecoderFactory
from numpy.typing import NDArray
from pyproj import Geod

from .errors import IngestError
from .ground import Ground, enclose_track
from .kinds import RECORDING_KIND
from .piece import Content, Piece, read_file
from .sidecar import Hints, Statement
from .times import MAX_CLOCK_LEAD, MIN_FILE_TIME, UNIX_EPOCH

MEDIA_TYPE = "application/x-mcap"
MAGIC = b"\x89MCAP0\r\n"
FIX_SCHEMAS = (
    "sensor_msgs/msg/NavSatFix",
    "gps_msgs/msg/GPSFix",
    "foxglove_msgs/msg/LocationFix",
    "foxglove.LocationFix",
)
# Of the records of a part, which are in memory. Each counts with `RECORD_OVERHEAD_BYTES` more.
MAX_PART_BYTES = 48 << 20
RECORD_OVERHEAD_BYTES = 200
# Topics whose tracks are further apart are not of one robot.
MAX_TOPIC_DISTANCE_M = 50

Record = Message | Attachment | Metadata


@dataclass
class Recording:
    """What one pass over the file finds."""

    hints: Hints
    profile: str = ""
    schemas: dict[int, Schema] = field(default_factory=dict)
    channels: dict[int, Channel] = field(default_factory=dict)
    first_time: datetime | None = None
    """The earliest log time of a set clock."""
    track: NDArray[np.float64] = field(default_factory=lambda: np.empty((0, 3)))
    """For each fix, the index of its record, its longitude and its latitude."""
    undecoded_topic: str | None = None
    """A topic with a fix that cannot be decoded."""

    def iter_records(self) -> Iterator[Record]:
        with self.hints.path.open("rb") as file:
            for record in StreamReader(file, validate_crcs=True).records:
                if isinstance(record, Message | Attachment | Metadata):
                    yield record
                elif isinstance(record, Schema):
                    self.schemas[record.id] = record
                elif isinstance(record, Channel):
                    self.channels[record.id] = record
                elif isinstance(record, Header):
                    self.profile = record.profile

    def scan_records(self) -> None:
        fixes: dict[str, list[tuple[int, float, float]]] = {}
        decoders = DecoderFactory()

        def iter_messages() -> Iterator[Message]:
            for index, record in enumerate(self.iter_records()):
                if isinstance(record, Message):
                    channel = self.channels[record.channel_id]
                    schema = None if self.hints.sidecar.has_ground else self.schemas.get(channel.schema_id)
                    try:
                        if position := decode_position(record, channel, schema, decoders):
                            fixes.setdefault(channel.topic, []).append((index, *position))
                    # The decoders raise errors of any type.
                    except Exception:
                        self.undecoded_topic = channel.topic
                    yield record

        self.first_time = self.find_first_time(iter_messages())
        self.track = self.choose_track({topic: np.array(rows) for topic, rows in sorted(fixes.items())})

    def find_first_time(self, messages: Iterator[Message]) -> datetime | None:
        limits = (MIN_FILE_TIME, self.hints.now + MAX_CLOCK_LEAD)
        min_ns, max_ns = (int(limit.timestamp()) * 10**9 for limit in limits)
        time_ns = min((it.log_time for it in messages if min_ns <= it.log_time <= max_ns), default=None)
        return None if time_ns is None else UNIX_EPOCH + timedelta(microseconds=time_ns // 1000)

    def choose_track(self, tracks: dict[str, NDArray[np.float64]]) -> NDArray[np.float64]:
        if not tracks:
            return self.track
        if (topic := self.hints.choose_member("position_topic")) is not None:
            if topic not in tracks:
                raise IngestError(f"position_topic {topic!r} has no fix; {', '.join(tracks)} have")
            return tracks[topic]
        topic, track = max(tracks.items(), key=lambda item: len(item[1]))
        for other in tracks.values():
            nearest = other[np.searchsorted(other[:, 0], track[:, 0]).clip(max=len(other) - 1)]
            distances_m = Geod(ellps="WGS84").inv(track[:, 1], track[:, 2], nearest[:, 1], nearest[:, 2])[2]
            if np.median(distances_m) > MAX_TOPIC_DISTANCE_M:
                raise self.hints.build_error(f"the fixes of {', '.join(tracks)} disagree", position_topic=topic)
        return track

    def locate_records(self, start_index: int, end_index: float) -> Ground | None:
        """Records among which there is no fix have the position of the last one before them, or of the first."""
        if not len(self.track):
            problem = f"it has no valid fix of {', '.join(FIX_SCHEMAS)} in CDR or JSON"
            topic, text = self.undecoded_topic, "a fix in a compressed or damaged message"
            return self.hints.choose_ground([Statement(f"its topic {topic}", text, None)] if topic else [], problem)
        start, end = np.searchsorted(self.track[:, 0], [start_index, end_index])
        positions = self.track[start:end] if start < end else self.track[[max(start - 1, 0)]]
        return enclose_track(positions[:, 1:], self.hints.choose_member("radius_m") or 0)

    def choose_time(self) -> datetime:
        times = [Statement("its log time", str(self.first_time), self.first_time)] if self.first_time else []
        return self.hints.choose_time(times, "it has no log time of a set clock")

    def split(self) -> Iterator[Piece]:
        records: list[Record] = []
        start_index = size_bytes = 0
        for record in self.iter_records():
            record_bytes = RECORD_OVERHEAD_BYTES + len(getattr(record, "data", b""))
            if records and size_bytes + record_bytes > MAX_PART_BYTES:
                yield RecordRun(self, start_index, records).build_piece()
                start_index, size_bytes, records = start_index + len(records), 0, []
            records.append(record)
            size_bytes += record_bytes
        yield RecordRun(self, start_index, records).build_piece()


def decode_position(
    message: Message, channel: Channel, schema: Schema | None, decoders: DecoderFactory
) -> tuple[float, float] | None:
    """Return the longitude and latitude, if `message` is a valid fix."""
    if schema is None or schema.name not in FIX_SCHEMAS:
        return None
    if channel.message_encoding == "json":
        fix = json.loads(message.data, object_hook=lambda members: SimpleNamespace(**members))
    elif decode := decoders.decoder_for(channel.message_encoding, schema):
        fix = decode(message.data)
    else:
        return None
    lon, lat = (np.nan if (it := getattr(fix, name, None)) is None else float(it) for name in ("longitude", "latitude"))
    has_fix = getattr(getattr(fix, "status", None), "status", 0) >= 0
    return (lon, lat) if has_fix and abs(lat) <= 90 and abs(lon) <= 180 and (lat, lon) != (0, 0) else None


@dataclass(frozen=True)
class RecordRun:
    recording: Recording
    start_index: int
    records: list[Record]

    def build_piece(self) -> Piece:
        recording, captured_at = self.recording, self.recording.choose_time()
        first_time = recording.find_first_time(record for record in self.records if isinstance(record, Message))
        if first_time and recording.first_time:
            captured_at += first_time - recording.first_time
        return Piece(captured_at, MEDIA_TYPE, self.locate, self.encode, self.split)

    def locate(self) -> Ground | None:
        return self.recording.locate_records(self.start_index, self.start_index + len(self.records))

    def encode(self, _max_bytes: int) -> bytes:
        """Return an indexed MCAP file with all of the source's channels."""
        writer = Writer(file := io.BytesIO())
        writer.start(self.recording.profile, "cairn-ingest")
        schemas, channels = self.recording.schemas.items(), self.recording.channels.items()
        schema_ids = {0: 0} | {key: writer.register_schema(it.name, it.encoding, it.data) for key, it in schemas}
        channel_ids = {
            key: writer.register_channel(it.topic, it.message_encoding, schema_ids[it.schema_id], it.metadata)
            for key, it in channels
        }
        for it in self.records:
            if isinstance(it, Message):
                writer.add_message(channel_ids[it.channel_id], it.log_time, it.data, it.publish_time, it.sequence)
            elif isinstance(it, Attachment):
                writer.add_attachment(it.create_time, it.log_time, it.name, it.media_type, it.data)
            else:
                writer.add_metadata(it.name, it.metadata)
        writer.finish()  # type: ignore[no-untyped-call]
        return file.getvalue()

    def split(self) -> Iterator[Piece]:
        if not (half_count := len(self.records) // 2):
            raise IngestError(f"its record {self.start_index} cannot be split")
        yield replace(self, records=self.records[:half_count]).build_piece()
        yield RecordRun(self.recording, self.start_index + half_count, self.records[half_count:]).build_piece()


def read_recording(hints: Hints) -> Content:
    with hints.path.open("rb") as file:
        file.seek(max(hints.path.stat().st_size - len(MAGIC), 1))
        if file.read() != MAGIC:
            raise IngestError("it has no MCAP footer; if its recorder has crashed, repair it with `mcap recover`")
    recording = Recording(hints)
    recording.scan_records()
    whole = Piece(
        recording.choose_time(),
        MEDIA_TYPE,
        lambda: recording.locate_records(0, np.inf),
        lambda max_bytes: read_file(hints.path, max_bytes),
        recording.split,
    )
    return Content(RECORDING_KIND, whole)
