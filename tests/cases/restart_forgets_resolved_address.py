"""Expected: a robot that has resolved a station's host name reaches it while the name cannot be resolved.

The script resolves names from a hosts file in a mount namespace of its own, and empties that file. The robot then
restarts. CONTROL=1 restarts the station instead. Needs root.
"""

import ctypes

from operator_support import *

CLONE_NEWNS = 0x20000

require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "a mount namespace (needs root)")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Deployment(15100) as fleet:
    for name, text in [("hosts", "127.0.0.1 north.test\n"), ("nsswitch.conf", "hosts: files\n")]:
        fleet.write_file(name, text)
        subprocess.run(["mount", "--bind", f"{fleet.root}/{name}", f"/etc/{name}"], check=True)
    fleet.enrol_node("north", "station", host="north.test")
    fleet.enrol_node("rover", "robot")
    fleet.run_cairn(*fleet.write_plan([("rover", "north")]), "--offline")
    for name in fleet.names:
        require_setup(fleet.start_node(name), f"{name} to start")
    require_setup(wait_until(lambda: fleet.get_status("rover")["open_links"], 60), "a link")
    fleet.write_file("hosts", "")
    restarted = "north" if IS_CONTROL else "rover"
    fleet.stop_node(restarted, signal.SIGTERM)
    require_setup(fleet.start_node(restarted), f"{restarted} to restart")
    ids = [fleet.put_observation("rover")]
    require_setup(all(ids), "a put")
    has_arrived = wait_until(lambda: fleet.count_held("north", ids), 30)
    finish_case(not has_arrived, f"the observation has {'' if has_arrived else 'not '}arrived within 30 s")
