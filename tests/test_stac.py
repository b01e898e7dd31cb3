"""Unmodified pystac-client and GDAL against a real station."""

import re
from typing import Any

import httpx
import pystac_client
import pytest
from blake3 import blake3

from support import FORMULA_KIND, KINDS, START, Capture, Endpoint, build_box

# pystac-client only warns when a conformance class or link is missing.
pytestmark = pytest.mark.filterwarnings("error::pystac_client.warnings.PystacClientWarning")

# Its bounding box contains every capture, and the triangle itself only those from the 17th on.
TRIANGLE = {"type": "Polygon", "coordinates": [[[-150, 68.4995], [-149.96, 68.52], [-150, 68.52], [-150, 68.4995]]]}

INVALID_DATETIMES = ["/", "../..", "/..", "../", "2027-07-01T12:00:00-0100", "2027-07-01T12:00:00,5Z", "20270701T12Z"]


@pytest.fixture
def catalog(station: Endpoint) -> pystac_client.Client:
    return pystac_client.Client.open(f"{station.url}/stac", headers=station.get_headers())


def test_each_kind_is_a_collection(catalog: pystac_client.Client, captures: list[Capture]) -> None:
    assert [collection.id for collection in catalog.get_collections()] == KINDS
    assert [child.id for child in catalog.get_children()] == KINDS
    for collection in catalog.get_collections():
        expected_ids = {capture.id for capture in captures if capture.kind == collection.id}
        assert {item.id for item in collection.get_items()} == expected_ids


def test_the_payload_is_an_asset(catalog: pystac_client.Client, station: Endpoint, captures: list[Capture]) -> None:
    capture = captures[5]
    collection = catalog.get_collection(FORMULA_KIND)
    assert collection
    item = collection.get_item(capture.id)
    assert item
    assert (item.datetime, item.common_metadata.platform) == (capture.captured_at, capture.source)
    assert item.geometry == {"type": "Point", "coordinates": [capture.lon, capture.lat]}
    assert item.properties["cairn:properties"] == capture.properties
    asset = item.assets["payload"]
    assert httpx.get(asset.href, headers=station.get_headers()).content == capture.payload
    assert (asset.media_type, asset.ext.file.size) == ("text/html", len(capture.payload))
    assert asset.ext.file.checksum == "1e20" + blake3(capture.payload).hexdigest()


def test_a_retraction_is_marked(catalog: pystac_client.Client, captures: list[Capture]) -> None:
    assert [item.id for item in catalog.search().items() if item.properties["cairn:retracted"]] == [captures[0].id]


@pytest.mark.parametrize("method", ["GET", "POST"])
@pytest.mark.parametrize(
    ("filters", "expected"),
    [
        ({}, slice(None)),
        ({"collections": ["thaw_hole", "absent"]}, slice(0, None, 3)),
        ({"bbox": [-150, 68.503, -149, 68.507]}, slice(2, 11)),
        ({"bbox": [170, 68, 0, -149, 68.504, 100]}, slice(5)),
        ({"bbox": [170, 68, -170, 69]}, slice(0)),
        ({"datetime": "2027-06-30T23:50:00Z/.."}, slice(20, None)),
        ({"datetime": "2027-07-01T01:35:00+02:00"}, slice(5, 6)),
        ({"intersects": TRIANGLE}, slice(16, None)),
        ({"intersects": {"type": "Point", "coordinates": [-149.98, 68.5025]}}, slice(1, 2)),
    ],
)
def test_search_pages_through_exactly_the_matches(
    catalog: pystac_client.Client, captures: list[Capture], method: str, filters: dict[str, Any], expected: slice
) -> None:
    def search_ids(**options: Any) -> list[str]:
        pages = list(catalog.search(method=method, limit=4, **filters, **options).pages())
        assert all(len(page) <= 4 for page in pages)
        return sorted(item.id for page in pages for item in page)

    expected_ids = {capture.id for capture in captures[expected]}
    assert search_ids() == sorted(expected_ids)
    odd_ids = [capture.id for capture in captures[1::2]]
    assert search_ids(ids=[*odd_ids, odd_ids[0], "absent"]) == sorted(expected_ids.intersection(odd_ids))


