"""A small fleet of real processes whose links are always open, and the observations that it archives."""

import csv
import fcntl
import itertools
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from cairn_client import Client

REPOSITORY = Path(__file__).parent.parent
CAIRN = str(Path(os.environ.get("CAIRN_EXECUTABLE", REPOSITORY / "target/debug/cairn")).resolve())
TIMEOUT_S = 90
CORES_PER_FLEET = 3
MAX_FLEET_COUNT = max(len(os.sched_getaffinity(0)) // CORES_PER_FLEET, 1)
START = datetime(2027, 7, 1, tzinfo=UTC)
MARKUP = "<img src=x onerror=alert(1)>"
FORMULA_ROBOT = f"=1+1 {MARKUP}"
FORMULA_KIND = "@SUM(1,2) <b>ü"
MARKUP_AREA = f'"></title>{MARKUP}'
KINDS = ["thaw_hole", "passability_note", FORMULA_KIND]
ROBOTS = ["rover", FORMULA_ROBOT]
# These have no contacts, so what a test puts on them never changes the archive.
OFFLINE_ROBOTS = {"offline": 10**9, "small": 12 * 10**6}


@dataclass(frozen=True)
class Endpoint:
    url: str
    token: str

    def create_client(self) -> Client:
        return Client(self.url, self.token)

    def get_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.token}"}

    def run_command(self, *arguments: str | Path, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Run a program with this node's address and token in its environment."""
        header = f"Authorization: Bearer {self.token}"
        environment = os.environ | {"CAIRN_URL": self.url, "CAIRN_TOKEN": self.token, "GDAL_HTTP_HEADERS": header}
        result = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 0 or not check, result.stderr
        return result


@dataclass(frozen=True)
class Capture:
    """What a test put, as the reference for what it reads back."""

    id: str
    source: str
    payload: bytes
    kind: str
    lat: float
    lon: float
    captured_at: datetime
    properties: dict[str, Any]


def put_capture(client: Client, source: str, index: int) -> Capture:
    """Put observation `index` of 30. They run north through the area "alder", one a minute."""
    fields: dict[str, Any] = {
        "payload": f"<script>alert({index})</script>".encode() * 100,
        "kind": KINDS[index % 3],
        "lat": round(68.502 + 0.0005 * index, 4),
        "lon": -149.98,
        "captured_at": START - timedelta(minutes=30 - index),
        "properties": {"index": index, "note": f'=HYPERLINK("x"),\n{MARKUP}'},
    }
    return Capture(client.put_observation(**fields, media_type="text/html", radius_m=80).id, source, **fields)


def build_box(west: float, south: float, east: float, north: float) -> dict[str, Any]:
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    return {"type": "Polygon", "coordinates": [ring]}


def write_scenario(directory: Path) -> None:
    def write_csv(name: str, header: str, rows: list[tuple[object, ...]]) -> None:
        with (directory / name).open("w", newline="") as file:
            csv.writer(file).writerows([header.split(","), *rows])

    settings = f'name = "tests"\nstart = "{START.isoformat()}"\nduration_s = 7200\nwarmup_s = 0\ncell_resolution = 10\n'
    kinds = [f'[kinds."{kind}"]\nweight = 1.0\nhalf_life_s = 86400\n' for kind in KINDS]
    (directory / "scenario.toml").write_text(settings + "".join(kinds))
    roles = dict.fromkeys(ROBOTS, "robot") | {"relay": "satellite", "north": "station", "south": "station"}
    nodes: list[tuple[object, ...]] = [(name, role, 10**9) for name, role in roles.items()]
    nodes += [(name, "robot", storage_bytes) for name, storage_bytes in OFFLINE_ROBOTS.items()]
    write_csv("nodes.csv", "node,role,storage_bytes", nodes)
    pairs = [("north", "south"), *(("relay", peer) for peer in ["north", *ROBOTS])]
    write_csv(
        "contacts.csv",
        "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss",
        [(0, 7200, *pair, 10**7, 10**7, "full", 1, 0) for pair in pairs],
    )
    write_csv("observations.csv", "time_s,robot,kind,lat,lon,radius_m,importance,size_bytes", [])
    write_csv("visits.csv", "robot,area,declared_s,expected_s,entry_s", [])
    features: list[dict[str, Any]] = [
        {"type": "Feature", "properties": {"name": name}, "geometry": build_box(west, 68.5, west + 0.04, 68.52)}
        for name, west in [("alder", -150.0), (MARKUP_AREA, -149.94)]
    ]
    # Shapefiles have clockwise outer rings.
    features[0]["geometry"]["coordinates"][0].reverse()
    (directory / "areas.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))


@contextmanager
def start_cairn(*arguments: str | Path) -> Iterator[Iterator[str]]:
    """Yield the lines of a command's standard output, and stop it with SIGTERM afterwards."""
    with subprocess.Popen([CAIRN, *arguments], stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        try:
            yield process.stdout
        finally:
            process.terminate()
            process.wait(TIMEOUT_S)


def wait_until(is_met: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_met():
        assert time.monotonic() < deadline, f"the condition was not met within {TIMEOUT_S} s"
        time.sleep(0.1)


@contextmanager
def reserve_cores() -> Iterator[None]:
    """Hold one of the MAX_FLEET_COUNT file locks that all test processes of this checkout share."""
    directory = REPOSITORY / "target/test-cores"
    directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        locks = [stack.enter_context((directory / str(index)).open("w")) for index in range(MAX_FLEET_COUNT)]
        # Only the holder of `queue` polls, so a thread that releases a lock cannot take it again ahead of that one.
        with (directory / "queue").open("w") as queue:
            fcntl.flock(queue, fcntl.LOCK_EX)
            for lock in itertools.cycle(locks):
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
                except BlockingIOError:
                    time.sleep(0.01)
        yield
