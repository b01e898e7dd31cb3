"""Expected: a superseded scan is marked on the robots that hold it.

Trigger: a scan was put with a latitude that is 3 degrees off, and is corrected at its true position. CONTROL=1 has an error of
0.2 degrees."""

from answers_support import *

CYCLE_S = 120
quotas = dict.fromkeys(["robot-0", "robot-1", "station-0", "station-1"], 2e8)
contacts = [("robot-0", "station-0"), ("station-0", "station-1"), ("robot-1", "station-0")]
with Fleet(get_base_port(10440), quotas, contacts, speed=20, cycle_s=CYCLE_S) as fleet:
    get_entry = lambda answer: next(
        (entry for entry in answer["features"] + answer["pending"] if entry["id"] == wrong_id), None
    )
    is_current = lambda answer: (
        get_entry(answer) is not None and not get_entry(answer)["properties"].get("superseded_by")
    )
    fleet.declare_intent("robot-1", notice_s=3000)
    wrong_id = fleet.put_observation("robot-0", kind="terrain_scan")
    require_setup(fleet.wait_until(lambda: is_current(fleet.query_area("robot-1")), 600), "the scan on robot-1")
    fleet.put_observation("robot-0", kind="terrain_scan", lat=68.015 + (0.2 if IS_CONTROL else 3), supersedes=wrong_id)
    require_setup(fleet.wait_until(lambda: not is_current(fleet.query_area("station-0")), 600), "the mark at station-0")
    fleet.wait_until(lambda: not is_current(fleet.query_area("robot-1")), 3 * CYCLE_S)
    answer = fleet.query_area("robot-1")
finish_case(is_current(answer), f"the robot lists the corrected scan without superseded_by: {is_current(answer)}")
