"""Expected: a station that cannot write the observations that it receives neither claims nor lists its archive as whole.

Trigger: a station's ext4 goes read-only (FAULT=segments: only its payload files become immutable). A linked robot then offers it
five hazards, and a client asks the station itself. With HOLDERS=1, two other stations have saved the hazards.
CONTROL=1 leaves the disk writable. It needs root, for a loop mount."""

from answers_support import *

FAULT, HAS_HOLDERS = os.environ.get("FAULT", "read-only"), bool(os.environ.get("HOLDERS"))
quotas = dict.fromkeys(["robot-0", "station-0", "station-1", "station-2"], 1e8)
contacts = [
    ("robot-0", "station-1" if HAS_HOLDERS else "station-0"),
    ("station-0", "station-1", 1e7),
    ("station-0", "station-2", 1e7),
    ("station-1", "station-2", 1e7),
]
with Fleet(get_base_port(27960), quotas, contacts, is_started=False) as fleet:
    fleet.install_bundle("station-0")
    data_path, image_path = f"{fleet.get_bundle('station-0')}/data", f"{fleet.root}/disk.img"
    shutil.rmtree(data_path)
    os.mkdir(data_path)
    for command in (
        ["truncate", "-s", "200M", image_path],
        ["mkfs.ext4", "-q", image_path],
        ["mount", "-o", "loop,errors=remount-ro", image_path, data_path],
    ):
        require_setup(subprocess.run(command).returncode == 0, f"{command[0]} to succeed")
    try:
        fleet.run_cairn("fleet", "init-disk", fleet.get_bundle("station-0"))
        for name in quotas:
            fleet.start_node(name)
        require_setup(fleet.wait_until(lambda: fleet.get_claim("station-0")[1], 300), "a first claim on the station")
        fleet.sleep_for(30)
        if not IS_CONTROL:
            command = {
                "read-only": ["mount", "-o", "remount,abort", data_path],
                "segments": ["chattr", "-R", "+i", f"{data_path}/segments"],
            }[FAULT]
            require_setup(subprocess.run(command).returncode == 0, f"{command} to succeed")
        ids = {fleet.put_observation("robot-0", lat=68.005 + index * 0.004) for index in range(5)}
        known_at_s = fleet.get_time() + 30
        fleet.sleep_for(330)
        status, answer = fleet.get_status("station-0"), fleet.query_area("station-0")
        listing_status = fleet.send_request("station-0", "GET", "/v1/observations")[0]
    finally:
        if "station-0" in fleet.processes:
            fleet.stop_node("station-0")
        subprocess.run(["umount", "--lazy", data_path])
print(
    f"catching_up {status['catching_up']}, missing_count {status['missing_count']}, listing status {listing_status}, warnings {status['warnings']}"
)
require_setup(isinstance(answer, dict) and "coverage" in answer, f"an answer, not {answer}")
through, listed_count = answer["coverage"]["thaw_hole"]["complete_through"], len(list_ids(answer) & ids)
is_claimed = bool(through) and parse_time(through) > known_at_s
is_listed_as_whole = listing_status == 200 and status["missing_count"] > 0
finish_case(
    (is_claimed and listed_count < 5) or is_listed_as_whole,
    f"the station lists {listed_count} of 5 hazards; its claim covers them: {is_claimed}; it lists a part as whole: {is_listed_as_whole}",
)
