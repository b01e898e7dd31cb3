"""Expected: a robot that was revoked before a station lost its disk gets no link from that station afterwards.

Trigger: `north` has a new disk and the bundle of its enrolment, which lists no other node. `stolen` dials it before any current
peer does, with the manifest from before its revocation. CONTROL=1 copies the current manifest into the bundle of `north`.
"""

from operator_support import *

with Deployment(int(os.environ.get("BASE_PORT", 10280))) as fleet:
    fleet.enrol_node("north", "station")
    require_setup(fleet.start_node("north"), "north to start")
    fleet.enrol_node("stolen", "robot")
    fleet.run_cairn(*fleet.write_plan([("stolen", "north")]), "--offline")
    fleet.install_bundle("stolen")
    fleet.run_cairn("fleet", "revoke", "stolen", "--cutoff", "2020-01-01")
    fleet.publish_directory("north")
    fleet.stop_node("north", signal.SIGTERM)
    with contextlib.suppress(FileNotFoundError):
        os.remove(f"{fleet.get_bundle('north')}/received.records")
    if IS_CONTROL:
        shutil.copy(f"{fleet.root}/fleet/manifest.records", fleet.get_bundle("north"))
    fleet.replace_disk("north")
    for name in ("north", "stolen"):
        require_setup(fleet.start_node(name), f"{name} to start")
    ids = [fleet.put_observation("stolen")]
    is_held = wait_until(lambda: fleet.count_held("north", ids), 30)
finish_case(is_held, f"north {'holds' if is_held else 'lacks'} the put of the revoked robot")
