"""Bound the robot uploads that promise 5 needs, given when and where a run without faults saved each observation.

Usage: python -m tools.robot_route_bound SCENARIO RUN

Every other link is taken to be unlimited, and one upload may serve every station.
"""

import argparse
import bisect
import csv
import gzip
import itertools
import math
import tomllib
from collections.abc import Iterator
from pathlib import Path

MAX_UPLOAD_COUNT = 8
# The share of the wire rate that is left after packet headers.
PAYLOAD_EFFICIENCY = 0.952

Contact = tuple[float, float, str, str]
Profiles = dict[str, tuple[list[float], list[tuple[float, ...]]]]


def read_rows(directory: Path, name: str) -> Iterator[dict[str, str]]:
    path = directory / f"{name}.csv"
    with path.open() if path.exists() else gzip.open(f"{path}.gz", "rt") as file:
        yield from csv.DictReader(file)


def compute_profiles(contacts: list[Contact], roles: dict[str, str], stations: list[str]) -> Profiles:
    """Return, by node, negated departure times and the earliest arrivals by upload limit and station."""
    width = len(stations)
    arrivals = dict.fromkeys(roles, (math.inf,) * (width * (MAX_UPLOAD_COUNT + 1)))
    profiles = {node: ([-math.inf], [arrivals[node]]) for node in roles}
    closed, opened = sorted(contacts, key=lambda contact: contact[1]), []
    times_s = sorted({time_s for contact in contacts for time_s in contact[:2]}, reverse=True)
    for end_s, start_s in itertools.pairwise(times_s):
        while closed and closed[-1][1] >= end_s:
            opened.append(closed.pop())
        opened = [contact for contact in opened if contact[0] <= start_s]
        previous = dict(arrivals)
        for index, station in enumerate(stations):
            row = enumerate(arrivals[station])
            arrivals[station] = tuple(start_s if column % width == index else time_s for column, time_s in row)
        changed = set(roles)
        while changed:
            hops = [hop for *_, a, b in opened for hop in [(a, b), (b, a)] if hop[1] in changed]
            changed = set()
            for sender, receiver in hops:
                onward = arrivals[receiver]
                if roles[sender] == "robot":
                    onward = (math.inf,) * width + onward[:-width]
                best = tuple(map(min, arrivals[sender], onward))
                if best != arrivals[sender]:
                    arrivals[sender] = best
                    changed.add(sender)
        for node, (departures, rows) in profiles.items():
            if arrivals[node] != previous[node]:
                departures.append(-end_s)
                rows.append(arrivals[node])
    return profiles


def count_uploads(profiles: Profiles, holders: list[str], saved_s: float, station_count: int, limit_s: float) -> int:
    """Return the fewest uploads with which the farthest station gets an observation by its deadline."""
    rows = [rows[bisect.bisect_left(departures, -saved_s) - 1] for departures, rows in map(profiles.get, holders)]
    arrivals = [max(saved_s, min(column)) for column in zip(*rows, strict=True)]
    by_station = (arrivals[index::station_count] for index in range(station_count))
    return max(sum(time_s > times_s[-1] + limit_s for time_s in times_s if time_s < math.inf) for times_s in by_station)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("run", type=Path)
    arguments = parser.parse_args()
    limit_s = 2 * tomllib.loads((arguments.scenario / "scenario.toml").read_text()).get("cycle_s", 6000)
    roles = {row["node"]: row["role"] for row in read_rows(arguments.scenario, "nodes")}
    stations = [node for node, role in roles.items() if role == "station"]
    contacts, spare_bytes = [], 0.0
    for row in read_rows(arguments.scenario, "contacts"):
        start_s, end_s = float(row["start_s"]), float(row["end_s"])
        contacts.append((start_s, end_s, row["node_a"], row["node_b"]))
        for node, rate in [("node_a", "rate_ab_bps"), ("node_b", "rate_ba_bps")]:
            if roles[row[node]] == "robot":
                spare_bytes += (end_s - start_s) * float(row[rate]) / 8 * PAYLOAD_EFFICIENCY * (1 - float(row["loss"]))
    sizes = [int(row["size_bytes"]) for row in read_rows(arguments.scenario, "observations")]
    saved_times_s = [float(row["saved_s"] or "inf") for row in read_rows(arguments.run, "outcomes")]
    spare_bytes -= sum(size for size, saved_s in zip(sizes, saved_times_s, strict=True) if saved_s < math.inf)
    profiles, observation_count, upload_bytes = compute_profiles(contacts, roles, stations), 0, 0
    for index, copies in itertools.groupby(read_rows(arguments.run, "copies"), lambda row: int(row["observation"])):
        saved_s = saved_times_s[index]
        holders = [
            row["node"] for row in copies if float(row["stored_s"]) <= saved_s < float(row["removed_s"] or "inf")
        ]
        upload_count = count_uploads(profiles, holders, saved_s, len(stations), limit_s) if holders else 0
        observation_count += upload_count > 0
        upload_bytes += upload_count * sizes[index]
    print(f"{observation_count} observations need {upload_bytes / 1e9:.1f} GB of further uploads")
    print(f"the robots' uplinks have {spare_bytes / 1e9:.1f} GB beyond the saved bytes")


if __name__ == "__main__":
    main()
