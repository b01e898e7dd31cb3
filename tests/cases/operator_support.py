"""Enrols and runs nodes on loopback as docs/operations.md describes: real addresses, real clocks, and bundles that are
moved out of the operator's directory. A deployment uses the ports base_port to base_port + 39."""

import contextlib
import datetime
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = os.environ.get("CONTROL") == "1"
DAY_S = 86400
VALLEY = (-150.05, 68.0, -149.95, 68.03)


def format_time(unix_s):
    return (
        datetime.datetime.fromtimestamp(unix_s, datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    )


def parse_time(text):
    return datetime.datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def build_polygon(west, south, east, north):
    return {
        "type": "Polygon",
        "coordinates": [[[west, south], [east, south], [east, north], [west, north], [west, south]]],
    }


def wait_until(predicate, timeout_s):
    deadline_s = time.time() + timeout_s
    while not (result := predicate()) and time.time() < deadline_s:
        time.sleep(0.2)
    return result


def require_setup(condition, description):
    if not condition:
        print(f"setup failed: expected {description}")
        sys.exit(2)


def finish_case(is_fault, figure):
    print(figure)
    sys.exit(int(bool(is_fault)))


class Deployment(contextlib.AbstractContextManager):
    def __init__(self, base_port, *init_arguments, binary=BINARY, areas=None):
        self.root, self.base_port, self.binary = tempfile.mkdtemp(prefix="cairn-case-"), base_port, binary
        self.names, self.processes, self.tokens = [], {}, {}
        features = areas or [{"type": "Feature", "properties": {"name": "valley"}, "geometry": build_polygon(*VALLEY)}]
        self.write_areas("areas.geojson", features)
        self.run_cairn("fleet", "init", "--areas", "areas.geojson", *init_arguments)

    def __exit__(self, *_):
        for name in self.processes:
            self.stop_node(name)
        if not os.environ.get("KEEP_STATE"):
            shutil.rmtree(self.root, ignore_errors=True)

    def write_file(self, path, text, mode="w"):
        with open(os.path.join(self.root, path), mode) as file:
            file.write(text)

    def write_areas(self, path, features):
        self.write_file(path, json.dumps({"type": "FeatureCollection", "features": features}))

    def try_cairn(self, *arguments, binary=None):
        """Return (exit status, output)."""
        result = subprocess.run(
            [binary or self.binary, *map(str, arguments)], cwd=self.root, capture_output=True, text=True, timeout=240
        )
        return result.returncode, result.stdout + result.stderr

    def run_cairn(self, *arguments, binary=None):
        status, output = self.try_cairn(*arguments, binary=binary)
        require_setup(status == 0, f"cairn {arguments} to succeed, but it exited with {status}: {output}")
        return output

    def get_link_port(self, name):
        return self.base_port + 2 * self.names.index(name)

    def get_api_port(self, name):
        return self.get_link_port(name) + 1

    def get_bundle(self, name):
        return f"{self.root}/nodes/{name}"

    def get_connection_arguments(self, name):
        return ["--url", f"http://127.0.0.1:{self.get_api_port(name)}", "--token", self.tokens[name]]

    def enrol_node(self, name, role, storage_gb=1, host="127.0.0.1"):
        """Robots get no address, and only dial."""
        self.names.append(name)
        address = [] if role == "robot" else ["--address", f"{host}:{self.get_link_port(name)}"]
        self.run_cairn(
            "fleet",
            "add",
            name,
            "--role",
            role,
            "--storage-gb",
            storage_gb,
            "--api-listen",
            f"127.0.0.1:{self.get_api_port(name)}",
            *address,
        )
        path = f"{self.root}/fleet/bundles/{name}/node.toml"
        config = open(path).read().replace('"0.0.0.0:0"', f'"127.0.0.1:{self.get_link_port(name)}"')
        self.write_file(path, config)
        self.tokens[name] = re.findall(r'secret = "(\w+)"', config)[-1]

    def install_bundle(self, name):
        os.makedirs(f"{self.root}/nodes", exist_ok=True)
        if not os.path.exists(self.get_bundle(name)):
            # A copy, because bundles in the operator's directory share hard links.
            shutil.copytree(f"{self.root}/fleet/bundles/{name}", self.get_bundle(name))
            shutil.rmtree(f"{self.root}/fleet/bundles/{name}")

    def write_plan(self, pairs, duration_s=7 * DAY_S, rate_bps=100_000_000):
        """Return the arguments of `cairn plan publish` for links that are open from now on."""
        rows = "".join(f"0,{duration_s},{a},{b},{rate_bps},{rate_bps}\n" for a, b in pairs)
        self.write_file(
            "contacts.csv",
            "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss\n"
            + rows.replace("\n", ",full,0,0\n"),
        )
        return ["plan", "publish", "contacts.csv", "--start", format_time(time.time())]

    def publish_directory(self, station):
        return self.run_cairn("fleet", "publish", *self.get_connection_arguments(station))

    def start_node(self, name, binary=None):
        """Return whether the node reported readiness."""
        self.install_bundle(name)
        with open(f"{self.root}/{name}.log", "a") as log:
            command = [binary or self.binary, "node", self.get_bundle(name), "--exit-on-stdin-close"]
            self.processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)
        return bool(self.processes[name].stdout.readline())

    def stop_node(self, name, signal_number=signal.SIGKILL):
        if self.processes[name].poll() is None:
            self.processes[name].send_signal(signal_number)
        self.processes[name].wait()

    def replace_disk(self, name):
        """The node must be stopped."""
        shutil.rmtree(f"{self.get_bundle(name)}/data")
        os.mkdir(f"{self.get_bundle(name)}/data")
        self.run_cairn("fleet", "init-disk", self.get_bundle(name))

    def read_log(self, name):
        return open(f"{self.root}/{name}.log").read()

    def send_request(self, name, method, path, body=None, timeout_s=20):
        """Return (status, body). Status 0 is a transport error."""
        connection = http.client.HTTPConnection("127.0.0.1", self.get_api_port(name), timeout=timeout_s)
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

    def put_observation(self, name, size_bytes=5000, payload=None, **parameters):
        """Return the id, or None if the put was not acknowledged."""
        parameters = {
            "kind": "thaw_hole",
            "lat": 68.015,
            "lon": -150.0,
            "captured_at": format_time(time.time()),
            **parameters,
        }
        status, body = self.send_request(
            name, "POST", "/v1/observations?" + urllib.parse.urlencode(parameters), payload or os.urandom(size_bytes)
        )
        return body["id"] if status in (200, 201) else None

    def get_status(self, name):
        return self.send_request(name, "GET", "/v1/status")[1]

    def query_area(self, name, **members):
        return self.send_request(name, "POST", "/v1/query", {"area": "valley", **members})[1]

    def count_held(self, name, ids):
        return sum(
            self.send_request(name, "GET", f"/v1/observations/{observation_id}/payload")[0] == 200
            for observation_id in ids
        )

    def wait_until_saved(self, robot, timeout_s=60):
        return wait_until(lambda: self.get_status(robot)["backlog"]["count"] == 0, timeout_s)

    def read_metrics(self, name):
        return self.send_request(name, "GET", "/metrics")[1].decode()


