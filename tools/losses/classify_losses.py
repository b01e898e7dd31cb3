#!/usr/bin/env python3
"""Classifies the saved observations that a run of `cairn simulate --trace` has lost, by what their holders could know.

Prints one CSV row per observation. It reads tables only as Cairn writes them.

It lets the news of a station's loss cross every contact of two running nodes whose link is up, at once and in any
volume, and lets a wipe erase it. A holder is "warned" once that news leaves fewer than two stations with a copy. A
"route" is a chain of such contacts to a station that is not wiped afterwards. Both err towards blaming the holder,
except that a station's silence is no news.

The classes, by what happened after the observation's last write at a station:

- warned with a route: a warned holder had a route. warned_holders has the bytes that its contacts offered and sent.
- warned without a route: holders were warned, and none had a route.
- restored after a warning: no holder was warned, but one had been before that write.
- not warned: no holder was warned, nor at any time since the save.
"""

import argparse
import csv
import gzip
import heapq
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

DOWNTIME_FAULTS = {"kill", "pause", "wipe", "rollback", "lost_files", "revoke"}
# Times in copies.csv.gz are rounded to milliseconds, and those in faults.csv are not.
ROUNDING_S = 0.002

Row = dict[str, str]
Interval = tuple[float, float]
# A node's name, and the number of its wipes so far.
Disk = tuple[str, int]


@dataclass(frozen=True)
class Copy:
    node: str
    stored_s: float
    removed_s: float
    state: str


@dataclass(frozen=True)
class Window:
    """A part of a contact in which both nodes run and the link is up."""

    contact: int
    peer: str
    start_s: float
    end_s: float
    rate_bps: float


def read_table(path: Path) -> list[Row]:
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as file:
        return list(csv.DictReader(file))


def read_faults(scenario: Path) -> list[Row]:
    path = scenario / "faults.csv"
    return read_table(path) if path.exists() else []


def parse_time(text: str) -> float:
    return float(text or "inf")


def subtract_intervals(interval: Interval, gaps: Iterable[Interval]) -> Iterator[Interval]:
    start_s, end_s = interval
    for gap_start_s, gap_end_s in [*sorted(gaps), (end_s, end_s)]:
        if start_s < min(gap_start_s, end_s):
            yield start_s, min(gap_start_s, end_s)
        start_s = max(start_s, gap_end_s)


class Network:
    """An upper bound on what can move between nodes: every window carries any volume, both ways and at once."""

    def __init__(self, scenario: Path) -> None:
        self.roles = {row["node"]: row["role"] for row in read_table(scenario / "nodes.csv")}
        self.wipe_times: dict[str, list[float]] = defaultdict(list)
        self.revocation_times: dict[str, float] = {}
        # By node and peer, which is empty for all peers.
        gaps: dict[tuple[str, str], list[Interval]] = defaultdict(list)
        for fault in read_faults(scenario):
            start_s = float(fault["start_s"])
            if fault["fault"] in DOWNTIME_FAULTS | {"link_down"}:
                gaps[fault["node"], fault["peer"]].append((start_s, parse_time(fault["end_s"])))
            if fault["fault"] == "wipe":
                self.wipe_times[fault["node"]].append(start_s)
            elif fault["fault"] == "revoke":
                self.revocation_times.setdefault(fault["node"], start_s)
        self.windows: dict[str, list[Window]] = defaultdict(list)
        for index, contact in enumerate(read_table(scenario / "contacts.csv")):
            a, b = contact["node_a"], contact["node_b"]
            contact_gaps = gaps[a, ""] + gaps[b, ""] + gaps[a, b] + gaps[b, a]
            for interval in subtract_intervals((float(contact["start_s"]), float(contact["end_s"])), contact_gaps):
                self.windows[a].append(Window(index, b, *interval, float(contact["rate_ab_bps"])))
                self.windows[b].append(Window(index, a, *interval, float(contact["rate_ba_bps"])))

    def find_disk(self, node: str, time_s: float) -> Disk:
        return node, sum(wipe_s <= time_s for wipe_s in self.wipe_times[node])

    def compute_arrivals(self, sources: Iterable[tuple[str, float]]) -> dict[Disk, float]:
        """Returns when each disk can first have what the nodes of `sources` have from their times on."""
        queue = sorted((time_s, self.find_disk(node, time_s)) for node, time_s in sources)
        arrivals: dict[Disk, float] = {}
        while queue:
            time_s, disk = heapq.heappop(queue)
            if disk not in arrivals:
                arrivals[disk] = time_s
                for window in self.windows[disk[0]]:
                    sent_s = max(time_s, window.start_s)
                    if sent_s < window.end_s and self.find_disk(disk[0], sent_s) == disk:
                        heapq.heappush(queue, (sent_s, self.find_disk(window.peer, sent_s)))
        return arrivals

    def compute_news_arrivals(self, copy: Copy) -> dict[Disk, float]:
        """Returns when each disk can first have the news that a station has lost `copy`."""
        # Each later disk of that station proves the loss too, and the simulator tells every node of a revocation.
        lost_s = copy.removed_s + ROUNDING_S
        sources = [(copy.node, max(lost_s, time_s)) for time_s in [lost_s, *self.wipe_times[copy.node]]]
        if (revoked_s := self.revocation_times.get(copy.node)) is not None:
            sources += [(node, max(revoked_s, time_s)) for node in self.roles for time_s in [0, *self.wipe_times[node]]]
        return self.compute_arrivals(sources)

    def has_route(self, node: str, time_s: float) -> bool:
        """Returns whether a copy on `node` at `time_s` can reach the last disk of a station."""
        arrivals = self.compute_arrivals([(node, time_s)])
        return any(self.find_disk(name, math.inf) in arrivals for name, role in self.roles.items() if role == "station")


