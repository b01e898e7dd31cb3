"""`cairn export` against a real station."""

import csv
import io
import json
import re
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import geopandas
import pytest

from proxy import start_proxy
from support import CAIRN, FORMULA_KIND, FORMULA_ROBOT, MARKUP_AREA, START, Capture, Endpoint


def parse_rows(text: str) -> dict[str, dict[str, str]]:
    rows = list(csv.DictReader(io.StringIO(text)))
    rows_by_id = {row["id"]: row for row in rows}
    assert len(rows_by_id) == len(rows)
    return rows_by_id


def test_csv_has_every_observation_and_payload(station: Endpoint, captures: list[Capture], tmp_path: Path) -> None:
    station.run_command(CAIRN, "export", "--output", tmp_path / "all.CSV", "--payloads", tmp_path / "payloads")
    rows = parse_rows((tmp_path / "all.CSV").read_text())
    assert len(rows) == len(captures)
    for capture in captures:
        row = rows[capture.id]
        assert [row[name].removeprefix("'") for name in ("source", "kind")] == [capture.source, capture.kind]
        assert (float(row["lat"]), float(row["lon"])) == (capture.lat, capture.lon)
        assert datetime.fromisoformat(row["captured_at"]) == capture.captured_at
        assert json.loads(row["properties"]) == capture.properties
        assert json.loads(row["retracted"]) == (capture is captures[0])
        assert (tmp_path / "payloads" / row["payload_path"]).read_bytes() == capture.payload


def test_formulas_stay_text_in_csv(station: Endpoint, captures: list[Capture]) -> None:
    row = parse_rows(station.run_command(CAIRN, "export").stdout)[captures[5].id]
    assert (row["source"], row["kind"], row["lon"]) == (f"'{FORMULA_ROBOT}", f"'{FORMULA_KIND}", "-149.98")


def test_text_with_a_semicolon_is_quoted_in_csv(endpoints: dict[str, Endpoint]) -> None:
    robot, media_type = endpoints["offline"], "image/tiff; application=geotiff"
    robot.create_client().put_observation(
        b"map", kind="thaw_hole", lat=0, lon=0, captured_at=START, media_type=media_type
    )
    assert f',"{media_type}",' in robot.run_command(CAIRN, "export").stdout


def test_no_formula_follows_a_semicolon_in_csv(endpoints: dict[str, Endpoint]) -> None:
    robot, text = endpoints["offline"], "a;=1; -2;\"@3;'4;5"
    client = robot.create_client()
    put = client.put_observation(b"x", kind=text, lat=0, lon=0, captured_at=START, properties={text: text})
    output = robot.run_command(CAIRN, "export", "--kind", text).stdout
    assert not re.search(r""";[ "]*[=+@-]""", output)
    row = parse_rows(output)[put.id]
    assert (row["kind"].replace(";'", ";"), json.loads(row["properties"])) == (text, {text: text})


def test_geojsonseq_keeps_names_and_opens_in_gdal(station: Endpoint, captures: list[Capture], tmp_path: Path) -> None:
    path = tmp_path / "robot.geojsonl"
    station.run_command(CAIRN, "export", "--output", path, "--source", FORMULA_ROBOT)
    features = [json.loads(line) for line in path.read_text().splitlines()]
    assert {feature["properties"]["source"] for feature in features} == {FORMULA_ROBOT}
    positions = {feature["id"]: feature["geometry"]["coordinates"] for feature in features}
    assert positions == {capture.id: [capture.lon, capture.lat] for capture in captures[1::2]}
    summary = station.run_command("ogrinfo", "-ro", "-so", "-al", path).stdout
    assert "GeoJSONSeq" in summary
    assert "Feature Count: 15" in summary


def test_geojsons_has_record_separators(station: Endpoint, captures: list[Capture], tmp_path: Path) -> None:
    path = tmp_path / "all.geojsons"
    station.run_command(CAIRN, "export", "--output", path)
    prefix, *records = path.read_text().split("\x1e")
    assert prefix == ""
    assert {json.loads(record)["id"] for record in records} == {capture.id for capture in captures}
    assert "Feature Count: 30" in station.run_command("ogrinfo", "-ro", "-so", "-al", path).stdout


def test_filters_combine(station: Endpoint, captures: list[Capture]) -> None:
    bbox, since = f"-150,68,-149,{captures[20].lat}", captures[5].captured_at.isoformat()
    output = station.run_command(CAIRN, "export", "--bbox", bbox, "--since", since, "--kind", "thaw_hole").stdout
    assert set(parse_rows(output)) == {capture.id for capture in captures[6:21:3]}


def test_an_export_spans_pages_and_its_cursor_finds_late_arrivals(endpoints: dict[str, Endpoint]) -> None:
    robot = endpoints["offline"]
    cursor, client = robot.run_command(CAIRN, "export").stderr.split()[-1], robot.create_client()

    def put_observation(index: int) -> str:
        return client.put_observation(b"%d" % index, kind="thaw_hole", lat=0, lon=0, captured_at=START).id

    with ThreadPoolExecutor(16) as executor:
        expected_ids = set(executor.map(put_observation, range(1001)))
    assert set(parse_rows(robot.run_command(CAIRN, "export", "--cursor", cursor).stdout)) == expected_ids


