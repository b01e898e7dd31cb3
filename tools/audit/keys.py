"""Replaces a stolen signing key, and the keys of one node of each role, under load."""

import shutil
from pathlib import Path
from random import Random

from .clients import Clients, format_time
from .commands import Operator
from .record import Exchange, Fault, Record
from .scenario import CYCLE_S, DISTINCT_KIND, INTENT_EXPIRY_S, ROBOTS, SATELLITES, STATIONS

DELEGATION_S = CYCLE_S
THEFT_S = 3 * CYCLE_S
REPLACEMENT_S = 5.5 * CYCLE_S
RETRACTED_COUNT = 8
KEY_FILES = ("node.key", "node.crt", "manifest.records")
KEY_RESTARTS_S = (6.6 * CYCLE_S, 7.4 * CYCLE_S, 8.4 * CYCLE_S)
KEY_NOTICE_S = 60
"""A node's new key is published this long before the node restarts with it."""


def draw_key_faults(random: Random) -> list[Fault]:
    """Returns the kills after which nodes start with a new key."""
    nodes = random.sample([random.choice(nodes) for nodes in (ROBOTS, SATELLITES, STATIONS)], len(KEY_RESTARTS_S))
    return [Fault(start_s, start_s + 10, "kill", node) for start_s, node in zip(KEY_RESTARTS_S, nodes, strict=True)]


def record_manifest(operator: Operator, retracted_ids: list[str], retracted_source: str | None = None) -> None:
    """Records what the directory's manifest retracts, before any node can have it."""
    response = {"number": operator.read_manifest_number(), "ids": retracted_ids, "source": retracted_source}
    time_s = operator.clients.get_time_s()
    operator.clients.add_exchange(Exchange("", "manifest", "", time_s, time_s, 200, {}, response))


def publish_with_stolen_key(thief: Operator) -> None:
    """Offers the manifest of `thief` to each station, and records the number that was in force there."""
    for station in STATIONS:
        before = thief.clients.send_request(station, "status", "GET /v1/status")
        attempt = thief.run_fleet_command("publish", station=station, operation="attempt")
        request = {"manifest_number": before.response.get("manifest_number", 0)}
        thief.clients.add_exchange(attempt, operation="publish_stolen", start_s=before.start_s, request=request)


def replace_node_key(operator: Operator, record: Record, kill: Fault, retracted_ids: list[str]) -> None:
    operator.clients.sleep_until(kill.start_s - KEY_NOTICE_S)
    record.faults.append(Fault(operator.clients.get_time_s(), kill.end_s, "link_down", kill.node))
    operator.run_fleet_command("replace-key", kill.node)
    record_manifest(operator, retracted_ids)
    for name in KEY_FILES:
        target_path = operator.clients.bundles_directory / kill.node / name
        staged_path = shutil.copy(operator.directory / "bundles" / kill.node / name, f"{target_path}.new")
        Path(staged_path).replace(target_path)
    operator.run_at_station("publish", "--discard")


def replace_keys(clients: Clients, executable: Path, kills: list[Fault], random: Random) -> None:
    """Follows docs/operations.md. The thief undoes the operator's retractions, and retracts all of one robot."""
    operator = Operator(clients, executable, clients.bundles_directory.parent, "operator", random)
    root_key_path, offline_path = operator.directory / "operator.key", clients.state_directory / "offline.key"
    clients.sleep_until(DELEGATION_S)
    operator.run_at_station("delegate")
    record_manifest(operator, [])
    operator.run_at_station("publish")
    root_key_path.rename(offline_path)
    puts = [put for put in clients.record.select_exchanges("put") if put.request["kind"] == DISTINCT_KIND]
    retracted_ids = sorted({put.subject for put in random.sample(puts, RETRACTED_COUNT)})
    operator.run_fleet_command("retract", *retracted_ids)
    record_manifest(operator, retracted_ids)
    operator.run_at_station("publish")

    clients.sleep_until(THEFT_S)
    thief, source = Operator(clients, executable, operator.directory, "thief", random), random.choice(ROBOTS)
    period = f"--since={format_time(-60 * 86400)}", f"--until={format_time(INTENT_EXPIRY_S + 86400)}"
    thief.run_fleet_command("retract", "--undo", *retracted_ids)
    thief.run_fleet_command("retract", f"--source={source}", *period, "--force")
    record_manifest(thief, [], source)
    thief.run_at_station("publish")

    clients.sleep_until(REPLACEMENT_S)
    offline_path.rename(root_key_path)
    operator.run_fleet_command("delegate")
    record_manifest(operator, retracted_ids)
    operator.run_at_station("publish", "--discard")
    thief.run_fleet_command("retract", "0" * 64)
    record_manifest(thief, [], source)
    publish_with_stolen_key(thief)
    for kill in kills:
        replace_node_key(operator, clients.record, kill, retracted_ids)
    publish_with_stolen_key(thief)
