"""Where `cairn-ingest` cannot tell a correction from another change, it refuses the file and supersedes nothing."""

import contextlib
import json
import re
import shutil

import pytest
import rasterio
from affine import Affine
from PIL.ExifTags import Base
from pyproj import CRS

from ingest_fleet import list_headers
from ingest_support import CAPTURED_AT, write_photo, write_sidecar
from terrain_support import ORIGIN, create_heights, write_raster
from test_ingest_faults import TIME_OPTION, list_current_headers
from test_ingest_formats import TIME, read_file
from test_ingest_sequences import Robot, configure_fork_server

pytestmark = pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")


@pytest.fixture
def robot(tmp_path, monkeypatch):
    configure_fork_server(monkeypatch)
    with contextlib.ExitStack() as stack:
        yield Robot(tmp_path / "robot", stack)


@pytest.fixture
def files(tmp_path):
    (tmp_path / "files").mkdir()
    return tmp_path / "files"


def store_files(robot, path, *options):
    assert robot.run_ingest([path], options)[0] == 0
    return list_current_headers(robot.client)


def check_refusal(robot, path, *options):
    headers = list_headers(robot.client)
    status, output = robot.run_ingest([path], options)
    assert (status, list_headers(robot.client)) == (1, headers)
    return output


def parse_advised_members(output):
    return json.loads(re.search(r"\{.*\}", output)[0])


@pytest.mark.parametrize("is_replaced", [True, False])
@pytest.mark.parametrize("members", [TIME, {}], ids=["sidecar", "option"])
def test_a_time_from_outside_the_file_identifies_no_capture(robot, files, members, is_replaced):
    path = write_sidecar(write_raster(files / "a.tif", create_heights(20, 20)), **members)
    old_headers = store_files(robot, files, *TIME_OPTION)
    write_raster(path, create_heights(20, 20, 2) + 1)
    [content_tag] = parse_advised_members(check_refusal(robot, files, *TIME_OPTION))["replaces"]
    write_sidecar(path, **members, replaces={content_tag: is_replaced})
    headers = store_files(robot, files, *TIME_OPTION)
    assert (len(headers), [it for it in old_headers if it in headers]) == ((2, []) if is_replaced else (4, old_headers))
    write_raster(path, create_heights(20, 20, 2) + 2)
    check_refusal(robot, files, *TIME_OPTION)


def write_dated_raster(path, east_m, time="00:00:00", column_count=20):
    write_raster(path, create_heights(20, column_count), ORIGIN @ Affine.translation(east_m, 0))
    with rasterio.open(path, "r+") as dataset:
        dataset.update_tags(ns="IMAGERY", ACQUISITIONDATETIME=f"2024-07-01T{time}Z")
    return path


@pytest.mark.parametrize(
    ("east_m", "time", "members", "is_replaced"),
    [(11000, "12:00:00", {}, True), (20, "00:00:00", {"importance": 0.5}, False)],
    ids=["distant", "adjacent"],
)
def test_equal_own_times_on_other_ground_identify_no_capture(robot, files, east_m, time, members, is_replaced):
    path = write_sidecar(write_dated_raster(files / "a.tif", 0, time), **members)
    old_headers = store_files(robot, files)
    write_dated_raster(path, east_m, time)
    check_refusal(robot, files)
    robot.delete_ledger()
    [content_tag] = parse_advised_members(check_refusal(robot, files))["replaces"]
    write_sidecar(path, **members, replaces={content_tag: is_replaced})
    assert [it for it in store_files(robot, files) if it in old_headers] == ([] if is_replaced else old_headers)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any sidecar is taken for a possible cause of a move")
def test_an_unchanged_sidecar_does_not_make_other_ground_a_correction(robot, files):
    path = write_sidecar(write_dated_raster(files / "a.tif", 0, "12:00:00"), importance=0.5)
    store_files(robot, files)
    check_refusal(robot, write_dated_raster(path, 11000, "12:00:00"))


