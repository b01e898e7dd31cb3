"""Expected: a robot answers queries and watches although it cannot read its unsaved puts, and hides no hazard under a claim.

Trigger: a robot has two hazards and a scan with 900 bytes of properties each, so that the rows of their payloads lack
the headers. Only the first hazard was put in contact, which copies its header to the table. The segment file is
truncated, and later restored. CONTROL=1 leaves the file whole."""

from answers_support import *

quotas = dict.fromkeys(["robot-0", "station-0", "station-1"], 2e8)
with Fleet(get_base_port(19920), quotas, [("robot-0", "station-0"), ("station-0", "station-1")], cycle_s=600) as fleet:

    def put_observation(**parameters):
        return fleet.put_observation("robot-0", properties=json.dumps({"note": "x" * 900}), **parameters)

    fleet.declare_intent("robot-0")
    require_setup(fleet.wait_until(lambda: passes_check(fleet.query_area("robot-0"), 3000), 600), "a claim")
    fleet.block_link("station-1")
    copied_id = put_observation()
    require_setup(fleet.wait_until(lambda: fleet.count_held("station-0", [copied_id]), 300), "an upload")
    fleet.block_link("robot-0")
    fleet.sleep_for(120)
    hazard_id, scan_id = put_observation(lat=68.02), put_observation(kind="terrain_scan")
    with open(f"{fleet.get_bundle('robot-0')}/data/segments/00000000", "r+b", buffering=0) as file:
        content = file.read()
        if not IS_CONTROL:
            file.truncate(0)
        status, answer = fleet.send_request("robot-0", "POST", "/v1/query", {"area": "valley"})
        if status != 200:
            finish_case(True, f"status {status}: {answer}")
        _, idle = fleet.watch_area("robot-0", answer["cursor"])
        os.pwrite(file.fileno(), content, 0)
    entries, is_whole = dict.fromkeys(list_ids(answer)), passes_check(answer, 3000)
    is_right = copied_id in entries and is_whole == (hazard_id in entries)
    description = (
        f"{len(entries)} of 3 entries, passes as complete: {is_whole}; an idle watch is reset: {idle['reset']}"
    )
    if not IS_CONTROL:
        apply_changes(entries, fleet.watch_area("robot-0", answer["cursor"], timeout_s=20)[1])
finish_case(
    not is_right or idle["reset"] or entries.keys() != {copied_id, hazard_id, scan_id},
    f"{description}; the watch has {len(entries)} entries once they are readable",
)
