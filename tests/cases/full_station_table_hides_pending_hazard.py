"""Expected: a claim stays true when a header is deleted.

The stations list a thaw hole as pending. Its origin then puts more headers than their tables hold, and breaks down before it has
uploaded the hole. The answers of a station and of a robot that then declares the area must list the hole, or say that they
lack history. With CONTROL=1 the origin puts few headers. VARIANT=retract first applies the status's remedy, `fleet retract --source`."""

from concurrent.futures import ThreadPoolExecutor

from answers_support import *

quotas = {"robot-0": 1e9, "robot-1": 1e9, "station-0": 2.2e7, "station-1": 2.2e7}
contacts = [("robot-0", "station-0", 2e5), ("robot-1", "station-0"), ("station-0", "station-1", 4e7)]
with Fleet(get_base_port(17640), quotas, contacts, speed=10, cycle_s=600) as fleet:
    fleet.block_link("robot-1")
    hole_id = fleet.put_observation("robot-0", 10_000_000)
    require_setup(fleet.wait_until(lambda: hole_id in list_ids(fleet.query_area("station-1")), 200), "a pending hole")
    fleet.block_link("robot-0")
    fleet.sleep_for(10)
    flood_start_s = fleet.get_time()
    put_hole = lambda index: fleet.put_observation("robot-0", 50, lat=68.001 + 0.00001 * index, lon=-140)
    require_setup(all(ThreadPoolExecutor(8).map(put_hole, range(200 if IS_CONTROL else 4500))), "acknowledged puts")
    fleet.unblock_link("robot-0")
    fleet.wait_until(lambda: hole_id not in list_ids(fleet.query_area("station-0")), 150)
    fleet.stop_node("robot-0")
    require_setup(fleet.fetch_status("station-0", hole_id) != 200, "a payload that has not arrived")
    print(fleet.get_status("station-0")["warnings"])
    if os.environ.get("VARIANT") == "retract":
        fleet.run_cairn(
            "fleet",
            "retract",
            "--source",
            "robot-0",
            "--since",
            format_time(flood_start_s),
            "--until",
            format_time(fleet.get_time()),
            "--force",
        )
        fleet.publish_manifest("station-0")
    fleet.declare_intent("robot-1")
    fleet.unblock_link("robot-1")
    fleet.wait_until(lambda: passes_check(fleet.query_area("robot-1"), 600), 200)
    answers = {name: fleet.query_area(name) for name in ("station-0", "station-1", "robot-1")}
    results = {
        name: (
            passes_check(answer, 600),
            hole_id in list_ids(answer),
            answer["coverage"]["thaw_hole"]["complete_since"],
        )
        for name, answer in answers.items()
    }
finish_case(
    any(result[:2] == (True, False) for result in results.values()),
    f"(check_limits passes, the hole is listed, complete_since): {results}",
)
