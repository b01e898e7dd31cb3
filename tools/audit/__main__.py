"""Runs the audit, or checks the record of an earlier run. See docs/testing.md."""

import argparse
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

from . import scenario
from .clients import Clients
from .history import History
from .index_loss import draw_index_faults, lose_index
from .keys import draw_key_faults, replace_keys
from .mutations import MUTATIONS, SHORT_CHECKS, VARIANT_MUTATIONS
from .object_storage import draw_archive_faults, enable_archives
from .record import INDEX_LOSS, Record, load_record
from .upgrade import install_dispatcher, run_operator_steps, upgrade_node


def draw_record(arguments: argparse.Namespace) -> Record:
    """Returns the schedule of a run."""
    seed, backbone = arguments.seed, arguments.backbone
    if arguments.short:
        return Record(
            backbone != "none", scenario.build_contacts(backbone), scenario.build_short_faults(), is_short=True
        )
    is_dead = arguments.dead_station
    faults = scenario.build_dead_station_faults(backbone) if is_dead else scenario.draw_faults(Random(seed))
    upgrades_s = scenario.draw_upgrades(Random(seed), arguments.upgrade_order) if arguments.previous_executable else {}
    faults += scenario.build_upgrade_faults(upgrades_s) if upgrades_s else []
    faults += draw_archive_faults(Random(seed), arguments.s3_endpoint) if arguments.object_storage else []
    faults += draw_index_faults(Random(seed), faults) if arguments.lose_indexes else []
    faults += draw_key_faults(Random(seed)) if arguments.replace_keys else []
    faults.sort(key=lambda fault: fault.start_s)
    variants = [variant for variant in VARIANT_MUTATIONS if vars(arguments)[variant]]
    return Record(backbone != "none", scenario.build_contacts(backbone), faults, [], upgrades_s, variants)


def list_variant_tasks(arguments: argparse.Namespace, clients: Clients, executable: Path) -> list[Callable[[], None]]:
    record, seed = clients.record, arguments.seed
    tasks: list[Callable[[], None]] = [
        *(partial(lose_index, clients, loss, Random(seed)) for loss in record.faults if loss.kind == INDEX_LOSS),
        *(partial(upgrade_node, clients, executable, node, at_s) for node, at_s in record.upgrades_s.items() if at_s),
    ]
    if arguments.previous_executable:
        tasks.append(partial(run_operator_steps, clients, executable, arguments.previous_executable, Random(seed)))
    if arguments.replace_keys:
        tasks.append(partial(replace_keys, clients, executable, draw_key_faults(Random(seed)), Random(seed)))
    return tasks


def record_run(arguments: argparse.Namespace) -> Record:
    output_directory, previous_executable = arguments.output_directory.resolve(), arguments.previous_executable
    record = draw_record(arguments)
    scenario_directory, state_directory = output_directory / "scenario", output_directory / "state"
    scenario.write_scenario(scenario_directory, record)
    executable = Path(shutil.copy(arguments.executable, output_directory / "audited"))
    launcher_path = (
        Path(shutil.copy(previous_executable, output_directory / "cairn")) if previous_executable else executable
    )
    options = [f"--state-directory={state_directory}", f"--speed={scenario.SPEED}"]
    with subprocess.Popen(
        [launcher_path, "cluster", "up", scenario_directory, *options], stdout=subprocess.PIPE, text=True
    ) as launcher:
        try:
            if launcher.stdout is None or "nodes are ready" not in launcher.stdout.readline():
                sys.exit("error: `cairn cluster up` did not start")
            clients = Clients(state_directory, record)
            if arguments.object_storage:
                enable_archives(clients.bundles_directory, output_directory / "archives", record, arguments.s3_endpoint)
            if previous_executable:
                install_dispatcher(launcher_path, previous_executable, scenario.NODES)
            clients.run_workload(arguments.seed, list_variant_tasks(arguments, clients, executable))
        finally:
            launcher.terminate()
    return record


def report_verdicts(record: Record) -> bool:
    """Returns whether every check examined cases, found no violation, and detected its mutation of the record."""
    print("faults:", dict(Counter(fault.kind for fault in record.faults)))
    print("responses by status:", dict(Counter(exchange.status for exchange in record.exchanges)))
    print(f"{'check':28}{'cases':>8}{'violations':>12}{'if mutated':>12}")
    history, has_passed = History(record), True
    mutations = MUTATIONS | {check: it for name in record.variants for check, it in VARIANT_MUTATIONS[name].items()}
    for check in SHORT_CHECKS if record.is_short else mutations:
        verdicts = list(check(history))
        violations = [evidence for is_kept, evidence in verdicts if not is_kept]
        mutated_history = History(replace(record, exchanges=list(map(mutations[check], record.exchanges))))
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
    add_flag = partial(parser.add_argument, action="store_true")
    operators = parser.add_mutually_exclusive_group()
    operators.add_argument("--previous-executable", type=Path, help="start with release 0.5.0, and upgrade under load")
    operators.add_argument("--replace-keys", action="store_true", help="a stolen signing key, and three nodes' keys")
    parser.add_argument("--upgrade-order", choices=scenario.UPGRADE_ORDERS, default="documented")
    add_flag("--object-storage", help="stations keep most payloads only in packs")
    parser.add_argument(
        "--s3-endpoint", help="with --object-storage: the URL of a server with an empty bucket station-2"
    )
    add_flag("--beam", help="each satellite's robots share a beam with multicast")
    add_flag("--lose-indexes", help="delete or damage the index of one node of each role")
    add_flag("--dead-station", help="in place of the random faults, one station is dead during the load")
    add_flag("--short", help="six cycles with fixed faults, and only the checks without a deadline")
    parser.add_argument("--seed", type=int, default=1, help="determines the faults and the payloads")
    parser.add_argument("--backbone", choices=scenario.BACKBONES, default="full", help="the links between stations")
    add_flag("--check-only", help="check the existing record.json")
    arguments = parser.parse_args()
    if arguments.short and any(vars(arguments)[variant] for variant in (*VARIANT_MUTATIONS, "object_storage")):
        parser.error("--short excludes the variants")
    record_path = arguments.output_directory / "record.json"
    if not arguments.check_only:
        if arguments.output_directory.exists():
            parser.error(f"output_directory {arguments.output_directory} already exists")
        record_run(arguments).save_json(record_path)
    sys.exit(0 if report_verdicts(load_record(record_path)) else 1)


if __name__ == "__main__":
    main()
