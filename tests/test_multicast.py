"""A satellite multicasts to robots that were enrolled by hand, each in a network namespace of its own on one bridge.

With CAIRN_PREVIOUS_EXECUTABLE, the robot "metered" runs that release, in place of having a download budget.
"""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pytest

from support import CAIRN, wait_until

MEMBERS = ["rover-1", "rover-2", "rover-3", "rover-4"]
RECEIVERS = [*MEMBERS, "deaf", "metered"]
NODES = ["relay", "scout", *RECEIVERS]
HOSTS = [*NODES, "stranger"]
PAYLOAD_BYTES = 100_000
PAYLOAD_COUNT = 12
PREVIOUS_EXECUTABLE = os.environ.get("CAIRN_PREVIOUS_EXECUTABLE")


@dataclass(frozen=True)
class Addressing:
    prefix: str
    prefix_length: int
    group_ip: str
    is_configured: bool = False

    def get_address(self, host: str) -> str:
        return f"{self.prefix}{HOSTS.index(host) + 1}"


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def get_namespace(host: str) -> str:
    return f"cairn-multicast-{os.getpid()}-{host}"


def build_prefix(host: str) -> list[str]:
    return ["ip", "netns", "exec", get_namespace(host)]


def run_ip(host: str, arguments: str) -> str:
    return run_command("ip", "-n", get_namespace(host), *arguments.split())


@pytest.fixture
def network(addressing: Addressing) -> Iterator[None]:
    """Joins all hosts by a bridge that passes no multicast or broadcast to the robot "deaf"."""
    with ExitStack() as stack:
        for host in ["switch", *HOSTS]:
            if subprocess.run(["ip", "netns", "add", get_namespace(host)]).returncode != 0:
                pytest.skip("this user cannot create network namespaces")
            stack.callback(run_command, "ip", "netns", "delete", get_namespace(host))
            run_ip(host, "link set lo up")
        run_ip("switch", "link add beam up type bridge mcast_snooping 0")
        for host in HOSTS:
            run_ip("switch", f"link add {host} up master beam type veth peer name radio netns {get_namespace(host)}")
            flags = "nodad" if ":" in addressing.prefix else "broadcast +"
            run_ip(host, f"address add {addressing.get_address(host)}/{addressing.prefix_length} {flags} dev radio")
            run_ip(host, "link set radio up")
        run_ip("switch", "link set deaf type bridge_slave mcast_flood off bcast_flood off")
        yield


def create_fleet(directory: Path, addressing: Addressing) -> None:
    fleet, ip = ["--fleet", directory / "fleet"], addressing.get_address("relay")
    run_command(CAIRN, "fleet", "init", *fleet)
    address = f"[{ip}]:7701" if ":" in ip else f"{ip}:7701"
    rows = [
        f"{node},satellite,100000000,{address}" if node == "relay" else f"{node},robot,100000000," for node in NODES
    ]
    (directory / "nodes.csv").write_text("\n".join(["node,role,storage_bytes,address", *rows]))
    run_command(CAIRN, "fleet", "add", "--from", directory / "nodes.csv", *fleet)
    rows = [f"0,3600,{robot},relay,20000000,8000000" for robot in NODES[1:]]
    (directory / "contacts.csv").write_text("\n".join(["start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps", *rows]))
    (directory / "beams.csv").write_text("satellite,down_bps,is_multicast\nrelay,8000000,true")
    options = ["--beams", directory / "beams.csv", "--start", datetime.now(UTC).isoformat(), "--offline"]
    run_command(CAIRN, "plan", "publish", directory / "contacts.csv", *options, *fleet)
    for node in NODES:
        path = directory / "fleet/bundles" / node / "node.toml"
        text = 'event_log = "events.jsonl"\n' + path.read_text()
        if node == "metered" and not PREVIOUS_EXECUTABLE:
            text = "download_bytes_per_day = 1000000000\n" + text
        if node == "relay" and addressing.is_configured:
            text = text.replace("[link]", f'[link]\nmulticast_address = "{addressing.group_ip}:7698"')
        path.write_text(text)


def start_node(stack: ExitStack, bundle: Path) -> None:
    executable = PREVIOUS_EXECUTABLE if bundle.name == "metered" and PREVIOUS_EXECUTABLE else CAIRN
    command = [*build_prefix(bundle.name), executable, "node", str(bundle), "--exit-on-stdin-close"]
    log = stack.enter_context((bundle / "node.log").open("w"))
    process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log))
    assert process.stdout
    assert process.stdout.readline()


