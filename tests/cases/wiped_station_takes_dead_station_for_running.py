"""Expected: after a wipe beside a dead station, an idle robot's passes carry at most 1% of their volume more than before.

It is simulated. All running stations share terrestrial links, so none needs relayed receipts. CONTROL=1 restarts the station
with its disk.

Cause: the new disk receives the dead station's last health record from a satellite, so `is_presumed_alive` takes that station
for running. The station then sets `needs_receipts`, and every robot's link carries every receipt, without a limit, for 8 cycles.
"""

import csv
import itertools

from simulation_support import *

ROBOT_COUNT, DURATION_S, PASS_S, PASS_RATE_BPS = 60, 2000, 150, 128_000
PASS_STARTS_S = (500, 700, 1300, 1550, 1800)
stations, robots = [f"station-{index}" for index in range(6)], [f"robot-{index}" for index in range(ROBOT_COUNT)]
# With a delay of 300 ms between stations, the satellite's records arrive before theirs.
contacts = [(0, DURATION_S, *pair, 20_000_000, 300) for pair in itertools.combinations(stations, 2)]
contacts += [
    (0, 140, "satellite-0", "station-5", 20_000_000, 8),
    (140, DURATION_S, "satellite-0", "station-0", 20_000_000, 8),
]
contacts += [
    (start_s, start_s + 100, robot, "satellite-0", 2_000_000, 8)
    for robot in robots
    for start_s in range(0, DURATION_S - 100, 250)
]
contacts += [(start_s, start_s + PASS_S, "robot-idle", "satellite-0", PASS_RATE_BPS, 8) for start_s in PASS_STARTS_S]
contacts.sort()
capture_times_s = [*range(200, 221), *range(300, DURATION_S - 100, 200)]
tables = {
    "nodes": [
        "node,role,storage_bytes",
        *(f"{name},{name.split('-')[0]},50000000" for name in [*robots, "robot-idle", "satellite-0", *stations]),
    ],
    "contacts": [
        "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss",
        *(
            f"{start_s},{end_s},{a},{b},{rate},{rate},full,{delay_ms},0"
            for start_s, end_s, a, b, rate, delay_ms in contacts
        ),
    ],
    "observations": [
        "time_s,robot,kind,lat,lon,radius_m,importance,size_bytes",
        *(
            f"{time_s},{robot},terrain_scan,{60 + index / 50},-100,60,0.5,1000"
            for time_s in capture_times_s
            for index, robot in enumerate(robots)
        ),
    ],
    "visits": ["robot,area,declared_s,expected_s,entry_s"],
    "faults": [
        "start_s,end_s,fault,node,peer,value",
        "150,,kill,station-5,,",
        f"900,960,{'kill' if IS_CONTROL else 'wipe'},station-0,,",
    ],
}
files = {f"{name}.csv": "\n".join(rows) for name, rows in tables.items()}
files["areas.geojson"] = '{"type": "FeatureCollection", "features": []}'
files["scenario.toml"] = (
    f'name = "case"\nstart = "2027-07-01T00:00:00Z"\nduration_s = {DURATION_S}\nwarmup_s = 0\ncell_resolution = 10\ncycle_s = 6000\n'
    "[kinds.terrain_scan]\nweight = 1.0\nhalf_life_s = 259200\n"
)
for name, text in files.items():
    with open(f"{DIRECTORY}/{name}", "w") as file:
        file.write(text)

run_cairn("simulate . --output run")
links = [link for link in csv.DictReader(open(f"{DIRECTORY}/run/links.csv")) if link["sender"] == "satellite-0"]
received_bytes = [int(link["wire_bytes"]) for link in links if contacts[int(link["contact"])][2] == "robot-idle"]
require_setup(
    len(received_bytes) == len(PASS_STARTS_S) and all(received_bytes), f"only working passes, not {received_bytes}"
)
before_bytes, after_bytes = received_bytes[:2], received_bytes[2:]
limit_bytes = max(before_bytes) + PASS_S * PASS_RATE_BPS / 8 / 100
finish_case(
    min(after_bytes) > limit_bytes,
    f"bytes per pass: {before_bytes} before the fault, and {after_bytes} after it; the limit is {limit_bytes:.0f}",
)
