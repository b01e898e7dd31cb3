"""Expected: a station that restarts while its object store is down refuses listings, and lists all once that store works.

Trigger: the object store of the other station is down too, and stays down. CONTROL=1 leaves that one working."""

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
    observation_id = fleet.put_observation("robot-0")
    for name in stations:
        wait_until_packed(fleet, name, 1)
    for name in stations[: 1 if IS_CONTROL else 2]:
        start_outage(fleet, name)
    fleet.stop_node("station-0")
    require_setup(fleet.start_node("station-0"), "station-0 to start")
    open_link(fleet, *stations)
    request_listing = lambda: fleet.send_request("station-0", "GET", "/v1/observations")
    is_listed_early = fleet.wait_until(lambda: request_listing()[0] == 200, 60)
    os.rename(f"{fleet.root}/station-0.unmounted", f"{fleet.root}/station-0.archive")
    is_listed = fleet.wait_until(lambda: request_listing()[0] == 200, 40 * fleet.speed)
    is_whole = is_listed and [entry["id"] for entry in request_listing()[1]["features"]] == [observation_id]
finish_case(
    is_listed_early or not is_whole, f"station-0 lists during its outage: {is_listed_early}; after it: {is_whole}"
)
