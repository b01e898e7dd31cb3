"""Expected: an acknowledged put survives a power loss that closely follows an installation or a restore.

A robot's bundle is installed with `cp`. The robot acknowledges a put, and loses power. Then the same happens after its data
directory was restored from a backup. It must start each time, and serve every put. CONTROL=1 syncs after each copy.
It needs root, for a loop mount."""

import fcntl
import struct

from custody_support import *

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
with Fleet(
    get_base_port(10280), {"robot-0": 5e7, "station-0": 1e8}, [("robot-0", "station-0")], is_started=False
) as fleet:
    bundle, image_path, ids = fleet.get_bundle("robot-0"), f"{fleet.root}/robot.img", []

    def run_command(*arguments):
        subprocess.run(arguments, check=True)

    def check_power_loss(description):
        if IS_CONTROL:
            run_command("sync", "-f", bundle)
        require_setup(fleet.start_node("robot-0"), "a start")
        ids.append(fleet.put_observation("robot-0"))
        require_setup(all(ids), "acknowledged puts")
        fleet.processes["robot-0"].send_signal(signal.SIGSTOP)
        descriptor = os.open(bundle, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        fleet.stop_node("robot-0")
        require_setup(
            fleet.wait_until(lambda: subprocess.run(["umount", bundle], capture_output=True).returncode == 0, 600),
            "an unmount",
        )
        run_command("mount", "-o", "loop", image_path, bundle)
        count = fleet.count_held("robot-0", ids) if fleet.start_node("robot-0") else 0
        fleet.stop_node("robot-0")
        if count < len(ids):
            finish_case(
                True, f"after {description}, {count} of {len(ids)} puts are served: {fleet.read_log('robot-0')[-300:]}"
            )

    os.makedirs(bundle)
    run_command("truncate", "-s", "200M", image_path)
    run_command("mkfs.ext4", "-q", image_path)
    run_command("mount", "-o", "loop", image_path, bundle)
    try:
        run_command("cp", "-rT", f"{fleet.root}/fleet/bundles/robot-0", bundle)
        os.mkdir(f"{bundle}/secrets")
        os.rename(f"{bundle}/node.key", f"{bundle}/secrets/node.key")
        os.symlink("secrets/node.key", f"{bundle}/node.key")
        check_power_loss("the installation")
        run_command("cp", "-a", "--sparse=always", f"{bundle}/data", f"{fleet.root}/robot-0.snapshot")
        fleet.restore_snapshot("robot-0")
        check_power_loss("the restore")
    finally:
        subprocess.run(["umount", "--lazy", bundle])
finish_case(False, f"all {len(ids)} puts are served")
