"""Expected: `CairnClockWrong` fires for a robot that is an hour slow, and restarts between its short passes.

CONTROL=1 does not restart it.
"""

import os
import re

from fleet_support import *
from operator_support import list_firing_alerts

is_control = os.environ.get("CONTROL") == "1"
satellites = ["satellite-1", "satellite-2", "satellite-3"]
passes = [("robot-1", satellites[index % 3], 2e6, 60 + 720 * index, 300 + 720 * index) for index in range(6)]
contacts = [("station-a", "station-b", 1e8), *[("station-a", name, 1e8) for name in satellites], *passes]
with Fleet(
    15840,
    dict.fromkeys(("station-a", "station-b", *satellites, "robot-1"), 1000000000.0),
    contacts,
    speed=30,
    cycle_s=720,
    is_started=False,
) as fleet:
    fleet.set_clock_offset("robot-1", -3600)
    for name in fleet.names:
        require_setup(fleet.start_node(name), f"{name} to start")
    errors_s = []
    for _, _, _, _, end_s in passes[:5]:
        fleet.sleep_for(end_s + 200 - fleet.get_time())
        require_setup(
            any("clock differs" in warning for warning in fleet.get_status("robot-1")["warnings"]),
            "the robot's own status to warn of its clock",
        )
        text = fleet.send_request("station-a", "GET", "/metrics")[1].decode()
        require_setup('cairn_fleet_capacity_bytes{node="robot-1"' in text, "a report of the robot")
        match = re.search(r'^cairn_fleet_clock_error_seconds\{node="robot-1".*\} (\S+)', text, re.M)
        errors_s.append(match and float(match[1]))
        if not is_control:
            fleet.stop_node("robot-1", signal.SIGTERM)
            fleet.start_node("robot-1")
    alerts = list_firing_alerts(text)
    finish_case(
        ("CairnClockWrong", "robot-1") not in alerts,
        f"cairn_fleet_clock_error_seconds after each of 5 passes: {errors_s}; alerts {alerts}",
    )
