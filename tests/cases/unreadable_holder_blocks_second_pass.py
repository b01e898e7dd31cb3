"""Expected: an origin uploads to healthy stations what a station holds and cannot read.

Trigger: station-0 alone has 10 observations, only in packs, and its archive is unmounted. The origin hears that, and its link to station-0 closes and opens again
(ORDER=restart: the origin restarts; ORDER=unseen: it has never seen the valid receipt). Links to two healthy stations then open. CONTROL=1 leaves the archive mounted."""

from custody_support import *

ORDER, stations = os.environ.get("ORDER", "relink"), ["station-0", "station-1", "station-2"]
contacts = [
    *(("robot-0", name, 5e7) for name in stations),
    ("station-0", "station-1", 5e7),
    ("station-0", "station-2", 5e7),
    ("station-1", "station-2", 5e7),
]
with Fleet(
    get_base_port(19080),
    {"robot-0": 1e8, **dict.fromkeys(stations, 1e8)},
    contacts,
    is_started=False,
    speed=20,
    cycle_s=6000,
) as fleet:
    archive_directory = f"{fleet.root}/archive"
    os.makedirs(f"{archive_directory}/packs")
    fleet.append_config(
        "station-0", f'\n[archive]\nlocation = "{archive_directory}"\npack_delay_s = 1\nlocal_share = 0.0\n'
    )
    for name in fleet.names:
        fleet.start_node(name)
    require_setup(
        fleet.wait_until(lambda: not any(fleet.get_status(name)["catching_up"] for name in stations), 600),
        "stations that have caught up",
    )
    for name in stations[1:]:
        close_link(fleet, "station-0", name), close_link(fleet, "robot-0", name)
    if ORDER == "unseen":
        close_link(fleet, "robot-0", "station-0")
    ids = [fleet.put_observation("robot-0", 50_000, kind="terrain_scan", lat=66 + index * 0.01) for index in range(10)]
    if ORDER == "unseen":
        fleet.unblock_link("robot-0", "station-0")
        deadline_s = time.time() + 30
        while (
            fleet.fetch_status("station-0", ids[-1]) != 200
            and fleet.fetch_status("station-0", ids[0]) != 200
            and time.time() < deadline_s
        ):
            pass
        close_link(fleet, "robot-0", "station-0")
    fleet.sleep_for(40)
    held_count = fleet.count_held("station-0", ids)
    require_setup(
        held_count
        and fleet.wait_until(lambda: fleet.get_status("station-0")["archive"]["packed_count"] == held_count, 600),
        "packed payloads",
    )
    print(f"station-0 holds {held_count}; states", [fleet.get_state("robot-0", it) for it in ids])
    if not IS_CONTROL:
        os.rename(archive_directory, f"{fleet.root}/unmounted")
        require_setup(fleet.wait_until(lambda: fleet.get_status("station-0")["archive"]["error"], 400), "an outage")
    fleet.sleep_for(30)
    if ORDER == "restart":
        fleet.stop_node("robot-0", signal.SIGTERM)
        fleet.start_node("robot-0")
    if ORDER == "relink":
        close_link(fleet, "robot-0", "station-0")
    open_link(fleet, "robot-0", "station-0")
    fleet.sleep_for(30)
    fleet.blocked.clear()
    started_at_s = fleet.get_time()
    is_saved = fleet.wait_until_saved("robot-0", 600)
    figure = f"saved: {is_saved} after {fleet.get_time() - started_at_s:.0f} s; held {[fleet.count_held(name, ids) for name in stations]}; states { ({fleet.get_state('robot-0', it) for it in ids}) }"
finish_case(not is_saved, figure)
