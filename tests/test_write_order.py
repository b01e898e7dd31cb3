"""A write whose client has given up does not replace that client's next one."""

import json
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import httpx
import pytest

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
