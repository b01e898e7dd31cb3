"""The Python client against real nodes."""

import io
import random
import socket
import sys
import time
from collections.abc import Iterator
from datetime import timedelta, timezone
from typing import Any

import httpx
import pytest
from cairn_client import (
    ApiError,
    Client,
    NotFoundError,
    PayloadMismatchError,
    Route,
    StorageFullError,
    TransportError,
    models,
)

from proxy import Fault, start_proxy
from support import KINDS, MARKUP_AREA, REPOSITORY, START, Capture, Endpoint, build_box, wait_until


def build_fields(**changes: object) -> dict[str, Any]:
    return {"kind": "thaw_hole", "lat": 60.0, "lon": 10.0, "captured_at": START} | changes


@pytest.fixture
def robot(endpoints: dict[str, Endpoint]) -> Iterator[Client]:
    with endpoints["offline"].create_client() as client:
        yield client


def test_equivalent_puts_store_one_observation(robot: Client) -> None:
    first = robot.put_observation(b"ice", **build_fields(), properties={"a": 1, "b": "é&+"})
    local_time = START.astimezone(timezone(timedelta(hours=2)))
    repeat = robot.put_observation(b"ice", **build_fields(captured_at=local_time), properties={"b": "é&+", "a": 1})
    assert (first.is_new, repeat.is_new, repeat.id) == (True, False, first.id)
    observation = robot.get_observation(first.id)
    assert (observation.source, observation.captured_at, observation.state) == ("offline", START, "local")
    assert observation.properties == {"a": 1, "b": "é&+"}
    assert robot.get_payload(first.id) == b"ice"
    assert robot.get_explanation(first.id).storage_class == "custody"


def test_answer_states_the_number_of_the_manifest(robot: Client) -> None:
    assert robot.query_area("alder").manifest_number == robot.get_status().manifest_number > 0


def test_an_intent_brings_another_robots_observations(endpoints: dict[str, Endpoint], captures: list[Capture]) -> None:
    client, expected = endpoints["rover"].create_client(), captures[-1]
    assert expected.source != "rover"
    client.put_intent("next", area="alder", expected_at=START + timedelta(hours=1))
    wait_until(lambda: expected.id in [header.id for header in client.query_area("alder").observations])
    answer = client.query_area(geometry=client.list_areas()["alder"], kinds=[expected.kind], since=expected.captured_at)
    [header] = answer.observations
    assert (header.source, header.captured_at) == (expected.source, expected.captured_at)
    assert client.get_payload(header) == expected.payload
    wait_until(lambda: client.get_observation(captures[2].id).state == "saved")


def test_a_watch_of_a_route_reports_a_correction(robot: Client) -> None:
    crack = {"type": "LineString", "coordinates": [[20.0, 70.0], [20.02, 70.0]]}
    drive = {"type": "LineString", "coordinates": [[20.019, 69.99], [20.019, 70.01]]}
    route = Route(geometry=drive, buffer_m=5, times=[START, START + timedelta(hours=2)])
    fields = build_fields(lat=70.0, lon=20.0)
    first = robot.put_observation(b"narrow", **fields, footprint=crack)
    answer = robot.query_area(route=route)
    [header] = answer.observations
    assert header.passed_at
    # The buffer reaches the crack 5 m, and so 16 s, before the middle of the route.
    assert (header.id, round((header.passed_at - START).total_seconds())) == (first.id, 3600 - 16)
    assert robot.watch_area(route=route, cursor=answer.cursor, timeout_s=0).observations == []

    second = robot.put_observation(b"wide", **fields, footprint=crack, width_m=3, supersedes=[first.id])
    changes = robot.watch_area(route=route, cursor=answer.cursor)
    answer.apply_changes(changes)
    [header] = answer.current_observations
    assert changes.removed == [first.id]
    assert robot.query_area(route=route, select="all").current_observations[0].id == second.id
    assert (header.id, header.footprint, header.width_m, header.supersedes) == (second.id, crack, 3, [first.id])
    assert robot.get_observation(first.id).superseded_by == [second.id]
    assert robot.put_intent("drive", route=route, expected_at=START).route == route
    assert robot.delete_intent("drive")


def test_an_empty_answer_reports_no_coverage(robot: Client) -> None:
    answer = robot.query_area(MARKUP_AREA)
    assert answer.observations == []
    assert {kind: coverage.covered_share for kind, coverage in answer.coverage.items()} == dict.fromkeys(KINDS, 0)


def test_an_intent_keeps_its_probability(robot: Client) -> None:
    robot.put_intent("evening", area="alder", probability=0.35, expected_at=START + timedelta(hours=12))
    assert robot.get_intent("evening").probability == 0.35
    progress = robot.get_intent_progress("evening")
    assert (progress.is_known_to_station, progress.passes) == (False, [])
    robot.delete_intent("evening")


@pytest.mark.parametrize("name", ["leg/1?x=#ü %", ".."])
def test_an_intent_name_stays_one_path_segment(robot: Client, name: str) -> None:
    intent = robot.put_intent(name, geometry=build_box(10, 60, 10.01, 60.01), expected_at=START + timedelta(hours=1))
    assert (intent.name, robot.get_intent(name), robot.list_intents()) == (name, intent, [intent])
    assert (robot.delete_intent(name), robot.delete_intent(name)) == (True, False)


def test_status_shows_the_reported_position(robot: Client) -> None:
    robot.put_position(lat=61.5, lon=-10.25)
    assert robot.get_status().position == models.Position(lat=61.5, lon=-10.25)
    assert [kind.name for kind in robot.get_fleet().kinds] == KINDS


