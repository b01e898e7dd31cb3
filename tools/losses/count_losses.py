#!/usr/bin/env python3
"""Counts the saved observations that end without a copy when several builds simulate the same scenarios.

A seed's scenario depends on the build, so one build writes the scenarios of all. docs/testing.md has the commands.
"""

import argparse
import csv
import json
import math
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

COLUMNS = ["lost_count", "refused_count", "saved_count", "entry_recall"]


def run_cairn(executable: Path, arguments: list[str | Path], expected_file: Path) -> None:
    """Raises unless the command writes `expected_file`. Exit status 1 can also mean a broken promise."""
    command = [executable.absolute(), *arguments, "--threads", "1"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode not in (0, 1) or not expected_file.exists():
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")


def write_scenario(executable: Path, scenarios: Path, seed: int) -> None:
    scenario = scenarios / str(seed)
    arguments: list[str | Path] = ["search-faults", "--seeds", str(seed), "--write-scenario", scenario]
    run_cairn(executable, arguments, scenario / "scenario.toml")


def simulate_scenario(executable: Path, scenario: Path, seed: int) -> list[object]:
    with tempfile.TemporaryDirectory() as directory:
        run = Path(directory) / "run"
        run_cairn(executable, ["simulate", scenario, "--seed", str(seed), "--output", run], run / "report.json")
        report = json.loads((run / "report.json").read_text())
    return [scenario.name, seed, *(report[column] or 0 for column in COLUMNS)]


def write_scenarios(arguments: argparse.Namespace) -> None:
    arguments.scenarios.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        list(pool.map(partial(write_scenario, arguments.executable, arguments.scenarios), seeds))


def simulate_scenarios(arguments: argparse.Namespace) -> None:
    runs = [
        (scenario, int(scenario.name.partition("-")[0]) + offset)
        for scenario in sorted(arguments.scenarios.iterdir())
        for offset in range(arguments.run_count)
    ]
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["scenario", "seed", *COLUMNS])
    with ThreadPoolExecutor(arguments.jobs) as pool:
        writer.writerows(pool.map(lambda run: simulate_scenario(arguments.executable, *run), runs))


def read_counts(path: Path) -> dict[tuple[str, str], dict[str, str]]:
    with path.open() as file:
        return {(row["scenario"], row["seed"]): row for row in csv.DictReader(file)}


def compare_counts(arguments: argparse.Namespace) -> None:
    old, new = read_counts(arguments.old), read_counts(arguments.new)
    if old.keys() != new.keys():
        sys.exit(f"{arguments.old} and {arguments.new} differ in {len(old.keys() ^ new.keys())} runs")
    print(f"{len(old)} runs: old sum, new sum, paired standard error, runs that rose, runs that fell, largest rise")
    for column in COLUMNS:
        old_sum, new_sum = (sum(float(row[column]) for row in rows.values()) for rows in (old, new))
        changes = {run: float(new[run][column]) - float(old[run][column]) for run in old}
        error = statistics.stdev(changes.values()) * math.sqrt(len(changes))
        rise_count, fall_count = (sum(sign * change > 0 for change in changes.values()) for sign in (1, -1))
        worst = max(changes, key=changes.__getitem__)
        print(
            f"{column}: {old_sum:.10g}, {new_sum:.10g}, {error:.3g}, {rise_count}, {fall_count},"
            f" {changes[worst]:g} in {worst[0]}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    write = commands.add_parser("write", help="write the scenario of each search seed to SCENARIOS/SEED")
    simulate = commands.add_parser(
        "simulate", help="print a CSV row for each run of each scenario, from its own seed on"
    )
    for command in (write, simulate):
        command.add_argument("executable", type=Path)
        command.add_argument("scenarios", type=Path)
        command.add_argument("--jobs", type=int, default=4)
    write.add_argument("first_seed", type=int)
    write.add_argument("seed_count", type=int)
    write.set_defaults(run=write_scenarios)
    simulate.add_argument("--run-count", type=int, default=1)
    simulate.set_defaults(run=simulate_scenarios)
    compare = commands.add_parser("compare", help="compare two outputs of simulate, run by run")
    compare.add_argument("old", type=Path)
    compare.add_argument("new", type=Path)
    compare.set_defaults(run=compare_counts)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
