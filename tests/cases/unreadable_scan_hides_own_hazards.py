"""Expected: a retracted period removes the observations of the robot that it names, and no others, also beside a read error.

Trigger: `scout` has lost its index to `rover`. `rover` has unsaved scans of 8 runs, whose envelopes are too large for the index, and
hazards of 8 other runs. Reads of its segment file fail with EIO (strace) when a period of `scout` is retracted. CONTROL=1 has no errors.
"""

import glob

from operator_support import *


def put_in_new_streams(**parameters):
    ids = set()
    for index in range(8):
        require_setup(fleet.start_node("rover"), "rover to start")
        ids.add(fleet.put_observation("rover", lat=68.005 + 0.002 * index, **parameters))
        fleet.stop_node("rover", signal.SIGTERM)
    return ids


def count_listed_hazards():
    return len(hazard_ids & {feature["id"] for feature in fleet.query_area("rover", kinds=["thaw_hole"])["features"]})


with Deployment(int(os.environ.get("BASE_PORT", 10240))) as fleet:
    fleet.enrol_node("north", "station")
    shutil.copytree(f"{fleet.root}/fleet", f"{fleet.root}/backup")
    fleet.enrol_node("rover", "robot")
    hazard_ids = put_in_new_streams()
    scan_ids = put_in_new_streams(kind="terrain_scan", radius_m=50, properties=json.dumps({"note": "x" * 900}))
    for name in ("north", "rover"):
        require_setup(fleet.start_node(name), f"{name} to start")
    require_setup(wait_until(lambda: fleet.count_held("north", scan_ids | hazard_ids) == 16, 60), "16 uploads")
    shutil.rmtree(f"{fleet.root}/fleet")
    os.rename(f"{fleet.root}/backup", f"{fleet.root}/fleet")
    fleet.enrol_node("scout", "robot")
    fleet.run_cairn("fleet", "pull", *fleet.get_connection_arguments("north"))
    fleet.run_cairn(
        "fleet", "retract", "--source", "scout", "--since", "2020-01-01", "--until", format_time(time.time())
    )
    require_setup(count_listed_hazards() == 8, "8 hazards")
    tracer = None
    if not IS_CONTROL:
        path, pid = f"{fleet.get_bundle('rover')}/data/segments/00000000", fleet.processes["rover"].pid
        options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
        tracer = subprocess.Popen(["strace", *options, "-P", path, "-p", str(pid)])

        def is_traced():
            return all("TracerPid:\t0\n" not in open(path).read() for path in glob.glob(f"/proc/{pid}/task/*/status"))

        require_setup(wait_until(is_traced, 30), "strace to attach")
    fleet.publish_directory("north")
    number = fleet.get_status("north")["manifest_number"]
    require_setup(wait_until(lambda: fleet.get_status("rover")["manifest_number"] == number, 30), "the retraction")
    time.sleep(3)
    listed_count = count_listed_hazards()
    if tracer:
        tracer.terminate()
        tracer.wait()
    error_count = fleet.read_log("rover").count("cannot read the source")
    require_setup(IS_CONTROL or error_count > 0, "a read error")
finish_case(listed_count != 8, f"rover lists {listed_count} of its 8 hazards, after {error_count} read errors")
