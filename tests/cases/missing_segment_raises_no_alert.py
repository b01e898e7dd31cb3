"""Expected: `CairnPayloadsDamaged` fires when a start removes payloads whose records are gone.

A station restarts without a segment file, and fetches the payloads again. CONTROL=1 damages one payload instead, which a
download then finds.
"""

import glob

from operator_support import *

with Deployment(14980) as fleet:
    for name, role in [("north", "station"), ("south", "station"), ("rover", "robot")]:
        fleet.enrol_node(name, role)
    fleet.run_cairn(*fleet.write_plan([("north", "south"), ("rover", "north")]), "--offline")
    for name in fleet.names:
        require_setup(fleet.start_node(name), f"{name} to start")
    payloads = [os.urandom(50000) for _ in range(20)]
    ids = [fleet.put_observation("rover", payload=payload) for payload in payloads]
    require_setup(all(ids) and fleet.wait_until_saved("rover"), "20 saved observations")
    for name in fleet.names:
        fleet.stop_node(name, signal.SIGTERM)
    paths = [
        path
        for path in glob.glob(f"{fleet.get_bundle('north')}/data/**/*", recursive=True)
        if os.path.isfile(path) and "index" not in path
    ]
    path, offset = next(
        entry
        for entry in ((path, open(path, "rb").read(8 << 20).find(payloads[2][:64])) for path in paths)
        if entry[1] >= 0
    )
    if IS_CONTROL:
        with open(path, "r+b") as file:
            file.seek(offset + 20000)
            file.write(bytes(512))
    else:
        os.remove(path)
    require_setup(fleet.start_node("north"), "north to restart")
    missing_count = len(ids) - fleet.count_held("north", ids)
    require_setup(missing_count, "north to lack a payload")
    fleet.start_node("south")
    require_setup(
        wait_until(lambda: fleet.count_held("north", ids) == 20 and not fleet.get_status("north")["catching_up"], 90),
        "north to recover",
    )
    counter = float(re.search(r"^cairn_quarantined_total (\S+)", fleet.read_metrics("north"), re.M)[1])
    alerts = list_firing_alerts(fleet.read_metrics("north"))
    finish_case(
        all(name != "CairnPayloadsDamaged" for name, _ in alerts),
        f"north had lost {missing_count} of 20 payloads; cairn_quarantined_total is {counter}, warnings {fleet.get_status('north')['warnings']}, alerts {alerts}",
    )
