"""Expected: a revised plan, which drops past contacts, neither clears `CairnNodeSilent` for a robot that has never
reported, nor hides from `CairnPlanExpiring` a robot that it omits. The station restarts after the revision.

CONTROL=1 publishes no revision.
"""

from operator_support import *


def publish_plan(fleet, start_s, robots, duration_s, *arguments):
    rows = [
        f"{offset_s},{offset_s + 300},{robot},north,2000000,2000000\n"
        for robot in robots
        for offset_s in range(0, duration_s, 2400)
    ]
    fleet.write_file(
        "contacts.csv",
        "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps\n0,900000,north,south,100000000,100000000\n"
        + "".join(rows),
    )
    fleet.run_cairn("plan", "publish", "contacts.csv", "--start", format_time(start_s), *arguments)


with Deployment(15880) as fleet:
    for name, role in [("north", "station"), ("south", "station"), ("silent", "robot"), ("omitted", "robot")]:
        fleet.enrol_node(name, role)
    publish_plan(fleet, time.time() - 5 * 3600, ["silent", "omitted"], DAY_S, "--offline")
    require_setup(fleet.start_node("north"), "north to start")
    if not IS_CONTROL:
        publish_plan(fleet, time.time(), ["silent"], 7 * DAY_S, *fleet.get_connection_arguments("north"))
    fleet.stop_node("north")
    require_setup(fleet.start_node("north"), "north to restart")
    text = fleet.read_metrics("north")
    matches = [
        re.search(rf'^cairn_fleet_{metric}_seconds\{{node="{name}".*\}} (\S+)', text, re.M)
        for metric, name in [("report_age", "silent"), ("plan_remaining", "omitted")]
    ]
    age_s, remaining_s = (match and float(match[1]) for match in matches)
    alerts = list_firing_alerts(text)
    finish_case(
        ("CairnNodeSilent", "silent") not in alerts or all(name != "CairnPlanExpiring" for name, _ in alerts),
        f"report_age_seconds of the silent robot: {age_s}; plan_remaining_seconds of the omitted robot: {remaining_s}; alerts {alerts}",
    )
