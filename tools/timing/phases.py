"""Prints where the scenario time of a traced run goes: by phase, by link, and for the robots that finish last.

Usage: python -m tools.timing.phases SCENARIO RUN

The job is to upload, save, replicate and release everything that is captured before `warmup_s`.
"""

import argparse
import itertools
import math
import statistics
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import duckdb

from tools.losses.classify_losses import Network, Window, parse_time, read_faults, read_table

# The share of a link's bytes that IP, UDP and QUIC headers leave for payloads.
PAYLOAD_SHARE = 0.96
PHASES = {
    "uploaded_s": "On another node",
    "archived_s": "At a station",
    "saved_s": "Saved",
    "replicated_s": "At every station",
    "released_s": "Released by its robot",
}


class Links:
    """The windows of a scenario that worked, and their real rates."""

    def __init__(self, scenario: Path) -> None:
        self.network = Network(scenario)
        self.slowdowns = defaultdict(list)
        for fault in read_faults(scenario):
            if fault["fault"] == "link_slow":
                period = float(fault["start_s"]), parse_time(fault["end_s"])
                self.slowdowns[fault["node"], fault["peer"]].append((*period, float(fault["value"])))

    def compute_bytes_per_s(self, node: str, window: Window) -> float:
        keys = [(node, window.peer), (window.peer, node), (node, ""), (window.peer, "")]
        slowdowns = (slowdown for key in keys for slowdown in self.slowdowns[key])
        factors = (factor for start_s, end_s, factor in slowdowns if start_s <= window.start_s < end_s)
        return window.rate_bps / 8 * min(factors, default=1.0)

    def compute_upload_end_s(self, robot: str, captures: Sequence[tuple[float, int]]) -> float:
        """Returns the earliest time by which the windows of `robot` can carry `captures`, which are in order."""
        windows = iter(sorted(self.network.windows[robot], key=lambda window: window.start_s))
        time_s, end_s, bytes_per_s = 0.0, 0.0, 0.0
        for captured_s, size_bytes in captures:
            time_s, remaining_bytes = max(time_s, captured_s), float(size_bytes)
            while (available_bytes := max(end_s - time_s, 0) * bytes_per_s) < remaining_bytes:
                if (window := next(windows, None)) is None:
                    return math.inf
                remaining_bytes -= available_bytes
                time_s, end_s = max(time_s, window.start_s), window.end_s
                bytes_per_s = PAYLOAD_SHARE * self.compute_bytes_per_s(robot, window)
            time_s += remaining_bytes / bytes_per_s
        return time_s

    def compute_phase_limits_s(self, robot: str, start_s: float) -> list[float]:
        """Returns the earliest end of each phase at unlimited capacity, for a payload that can leave at `start_s`."""
        roles = self.network.roles
        arrivals = {node: time_s for (node, _), time_s in self.network.compute_arrivals([(robot, start_s)]).items()}
        stations = sorted((arrivals.get(node, math.inf), node) for node in roles if roles[node] == "station")
        saved_s, second_station = stations[1]
        returns = self.network.compute_arrivals([(second_station, saved_s)])
        uploaded_s = min((time_s for node, time_s in arrivals.items() if node != robot), default=math.inf)
        released_s = min((time_s for (node, _), time_s in returns.items() if node == robot), default=math.inf)
        return [uploaded_s, stations[0][0], saved_s, stations[-1][0], released_s]


def format_quantiles(times_s: Iterable[float], quantiles: Sequence[float]) -> str:
    ordered = sorted(times_s)
    selected = (ordered[math.ceil(quantile * (len(ordered) - 1))] for quantile in quantiles)
    return "; ".join(f"{time_s / 60:.0f}" if math.isfinite(time_s) else "never" for time_s in selected)


