"""Writes the fixture of one release: `generate.py BINARY OUTPUT_DIRECTORY`.

It runs five nodes of that release on loopback, and leaves the operator's directory and every bundle, with receipts,
intents, custody, cache and a partial payload for each role. The station "south" has its payloads in an archive,
in uploaded and in adopted packs. `expected.json` has each node's answers after a restart.
"""

import datetime
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROLES = {"robot": "robot", "other": "robot", "satellite": "satellite", "north": "station", "south": "station"}
LINK_PORTS = {"satellite": 24811, "north": 24812, "south": 24813}
CONTACTS = [("robot", "satellite"), ("other", "satellite"), ("satellite", "north"), ("north", "south")]
# A large payload takes 5 s at this rate, so that a stop of its sender leaves a partial one.
RATE_BPS = 400_000
LARGE_PAYLOAD_BYTES = 250_000
VALLEY = {
    "type": "Polygon",
    "coordinates": [[[-150.1, 68], [-149.9, 68], [-149.9, 68.1], [-150.1, 68.1], [-150.1, 68]]],
}


def format_now(offset_s: float = 0) -> str:
    return datetime.datetime.fromtimestamp(time.time() + offset_s, datetime.UTC).isoformat(timespec="milliseconds")


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the fleet did not reach the expected state within 120 s")
        time.sleep(0.05)


class Node:
    def __init__(self, binary: Path, bundle: Path) -> None:
        self.command = [str(binary), "node", str(bundle), "--exit-on-stdin-close"]
        self.bundle = bundle
        config_path = bundle / "node.toml"
        config = config_path.read_text().replace("127.0.0.1:7700", "127.0.0.1:0").replace("0.0.0.0:", "127.0.0.1:")
        config_path.write_text(config)
        self.token = tomllib.loads(config)["api"]["tokens"][-1]["secret"]
        self.start_process()

    def start_process(self) -> None:
        self.process = subprocess.Popen(self.command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.process.stdout
        self.url = json.loads(self.process.stdout.readline())["api_url"]

    def stop_process(self, signal_number: int) -> None:
        self.process.send_signal(signal_number)
        self.process.wait()

    def send_request(self, method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/octet-stream"}
        with urllib.request.urlopen(urllib.request.Request(self.url + path, body, headers, method=method)) as response:
            return dict(json.load(response))

    def get_status(self) -> dict[str, Any]:
        return self.send_request("GET", "/v1/status")

    def put_observation(self, kind: str, lat: float, size_bytes: int, **fields: str) -> str:
        parameters = {"kind": kind, "lat": lat, "lon": -150, "radius_m": 300, "captured_at": format_now()}
        payload = (f"{kind} at {lat}\n".encode() * size_bytes)[:size_bytes]
        path = "/v1/observations?" + urllib.parse.urlencode(parameters | fields)
        return str(self.send_request("POST", path, payload)["id"])

    def describe_state(self) -> dict[str, Any]:
        features = self.send_request("GET", "/v1/observations?partial=true")["features"]
        return {
            "observations": [self.send_request("GET", f"/v1/observations/{feature['id']}") for feature in features],
            "storage": self.get_status()["storage"],
            "backlog_count": self.get_status()["backlog"]["count"],
            "intents": self.send_request("GET", "/v1/intents")["intents"],
        }


def create_fleet(binary: Path, directory: Path) -> None:
    addresses = {name: f"127.0.0.1:{port}" for name, port in LINK_PORTS.items()}
    node_rows = [f"{name},{role},8000000,{addresses.get(name, '')}\n" for name, role in ROLES.items()]
    contact_rows = [f"0,3000,{a},{b},{RATE_BPS},{RATE_BPS},full,5,0\n" for a, b in CONTACTS]
    contact_header = "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss\n"
    area = {"type": "Feature", "properties": {"name": "valley"}, "geometry": VALLEY}
    (directory / "nodes.csv").write_text("node,role,storage_bytes,address\n" + "".join(node_rows))
    (directory / "contacts.csv").write_text(contact_header + "".join(contact_rows))
    (directory / "areas.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": [area]}))
    for arguments in (
        ["fleet", "init", "--areas", "areas.geojson"],
        ["fleet", "add", "--from", "nodes.csv"],
        ["plan", "publish", "contacts.csv", "--start", format_now(), "--offline"],
    ):
        subprocess.run([binary, *arguments], cwd=directory, check=True)
    shutil.copy(directory / "fleet/bundles/south/manifest.records", directory / "first-manifest.records")
    (directory / "fleet/bundles/south/archive").mkdir()
    with (directory / "fleet/bundles/south/node.toml").open("a") as config:
        config.write('\n[archive]\nlocation = "archive"\nlocal_share = 0.0\npack_delay_s = 1\n')


