"""Two robots that were enrolled by hand find each other by multicast, each in a network namespace of its own."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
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


def test_robots_link_when_a_radio_comes_up(namespaces: list[str], tmp_path: Path) -> None:
    fleet = tmp_path / "fleet"
    run_command(CAIRN, "fleet", "init", "--fleet", fleet)
    for robot in ROBOTS:
        run_command(CAIRN, "fleet", "add", robot, "--role", "robot", "--storage-gb", "0.1", "--fleet", fleet)

    def list_open_links() -> list[str]:
        command = [CAIRN, "status", "--json", "--config", str(fleet / "bundles/scout")]
        links: list[str] = json.loads(run_command("ip", "netns", "exec", namespaces[0], *command))["open_links"]
        return links

    with ExitStack() as stack:
        for robot, namespace in zip(ROBOTS, namespaces, strict=True):
            bundle = fleet / "bundles" / robot
            with (bundle / "node.toml").open("a") as file:
                file.write('\n[link.discovery]\ninterfaces = ["mesh0"]\n')
            command = ["ip", "netns", "exec", namespace, CAIRN, "node", str(bundle), "--exit-on-stdin-close"]
            process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            assert process.stdout
            assert process.stdout.readline()

        # The second time, the interface has another index and another address.
        for round_index in range(2):
            if round_index > 0:
                run_command("ip", "-n", namespaces[0], "link", "delete", "mesh0")
            wait_until(lambda: list_open_links() == [])
            peer = ["peer", "name", "mesh0", "netns", namespaces[1]]
            run_command("ip", "-n", namespaces[0], "link", "add", "mesh0", "type", "veth", *peer)
            for namespace in namespaces:
                run_command("ip", "-n", namespace, "link", "set", "mesh0", "up")
            started_s = time.monotonic()
            wait_until(lambda: list_open_links() == ["rover"])
            assert time.monotonic() - started_s < 10
