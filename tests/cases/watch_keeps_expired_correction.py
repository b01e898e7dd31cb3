"""Expected: a watched entry has the same `superseded_by` as that of a new query.

A satellite has the header of a thaw hole, marked by a backdated correction whose own header has expired. Between two watches,
the hole's header is deleted and arrives again, by a retraction that is undone. A table keeps retracted headers within 1/32 of
its capacity and deletes the oldest first, so the period also has later headers that exceed that share. With CONTROL=1, nothing is
retracted."""

from answers_support import *

quotas = dict.fromkeys(["robot-0", "robot-2", "satellite-0", "station-0", "station-1"], 1e9)
quotas["satellite-0"] = 2e7  # A header table of at most 2 MB, so at most 62.5 kB of retracted headers.
LATER_HEADER_COUNT = 400
contacts = [
    ("robot-0", "station-0"),
    ("robot-2", "station-0"),
    ("satellite-0", "station-0"),
    ("station-0", "station-1"),
]
with Fleet(get_base_port(19560), quotas, contacts, cycle_s=600) as fleet:

    def get_marks(entries):
        return {entry["id"]: entry["properties"].get("superseded_by", []) for entry in entries}

    def query_marks():
        answer = fleet.query_area("satellite-0")
        return get_marks(answer["features"] + answer["pending"])

    def retract_period(*arguments):
        fleet.run_cairn(
            "fleet",
            "retract",
            "--source",
            "robot-0",
            "--since",
            format_time(-100),
            "--until",
            format_time(3000),
            "--force",
            *arguments,
        )
        fleet.publish_manifest("station-0")

    def count_later_headers():
        geometry = build_polygon(-140.05, 68.0, -139.95, 68.03)
        return len(list_ids(fleet.query_area("satellite-0", area=None, geometry=geometry)))

    def list_northern_ids():
        return list_ids(
            fleet.query_area("satellite-0", area=None, geometry=build_polygon(-150.05, 68.19, -149.95, 68.21))
        )

    list_distant = lambda: list_ids(
        fleet.query_area("satellite-0", area=None, geometry=build_polygon(-135.05, 68.0, -134.95, 68.03))
    )
    require_setup(fleet.wait_until(lambda: not fleet.get_status("station-0")["catching_up"], 300), "a whole station")
    hole_id = fleet.put_observation("robot-0")
    correction_id = fleet.put_observation("robot-2", time_s=-7 * DAY_S, lon=-135.0, supersedes=hole_id)
    require_setup(
        fleet.wait_until(lambda: query_marks() == {hole_id: [correction_id]} and list_distant(), 300), "a marked hole"
    )
    for _ in range(LATER_HEADER_COUNT):
        fleet.put_observation("robot-0", lon=-140.0)
    require_setup(
        fleet.wait_until(lambda: count_later_headers() == LATER_HEADER_COUNT, 600), "the later headers on satellite-0"
    )
    fleet.skip_time(2 * DAY_S)
    fleet.stop_node("robot-0"), fleet.start_node("robot-0")  # A new stream, and so another block of headers.
    newest_id = fleet.put_observation("robot-0", lat=68.2)
    fleet.sleep_for(60)
    # A table deletes expired headers every 12 hours, and counts their ages only up to its newest header.
    require_setup(fleet.wait_until(lambda: newest_id in list_northern_ids(), 300), "the newest header on satellite-0")
    fleet.skip_time(DAY_S / 2)
    require_setup(fleet.wait_until(lambda: not list_distant(), 300), "an expired correction")
    answer = fleet.query_area("satellite-0")
    watched = {entry["id"]: entry for entry in answer["features"] + answer["pending"]}
    require_setup(get_marks(watched.values()) == {hole_id: [correction_id]}, "a hole that keeps its mark")
    if not IS_CONTROL:
        retract_period()
        require_setup(fleet.wait_until(lambda: not query_marks(), 300), "a retracted hole")
        fleet.sleep_for(10)
        retract_period("--undo")
        require_setup(fleet.wait_until(query_marks, 600) == {hole_id: []}, "a restored hole without its mark")
    status, changes = fleet.watch_area("satellite-0", answer["cursor"])
    require_setup(status == 200 and not changes["reset"], "status 200 from a watch, without reset")
    apply_changes(watched, changes)
    watched_marks, queried_marks = get_marks(watched.values()), query_marks()
finish_case(
    watched_marks != queried_marks,
    f"superseded_by has {len(watched_marks.get(hole_id, []))} ids in the watched entry, and {len(queried_marks.get(hole_id, []))} in a new query",
)