def test_intersects_crosses_the_antimeridian_as_a_query_does(endpoints: dict[str, Endpoint]) -> None:
    robot = endpoints["offline"]
    client = robot.create_client()
    fields: dict[str, Any] = {"kind": "thaw_hole", "lat": -69, "captured_at": START}
    ids = [client.put_observation(b"x", lon=lon, **fields).id for lon in (179.99, -179.99, 20)]
    box = build_box(179.95, -69.01, -179.95, -68.99)
    assert {header.id for header in client.query_area(geometry=box).observations} == set(ids[:2])
    catalog = pystac_client.Client.open(f"{robot.url}/stac", headers=robot.get_headers())
    for geometry, expected_ids in [
        (box, ids[:2]),
        ({"type": "LineString", "coordinates": [[179, -69], [-179, -69]]}, ids[:2]),
        ({"type": "GeometryCollection", "geometries": [box, build_box(19, -70, 21, -68)]}, ids),
        (build_box(-180, -70, 180, -68), ids),
    ]:
        assert [item.id for item in catalog.search(intersects=geometry).items()] == expected_ids


@pytest.mark.parametrize(
    "headers",
    [
        {"X-Forwarded-Proto": "https", "Host": "archive.example"},
        {"X-Forwarded-Proto": "https, http", "X-Forwarded-Host": "archive.example, inner.example"},
        {"Forwarded": 'for=192.0.2.1;Proto=https;host="archive.example", proto=http'},
    ],
)
def test_an_item_list_links_to_its_collection_through_a_tls_proxy(station: Endpoint, headers: dict[str, str]) -> None:
    page = httpx.get(f"{station.url}/stac/collections/thaw_hole/items", headers=station.get_headers() | headers).json()
    links = {link["rel"]: link["href"] for link in page["links"]}
    assert links["collection"] == "https://archive.example/stac/collections/thaw_hole"
    assert page["features"][0]["assets"]["payload"]["href"].startswith("https://archive.example/v1/")


def test_an_unknown_kind_is_an_item_without_a_collection(endpoints: dict[str, Endpoint]) -> None:
    robot = endpoints["offline"]
    response = robot.create_client().put_observation(b"x", kind="unknown", lat=0, lon=0, captured_at=START)
    [item] = pystac_client.Client.open(f"{robot.url}/stac/", headers=robot.get_headers()).get_items(response.id)
    assert (item.collection_id, item.properties["cairn:kind"]) == (None, "unknown")


@pytest.mark.parametrize(
    ("options", "expected"), [([], slice(0, None, 3)), (["-spat", "-150", "68.503", "-149", "68.507"], slice(3, 11, 3))]
)
def test_ogrinfo_reads_every_page(
    station: Endpoint, captures: list[Capture], options: list[str], expected: slice
) -> None:
    command = ["ogrinfo", "-ro", "-oo", "PAGE_SIZE=4", *options, f"OAPIF:{station.url}/stac", "thaw_hole"]
    result = station.run_command(*command)
    assert result.stderr == ""
    ids = re.findall(r"^  id \(String\) = (\w+)$", result.stdout, re.MULTILINE)
    assert sorted(ids) == sorted(capture.id for capture in captures[expected])
    assert f"POINT (-149.98 {captures[3].lat})" in result.stdout


@pytest.mark.parametrize(
    ("path", "status", "field"),
    [
        ("search?bbox=1,2,3", 400, "bbox"),
        ("search?bbox=500000,7600000,510000,7610000", 400, "bbox"),
        ('search?bbox=0,0,1,1&intersects={"type":"Point","coordinates":[0,0]}', 400, "intersects"),
        ('search?intersects={"type":"Point","coordinates":[0]}', 400, "intersects"),
        ('search?intersects={"type":"LineString","coordinates":[[0],[]]}', 400, "intersects"),
        ('search?intersects={"type":"Polygon","coordinates":[]}', 400, "intersects"),
        ("search?datetime=yesterday", 400, "datetime"),
        *((f"search?datetime={text}", 400, "datetime") for text in INVALID_DATETIMES),
        ("search?datetime=1990-12-31t23:59:60.123456789z/", 200, None),
        ("search?limit=0", 400, "limit"),
        ("search?limit=1000000", 200, None),
        ("search?sortby=datetime", 400, "sortby"),
        ("collections/absent/items", 404, None),
        ("collections/thaw_hole/items/absent", 404, None),
    ],
)
def test_bad_input_names_the_field(station: Endpoint, path: str, status: int, field: str | None) -> None:
    response = httpx.get(f"{station.url}/stac/{path}", headers=station.get_headers())
    assert (response.status_code, response.json().get("field")) == (status, field)


@pytest.mark.parametrize("path", ["stac", "stac/", "stac/search", "v1/coverage", "v1/schedule", "dashboard/absent"])
def test_data_needs_a_token(station: Endpoint, path: str) -> None:
    assert httpx.get(f"{station.url}/{path}").status_code == 401
