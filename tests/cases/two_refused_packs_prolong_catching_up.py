"""Expected: a restarted station that holds every observation lists them, also while one of its packs is refused.

Trigger: the other station's pack of the same payload is refused too. CONTROL=1 leaves that one readable."""

import glob

from tiered_support import *

stations = ["station-0", "station-1"]
enforce_file_modes()
with Fleet(
    get_base_port(10720),
    dict.fromkeys(["robot-0", *stations], 1e8),
    [("robot-0", "station-0"), tuple(stations)],
    cycle_s=6000,
    is_started=False,
) as fleet:
    archives = [add_archive(fleet, name) for name in stations]
    start_fleet(fleet)
    observation_id = fleet.put_observation("robot-0")
    for name in stations:
        wait_until_packed(fleet, name, 1)
    for name, archive in list(zip(stations, archives, strict=True))[: 1 if IS_CONTROL else 2]:
        os.chmod(glob.glob(f"{archive}/packs/*/*.pack")[0], 0)
        require_setup(fleet.fetch_status(name, observation_id) == 503, f"status 503 from {name}")
        require_setup(
            fleet.wait_until(lambda name=name: get_archive_status(fleet, name)["error"], 400), f"an error at {name}"
        )
    fleet.stop_node("station-0")
    require_setup(fleet.start_node("station-0"), "station-0 to start")
    open_link(fleet, *stations)
    is_listed = fleet.wait_until(lambda: fleet.send_request("station-0", "GET", "/v1/observations")[0] == 200, 200)
finish_case(not is_listed, f"station-0 lists its archive: {is_listed}")