def test_the_download_budget_can_be_set_and_reset(robot: Client) -> None:
    robot.put_download_budget(bytes_per_day=10**12)
    assert robot.get_download_budget().bytes_per_day == 10**12
    assert robot.put_download_budget(bytes_per_day=None).is_overridden
    assert not robot.delete_download_budget().is_overridden


def test_the_listing_is_paged_and_filtered(station: Endpoint, captures: list[Capture]) -> None:
    client = station.create_client()
    pages = list(client.iter_pages(bbox=(-150, captures[3].lat, -149, 69), until=captures[12].captured_at, page_size=4))
    assert [len(page.observations) for page in pages] == [4, 4, 2]
    assert {header.id for page in pages for header in page.observations} == {item.id for item in captures[3:13]}
    assert [page.observations for page in client.iter_pages(cursor=pages[-1].resume_cursor)] == [[]]


def test_a_whole_archive_is_not_marked_partial(station: Endpoint, captures: list[Capture]) -> None:
    [page] = station.create_client().iter_pages(partial=True)
    assert (len(page.observations), page.partial) == (len(captures), False)


def test_lost_responses_are_retried_and_store_one_observation(endpoints: dict[str, Endpoint], robot: Client) -> None:
    initial_count = robot.get_status().observation_count
    faults: list[Fault] = ["drop", "truncate", 502, None]
    with start_proxy(endpoints["offline"], lambda _: faults.pop(0)) as proxy:
        response = proxy.create_client().put_observation(b"retried", **build_fields())
    assert faults == []
    assert robot.get_status().observation_count == initial_count + 1
    assert robot.get_payload(response.id) == b"retried"


def test_retries_are_bounded(station: Endpoint) -> None:
    faults: list[Fault] = ["drop", "drop", None]
    with start_proxy(station, lambda _: faults.pop(0)) as proxy, pytest.raises(TransportError):
        Client(proxy.url, proxy.token, retry_count=1).get_status()
    assert faults == [None]


def test_retries_outlast_a_restart(station: Endpoint) -> None:
    restarted_s = time.monotonic() + 2
    with start_proxy(station, lambda _: "drop" if time.monotonic() < restarted_s else None) as proxy:
        assert proxy.create_client().get_status().node == "south"


def test_a_retry_waits_for_retry_after_unless_that_is_too_long(station: Endpoint) -> None:
    faults: list[Fault] = [429, None, 429]
    with start_proxy(station, lambda _: faults.pop(0)) as proxy:
        started_s = time.monotonic()
        proxy.create_client().get_status()
        assert time.monotonic() - started_s >= 1
        with pytest.raises(ApiError) as failure:
            Client(proxy.url, proxy.token, retry_timeout_s=0.5).get_status()
    assert (failure.value.status, failure.value.retry_after_s) == (429, 1)


@pytest.mark.parametrize("is_listening", [True, False])
def test_the_timeout_of_a_call_includes_its_retries(is_listening: bool) -> None:
    with socket.socket() as frozen_node:
        frozen_node.bind(("127.0.0.1", 0))
        if is_listening:
            frozen_node.listen()
        started_s = time.monotonic()
        with pytest.raises(TransportError):
            Client(f"http://127.0.0.1:{frozen_node.getsockname()[1]}", "token").query_area("alder", timeout_s=0.5)
    assert 0.1 <= time.monotonic() - started_s < 10


def test_a_corrupt_payload_is_refused(station: Endpoint, captures: list[Capture]) -> None:
    header = station.create_client().get_observation(captures[1].id)
    with start_proxy(station, lambda _: "corrupt") as proxy, pytest.raises(PayloadMismatchError, match=header.id):
        proxy.create_client().get_payload(header)


def test_a_full_robot_raises_storage_full(endpoints: dict[str, Endpoint]) -> None:
    client = endpoints["small"].create_client()
    size_bytes = client.get_status().storage.capacity_bytes * 2 // 3
    client.put_observation(random.Random(1).randbytes(size_bytes), **build_fields())
    with pytest.raises(StorageFullError):
        client.put_observation(random.Random(2).randbytes(size_bytes), **build_fields())


def test_errors_name_their_cause(robot: Client, station: Endpoint) -> None:
    with pytest.raises(ApiError) as failure:
        robot.put_observation(b"x", **build_fields(lat=91))
    assert (failure.value.status, failure.value.field, failure.value.value) == (400, "lat", "91")
    with pytest.raises(ValueError, match=r"captured_at .* has no time zone"):
        robot.put_observation(b"x", **build_fields(captured_at=START.replace(tzinfo=None)))
    with pytest.raises(TypeError, match="bytes-like"):
        robot.put_observation(io.BytesIO(b"x"), **build_fields())  # type: ignore[arg-type]
    with pytest.raises(NotFoundError, match="not held here"):
        robot.get_payload("0" * 64)
    with pytest.raises(ApiError, match="needs write"):
        station.create_client().put_observation(b"x", **build_fields())


def test_models_have_the_members_of_the_openapi_schemas(station: Endpoint) -> None:
    schemas = httpx.get(f"{station.url}/openapi.json", headers=station.get_headers()).json()["components"]["schemas"]
    entry_models = (models.AreaEntry, models.EntryList, models.EntrySummary)
    for model in (
        models.Answer,
        models.Explanation,
        models.Health,
        models.Intent,
        models.Page,
        models.Status,
        *entry_models,
    ):
        assert set(model.model_fields) == set(schemas[model.__name__]["properties"]) - {"type"}, model


def test_the_example_runs(endpoints: dict[str, Endpoint]) -> None:
    output = endpoints["offline"].run_command(sys.executable, REPOSITORY / "clients/python/examples/robot.py", "alder")
    assert output.stdout.count("stored ") == 5
    assert "passability_note from offline" in output.stdout
    assert "do not enter alder yet: no station has confirmed" in output.stdout
