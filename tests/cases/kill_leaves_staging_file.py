"""Expected: a start removes the staging files that a kill during an upload has left in a directory archive, and no other.

CONTROL=1 creates no staging file.
"""

from storage_support import *

directory, robot, north, _ = create_station_fleet(get_base_port(25120))
os.mkdir(archive_directory := f"{directory}/archive")
set_archive(north, archive_directory)
north.start()
ids = put_observations(robot.start(), 1)
require_setup(wait_until(lambda: glob.glob(f"{archive_directory}/packs/*/*.parquet"), 30), "a pack and its index")
north.stop()
[pack_path] = list_packs(archive_directory)
os.makedirs(last_directory := f"{archive_directory}/packs/ff", exist_ok=True)
kept_paths = [f"{last_directory}/notes.pack#1", f"{pack_path}#copy", running_path := f"{pack_path}#2"]
staging_paths = [] if IS_CONTROL else [f"{pack_path}#1", f"{last_directory}/{'f' * 64}.{'0' * 64}.parquet#12"]
for path in kept_paths + staging_paths:
    with open(path, "w") as file:
        file.write("partial")
os.utime(running_path, (time.time() + 600,) * 2)
north.start()
is_removed = wait_until(lambda: not any(map(os.path.exists, staging_paths)), 15)
is_kept = all(map(os.path.exists, [pack_path, *kept_paths])) and count_payload_statuses(north, ids) == {200: 1}
finish_case(not (is_removed and is_kept), f"staging files removed: {is_removed}; other files kept: {is_kept}")