def run_client(bundle: Path, *arguments: str | Path) -> str:
    return run_command(*build_prefix(bundle.name), CAIRN, *arguments, "--config", bundle)


def list_events(bundle: Path, name: str) -> list[dict[str, Any]]:
    lines = (bundle / "events.jsonl").read_text().splitlines(keepends=True)
    return [event for event in (json.loads(line) for line in lines if line.endswith("}\n")) if event["event"] == name]


def count_stored_bytes(bundle: Path, *, is_multicast: bool) -> int:
    events = [event for event in list_events(bundle, "range_stored") if ("transmission" in event) == is_multicast]
    return sum(event["range"]["end"] - event["range"]["start"] for event in events)


@pytest.mark.usefixtures("network")
@pytest.mark.parametrize(
    "addressing",
    [
        Addressing("192.0.2.", 24, "239.193.0.0"),
        Addressing("2001:db8::", 64, "ff18::ca11:0"),
        Addressing("192.0.2.", 24, "192.0.2.255", is_configured=True),
    ],
    ids=["ipv4", "ipv6", "broadcast"],
)
def test_members_share_downloads_despite_a_stranger_and_others_get_unicast(
    addressing: Addressing, tmp_path: Path
) -> None:
    create_fleet(tmp_path, addressing)
    bundles = tmp_path / "fleet/bundles"
    ring = [[19.9, 67.98], [20.1, 67.98], [20.1, 68.02], [19.9, 68.02], [19.9, 67.98]]
    (tmp_path / "area.json").write_text(json.dumps({"type": "Polygon", "coordinates": [ring]}))
    area = ["--geometry", tmp_path / "area.json"]

    def has_logged(robot: str, text: str) -> bool:
        return text in (bundles / robot / "node.log").read_text()

    def put_payload(index: int) -> str:
        (path := tmp_path / f"hole-{index}").write_bytes(os.urandom(PAYLOAD_BYTES))
        position = ["--lat", "68", "--lon", f"{19.92 + index / 100}"]
        return run_client(bundles / "scout", "put", path, "--kind", "thaw_hole", *position).strip()

    def declare_intent(robot: str) -> None:
        run_client(bundles / robot, "intent", "set", "next", "--expected-at", datetime.now(UTC).isoformat(), *area)

    def list_ids(robot: str) -> set[str]:
        return {item["id"] for item in json.loads(run_client(bundles / robot, "query", "--json", *area))["features"]}

    with ExitStack() as stack, ThreadPoolExecutor(len(RECEIVERS)) as executor:
        script = [
            sys.executable,
            str(Path(__file__).with_name("disturb_group.py")),
            addressing.group_ip,
            "7698",
            "radio",
        ]
        log = stack.enter_context((tmp_path / "stranger.log").open("w"))
        stranger = stack.enter_context(subprocess.Popen([*build_prefix("stranger"), *script], stdout=log))
        stack.callback(stranger.kill)
        for node in NODES:
            start_node(stack, bundles / node)
        ids = set(executor.map(put_payload, range(PAYLOAD_COUNT)))
        wait_until(lambda: list_ids("relay") == ids)
        wait_until(lambda: all(has_logged(robot, "hearing the multicast group") for robot in MEMBERS))
        list(executor.map(declare_intent, RECEIVERS))
        wait_until(lambda: all(list_ids(robot) == ids for robot in RECEIVERS))
        wait_until(lambda: has_logged("deaf", "hearing nothing of the multicast group"))
        sent_bytes = json.loads(run_ip("relay", "-json -stats link show radio"))[0]["stats64"]["tx"]["bytes"]
        assert stranger.poll() is None

    assert [robot for robot in RECEIVERS if count_stored_bytes(bundles / robot, is_multicast=True) > 0] == MEMBERS
    unicast_bytes = sum(count_stored_bytes(bundles / robot, is_multicast=False) for robot in RECEIVERS)
    group_bytes = sum(event["wire_bytes"] for event in list_events(bundles / "relay", "multicast_sent"))
    print(f"sent_bytes {sent_bytes}, unicast_bytes {unicast_bytes}, group_bytes {group_bytes}")
    # The rest is packet headers and control traffic, with no room for a repair of the multicasts.
    assert sent_bytes < 1.1 * unicast_bytes + 1.3 * group_bytes + 150_000
    assert sum(map(int, (tmp_path / "stranger.log").read_text().split())) > PAYLOAD_BYTES
    assert not any(has_logged(robot, "WARN") for robot in MEMBERS)
