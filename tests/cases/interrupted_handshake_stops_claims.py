"""Expected: a robot that is not yet published stops neither the claims nor the listing.

robot-2 is enrolled but not yet published. It reaches station-0, and loses power just after its handshake. Both stations
are intact and linked. Five cycles later, robot-0 at the dock of station-0 must pass its check, and the station must list its archive.

Cause: `Driver::record_unlisted_peer` (cairn-node/src/driver.rs) takes a failed request for a peer that may be in service, without
a timeout, and although the station has never lost its disk or manifest.
CONTROL=1 lets robot-2 answer before it loses power.
"""

from answers_support import *

STATION_A, STATION_B, READER, BENCH = "station-0", "station-1", "robot-0", "robot-2"


class HandshakeFleet(Fleet):
    """While is_truncating, the switch drops the QUIC short-header packets of BENCH, which follow its handshake."""

    is_truncating = False

    def forward_packets(self):
        while self.is_running:
            for switch_socket in select.select(self.sockets, [], [], 0.1)[0]:
                receiver = self.names[self.sockets.index(switch_socket)]
                with contextlib.suppress(OSError):
                    data, (_, port) = switch_socket.recvfrom(65536)
                    index = (port - self.base_port) // 3
                    is_dropped = (
                        self.is_truncating and self.names[index] == BENCH and len(data) > 16 and not data[0] & 0x80
                    )
                    if frozenset((self.names[index], receiver)) in self.windows and not is_dropped:
                        self.sockets[index].sendto(data, ("127.0.0.1", self.get_port(receiver, 1)))


contacts = [(STATION_A, STATION_B), (READER, STATION_A), (BENCH, STATION_A)]
with HandshakeFleet(
    get_base_port(23320), dict.fromkeys([STATION_A, STATION_B, READER], 1e9), contacts, cycle_s=60
) as fleet:
    wait_for_first_claim(fleet, READER)
    fleet.enrol_node(BENCH, 1e9)
    fleet.sign_plan()
    fleet.is_truncating = not IS_CONTROL
    require_setup(fleet.start_node(BENCH), "robot-2 to start")
    fleet.sleep_for(20)
    fleet.stop_node(BENCH)
    fleet.sleep_for(300)
    share = measure_passed_share(fleet, READER, 60, max_age_s=120)
    status = fleet.send_request(STATION_A, "GET", "/v1/observations?limit=1")[0]
    print(
        "warnings of station-0:",
        fleet.get_status(STATION_A)["warnings"],
        "claims of station-1:",
        fleet.get_status(STATION_B).get("claims"),
        fleet.get_status(STATION_B)["warnings"],
    )
finish_case(
    share < 0.5 or status != 200,
    f"five cycles later, {share:.2f} of robot-0's checks pass, and the listing has status {status}",
)
