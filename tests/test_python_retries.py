"""What the Python client sends, and to whom, as seen by a local HTTP server."""

import argparse
import json
import socket
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from cairn_client import Client, TransportError
from cairn_client.connection import create_client

Recording = tuple[str, list[dict[str, object]]]


@pytest.fixture
def recording() -> Iterator[Recording]:
    """The URL of a server that loses its response to the first watch that waits, and the bodies that it receives."""
    bodies: list[dict[str, object]] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            if sum(body.get("timeout_s") != 0 for body in bodies) == 1:
                return
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"features": [], "truncated": False, "cursor": f"c{len(bodies)}"}).encode())

    with HTTPServer(("127.0.0.2", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.2:{server.server_port}", bodies
        server.shutdown()


def test_a_watch_without_a_cursor_keeps_its_start_through_a_retry(
    recording: Recording, monkeypatch: pytest.MonkeyPatch
) -> None:
    url, bodies = recording
    monkeypatch.setenv("no_proxy", "127.0.0.2")
    Client(url, "token").watch_area("valley")
    assert [body.get("cursor") for body in bodies] == [None, "c1", "c1"]


def test_no_loopback_address_uses_a_proxy(recording: Recording, monkeypatch: pytest.MonkeyPatch) -> None:
    url, bodies = recording
    monkeypatch.setenv("no_proxy", "localhost")
    monkeypatch.setenv("http_proxy", "http://127.0.0.2:1")
    Client(url, "token", retry_count=0).watch_area("valley", timeout_s=0)
    assert len(bodies) == 1


def test_a_command_retries_for_its_whole_retry_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    delays_s: list[float] = []
    monkeypatch.setattr(time, "sleep", delays_s.append)
    monkeypatch.setattr(time, "monotonic", lambda: sum(delays_s))
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"
        options = argparse.Namespace(url=url, token="token", config=None, ca_certificate=None)
        with create_client(options, "read", retry_timeout_s=60) as client, pytest.raises(TransportError):
            client.get_status()
    assert sum(delays_s) == pytest.approx(60)
