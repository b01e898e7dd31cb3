"""A Fleet whose switch models rate, delay and loss, and whose real links may differ from the published contacts."""

import collections
import heapq
import random

from fleet_support import *

IS_CONTROL = bool(os.environ.get("CONTROL"))
Contact = collections.namedtuple(
    "Contact", "node_a node_b rate_bps start_s end_s duplex delay_ms loss", defaults=(2e6, 0, 60 * DAY_S, "full", 8, 0)
)


class ShapedFleet(Fleet):
    """`published` is the signed plan. `real`, which defaults to it and may be replaced at any time, is what the switch carries.

    Every node writes an event log. `wire_bytes[sender, receiver]` counts what a node has sent, before any drop.
    """

    def __init__(self, base_port, quotas, published, real=None, speed=1, cycle_s=6000, is_started=True, **options):
        self.published, self.real = list(published), list(published if real is None else real)
        self.wire_bytes, self.is_dropped = collections.Counter(), lambda sender, receiver, size_bytes: False
        super().__init__(
            base_port + int(os.environ.get("PORT_OFFSET", 0)),
            quotas,
            [contact[:5] for contact in self.published],
            speed,
            cycle_s,
            is_started=False,
            **options,
        )
        for name in quotas:
            self.install_bundle(name)
            path = f"{self.get_bundle(name)}/node.toml"
            self.write_file(path, f'event_log = "{self.root}/{name}.events"\n' + open(path).read())
            if is_started:
                require_setup(self.start_node(name), f"{name} to start")

    def write_contacts(self):
        rows = sorted(
            (c.start_s, c.end_s, c.node_a, c.node_b, int(c.rate_bps), int(c.rate_bps), c.duplex, c.delay_ms, c.loss)
            for c in self.published
        )
        self.write_file(
            "contacts.csv",
            "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss\n"
            + "".join(",".join(map(str, row)) + "\n" for row in rows),
        )

    def sign_plan(self):
        self.write_contacts()
        self.run_cairn("plan", "publish", "contacts.csv", "--start", format_time(0), "--offline", "--force")

    def find_link(self, sender, receiver):
        time_s, pair = self.get_time(), frozenset((sender, receiver))
        if pair not in self.blocked and not pair & self.blocked:
            return next((c for c in self.real if c.start_s <= time_s < c.end_s and {c.node_a, c.node_b} == pair), None)

    def forward_packets(self):
        queue, busy_until, generator, sequence = [], collections.defaultdict(float), random.Random(), 0
        while self.is_running:
            timeout_s = max(0, queue[0][0] - time.time()) if queue else 0.1
            for switch_socket in select.select(self.sockets, [], [], timeout_s)[0]:
                receiver = self.names[self.sockets.index(switch_socket)]
                with contextlib.suppress(OSError):
                    for _ in range(64):
                        data, (_, port) = switch_socket.recvfrom(65536)
                        index = (port - self.base_port) // 3
                        if not 0 <= index < len(self.names):
                            continue
                        sender, now, size_bytes = self.names[index], time.time(), len(data) + 28
                        self.wire_bytes[sender, receiver] += size_bytes
                        link = self.find_link(sender, receiver)
                        if not link or self.is_dropped(sender, receiver, size_bytes):
                            continue
                        channel = frozenset((sender, receiver)) if link.duplex == "half" else (sender, receiver)
                        rate = link.rate_bps / 8 * self.speed
                        if busy_until[channel] - now > max(0.1, 8 * 1500 / rate):
                            continue
                        busy_until[channel] = max(now, busy_until[channel]) + size_bytes / rate
                        if generator.random() >= link.loss:
                            sequence += 1
                            heapq.heappush(
                                queue,
                                (
                                    busy_until[channel] + link.delay_ms / 1000 / self.speed,
                                    sequence,
                                    index,
                                    receiver,
                                    data,
                                ),
                            )
            while queue and queue[0][0] <= time.time():
                _, _, index, receiver, data = heapq.heappop(queue)
                if self.find_link(self.names[index], receiver):
                    with contextlib.suppress(OSError):
                        self.sockets[index].sendto(data, ("127.0.0.1", self.get_port(receiver, 1)))

    def sleep_until(self, time_s):
        self.sleep_for(time_s - self.get_time())

    def read_events(self, name, *kinds):
        """Return the node's events of `kinds`, with the true `time_s` and the name of the `peer`."""
        events = [json.loads(line) for line in open(f"{self.root}/{name}.events") if line.endswith("}\n")]
        for event in events:
            event["time_s"] = round((event["real_us"] / 1e6 - self.real_start_s) * self.speed, 2)
            if "peer" in event:
                event["peer"] = self.names[event["peer"]]
        return [event for event in events if not kinds or event["event"] in kinds]


def exit_on_exception(*exception):
    """An exception in a case is a failed setup, not the bug."""
    sys.__excepthook__(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_on_exception
