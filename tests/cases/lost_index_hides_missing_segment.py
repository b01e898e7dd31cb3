"""Expected: `CairnPayloadsDamaged` fires when a station has lost payloads, even if it has lost their rows too.

A station restarts without its index and a segment file, and fetches the payloads again. CONTROL=1 keeps the index.
"""

from pathlib import Path

from operator_support import *

with Deployment(15060) as fleet:
    for name, role in [("north", "station"), ("south", "station"), ("rover", "robot")]:
        fleet.enrol_node(name, role)
    fleet.run_cairn(*fleet.write_plan([("north", "south"), ("rover", "north")]), "--offline")
    for name in fleet.names:
        require_setup(fleet.start_node(name), f"{name} to start")
    payload = os.urandom(50000)
    ids = [fleet.put_observation("rover", payload=payload)]
    require_setup(all(ids) and fleet.wait_until_saved("rover"), "a saved observation")
    for name in fleet.names:
        fleet.stop_node(name, signal.SIGTERM)
    paths = [path for path in Path(fleet.get_bundle("north"), "data").rglob("*") if path.is_file()]
    index_paths = [path for path in paths if path.name.startswith("index")]
    segment_paths = [
        path for path in paths if path not in index_paths and payload[:64] in path.open("rb").read(8 << 20)
    ]
    require_setup(index_paths and segment_paths, f"an index and a segment among {paths}")
    for path in segment_paths + ([] if IS_CONTROL else index_paths):
        path.unlink()
    require_setup(fleet.start_node("north"), "north to restart")
    require_setup(fleet.count_held("north", ids) == 0, "north to lack the payload")
    require_setup(fleet.start_node("south"), "south to restart")
    require_setup(wait_until(lambda: fleet.count_held("north", ids) == 1, 90), "north to fetch the payload")
    alerts = list_firing_alerts(fleet.read_metrics("north"))
    finish_case(
        all(name != "CairnPayloadsDamaged" for name, _ in alerts),
        f"north had lost its payload; warnings {fleet.get_status('north')['warnings']}, alerts {alerts}",
    )
