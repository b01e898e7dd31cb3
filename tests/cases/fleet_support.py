"""Runs `cairn node` processes on loopback behind a UDP switch, with one settable clock per node.

It uses neither the product's launcher nor its link emulator. A fleet uses the ports base_port to base_port + 39.
"""

import contextlib
import datetime
import http.client
import json
import os
import re
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

BINARY = os.path.abspath(sys.argv[1])
DAY_S = 86400
START_UNIX_S = (int(time.time()) // DAY_S + 200) * DAY_S + 7200
RESET_CLOCK_OFFSET_S = DAY_S - START_UNIX_S  # The clock then reads 1970-01-02.
VALLEY = (-150.05, 68.0, -149.95, 68.03)


def format_time(time_s):
    return (
        datetime.datetime.fromtimestamp(START_UNIX_S + time_s, datetime.UTC)
        .isoformat(timespec="milliseconds")
        .replace("+00:00", "Z")
    )


def parse_time(text):
    return datetime.datetime.fromisoformat(text).timestamp() - START_UNIX_S


def build_polygon(west, south, east, north):
    return {
        "type": "Polygon",
        "coordinates": [[[west, south], [east, south], [east, north], [west, north], [west, south]]],
    }


def list_ids(answer):
    return {entry["id"] for entry in answer["features"] + answer.get("pending", [])}


def finish_case(is_fault, figure):
    print(figure)
    sys.exit(int(bool(is_fault)))


def require_setup(condition, description):
    """Exit with status 2 if a precondition of the case is false."""
    if not condition:
        print(f"setup failed: expected {description}")
        sys.exit(2)


class Fleet(contextlib.AbstractContextManager):
    """quotas maps node names, whose prefixes give their roles, to storage_bytes.

    A contact is (node_a, node_b[, rate_bps[, start_s, end_s]]). The switch forwards a packet only during a contact of
    its pair, and only while neither the pair nor one of its nodes is in `blocked`.
    """

    def __init__(
        self, base_port, quotas, contacts, speed=10, cycle_s=120, kinds_toml=None, areas=None, is_started=True
    ):
        self.root, self.base_port, self.speed = tempfile.mkdtemp(prefix="cairn-case-"), base_port, speed
        self.names, self.processes, self.tokens, self.sockets, self.windows = [], {}, {}, [], {}
        self.blocked, self.received_bytes, self.offsets_s, self.skipped_s, self.is_running = set(), {}, {}, 0, True
        self.real_start_s = time.time()
        self.write_areas(areas or {"valley": VALLEY})
        if kinds_toml:
            self.write_file("kinds.toml", kinds_toml)
        self.run_cairn(
            "fleet",
            "init",
            "--areas",
            "areas.geojson",
            "--cycle-s",
            str(cycle_s),
            *(["--kinds", "kinds.toml"] if kinds_toml else []),
        )
        self.known_names = list(dict.fromkeys([*quotas, *(name for contact in contacts for name in contact[:2])]))
        self.contacts = [(*contact, *(2e6, 0, 60 * DAY_S)[len(contact) - 2 :]) for contact in contacts]
        for node_a, node_b, _, start_s, end_s in self.contacts:
            self.windows.setdefault(frozenset((node_a, node_b)), []).append((start_s, end_s))
        for name, storage_bytes in quotas.items():
            self.enrol_node(name, storage_bytes)
        self.sign_plan()
        threading.Thread(target=self.forward_packets, daemon=True).start()
        for name in quotas if is_started else ():
            self.start_node(name)

    def __exit__(self, *_):
        self.is_running = False
        for name in self.processes:
            self.stop_node(name)
        if not os.environ.get("KEEP_STATE"):
            shutil.rmtree(self.root, ignore_errors=True)

    def write_file(self, path, text, mode="w"):
        with open(os.path.join(self.root, path), mode) as file:
            file.write(text)

    def write_areas(self, areas):
        features = [
            {"type": "Feature", "properties": {"name": name}, "geometry": build_polygon(*bounds)}
            for name, bounds in areas.items()
        ]
        self.write_file("areas.geojson", json.dumps({"type": "FeatureCollection", "features": features}))

    def run_cairn(self, *arguments, is_checked=True):
        result = subprocess.run([BINARY, *arguments], cwd=self.root, capture_output=True, text=True)
        if result.returncode and is_checked:
            raise RuntimeError(f"cairn {arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout + result.stderr

    def get_port(self, name, offset):
        """offset is 0 for the switch's port of the node, 1 for its link port and 2 for its API port."""
        return self.base_port + 3 * self.known_names.index(name) + offset

    def get_bundle(self, name):
        return f"{self.root}/nodes/{name}"

    def get_connection_arguments(self, name):
        return ["--url", f"http://127.0.0.1:{self.get_port(name, 2)}", "--token", self.tokens[name]]

    def enrol_node(self, name, storage_bytes):
        self.write_file(
            "nodes.csv",
            "node,role,storage_bytes,address,api_listen\n"
            f"{name},{name.split('-')[0]},{int(storage_bytes)},127.0.0.1:{self.get_port(name, 0)},127.0.0.1:{self.get_port(name, 2)}\n",
        )
        self.run_cairn("fleet", "add", "--from", "nodes.csv")
        path = f"{self.root}/fleet/bundles/{name}/node.toml"
        config = re.sub(r'(\[link\]\nlisten = )".*"', rf'\1"127.0.0.1:{self.get_port(name, 1)}"', open(path).read())
        config += f'\n[emulation]\nspeed = {float(self.speed)}\npayload_scale = 1.0\nclock_file = "{self.root}/{name}.clock"\n[emulation.peers]\n'
        self.write_file(
            path, config + "".join(f'{peer} = "127.0.0.1:{self.get_port(peer, 0)}"\n' for peer in self.known_names)
        )
        self.tokens[name], self.received_bytes[name] = re.findall(r'secret = "(\w+)"', config)[-1], 0
        self.set_clock_offset(name, 0)
        switch_socket = socket.socket(type=socket.SOCK_DGRAM)
        switch_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        switch_socket.bind(("127.0.0.1", self.get_port(name, 0)))
        switch_socket.setblocking(False)
        self.names.append(name)
        self.sockets.append(switch_socket)

    def sign_plan(self):
        rows = sorted(
            (start_s, end_s, a, b, int(rate), int(rate), "full", 5, 0)
            for a, b, rate, start_s, end_s in self.contacts
            if {a, b} <= set(self.names)
        )
        self.write_file(
            "contacts.csv",
            "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss\n"
            + "".join(",".join(map(str, row)) + "\n" for row in rows),
        )
        self.run_cairn("plan", "publish", "contacts.csv", "--start", format_time(0), "--offline", "--force")

    def publish_manifest(self, station):
        self.run_cairn("fleet", "publish", *self.get_connection_arguments(station))

    def forward_packets(self):
        while self.is_running:
            for switch_socket in select.select(self.sockets, [], [], 0.1)[0]:
                receiver, time_s = self.names[self.sockets.index(switch_socket)], self.get_time()
                with contextlib.suppress(OSError):
                    for _ in range(64):
                        data, (_, port) = switch_socket.recvfrom(65536)
                        index = (port - self.base_port) // 3
                        if not 0 <= index < len(self.names):
                            continue
                        pair = frozenset((self.names[index], receiver))
                        if (
                            pair not in self.blocked
                            and not pair & self.blocked
                            and any(start_s <= time_s < end_s for start_s, end_s in self.windows.get(pair, ()))
                        ):
                            self.received_bytes[receiver] += len(data) + 28
                            self.sockets[index].sendto(data, ("127.0.0.1", self.get_port(receiver, 1)))

    def block_link(self, *names):
        """Drop the packets of one node, or of one pair."""
        self.blocked.add(names[0] if len(names) == 1 else frozenset(names))

    def unblock_link(self, *names):
        self.blocked.discard(names[0] if len(names) == 1 else frozenset(names))

    def get_time(self):
        return max(0, time.time() - self.real_start_s) * self.speed + self.skipped_s

    @contextlib.contextmanager
    def hold_clocks(self):
        """Keep every clock at time zero, so that a slow set-up misses no contact. No node may have started yet."""
        self.real_start_s = time.time() + DAY_S
        self.skip_time(0)
        yield
        self.real_start_s = time.time()
        self.skip_time(0)

    def set_clock_offset(self, name, offset_s):
        self.offsets_s[name] = offset_s
        setting = {
            "scenario_start": START_UNIX_S * 1000,
            "real_start_us": int(self.real_start_s * 1e6),
            "offset_ms": int((offset_s + self.skipped_s) * 1000),
        }
        self.write_file(f"{name}.new", json.dumps(setting))
        os.replace(f"{self.root}/{name}.new", f"{self.root}/{name}.clock")

    def skip_time(self, duration_s):
        """Advance the true time, and every clock with it."""
        self.skipped_s += duration_s
        for name in self.names:
            self.set_clock_offset(name, self.offsets_s[name])

    def sleep_for(self, duration_s):
        time.sleep(max(0, duration_s) / self.speed)

    def wait_until(self, predicate, timeout_s):
        deadline_s = self.get_time() + timeout_s
        while not (result := predicate()) and self.get_time() < deadline_s:
            time.sleep(0.1)
        return result

    def install_bundle(self, name):
        if not os.path.exists(self.get_bundle(name)):
            shutil.copytree(f"{self.root}/fleet/bundles/{name}", self.get_bundle(name))

    def append_config(self, name, text):
        self.install_bundle(name)
        self.write_file(f"{self.get_bundle(name)}/node.toml", text, "a")

    def start_node(self, name):
        """Return whether the node reported readiness."""
        self.install_bundle(name)
        with open(f"{self.root}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [BINARY, "node", self.get_bundle(name), "--exit-on-stdin-close"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        return bool(self.processes[name].stdout.readline())

    def stop_node(self, name, signal_number=signal.SIGKILL):
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait()

    def wipe_disk(self, name):
        """The node must be stopped."""
        shutil.rmtree(f"{self.get_bundle(name)}/data")
        os.mkdir(f"{self.get_bundle(name)}/data")
        self.run_cairn("fleet", "init-disk", self.get_bundle(name))

    def save_snapshot(self, name):
        shutil.rmtree(f"{self.root}/{name}.snapshot", ignore_errors=True)
        self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        subprocess.run(
            ["cp", "-a", "--sparse=always", f"{self.get_bundle(name)}/data", f"{self.root}/{name}.snapshot"], check=True
        )
        self.processes[name].send_signal(signal.SIGCONT)

    def restore_snapshot(self, name):
        """The node must be stopped."""
        shutil.rmtree(f"{self.get_bundle(name)}/data")
        subprocess.run(
            ["cp", "-a", "--sparse=always", f"{self.root}/{name}.snapshot", f"{self.get_bundle(name)}/data"], check=True
        )

    def read_log(self, name):
        return open(f"{self.root}/{name}.log").read()

    def send_request(self, name, method, path, body=None, timeout_s=10):
        """Return (status, body). Status 0 is a transport error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.get_port(name, 2), timeout=timeout_s)
        try:
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {self.tokens[name]}"},
            )
            response = connection.getresponse()
            data = response.read()
            return response.status, json.loads(data) if "json" in response.getheader("Content-Type", "") else data
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def put_observation(self, name, size_bytes=5000, time_s=None, payload=None, **parameters):
        """Return the id, or None if the put was not acknowledged."""
        parameters = {
            "kind": "thaw_hole",
            "lat": 68.015,
            "lon": -150.0,
            "captured_at": format_time(self.get_time() if time_s is None else time_s),
            **parameters,
        }
        status, body = self.send_request(
            name, "POST", "/v1/observations?" + urllib.parse.urlencode(parameters), payload or os.urandom(size_bytes)
        )
        return body["id"] if status in (200, 201) else None

    def declare_intent(self, name, area="valley", notice_s=600):
        return self.send_request(
            name, "PUT", "/v1/intents/next", {"area": area, "expected_at": format_time(self.get_time() + notice_s)}
        )[0]

    def query_area(self, name, **members):
        return self.send_request(name, "POST", "/v1/query", {"area": "valley", **members})[1]

    def watch_area(self, name, cursor, **members):
        return self.send_request(
            name, "POST", "/v1/watch", {"area": "valley", "cursor": cursor, "timeout_s": 0.5, **members}
        )

    def get_claim(self, name, kind="thaw_hole", **members):
        """Return (complete_since, complete_through, listed ids). The times are None without a claim."""
        answer = self.query_area(name, **members)
        times = [answer["coverage"][kind][key] for key in ("complete_since", "complete_through")]
        return *[text and parse_time(text) for text in times], list_ids(answer)

    def get_status(self, name):
        return self.send_request(name, "GET", "/v1/status")[1]

    def get_state(self, name, observation_id):
        status, body = self.send_request(name, "GET", f"/v1/observations/{observation_id}")
        return body["state"] if status == 200 else status

    def fetch_status(self, name, observation_id):
        return self.send_request(name, "GET", f"/v1/observations/{observation_id}/payload")[0]

    def count_held(self, name, ids):
        return sum(self.fetch_status(name, observation_id) == 200 for observation_id in ids)

    def wait_until_saved(self, robot, timeout_s=600):
        return self.wait_until(lambda: self.get_status(robot)["backlog"]["count"] == 0, timeout_s)

    def wait_until_retired(self, stations, timeout_s=900):
        return self.wait_until(
            lambda: all(self.get_status(name)["live_stream_count"] == 0 for name in stations), timeout_s
        )
