"""Expected: `CairnDiskFilling` fires when another program's file fills a robot's file system.

CONTROL=1 fills it with unsaved observations.
"""

from operator_support import *

with Deployment(15800) as fleet:
    for name, role in [("north", "station"), ("south", "station"), ("rover", "robot")]:
        fleet.enrol_node(name, role, 0.03 if role == "robot" else 1)
    fleet.run_cairn(*fleet.write_plan([("north", "south"), ("rover", "north")]), "--offline")
    fleet.install_bundle("rover")
    data_directory = f"{fleet.get_bundle('rover')}/data"
    shutil.rmtree(data_directory)
    os.mkdir(data_directory)
    require_setup(
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", data_directory]).returncode == 0, "a tmpfs"
    )
    try:
        fleet.run_cairn("fleet", "init-disk", fleet.get_bundle("rover"))
        require_setup(fleet.start_node("north") and fleet.start_node("rover"), "the nodes to start")
        if not IS_CONTROL:
            subprocess.run(f"cat /dev/zero > {data_directory}/other.log", shell=True, stderr=subprocess.DEVNULL)
        require_setup(any(not fleet.put_observation("rover", 500_000) for _ in range(100)), "a refused capture")
        fleet.stop_node("rover", signal.SIGTERM)  # A start publishes a new report.
        require_setup(
            fleet.start_node("rover") and not fleet.put_observation("rover", 500_000),
            "a refused capture after the restart",
        )
        time.sleep(15)
        text = fleet.read_metrics("north")
        free_bytes, capacity_bytes = (
            float(re.search(rf'^cairn_fleet_{name}_bytes\{{node="rover".*\}} (\S+)', text, re.M)[1])
            for name in ("free", "capacity")
        )
        alerts = list_firing_alerts(text)
        is_firing = any(node == "rover" for _, node in alerts)
        finish_case(
            not is_firing,
            f"the robot has full = {fleet.get_status('rover')['full']}; the station has free_bytes {free_bytes:.0f} of capacity_bytes {capacity_bytes:.0f}; alerts {alerts}",
        )
    finally:
        for name in fleet.processes:
            fleet.stop_node(name)
        subprocess.run(["umount", data_directory])
