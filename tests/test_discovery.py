"""Two robots that were enrolled by hand find each other by multicast, each in a network namespace of its own."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path

import pytest

from support import CAIRN, wait_until

ROBOTS = ["scout", "rover"]


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


@pytest.fixture
def namespaces() -> Iterator[list[str]]:
    names = [f"cairn-test-{os.getpid()}-{robot}" for robot in ROBOTS]
    with ExitStack() as stack:
        for name in names:
            if subprocess.run(["ip", "netns", "add", name]).returncode != 0:
                pytest.skip("this user cannot create network namespaces")
            stack.callback(run_command, "ip", "netns", "delete", name)
            run_command("ip", "-n", name, "link", "set", "lo", "up")
        yield names


@pytest.fixture
def is_dock() -> bool:
    """Whether the second node is a station, whose radio contact is in the plan."""
    return False


@pytest.fixture
def run_client(namespaces: list[str], tmp_path: Path, is_dock: bool) -> Iterator[Callable[..., str]]:
    """Starts both robots, and yields a function that runs a `cairn` command against the one that it names first."""
    fleet = tmp_path / "fleet"
    run_command(CAIRN, "fleet", "init", "--fleet", fleet)
    for name, role in zip(ROBOTS, ["robot", "station" if is_dock else "robot"], strict=True):
        run_command(CAIRN, "fleet", "add", name, "--role", role, "--storage-gb", "0.1", "--fleet", fleet)
    if is_dock:
        contacts = tmp_path / "contacts.csv"
        contacts.write_text("start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps\n0,3600,scout,rover,200000,200000\n")
        start = datetime.now(UTC).isoformat()
        run_command(CAIRN, "plan", "publish", contacts, "--start", start, "--offline", "--fleet", fleet)

    def run_client(robot: str, *arguments: str | Path) -> str:
        namespace = namespaces[ROBOTS.index(robot)]
        return run_command("ip", "netns", "exec", namespace, CAIRN, *arguments, "--config", fleet / "bundles" / robot)

    with ExitStack() as stack:
        for robot, namespace in zip(ROBOTS, namespaces, strict=True):
            bundle = fleet / "bundles" / robot
            with (bundle / "node.toml").open("a") as file:
                file.write('\n[link.discovery]\ninterfaces = ["mesh0", "cable0"]\n')
            command = ["ip", "netns", "exec", namespace, CAIRN, "node", str(bundle), "--exit-on-stdin-close"]
            log = stack.enter_context((tmp_path / f"{robot}.log").open("w"))
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
            stack.enter_context(process)
            assert process.stdout
            assert process.stdout.readline()
        yield run_client


def connect_interface(namespaces: list[str], name: str, rate: str | None = None) -> None:
    peer = ["peer", "name", name, "netns", namespaces[1]]
    run_command("ip", "-n", namespaces[0], "link", "add", name, "type", "veth", *peer)
    for namespace in namespaces:
        if rate:
            limit = ["tbf", "rate", rate, "burst", "16k", "latency", "100ms"]
            run_command("tc", "-n", namespace, "qdisc", "add", "dev", name, "root", *limit)
        run_command("ip", "-n", namespace, "link", "set", name, "up")


def list_open_links(run_client: Callable[..., str]) -> list[str]:
    links: list[str] = json.loads(run_client("scout", "status", "--json"))["open_links"]
    return links


def test_robots_link_when_a_radio_comes_up(namespaces: list[str], run_client: Callable[..., str]) -> None:
    # The second time, the interface has another index and another address.
    for round_index in range(2):
        if round_index > 0:
            run_command("ip", "-n", namespaces[0], "link", "delete", "mesh0")
        wait_until(lambda: list_open_links(run_client) == [])
        connect_interface(namespaces, "mesh0")
        started_s = time.monotonic()
        wait_until(lambda: list_open_links(run_client) == ["rover"])
        assert time.monotonic() - started_s < 10


def test_transfer_moves_from_a_slow_radio_to_a_cable(
    namespaces: list[str], run_client: Callable[..., str], tmp_path: Path
) -> None:
    connect_interface(namespaces, "mesh0", "200kbit")
    wait_until(lambda: list_open_links(run_client) == ["rover"])
    # The radio would take 13 minutes.
    (tmp_path / "hole").write_bytes(os.urandom(20_000_000))
    put_output = run_client("scout", "put", tmp_path / "hole", "--kind", "thaw_hole", "--lat", "68", "--lon", "20")
    ring = [[19.9, 67.98], [20.1, 67.98], [20.1, 68.02], [19.9, 68.02], [19.9, 67.98]]
    (tmp_path / "area.json").write_text(json.dumps({"type": "Polygon", "coordinates": [ring]}))
    area = ["--geometry", tmp_path / "area.json"]
    run_client("rover", "intent", "set", "next", "--expected-at", datetime.now(UTC).isoformat(), *area)

    def list_ids(member: str) -> list[str]:
        return [feature["id"] for feature in json.loads(run_client("rover", "query", "--json", *area))[member]]

    wait_until(lambda: list_ids("pending") == put_output.split())
    connect_interface(namespaces, "cable0")
    wait_until(lambda: list_ids("features") == put_output.split())


@pytest.mark.parametrize("is_dock", [True])
def test_cable_beside_a_planned_radio_outlasts_a_new_manifest(
    namespaces: list[str], run_client: Callable[..., str], tmp_path: Path
) -> None:
    connect_interface(namespaces, "mesh0", "200kbit")
    wait_until(lambda: list_open_links(run_client) == ["rover"])
    (tmp_path / "hole").write_bytes(os.urandom(20_000_000))
    put_output = run_client("scout", "put", tmp_path / "hole", "--kind", "thaw_hole", "--lat", "68", "--lon", "20")
    connect_interface(namespaces, "cable0")
    started_s = time.monotonic()
    wait_until(lambda: put_output.strip() in run_client("rover", "export", "--format", "csv", "--partial"))
    assert time.monotonic() - started_s < 20

    run_command(CAIRN, "fleet", "add", "third", "--role", "robot", "--storage-gb", "0.1", "--fleet", tmp_path / "fleet")
    run_client("rover", "fleet", "publish", "--fleet", tmp_path / "fleet")
    # A node compares its links with the manifest once a second.
    time.sleep(2)
    assert "link opened" in (log := (tmp_path / "rover.log").read_text())
    assert "the plan changed the contact" not in log
