"""Expected: a robot that has heard of the losses evicts no last copy of a saved observation.

Trigger: the two stations that saved 22 observations are revoked 12 cycles later. A third station never had them.
robot-1 holds the only copies, in over half of its store, hears of that on a slow link, and then captures.
CONTROL=1 captures nothing."""

from custody_support import IS_CONTROL, close_link, get_base_port
from fleet_support import Fleet, finish_case, format_time, require_setup

CYCLE_S = 120
stations = ["station-0", "station-1"]
contacts = [(name, "station-0", 2e7) for name in ("robot-0", "robot-1", "station-1")] + [("robot-1", "station-2", 4e4)]
quotas = {"robot-0": 1e8, "robot-1": 8e6, **dict.fromkeys([*stations, "station-2"], 2e8)}
with Fleet(get_base_port(10280), quotas, contacts, speed=20, cycle_s=CYCLE_S) as fleet:
    fleet.stop_node("station-2")
    ids = [fleet.put_observation("robot-0", 200000, lat=68.002 + index * 6e-4) for index in range(22)]
    require_setup(fleet.wait_until_saved("robot-0"), "saved observations")
    fleet.declare_intent("robot-1")

    def count_copies():
        return sum(fleet.fetch_status("robot-1", observation_id) == 200 for observation_id in ids)

    require_setup(fleet.wait_until(lambda: count_copies() == len(ids), 600), "every copy on robot-1")
    close_link(fleet, "robot-1", "station-0")
    fleet.skip_time(12 * CYCLE_S)
    for name in ["robot-0", *stations]:
        fleet.stop_node(name)
    for name in stations:
        fleet.run_cairn("fleet", "revoke", name, "--cutoff", format_time(fleet.get_time()), "--force")
    fleet.start_node("station-2")
    fleet.publish_manifest("station-2")
    require_setup(fleet.wait_until(lambda: fleet.get_status("robot-1")["storage"]["custody_bytes"], 600), "custody")
    fleet.stop_node("station-2")
    for index in range(0 if IS_CONTROL else 20):
        fleet.put_observation("robot-1", 200000, kind="terrain_scan", lat=66 + index * 1e-3)
    copy_count = count_copies()
finish_case(copy_count < len(ids), f"{copy_count} of {len(ids)} last copies remain")
