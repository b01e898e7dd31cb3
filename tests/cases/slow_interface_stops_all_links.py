"""When a station's feeder interface slows down, the station loses its links on every other interface too, and nothing is saved.

Promise: the five promises hold through dead and slow links (docs/guarantees.md), so payload flows within 20 s on a healthy link.
A station sends to satellites at 150 Mbit/s on eth1, whose queue holds 10,240 packets, as the default fq_codel does. That interface
then falls to 32 kbit/s, as a modem with flow control does in a fade. A robot and the second station are on eth0, which has no fault.

Cause: all links share one UDP socket per address family, and the kernel charges the packets in any interface's queue to it. The
windows of the feeder links (`LinkProfile::compute_window_bytes`, about 3.4 MB of socket memory each) fill its send buffer,
`LinkSocket::flush_transmits` sets `is_blocked`, and `Slot::transmit_packets` then sends nothing for any link, not even ACKs.
The case uses as many satellites as net.core.wmem_max calls for: three at the manual's 4 MB, and one at the kernel's default.

With CONTROL=1 the feeder falls to the same rate, but drops what it cannot send within 100 ms.
"""

from namespace_support import *

FEEDER_BPS, PASS_START_S, TIMEOUT_S = 150_000_000, 10, 30
satellite_count = 2 * min(int(open("/proc/sys/net/core/wmem_max").read()), 16 << 20) // 3_000_000 + 1
names = [f"satellite-{index}" for index in range(satellite_count)]
fleet = Fleet(dict.fromkeys(["robot-source", "robot-0", *names, "station-0", "station-1"], 1000000000.0))
station, robot = fleet["station-0"], fleet["robot-0"]
ground_peers = ["station-1", "robot-source", robot.name]
contacts = [
    (0, 3000, peer, station.name, rate_bps, rate_bps, "full", 1, 0)
    for peer, rate_bps in zip(ground_peers, (10**9, 10**9, 2 * 10**6), strict=True)
]
contacts += [(PASS_START_S, 300, name, station.name, FEEDER_BPS, FEEDER_BPS, "full", 10, 0) for name in names]
contacts += [(600, 900, robot.name, name, 20 * 10**6, 20 * 10**6, "full", 5, 0) for name in names]
station.set_filter(ground_peers)
for name in ground_peers + names:
    fleet[name].set_filter([station.name])
run_shell(
    f"ip link add feeder type veth peer name eth1 netns {station.namespace_path} && ip link set feeder master air up"
)
station.run_shell("sysctl -qw net.ipv4.conf.eth1.arp_ignore=1 && ip link set eth1 up")
for name in names:
    station.run_shell(
        f"ip route add {fleet[name].ip} dev eth1 src {station.ip} && ip neigh add {fleet[name].ip} lladdr {fleet[name].mac} dev eth1"
    )
fleet.sign_plan(contacts)
map_in_parallel(Node.start, fleet.values())
require_setup(
    all(fleet["robot-source"].put_observation(os.urandom(1_500_000)) for _ in range(100)),
    "every put to be acknowledged",
)
require_setup(robot.declare_intent(1000) == 200, "the intent to be accepted")
require_setup(
    wait_until(lambda: fleet["station-1"].get_status()["observation_count"] == 100, 30),
    "both stations to hold the scans",
)

fleet.sleep_until(PASS_START_S)
station.run_shell("tc qdisc add dev eth1 root handle 1: tbf rate 2gbit burst 16k latency 100ms")
station.set_filter(ground_peers + names)
require_setup(
    wait_until(lambda: all(fleet[name].get_status()["observation_count"] >= 10 for name in names), 30, 0.02),
    "the satellites to be loaded",
)
deep_queue = "" if IS_CONTROL else "qdisc add dev eth1 parent 1:1 pfifo limit 10240\n"
station.run_shell(
    "tc -batch -", "qdisc change dev eth1 root handle 1: tbf rate 32kbit burst 16k latency 100ms\n" + deep_queue
)

time.sleep(10)
started_s, observation_id = time.time(), robot.put_observation(os.urandom(500_000))
is_saved = wait_until(lambda: fleet["station-1"].fetch_payload(observation_id), TIMEOUT_S)
closed_count = sum(event["peer"] in ground_peers for event in station.read_events("link_closed"))
finish_case(
    not is_saved,
    f"{closed_count} links on the healthy interface closed, and a put of 500 KB {'reached' if is_saved else 'had not reached'} the second station after {time.time() - started_s:.0f} s",
)
