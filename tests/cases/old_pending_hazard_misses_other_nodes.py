"""Expected: a thaw hole is pending for nine days, because its origin has broken down. A robot that then declares
the area must list it, or say that it lacks history.

VARIANT=satellite: the robot has only a satellite. VARIANT=wipe (default): its station has had a new disk since. VARIANT=restart: its station has restarted.
With CONTROL=1, five days pass."""

from answers_support import *

variant = os.environ.get("VARIANT", "wipe")
quotas = dict.fromkeys(["robot-0", "robot-1", "robot-2", "station-0", "station-1", "satellite-0"], 1e9)
contacts = [("robot-0", "station-0", 1e5), ("robot-1", "station-0"), ("station-0", "station-1")]
contacts += (
    [("robot-2", "satellite-0"), ("satellite-0", "station-0")] if variant == "satellite" else [("robot-2", "station-1")]
)
with Fleet(get_base_port(17680), quotas, contacts, speed=10, cycle_s=120) as fleet:
    fleet.block_link("robot-2")
    require_setup(fleet.put_observation("robot-0", lon=-140), "a small observation")
    hole_id = fleet.put_observation("robot-0", 5_000_000)
    require_setup(fleet.wait_until(lambda: hole_id in list_ids(fleet.query_area("station-1")), 100), "a pending hole")
    fleet.stop_node("robot-0")
    fleet.wait_until_retired(["station-0", "station-1"], 300)
    fleet.skip_time((4.4 if IS_CONTROL else 8.4) * DAY_S)
    fleet.put_observation("robot-1", lon=-140)
    fleet.sleep_for(60)
    fleet.skip_time(0.6 * DAY_S)
    fleet.sleep_for(60)
    if variant != "satellite":
        fleet.stop_node("station-1")
        if variant == "wipe":
            fleet.wipe_disk("station-1")
        fleet.start_node("station-1")
        require_setup(
            fleet.wait_until(lambda: not fleet.get_status("station-1")["catching_up"], 600), "a whole archive"
        )
    fleet.declare_intent("robot-2")
    fleet.unblock_link("robot-2")
    fleet.wait_until(lambda: passes_check(fleet.query_area("robot-2"), 600), 400)
    answers = {name: fleet.query_area(name) for name in ("station-0", "station-1", "robot-2")}
    results = {name: (passes_check(answer, 600), hole_id in list_ids(answer)) for name, answer in answers.items()}
finish_case((True, False) in results.values(), f"(check_limits passes, the hole is listed): {results}")