def test_a_raster_with_only_a_date_can_be_cropped_extended_and_moved_by_its_sidecar(robot, files):
    headers = store_files(robot, path := write_dated_raster(files / "a.tif", 0, column_count=200))
    for column_count, members in [(20, {}), (180, {}), (180, {"crs": "EPSG:32605"})]:
        robot.delete_ledger()
        write_sidecar(write_dated_raster(path, 0, column_count=column_count), **members)
        old_headers, headers = headers, store_files(robot, files)
        assert headers
        assert [it for it in headers if it in old_headers] == []


def test_a_time_that_the_sidecar_overrides_identifies_no_capture(robot, files):
    store_files(robot, write_sidecar(write_photo(files / "a.jpg"), captured_at="2024-07-01T13:00:00Z"))
    assert "a correction or a new capture" in check_refusal(robot, write_photo(files / "a.jpg", seed=2))


def test_a_renamed_capture_frees_its_name_although_the_time_is_from_the_option(robot, files):
    old_headers = store_files(robot, write_photo(files / "a.jpg", gps_tags={}), *TIME_OPTION)
    (files / "a.jpg").rename(files / "first.jpg")
    write_photo(files / "a.jpg", gps_tags={}, seed=2)
    assert store_files(robot, files, *TIME_OPTION)[:-1] == old_headers


def test_a_whole_file_replaces_its_interrupted_copy(robot, files):
    content = (path := write_photo(files / "a.jpg", gps_tags={})).read_bytes()
    path.write_bytes(content + bytes(7))
    [old_header] = store_files(robot, files, *TIME_OPTION)
    path.write_bytes(content + b"trailer")
    assert [it.supersedes for it in store_files(robot, files, *TIME_OPTION)] == [[old_header.id]]


def test_a_repeated_gps_time_identifies_no_capture(robot, files):
    for seed, (minute, expected_count) in enumerate([(10, 1), (30, 2), (30, 2)]):
        write_photo(files / "a.jpg", exif_tags={Base.DateTimeOriginal: f"2024:07:01 12:{minute}:00"}, seed=seed)
        assert len(store_files(robot, files)) == expected_count
        robot.delete_ledger()


@pytest.mark.parametrize("has_ledger", [True, False])
def test_a_file_that_has_lost_its_prj_file_is_refused(robot, files, has_ledger):
    path = write_raster(files / "a.tif", create_heights(20, 20), crs=None)
    path.with_suffix(".prj").write_text(CRS(32605).to_wkt("WKT1_ESRI"))
    old_headers = store_files(robot, files, *(options := [*TIME_OPTION, "--crs", "EPSG:32606"]))
    path = path.rename(files / "moved.tif")
    if not has_ledger:
        robot.delete_ledger()
    output = check_refusal(robot, files, *options)
    assert "stored with a .prj file, but it now has none" in output
    write_sidecar(path, **parse_advised_members(output))
    assert [it.supersedes for it in store_files(robot, files, *options)] == [[it.id] for it in old_headers]


def test_a_file_that_has_lost_its_world_file_is_refused_although_a_copy_keeps_its_observations(robot, files):
    for name in "ab":
        write_sidecar(write_raster(files / f"{name}.tif", create_heights(20, 20), None), **TIME)
        (files / f"{name}.tfw").write_text(f"1\n0\n0\n-1\n{ORIGIN.c}\n{ORIGIN.f}\n")
    store_files(robot, files)
    (files / "a.tfw").unlink()
    assert "stored with a world file" in check_refusal(robot, files, "--lat", 68, "--lon", -150)


def test_a_sidecars_property_piece_makes_no_piece_after_a_lost_ledger(robot, files):
    headers = store_files(robot, write_sidecar(write_photo(files / "a.jpg"), properties={"piece": "core 7"}))
    robot.delete_ledger()
    assert store_files(robot, files) == headers


def test_no_edit_and_no_lost_ledger_applies_other_options(robot, files):
    path = write_photo(files / "a.jpg", 0, 0, gps_tags={})
    headers = store_files(robot, files, *TIME_OPTION, "--lat", 68, "--lon", -150)
    options = ["--captured-at", "2024-07-02T12:00:00Z", "--lat", 68.1, "--lon", -150]
    members = parse_advised_members(check_refusal(robot, files, *options))
    write_sidecar(path, **TIME)
    assert "stored with --lat 68.0, but this run has --lat 68.1" in check_refusal(robot, files, *options)
    robot.delete_ledger()
    assert "but this run has --lat 68.1" in check_refusal(robot, files, *options)
    write_sidecar(path, **members)
    assert store_files(robot, files, *options) == headers


