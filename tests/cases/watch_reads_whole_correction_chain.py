"""Each change of a watch on a station reads the whole chain of corrections that it extends.

Promise: a station answers a query with a `limit`, or a watch, of 2 million observations in about 0.1 s (CHANGELOG.md,
0.5.0). A sensor that corrects its last report each minute has a chain of 20,000 after two weeks. One new report then
costs a watch about a second, in proportion to the chain, and every other watch waits, because only one runs at a time.

Cause: `ChangeScanner::load_with_corrections` in cairn-store/src/change_scan.rs loads every transitive predecessor, with
several searches of the index each.

The figure is the station's CPU time for the watch, so the host's load does not count. CONTROL=1 puts the same reports
without `supersedes`.
"""

from storage_support import *

REPORT_COUNT, SAMPLE_COUNT, MAX_CPU_S = 20000, 5, 0.3


def read_cpu_s(node):
    fields = open(f"/proc/{node.process.pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def put_report(index, previous_id):
    parameters = {
        "kind": "passability_note",
        "lat": 68,
        "lon": -150,
        "radius_m": 20,
        "captured_at": format_time(start_s - 60 * (REPORT_COUNT + SAMPLE_COUNT - index)),
    }
    if previous_id and not IS_CONTROL:
        parameters["supersedes"] = previous_id
    connection.request(
        "POST",
        "/v1/observations?" + urllib.parse.urlencode(parameters),
        b"report",
        {"Authorization": f"Bearer {robot.token}"},
    )
    response = connection.getresponse()
    body = json.loads(response.read())
    require_setup(response.status == 201, f"status 201 for a put, not {body}")
    return body["id"]


def wait_for_station(observation_count):
    require_setup(
        wait_until(lambda: north.get_status()["observation_count"] == observation_count, 60),
        f"{observation_count} observations on the station",
    )


# Sequential puts wait for one sync each, so the data is in memory where that is possible.
directory, port = create_work_directory("/dev/shm" if os.path.isdir("/dev/shm") else None), get_base_port(7110)
create_fleet(directory, [("robot", "robot", 10**9, None), ("north", "station", 10**9, port)])
publish_plan(directory, time.time(), [(0, 6 * 86400, "robot", "north", 10**8, 10**8, "full", 1, 0)])
robot, north = Node(directory, "robot", port + 1).start(), Node(directory, "north", port).start()
connection, start_s, last_id = http.client.HTTPConnection("127.0.0.1", robot.port, timeout=60), time.time(), None
for index in range(REPORT_COUNT):
    last_id = put_report(index, last_id)
wait_for_station(REPORT_COUNT)
time.sleep(5)  # The station builds its query index in the background.

ground = {"geometry": build_box(68, -150, 500)}
status, answer = north.send_request("POST", "/v1/query", ground)
require_setup(status == 200 and not answer["truncated"], "a whole answer")
cursor, samples_s = answer["cursor"], []
for index in range(REPORT_COUNT, REPORT_COUNT + SAMPLE_COUNT):
    last_id = put_report(index, last_id)
    wait_for_station(index + 1)
    time.sleep(2)
    initial_cpu_s = read_cpu_s(north)
    status, changes = north.send_request("POST", "/v1/watch", {**ground, "cursor": cursor, "timeout_s": 0})
    samples_s.append(read_cpu_s(north) - initial_cpu_s)
    require_setup(
        status == 200 and last_id in [feature["id"] for feature in changes["features"]], "the new report in the watch"
    )
    cursor = changes["cursor"]
finish_case(
    min(samples_s) > MAX_CPU_S,
    f"a watch for one new report after {REPORT_COUNT} took at least {min(samples_s):.2f} s of CPU time; the limit is {MAX_CPU_S}",
)
