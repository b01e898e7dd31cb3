#!/usr/bin/env python3
"""Promise D12 and storage.md: if the index, `generation` and the segments are all gone, the status warns if `owner.json` or
the bundle's `disk.json` remains, and `cairn repair --check` exits with 1 if anything is damaged.

Trigger: those files are lost, and the operator runs `cairn repair --check`; then `owner.json` is lost too, and the operator
runs `cairn repair` before the start. CONTROL=1 loses no file.
Cause: `check_directory` ignored both files, and only `open_store` of a node set `StoreConfig::bundle_directory`."""

from operator_support import *

with Deployment(23760) as deployment:
    deployment.enrol_node("robot", "robot")
    require_setup(deployment.start_node("robot"), "a first start")
    ids = [deployment.put_observation("robot") for _ in range(5)]
    deployment.stop_node("robot", signal.SIGTERM)
    bundle = deployment.get_bundle("robot")
    if not IS_CONTROL:
        subprocess.run("rm -rf index.sqlite* generation segments/*", shell=True, cwd=f"{bundle}/data", check=True)
    check_status, check_output = deployment.try_cairn("repair", bundle, "--check")
    if not IS_CONTROL:
        os.remove(f"{bundle}/data/owner.json")
    repair_status, repair_output = deployment.try_cairn("repair", bundle)
    require_setup(deployment.start_node("robot"), "a second start")
    held_count = deployment.count_held("robot", ids)
    warnings = [it for it in deployment.get_status("robot")["warnings"] if re.search("disk|lost|quarantine", it)]
finish_case(
    held_count < len(ids) and (check_status == 0 or not warnings),
    f"holds {held_count} of {len(ids)}; --check exited with {check_status} "
    f"({check_output.strip()}), the repair with {repair_status} ({repair_output.strip()}); warnings {warnings}",
)
