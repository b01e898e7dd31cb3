"""Expected: copies that a running station has receipted leave half of a robot's store to its captures.

Trigger: two of three stations are revoked. The third holds everything, and the full robot-1 stays in contact with it
through a satellite for six cycles before it captures. CONTROL=1 revokes no station."""

from custody_support import IS_CONTROL, close_link, get_base_port, open_link
from fleet_support import Fleet, finish_case, format_time, require_setup

CYCLE_S = 120
stations = ["station-0", "station-1", "station-2"]
contacts = [(name, "station-0", 2e7) for name in ("robot-0", "satellite-0", *stations[1:])]
contacts.append(("robot-1", "satellite-0", 2e7))
quotas = {"robot-0": 1e8, "robot-1": 8e6, "satellite-0": 1e8, **dict.fromkeys(stations, 2e8)}
with Fleet(get_base_port(21320), quotas, contacts, speed=20, cycle_s=CYCLE_S) as fleet:
    for index in range(36):
        fleet.put_observation("robot-0", 200000, lat=68.002 + index * 6e-4)
    require_setup(fleet.wait_until_saved("robot-0"), "saved observations")
    fleet.declare_intent("robot-1")
    require_setup(
        fleet.wait_until(lambda: fleet.get_status("robot-1")["storage"]["cache_bytes"] > 5.5e6, 600), "a full robot-1"
    )
    close_link(fleet, "robot-1", "satellite-0")
    for name in () if IS_CONTROL else stations[1:]:
        fleet.stop_node(name)
        fleet.run_cairn("fleet", "revoke", name, "--cutoff", format_time(fleet.get_time()), "--force")
    fleet.publish_manifest("station-0")
    fleet.sleep_for(CYCLE_S)
    open_link(fleet, "robot-1", "satellite-0")
    fleet.sleep_for(6 * CYCLE_S)
    custody_bytes = fleet.get_status("robot-1")["storage"]["custody_bytes"]
    ids = [fleet.put_observation("robot-1", 200000, kind="terrain_scan", lat=66 + index * 1e-3) for index in range(12)]
put_count = sum(map(bool, ids))
finish_case(put_count < len(ids), f"{put_count} of {len(ids)} puts accepted with {custody_bytes} bytes in custody")
