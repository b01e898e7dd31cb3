"""The audited fleet, its contacts and its seeded faults."""

import json
from datetime import UTC, datetime
from itertools import combinations, pairwise
from pathlib import Path
from random import Random

from .record import AUDIT_FAULTS, Contact, Fault, Record

START = datetime(2027, 7, 1, tzinfo=UTC)
SPEED = 15
CYCLE_S = 240
LOAD_END_S = 9 * CYCLE_S
END_S = 14 * CYCLE_S
SHORT_END_S = 6 * CYCLE_S
INTENT_EXPIRY_S = 10 * END_S
PIN_DURATION_S = 3 * SPEED
UPGRADE_START_S = 2 * CYCLE_S
UPGRADE_END_S = 7 * CYCLE_S
ROBOTS = [f"robot-{index}" for index in range(4)]
SATELLITES = [f"satellite-{index}" for index in range(3)]
STATIONS = [f"station-{index}" for index in range(3)]
NODES = ROBOTS + SATELLITES + STATIONS
UPGRADE_ORDERS = ("documented", "random")
DEAD_STATION = STATIONS[0]
BEAM_BPS = 800_000
"""Half of what the four robots' contacts carry together."""
BUDGET_ROBOT = ROBOTS[1]
ORDINARY_PAYLOAD_BYTES = 100_000
LARGE_PAYLOAD_BYTES = 900_000
"""It exceeds an eighth of a pass, so it travels in ranges."""
BUDGET_BYTES = 8_000_000
DISTINCT_KIND = "thaw_hole"
KINDS = {"terrain_scan": 1.0, "thaw_hole": 8.0}
AREA_WEST_EDGES = {f"valley-{index}": -150 + 0.04 * index for index in range(4)}
AREA_SOUTH_EDGE = 68.5
AREA_DEGREES = 0.02
BACKBONES = {"full": list(combinations(STATIONS, 2)), "chain": list(pairwise(STATIONS)), "none": []}
# Robots and satellites must evict, and robot-0 fills with unsaved data during an outage.
QUOTA_MB = {**dict.fromkeys(ROBOTS, 20), ROBOTS[0]: 7, **dict.fromkeys(SATELLITES, 80), **dict.fromkeys(STATIONS, 600)}


