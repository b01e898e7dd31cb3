"""What generic HTTP and GeoJSON clients expect of the API."""

import gzip
from itertools import pairwise

import httpx
import pytest

from support import START, Endpoint

PAYLOAD = b"passable\n" * 10_000


def put_payload(robot: Endpoint, content: bytes, encoding: str) -> httpx.Response:
    parameters = {"kind": "thaw_hole", "lat": "-10", "lon": "10", "captured_at": START.isoformat()}
    headers = robot.get_headers() | {"Content-Encoding": encoding}
    return httpx.post(f"{robot.url}/v1/observations", params=parameters, content=content, headers=headers, timeout=60)


def test_a_compressed_put_stores_the_plain_payload(endpoints: dict[str, Endpoint]) -> None:
    robot = endpoints["offline"]
    two_members = gzip.compress(PAYLOAD[:10]) + gzip.compress(PAYLOAD[10:])
    bodies = [(gzip.compress(PAYLOAD), "gzip"), (two_members, "GZIP"), (PAYLOAD, "identity")]
    [observation_id] = {put_payload(robot, *body).json()["id"] for body in bodies}
    assert robot.create_client().get_payload(observation_id) == PAYLOAD


@pytest.mark.parametrize(
    ("content", "encoding", "status"),
    [
        (gzip.compress(PAYLOAD)[:-4], "gzip", 400),
        (gzip.compress(PAYLOAD)[:-8] + bytes(8), "gzip", 400),
        (PAYLOAD, "gzip", 400),
        (gzip.compress(bytes(1 << 20)) * 65, "gzip", 413),
        (PAYLOAD, "br", 415),
    ],
    ids=["truncated", "wrong checksum", "not compressed", "too large", "other encoding"],
)
def test_a_bad_encoding_stores_nothing(
    endpoints: dict[str, Endpoint], content: bytes, encoding: str, status: int
) -> None:
    client = endpoints["offline"].create_client()
    initial_count = client.get_status().observation_count
    assert put_payload(endpoints["offline"], content, encoding).json()["status"] == status
    assert client.get_status().observation_count == initial_count


def test_a_conditional_write_is_refused(endpoints: dict[str, Endpoint]) -> None:
    robot = endpoints["offline"]
    body = {"area": "alder", "expected_at": START.isoformat()}
    headers = robot.get_headers() | {"If-None-Match": "*"}
    assert (
        httpx.put(f"{robot.url}/v1/intents/conditional", json=body, headers=headers).json()["field"] == "If-None-Match"
    )
    assert "conditional" not in [intent.name for intent in robot.create_client().list_intents()]


def test_every_body_has_a_media_type_that_code_generators_know(station: Endpoint) -> None:
    paths = httpx.get(f"{station.url}/openapi.json", headers=station.get_headers()).json()["paths"]
    put_body = paths["/v1/observations"]["post"]["requestBody"]
    payload_body = paths["/v1/observations/{id}/payload"]["get"]["responses"]["200"]
    assert all("application/octet-stream" in body["content"] for body in [put_body, payload_body])


def test_outer_rings_of_areas_run_counterclockwise(station: Endpoint) -> None:
    areas = station.create_client().list_areas()
    assert len(areas) == 2
    for geometry in areas.values():
        [[ring]] = geometry["coordinates"]
        assert sum(x1 * y2 - x2 * y1 for (x1, y1), (x2, y2) in pairwise(ring)) > 0
