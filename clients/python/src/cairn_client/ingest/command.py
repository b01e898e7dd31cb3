"""Store LAS, LAZ, COPC, GeoTIFF, JPEG and MCAP files on a robot's node, with terrain tiles of clouds and elevation."""

import argparse
import contextlib
import logging
import math
import os
import signal
import sqlite3
import sys
import time
import warnings
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path

import rasterio
from blake3 import blake3
from pydantic import ValidationError

from ..client import Client
from ..connection import add_connection_options, create_client
from ..errors import ApiError, CairnError
from ..models import Status
from .errors import IngestError, PostponedError
from .files import Version, check_finished, check_unchanged, iter_files, read_version
from .formats import READERS, read_content
from .kinds import DEFAULT_KINDS
from .ledger import FileKey, Ledger
from .sidecar import METRES_PER_UNIT, Fields, Hints, describe_validation_error, read_sidecar
from .uploader import Destination, FileUpload, NodeFullError, encode_json

RETRY_TIMEOUT_S = 30
POLL_PERIOD_S = 1.0
# A watch spends at most this share of its time on listing files that have not changed.
MAX_SCAN_SHARE = 0.05
# After this, a watch tries a failed file again although it has not changed: a disk or a clock may have recovered.
FAILURE_RETRY_PERIOD_S = 600
PROGRESS_PERIOD_S = 2.0
GDAL_CACHE_BYTES = 128 << 20
# These concern one observation. Any other status concerns the node.
FILE_STATUSES = (HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE)


def print_message(text: str) -> None:
    """File names can hold control characters."""
    print(
        "".join(it if it.isprintable() or it == "\n" else ascii(it)[1:-1] for it in text), file=sys.stderr, flush=True
    )


@dataclass
class FileState:
    version: Version | None
    seen_at_s: float
    is_stored: bool = False
    error: Exception | None = None
    tried_at_s: float = 0

    def is_due(self, status: Status) -> bool:
        if isinstance(self.error, NodeFullError) and status.backlog.bytes <= self.error.max_backlog_bytes:
            return True
        if self.error is None or type(self.error) is PostponedError:
            return not self.is_stored
        return time.monotonic() - self.tried_at_s > FAILURE_RETRY_PERIOD_S


