"""Expected: a station catches up until it holds a payload that it could not write, and gets it again on the same link.

Trigger: a station's segment file is immutable for 1.5 s of real time, from the middle of a robot's payload on.
FAULT=full fills its file system instead. CONTROL=1 starts the fault before the first chunk. It needs root, for a loop mount."""

from answers_support import *

quotas = dict.fromkeys(["robot-0", "station-0", "station-1"], 1e8)
contacts = [("robot-0", "station-0", 2e6), ("station-0", "station-1", 2e7)]
with Fleet(get_base_port(19400), quotas, contacts, speed=4, cycle_s=6000, is_started=False) as fleet:
    fleet.install_bundle("station-0")
    data_path, image_path = f"{fleet.get_bundle('station-0')}/data", f"{fleet.root}/disk.img"
    segment_path, filler_path = f"{data_path}/segments/00000000", f"{data_path}/filler"
    start_command, end_command = {
        "immutable": (["chattr", "+i", segment_path], ["chattr", "-i", segment_path]),
        "full": (
            ["sh", "-c", f"fallocate -l 1G {filler_path}; cat /dev/zero >> {filler_path}; true"],
            ["rm", filler_path],
        ),
    }[os.environ.get("FAULT", "immutable")]

    def run_command(command):
        require_setup(subprocess.run(command).returncode == 0, f"{command} to succeed")

    shutil.rmtree(data_path)
    os.mkdir(data_path)
    run_command(["truncate", "-s", "200M", image_path])
    run_command(["mkfs.ext4", "-q", image_path])
    run_command(["mount", "-o", "loop", image_path, data_path])
    try:
        fleet.run_cairn("fleet", "init-disk", fleet.get_bundle("station-0"))
        for name in quotas:
            fleet.start_node(name)
        fleet.put_observation("robot-0")
        require_setup(fleet.wait_until_saved("robot-0"), "a saved observation")
        require_setup(
            fleet.wait_until(lambda: not fleet.get_status("station-0")["catching_up"], 300), "a whole station"
        )
        if IS_CONTROL:
            run_command(start_command)
        allocated_bytes = os.stat(segment_path).st_blocks * 512
        observation_id = fleet.put_observation("robot-0", 8_000_000)
        if not IS_CONTROL:
            has_prefix = fleet.wait_until(
                lambda: os.stat(segment_path).st_blocks * 512 > allocated_bytes + 300_000, 100
            )
            require_setup(has_prefix, "some stored chunks")
            run_command(start_command)
        time.sleep(1.5)
        run_command(end_command)
        failed_at_s, results = fleet.get_time(), set()

        def check_payload():
            results.add(fleet.get_status("station-0")["catching_up"])
            return fleet.fetch_status("station-0", observation_id) == 200

        # The periodic offer of a lasting link follows only after 600 s.
        is_held = bool(fleet.wait_until(check_payload, 300))
        delay_s = fleet.get_time() - failed_at_s
    finally:
        if "station-0" in fleet.processes:
            fleet.stop_node("station-0")
        subprocess.run(["umount", "--lazy", data_path])
finish_case(
    not is_held or True not in results,
    f"held after {delay_s:.0f} s: {is_held}; it was catching up meanwhile: {True in results}",
)
