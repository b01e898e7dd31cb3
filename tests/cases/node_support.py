"""Enrols and runs single nodes on loopback, for the cases in this directory."""

import atexit
import concurrent.futures
import datetime
import heapq
import http.client
import json
import math
import os
import random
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


def create_work_directory(parent=None):
    directory = tempfile.mkdtemp(prefix="cairn-case-", dir=parent)
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    return directory


def run_cairn(directory, *arguments):
    result = subprocess.run([BINARY, *arguments], cwd=directory, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"cairn {arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def format_time(unix_s):
    return (
        datetime.datetime.fromtimestamp(unix_s, datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    )


def create_fleet(directory, node_rows, *init_arguments):
    """node_rows: (name, role, storage_bytes, UDP port or None)."""
    rows = "".join(
        f"{name},{role},{size},{f'127.0.0.1:{port}' if port else ''}\n" for name, role, size, port in node_rows
    )
    open(f"{directory}/nodes.csv", "w").write("node,role,storage_bytes,address\n" + rows)
    run_cairn(directory, "fleet", "init", *init_arguments)
    run_cairn(directory, "fleet", "add", "--from", "nodes.csv")


def publish_plan(directory, start_unix_s, contact_rows):
    header = "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss\n"
    open(f"{directory}/contacts.csv", "w").write(
        header + "".join(",".join(map(str, row)) + "\n" for row in sorted(contact_rows))
    )
    run_cairn(directory, "plan", "publish", "contacts.csv", "--start", format_time(start_unix_s), "--offline")


class Node:
    """One `cairn node` process on loopback, with an ephemeral API port and a 12 GB address space limit."""

    def __init__(self, directory, name, link_port=None):
        self.bundle, self.log_path = f"{directory}/fleet/bundles/{name}", f"{directory}/{name}.log"
        config = (
            open(f"{self.bundle}/node.toml")
            .read()
            .replace("127.0.0.1:7700", "127.0.0.1:0")
            .replace("0.0.0.0:0", "127.0.0.1:0")
        )
        if link_port:
            config = re.sub(r'(\[link\]\nlisten = )".*"', rf'\1"127.0.0.1:{link_port}"', config)
        open(f"{self.bundle}/node.toml", "w").write(config)
        self.token, self.process = re.findall(r'secret = "(\w+)"', config)[-1], None
        atexit.register(self.stop)

    def start(self, *prlimit_arguments):
        command = [
            "prlimit",
            "--as=12000000000",
            *prlimit_arguments,
            BINARY,
            "node",
            self.bundle,
            "--exit-on-stdin-close",
        ]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(self.log_path, "a")
        )
        line = self.process.stdout.readline()
        if not line:
            raise RuntimeError(f"node exited with {self.process.wait()}: {open(self.log_path).read()[-400:]}")
        self.port = int(json.loads(line)["api_url"].rsplit(":", 1)[1])
        return self

    def stop(self, signal_number=signal.SIGKILL):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def send_request(self, method, path, body=None, timeout_s=120):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_s)
        try:
            connection.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                {"Authorization": f"Bearer {self.token}"},
            )
            response = connection.getresponse()
            data = response.read()
        finally:
            connection.close()
        return response.status, json.loads(data) if "json" in response.getheader("Content-Type", "") else data

    def put_observation(self, payload, lat=68.0, lon=-150.0, **parameters):
        parameters = {
            "kind": "terrain_scan",
            "lat": lat,
            "lon": lon,
            "captured_at": format_time(time.time()),
            **parameters,
        }
        return self.send_request("POST", "/v1/observations?" + urllib.parse.urlencode(parameters), payload)

    def get_arguments(self):
        return ["--url", f"http://127.0.0.1:{self.port}", "--token", self.token]

    def get_status(self):
        return self.send_request("GET", "/v1/status")[1]

    def read_counter(self, file_name, key):
        return int(re.search(rf"^{key}:\s*(\d+)", open(f"/proc/{self.process.pid}/{file_name}").read(), re.M)[1])


