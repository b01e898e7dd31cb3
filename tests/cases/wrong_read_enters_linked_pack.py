"""Expected: a wrong read of a pack in the bundle's `pack-links/`, which release 0.4.0 made, costs no payload.

Trigger: the link is the pack's only name. The disk returns one wrong byte once, and the page cache keeps it. The station
copies the pack into its archive, and removes the link. CONTROL=1 caches the right byte.
"""

from blake3 import blake3
from disk_support import *

directory, robot, north, _ = create_station_fleet(get_base_port(25350))
os.mkdir(location := f"{directory}/archive")
set_archive(north, location)
payload = os.urandom(100_000)
north.start(), robot.start()
observation_id = robot.put_observation(payload)[1]["id"]
require_setup(wait_until(lambda: north.get_status()["archive"]["packed_count"], 30), "a packed payload")
robot.stop(), north.stop(signal.SIGTERM)

disk = LoopDisk(directory).mount_at(f"{north.bundle}/pack-links")
with open(f"{location}/cairn-archive.json") as file:
    claim = json.load(file)
name = "-".join(blake3(text.encode()).hexdigest()[:16] for text in (f"{claim['fleet']}/{claim['node']}", claim["id"]))
os.mkdir(f"{disk.mount_point}/{name}")
[pack_path] = list_packs(location)
link_path = shutil.move(pack_path, f"{disk.mount_point}/{name}/{os.path.basename(pack_path).removesuffix('.pack')}")
disk.remount()
if not IS_CONTROL:
    disk.invert_byte(payload)
    with open(link_path, "rb") as file:
        require_setup(payload not in file.read(), "a wrong byte in the cache")
    disk.invert_byte(payload)

north.start()
require_setup(wait_until(lambda: not os.path.exists(link_path), 15), "the removal of the link")
statuses = count_payload_statuses(north, [observation_id])
north.stop()
finish_case(statuses != {200: 1}, f"the download after the migration: {statuses}")
