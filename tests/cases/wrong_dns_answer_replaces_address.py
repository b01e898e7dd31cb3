"""Expected: a wrong answer for a station's host name delays no payload by 20 s.

First the robot has only the wrong answer, which is then corrected. Later the wrong answer returns and stays, across
restarts. CONTROL=1 gives only right answers. Names come from a hosts file in a mount namespace, which needs root.
"""

import ctypes

from operator_support import *

CLONE_NEWNS = 0x20000
RIGHT_HOST, WRONG_HOST = "127.0.0.1", "127.0.0.1" if IS_CONTROL else "127.0.0.2"

require_setup(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "a mount namespace (needs root)")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Deployment(15100) as fleet:

    def start_robot_with_answer(host):
        fleet.write_file("hosts", f"{host} north.test\n")
        require_setup(fleet.start_node("rover"), "rover to start")
        path = f"{fleet.root}/nodes/rover/data/addresses.json"
        require_setup(wait_until(lambda: os.path.exists(path) and host in open(path).read(), 20), "a saved answer")

    def deliver_observation():
        ids = [fleet.put_observation("rover")]
        require_setup(all(ids), "a put")
        return bool(wait_until(lambda: fleet.count_held("north", ids), 20))

    for name, text in [("hosts", f"{RIGHT_HOST} north.test\n"), ("nsswitch.conf", "hosts: files\n")]:
        fleet.write_file(name, text)
        subprocess.run(["mount", "--bind", f"{fleet.root}/{name}", f"/etc/{name}"], check=True)
    fleet.enrol_node("north", "station", host="north.test")
    # On all interfaces, it would also answer at the wrong address.
    config_path = "fleet/bundles/north/node.toml"
    with open(f"{fleet.root}/{config_path}") as file:
        fleet.write_file(config_path, re.sub(r'(?<=listen = ")(0\.0\.0\.0|\[::\])', RIGHT_HOST, file.read()))
    fleet.enrol_node("rover", "robot")
    fleet.run_cairn(*fleet.write_plan([("rover", "north")]), "--offline")
    start_robot_with_answer(WRONG_HOST)
    fleet.write_file("hosts", f"{RIGHT_HOST} north.test\n")
    require_setup(fleet.start_node("north"), "north to start")
    arrivals = {"after the correction": deliver_observation()}
    fleet.stop_node("north", signal.SIGTERM)
    for _ in range(2):
        fleet.stop_node("rover", signal.SIGTERM)
        start_robot_with_answer(WRONG_HOST)
    require_setup(fleet.start_node("north"), "north to restart")
    arrivals["during the wrong answer"] = deliver_observation()
    finish_case(not all(arrivals.values()), f"arrived within 20 s: {arrivals}")
