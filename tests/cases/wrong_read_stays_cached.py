"""Expected: a wrong byte that is only in the page cache costs no sole copy, at a download, a start or a rebuild.

Trigger: the disk returns one wrong byte once. A mapping keeps that page cached, as a large folio or a concurrent read can.
CONTROL=1 caches the right byte.
"""

from disk_support import *

directory = create_work_directory()
create_fleet(directory, [("robot", "robot", 10**8, None)])
disk = LoopDisk(directory).mount_as_data_directory(directory, "robot")
robot, payloads = Node(directory, "robot").start(), [os.urandom(100_000) for _ in range(3)]
ids = [robot.put_observation(payload)[1]["id"] for payload in payloads]
robot.stop(signal.SIGTERM)
disk.remount()
for payload in [] if IS_CONTROL else payloads:
    disk.invert_byte(payload)
with open(f"{disk.mount_point}/segments/00000000", "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
require_setup(IS_CONTROL or not any(payload in mapping[:] for payload in payloads), "wrong bytes in the cache")
for payload in [] if IS_CONTROL else payloads:
    disk.invert_byte(payload)

statuses = [count_payload_statuses(robot.start(), ids[:1])]
robot.stop(signal.SIGTERM)
run_command("repair", robot.bundle)
for path in glob.glob(f"{disk.mount_point}/index.sqlite*"):
    os.remove(path)
robot.start().stop(signal.SIGTERM)
mapping.close()
disk.remount()
statuses.append(count_payload_statuses(robot.start(), ids))
robot.stop()
finish_case(statuses != [{200: 1}, {200: 3}], f"downloads while the bytes are cached, and after a reboot: {statuses}")
