"""Runs a command that starts nodes, and prints how the processes of each role spent their real time.

Usage: python -m tools.timing.processes SCENARIO cairn cluster run SCENARIO ...
"""

import argparse
import contextlib
import csv
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

SAMPLE_INTERVAL_S = 1.0


@dataclass
class Usage:
    """What the samples of one node, or of the launcher, add up to."""

    sample_count: int = 0
    # The samples in which some thread was in uninterruptible sleep, which on a node means disk I/O.
    disk_wait_count: int = 0
    # By thread id: the nanoseconds on a core, and those in a run queue.
    thread_times_ns: dict[str, tuple[int, int]] = field(default_factory=dict)

    def add_sample(self, process: Path) -> None:
        states = []
        for thread in (process / "task").iterdir():
            running_ns, queued_ns, _ = (thread / "schedstat").read_text().split()
            self.thread_times_ns[thread.name] = int(running_ns), int(queued_ns)
            states.append((thread / "stat").read_text().rpartition(") ")[2][0])
        self.sample_count += 1
        self.disk_wait_count += "D" in states

    def compute_shares(self, interval_s: float) -> list[float]:
        """Returns the shares of the real time on a core, in a run queue and on disk."""
        lifetime_ns = self.sample_count * interval_s * 1e9
        running_ns, queued_ns = map(sum, zip(*self.thread_times_ns.values(), strict=True))
        return [running_ns / lifetime_ns, queued_ns / lifetime_ns, self.disk_wait_count / self.sample_count]


def iter_process_tree(process: Path) -> Iterator[Path]:
    yield process
    for children in process.glob("task/*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for pid in children.read_text().split():
                yield from iter_process_tree(Path("/proc", pid))


def sample_command(command: list[str], roles: dict[str, str]) -> tuple[int, dict[str, list[list[float]]]]:
    """Returns the exit status, and by role the shares of each node. Other processes have the role `launcher`."""
    usages: dict[str, Usage] = defaultdict(Usage)
    started_s, round_count = time.monotonic(), 0
    with subprocess.Popen(command) as launcher:
        while launcher.poll() is None:
            for process in list(iter_process_tree(Path("/proc", str(launcher.pid)))):
                # A process or thread can exit at any time.
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    names = [Path(argument).name for argument in (process / "cmdline").read_text().split("\0")]
                    usages[next((name for name in names if name in roles), process.name)].add_sample(process)
            round_count += 1
            time.sleep(SAMPLE_INTERVAL_S)
    interval_s = (time.monotonic() - started_s) / round_count
    shares = defaultdict(list)
    for name, usage in usages.items():
        if usage.sample_count:
            shares[roles.get(name, "launcher")].append(usage.compute_shares(interval_s))
    return launcher.returncode, shares


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    with (arguments.scenario / "nodes.csv").open() as file:
        roles = {row["node"]: row["role"] for row in csv.DictReader(file)}
    status, shares = sample_command(arguments.command, roles)
    print("| Role | Processes | Cores in all | On a core: mean; highest | In a run queue | On disk |")
    print("| --- " * 6 + "|")
    for role, rows in sorted(shares.items()):
        columns = list(zip(*rows, strict=True))
        cells = " | ".join(f"{statistics.mean(column):.1%}; {max(column):.1%}" for column in columns)
        print(f"| {role} | {len(rows)} | {sum(columns[0]):.2f} | {cells} |")
    sys.exit(status)


if __name__ == "__main__":
    main()
