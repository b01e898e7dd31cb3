"""Find the period in which promise 5 most overloads the robots' uplinks, given a run without faults.

Usage: python -m tools.robot_route_bound SCENARIO RUN

For a station and a period, the demand is the observations that the run saved in it, that are due at the station in it,
and that no route without a robot's upload brings there in time. Each must cross an uplink that is open in the period,
to a satellite that has such a route. If the demand exceeds the wire capacity of those uplinks, no way of relaying
keeps the promise, even if all other links are unlimited and robots upload nothing else.
"""

import argparse
import bisect
import csv
import gzip
import itertools
import math
import tomllib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

MAX_UPLOAD_COUNT = 8
# Periods start and end at multiples of this.
STEP_S = 600

Contact = tuple[float, float, str, str]
Profiles = dict[str, tuple[list[float], list[tuple[float, ...]]]]
# Bytes by the first and the last step of a period.
Volumes = Counter[tuple[int, int]]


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


def find_arrivals(profiles: Profiles, holders: list[str], time_s: float) -> list[float]:
    """Return the earliest arrivals from `holders` at `time_s`, by upload limit and station."""
    held = (profiles[holder] for holder in holders)
    rows = [rows[bisect.bisect_left(departures, -time_s) - 1] for departures, rows in held]
    return [max(time_s, min(column)) for column in zip(*rows, strict=True)]


def accumulate_volumes(volumes: Volumes, step_count: int) -> Volumes:
    """Return for every period the bytes of all periods within it."""
    totals = Volumes()
    for first in reversed(range(step_count)):
        starting_bytes = 0
        for last in range(step_count):
            starting_bytes += volumes[first, last]
            totals[first, last] = starting_bytes + totals[first + 1, last]
    return totals


def iter_saved(scenario: Path, run: Path) -> Iterator[tuple[int, float, list[str], dict[str, float]]]:
    """Yield each saved observation's size, save time, holders at that time, and storage time by node."""
    sizes = [int(row["size_bytes"]) for row in read_rows(scenario, "observations")]
    saved_times_s = [float(row["saved_s"] or "inf") for row in read_rows(run, "outcomes")]
    for index, rows in itertools.groupby(read_rows(run, "copies"), lambda row: int(row["observation"])):
        saved_s, copies = saved_times_s[index], list(rows)
        held = (row for row in copies if float(row["stored_s"]) <= saved_s < float(row["removed_s"] or "inf"))
        if holders := [row["node"] for row in held]:
            yield sizes[index], saved_s, holders, {row["node"]: float(row["stored_s"]) for row in copies}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("run", type=Path)
    arguments = parser.parse_args()
    settings = tomllib.loads((arguments.scenario / "scenario.toml").read_text())
    limit_s, duration_s = 2 * settings.get("cycle_s", 6000), settings["duration_s"]
    roles = {row["node"]: row["role"] for row in read_rows(arguments.scenario, "nodes")}
    stations = [node for node, role in roles.items() if role == "station"]
    rows = list(read_rows(arguments.scenario, "contacts"))
    contacts = [(float(row["start_s"]), float(row["end_s"]), row["node_a"], row["node_b"]) for row in rows]
    profiles = compute_profiles(contacts, roles, stations)
    demands, capacities = [Volumes() for _ in stations], [Volumes() for _ in stations]

    def to_step(time_s: float) -> int:
        return int(min(time_s, duration_s) // STEP_S)

    for row, (start_s, end_s, node_a, node_b) in zip(rows, contacts, strict=True):
        for sender, receiver, rate in [(node_a, node_b, "rate_ab_bps"), (node_b, node_a, "rate_ba_bps")]:
            if roles[sender] == "robot":
                for capacity, arrival_s in zip(capacities, find_arrivals(profiles, [receiver], start_s), strict=False):
                    capacity[to_step(end_s), to_step(arrival_s)] += math.ceil((end_s - start_s) * float(row[rate]) / 8)
    late_count = 0
    for size_bytes, saved_s, holders, stored_s in iter_saved(arguments.scenario, arguments.run):
        arrivals_s = find_arrivals(profiles, holders, saved_s)
        earliest = zip(stations, arrivals_s[-len(stations) :], strict=True)
        late_count += any(stored_s.get(station, duration_s) > time_s + limit_s for station, time_s in earliest)
        for demand, direct_s, earliest_s in zip(demands, arrivals_s, arrivals_s[-len(stations) :], strict=False):
            if direct_s > earliest_s + limit_s:
                demand[to_step(saved_s), to_step(earliest_s + limit_s)] += size_bytes
    print(f"{late_count} observations are late by some route")
    for station, *volumes in zip(stations, demands, capacities, strict=True):
        demand, capacity = (accumulate_volumes(entry, to_step(duration_s)) for entry in volumes)
        ratio, (first, last) = max((demand[period] / max(capacity[period], 1), period) for period in demand)
        print(
            f"{station}, {first * STEP_S} to {(last + 1) * STEP_S} s: demand {demand[first, last] / 1e9:.1f} GB, "
            f"uplinks {capacity[first, last] / 1e9:.1f} GB, ratio {ratio:.2f}"
        )


if __name__ == "__main__":
    main()
