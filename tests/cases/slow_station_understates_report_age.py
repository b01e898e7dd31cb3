"""Expected: `CairnNodeSilent` fires for a dead robot, although the station understates the age of its report.

Trigger: a station without links restarts after 5 hours with its clock 4 hours behind. CONTROL=1 leaves the clock right."""

from fleet_support import *
from operator_support import list_firing_alerts

with Fleet(27990, {"robot-0": 1e8, "station-0": 1e9}, [("robot-0", "station-0")]) as fleet:
    require_setup(
        fleet.wait_until(lambda: fleet.send_request("station-0", "GET", "/v1/fleet")[1]["nodes"][0]["health"], 600),
        "a report",
    )
    for name in fleet.names:
        fleet.stop_node(name, signal.SIGTERM)
    fleet.skip_time(5 * 3600)
    fleet.set_clock_offset("station-0", 0 if os.environ.get("CONTROL") else -4 * 3600)
    require_setup(fleet.start_node("station-0"), "a restart")
    metrics = fleet.send_request("station-0", "GET", "/metrics")[1].decode()
    alerts = list_firing_alerts(metrics, scraped_at_s=START_UNIX_S + fleet.get_time())
finish_case(("CairnNodeSilent", "robot-0") not in alerts, f"a report from 5 hours ago raises the alerts {alerts}")
