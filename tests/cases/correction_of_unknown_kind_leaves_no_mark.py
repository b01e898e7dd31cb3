"""Expected: the header of a correction travels ahead of its payload, whatever its kind.

Trigger: a hazard is withdrawn at its own position by a correction whose kind the manifest lacks. CONTROL=1 uses passability_note."""

from answers_support import *

quotas = dict.fromkeys(["robot-0", "robot-1", "station-0", "station-1"], 2e8)
with Fleet(
    get_base_port(19480),
    quotas,
    [("robot-0", "station-0"), ("robot-1", "station-0"), ("station-0", "station-1")],
    speed=20,
    cycle_s=600,
) as fleet:
    fleet.declare_intent("robot-1", notice_s=3000)
    hole_id = fleet.put_observation("robot-0")
    fleet.put_observation("robot-0", kind="passability_note" if IS_CONTROL else "withdrawal", supersedes=hole_id)
    require_setup(fleet.wait_until_saved("robot-0"), "a saved correction")
    saved_at_s = fleet.get_time()
    require_setup(
        fleet.wait_until(lambda: (fleet.get_claim("robot-1")[1] or 0) > saved_at_s + 300, 1200),
        "a later claim on robot-1",
    )

    def is_current(name):
        answer = fleet.query_area(name, select="all")
        return not next(entry for entry in answer["features"] + answer["pending"] if entry["id"] == hole_id)[
            "properties"
        ].get("superseded_by")

    states = {name: is_current(name) for name in quotas}
finish_case(any(states.values()), f"the hazard is current on: {states}")