def find_warning_times(network: Network, copies: list[Copy], start_s: float) -> dict[Copy, float]:
    """Returns when each holder could first know, from `start_s` on, that under two stations have a copy."""
    archived = [copy for copy in copies if network.roles[copy.node] == "station"]
    news = {copy: network.compute_news_arrivals(copy) for copy in archived}
    warning_times = {}
    for holder in copies:
        disk = network.find_disk(holder.node, holder.stored_s + ROUNDING_S)
        heard_times = {copy: news[copy].get(disk, math.inf) for copy in archived}
        for time_s in sorted(max(heard_s, holder.stored_s, start_s) for heard_s in heard_times.values()):
            believed = {copy.node for copy in archived if copy.stored_s <= time_s < heard_times[copy]}
            if time_s < holder.removed_s and len(believed) < 2:
                warning_times[holder] = time_s
                break
    return warning_times


def sum_air_time(network: Network, transfers: list[Row], holder: Copy, start_s: float) -> Counter[str]:
    """Returns the bytes that `holder` sent in each class from `start_s` on, and what its windows offered.

    `repeated` is the part of the former that it had sent to another peer, or to the same one, in that time.
    """
    totals: Counter[str] = Counter()
    for window in network.windows[holder.node]:
        duration_s = min(window.end_s, holder.removed_s) - max(window.start_s, start_s)
        totals["offered"] += int(max(duration_s, 0) * window.rate_bps / 8)
    sent: dict[str, list[Interval]] = defaultdict(list)
    for transfer in transfers:
        if transfer["sender"] == holder.node and start_s <= float(transfer["start_s"]) < holder.removed_s:
            offset_bytes, size_bytes = int(transfer["offset_bytes"]), int(transfer["bytes"])
            byte_range, earlier = (offset_bytes, offset_bytes + size_bytes), sent[transfer["observation"]]
            new_bytes = sum(end - start for start, end in subtract_intervals(byte_range, earlier))
            totals.update({transfer["class"]: size_bytes, "repeated": size_bytes - int(new_bytes)})
            earlier.append(byte_range)
    return totals


def classify_losses(scenario: Path, run: Path) -> Iterator[list[object]]:
    network = Network(scenario)
    observations = read_table(scenario / "observations.csv")
    outcomes, transfers = read_table(run / "outcomes.csv"), read_table(run / "transfers.csv")
    copies_by_index: dict[int, list[Copy]] = defaultdict(list)
    for row in read_table(run / "copies.csv.gz"):
        copy = Copy(row["node"], float(row["stored_s"]), parse_time(row["removed_s"]), row["state"])
        copies_by_index[int(row["observation"])].append(copy)
    for index, copies in sorted(copies_by_index.items()):
        saved_s = parse_time(outcomes[index]["saved_s"])
        last = max(copies, key=lambda copy: copy.removed_s)
        if math.inf in (saved_s, last.removed_s):
            continue
        archived_s = max(copy.stored_s for copy in copies if network.roles[copy.node] == "station")
        warning_times = find_warning_times(network, copies, archived_s)
        routed = {copy: time_s for copy, time_s in warning_times.items() if network.has_route(copy.node, time_s)}
        if warning_times:
            loss_class = "warned with a route" if routed else "warned without a route"
        else:
            loss_class = "restored after a warning" if find_warning_times(network, copies, saved_s) else "not warned"
        details = [
            f"{copy.node} from {time_s:.0f} s, {copy.state} at {copy.removed_s:.0f} s: "
            + " ".join(f"{name}={size}" for name, size in sum_air_time(network, transfers, copy, time_s).items())
            for copy, time_s in routed.items()
        ]
        size_bytes = observations[index]["size_bytes"]
        yield [index, size_bytes, loss_class, network.roles[last.node], last.state, "; ".join(details)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("run", type=Path)
    arguments = parser.parse_args()
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["observation", "size_bytes", "class", "last_holder", "last_state", "warned_holders"])
    writer.writerows(classify_losses(arguments.scenario, arguments.run))


if __name__ == "__main__":
    main()
