"""Expected: a revoked robot's observations replace nothing of other robots, unless the operator confirms them.

Before its cutoff, robot-2 dates a withdrawal of robot-1's hazard, a correction of one of its scans, and a wide scan over
another. robot-0 therefore fetches neither scan. Queries, watches and the listing must follow the revocation, the confirmations
and their undoing. An unconfirmed correction does not replace robot-2's own hazard either, confirmed or not."""

from answers_support import *

quotas = dict.fromkeys(["robot-0", "robot-1", "robot-2", "station-0", "station-1"], 1e9)
contacts = [(name, "station-0") for name in quotas if name != "station-0"]
READERS = ["station-0", "robot-0"]

with Fleet(get_base_port(19640), quotas, contacts) as fleet:

    def put_scan(name, size_bytes, time_s, lon, radius_m):
        return fleet.put_observation(name, size_bytes, time_s, kind="terrain_scan", lon=lon, radius_m=radius_m)

    def get_marks(entries):
        return {entry["id"]: entry["properties"].get("superseded_by", []) for entry in entries}

    def list_unconfirmed_ids(entries):
        return {entry["id"] for entry in entries if entry["properties"].get("is_unconfirmed")}

    def list_current_names(reader):
        answer = fleet.query_area(reader)
        marks = get_marks(answer["features"] + answer["pending"])
        return {name for name, observation_id in ids.items() if marks.get(observation_id) == []}

    def wait_until_current(expected_names):
        return fleet.wait_until(lambda: all(list_current_names(name) == expected_names for name in READERS), 300)

    def check_change(arguments, expected_names):
        answers = {name: fleet.query_area(name) for name in READERS}
        fleet.run_cairn("fleet", *arguments)
        fleet.publish_manifest("station-0")
        if not wait_until_current(expected_names):
            finish_case(True, f"current after {arguments}: { ({name: list_current_names(name) for name in READERS}) }")
        for name, answer in answers.items():
            watched = {entry["id"]: entry for entry in answer["features"] + answer["pending"]}
            apply_changes(watched, fleet.watch_area(name, answer["cursor"])[1])
            queried = fleet.query_area(name)
            entries = queried["features"] + queried["pending"]
            if any(read(watched.values()) != read(entries) for read in (get_marks, list_unconfirmed_ids)):
                finish_case(True, f"after {arguments}, the watch of {name} differs from a new query")
        listed_marks = fleet.send_request("station-0", "GET", "/v1/observations")[1]["superseded_by"]
        if (ids["hazard"] in listed_marks) == ("hazard" in expected_names):
            finish_case(True, f"after {arguments}, the listing has superseded_by {listed_marks}")

    fleet.block_link("robot-0")
    ids = {
        "hazard": fleet.put_observation("robot-1"),
        "covered_scan": put_scan("robot-1", 100_000, -7200, -150.03, 150),
        "corrected_scan": put_scan("robot-1", 100_000, -7200, -149.97, 150),
        "wide_scan": put_scan("robot-2", 100, -3600, -150.03, 500),
        "own_hazard": fleet.put_observation("robot-2", time_s=-7200, lat=68.025),
    }
    withdrawal_id = fleet.put_observation("robot-2", 1, -3600, supersedes=ids["hazard"])
    correction_id = fleet.put_observation(
        "robot-2", 1, -3600, supersedes=f"{ids['corrected_scan']},{ids['own_hazard']}"
    )
    unconfirmed_ids = {ids["wide_scan"], withdrawal_id, correction_id}
    require_setup(all(map(fleet.wait_until_saved, ["robot-1", "robot-2"])), "saved observations")
    fleet.sleep_for(30)
    fleet.unblock_link("robot-0")
    fleet.declare_intent("robot-0", notice_s=3000)
    require_setup(wait_until_current({"wide_scan"}), "that robot-2 hides everything else")
    require_setup(fleet.count_held("robot-0", [ids["covered_scan"], ids["corrected_scan"]]) == 0, "unfetched scans")

    restored_names = set(ids)
    check_change(["revoke", "robot-2", "--cutoff", format_time(-60), "--force"], restored_names)
    if not fleet.wait_until(lambda: passes_check(fleet.query_area("robot-0"), 600), 300):
        finish_case(True, "robot-0 has no claim after the revocation")
    check_change(["confirm", "robot-2", ids["own_hazard"]], set(ids))
    if (flagged_ids := list_unconfirmed_ids(fleet.query_area("station-0")["features"])) != unconfirmed_ids:
        finish_case(True, f"is_unconfirmed is set on {flagged_ids}, expected {unconfirmed_ids}")
    check_change(["confirm", "robot-2", withdrawal_id], ids.keys() - {"hazard"})
    check_change(["confirm", "robot-2"], {"wide_scan"})
    check_change(["confirm", "robot-2", "--undo"], restored_names)
    check_change(["revoke", "robot-2", "--undo"], {"wide_scan"})
finish_case(False, "the answers followed each change")
