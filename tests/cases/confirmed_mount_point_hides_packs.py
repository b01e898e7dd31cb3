"""Expected: the payloads that a station has freed into a wrongly confirmed mount point are reported, and an import recovers them.

Trigger: the operator creates `packs` in the empty mount point, the station packs the only copies of 5 observations there, and a
volume is mounted while it is stopped. CONTROL=1 mounts nothing.
"""

from disk_support import *

directory, robot, north, _ = create_station_fleet(get_base_port(25990))
volume, host_directory, location = (f"{directory}/{name}" for name in ("volume", "host", "archive"))
set_archive(north, location)
for path in (f"{volume}/packs", f"{host_directory}/packs", location):
    os.makedirs(path)
atexit.register(unmount, location, MNT_DETACH)
bind_mount(host_directory, location)
north.start(), robot.start()
ids = put_observations(robot, 5)
require_setup(wait_until(lambda: north.get_status()["archive"]["packed_count"] == 5, 60), "5 freed local copies")
robot.stop(), north.stop(signal.SIGTERM)
if not IS_CONTROL:
    unmount(location), bind_mount(volume, location)
north.start()
hidden_statuses = count_payload_statuses(north, ids)
if not IS_CONTROL:
    require_setup(wait_until(lambda: north.get_status()["archive"]["error"], 30), "the status to report an outage")
    run_cairn(directory, "archive", "declare-lost", "--force", *north.get_arguments())
    require_setup(wait_until(lambda: count_payload_statuses(north, ids) == {404: 5}, 30), "the declared loss")
    run_cairn(directory, "import", host_directory, *north.get_arguments())
statuses = count_payload_statuses(north, ids)
north.stop()
finish_case(
    hidden_statuses != {200 if IS_CONTROL else 503: 5} or statuses != {200: 5},
    f"beneath the mount: {hidden_statuses}; after the import: {statuses}",
)
