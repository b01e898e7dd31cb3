"""A write whose client has given up does not replace that client's next one."""

import json
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import httpx
import pytest
from cairn_client import Client, TransportError

from support import TIMEOUT_S, Endpoint

PATH = "/v1/intents/ordered"
INTENT = {"area": "alder", "expected_at": "2027-07-01T01:00:00Z"}
BUDGET_PATH = "/v1/download-budget"


@contextmanager
def open_connection(robot: Endpoint) -> Iterator[socket.socket]:
    url = httpx.URL(robot.url)
    with socket.create_connection((url.host, url.port or 80), TIMEOUT_S) as connection:
        yield connection


def send_and_close(connection: socket.socket, robot: Endpoint, method: str, path: str, body: object) -> int:
    """Send the request and the end of the input in one segment, as a paused node finds them. Return the status."""
    text = "" if body is None else json.dumps(body)
    head = f"{method} {path} HTTP/1.1\r\nAuthorization: Bearer {robot.token}\r\nContent-Length: {len(text)}\r\n\r\n"
    connection.sendall((head + text).encode(), socket.MSG_MORE)
    connection.shutdown(socket.SHUT_WR)
    with connection.makefile("rb") as response:
        return int(response.read().split()[1])


@pytest.mark.parametrize(
    ("path", "abandoned", "later"),
    [
        (PATH, ("PUT", INTENT), ("PUT", INTENT | {"probability": 0.5})),
        (PATH, ("PUT", INTENT), ("DELETE", None)),
        (PATH, ("DELETE", None), ("PUT", INTENT)),
        ("/v1/position", ("PUT", {"lat": 68.5, "lon": -150}), ("PUT", {"lat": 68.5001, "lon": -150})),
        (BUDGET_PATH, ("PUT", {"bytes_per_day": 1}), ("DELETE", None)),
        (BUDGET_PATH, ("DELETE", None), ("PUT", {"bytes_per_day": None})),
    ],
)
def test_an_abandoned_write_is_refused_after_a_later_one(
    endpoints: dict[str, Endpoint], path: str, abandoned: tuple[str, Any], later: tuple[str, Any]
) -> None:
    robot = endpoints["offline"]
    with httpx.Client(base_url=robot.url, headers=robot.get_headers(), timeout=TIMEOUT_S) as client:
        try:
            client.put(PATH, json=INTENT).raise_for_status()
            with open_connection(robot) as connection:
                client.request(later[0], path, json=later[1]).raise_for_status()
                expected = client.get(path).json()
                assert send_and_close(connection, robot, abandoned[0], path, abandoned[1]) == 409
            assert client.get(path).json() == expected
            # A client that closes only its sending direction is served.
            with open_connection(robot) as connection:
                assert send_and_close(connection, robot, abandoned[0], path, abandoned[1]) in (200, 204)
        finally:
            client.delete(PATH)
            client.delete(BUDGET_PATH)


@pytest.mark.parametrize(
    "has_sequence",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing dates an unnumbered write"),
        ),
    ],
)
def test_a_delayed_write_on_an_open_connection_is_refused(endpoints: dict[str, Endpoint], has_sequence: bool) -> None:
    robot = endpoints["offline"]
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        listener.settimeout(TIMEOUT_S)
        with Client(f"http://127.0.0.1:{listener.getsockname()[1]}", robot.token, retry_count=0) as delayed_client:
            result = executor.submit(delayed_client.put_download_budget, bytes_per_day=1)
            with listener.accept()[0] as connection:
                request = b""
                while not request.endswith(b"}"):
                    request += connection.recv(4096)
            with pytest.raises(TransportError):
                result.result()
    if not has_sequence:
        request = request.replace(b"cairn-write-sequence", b"x-unused")
    with robot.create_client() as client:
        try:
            client.put_download_budget(bytes_per_day=2)
            with open_connection(robot) as connection:
                connection.sendall(request)
                assert connection.recv(4096).split()[1] == b"409"
            assert client.get_download_budget().bytes_per_day == 2
        finally:
            client.delete_download_budget()


def test_concurrent_writes_succeed_after_any_number(endpoints: dict[str, Endpoint]) -> None:
    robot = endpoints["offline"]
    # The clock of this writer is an hour ahead.
    headers = robot.get_headers() | {"Cairn-Write-Sequence": str(int((time.time() + 3600) * 1e6))}
    httpx.delete(robot.url + BUDGET_PATH, headers=headers, timeout=TIMEOUT_S).raise_for_status()
    with Client(robot.url, robot.token, retry_count=0) as client, ThreadPoolExecutor(8) as executor:
        try:
            assert (
                len(list(executor.map(lambda limit: client.put_download_budget(bytes_per_day=limit), range(1, 41))))
                == 40
            )
        finally:
            client.delete_download_budget()
