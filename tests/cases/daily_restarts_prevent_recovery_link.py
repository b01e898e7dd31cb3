"""Expected (docs/transport.md): with `link.planned_contacts_only`, "After a day without a link ... it opens one
unplanned link of 30 s."

Trigger: the robot's plan is outdated, because its satellite has failed. Another is in reach throughout. The robot's clock is right, and
it restarts every 20 hours. It never links, so its hazard stays unsaved and no new plan arrives, until the old plan ends.
Cause: `ContactLimit::new` (crates/cairn-node/src/link/manager/contact_limit.rs) counts the day from each start.
The clocks are emulated, at 3,000 times the real rate. CONTROL=1 omits the restarts.
"""

from fleet_support import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
RUN_S, RUN_COUNT = 20 * 3600, 3
FAILED_PASSES = [("robot-1", "satellite-1", 2e6, start_s, start_s + 480) for start_s in range(0, 30 * DAY_S, 6000)]
QUOTAS = dict.fromkeys(("robot-1", "satellite-1", "satellite-2", "station-1", "station-2"), 1000000000.0)
BACKBONE = [("satellite-1", "station-1"), ("satellite-2", "station-1"), ("station-1", "station-2")]

with Fleet(21820, QUOTAS, FAILED_PASSES + BACKBONE, speed=3000, cycle_s=6000, is_started=False) as fleet:
    fleet.windows = {frozenset(("robot-1", "satellite-2")): [(0, 60 * DAY_S)]}
    path = f"{fleet.root}/fleet/bundles/robot-1/node.toml"
    fleet.write_file(path, open(path).read().replace("[link]\n", "[link]\nplanned_contacts_only = true\n"))
    for name in ("satellite-2", "robot-1"):
        require_setup(fleet.start_node(name), f"{name} to start")
    started_at_s = fleet.get_time()
    require_setup(fleet.put_observation("robot-1"), "a put")
    for _ in range(RUN_COUNT):
        if fleet.wait_until(lambda: fleet.received_bytes["satellite-2"], RUN_S):
            break
        if not IS_CONTROL:
            fleet.stop_node("robot-1", signal.SIGTERM)
            require_setup(fleet.start_node("robot-1"), "robot-1 to restart")
    elapsed_h, sent_bytes = (fleet.get_time() - started_at_s) / 3600, fleet.received_bytes["satellite-2"]
    require_setup(
        fleet.wait_until(lambda: fleet.received_bytes["satellite-2"], 2 * DAY_S), "a link once the restarts have ended"
    )
    finish_case(
        not sent_bytes,
        f"after {elapsed_h:.0f} h without a link, the robot has sent {sent_bytes} bytes to the satellite that is in reach",
    )
