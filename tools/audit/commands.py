"""Runs an operator's commands against the cluster, and records each as an exchange."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from random import Random

from .clients import Clients
from .record import Exchange
from .scenario import CYCLE_S, STATIONS

STATION_TIMEOUT_S = 2 * CYCLE_S
COMMAND_TIMEOUT_REAL_S = 60


class Operator:
    """Works on a copy of `source_directory` without the bundles, so that a manifest reaches nodes only over links."""

    def __init__(self, clients: Clients, executable: Path, source_directory: Path, name: str, random: Random) -> None:
        self.clients, self.executable, self.random = clients, executable, random
        self.directory = clients.state_directory / name
        shutil.copytree(source_directory, self.directory, symlinks=True, ignore=shutil.ignore_patterns("bundles"))

    def run_fleet_command(self, *arguments: str, station: str = "", operation: str = "command") -> Exchange:
        arguments = ("fleet", *arguments, f"--fleet={self.directory}")
        return run_command(self.clients, self.executable, *arguments, node=station, operation=operation)

    def run_at_station(self, *arguments: str) -> Exchange:
        """Tries the stations in turn, as each may be stopped. Only the last attempt is recorded as a `command`."""
        for _ in self.clients.iterate_until(self.clients.get_time_s() + STATION_TIMEOUT_S, 5):
            station = self.random.choice(STATIONS)
            if self.clients.send_request(station, "status", "GET /v1/status").status == 200:
                attempt = self.run_fleet_command(*arguments, station=station, operation="attempt")
                if attempt.status == 200:
                    return self.clients.add_exchange(attempt, operation="command")
        return self.run_fleet_command(*arguments, station=STATIONS[0])

    def read_manifest_number(self) -> int:
        return int(json.loads(self.run_fleet_command("show", "--json").response["stdout"])["number"])


def run_command(
    clients: Clients, executable: Path, *arguments: str, node: str = "", operation: str = "command"
) -> Exchange:
    """The exchange has status 200 for exit status 0, and 500 for any other. `node` is the one that is addressed."""
    endpoint, start_s = clients.endpoints.get(node), clients.get_time_s()
    environment = os.environ | ({"CAIRN_URL": endpoint["url"], "CAIRN_TOKEN": endpoint["token"]} if endpoint else {})
    result = subprocess.run(
        [executable, *arguments], env=environment, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_REAL_S
    )
    status, response = 500 if result.returncode else 200, {"stdout": result.stdout, "stderr": result.stderr}
    request = {"arguments": arguments}
    return clients.add_exchange(Exchange(node, operation, "", start_s, clients.get_time_s(), status, request, response))
