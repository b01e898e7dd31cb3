"""`cairn-ingest` against real nodes."""

import json
import shutil
import subprocess
import tomllib
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
import rasterio
from cairn_client import CairnError
from cairn_client.ingest.kinds import DEFAULT_KINDS, HALF_LIFE_S

from ingest_fleet import Fleet, list_child_ids, list_headers
from ingest_support import CAPTURED_AT, create_points, write_cloud, write_photo, write_recording, write_sidecar
from support import CAIRN, REPOSITORY, TIMEOUT_S, build_box, wait_until
from terrain_support import ORIGIN, UTM_6N, create_heights, write_raster

KINDS_PATH = REPOSITORY / "crates/cairn-operator/src/ingest_kinds.toml"
GROUND = build_box(-150.1, 68.45, -149.7, 68.75)
TIME_OPTION = ("--captured-at", CAPTURED_AT.isoformat())


@pytest.fixture
def fleet(tmp_path):
    return Fleet(tmp_path)


@pytest.fixture
def files(tmp_path):
    (tmp_path / "files").mkdir()
    return tmp_path / "files"


def list_names(client):
    return sorted(header.properties["file_name"] for header in list_headers(client))


def test_advice_for_a_missing_kind_has_the_default_settings():
    kinds = tomllib.loads(KINDS_PATH.read_text())["kinds"]
    assert {name: (it["weight"], it["distinct"]) for name, it in kinds.items()} | {
        "terrain_scan": (1, False)
    } == DEFAULT_KINDS
    assert {kind["half_life_s"] for kind in kinds.values()} == {HALF_LIFE_S}


def test_no_product_or_piece_hides_another_and_a_bad_file_stops_none(fleet, files):
    write_cloud(files / "scan.laz", create_points(100, 100, 60_000))
    write_raster(files / "dem.tif", create_heights(100, 100))
    with rasterio.open(files / "ortho.tif", "w", "GTiff", 100, 100, 3, UTM_6N, ORIGIN, "uint8") as dataset:
        dataset.write(np.ones((3, 100, 100), np.uint8))
    for index in range(3):
        write_photo(files / f"photo{index}.JPG", 68.5065 + index / 10**4, -149.99, seed=index)
    write_recording(files / "parked.mcap", {"/fix": [(-149.99, 68.5065, 0)] * 300}, data_bytes=1000)
    # This track is within what the client assumes, and beyond the node's reach.
    write_recording(files / "drive.mcap", {"/fix": [(-149.99 + it / 500, 68.5 + it / 700, 0) for it in range(110)]})
    write_photo(files / "a-lost.jpg", 0, 0)
    (files / "b-cut.laz").write_bytes((files / "scan.laz").read_bytes()[:-9000])
    (files / "c-cut.tif").write_bytes((files / "dem.tif").read_bytes()[:-9000])
    (files / "d-cut.jpg").write_bytes((files / "photo0.JPG").read_bytes()[:-900])
    (files / "notes.txt").write_text("ignored")
    fleet.create(max_payload_bytes=100_000)
    with fleet.start_node("rover") as client:
        output = fleet.run_ingest(*TIME_OPTION, status=1)
        headers, answer = list_headers(client), client.query_area(geometry=GROUND)
        [photo] = (header for header in headers if header.properties["file_name"] == "photo0.JPG")
        assert (client.get_payload(photo), photo.media_type) == ((files / "photo0.JPG").read_bytes(), "image/jpeg")

    assert [Path(line.split(": ")[1]).name[0] for line in output.splitlines() if line.startswith("error")] == list(
        "abcd"
    )
    assert "8 of 12 files are stored" in output
    counts = Counter((header.properties["file_name"], header.kind) for header in headers)
    split_files = {("scan.laz", "terrain_scan"), ("parked.mcap", "recording"), ("drive.mcap", "recording")}
    assert {key for key, count in counts.items() if count > 1} == split_files
    assert set(counts) - split_files == {
        *[("scan.laz", "terrain_tile"), ("dem.tif", "terrain_tile"), ("dem.tif", "elevation_raster")],
        *[("ortho.tif", "orthophoto"), *((f"photo{index}.JPG", "photo") for index in range(3))],
    }
    listed_ids = {header.id for header in answer.observations}
    assert [
        header.properties for header in headers if header.id not in listed_ids and header.kind != "terrain_tile"
    ] == []
    assert not answer.coverage["photo"].distinct


def test_repeats_add_nothing_and_a_changed_sidecar_corrects(fleet, files):
    path = write_photo(files / "a.jpg")
    write_sidecar(write_raster(files / "b.tif", create_heights(20, 20)), properties={"notes": "x" * 2000, "rig": 7})
    fleet.create()
    with fleet.start_node("rover") as client:
        fleet.run_ingest(*TIME_OPTION)
        headers = list_headers(client)
        shutil.rmtree(fleet.directory / "ledger")
        shutil.copy(path, files / "copy.jpg")
        assert "3 of 3 files are stored, 3 of them" in fleet.run_ingest(*TIME_OPTION)
        assert list_headers(client) == headers
        raster, photo = (next(it for it in headers if it.kind == kind) for kind in ("elevation_raster", "photo"))
        assert (raster.properties["rig"], raster.properties["file_name"]) == (7, "b.tif")
        assert len(json.loads(client.get_payload(raster.properties["properties_id"]))["notes"]) == 2000

        (files / "copy.jpg").unlink()
        write_sidecar(path, lat=68.6, lon=-150)
        fleet.run_ingest()
        assert [(it.lat, it.supersedes) for it in list_headers(client)[len(headers) :]] == [(68.6, [photo.id])]

    # A new fleet, or a new disk, lacks what the ledger lists.
    fleet.create()
    with fleet.start_node("rover") as client:
        fleet.run_ingest(*TIME_OPTION)
        assert len(list_headers(client)) == len(headers)


