"""Expected: a restarted station that holds every observation lists its archive, also while its object store is down.

Trigger: the object store of the other station is down too. CONTROL=1 leaves that one working."""

from tiered_support import *

stations = ["station-0", "station-1"]
with Fleet(
    get_base_port(10720),
    dict.fromkeys(["robot-0", *stations], 1e8),
    [("robot-0", "station-0"), tuple(stations)],
    cycle_s=6000,
    is_started=False,
) as fleet:
    for name in stations:
        add_archive(fleet, name)
    start_fleet(fleet)
    fleet.put_observation("robot-0")
    for name in stations:
        wait_until_packed(fleet, name, 1)
    for name in stations[: 1 if IS_CONTROL else 2]:
        start_outage(fleet, name)
    fleet.stop_node("station-0")
    require_setup(fleet.start_node("station-0"), "station-0 to start")
    open_link(fleet, *stations)
    is_listed = fleet.wait_until(lambda: fleet.send_request("station-0", "GET", "/v1/observations")[0] == 200, 200)
finish_case(not is_listed, f"station-0 lists its archive: {is_listed}")
