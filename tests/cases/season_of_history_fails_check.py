"""Expected: a robot passes the default check in a valley with 120 days of history, beside a valley that it declares for later.

Its table holds the thaw holes and 8 days of notes of one valley. Once the operator raises `max_history_s` of the notes, the
check fails. SCALE multiplies the robot's store and the captures: at 500, a day has 1,000 holes. CONTROL=1 has 4 days.
"""

from concurrent.futures import ThreadPoolExecutor

from answers_support import *

DAY_S, MAX_AGE_S, SCALE = 86_400, 300, int(os.environ.get("SCALE", 1))
DAY_COUNT = 4 if IS_CONTROL else 120
LATER = build_polygon(-149.90, 68.0, -149.85, 68.03)

quotas = {"station-a": 1e10, "station-b": 1e10, "robot-small": 4e6 * SCALE, "robot-source": 1e10}
pairs = [("station-a", "station-b"), ("robot-small", "station-a"), ("robot-source", "station-b")]
with Fleet(get_base_port(22630), quotas, [(*pair, 2e7) for pair in pairs], cycle_s=60) as fleet:
    now_s = fleet.get_time()

    def put_capture(index, count, day_count, lon, kind):
        time_s = now_s - day_count * DAY_S * (1 - index / count)
        return fleet.put_observation("robot-source", 8, time_s, lat=68.002 + index % 50 * 0.0005, lon=lon, kind=kind)

    def put_history(index):
        kind = "passability_note" if index % 5 else "thaw_hole"
        return put_capture(index, 10 * SCALE * DAY_COUNT, DAY_COUNT, -150.0, kind)

    def put_later(index):
        return put_capture(index, 5 * SCALE * DAY_COUNT, 1, -149.87, "thaw_hole")

    def query_valley(**members):
        return fleet.send_request("robot-small", "POST", "/v1/query", {"area": "valley", **members}, timeout_s=60)[1]

    with ThreadPoolExecutor(16) as executor:
        ids = list(executor.map(put_history, range(10 * SCALE * DAY_COUNT)))
        require_setup(all(ids) and all(executor.map(put_later, range(5 * SCALE * DAY_COUNT))), "every put")
    require_setup(fleet.wait_until_saved("robot-source", 600 * SCALE), "the captures to be saved")
    later_intent = {"geometry": LATER, "expected_at": format_time(now_s + DAY_S)}
    require_setup(fleet.send_request("robot-small", "PUT", "/v1/intents/later", later_intent)[0] == 200, "an intent")
    require_setup(fleet.declare_intent("robot-small", notice_s=5000) == 200, "an intent")
    saved_s = fleet.get_time()
    has_passed = fleet.wait_until(lambda: passes_check(query_valley(), MAX_AGE_S), 300 + 20 * SCALE)
    # Old captures have reached the stations until `saved_s`, so an earlier claim may lack some.
    fleet.sleep_for(max(0, saved_s + 90 - fleet.get_time()))
    answer = query_valley()
    missing_count = len(set(ids[::5]) - set(list_ids(answer)))
    if not has_passed or not passes_check(answer, MAX_AGE_S) or missing_count:
        finish_case(True, f"the answer lacks {missing_count} thaw holes, and has the coverage {answer['coverage']}")
    stated_s = [answer["coverage"][kind].get("max_history_s") for kind in ("thaw_hole", "passability_note")]
    if IS_CONTROL or stated_s != [None, 8 * DAY_S]:
        finish_case(not IS_CONTROL, f"the check passes, and max_history_s is {stated_s}")
    if passes_check(query_valley(since=format_time(now_s - 30 * DAY_S)), MAX_AGE_S):
        finish_case(True, "the check passes for a query that asks for 30 days of notes")

    fleet.write_file("kinds.toml", "[kinds.passability_note]\nweight = 3\nhalf_life_s = 43200\n")
    fleet.run_cairn("fleet", "update", "--kinds", "kinds.toml")
    fleet.publish_manifest("station-a")

    def has_raised_limit():
        return query_valley()["coverage"]["passability_note"]["max_history_s"] is None

    require_setup(fleet.wait_until(has_raised_limit, 300), "the manifest to arrive")
    has_passed = fleet.wait_until(lambda: passes_check(query_valley(), MAX_AGE_S), 40)
    finish_case(has_passed, f"with unlimited notes, which do not fit, the check {'passes' if has_passed else 'fails'}")
