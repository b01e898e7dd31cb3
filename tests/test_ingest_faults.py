"""`cairn-ingest` stores or names each file, outlasts each one's failure, and corrects what 0.5.0 stored."""

import contextlib
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from pathlib import Path

import pytest
from blake3 import blake3
from cairn_client import ApiError, Client
from cairn_client.entry_points import run_ingest
from cairn_client.ingest import files as files_module
from cairn_client.ingest.discovery import Listing
from cairn_client.ingest.errors import PostponedError
from cairn_client.ingest.formats import READERS
from cairn_client.ingest.supervisor import Supervisor

from ingest_fleet import Fleet, list_child_ids, list_headers
from ingest_support import CAPTURED_AT, write_photo, write_sidecar
from support import TIMEOUT_S, wait_until
from terrain_support import ORIGIN, create_heights, write_raster
from test_ingest_formats import TIME, read_file

HAZARD = {"kind": "thaw_hole", "lat": 68.5, "lon": -150, **TIME}
TIME_OPTION = ("--captured-at", TIME["captured_at"])
LEGACY_SCHEMA = """
CREATE TABLE hashes (path BLOB PRIMARY KEY, version TEXT, content_hash TEXT);
CREATE TABLE cursors (cursor TEXT);
CREATE TABLE completions (content_hash TEXT, settings_hash TEXT, kind TEXT);
CREATE TABLE pieces (
    content_hash TEXT, settings_hash TEXT, path BLOB, kind TEXT, key TEXT, id TEXT, lat REAL, lon REAL,
    PRIMARY KEY (content_hash, settings_hash, kind, key));
"""


@pytest.fixture
def fleet(tmp_path):
    (fleet := Fleet(tmp_path)).create()
    return fleet


@pytest.fixture
def files(tmp_path):
    (tmp_path / "files").mkdir()
    return tmp_path / "files"


def list_current_headers(client):
    headers = list_headers(client)
    superseded_ids = {id_ for header in headers for id_ in header.supersedes}
    return [it for it in headers if it.id not in superseded_ids and it.kind != "file_properties"]


def list_names(client):
    return sorted({header.properties["file_name"] for header in list_current_headers(client)})


def test_each_visible_file_is_stored_or_named(fleet, files, tmp_path):
    (tmp_path / "run").mkdir()
    write_photo(tmp_path / "run/linked.jpg")
    (tmp_path / "run/cycle").symlink_to(files)
    (files / "run").symlink_to(tmp_path / "run")
    write_sidecar(write_photo(files / "site.jpg", seed=2).with_suffix(""), importance=0.5)
    write_sidecar(files / "hole", **HAZARD)
    skipped_names = ["camera.json", "camera.yaml", "hole.part", "n" * 249 + ".txt", "notes.txt", "site.dbf"]
    for name in [*skipped_names, "hole.png"]:
        (files / name).write_text(name)
    (files / "camera.json").write_text('{"fx": 800}')
    with fleet.start_node("rover") as client:
        output = fleet.run_ingest()
        assert list_names(client) == ["hole.png", "linked.jpg", "site.jpg"]
        assert [Path(it.split()[1]).name for it in output.splitlines() if it.startswith("skipped")] == skipped_names
        (files / "drive.mcap.zstd").write_text("compressed")
        (files / "loop.jpg").symlink_to("loop.jpg")
        output = fleet.run_ingest(status=1)
    assert "drive.mcap.zstd: it is compressed" in output
    assert "3 of 5 files are stored" in output


def test_directories_with_one_inode_number_are_all_listed(files, monkeypatch):
    """Btrfs subvolumes have that over NFS."""
    for name in "ab":
        (files / name).mkdir()
        write_photo(files / name / "a.jpg")
    read_status, listing = Path.stat, Listing(Supervisor())
    monkeypatch.setattr(Path, "stat", lambda path, **it: read_status(files if path.parent == files else path, **it))
    listing.add_arguments([files])
    assert list(listing.versions) == [files / "a/a.jpg", files / "b/a.jpg"]


def test_the_clock_of_a_network_share_does_not_shorten_the_settling_time(tmp_path, monkeypatch):
    version = files_module.read_version(path := write_photo(tmp_path / "a.jpg"))
    monkeypatch.setattr(time, "time", lambda now_s=time.time(): now_s + 60)  # noqa: B008
    monkeypatch.setattr(files_module, "read_file_system_type", lambda _: "ext4", raising=False)
    files_module.check_finished(path, version, 0, 10)
    monkeypatch.setattr(files_module, "read_file_system_type", lambda _: "nfs4")
    with pytest.raises(PostponedError):
        files_module.check_finished(path, version, 9, 10)
    files_module.check_finished(path, version, 10, 10)