def test_a_former_path_with_other_content_is_no_copy(robot, files):
    [old_header] = store_files(robot, path := write_photo(files / "a.jpg"))
    path.rename(files / "first.jpg")
    write_photo(path, gps_tags={29: "2024:07:01", 7: (13, 0, 0)}, seed=2)
    store_files(robot, files)
    write_photo(files / "first.jpg", 68.6)
    assert [it.supersedes for it in store_files(robot, files)] == [[], [old_header.id]]


def test_a_copy_with_the_old_content_delays_a_correction_until_it_is_deleted(robot, files):
    copy_path = shutil.copy(path := write_photo(files / "a.jpg"), files / "backup.jpg")
    store_files(robot, files)
    status, output = robot.run_ingest([write_photo(path, 68.6)], [])
    assert (status, f"its copy {copy_path} has the old content" in output) == (1, True)
    copy_path.unlink()
    assert [it.lat for it in store_files(robot, files)] == [68.6]


def test_a_world_file_is_tracked_whatever_its_case(robot, files):
    write_raster(files / "a.tif", create_heights(20, 20), None)
    ids = []
    for east_m in (0, 900):
        (files / "A.tfw").write_text(f"1\n0\n0\n-1\n{ORIGIN.c + east_m}\n{ORIGIN.f}\n")
        ids.append({header.id for header in store_files(robot, files, *TIME_OPTION)})
    assert (len(ids[1]), ids[0] & ids[1]) == (2, set())


def test_an_unreadable_copy_blocks_only_a_decision_that_depends_on_it(robot, files, tmp_path):
    (card_directory := tmp_path / "card").mkdir()
    headers = store_files(robot, card_path := write_photo(card_directory / "a.jpg"))
    path = card_path.rename(files / "a.jpg")
    card_path.symlink_to(card_path.name)
    assert store_files(robot, files) == headers
    assert f"its copy {card_path} decides" in check_refusal(robot, write_sidecar(path, lat=68.6, lon=-150))


def put_legacy_observation(robot, path, kind, payload, **options):
    ground = read_file(path, **TIME, **options).whole.locate()
    position = {"lat": ground.lat, "lon": ground.lon, "radius_m": 15}
    properties = {"file_name": path.name}
    return robot.client.put_observation(payload, kind=kind, captured_at=CAPTURED_AT, properties=properties, **position)


def test_an_option_does_not_move_a_file_of_0_5_0(robot, files):
    path = write_photo(files / "a.jpg", 0, 0, gps_tags={})
    put_legacy_observation(robot, path, "photo", path.read_bytes(), lat=68, lon=-150)
    assert "the position 68.0, -150.0" in check_refusal(robot, files, *TIME_OPTION, "--lat", 68.1, "--lon", -150)


def test_the_upgrade_keeps_an_adjacent_capture_of_the_same_name(robot, files):
    ids = []
    for east_m in (0, 40):
        path = write_raster(files / "a.tif", create_heights(20, 20), ORIGIN @ Affine.translation(east_m, 0))
        for kind, payload in [("terrain_tile", b"old tile"), ("elevation_raster", path.read_bytes())]:
            ids.append(put_legacy_observation(robot, path, kind, payload).id)
    assert {it.id for it in store_files(robot, files, *TIME_OPTION)} & set(ids) == set(ids[:2])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.5.0 did not record the unit of a file's tiles")
def test_the_upgrade_does_not_apply_another_height_unit(robot, files):
    path = write_raster(files / "a.tif", create_heights(20, 20))
    [tile] = read_file(path, **TIME).tiles
    put_legacy_observation(robot, path, tile.kind, tile.payload)
    put_legacy_observation(robot, path, "elevation_raster", path.read_bytes())
    check_refusal(robot, files, *TIME_OPTION, "--height-unit", "cm")