class Ingester:
    def __init__(self, options: argparse.Namespace, client: Client, status: Status) -> None:
        if status.role != "robot":
            raise ValueError(f"the node {status.node} is a {status.role}, and only a robot stores new observations")
        ledger = Ledger(options.state_directory, status.node, client)
        self._options, self._revision = options, ledger.revision
        self._destination = Destination(
            client, status.node, ledger, options.max_payload_bytes, lambda it: print_message(f"warning: {it}")
        )
        self._shown_at_s = self.progressed_at_s = time.monotonic()
        self.states: dict[Path, FileState] = {}
        self.listing_errors: set[str] = set()
        self.repeat_count = 0

    def run_pass(self) -> float:
        """Try each file that is due. Return the seconds that listing the files took."""
        status, ledger = self._destination.client.get_status(), self._destination.ledger
        ledger.drop_lost_entries(status.lost)
        if self._revision != ledger.revision:
            self._revision, self.states = ledger.revision, {}
        started_at_s, errors = time.monotonic(), list[OSError]()
        self.states = {path: self._update_state(path) for path in iter_files(self._options.paths, errors)}
        listing_s = time.monotonic() - started_at_s
        for text in set(map(str, errors)) - self.listing_errors:
            print_message(f"error: {text}")
        self.listing_errors = set(map(str, errors))
        due_paths = [path for path, state in self.states.items() if state.is_due(status)]
        for number, path in enumerate(due_paths, 1):
            state = self.states[path]
            # An earlier file may have taken the space.
            if not isinstance(state.error, NodeFullError) or state.is_due(self._destination.client.get_status()):
                self._try_file(path, state, f"[{number}/{len(due_paths)}] {path}")
        return listing_s

    def is_waiting(self) -> bool:
        is_outdated = self._revision != self._destination.ledger.revision
        return is_outdated or any(isinstance(state.error, PostponedError) for state in self.states.values())

    def _update_state(self, path: Path) -> FileState:
        version = None
        with contextlib.suppress(IngestError, OSError):
            version = read_version(path)
        state = self.states.get(path)
        return state if state and state.version == version else FileState(version, time.monotonic())

    def _try_file(self, path: Path, state: FileState, label: str) -> None:
        previous_error, state.error = state.error, None
        try:
            self._store_file(path, state, label)
            state.is_stored = True
        except (KeyboardInterrupt, SystemExit, sqlite3.Error):
            raise
        # Damaged files make the formats' libraries raise errors of any type, and lazrs a `PanicException`.
        except BaseException as error:
            if isinstance(error, CairnError) and not (isinstance(error, ApiError) and error.status in FILE_STATUSES):
                raise
            is_explained = isinstance(error, IngestError | PostponedError | ApiError | ValueError)
            cause = str(error) if is_explained else f"cannot read it: {error.__cause__ or error!r}"
            # The traceback would keep the file's spool and buffers.
            if isinstance(error, NodeFullError):
                state.error = NodeFullError(error.max_backlog_bytes)
            else:
                state.error = PostponedError(cause) if isinstance(error, PostponedError) else IngestError(cause)
            if isinstance(state.error, IngestError) and cause != str(previous_error):
                print_message(f"error: {path}: {cause}")
            elif isinstance(error, NodeFullError) and not isinstance(previous_error, NodeFullError):
                print_message(f"{label} waits: {cause}")
        state.tried_at_s = time.monotonic()

    def _store_file(self, path: Path, state: FileState, label: str) -> None:
        options, ledger = self._options, self._destination.ledger
        version = state.version or read_version(path)
        check_finished(path, version, time.monotonic() - state.seen_at_s, options.settling_time_s)
        check_unchanged(path, version)
        sidecar = read_sidecar(path)
        # Options only fill gaps, so other options make no other file. But they may locate a second hazard.
        kind = sidecar.kind or options.fields.kind or ""
        settings = [sidecar] if kind in ("", *DEFAULT_KINDS) else [sidecar, options.fields]
        settings_hash = blake3(encode_json([it.model_dump(mode="json", exclude_none=True) for it in settings]))
        file = FileKey(ledger.compute_content_hash(path, version), settings_hash.hexdigest(), bytes(path.resolve()))
        # A file whose sidecar has been deleted, or not copied with it, is a repeat too.
        if ledger.has_completed(file, kind) or (not kind and not sidecar.model_fields_set and ledger.has_content(file)):
            self.repeat_count += 1
            return

        def show_progress(upload: FileUpload, is_last: bool = False) -> None:
            self.progressed_at_s = time.monotonic()
            if is_last or self.progressed_at_s - self._shown_at_s > PROGRESS_PERIOD_S:
                counts = ", ".join(f"{count} {kind}" for kind, count in upload.counts.items()) or "nothing new"
                print_message(f"{label}: {counts}, {upload.size_bytes / 1e6:.2f} MB{'' if is_last else ' so far'}")
                self._shown_at_s = self.progressed_at_s

        self._shown_at_s = time.monotonic()
        hints = Hints(path, sidecar, options.fields, self._destination.client.get_status().time)
        upload = FileUpload(self._destination, hints, version, file, read_content(hints), show_progress)
        upload.put_content()
        show_progress(upload, is_last=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("cairn-ingest", description=__doc__)
    add_option = parser.add_argument
    state_directory = Path(os.environ.get("XDG_STATE_HOME") or "~/.local/state", "cairn-ingest").expanduser()
    add_option("paths", type=Path, nargs="+", metavar="PATH", help="a file, or a directory with its subdirectories")
    add_option("--watch", action="store_true", help="keep running, and store files as they are finished")
    add_option("--timeout-s", type=float, default=30, help="without --watch, for a writer or for space [%(default)s]")
    add_option("--settling-time-s", type=float, default=2, help="a file must be unchanged this long [%(default)s]")
    add_option("--max-payload-bytes", type=int, default=64 << 20, help="split larger files [%(default)s]")
    add_option("--state-directory", type=Path, default=state_directory, help="for the ledger of puts [%(default)s]")
    add_option = parser.add_argument_group("for what neither a file nor its sidecar FILE.json states").add_argument
    add_option("--captured-at", metavar="TIME", help="such as 2027-07-01T12:00:00Z")
    add_option("--time-zone", help="of times without one, such as UTC or America/Anchorage")
    add_option("--crs", help="the coordinate system of clouds and rasters, such as EPSG:32606")
    add_option("--height-unit", choices=list(METRES_PER_UNIT), help="of clouds and rasters")
    add_option("--is-elevation", choices=["true", "false"], help="of every raster with one unlabelled band")
    add_option("--lat", help="in degrees")
    add_option("--lon", help="in degrees")
    add_option("--radius-m", help="of the observed ground around a position or a track")
    add_option("--position-topic", help="the topic of the robot's fixes in MCAP files")
    add_option("--kind", help="[by the format]")
    add_option("--importance", help="above 0 and at most 1 [1]")
    add_connection_options(parser)
    options = parser.parse_args()
    try:
        options.fields = Fields.model_validate({it: vars(options).get(it) for it in Fields.model_fields})
    except ValidationError as error:
        parser.error(describe_validation_error(error))
    for name in ("timeout_s", "settling_time_s", "max_payload_bytes"):
        if not 0 <= vars(options)[name] < math.inf:
            parser.error(f"{name} {vars(options)[name]} is not a number from 0")
    if missing_path := next((path for path in options.paths if not path.exists()), None):
        parser.error(f"{missing_path} does not exist")
    return options


def ingest_once(options: argparse.Namespace, client: Client) -> bool:
    """Return whether every file is stored."""
    ingester = Ingester(options, client, client.get_status())
    ingester.run_pass()
    ingester.progressed_at_s = time.monotonic()
    while ingester.is_waiting() and time.monotonic() - ingester.progressed_at_s < options.timeout_s:
        time.sleep(POLL_PERIOD_S / 4)
        ingester.run_pass()
    for path, state in ingester.states.items():
        if isinstance(state.error, PostponedError):
            print_message(f"error: {path}: {state.error}. Run the command again later, or pass --watch")
    file_count, stored_count = len(ingester.states), sum(state.is_stored for state in ingester.states.values())
    print_message(f"{stored_count} of {file_count} files are stored, {ingester.repeat_count} of them already before.")
    if not file_count:
        print_message(f"warning: no file ends in {' '.join(READERS)}, or has a sidecar FILE.json")
    return stored_count == file_count and not ingester.listing_errors


def watch_files(options: argparse.Namespace, client: Client) -> None:
    """Outlasts a node that is stopped or failing, but not a refused token."""
    ingester, last_problem = None, None
    while True:
        listing_s = 0.0
        try:
            ingester = ingester or Ingester(options, client, client.get_status())
            listing_s, last_problem = ingester.run_pass(), None
        except (CairnError, sqlite3.OperationalError) as error:
            if isinstance(error, ApiError) and error.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
                raise
            if last_problem is not type(error):
                print_message(f"warning: {error}; retrying")
            last_problem = type(error)
        time.sleep(max(POLL_PERIOD_S, listing_s / MAX_SCAN_SHARE))


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    # The libraries warn of what the messages here already say, or of what does not matter.
    warnings.simplefilter("ignore")
    logging.disable()
    try:
        with create_client(options, "write", RETRY_TIMEOUT_S) as client, rasterio.Env(GDAL_CACHEMAX=GDAL_CACHE_BYTES):
            if options.watch:
                watch_files(options, client)
            elif not ingest_once(options, client):
                sys.exit(1)
    except sqlite3.Error as error:
        sys.exit(f"error: the ledger in {options.state_directory} failed: {error}. If it is damaged, delete it.")
    except (CairnError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
