"""Debian's GDAL and that of pyogrio read every member of STAC items and exports, with the settings of the manual."""

import json
import re
import shlex
import sys
from pathlib import Path
from typing import Any

import pytest

from support import CAIRN, REPOSITORY, START, Endpoint

BOUNDS = ["30", "-41", "31", "-39"]
LINE = {"type": "LineString", "coordinates": [[30.5, -40], [30.501, -40]]}
PYOGRIO_PROGRAM = """
import sys, pyogrio
source, layer, *bounds = sys.argv[1:]
options = {"PAGE_SIZE": 2} if source.startswith("OAPIF") else {}
frame = pyogrio.read_dataframe(source, layer=layer, bbox=tuple(map(float, bounds)), **options)
print(frame.drop(columns="geometry").astype(str).to_json(orient="records"))
"""


@pytest.fixture(scope="module")
def expected_texts(endpoints: dict[str, Endpoint]) -> dict[str, list[str]]:
    """By id, what the row of each observation must contain. The first page has no optional member."""
    client = endpoints["offline"].create_client()

    def put_hazard(payload: bytes, **fields: Any) -> str:
        return client.put_observation(payload, kind="thaw_hole", lat=-40, lon=30.5, captured_at=START, **fields).id

    expected: dict[str, list[str]] = {put_hazard(b"%d" % index): [] for index in range(2)}
    original_id = put_hazard(b"original")
    correction_id = put_hazard(b"correction", supersedes=original_id, footprint=LINE, width_m=7.125)
    expected |= {original_id: [correction_id], correction_id: [original_id, "LineString", "7.125"]}
    for depth in (24, 25, 112):
        properties = json.loads('{"a":' * depth + '"leaf[[{"' + "}" * depth)
        expected[put_hazard(b"nested", properties=properties)] = ["leaf[[{"]
    return expected


def read_rows(robot: Endpoint, reader: str, source: str, directory: Path) -> list[dict[str, Any]]:
    lines = re.findall(r"export (GDAL_HTTP_.*)", (REPOSITORY / "docs/archive.md").read_text())
    settings = [word.replace("$CAIRN_TOKEN", robot.token) for line in lines for word in shlex.split(line)]
    prefix = ["env", "-u", "GDAL_HTTP_HEADERS", *settings]
    if reader == "pyogrio":
        output = robot.run_command(*prefix, sys.executable, "-c", PYOGRIO_PROGRAM, source, "thaw_hole", *BOUNDS).stdout
        return list(json.loads(output))
    path = directory / "copy.geojson"
    options = ["-oo", "PAGE_SIZE=2"] if source.startswith("OAPIF") else []
    robot.run_command(*prefix, "ogr2ogr", path, *options, source, "thaw_hole", "-spat", *BOUNDS)
    return [feature["properties"] for feature in json.loads(path.read_text())["features"]]


@pytest.mark.parametrize("reader", ["ogr2ogr", "pyogrio"])
@pytest.mark.parametrize("is_export", [False, True])
def test_gdal_reads_members_that_only_later_rows_have(
    endpoints: dict[str, Endpoint], expected_texts: dict[str, list[str]], tmp_path: Path, reader: str, is_export: bool
) -> None:
    robot, path = endpoints["offline"], tmp_path / "thaw_hole.geojsonl"
    if is_export:
        robot.run_command(CAIRN, "export", "--output", path, "--bbox", ",".join(BOUNDS))
        features = [json.loads(line) for line in path.read_text().splitlines()]
        assert len({tuple(feature["properties"]) for feature in features}) == 1
    rows = read_rows(robot, reader, str(path) if is_export else f"OAPIF:{robot.url}/stac", tmp_path)
    assert [row["id"] for row in rows] == list(expected_texts)
    for row in rows:
        assert all(text in str(row) for text in expected_texts[row["id"]]), row
