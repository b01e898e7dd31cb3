"""Expected: `CairnObservationsLost` fires for a lost sole copy that the robot cannot identify.

A disk fault destroys a robot's index and the first sector of one unsaved record. CONTROL=1 damages the middle of the
payload instead, so that the record can be identified.
"""

import glob

from operator_support import *

with Deployment(14700) as fleet:
    for name, role in [("north", "station"), ("south", "station"), ("rover", "robot")]:
        fleet.enrol_node(name, role)
    fleet.run_cairn(*fleet.write_plan([("north", "south"), ("rover", "north")]), "--offline")
    require_setup(fleet.start_node("rover"), "the robot to start")
    payloads = [os.urandom(50000) for _ in range(5)]
    ids = [fleet.put_observation("rover", payload=payload) for payload in payloads]
    require_setup(all(ids), "5 acknowledged puts")
    fleet.stop_node("rover", signal.SIGTERM)
    data_directory = f"{fleet.get_bundle('rover')}/data"
    offsets = [
        (path, open(path, "rb").read(8 << 20).find(payloads[2][:64]))
        for path in glob.glob(f"{data_directory}/**/*", recursive=True)
        if os.path.isfile(path)
    ]
    path, offset = next(entry for entry in offsets if entry[1] >= 0 and "index" not in entry[0])
    with open(path, "r+b") as file:
        file.seek((offset // 4096 + 5 * IS_CONTROL) * 4096)
        file.write(bytes(512))
    for path in glob.glob(f"{data_directory}/index*"):
        os.remove(path)
    for name in fleet.names:
        require_setup(fleet.start_node(name), f"{name} to start")
    require_setup(
        fleet.wait_until_saved("rover") and fleet.count_held("north", ids) == 4, "4 of 5 observations to be saved"
    )
    lost = fleet.get_status("rover")["lost"]
    require_setup(lost, "the robot's status to list a loss")
    # A start publishes a new report.
    fleet.stop_node("rover", signal.SIGTERM)
    fleet.start_node("rover")

    def read_gauge():
        match = re.search(r'^cairn_fleet_lost_observations\{node="rover".*\} (\S+)', fleet.read_metrics("north"), re.M)
        return match and float(match[1])

    wait_until(read_gauge, 20)
    require_setup(read_gauge() is not None, "a report of the robot")
    alerts = list_firing_alerts(fleet.read_metrics("north"))
    finish_case(
        ("CairnObservationsLost", "rover") not in alerts,
        f"the robot's status has lost = {lost}; cairn_fleet_lost_observations at the station is {read_gauge()}; alerts {alerts}",
    )
