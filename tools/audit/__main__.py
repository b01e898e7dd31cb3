"""Runs the audit, or checks the record of an earlier run. See docs/testing.md."""

import argparse
import shlex
import shutil
import subprocess
import sys
import tomllib
from collections import Counter
from dataclasses import replace
from pathlib import Path
from random import Random
from threading import Timer

from .clients import Clients
from .history import History
from .mutations import MUTATIONS
from .object_storage import draw_archive_faults, enable_archives
from .record import Record, load_record
from .scenario import (
    BACKBONES,
    SPEED,
    UPGRADE_ORDERS,
    build_contacts,
    build_upgrade_faults,
    draw_faults,
    draw_upgrades,
    write_scenario,
)


def add_own_addresses(bundles_directory: Path) -> None:
    """Lists each node in its own `emulation.peers`, as the first release's launcher does not.

    A later release takes an unlisted node for one without an address, which dials peers that also dial it.
    """
    texts = {path: path.read_text() for path in bundles_directory.glob("*/node.toml")}
    peers = {path: tomllib.loads(text)["emulation"]["peers"] for path, text in texts.items()}
    addresses = {node: address for listed in peers.values() for node, address in listed.items()}
    for path, text in texts.items():
        if (node := path.parent.name) in addresses and node not in peers[path]:
            path.write_text(text.replace("[emulation.peers]\n", f'[emulation.peers]\n{node} = "{addresses[node]}"\n'))


def schedule_upgrades(installed_path: Path, executable: Path, previous_executable: Path, record: Record) -> None:
    """The launcher starts nodes from its own path. A script there runs each node's link, which a timer replaces."""
    releases_directory = installed_path.with_name("releases").resolve()
    releases_directory.mkdir()
    audited_path = shutil.copy(executable, releases_directory / "audited")
    for node, upgrade_s in record.upgrades_s.items():
        (releases_directory / node).symlink_to(previous_executable.resolve())
        if upgrade_s is not None:
            staged_link = releases_directory / f"{node}.new"
            staged_link.symlink_to(audited_path)
            installer = Timer(upgrade_s / SPEED - 1, staged_link.replace, [releases_directory / node])
            installer.daemon = True
            installer.start()
    script_path = releases_directory / "dispatch"
    script_path.write_text(f'#!/bin/sh\nexec {shlex.quote(str(releases_directory))}/"$(basename "$2")" "$@"\n')
    script_path.chmod(0o755)
    script_path.replace(installed_path)


def record_run(arguments: argparse.Namespace) -> Record:
    executable, previous_executable = arguments.executable, arguments.previous_executable
    output_directory, seed, backbone = arguments.output_directory, arguments.seed, arguments.backbone
    record = Record(backbone != "none", build_contacts(backbone), draw_faults(Random(seed)))
    if previous_executable:
        upgrades_s = draw_upgrades(Random(seed), arguments.upgrade_order)
        record = replace(record, faults=record.faults + build_upgrade_faults(upgrades_s), upgrades_s=upgrades_s)
    if arguments.object_storage:
        record.faults += draw_archive_faults(Random(seed))
    record.faults.sort(key=lambda fault: fault.start_s)
    scenario_directory, state_directory = output_directory / "scenario", output_directory / "state"
    write_scenario(scenario_directory, record)
    installed_path = Path(shutil.copy(previous_executable or executable, output_directory / "cairn"))
    command = [
        str(installed_path),
        "cluster",
        "up",
        str(scenario_directory),
        f"--state-directory={state_directory}",
        f"--speed={SPEED}",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            if launcher.stdout is None or "nodes are ready" not in launcher.stdout.readline():
                sys.exit("error: `cairn cluster up` did not start")
            bundles_directory = state_directory / "fleet" / "bundles"
            if arguments.object_storage:
                enable_archives(bundles_directory, output_directory / "archives", record)
            if previous_executable:
                add_own_addresses(bundles_directory)
                schedule_upgrades(installed_path, executable, previous_executable, record)
            Clients(state_directory, record).run_workload(seed)
        finally:
            launcher.terminate()
    return record


def report_verdicts(record: Record) -> bool:
    """Returns whether every check examined cases, found no violation, and detected its mutation of the record."""
    print("faults:", dict(Counter(fault.kind for fault in record.faults)))
    print("responses by status:", dict(Counter(exchange.status for exchange in record.exchanges)))
    print(f"{'check':28}{'cases':>8}{'violations':>12}{'if mutated':>12}")
    history, has_passed = History(record), True
    for check, mutate_exchange in MUTATIONS.items():
        verdicts = list(check(history))
        violations = [evidence for is_kept, evidence in verdicts if not is_kept]
        mutated_history = History(replace(record, exchanges=list(map(mutate_exchange, record.exchanges))))
        detected_count = sum(not is_kept for is_kept, _ in check(mutated_history))
        print(f"{check.__name__:28}{len(verdicts):8}{len(violations):12}{detected_count:12}")
        for evidence in violations[:3]:
            print(f"    {evidence!s:.900}")
        has_passed &= bool(verdicts) and not violations and detected_count > 0
    print("PASSED" if has_passed else "FAILED")
    return has_passed


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tools.audit", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="receives the scenario, the nodes' data and record.json")
    parser.add_argument("--executable", type=Path, default=Path("target/release/cairn"))
    variants = parser.add_mutually_exclusive_group()
    variants.add_argument("--previous-executable", type=Path, help="start with this release, and upgrade under load")
    variants.add_argument("--object-storage", action="store_true", help="stations keep most payloads only in packs")
    parser.add_argument("--upgrade-order", choices=UPGRADE_ORDERS, default="documented")
    parser.add_argument("--seed", type=int, default=1, help="determines the faults and the payloads")
    parser.add_argument("--backbone", choices=BACKBONES, default="full", help="the links between stations")
    parser.add_argument("--check-only", action="store_true", help="check the existing record.json")
    arguments = parser.parse_args()
    record_path = arguments.output_directory / "record.json"
    if not arguments.check_only:
        if arguments.output_directory.exists():
            parser.error(f"output_directory {arguments.output_directory} already exists")
        record_run(arguments).save_json(record_path)
    sys.exit(0 if report_verdicts(load_record(record_path)) else 1)


if __name__ == "__main__":
    main()
