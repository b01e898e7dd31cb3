"""Write the map of an area or a route, from what a node has on board."""

import argparse
import json
import signal
import sys
from pathlib import Path
from typing import Any

import numpy as np

from ..connection import add_connection_options, create_client
from ..errors import CairnError
from ..models import Route
from .costmap import DEFAULT_MAX_SLOPE_DEG, LETHAL_COST, UNKNOWN_COST, CostMap, UnverifiedError, build_map
from .frame import MapFrame
from .hazards import DEFAULT_HAZARD_KINDS, DEFAULT_HAZARD_MARGIN_M
from .map_files import mark_map_unverified, write_map_files, write_picture

RETRY_TIMEOUT_S = 4


def read_geojson(path: str) -> dict[str, Any]:
    try:
        return dict(json.loads(Path(path).read_bytes()))
    except (OSError, TypeError, ValueError) as error:
        raise argparse.ArgumentTypeError(f"cannot read GeoJSON from {path}: {error}") from error


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("cairn-map", description=__doc__)
    ground = parser.add_mutually_exclusive_group(required=True)
    ground.add_argument("--area", help="the name of one of the fleet's areas")
    ground.add_argument("--geometry", type=read_geojson, metavar="FILE", help="a GeoJSON Polygon or MultiPolygon")
    ground.add_argument("--route", type=read_geojson, metavar="FILE", help="a GeoJSON LineString")
    add_option = parser.add_argument
    add_option("--buffer-m", type=float, default=50, help="the distance on each side of --route [%(default)s]")
    add_option("--output", type=Path, required=True, metavar="NAME", help="write NAME.tif, NAME.pgm and NAME.yaml")
    add_option("--picture", type=Path, metavar="FILE", help="also write a PNG file for people")
    add_option("--max-age-s", type=float, required=True, help="fail if the news of hazards is older")
    add_option("--min-history-s", type=float, help="accept hazards that are complete only this far back")
    add_option("--allow-unverified", action="store_true", help="write the map even if hazards may be missing")
    add_option("--max-slope-deg", type=float, default=DEFAULT_MAX_SLOPE_DEG, help="the steepest passable [%(default)s]")
    add_option("--hazard-kind", action="append", metavar="KIND", help=f"repeatable [{DEFAULT_HAZARD_KINDS[0]}]")
    add_option("--hazard-margin-m", type=float, default=DEFAULT_HAZARD_MARGIN_M, help="around each [%(default)s]")
    add_option("--resolution-m", type=float, default=1.0, help="the side of a cell [%(default)s]")
    add_option("--datum", type=float, nargs=3, metavar=("LAT", "LON", "YAW_RAD"), help="of the robot's map frame")
    add_connection_options(parser)
    options = parser.parse_args()
    if options.datum and not (np.abs(options.datum) <= [90, 180, 2 * np.pi]).all():
        parser.error(f"--datum {options.datum} is not a latitude, a longitude and an angle in radians")
    return options


def fetch_map(options: argparse.Namespace) -> CostMap:
    with create_client(options, "read", RETRY_TIMEOUT_S) as client:
        return build_map(
            client,
            options.area,
            geometry=options.geometry,
            route=None if options.route is None else Route(geometry=options.route, buffer_m=options.buffer_m),
            max_age_s=options.max_age_s,
            min_history_s=options.min_history_s,
            allow_unverified=options.allow_unverified,
            max_slope_deg=options.max_slope_deg,
            hazard_kinds=options.hazard_kind or DEFAULT_HAZARD_KINDS,
            hazard_margin_m=options.hazard_margin_m,
            resolution_m=options.resolution_m,
            frame=options.datum and MapFrame(*options.datum),
        )


def mark_earlier_map() -> None:
    """Mark the files of --output as unverified. The other options may be invalid."""
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--output", type=Path, nargs="?")
    if (output := parser.parse_known_args()[0].output) and output.name:
        for path in mark_map_unverified(output):
            print(f"warning: {path} has an earlier map, which is no longer verified", file=sys.stderr)


def handle_termination(signal_number: int, _: object) -> None:
    """An exception would wait for the threads that fetch tiles, during which a service manager may send SIGKILL."""
    try:
        mark_earlier_map()
    finally:
        signal.signal(signal_number, signal.SIG_DFL)
        signal.raise_signal(signal_number)


def write_map() -> None:
    for signal_number in signal.SIGTERM, signal.SIGHUP:
        if signal.getsignal(signal_number) == signal.SIG_DFL:
            signal.signal(signal_number, handle_termination)
    try:
        options = parse_options()
        cost_map = fetch_map(options)
        paths = write_map_files(cost_map, options.output)
    except BaseException as error:
        # --help exits with 0.
        if not isinstance(error, SystemExit) or error.code:
            mark_earlier_map()
        raise
    if not cost_map.check:
        print(f"warning: hazards may be missing: {cost_map.check}", file=sys.stderr)
    for observation_id, cause in cost_map.skipped_tiles.items():
        print(f"warning: tile {observation_id} is not drawn: {cause!r}", file=sys.stderr)
    if options.picture:
        write_picture(cost_map, options.picture)
        paths.append(options.picture)
    unknown_share, lethal_share = map(cost_map.compute_share, (UNKNOWN_COST, LETHAL_COST))
    print(
        f"Wrote {', '.join(map(str, paths))}: {cost_map.extent.column_count} by {cost_map.extent.row_count} cells. "
        f"{unknown_share:.1%} of the ground is unknown, and {lethal_share:.1%} is impassable."
    )


def main() -> None:
    try:
        write_map()
    except UnverifiedError as error:
        sys.exit(
            f"error: hazards may be missing, so no map was written: {error}. "
            "Declare an intent and wait for a pass, or pass --allow-unverified."
        )
    except (CairnError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
