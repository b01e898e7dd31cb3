"""A satellite's answers to revoked robots bypass its beam, and those robots dial once a second for the whole pass.

Promise: a satellite holds all wire bytes to robots to its beam (docs/transport.md). Four robots that do not know of their revocation
are under a beam of 64 kbit/s. The case counts the satellite's UDP bytes to them, with IP headers, for 20 s, and allows 10% over the beam.

Cause: `Fleet::get_role` is `None` for a revoked node, so `PeerDirectory::find_beam_side` gives its handshakes `BeamSide::Neither`, and
`Slot::transmit_packets` neither limits nor charges them. A refused robot dials again without a back-off, for about 4 KB each time.

With CONTROL=1 the robots are not revoked, and fill the beam with each other's uploads.
"""

from namespace_support import *

ROBOT_COUNT, BEAM_BPS, DURATION_S = 4, 64_000, 20

fleet = Fleet(
    dict.fromkeys(
        [f"robot-{index}" for index in range(ROBOT_COUNT)] + ["satellite-0", "station-0", "station-1"], 1000000000.0
    )
)
robots, satellite = fleet.list_role("robot"), fleet["satellite-0"]
passes = [(0, 300, robot.name, satellite.name, 2_000_000, 2_000_000, "full", 5, 0) for robot in robots]
fleet.sign_plan(
    [*passes, (2000, 2300, satellite.name, "station-0", 10**8, 10**8, "full", 5, 0)],
    [(satellite.name, BEAM_BPS, False)],
)
map_in_parallel(Node.start, robots)
require_setup(
    all(robot.put_observation(os.urandom(200_000)) and robot.declare_intent() == 200 for robot in robots),
    "every put and intent to be accepted",
)
for robot in [] if IS_CONTROL else robots:
    fleet.run_cairn("fleet", "revoke", robot.name, "--cutoff", format_time(time.time()))
addresses = ", ".join(robot.ip for robot in robots)
# The bridge sees single datagrams, after segmentation offload.
run_shell(
    "nft -f -",
    f"table bridge beam {{\nchain count {{\ntype filter hook forward priority 0\nip saddr {satellite.ip} ip daddr {{ {addresses} }} meta l4proto udp counter\n}}\n}}\n",
)
satellite.start()


def read_wire_bytes():
    return int(re.search(r"bytes (\d+)", run_shell("nft list table bridge beam"))[1]), time.time()


require_setup(wait_until(lambda: read_wire_bytes()[0] > 5000, 20), "the satellite to answer a dial")
time.sleep(5)
start_bytes, start_s = read_wire_bytes()
time.sleep(DURATION_S)
end_bytes, end_s = read_wire_bytes()
ratio = 8 * (end_bytes - start_bytes) / (end_s - start_s) / BEAM_BPS
finish_case(ratio > 1.1, f"the satellite sent its robots {ratio:.2f} times down_bps")
