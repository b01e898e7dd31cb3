"""Expected: an intent's `kinds` restricts the payloads that are fetched.

Trigger: the operator adds a kind while a robot, whose intent names only `thaw_hole`, is out of contact.
CONTROL=1 lets the robot get that manifest before the observations exist."""

from answers_support import *

contacts = [("robot-0", "station-0"), ("station-0", "station-1"), ("robot-1", "station-0")]
with Fleet(
    get_base_port(31440), dict.fromkeys(["robot-0", "robot-1", "station-0", "station-1"], 1e8), contacts, cycle_s=600
) as fleet:
    if not IS_CONTROL:
        fleet.block_link("robot-1")
    intent = {"area": "valley", "kinds": ["thaw_hole"], "expected_at": format_time(600)}
    require_setup(fleet.send_request("robot-1", "PUT", "/v1/intents/next", intent)[0] == 200, "an intent")
    fleet.write_file(
        "kinds.toml",
        "".join(
            f"[kinds.{kind}]\nweight = 1.0\nhalf_life_s = 172800\n"
            for kind in ("terrain_scan", "thaw_hole", "passability_note", "crack")
        ),
    )
    fleet.run_cairn("fleet", "update", "--kinds", "kinds.toml")
    fleet.publish_manifest("station-0")
    fleet.sleep_for(40)
    fleet.block_link("robot-1")
    ids = {
        kind: [fleet.put_observation("robot-0", kind=kind, lat=68.005 + 0.004 * index) for index in range(4)]
        for kind in ("thaw_hole", "passability_note", "crack")
    }
    require_setup(fleet.wait_until_saved("robot-0"), "saved observations")
    fleet.sleep_for(20)
    fleet.unblock_link("robot-1")
    require_setup(
        fleet.wait_until(lambda: fleet.count_held("robot-1", ids["thaw_hole"]) == 4, 300), "the thaw holes on robot-1"
    )
    fleet.sleep_for(60)
    counts = {kind: fleet.count_held("robot-1", kind_ids) for kind, kind_ids in ids.items()}
finish_case(counts["crack"] or counts["passability_note"], f"payloads on robot-1, of 4 each: {counts}")