def list_firing_alerts(metrics_text, scraped_at_s=None):
    """Return the (alert name, node label) pairs of $CAIRN_SOURCE/deploy/alerts.yml that fire if a station shows these samples for an hour. Needs promtool.

    `scraped_at_s` is Prometheus's time of the scrape. Without it, the station's clock is never behind."""
    require_setup(
        shutil.which("promtool") and os.environ.get("CAIRN_SOURCE"), "promtool, and the checkout in CAIRN_SOURCE"
    )
    samples = re.findall(r"^(cairn_\w+)(?:\{(.*)\})? (\S+)$", metrics_text, re.M)
    series = [
        {"series": f'{name}{{instance="station",job="cairn",{labels}}}', "values": f"{float(value):f}+0x60"}
        for name, labels, value in samples
        if "http_request" not in name and name != "cairn_time_seconds"
    ]
    if scraped_at_s:
        station_time_s = next(float(value) for name, _, value in samples if name == "cairn_time_seconds")
        values = f"{station_time_s - scraped_at_s:f}+60x60"
        series.append({"series": 'cairn_time_seconds{instance="station",job="cairn"}', "values": values})
    query = {"expr": 'count by (alertname, node) (ALERTS{alertstate="firing"})', "eval_time": "60m", "exp_samples": []}
    test = {
        "rule_files": [os.path.abspath(f"{os.environ['CAIRN_SOURCE']}/deploy/alerts.yml")],
        "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [query]}],
    }
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump(test, file)
        file.flush()
        result = subprocess.run(["promtool", "test", "rules", file.name], capture_output=True, text=True)
    output = result.stdout + result.stderr
    require_setup(result.returncode == 0 or "got:" in output, f"promtool to evaluate the rules: {output}")
    return sorted(set(re.findall(r'alertname="(\w+)"(?:, node="([^"]*)")?', output.partition("got:")[2])))
