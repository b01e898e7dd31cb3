"""Gives each station an archive in a directory or a bucket, and unmounts one directory for a while."""

import time
from pathlib import Path
from random import Random
from threading import Thread

from .record import ARCHIVE_OUTAGE, Fault, Record
from .scenario import CYCLE_S, SPEED, STATIONS

LOCAL_SHARE = 0.02
"""About a tenth of what a station receives in a run stays on its own disk."""
BUCKET_STATION = STATIONS[-1]
"""Its archive is the bucket of its name, if the run has an S3 endpoint."""


def draw_archive_faults(random: Random, s3_endpoint: str | None) -> list[Fault]:
    """Each station reads its new configuration after a kill."""
    kills = [Fault(40 + 30 * index, 50 + 30 * index, "kill", station) for index, station in enumerate(STATIONS)]
    start_s = round(random.uniform(2, 8) * CYCLE_S)
    stations = [station for station in STATIONS if not (s3_endpoint and station == BUCKET_STATION)]
    return [*kills, Fault(start_s, start_s + CYCLE_S, ARCHIVE_OUTAGE, random.choice(stations))]


def enable_archives(bundles_directory: Path, archives_directory: Path, record: Record, s3_endpoint: str | None) -> None:
    """Must be called at the scenario's start."""
    for station in STATIONS:
        location = archives_directory.resolve() / station
        (location / "packs").mkdir(parents=True)
        is_bucket = s3_endpoint and station == BUCKET_STATION
        settings = (
            f'location = "s3://{station}"\nendpoint = "{s3_endpoint}"' if is_bucket else f'location = "{location}"'
        )
        with (bundles_directory / station / "node.toml").open("a") as file:
            file.write(f"[archive]\n{settings}\nlocal_share = {LOCAL_SHARE}\npack_delay_s = 10\n")
    for fault in record.faults:
        if fault.kind == ARCHIVE_OUTAGE:
            Thread(target=unmount_archive, args=(archives_directory / fault.node, fault), daemon=True).start()


def unmount_archive(location: Path, fault: Fault) -> None:
    """Leaves an empty mount point from one real second after the fault's start until one before its end."""
    time.sleep(fault.start_s / SPEED + 1)
    moved_path = location.rename(location.with_suffix(".unmounted"))
    location.mkdir(exist_ok=True)
    time.sleep((fault.end_s - fault.start_s) / SPEED - 2)
    moved_path.rename(location)