class Relay(threading.Thread):
    """A UDP link model between a dialer and the node at target_port, which sees the dialer at source_port.

    get_link(elapsed_s) returns None while the link is down, or a dict of up_bps, down_bps, delay_s and optionally
    loss, mtu, jitter_s and queue_s.
    """

    def __init__(self, listen_port, target_port, start_unix_s, get_link, source_port=0):
        super().__init__(daemon=True)
        self.dialer_socket, self.target_socket = (
            socket.socket(type=socket.SOCK_DGRAM),
            socket.socket(type=socket.SOCK_DGRAM),
        )
        self.dialer_socket.bind(("127.0.0.1", listen_port))
        self.target_socket.bind(("127.0.0.1", source_port))
        self.target_port, self.start_unix_s, self.get_link = target_port, start_unix_s, get_link
        self.offered_bytes, self.delivered_bytes = {"up": 0, "down": 0}, {"up": 0, "down": 0}
        self.packet_count, self.is_rebind_requested = {"up": 0, "down": 0}, False

    def run(self):
        queue, busy_until, dialer_address, generator = [], {"up": 0, "down": 0}, None, random.Random(1)
        while True:
            if self.is_rebind_requested:
                self.target_socket, self.is_rebind_requested = socket.socket(type=socket.SOCK_DGRAM), False
                self.target_socket.bind(("127.0.0.1", 0))
            timeout_s = max(0, queue[0][0] - time.time()) if queue else 0.5
            for source in select.select([self.dialer_socket, self.target_socket], [], [], timeout_s)[0]:
                data, address = source.recvfrom(65536)
                direction = "up" if source is self.dialer_socket else "down"
                dialer_address = address if direction == "up" else dialer_address
                now, wire_bytes = time.time(), len(data) + 28
                self.offered_bytes[direction] += wire_bytes
                self.packet_count[direction] += 1
                link = self.get_link(now - self.start_unix_s)
                if not link or wire_bytes > link.get("mtu", 1500):
                    continue
                rate = link[f"{direction}_bps"] / 8
                if busy_until[direction] - now > max(link.get("queue_s", 0.1), 8 * 1500 / rate):
                    continue
                busy_until[direction] = max(now, busy_until[direction]) + wire_bytes / rate
                if generator.random() >= link.get("loss", 0):
                    heapq.heappush(
                        queue,
                        (
                            busy_until[direction] + link["delay_s"] + generator.random() * link.get("jitter_s", 0),
                            direction,
                            data,
                        ),
                    )
            while queue and queue[0][0] <= time.time():
                _, direction, data = heapq.heappop(queue)
                if self.get_link(time.time() - self.start_unix_s) and dialer_address:
                    self.delivered_bytes[direction] += len(data) + 28
                    if direction == "up":
                        self.target_socket.sendto(data, ("127.0.0.1", self.target_port))
                    else:
                        self.dialer_socket.sendto(data, dialer_address)


def measure_pass(port, get_link, duration_s, delay_ms=10, loss=0, has_robot_address=True, early_s=0):
    """Runs one backlogged 2 Mbit/s robot-to-satellite pass through a Relay, on UDP ports port to port + 3.

    delay_ms and loss are the published values. The real pass starts early_s before the published one.
    Returns the complete payload bytes on the satellite, and the seconds until its first complete observation.
    """
    directory = create_work_directory()
    create_fleet(
        directory,
        [("robot", "robot", 10**9, port + 2 if has_robot_address else None), ("sat", "satellite", 10**9, port)],
    )
    start_s = time.time() + 8
    contact_rows = [
        (offset_s, offset_s + duration_s, "robot", "sat", 2000000, 2000000, "full", delay_ms, loss)
        for offset_s in (early_s, 2400)
    ]
    publish_plan(directory, start_s, contact_rows)
    Relay(
        port,
        port + 1,
        start_s,
        lambda elapsed_s: get_link(elapsed_s) if 0 <= elapsed_s < duration_s else None,
        port + 2,
    ).start()
    robot, satellite = Node(directory, "robot", port + 3).start(), Node(directory, "sat", port + 1).start()
    for index in range(2 * duration_s):
        assert robot.put_observation(os.urandom(200000), 68 + index * 0.003)[0] == 201
    first_observation_s = math.inf
    while time.time() < start_s + duration_s + 0.5:
        time.sleep(0.25)
        if satellite.get_status()["observation_count"]:
            first_observation_s = min(first_observation_s, time.time() - start_s)
    return 200000 * satellite.get_status()["observation_count"], first_observation_s