def test_a_cursor_finds_the_captures_after_the_earlier_until(endpoints: dict[str, Endpoint]) -> None:
    robot = endpoints["offline"]
    client = robot.create_client()
    cursor_options: list[str] = []

    def put_observation(age_days: float) -> str:
        captured_at = START - timedelta(days=age_days)
        return client.put_observation(b"x", kind="deferred", lat=0, lon=0, captured_at=captured_at).id

    def export_ids(*options: str) -> set[str]:
        result = robot.run_command(CAIRN, "export", "--kind", "deferred", *options, *cursor_options)
        cursor_options[:] = ["--cursor", result.stderr.split()[-1]]
        return set(parse_rows(result.stdout))

    ids = [put_observation(age_days) for age_days in (4, 3, 2, 1)]
    assert export_ids("--until", (START - timedelta(days=4)).isoformat()) == {ids[0]}
    late_ids = [put_observation(age_days) for age_days in (5, 2.5)]
    assert export_ids("--until", "2027-06-29") == {*ids[1:3], *late_ids}
    assert export_ids("--until", "2027-06-29") == set()
    assert export_ids() == {ids[3]}
    assert export_ids() == set()
    # The bound moves back twice, and then forward.
    first_ids = [put_observation(age_days) for age_days in (4.1, 3.1, 2.1, 1.1)]
    assert export_ids("--until", (START - timedelta(days=2)).isoformat()) == set(first_ids[:3])
    second_ids = [put_observation(age_days) for age_days in (4.2, 3.2, 2.2, 1.2)]
    assert export_ids("--until", (START - timedelta(days=4)).isoformat()) == {second_ids[0]}
    assert export_ids("--until", (START - timedelta(days=3)).isoformat()) == {second_ids[1]}
    assert export_ids() == {first_ids[3], *second_ids[2:]}
    assert export_ids() == set()


def test_a_corrupt_payload_leaves_no_export(station: Endpoint, tmp_path: Path) -> None:
    with start_proxy(station, lambda path: "corrupt" if path.endswith("/payload") else None) as proxy:
        result = proxy.run_command(CAIRN, "export", "-o", tmp_path / "a.csv", "--payloads", tmp_path, check=False)
    assert (result.returncode, list(tmp_path.iterdir())) == (1, [])
    assert "expected payload_hash" in result.stderr


def test_a_repeat_fetches_only_missing_payloads(station: Endpoint, captures: list[Capture], tmp_path: Path) -> None:
    missing, damaged = captures[3:5]
    with start_proxy(station, lambda path: 404 if missing.id in path else None) as proxy:
        result = proxy.run_command(CAIRN, "export", "--payloads", tmp_path, check=False)
    rows = parse_rows(result.stdout)
    assert (result.returncode, len(rows), rows[missing.id]["payload_path"]) == (1, len(captures), "")
    damaged_path = tmp_path / rows[damaged.id]["payload_path"]
    damaged_path.write_bytes(b"damaged")
    paths: list[str] = []
    with start_proxy(station, paths.append) as proxy:
        proxy.run_command(CAIRN, "export", "--payloads", tmp_path)
    assert {path.split("/")[-2] for path in paths if path.endswith("/payload")} == {missing.id, damaged.id}
    assert damaged_path.read_bytes() == damaged.payload


def test_an_unavailable_payload_costs_no_row(station: Endpoint, captures: list[Capture], tmp_path: Path) -> None:
    with start_proxy(station, lambda path: 503 if captures[3].id in path else None) as proxy:
        result = proxy.run_command(CAIRN, "export", "--payloads", tmp_path, check=False)
    rows = parse_rows(result.stdout)
    assert (result.returncode, len(rows)) == (1, len(captures))
    assert [key for key, row in rows.items() if not row["payload_path"]] == [captures[3].id]


def test_an_observation_that_arrives_again_has_one_row(station: Endpoint, captures: list[Capture]) -> None:
    def repeat_first_feature(body: bytes) -> bytes:
        page = json.loads(body)
        if "features" in page:
            page["features"] += page["features"][:1]
        return json.dumps(page).encode()

    with start_proxy(station, lambda path: None, repeat_first_feature) as proxy:
        assert len(parse_rows(proxy.run_command(CAIRN, "export").stdout)) == len(captures)


@pytest.mark.parametrize(("name", "message"), [("existing.csv", "already exists"), ("new.xlsx", "pass --format")])
def test_a_bad_output_path_changes_nothing(station: Endpoint, tmp_path: Path, name: str, message: str) -> None:
    (tmp_path / "existing.csv").write_text("results")
    result = station.run_command(CAIRN, "export", "--output", tmp_path / name, check=False)
    assert (result.returncode, [path.read_text() for path in tmp_path.iterdir()]) == (1, ["results"])
    assert message in result.stderr


def test_geoparquet_opens_in_geopandas(station: Endpoint, captures: list[Capture], tmp_path: Path) -> None:
    station.run_command(CAIRN, "export", "--area", "alder", "--output", tmp_path / "alder.parquet")
    frame = geopandas.read_parquet(tmp_path / "alder.parquet").set_index("id")
    assert sorted(frame.index) == sorted(capture.id for capture in captures)
    for capture in captures:
        row = frame.loc[capture.id]
        assert (row.source, row.kind, row.captured_at) == (capture.source, capture.kind, capture.captured_at)
        assert (row.geometry.x, row.geometry.y) == (capture.lon, capture.lat)
        assert (json.loads(row.properties), row.retracted) == (capture.properties, capture is captures[0])
    station.run_command(CAIRN, "export", "--area", MARKUP_AREA, "--output", tmp_path / "empty.parquet")
    assert geopandas.read_parquet(tmp_path / "empty.parquet").empty
    assert "no such area" in station.run_command(CAIRN, "export", "--area", "mistyped", check=False).stderr