def run_with_faults():
    """Run `cairn-ingest` with a decoder that aborts, a mount that hangs, and a node that refuses one file."""
    from cairn_client.ingest import discovery

    scan_directory, put_observation = os.scandir, Client.put_observation

    def put_or_refuse(client, payload, **parameters):
        if parameters["properties"]["file_name"] == "b-refused.jpg":
            raise ApiError(409, "footprints are not enabled")
        return put_observation(client, payload, **parameters)

    READERS[".laz"] = lambda _: os.kill(os.getpid(), signal.SIGKILL)
    os.scandir = lambda path: signal.pause() if str(path).endswith("mount") else scan_directory(path)
    Client.put_observation, discovery.LISTING_TIMEOUT_S = put_or_refuse, 3
    run_ingest()


def test_a_crash_a_hung_mount_and_a_refusal_cost_only_their_files(fleet, files):
    (files / "a-damaged.laz").write_text("damaged")
    (files / "mount").mkdir()
    for seed, name in enumerate(["b-refused.jpg", "z.jpg"]):
        write_photo(files / name, seed=seed)
    command = [sys.executable, "-c", f"import {__name__}; {__name__}.run_with_faults()", *fleet.build_command()[1:]]
    with fleet.start_node("rover") as client:
        result = subprocess.run(command, cwd=Path(__file__).parent, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert (result.returncode, list_names(client)) == (1, ["z.jpg"])
    assert "a-damaged.laz: reading it ended the process with SIGKILL" in result.stderr
    assert "mount: reading it made no progress for 3 s" in result.stderr
    assert "b-refused.jpg: footprints are not enabled" in result.stderr
    assert "1 of 4 files are stored" in result.stderr


def test_a_watch_stores_its_files_again_after_another_process_has_seen_the_new_disk(fleet, files, tmp_path):
    write_photo(files / "a.jpg")
    command = fleet.build_command()
    command[1] = write_photo(tmp_path / "b.jpg", seed=2)
    with fleet.start_watch() as watch:
        with fleet.start_node("rover") as client:
            fleet.run_ingest()
            write_photo(files / "marker.jpg", seed=3)
            wait_until(lambda: list_names(client) == ["a.jpg", "marker.jpg"])
        # The write lock ensures that the watch is not stopped within a transaction.
        with contextlib.closing(sqlite3.connect(next(tmp_path.glob("ledger/*.sqlite3")), TIMEOUT_S)) as database:
            database.execute("BEGIN IMMEDIATE")
            process_ids = [watch.pid, *list_child_ids(watch.pid)]
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
        fleet.replace_disk()
        with fleet.start_node("rover") as client:
            subprocess.run(command, check=True)
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
            wait_until(lambda: list_names(client) == ["a.jpg", "b.jpg", "marker.jpg"])


def test_an_option_that_differs_from_the_stored_one_is_refused(fleet, files):
    path = write_raster(files / "a.tif", create_heights(20, 20))
    with fleet.start_node("rover") as client:
        fleet.run_ingest(*TIME_OPTION, "--height-unit", "ft")
        tile, source = list_headers(client)
        assert "1 of them already" in fleet.run_ingest("--height-unit", "ft", "--crs", "EPSG:32605")
        assert "with --height-unit ft, but this run has --height-unit m" in fleet.run_ingest(
            "--height-unit", "m", status=1
        )
        assert "but this run has no --height-unit" in fleet.run_ingest(status=1)
        write_sidecar(path, height_unit="m")
        fleet.run_ingest(*TIME_OPTION)
        assert [it.supersedes for it in list_current_headers(client) if it != source] == [[tile.id]]


def test_files_of_one_name_and_time_in_two_directories_replace_only_themselves(fleet, files):
    for seed, side in enumerate(["left", "right"]):
        (files / side).mkdir()
        write_photo(files / side / "a.jpg", seed=seed)
    with fleet.start_node("rover") as client:
        fleet.run_ingest()
        left, right = list_headers(client)
        shutil.rmtree(fleet.directory / "ledger")
        write_photo(files / "left/a.jpg", seed=3)
        fleet.run_ingest()
        assert [it.supersedes for it in list_current_headers(client) if it != right] == [[left.id]]
        assert right in list_current_headers(client)


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
def test_a_copy_with_another_world_file_needs_no_sidecar(fleet, files):
    for name, east_m in [("a", 0), ("b", 1000)]:
        write_raster(files / f"{name}.tif", create_heights(20, 20), None)
        (files / f"{name}.tfw").write_text(f"1\n0\n0\n-1\n{ORIGIN.c + east_m}\n{ORIGIN.f}\n")
    write_sidecar(files / "a.tif", importance=0.5)
    with fleet.start_node("rover") as client:
        fleet.run_ingest(*TIME_OPTION)
        assert list_names(client) == ["a.tif", "b.tif"]


def test_one_option_time_does_not_make_a_capture_of_other_ground_a_correction(fleet, files):
    path = write_photo(files / "a.jpg", gps_tags={})
    with fleet.start_node("rover") as client:
        fleet.run_ingest(*TIME_OPTION)
        write_photo(path, lat=68.6, gps_tags={}, seed=2)
        assert "its path is stored at 68.5, -149.98 with other content" in fleet.run_ingest(*TIME_OPTION, status=1)
        fleet.run_ingest("--captured-at", "2024-07-01T13:00:00Z")
        assert [header.lat for header in list_current_headers(client)] == [68.5, 68.6]


@pytest.mark.xfail(strict=True, reason="without the ledger, nothing on a robot names an observation that it lacks")
def test_a_correction_supersedes_what_neither_the_ledger_nor_the_node_has(fleet, files):
    path = write_photo(files / "a.jpg")
    with fleet.start_node("rover") as client:
        fleet.run_ingest()
        [header] = list_headers(client)
    fleet.replace_disk()
    shutil.rmtree(fleet.directory / "ledger")
    write_sidecar(path, lat=68.6, lon=-150)
    with fleet.start_node("rover") as client:
        fleet.run_ingest()
        assert [it.supersedes for it in list_headers(client)] == [[header.id]]


@pytest.mark.parametrize("has_ledger", [True, False])
def test_tiles_and_displaced_sources_of_0_5_0_are_superseded(fleet, files, has_ledger):
    rows, settings_hash = [], blake3(b"[{}]").hexdigest()

    def put_legacy_piece(path, kind, key, payload, shift_deg=0):
        ground, properties = read_file(path, **TIME).whole.locate(), {"file_name": path.name}
        position = {"lat": ground.lat + shift_deg, "lon": ground.lon}
        response = client.put_observation(
            payload, kind=kind, captured_at=CAPTURED_AT, radius_m=15, properties=properties, **position
        )
        content_hash = blake3(path.read_bytes()).hexdigest()
        rows.append((content_hash, settings_hash, bytes(path), kind, key, response.id, *position.values()))
        return response.id

    with fleet.start_node("rover") as client:
        source_ids = []
        for index, shift_deg in enumerate([0, 0.001]):
            path = write_raster(files / f"{index}.tif", create_heights(20, 20, index), ORIGIN)
            put_legacy_piece(path, "terrain_tile", "0", b"old tile", shift_deg)
            put_legacy_piece(path, "coarse_terrain_tile", "1", b"another old tile", shift_deg)
            source_ids.append(put_legacy_piece(path, "elevation_raster", "", path.read_bytes(), shift_deg))
        if has_ledger:
            (fleet.directory / "ledger").mkdir()
            database = sqlite3.connect(fleet.directory / f"ledger/{blake3(b'rover').hexdigest(8)}.sqlite3")
            with contextlib.closing(database), database:
                database.executescript(LEGACY_SCHEMA)
                database.executemany("INSERT INTO pieces VALUES (?, ?, ?, ?, ?, ?, ?, ?)", rows)
                database.executemany("INSERT INTO completions VALUES (?, ?, '')", {row[:2] for row in rows})
                database.execute("INSERT INTO cursors VALUES (?)", (next(client.iter_pages()).resume_cursor,))
        fleet.run_ingest(*TIME_OPTION)
        headers = list_current_headers(client)
        assert sorted(it.kind for it in headers) == ["elevation_raster"] * 2 + ["terrain_tile"] * 2
        assert {it.id for it in headers} & {row[5] for row in rows} == set(source_ids[:has_ledger])
        assert "2 of them already" in fleet.run_ingest(*TIME_OPTION)
