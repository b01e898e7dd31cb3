"""A robot's clock steps back across midnight and is corrected. Each correction starts a new budget day.
With CONTROL=1, the clock stays right."""

from fleet_support import *

BUDGET_BYTES = 4_000_000
offset_s = 0 if os.environ.get("CONTROL") else -3 * 3600
quotas = dict.fromkeys(["robot-0", "robot-1", "satellite-0", "station-0", "station-1"], 1e8)
contacts = [
    ("robot-0", "satellite-0"),
    ("robot-1", "satellite-0"),
    ("satellite-0", "station-0"),
    ("station-0", "station-1"),
]
with Fleet(24080, quotas, contacts) as fleet:
    fleet.send_request("robot-1", "PUT", "/v1/download-budget", {"bytes_per_day": BUDGET_BYTES})
    fleet.declare_intent("robot-1", notice_s=1500)
    ids = [
        fleet.put_observation("robot-0", 100000, lat=68.002 + 0.002 * (index % 12), lon=-150.04 + 0.008 * (index // 12))
        for index in range(120)
    ]
    fleet.sleep_for(120)
    for _ in range(4):
        print(
            fleet.received_bytes["robot-1"],
            "wire bytes;",
            fleet.send_request("robot-1", "GET", "/v1/download-budget")[1],
        )
        fleet.set_clock_offset("robot-1", offset_s)
        fleet.sleep_for(20)
        fleet.block_link("robot-1")
        fleet.sleep_for(40)
        fleet.set_clock_offset("robot-1", 0)
        fleet.sleep_for(20)
        fleet.unblock_link("robot-1")
        fleet.sleep_for(80)
    received_bytes = fleet.received_bytes["robot-1"]
    print(
        fleet.count_held("robot-1", ids),
        "payloads of 100,000 bytes on board;",
        fleet.send_request("robot-1", "GET", "/v1/download-budget")[1],
    )
finish_case(
    received_bytes > 1.02 * BUDGET_BYTES,
    f"the robot received {received_bytes / BUDGET_BYTES:.2f} times its daily budget",
)
