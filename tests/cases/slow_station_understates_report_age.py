"""Expected: no station understates the age of a dead robot's report, because `CairnNodeSilent` takes the lowest age.

Trigger: a station without links restarts after 5 hours with its clock 4 hours behind. CONTROL=1 leaves the clock right."""

from fleet_support import *

with Fleet(27990, {"robot-0": 1e8, "station-0": 1e9}, [("robot-0", "station-0")]) as fleet:

    def read_report_age_s():
        metrics = fleet.send_request("station-0", "GET", "/metrics")[1].decode()
        match = re.search(r'cairn_fleet_report_age_seconds\{node="robot-0".*\} (\S+)', metrics)
        return match and float(match[1])

    require_setup(
        fleet.wait_until(lambda: fleet.send_request("station-0", "GET", "/v1/fleet")[1]["nodes"][0]["health"], 600),
        "a report",
    )
    for name in fleet.names:
        fleet.stop_node(name, signal.SIGTERM)
    fleet.skip_time(5 * 3600)
    fleet.set_clock_offset("station-0", 0 if os.environ.get("CONTROL") else -4 * 3600)
    require_setup(fleet.start_node("station-0"), "a restart")
    age_s = read_report_age_s()
finish_case(age_s is not None and age_s < 3 * 3600, f"a report from 5 hours ago has report_age_seconds {age_s}")
