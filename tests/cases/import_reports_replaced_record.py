"""Expected: an import of a directory that has a whole copy of every observation exits with 0.

Trigger: a station's segment file is truncated inside a record, and the station fetches the lost payloads again. CONTROL=1 leaves the file whole."""

from storage_support import *

directory, robot, north, south = create_station_fleet(get_base_port(19960))
north.start(), south.start(), robot.start()
ids = put_observations(robot, 6)
require_setup(wait_until_saved(robot, 120) == 0, "saved observations")
north.stop(signal.SIGTERM)
if not IS_CONTROL:
    os.truncate(f"{north.bundle}/data/segments/00000000", 500_000)
north.start()
require_setup(wait_until(lambda: count_payload_statuses(north, ids) == {200: 6}, 120), "6 payloads on north")
north.stop(signal.SIGTERM)
result = run_command("import", f"{north.bundle}/data", *south.get_arguments())
finish_case(
    result.returncode or "already held 6" not in result.stdout,
    f"status {result.returncode}: {result.stdout!r} {result.stderr!r}",
)
