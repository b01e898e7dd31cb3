"""Expected: no station lists its archive as whole while a station has yet to read the packs that it lacks.

Trigger: station-0 has 10 saved observations in packs. It gets a new disk (FAULT=index,outage: loses its index), and starts while its archive is unmounted.
station-1 is restored from a backup that lacks the 10. FAULT=wipe and FAULT=outage have one of the two faults. CONTROL=1 leaves both out."""

from custody_support import *

FAULT, stations = None if IS_CONTROL else os.environ.get("FAULT", "wipe,outage"), ["station-0", "station-1"]
contacts = [("robot-0", "station-0"), ("robot-1", "station-1"), tuple(stations)]
with Fleet(
    get_base_port(10720),
    dict.fromkeys(["robot-0", "robot-1", *stations], 1e8),
    contacts,
    speed=10,
    cycle_s=int(os.environ.get("CYCLE_S", 6000)),
    is_started=False,
) as fleet:
    archive_directory = f"{fleet.root}/archive"
    os.makedirs(f"{archive_directory}/packs")
    fleet.append_config(
        "station-0", f'\n[archive]\nlocation = "{archive_directory}"\npack_delay_s = 1\nlocal_share = 0.0\n'
    )
    for name in fleet.names:
        fleet.start_node(name)
    require_setup(
        fleet.wait_until(lambda: not any(fleet.get_status(name)["catching_up"] for name in stations), 900),
        "two whole stations",
    )
    fleet.save_snapshot("station-1")
    ids = {fleet.put_observation("robot-0", 50_000, kind="terrain_scan", lat=66 + index * 0.01) for index in range(10)}
    require_setup(fleet.wait_until_saved("robot-0", 1200), "10 saved observations")
    require_setup(
        fleet.wait_until(lambda: fleet.get_status("station-0")["archive"]["packed_count"] == 10, 600),
        "10 packed payloads",
    )
    fleet.stop_node("robot-0")
    fleet.block_link("station-0")
    fleet.stop_node("station-1")
    fleet.restore_snapshot("station-1")
    if FAULT == "outage":
        os.rename(archive_directory, f"{fleet.root}/unmounted")
        require_setup(fleet.wait_until(lambda: fleet.get_status("station-0")["archive"]["error"], 400), "an outage")
    elif FAULT:
        fleet.stop_node("station-0")
        if "wipe" in FAULT:
            fleet.wipe_disk("station-0")
        if "index" in FAULT:
            for path in glob.glob(f"{fleet.get_bundle('station-0')}/data/index.sqlite*"):
                os.remove(path)
        if "outage" in FAULT:
            os.rename(archive_directory, f"{fleet.root}/unmounted")
        require_setup(fleet.start_node("station-0"), "station-0 to start")
    fleet.start_node("station-1")
    new_ids = [fleet.put_observation("robot-1", lat=67) for _ in range(int(os.environ.get("NEW_COUNT", 0)))]
    require_setup(fleet.wait_until(lambda: fleet.count_held("station-1", new_ids) == len(new_ids), 300), "new uploads")
    fleet.sleep_for(30)
    fleet.unblock_link("station-0")
    counts, end_s = [], fleet.get_time() + 300
    while fleet.get_time() < end_s:
        status, page = fleet.send_request("station-1", "GET", "/v1/observations")
        counts.append(
            (len(ids & {entry["id"] for entry in page["features"]}), page["missing_count"]) if status == 200 else status
        )
        time.sleep(0.03)
    print(
        "station-0:",
        {key: fleet.get_status("station-0")[key] for key in ("catching_up", "missing_count", "warnings")},
        "listing status",
        fleet.send_request("station-0", "GET", "/v1/observations")[0],
    )
    status = fleet.get_status("station-1")
    print({key: status[key] for key in ("catching_up", "missing_count", "warnings", "open_links")})
    require_setup("station-0" in status["open_links"], "a link between the stations")
finish_case(
    any(isinstance(count, tuple) and count[0] < 10 for count in counts),
    f"listings in order, as (of the 10, missing_count) or status: {[(count, counts.count(count)) for count in dict.fromkeys(counts)]}",
)