def run_in_parallel(*functions):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        return list(executor.map(lambda function: function(), functions))


def build_box(lat, lon, half_height_m, half_width_m=None):
    lat_delta = half_height_m / 111195
    lon_delta = (half_width_m or half_height_m) / 111195 / math.cos(math.radians(lat))
    corners = [(-1, -1), (1, -1), (1, 1), (-1, 1), (-1, -1)]
    return {
        "type": "Polygon",
        "coordinates": [[[(lon + x * lon_delta + 180) % 360 - 180, lat + y * lat_delta] for x, y in corners]],
    }


def create_linked_fleet(port, *init_arguments):
    """Enrols two robots, sat, north and south, chained by open 100 Mbit/s contacts. Returns the work directory."""
    directory = create_work_directory()
    create_fleet(
        directory,
        [
            ("robot", "robot", 10**9, None),
            ("other", "robot", 10**9, None),
            ("sat", "satellite", 10**9, port),
            ("north", "station", 10**9, port + 1),
            ("south", "station", 10**9, port + 2),
        ],
        *init_arguments,
    )
    pairs = [("robot", "sat"), ("other", "sat"), ("sat", "north"), ("north", "south")]
    publish_plan(directory, time.time(), [(0, 3000, *pair, 10**8, 10**8, "full", 5, 0) for pair in pairs])
    return directory


def mount_data_directory(directory, name, *mount_arguments):
    """Replaces the node's data directory with a new mount, and returns its path. Requires root."""
    path = f"{directory}/fleet/bundles/{name}/data"
    shutil.rmtree(path)
    os.mkdir(path)
    subprocess.run(["mount", *mount_arguments, path], check=True)
    atexit.register(subprocess.run, ["umount", "-l", path])
    shutil.rmtree(f"{path}/lost+found", ignore_errors=True)
    run_cairn(directory, "fleet", "init-disk", f"fleet/bundles/{name}")
    return path


def wait_until_saved(robot, timeout_s):
    """Returns the robot's backlog count once it is 0, or after timeout_s."""
    deadline_s = time.time() + timeout_s
    while robot.get_status()["backlog"]["count"] and time.time() < deadline_s:
        time.sleep(0.25)
    return robot.get_status()["backlog"]["count"]


def start_isolated_robot():
    directory = create_work_directory()
    create_fleet(directory, [("robot", "robot", 10**10, None)])
    return Node(directory, "robot").start()


def start_linked_fleet(port):
    """Returns the work directory and the running nodes of create_linked_fleet, by name."""
    directory = create_linked_fleet(port)
    return directory, {name: Node(directory, name).start() for name in ("north", "south", "sat", "robot", "other")}


def count_listed(node, geometry, expected_ids, timeout_s):
    """Returns how many of expected_ids a default query lists, once it lists all, or after timeout_s."""
    deadline_s = time.time() + timeout_s
    while True:
        features = node.send_request("POST", "/v1/query", {"geometry": geometry})[1]["features"]
        count = len({feature["id"] for feature in features} & set(expected_ids))
        if count == len(expected_ids) or time.time() > deadline_s:
            return count
        time.sleep(0.5)


def declare_intent(robot, name, geometry, notice_s=1800):
    status, body = robot.send_request(
        "PUT", f"/v1/intents/{name}", {"geometry": geometry, "expected_at": format_time(time.time() + notice_s)}
    )
    assert status == 200, body
