"""Expected (docs/monitoring.md): `CairnPassesMissed` fires when "a robot has not reported in three planned passes whose satellites have".

Trigger: a robot dies and misses five passes. The operator then publishes the same contacts again, as in the daily revision that
plans.md advises. The count of unreported passes falls to 0, so the alert and the station's warning end, and `cairn passes` shows
no missed pass. Cause: `count_unreported_passes` counts the past contacts of the present plan, and `draft_plan` drops those.
CONTROL=1 publishes no plan. The nodes' clocks are emulated, but end near the real time, by which `plan publish` goes.
"""

import fleet_support
from fleet_support import *

fleet_support.START_UNIX_S = int(time.time()) - 4 * 3600
QUOTAS = {"station-a": 1e9, "station-b": 1e9, "satellite-a": 1e9, "robot-a": 1e9}
PASSES = [("robot-a", "satellite-a", 2e6, start_s, start_s + 300) for start_s in range(0, 3 * DAY_S, 2400)]


def read_unreported_count():
    text = fleet.send_request("station-a", "GET", "/metrics")[1].decode()
    return float(re.search(r'^cairn_fleet_unreported_passes\{node="robot-a".*\} (\S+)$', text, re.M)[1])


def list_warnings():
    return [warning for warning in fleet.get_status("station-a")["warnings"] if "robot-a" in warning]


with Fleet(
    21400, QUOTAS, [("station-a", "station-b", 1e8), ("satellite-a", "station-a", 2e7), *PASSES], speed=1, cycle_s=60
) as fleet:
    require_setup(fleet.put_observation("robot-a") and fleet.wait_until_saved("robot-a", 60), "a saved observation")
    time.sleep(3)
    fleet.stop_node("robot-a")
    fleet.skip_time(4 * 3600 - 600)
    require_setup(
        fleet.wait_until(lambda: read_unreported_count() >= 5 and list_warnings(), 60),
        "five unreported passes, and a warning",
    )
    count_before = read_unreported_count()
    if os.environ.get("CONTROL") != "1":
        fleet.write_file(
            "revision.csv",
            "start,end,node_a,node_b,rate_ab_bps,rate_ba_bps\n"
            + "".join(
                f"{format_time(max(start_s, 4 * 3600))},{format_time(end_s)},{a},{b},{int(rate)},{int(rate)}\n"
                for a, b, rate, start_s, end_s in fleet.contacts
                if end_s > 4 * 3600
            ),
        )
        print(fleet.run_cairn("plan", "publish", "revision.csv", *fleet.get_connection_arguments("station-a")))
    time.sleep(15)
    print(fleet.run_cairn("passes", *fleet.get_connection_arguments("station-a")))
    count_after = read_unreported_count()
    finish_case(
        count_after < 3 or not list_warnings(),
        f"the dead robot has {count_before:.0f} unreported passes before, and {count_after:.0f} after; warnings: {list_warnings()}",
    )
