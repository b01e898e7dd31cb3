"""Expected: a robot that cannot read one unsaved put still lists and exports the others, and says that the list is partial.

Trigger: the third of four puts has 900 bytes of properties, so that only its record has its header. The segment file is
truncated inside that header, and later restored. CONTROL=1 leaves the file whole."""

import glob

from storage_support import *

robot = start_isolated_robot()
directory, segment_path = os.path.dirname(robot.log_path), f"{robot.bundle}/data/segments/00000000"
ids = put_observations(robot, 2, 70000)
ids += put_observations(robot, 1, 70000, properties=json.dumps({"note": "x" * 900}))
ids += put_observations(robot, 1, 70000)


def list_observations(query):
    """Returns the status, the number of features, and `partial`."""
    status, page = robot.send_request("GET", f"/v1/observations?{query}")
    return status, len(page.get("features", [])), page.get("partial")


with open(segment_path, "r+b", buffering=0) as file:
    content = file.read(1_000_000)
    if not IS_CONTROL:
        file.truncate(content.index(b"x" * 900))
    results = [list_observations(""), list_observations("partial=true"), list_observations("partial=true&limit=2")]
    export = run_command(
        "export",
        "--partial",
        "--output",
        f"{directory}/rows.csv",
        "--payloads",
        f"{directory}/payloads",
        *robot.get_arguments(),
    )
    results.append((export.returncode, len(glob.glob(f"{directory}/payloads/*/*")), "is partial" in export.stderr))
    os.pwrite(file.fileno(), content, 0)
results.append(list_observations(""))
whole = (200, 4, False)
expected = (
    [whole, whole, (200, 2, False), (0, 4, False), whole]
    if IS_CONTROL
    else [(503, 0, None), (200, 3, True), (200, 2, False), (1, 2, True), whole]
)
finish_case(results != expected, f"{results}, expected {expected}")
