"""Expected: only a station that is not catching up makes a claim.

Both stations get a new disk and the bundle of their enrolment, which preceded that of `scout`. The only copy of a saved thaw hole is now on scout,
whose path to `north` ends just after the handshake. North is then catching up. `rover` starts afterwards, and must get no claim from north that omits the hole.
CONTROL=1 lets scout's link work."""

import socket
import threading

from operator_support import *

base_port = int(os.environ.get("BASE_PORT", 10560))
with Deployment(base_port) as fleet:
    proxy, is_cut = socket.socket(type=socket.SOCK_DGRAM), False
    proxy.bind(("127.0.0.1", base_port + 38))

    def forward_datagrams():
        client, target = None, ("127.0.0.1", fleet.get_link_port("north"))
        while True:
            data, source = proxy.recvfrom(65536)
            if source != target:
                client = source
                if not is_cut or len(data) <= 16 or data[0] & 0x80:
                    proxy.sendto(data, target)
            else:
                proxy.sendto(data, client)

    for name, role in (("north", "station"), ("south", "station"), ("rover", "robot")):
        fleet.enrol_node(name, role)
    threading.Thread(target=forward_datagrams, daemon=True).start()
    fleet.run_cairn(*fleet.write_plan([("north", "south"), ("rover", "north")]), "--offline")
    for name in ("north", "south", "rover"):
        fleet.install_bundle(name)
        shutil.copytree(fleet.get_bundle(name), f"{fleet.root}/{name}.enrolment")
    for name in ("north", "south"):
        require_setup(fleet.start_node(name), f"{name} to start")
    is_whole = lambda: not fleet.get_status("north")["catching_up"]
    require_setup(wait_until(is_whole, 60), "a whole archive")
    fleet.run_cairn("fleet", "set-address", "north", f"127.0.0.1:{base_port + 38}")
    fleet.enrol_node("scout", "robot")
    fleet.run_cairn(*fleet.write_plan([("north", "south"), ("rover", "north"), ("scout", "north")]), "--offline")
    fleet.publish_directory("north")
    require_setup(fleet.start_node("scout"), "scout to start")
    hole_id = fleet.put_observation("scout")
    require_setup(
        wait_until(lambda: fleet.count_held("north", [hole_id]) + fleet.count_held("south", [hole_id]) == 2, 60),
        "a saved hole",
    )
    for name in ("scout", "north", "south"):
        fleet.stop_node(name)
    for name in ("north", "south"):
        shutil.rmtree(fleet.get_bundle(name))
        shutil.copytree(f"{fleet.root}/{name}.enrolment", fleet.get_bundle(name))
        fleet.replace_disk(name)
        require_setup(fleet.start_node(name), f"{name} to restart")
    require_setup(wait_until(is_whole, 60), "linked stations")
    fleet.stop_node("south", signal.SIGTERM)
    is_cut = not IS_CONTROL
    require_setup(fleet.start_node("scout"), "scout to restart")
    if IS_CONTROL:
        require_setup(fleet.start_node("south"), "south to restart")
        require_setup(wait_until(lambda: fleet.count_held("north", [hole_id]) and is_whole(), 100), "a restored hole")
    else:
        require_setup(wait_until(lambda: not is_whole(), 40), f"a failed request: {fleet.get_status('north')}")
    fleet.stop_node("scout")
    time.sleep(12)
    started_at = time.time()
    require_setup(fleet.start_node("rover"), "rover to start")
    fleet.send_request(
        "rover", "PUT", "/v1/intents/next", {"area": "valley", "expected_at": format_time(time.time() + 600)}
    )
    get_coverage = lambda name: fleet.query_area(name)["coverage"]["thaw_hole"]
    wait_until(lambda: not get_coverage("rover")["lacks_history"], 40)
    answer, status, own_claim = (
        fleet.query_area("rover"),
        fleet.get_status("north"),
        get_coverage("north")["complete_through"],
    )
    coverage = answer["coverage"]["thaw_hole"]
    is_listed = hole_id in {entry["id"] for entry in answer["features"] + answer["pending"]}
    lead_s = coverage["complete_through"] and round(parse_time(coverage["complete_through"]) - started_at, 1)
is_fault = status["catching_up"] and coverage["complete_station"] == "north" and lead_s > -6
finish_case(
    is_fault,
    f"north: catching_up {status['catching_up']}, own claim {own_claim}; rover: claim of {coverage['complete_station']} through {lead_s} s after "
    f"its start, lacks_history {coverage['lacks_history']}, lists the hole: {is_listed}",
)