def interrupt_transfer(sender: Node, receiver: Node) -> None:
    """Stops the sender once the receiver has written the first chunk of a large payload."""
    segment = receiver.bundle / "data/segments/00000000"
    initial_bytes = segment.stat().st_size
    wait_until(lambda: segment.stat().st_size > initial_bytes + 65_536)
    sender.stop_process(signal.SIGTERM)
    wait_until(lambda: sender.bundle.name not in receiver.get_status()["open_links"])
    time.sleep(1)


def describe_restarted_node(binary: Path, bundle: Path) -> dict[str, Any]:
    """Returns what the release answers on a copy of `bundle`, without any link."""
    with tempfile.TemporaryDirectory() as directory:
        node = Node(binary, shutil.copytree(bundle, Path(directory) / bundle.name))
        state = node.describe_state()
        node.stop_process(signal.SIGTERM)
        return state


def write_fixture(binary: Path, directory: Path) -> None:
    directory.mkdir(parents=True)
    create_fleet(binary, directory)
    nodes = {name: Node(binary, directory / "fleet/bundles" / name) for name in ROLES}
    robot, other, satellite, north, south = nodes.values()

    intent = {"area": "valley", "expected_at": format_now(), "expires_at": "2100-01-01T00:00:00Z"}
    robot.send_request("PUT", "/v1/intents/next-leg", json.dumps(intent).encode())
    for index, kind in enumerate(["thaw_hole", "terrain_scan", "passability_note"]):
        last_id = robot.put_observation(kind, 68.01 + index / 100, 3000)
        other.put_observation(kind, 68.05 + index / 100, 70_000 if index == 1 else 900)
    wait_until(lambda: all(node.get_status()["backlog"]["count"] == 0 for node in (robot, other)))
    wait_until(lambda: robot.get_status()["observation_count"] == 6)
    wait_until(lambda: south.get_status()["archive"]["packed_count"] == 6)
    south.stop_process(signal.SIGTERM)
    subprocess.run([binary, "repair", south.bundle, "--rebuild-index"], check=True)
    south.start_process()

    robot.put_observation("passability_note", 68.03, 500, supersedes=last_id)
    # Relays stamp this capture in the future, which hides it from the retraction below.
    robot.put_observation("unknown_kind", 68.035, 500, captured_at=format_now(3600))
    wait_until(lambda: south.get_status()["archive"]["packed_count"] == 8)
    wait_until(lambda: robot.get_status()["backlog"]["count"] == 0)
    for arguments in (
        ["retract", "--source", "robot", "--since", format_now(1800), "--until", format_now(7200)],
        ["publish", "--url", south.url, "--token", south.token],
    ):
        subprocess.run([binary, "fleet", *arguments], cwd=directory, check=True)

    north.stop_process(signal.SIGTERM)
    south.stop_process(signal.SIGTERM)
    other.put_observation("thaw_hole", 68.08, LARGE_PAYLOAD_BYTES)
    wait_until(lambda: satellite.get_status()["backlog"]["bytes"] >= LARGE_PAYLOAD_BYTES)
    interrupt_transfer(satellite, robot)
    robot.put_observation("thaw_hole", 68.04, 2000)
    robot.put_observation("unknown_kind", 68.045, 100_000)
    robot.stop_process(signal.SIGKILL)

    other.stop_process(signal.SIGTERM)
    north.start_process()
    satellite.start_process()
    interrupt_transfer(satellite, north)
    north.stop_process(signal.SIGKILL)

    satellite.start_process()
    other.start_process()
    other.put_observation("terrain_scan", 68.09, LARGE_PAYLOAD_BYTES)
    interrupt_transfer(other, satellite)
    satellite.stop_process(signal.SIGTERM)
    expected = {name: describe_restarted_node(binary, node.bundle) for name, node in nodes.items()}
    (directory / "expected.json").write_text(json.dumps(expected, indent=1, sort_keys=True) + "\n")


if __name__ == "__main__":
    write_fixture(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
