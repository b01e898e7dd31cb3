"""Expected: the mark of a distant correction reaches a robot behind a satellite.

Triggers: the correction arrives before its predecessor; both are 30 days old when the robot declares its intent, after
restarts. CONTROL=1 has an error of 0.2 degrees instead of 3."""

from answers_support import *

quotas = dict.fromkeys(["robot-0", "robot-1", "robot-2", "satellite-0", "station-0", "station-1"], 2e8)
contacts = [
    ("robot-0", "station-0"),
    ("robot-2", "station-1"),
    ("station-0", "station-1"),
    ("satellite-0", "station-0"),
    ("robot-1", "satellite-0"),
]
with Fleet(get_base_port(10440), quotas, contacts, speed=20) as fleet:
    put_correction = lambda name, wrong_id, **parameters: fleet.put_observation(
        name, lat=68.015 + (0.2 if IS_CONTROL else 3), supersedes=wrong_id, **parameters
    )
    ids = {"old": fleet.put_observation("robot-0")}
    put_correction("robot-2", ids["old"])
    require_setup(fleet.wait_until_saved("robot-0") and fleet.wait_until_saved("robot-2"), "the old pair to be saved")
    fleet.skip_time(30 * DAY_S)
    fleet.put_observation("robot-0", lat=60), fleet.wait_until_saved("robot-0")
    for name in ("station-0", "satellite-0"):
        fleet.sleep_for(60), fleet.stop_node(name), fleet.start_node(name)
    fleet.declare_intent("robot-1", notice_s=3000)
    fleet.block_link("robot-0")
    ids["late"] = fleet.put_observation("robot-0", lon=-150.01)
    put_correction("robot-2", ids["late"])
    require_setup(fleet.wait_until_saved("robot-2"), "the early correction to be saved")
    fleet.unblock_link("robot-0")
    require_setup(
        fleet.wait_until(lambda: set(ids.values()) <= list_ids(fleet.query_area("robot-1")), 900),
        "the predecessors on robot-1",
    )

    def list_unmarked():
        answer = fleet.query_area("robot-1")
        current_ids = {
            entry["id"]
            for entry in answer["features"] + answer["pending"]
            if not entry["properties"].get("superseded_by")
        }
        return [name for name, observation_id in ids.items() if observation_id in current_ids]

    fleet.wait_until(lambda: not list_unmarked(), 600)
    unmarked = list_unmarked()
finish_case(unmarked, f"listed without superseded_by: {unmarked}")