def print_table(titles: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [titles, ["---"] * len(titles), *rows]:
        print("|", " | ".join(map(str, row)), "|")
    print()


def load_job(scenario: Path, run: Path, job_end_s: float) -> duckdb.DuckDBPyConnection:
    """Returns a database whose table `job` has the end of each phase for each observation of the job."""
    database = duckdb.connect()
    for directory, name in [(scenario, "observations"), (scenario, "nodes"), (scenario, "contacts"), (run, "outcomes")]:
        database.read_csv(directory / f"{name}.csv").to_table(name)
    database.read_csv(run / "transfers.csv").to_view("transfers")
    columns = ", ".join(f"coalesce({phase}::DOUBLE, 'inf') AS {phase}" for phase in PHASES)
    database.execute(
        f"""CREATE TABLE job AS
        WITH arrivals AS (
            SELECT observation, min(transfers.end_s) AS uploaded_s,
                min(transfers.end_s) FILTER (role = 'station') AS archived_s
            FROM transfers JOIN contacts ON contacts.rowid = contact
                JOIN nodes ON node = if(sender = node_a, node_b, node_a)
                JOIN observations ON observations.rowid = observation
            WHERE offset_bytes + bytes = size_bytes GROUP BY ALL)
        SELECT robot, time_s, size_bytes, {columns}
        FROM outcomes LEFT JOIN arrivals USING (observation) JOIN observations ON observations.rowid = observation
        WHERE time_s < ? AND status = 'accepted'""",
        [job_end_s],
    )
    return database


def print_phases(links: Links, database: duckdb.DuckDBPyConnection, job_end_s: float) -> None:
    latest_times = ", ".join(f"max({phase})" for phase in PHASES)
    query = f"SELECT robot, list((time_s, size_bytes) ORDER BY time_s), {latest_times} FROM job GROUP BY robot"
    robots = database.sql(query).fetchall()
    upload_limits_s = [links.compute_upload_end_s(robot, captures) for robot, captures, *_ in robots]
    # The last byte leaves just before the upload's end.
    robot_limits = [
        links.compute_phase_limits_s(row[0], end_s - 1e-3) for row, end_s in zip(robots, upload_limits_s, strict=True)
    ]
    # One capture of each robot, at evenly spread positions among its captures.
    samples = [(row[0], row[1][index * len(row[1]) // len(robots)][0]) for index, row in enumerate(robots)]
    sample_limits = [[end_s - sample[1] for end_s in links.compute_phase_limits_s(*sample)] for sample in samples]
    rows = []
    for index, (phase, title) in enumerate(PHASES.items()):
        delays_s = (delay_s for (delay_s,) in database.sql(f"SELECT {phase} - time_s FROM job").fetchall())
        rows.append(
            [
                title,
                format_quantiles(delays_s, [0.5, 0.9, 0.99]),
                format_quantiles((limits[index] for limits in sample_limits), [0.5, 0.9, 0.99]),
                format_quantiles((row[2 + index] - job_end_s for row in robots), [0.5, 0.9, 1]),
                format_quantiles((limits[index] - job_end_s for limits in robot_limits), [0.5, 0.9, 1]),
            ]
        )
    titles = ["Minutes until", "One observation: 50%; 90%; 99%", "Limit", "All of a robot's: 50%; 90%; last", "Limit"]
    print_table(titles, rows)


def print_link_use(links: Links, scenario: Path, run: Path, duration_s: float) -> None:
    """A sender with several links at once counts each, so only the last column is a share of a node's time."""
    roles, contacts = links.network.roles, read_table(scenario / "contacts.csv")
    totals: dict[tuple[str, str], defaultdict[str, float]] = defaultdict(lambda: defaultdict(float))
    for row in read_table(run / "links.csv"):
        contact = contacts[int(row["contact"])]
        is_forward = row["sender"] == contact["node_a"]
        total = totals[roles[row["sender"]], roles[contact["node_b" if is_forward else "node_a"]]]
        planned_s = float(contact["end_s"]) - float(contact["start_s"])
        total["planned_bytes"] += planned_s * float(contact["rate_ab_bps" if is_forward else "rate_ba_bps"]) / 8
        total["wire_bytes"] += int(row["wire_bytes"])
        total["payload_bytes"] += int(row["new_payload_bytes"])
    for node, windows in links.network.windows.items():
        linked_until_s: dict[str, float] = defaultdict(float)
        for window in sorted(windows, key=lambda window: window.start_s):
            peer_role = roles[window.peer]
            total = totals[roles[node], peer_role]
            total["working_bytes"] += (window.end_s - window.start_s) * links.compute_bytes_per_s(node, window)
            total["linked_s"] += max(window.end_s - max(window.start_s, linked_until_s[peer_role]), 0)
            linked_until_s[peer_role] = max(linked_until_s[peer_role], window.end_s)
    rows = []
    for (sender, receiver), total in sorted(totals.items()):
        levels = [0, *(total[f"{name}_bytes"] for name in ("payload", "wire", "working", "planned"))]
        if not levels[-1]:
            continue
        shares = [(upper - lower) / levels[-1] for lower, upper in itertools.pairwise(levels)]
        shares.append(1 - total["linked_s"] / duration_s / list(roles.values()).count(sender))
        rows.append([f"{sender} to {receiver}", *(f"{share:.1%}" for share in shares)])
    print_table(["Planned capacity", "New payload", "Other bytes", "Idle", "Lost to faults", "Time unlinked"], rows)


def print_last_robots(links: Links, database: duckdb.DuckDBPyConnection, job_end_s: float) -> None:
    query = """SELECT robot, sum(size_bytes), avg((uploaded_s = 'inf')::INT),
            quantile_disc(saved_s - uploaded_s, 0.9) FILTER (saved_s < 'inf')
        FROM job GROUP BY robot ORDER BY max(saved_s), count() FILTER (saved_s = 'inf')"""
    robots = []
    for robot, captured_bytes, unsent_share, orbit_s in database.sql(query).fetchall():
        capacity_bytes = sum(
            max(min(window.end_s, job_end_s) - window.start_s, 0) * links.compute_bytes_per_s(robot, window)
            for window in links.network.windows[robot]
        )
        robots.append([captured_bytes / 1e9, PAYLOAD_SHARE * capacity_bytes / 1e9, unsent_share, (orbit_s or 0) / 60])
    first_count = len(robots) * 9 // 10
    groups = {"The first 90%": robots[:first_count], "The last 10%": robots[first_count:]}
    print_table(
        [
            "Robots, by their last save",
            "GB captured",
            "GB of uplink",
            "Share never sent",
            "Upload to save, p90 minutes",
        ],
        (
            [title, *(f"{statistics.mean(column):.3f}" for column in zip(*rows, strict=True))]
            for title, rows in groups.items()
            if rows
        ),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("run", type=Path)
    arguments = parser.parse_args()
    settings = tomllib.loads((arguments.scenario / "scenario.toml").read_text())
    links, database = Links(arguments.scenario), load_job(arguments.scenario, arguments.run, settings["warmup_s"])
    print_phases(links, database, settings["warmup_s"])
    print_link_use(links, arguments.scenario, arguments.run, settings["duration_s"])
    print_last_robots(links, database, settings["warmup_s"])


if __name__ == "__main__":
    main()
