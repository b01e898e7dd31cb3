"""Expected: after a clean stop, a robot starts although another program has taken every free inode. Needs root.

CONTROL=1 leaves the inodes free.
"""

import contextlib

from disk_support import *

directory = create_work_directory()
create_fleet(directory, [("robot", "robot", 50_000_000, None)])
data_directory = mount_data_directory(directory, "robot", "-t", "tmpfs", "-o", "size=400m,nr_inodes=200", "data")
robot = Node(directory, "robot").start()
observation_id = robot.put_observation(b"scan")[1]["id"]
robot.stop(signal.SIGTERM)
with contextlib.suppress(OSError):
    while not IS_CONTROL:
        os.close(tempfile.mkstemp(prefix="foreign-", dir=data_directory)[0])
require_setup(IS_CONTROL or os.statvfs(data_directory).f_favail == 0, "no free inode")
if not start_with_prefix(robot, []):
    finish_case(True, "the robot has not started: " + open(robot.log_path).read()[-300:])
response = robot.send_request("GET", f"/v1/observations/{observation_id}/payload")
finish_case(response != (200, b"scan"), f"the download gives {response}")
