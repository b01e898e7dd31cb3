#!/usr/bin/env python3
"""A healthy station without [archive] answers 404 or 200 for an id, never that it "is still indexing records".

Trigger: a client polls for a payload while it arrives. CONTROL=1 polls only after the robot has released it.
Cause: the station answered 503 if `is_certainly_absent` found the row that the request's first read had not found."""

import collections

from operator_support import *

with Deployment(23700) as deployment:
    (
        deployment.enrol_node("north", "station"),
        deployment.enrol_node("south", "station"),
        deployment.enrol_node("robot", "robot"),
    )
    deployment.run_cairn(*deployment.write_plan([("north", "south"), ("robot", "north")]), "--offline")
    for name in deployment.names:
        require_setup(deployment.start_node(name), f"{name} to start")
    status_counts, deadline_s = collections.Counter(), time.time() + 12
    while time.time() < deadline_s:
        observation_id, status = deployment.put_observation("robot", 100), None
        if IS_CONTROL:
            deployment.wait_until_saved("robot")
        while status != 200 and time.time() < deadline_s + 10:
            status = deployment.send_request("north", "GET", f"/v1/observations/{observation_id}/payload")[0]
            status_counts[status] += 1
finish_case(status_counts[503], f"statuses: {dict(status_counts)}")