def build_contacts(backbone: str) -> list[Contact]:
    """No satellite meets robots and stations at once, so what it receives in a robot's pass is an upload."""
    contacts = [Contact(0, END_S + 4 * CYCLE_S, *pair, 10_000_000) for pair in BACKBONES[backbone]]
    for pass_index, start_s in enumerate(range(0, END_S + 3 * CYCLE_S, CYCLE_S // len(SATELLITES))):
        satellite = SATELLITES[pass_index % len(SATELLITES)]
        for index, robot in enumerate(ROBOTS):
            contacts.append(Contact(start_s + 5 * index, start_s + 5 * index + 55, satellite, robot, 400_000))
        for index, station in enumerate(STATIONS):
            contacts.append(
                Contact(start_s + 80 + 52 * index, start_s + 128 + 52 * index, satellite, station, 6_000_000)
            )
    return sorted(contacts, key=lambda contact: contact.start_s)


def draw_faults(random: Random) -> list[Fault]:
    """Stations lose disks four cycles apart, so no saved observation can lose every copy."""
    faults = []

    def add_fault(kind: str, node: str, start_cycles: float, length_cycles: float, value: float | None = None) -> None:
        faults.append(
            Fault(round(start_cycles * CYCLE_S), round((start_cycles + length_cycles) * CYCLE_S), kind, node, value)
        )

    wiped_station, wipe_cycles = random.choice(STATIONS), random.uniform(2, 2.5)
    add_fault("wipe", wiped_station, wipe_cycles, 0.1)
    # It recovers slowly, and its clock steps twice meanwhile.
    add_fault("link_slow", wiped_station, wipe_cycles, 0.7, 0.05)
    add_fault("clock_skew", wiped_station, wipe_cycles + 0.4, 0.2, 3600)
    add_fault("rollback", random.choice(STATIONS), random.uniform(7, 8), 0.1, 1.5 * CYCLE_S)
    # Nothing captured while only one station runs may be saved.
    for kind, station in zip(("kill", "pause"), random.sample(STATIONS, 2), strict=True):
        add_fault(kind, station, 4, 1.4)
    add_fault("link_down", ROBOTS[0], random.uniform(0.5, 1.5), 1.5)
    for nodes in (ROBOTS[1:], SATELLITES):
        add_fault("wipe", random.choice(nodes), random.uniform(1, 8.5), 0.1)
        add_fault("rollback", random.choice(nodes), random.uniform(2, 8.5), 0.1, random.randint(30, 400))
    for nodes in (ROBOTS, SATELLITES, STATIONS):
        for kind in ("kill", "kill", "kill", "pause", "link_down"):
            add_fault(kind, random.choice(nodes), random.uniform(0.5, 8.5), random.uniform(0.05, 0.3))
        add_fault("link_slow", random.choice(nodes), random.uniform(0.5, 8.5), 0.3, 0.2)
        for offset_s in (random.choice((90, 3600, 400 * 86400)), -random.choice((90, 3600, 400 * 86400))):
            add_fault("clock_skew", random.choice(nodes), random.uniform(0.5, 7.5), random.uniform(0.5, 1.5), offset_s)
    # A constellation has one source of time, so all of a robot's peers can be wrong by the same amount.
    start_cycles, offset_s = random.uniform(0.5, 7.5), random.choice((600, -3600, -30 * 86400))
    for satellite in SATELLITES:
        add_fault("clock_skew", satellite, start_cycles, 1, offset_s)
    return sorted(faults, key=lambda fault: fault.start_s)


def build_dead_station_faults(backbone: str) -> list[Fault]:
    """One station is dead for most of the load, so that saving needs both others. Robot-0 fills in an outage.

    A new fleet claims only once its stations have exchanged states, which takes two cycles without terrestrial links.
    """
    return [
        Fault(CYCLE_S / 2 if BACKBONES[backbone] else 2.5 * CYCLE_S, LOAD_END_S, "kill", DEAD_STATION),
        Fault(CYCLE_S / 2, 3.5 * CYCLE_S, "link_down", ROBOTS[0]),
    ]


def build_short_faults() -> list[Fault]:
    """Two stations save while the third is cut off. One of them then dies, and the other is wiped."""
    rows = [
        (0.7, 1.0, "kill", ROBOTS[2]),
        (1.2, 1.5, "kill", SATELLITES[0]),
        (1.5, 3.0, "link_down", STATIONS[2]),
        (2.0, 2.3, "wipe", SATELLITES[1]),
        (2.7, 4.2, "kill", STATIONS[0]),
        (2.7, 3.0, "wipe", STATIONS[1]),
        (3.5, 3.8, "wipe", ROBOTS[3]),
        (4.8, 5.1, "kill", STATIONS[2]),
    ]
    return [Fault(round(start * CYCLE_S), round(end * CYCLE_S), kind, node) for start, end, kind, node in rows]


def draw_upgrades(random: Random, order: str) -> dict[str, float | None]:
    """Returns each node's time of upgrade. The documented order leaves one satellite and one robot as they are."""
    nodes = STATIONS + SATELLITES[:-1] + ROBOTS[:-1] if order == "documented" else random.sample(NODES, len(NODES))
    period_s = (UPGRADE_END_S - UPGRADE_START_S) // len(nodes)
    starts_s = range(UPGRADE_START_S + period_s // 2, UPGRADE_END_S, period_s)
    return dict.fromkeys(NODES) | dict(zip(nodes, starts_s, strict=True))


def build_upgrade_faults(upgrades_s: dict[str, float | None]) -> list[Fault]:
    kills = [Fault(start_s, start_s + 10, "kill", node) for node, start_s in upgrades_s.items() if start_s is not None]
    # The other outages can all precede the upgrade of robot-0, which would then refuse no put on the audited release.
    return [*kills, Fault(UPGRADE_END_S - CYCLE_S, LOAD_END_S, "link_down", ROBOTS[0])]


def write_scenario(directory: Path, record: Record) -> None:
    def build_area(name: str, west: float) -> object:
        south, east, north = AREA_SOUTH_EDGE, west + AREA_DEGREES, AREA_SOUTH_EDGE + AREA_DEGREES
        ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
        return {"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Polygon", "coordinates": [ring]}}

    areas = [build_area(name, west) for name, west in AREA_WEST_EDGES.items()]
    launcher_faults = [fault for fault in record.faults if fault.kind not in AUDIT_FAULTS]
    files = {
        "scenario.toml": [
            f'name = "audit"\nstart = "{START.isoformat()}"\nduration_s = {END_S + 4 * CYCLE_S}',
            f"warmup_s = 0\ncell_resolution = 10\ncycle_s = {CYCLE_S}",
            *(f"[kinds.{kind}]\nweight = {weight}\nhalf_life_s = 43200" for kind, weight in KINDS.items()),
        ],
        "areas.geojson": [json.dumps({"type": "FeatureCollection", "features": areas})],
        "nodes.csv": [
            "node,role,storage_bytes",
            *(f"{node},{node.split('-')[0]},{QUOTA_MB[node] * 10**6}" for node in NODES),
        ],
        "contacts.csv": [
            "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss",
            *(
                f"{row.start_s},{row.end_s},{row.node_a},{row.node_b},{row.rate_bps},{row.rate_bps},full,10,0.005"
                for row in record.contacts
            ),
        ],
        "faults.csv": [
            "start_s,end_s,fault,node,peer,value",
            *(f"{row.start_s},{row.end_s},{row.kind},{row.node},,{row.value or ''}" for row in launcher_faults),
        ],
        "observations.csv": ["time_s,robot,kind,lat,lon,radius_m,importance,size_bytes"],
        "visits.csv": ["robot,area,declared_s,expected_s,entry_s"],
    }
    if "beam" in record.variants:
        files["beams.csv"] = ["satellite,down_bps,is_multicast", *(f"{node},{BEAM_BPS},true" for node in SATELLITES)]
    directory.mkdir(parents=True)
    for name, lines in files.items():
        (directory / name).write_text("\n".join(lines) + "\n")
