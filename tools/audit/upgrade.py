"""Upgrades a fleet under load, by the steps of CHANGELOG.md."""

import shlex
from pathlib import Path
from random import Random

from .clients import Clients
from .commands import Operator, run_command
from .scenario import CYCLE_S, END_S, SPEED, STATIONS, UPGRADE_END_S

REVOKED_ROBOT = "revoked-robot"
INGEST_KINDS_PATH = Path(__file__).parents[2] / "crates/cairn-operator/src/ingest_kinds.toml"


def install_dispatcher(installed_path: Path, previous_executable: Path, nodes: list[str]) -> None:
    """The launcher starts nodes from its own path. A script there runs each node's link in `releases`."""
    releases_directory = installed_path.with_name("releases").resolve()
    releases_directory.mkdir()
    for node in nodes:
        (releases_directory / node).symlink_to(previous_executable.resolve())
    script_path = releases_directory / "dispatch"
    script_path.write_text(f'#!/bin/sh\nexec {shlex.quote(str(releases_directory))}/"$(basename "$2")" "$@"\n')
    script_path.chmod(0o755)
    script_path.replace(installed_path)


def upgrade_node(clients: Clients, executable: Path, node: str, upgrade_s: float) -> None:
    """The launcher kills the node at `upgrade_s`, and restarts it."""
    bundle_directory = clients.bundles_directory / node
    clients.sleep_until(upgrade_s - 3 * SPEED)
    run_command(clients, executable, "node", str(bundle_directory), "--check", node=node, operation="check_node")
    clients.sleep_until(upgrade_s - SPEED)
    link_path = clients.state_directory.with_name("releases") / node
    link_path.with_suffix(".new").symlink_to(executable.resolve())
    link_path.with_suffix(".new").replace(link_path)
    if node not in STATIONS:
        return
    clients.sleep_until(upgrade_s + SPEED)
    for _ in clients.iterate_until(END_S, 5):
        clients.send_request(node, "upgraded_status", "GET /v1/status")


def run_operator_steps(clients: Clients, executable: Path, previous_executable: Path, random: Random) -> None:
    """Both releases sign manifests: the previous one revokes a robot, and the audited one confirms it."""
    operator = Operator(clients, previous_executable, clients.bundles_directory.parent, "operator", random)
    operator.run_fleet_command("add", REVOKED_ROBOT, "--role=robot", "--storage-gb=1")
    operator.run_fleet_command("revoke", REVOKED_ROBOT, "--cutoff=2020-01-01")
    operator.run_at_station("publish")
    clients.sleep_until(CYCLE_S)
    operator.executable = executable
    operator.run_fleet_command("confirm", REVOKED_ROBOT)
    operator.run_at_station("publish")
    clients.sleep_until(UPGRADE_END_S)
    operator.run_fleet_command("update", f"--kinds={INGEST_KINDS_PATH}")
    operator.run_at_station("publish")
