"""Expected: renewals end 16 cycles after an upload, so that another satellite delivers it.

Trigger: as full_station_renews_lease.py, but the robot has its passes, and captures, only in every fourth cycle.
CONTROL=1 has them in every second cycle."""

from custody_support import *

CYCLE_S, CYCLE_COUNT, FIRST_PASS_S = 120, 40, 180
INTERVAL_CYCLES = 2 if IS_CONTROL else 4
stations, satellites = ["station-0", "station-1", "station-2"], ["satellite-0", "satellite-1"]
contacts = [
    ("station-0", "station-1"),
    ("station-0", "station-2"),
    ("station-1", "station-2"),
    ("robot-1", "station-1", 2e7),
]
for start_s in range(FIRST_PASS_S, FIRST_PASS_S + (CYCLE_COUNT + 4) * CYCLE_S, CYCLE_S):
    for offset_s, pair in zip(
        (0, 60, 30, 90),
        [
            ("robot-0", "satellite-0"),
            ("satellite-0", "station-0"),
            ("robot-0", "satellite-1"),
            ("satellite-1", "station-1"),
        ],
        strict=False,
    ):
        if pair[0] != "robot-0" or (start_s - FIRST_PASS_S) // CYCLE_S % INTERVAL_CYCLES == 0:
            contacts.append((*pair, 2e6, start_s + offset_s, start_s + offset_s + 25))
quotas = {**dict.fromkeys(["robot-0", "robot-1", *satellites, *stations], 2e8), "station-0": 4e6}
with Fleet(get_base_port(11160), quotas, contacts, speed=30, cycle_s=CYCLE_S, is_started=False) as fleet:
    put_scan = lambda index: fleet.put_observation("robot-0", 100000, kind="terrain_scan", lat=66 + index * 1e-3)
    with fleet.hold_clocks():
        for name in quotas:
            fleet.start_node(name)
        for index in range(80):
            fleet.put_observation("robot-1", 50000, kind="terrain_scan", lat=60 + index * 1e-3)
        ids, later_ids = [put_scan(index) for index in range(5)], []
    for index in range(CYCLE_COUNT):
        fleet.sleep_for(FIRST_PASS_S + index * CYCLE_S + 27 - fleet.get_time())
        if index == 0:
            require_setup(
                fleet.count_held("satellite-0", ids) == len(ids) and fleet.get_status("station-0")["full"],
                "an upload to satellite-0, and a full station-0",
            )
        if index % INTERVAL_CYCLES == 0:
            later_ids.append(put_scan(10 + index))
        if (archived_count := fleet.count_held("station-2", ids)) == len(ids):
            break
    later_count = fleet.count_held("station-2", later_ids)
    require_setup(
        archived_count == len(ids) or later_count > len(later_ids) / 2,
        f"satellite-1 to deliver most later captures, not {later_count}",
    )
finish_case(
    archived_count < len(ids),
    f"after {index} cycles, the stations have {archived_count} of {len(ids)} first observations, and {later_count} of {len(later_ids)} later ones",
)
