"""Expected: neither captures nor a start on a full disk free a copy that only one station holds, and the robot says why.

Trigger: robot-1 caches 22 saved observations, in over half of its store. One of their two stations is revoked. robot-1
then captures until it is full, and restarts after another program has filled its disk.
CONTROL=1 neither captures nor fills the disk."""

import contextlib
import os
import shutil
import signal
import subprocess

from custody_support import IS_CONTROL, get_base_port
from fleet_support import Fleet, finish_case, format_time, require_setup

contacts = [(name, "station-0", 2e7) for name in ("robot-0", "robot-1", "station-1")]
quotas = {"robot-0": 1e8, "robot-1": 8e6, "station-0": 2e8, "station-1": 2e8}
with (
    Fleet(get_base_port(10280), quotas, contacts, speed=20, is_started=False) as fleet,
    contextlib.ExitStack() as stack,
):
    fleet.install_bundle("robot-1")
    data_directory = f"{fleet.get_bundle('robot-1')}/data"
    shutil.rmtree(data_directory)
    os.mkdir(data_directory)
    mount_result = subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "tmpfs", data_directory])
    require_setup(mount_result.returncode == 0, "a tmpfs")
    stack.callback(subprocess.run, ["umount", "--lazy", data_directory])
    fleet.run_cairn("fleet", "init-disk", fleet.get_bundle("robot-1"))
    require_setup(all(fleet.start_node(name) for name in quotas), "the nodes to start")
    ids = [fleet.put_observation("robot-0", 200000, lat=68.002 + index * 6e-4) for index in range(22)]
    require_setup(fleet.wait_until_saved("robot-0"), "saved observations")
    fleet.declare_intent("robot-1")

    def count_copies():
        return sum(fleet.fetch_status("robot-1", observation_id) == 200 for observation_id in ids)

    require_setup(fleet.wait_until(lambda: count_copies() == len(ids), 600), "every copy on robot-1")
    for name in ("robot-0", "station-1"):
        fleet.stop_node(name)
    fleet.run_cairn("fleet", "revoke", "station-1", "--cutoff", format_time(fleet.get_time()), "--force")
    fleet.publish_manifest("station-0")
    require_setup(fleet.wait_until(lambda: fleet.get_status("robot-1")["storage"]["custody_bytes"], 600), "custody")
    fleet.sleep_for(60)
    fleet.stop_node("station-0")
    problems = []
    if not IS_CONTROL:
        # Without its reserved blocks, the node can start only by freeing payloads.
        fleet.stop_node("robot-1", signal.SIGTERM)
        os.truncate(f"{data_directory}/ballast", 0)
        subprocess.run(f"cat /dev/zero > {data_directory}/other.log", shell=True, stderr=subprocess.DEVNULL)
        has_started = fleet.start_node("robot-1")
        fleet.stop_node("robot-1")
        if not has_started and "is full; free some space" not in (log := fleet.read_log("robot-1")):
            problems.append(f"the failed start says {log.splitlines()[-1]!r}")
        os.remove(f"{data_directory}/other.log")
        require_setup(fleet.start_node("robot-1"), "a start with free space")
        if count_copies() < len(ids):
            problems.append(f"{count_copies()} of {len(ids)} copies remain after the start")
        path = f"/v1/observations?kind=terrain_scan&lat=66&lon=-150&captured_at={format_time(fleet.get_time())}"
        status, body = [fleet.send_request("robot-1", "POST", path, os.urandom(200000)) for _ in range(20)][-1]
        require_setup(status == 507, "a refused capture")
        if "last copies" not in body["detail"]:
            problems.append(f"the refusal says {body['detail']!r}")
        warnings = fleet.get_status("robot-1")["warnings"]
        if not any(f"{len(ids)} possible last copies" in warning for warning in warnings):
            problems.append(f"the status warns of {warnings}")
    if count_copies() < len(ids):
        problems.append(f"{count_copies()} of {len(ids)} copies remain")
finish_case(bool(problems), "; ".join(problems) or "every copy remains")
