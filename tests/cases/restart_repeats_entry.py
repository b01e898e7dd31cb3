"""Expected (docs/monitoring.md): an entry is a robot's last query of some ground before it is inside.

Trigger: a robot enters a valley without any of its 20 hazards, and gets them while it works there. Its node then restarts ten
times, and its software queries the valley after each start. Each restart adds an entry with recall 1, so the fleet's entry recall
reads 0.91 in place of 0, and the blind share falls below the 0.1 of `CairnBlindEntries`. Cause: `EntryDetector` keeps its series
only in memory, and begins an entry for a robot that is already inside. CONTROL=1 makes the same queries without restarts.
"""

from fleet_support import *

HAZARD_COUNT, RESTART_COUNT = 20, 10
QUOTAS = {"station-a": 1e9, "station-b": 1e9, "robot-scout": 1e9, "robot-rover": 1e9}
CONTACTS = [("station-a", "station-b", 1e8), ("robot-scout", "station-a"), ("robot-rover", "station-a")]


def get_entry_list():
    return fleet.send_request("station-a", "GET", "/v1/entries?robot=robot-rover")[1]


with Fleet(21600, QUOTAS, CONTACTS, speed=1, cycle_s=60, is_started=False) as fleet:
    fleet.block_link("robot-rover")
    for name in QUOTAS:
        require_setup(fleet.start_node(name), f"{name} to start")
    ids = [
        fleet.put_observation("robot-scout", time_s=-7200, lat=68.005 + 0.001 * index) for index in range(HAZARD_COUNT)
    ]
    require_setup(all(ids) and fleet.wait_until_saved("robot-scout", 60), "the hazards to be saved")
    fleet.send_request("robot-rover", "PUT", "/v1/position", {"lat": 67.995, "lon": -150.0})
    require_setup(fleet.declare_intent("robot-rover", notice_s=60) == 200, "an accepted intent")
    require_setup(not fleet.query_area("robot-rover")["features"], "an empty answer before the entry")
    time.sleep(1)
    fleet.send_request("robot-rover", "PUT", "/v1/position", {"lat": 68.002, "lon": -150.0})
    time.sleep(1)
    fleet.query_area("robot-rover")
    fleet.unblock_link("robot-rover")
    require_setup(
        fleet.wait_until(lambda: len(fleet.query_area("robot-rover")["features"]) == HAZARD_COUNT, 60),
        "the hazards to arrive",
    )
    for _ in range(RESTART_COUNT):
        if os.environ.get("CONTROL") != "1":
            fleet.stop_node("robot-rover", signal.SIGTERM)
            require_setup(fleet.start_node("robot-rover"), "the robot to start")
        fleet.query_area("robot-rover")
        time.sleep(1.5)

    # A robot reports at least every ten minutes.
    stopped_s = fleet.get_time()
    for _ in range(2):
        fleet.skip_time(610)
        time.sleep(8)
    reported_at = fleet.send_request("station-a", "GET", "/v1/passes?robot=robot-rover")[1]["robots"][0]["reported_at"]
    require_setup(reported_at and parse_time(reported_at) > stopped_s + 600, "a report from after the last query")
    require_setup(
        fleet.wait_until(lambda: {entry["state"] != "pending" for entry in get_entry_list()["entries"]} == {True}, 30),
        "evaluated entries",
    )
    print(fleet.run_cairn("entries", *fleet.get_connection_arguments("station-a")))
    summary = get_entry_list()["summary"]
    finish_case(
        summary["entry_count"] != 1,
        f"the robot entered once, blind; the station reports {summary['entry_count']} entries, "
        f"{summary['blind_count']} blind, with recall {summary['entry_recall']:.2f}",
    )
