"""A proxy in front of a real node that damages chosen responses."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Literal

import httpx

from support import Endpoint

Fault = Literal["drop", "truncate", "corrupt", 404, 429, 500, 502, 503] | None


@contextmanager
def start_proxy(
    node: Endpoint, choose_fault: Callable[[str], Fault], edit_body: Callable[[bytes], bytes] = bytes
) -> Iterator[Endpoint]:
    """Forward every request to `node`, and then apply `edit_body` and the fault that `choose_fault` gives its path."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = upstream.request(self.command, self.path, headers=dict(self.headers), content=content)
            fault, body = choose_fault(self.path), edit_body(response.content)
            if fault == "drop":
                return
            self.send_response_only(fault if isinstance(fault, int) else response.status_code)
            self.send_header("Content-Length", str(len(body)))
            if fault == 429:
                self.send_header("Retry-After", "1")
            self.end_headers()
            self.wfile.write(body[:-1] if fault == "truncate" else body[::-1] if fault == "corrupt" else body)

        def do_POST(self) -> None:
            self.do_GET()

    with httpx.Client(base_url=node.url) as upstream, ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = False
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield Endpoint(f"http://127.0.0.1:{server.server_port}", node.token)
        finally:
            server.shutdown()
