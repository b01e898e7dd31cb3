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
from http import HTTPStatus
from pathlib import Path

import rasterio
from pydantic import ValidationError

from ..client import Client
from ..connection import add_connection_options, create_client
from ..errors import ApiError, CairnError
from .discovery import LISTING_TIMEOUT_S
from .errors import CopyConflictError, PostponedError
from .fields import Fields, describe_validation_error
from .formats import READERS
from .ingester import Ingester, print_message
from .supervisor import Supervisor
from .units import METRES_PER_UNIT

RETRY_TIMEOUT_S = 30
POLL_PERIOD_S = 1.0
# A watch spends at most this share of its time on listing files that have not changed.
MAX_SCAN_SHARE = 0.05
# After this, a watch lists the files again, so that new ones do not wait for a long backlog.
MIN_PASS_TIMEOUT_S = 5.0
GDAL_CACHE_BYTES = 128 << 20


def parse_options(supervisor: Supervisor) -> argparse.Namespace:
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
    # Only the first child checks this. The listing reports any other error, which may pass.
    for path in () if supervisor.failures else options.paths:
        with supervisor.track_task(str(path), LISTING_TIMEOUT_S), contextlib.suppress(OSError):
            try:
                path.stat()
            except FileNotFoundError:
                parser.error(f"{path} does not exist")
    return options


def ingest_once(options: argparse.Namespace, client: Client, supervisor: Supervisor) -> bool:
    """Return whether every file is stored."""
    ingester = Ingester(options, client, supervisor)
    ingester.run_pass()
    ingester.progressed_at_s = time.monotonic()
    while True:
        if not ingester.has_pending_files():
            waited_s = time.monotonic() - ingester.progressed_at_s
            if not ingester.is_waiting() or waited_s >= options.timeout_s + options.settling_time_s:
                break
            time.sleep(POLL_PERIOD_S / 4)
        ingester.run_pass()
    for path, state in ingester.states.items():
        if isinstance(state.error, PostponedError):
            print_message(f"error: {path}: {state.error}. Run the command again later, or pass --watch")
        elif isinstance(state.error, CopyConflictError):
            print_message(f"error: {path}: {state.error}")
    stored_states = [state for state in ingester.states.values() if state.is_stored]
    file_count = len(ingester.states) + len(ingester.listing.errors)
    repeat_count, skipped_count = sum(not it.has_put for it in stored_states), len(ingester.listing.skipped_paths)
    skipped_text = f" {skipped_count} other files are skipped." if skipped_count else ""
    print_message(
        f"{len(stored_states)} of {file_count} files are stored, {repeat_count} of them already before.{skipped_text}"
    )
    if not file_count:
        print_message(f"warning: no file ends in {' '.join(READERS)}, or has a sidecar FILE.json")
    return len(stored_states) == file_count


def watch_files(options: argparse.Namespace, client: Client, supervisor: Supervisor) -> None:
    """Outlasts a node that is stopped or failing, but not a refused token."""
    ingester, last_problem, period_s = None, None, POLL_PERIOD_S
    while True:
        try:
            ingester = ingester or Ingester(options, client, supervisor)
            listing_s, last_problem = ingester.run_pass(max(period_s, MIN_PASS_TIMEOUT_S)), None
            period_s = max(POLL_PERIOD_S, listing_s / MAX_SCAN_SHARE)
            if ingester.is_pass_unfinished:
                continue
        except (CairnError, sqlite3.OperationalError) as error:
            if isinstance(error, ApiError) and error.status in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
                raise
            if last_problem is not type(error):
                print_message(f"warning: {error}; retrying")
            last_problem = type(error)
        time.sleep(period_s)


def main() -> None:
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    supervisor = Supervisor()
    supervisor.start_child()
    options = parse_options(supervisor)
    # The libraries warn of what the messages here already say, or of what does not matter.
    warnings.simplefilter("ignore")
    logging.disable()
    try:
        with create_client(options, "write", RETRY_TIMEOUT_S) as client, rasterio.Env(GDAL_CACHEMAX=GDAL_CACHE_BYTES):
            if options.watch:
                watch_files(options, client, supervisor)
            elif not ingest_once(options, client, supervisor):
                sys.exit(1)
    except sqlite3.Error as error:
        sys.exit(f"error: the ledger in {options.state_directory} failed: {error}. If it is damaged, delete it.")
    except (CairnError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
