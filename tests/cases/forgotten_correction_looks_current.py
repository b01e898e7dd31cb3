"""Expected: an observation whose only valid correction a node has forgotten has `has_unknown_corrections`.

robot-2 corrects a thaw hole 2,200 times from far away, and a satellite drops the expired headers. The operator then retracts
each correction that the satellite remembers. With CONTROL=1, there are 200 corrections, and the operator spares one."""

from concurrent.futures import ThreadPoolExecutor

from answers_support import *

quotas = dict.fromkeys(["robot-0", "robot-1", "robot-2", "satellite-0", "station-0", "station-1"], 1e9)
contacts = [(name, "station-0", 2e7) for name in quotas if name not in ("station-0", "robot-1")]
contacts.append(("robot-1", "satellite-0", 2e7))  # So that the satellite has the payload, which listings need.
CORRECTION_COUNT = 200 if IS_CONTROL else 2200

with Fleet(get_base_port(19680), quotas, contacts, cycle_s=600) as fleet:

    def query_entries():
        answer = fleet.query_area("satellite-0")
        return {entry["id"]: entry for entry in answer["features"] + answer["pending"]}, answer["cursor"]

    def get_marks(entries):
        properties = entries.get(hole_id, {}).get("properties", {})
        return properties.get("superseded_by", []), properties.get("has_unknown_corrections", False)

    def put_correction(index):
        return fleet.put_observation("robot-2", 1, -7 * DAY_S + index, lon=-135.0, supersedes=hole_id)

    def has_corrections():
        return list_ids(fleet.query_area("satellite-0", area=None, geometry=build_polygon(-135.1, 68, -134.9, 68.1)))

    def list_public_flags():
        def get_body(path):
            return fleet.send_request("satellite-0", "GET", path)[1]

        fleet.run_cairn("export", "--output", "all.geojsonl", *fleet.get_connection_arguments("satellite-0"))
        with open(f"{fleet.root}/all.geojsonl") as file:
            [row] = [feature for feature in map(json.loads, file) if feature["id"] == hole_id]
        return [
            get_body(f"/v1/observations/{hole_id}").get("has_unknown_corrections", False),
            hole_id in get_body("/v1/observations").get("ids_with_unknown_corrections", []),
            get_body(f"/stac/collections/thaw_hole/items/{hole_id}")["properties"]["cairn:has_unknown_corrections"],
            row["properties"].get("has_unknown_corrections", False),
        ]

    def retract_observations(*arguments):
        """Return the marks of a query and of a watch from before the retraction."""
        watched, cursor = query_entries()
        fleet.run_cairn("fleet", "retract", *arguments)
        fleet.publish_manifest("station-0")
        require_setup(fleet.wait_until(lambda: get_marks(query_entries()[0]) != get_marks(watched), 300), "new marks")
        apply_changes(watched, fleet.watch_area("satellite-0", cursor)[1])
        return get_marks(query_entries()[0]), get_marks(watched)

    require_setup(fleet.wait_until(lambda: not fleet.get_status("station-0")["catching_up"], 300), "a whole station")
    hole_id = fleet.put_observation("robot-1")
    require_setup(fleet.wait_until_saved("robot-1"), "a saved hole")
    fleet.stop_node("robot-1")
    with ThreadPoolExecutor(8) as executor:
        require_setup(all(executor.map(put_correction, range(CORRECTION_COUNT))), "acknowledged puts")
    is_marked = fleet.wait_until(lambda: len(get_marks(query_entries()[0])[0]) == CORRECTION_COUNT, 600)
    require_setup(is_marked and fleet.wait_until_saved("robot-2"), "a marked hole")
    fleet.skip_time(2 * DAY_S)
    newest_id = fleet.put_observation("robot-0", lat=68.02)
    require_setup(fleet.wait_until(lambda: newest_id in query_entries()[0], 300), "a newer header on the satellite")
    fleet.sleep_for(60)
    fleet.skip_time(DAY_S / 2)
    require_setup(fleet.wait_until(lambda: not has_corrections(), 300), "expired corrections")

    remembered_ids = get_marks(query_entries()[0])[0]
    spared_ids = remembered_ids[:1] if IS_CONTROL else []
    queried, watched = retract_observations(*remembered_ids[len(spared_ids) :])
    if not queried == watched == (spared_ids, not IS_CONTROL):
        finish_case(True, f"after {len(remembered_ids)} retractions, a query has {queried} and a watch {watched}")
    if list_public_flags() != [not IS_CONTROL] * 4:
        finish_case(True, f"the header, the listing, STAC and an export have the flags {list_public_flags()}")
    period = ["--since", format_time(-8 * DAY_S), "--until", format_time(0), "--force"]
    queried, watched = retract_observations("--source", "robot-2", *period)
finish_case(not queried == watched == ([], False), f"at the end, a query has {queried} and a watch {watched}")
