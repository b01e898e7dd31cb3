"""Measures a robot's upload over the loopback interface, without the link emulator.

    python tests/measure_direct_upload.py target/release/cairn [--receiver satellite] [--rate-gbps 10]

The robot takes its puts while the receiver is stopped. The time runs from the receiver's first observation to its last.
Both nodes keep their data in $TMPDIR. It needs only the standard library.
"""

import argparse
import ipaddress
import json
import os
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from datetime import UTC, datetime
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

TIMEOUT_S = 120
# No other process uses this loopback address.
NODE_IP = ipaddress.IPv4Address(127 << 24 | 3 << 22 | os.getpid())


@dataclass
class Node:
    pid: int
    connection: HTTPConnection
    token: str

    def send_request(self, method: str, path: str, body: bytes | None = None) -> dict[str, Any]:
        self.connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
        response = self.connection.getresponse()
        content = response.read()
        assert response.status < 300, f"{method} {path} returned {response.status}: {content!r}"
        return dict(json.loads(content))

    def wait_for_observations(self, min_count: int) -> tuple[float, int]:
        """Return the time at which the node held at least `min_count` observations, and their number."""
        deadline = time.monotonic() + TIMEOUT_S
        while (count := self.send_request("GET", "/v1/status")["observation_count"]) < min_count:
            assert time.monotonic() < deadline, f"only {count} of {min_count} observations arrived"
            time.sleep(0.02)
        return time.monotonic(), count

    def read_cpu_s(self) -> float:
        return sum(map(int, Path(f"/proc/{self.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def read_peak_megabytes(self) -> float:
        return int(Path(f"/proc/{self.pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024e-6


@contextmanager
def start_node(executable: Path, bundle: Path) -> Iterator[Node]:
    tokens = tomllib.loads((bundle / "node.toml").read_text())["api"]["tokens"]
    token = next(token["secret"] for token in tokens if token["scope"] == "admin")
    environment = {"CAIRN_LOG": "warn", **os.environ}
    with subprocess.Popen([executable, "node", bundle], stdout=subprocess.PIPE, env=environment) as process:
        assert process.stdout
        try:
            address = json.loads(process.stdout.readline())["api_url"].removeprefix("http://")
            yield Node(process.pid, HTTPConnection(address), token)
        finally:
            process.terminate()


def create_fleet(executable: Path, directory: Path, role: str, rate_bps: int) -> None:
    """Enrol `robot` and `receiver`. A `rate_bps` of 0 leaves their link out of the plan."""
    rows = ["node,role,storage_bytes,address,api_listen"]
    for index, (name, node_role) in enumerate([("robot", "robot"), ("receiver", role), ("other", "station")]):
        rows.append(f"{name},{node_role},{20 * 10**9},{NODE_IP}:{21011 + index},{NODE_IP}:{21021 + index}")
    (directory / "nodes.csv").write_text("\n".join(rows))
    (directory / "contacts.csv").write_text(
        f"start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,delay_ms\n0,3600,robot,receiver,{rate_bps},{rate_bps},0.1"
    )
    commands = [["fleet", "init"], ["fleet", "add", "--from", "nodes.csv"]]
    if rate_bps:
        commands.append(["plan", "publish", "contacts.csv", "--offline", "--force", "--start", format_time()])
    for command in commands:
        subprocess.run([executable, *command], cwd=directory, check=True, capture_output=True)


def format_time() -> str:
    return datetime.now(UTC).strftime("%FT%TZ")


def measure_upload() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=lambda path: Path(path).resolve())
    parser.add_argument("--receiver", choices=["station", "satellite"], default="station")
    parser.add_argument("--rate-gbps", type=float, default=10, help="the published rate; 0 for a link in no plan")
    parser.add_argument("--payload-bytes", type=int, default=10**6)
    parser.add_argument("--payload-count", type=int, default=1500)
    arguments = parser.parse_args()
    executable, payload_count = arguments.executable, arguments.payload_count
    with tempfile.TemporaryDirectory() as directory:
        create_fleet(executable, Path(directory), arguments.receiver, int(arguments.rate_gbps * 1e9))
        bundles, payload = Path(directory) / "fleet/bundles", os.urandom(arguments.payload_bytes)
        with start_node(executable, bundles / "robot") as robot:
            for index in range(payload_count):
                query = f"kind=terrain_scan&lat={68 + index * 1e-5}&lon=-150&captured_at={format_time()}"
                robot.send_request("POST", f"/v1/observations?{query}", payload)
            robot_cpu_s = robot.read_cpu_s()
            with start_node(executable, bundles / "receiver") as receiver:
                started_at, first_count = receiver.wait_for_observations(1)
                finished_at, _ = receiver.wait_for_observations(payload_count)
                rate_gbps = (payload_count - first_count) * len(payload) * 8e-9 / (finished_at - started_at)
                print(
                    f"{rate_gbps:.2f} Gbit/s; robot {robot.read_cpu_s() - robot_cpu_s:.2f} CPU s, "
                    f"{robot.read_peak_megabytes():.0f} MB; {arguments.receiver} {receiver.read_cpu_s():.2f} CPU s, "
                    f"{receiver.read_peak_megabytes():.0f} MB"
                )


if __name__ == "__main__":
    measure_upload()
