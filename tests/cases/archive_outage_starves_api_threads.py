"""Expected: queries and listings never need the object store.

Trigger: the S3 server stops answering (SIGSTOP) while 64 download clients, each with a timeout of 2 s, ask for one
packed payload every 2 s. The figure is the slowest query, listing and status request of the next 50 s.
CONTROL=1 has the same clients and timeouts without the outage. Needs MINIO_BINARY."""

import contextlib

from storage_support import *

CLIENT_COUNT, DURATION_S, MAX_LATENCY_S = 64, 50, 5

port = get_base_port(19960)
directory, robot, north, south = create_station_fleet(port)
minio = Minio(directory, port + 3).start()
set_archive(north, "s3://north", endpoint=f"http://127.0.0.1:{minio.port}")
for node in (north, south, robot):
    node.start()
ids = put_observations(robot, 20)
require_setup(
    wait_until(
        lambda: north.get_status()["archive"]["packed_count"] == 20 and not north.get_status()["catching_up"], 60
    ),
    "20 packed payloads",
)
if not IS_CONTROL:
    minio.process.send_signal(signal.SIGSTOP)
deadline_s = time.time() + DURATION_S


def download_payloads():
    while (started_at_s := time.time()) < deadline_s:
        with contextlib.suppress(OSError):
            north.send_request("GET", f"/v1/observations/{random.choice(ids)}/payload", timeout_s=2)
        time.sleep(max(0, started_at_s + 2 - time.time()))


def measure_max_latency(*request):
    """Returns the slowest response in seconds, and the number of requests that did not get status 200."""
    latencies_s, failure_count = [], 0
    while (started_at_s := time.time()) < deadline_s:
        try:
            failure_count += north.send_request(*request)[0] != 200
        except OSError:
            failure_count += 1
        latencies_s.append(time.time() - started_at_s)
        time.sleep(0.5)
    return round(max(latencies_s), 2), failure_count


requests = [
    ("POST", "/v1/query", {"geometry": build_box(68.15, -150, 20000, 1000)}),
    ("GET", "/v1/observations"),
    ("GET", "/v1/status"),
    ("GET", "/healthz"),
]
with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT + len(requests)) as executor:
    futures = {request[1]: executor.submit(measure_max_latency, *request) for request in requests}
    for _ in range(CLIENT_COUNT):
        executor.submit(download_payloads)
results = {path: future.result() for path, future in futures.items()}
finish_case(
    any(latency_s > MAX_LATENCY_S or failure_count for latency_s, failure_count in results.values()),
    f"(slowest response in seconds, failed requests): {results}",
)