def test_a_sidecar_withdraws_wrong_tiles_but_never_a_hazard(fleet, files):
    def list_current():
        return sorted((it.kind, it.lat) for it in client.query_area(geometry=GROUND).current_observations)

    write_raster(files / "ndvi.tif", np.zeros((20, 20)))
    (files / "hole.txt").write_text("hole")
    write_sidecar(files / "hole.txt", kind="thaw_hole", lat=68.5, lon=-150)
    fleet.create()
    with fleet.start_node("rover") as client:
        fleet.run_ingest(*TIME_OPTION)
        assert [kind for kind, _ in list_current()] == ["elevation_raster", "terrain_tile", "thaw_hole"]
        write_sidecar(files / "ndvi.tif", is_elevation=False)
        write_sidecar(files / "hole.txt", kind="thaw_hole", lat=68.6, lon=-150)
        fleet.run_ingest(*TIME_OPTION)
        expected = [("orthophoto", pytest.approx(68.5, abs=0.02)), ("thaw_hole", 68.5), ("thaw_hole", 68.6)]
        assert list_current() == expected
        (files / "ndvi.tif.json").unlink()
        assert "is stored with a sidecar, but it now has none" in fleet.run_ingest(*TIME_OPTION, status=1)
        assert list_current() == expected
        write_sidecar(files / "ndvi.tif")
        fleet.run_ingest(*TIME_OPTION)
        assert [kind for kind, _ in list_current()] == ["elevation_raster", "terrain_tile", "thaw_hole", "thaw_hole"]


def test_missing_kind_gets_advice_that_works(fleet, files, tmp_path):
    write_photo(files / "a.jpg")
    (kinds_path := tmp_path / "kinds.toml").write_text("[kinds.thaw_hole]\nweight = 8\nhalf_life_s = 9\n")
    fleet.create(kinds=kinds_path)
    with fleet.start_node("rover"):
        output = fleet.run_ingest()
        assert "'Thaw_hole' is none of the fleet's: thaw_hole" in fleet.run_ingest("--kind", "Thaw_hole", status=1)
    assert "the fleet lacks the kind 'photo'" in output
    kinds_path.write_text(output[output.index("[kinds.photo]") : output.index("[1/1]")])
    subprocess.run([CAIRN, "fleet", "update", "--kinds", kinds_path], cwd=tmp_path, check=True)
    assert tomllib.loads(kinds_path.read_text())["kinds"]["photo"]["distinct"] is False


def test_ingest_starts_no_threads_for_linear_algebra(fleet, files):
    write_raster(files / "a.tif", np.zeros((20, 20)))
    fleet.create()
    with fleet.start_node("rover") as client, fleet.start_watch(*TIME_OPTION) as watch:
        wait_until(lambda: list_headers(client))
        [child_id] = list_child_ids(watch.pid)
        assert sum(len(list(Path(f"/proc/{it}/task").iterdir())) for it in (watch.pid, child_id)) <= 3


def test_watch_waits_for_the_writer_the_sidecar_and_the_node(fleet, files):
    fleet.create()
    content = write_photo(fleet.directory / "whole.jpg").read_bytes()
    with fleet.start_watch() as watch, (files / "open.jpg").open("wb", buffering=0) as file:
        # It is a valid JPEG file already, and the camera will append a trailer.
        file.write(content)
        (files / "note.txt").write_text("soft ground")
        write_photo(files / "z.jpg", seed=2)
        with fleet.start_node("rover") as client:
            wait_until(lambda: list_names(client) == ["z.jpg"])
        file.write(b"trailer")
        file.close()
        write_sidecar(files / "note.txt", kind="passability_note", lat=68.5, lon=-150, captured_at=str(CAPTURED_AT))
        with fleet.start_node("rover") as client:
            wait_until(lambda: list_names(client) == ["note.txt", "open.jpg", "z.jpg"])
            payloads = {header.media_type: client.get_payload(header) for header in list_headers(client)}
        assert payloads == {"text/plain": b"soft ground", "image/jpeg": content + b"trailer"}
        assert watch.poll() is None


def test_full_node_and_restarts_lose_and_repeat_nothing(fleet, files):
    """The recording is twice the robot's store, so its first pieces are evicted before its last are put."""
    track = [(-149.99, 68.5 + index / 10**4, 0) for index in range(96)]
    write_recording(files / "drive.mcap", {"/fix": track}, data_bytes=250_000)
    fleet.create(storage_bytes=12 * 10**6)
    with fleet.start_node("rover") as robot:
        assert "no space for it" in fleet.run_ingest("--timeout-s", "0", status=1)
        assert robot.get_status().backlog.count > 0
        robot.put_observation(bytes(10**6), kind="thaw_hole", lat=68.5, lon=-150, captured_at=CAPTURED_AT)
        with fleet.start_node("s1") as station, fleet.start_node("s2"):
            with fleet.start_watch():
                wait_until(lambda: robot.get_status().storage.cache_bytes > 0)
            # Another limit must not cut the pieces that are already stored anew.
            fleet.run_ingest("--timeout-s", str(TIMEOUT_S), "--max-payload-bytes", "1000000")
            wait_until(lambda: robot.get_status().backlog.count == 0)
            pieces = [header for header in list_headers(station) if header.kind == "recording"]
            assert 96 * 250_000 < sum(piece.size_bytes for piece in pieces) < 97 * 250_000
            with pytest.raises(CairnError, match="not held"):
                [robot.get_observation(piece.id) for piece in pieces]
            held_headers = list_headers(robot)
            assert "1 of them already" in fleet.run_ingest()
            assert list_headers(robot) == held_headers
