"""The options by which a command reaches a node. They are those of the `cairn` command."""

import argparse
import os
import sys
from pathlib import Path
from typing import Literal

from .client import Client

if sys.version_info >= (3, 11):
    import tomllib
else:
    import tomli as tomllib

DEFAULT_ADDRESS = "127.0.0.1:7700"
SCOPES = ["read", "write", "admin"]


def add_connection_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("connection")
    default_url = os.environ.get("CAIRN_URL", f"http://{DEFAULT_ADDRESS}")
    group.add_argument("--url", default=default_url, help="the node's API address [env: CAIRN_URL]")
    group.add_argument("--token", default=os.environ.get("CAIRN_TOKEN"), help="a bearer token [env: CAIRN_TOKEN]")
    group.add_argument("--config", type=Path, help="take the address and token from this node.toml or bundle directory")
    group.add_argument(
        "--ca-certificate",
        default=os.environ.get("CAIRN_CA_CERTIFICATE"),
        help="PEM certificates to trust for an https address [env: CAIRN_CA_CERTIFICATE]",
    )


def create_client(options: argparse.Namespace, scope: Literal["read", "write"], retry_timeout_s: float) -> Client:
    """Raises `ValueError` or `OSError` if `options` give no address and token."""
    url, token = read_config(options.config, scope) if options.config else (options.url, options.token)
    if not token:
        raise ValueError("no token: pass --token or --config, or set CAIRN_TOKEN")
    return Client(
        url, token, retry_count=sys.maxsize, retry_timeout_s=retry_timeout_s, ca_certificate=options.ca_certificate
    )


def read_config(path: Path, scope: str) -> tuple[str, str]:
    """Return the local address of the API, and the least token that grants `scope`."""
    path = path / "node.toml" if path.is_dir() else path
    api = tomllib.loads(path.read_text(encoding="utf-8-sig")).get("api", {})
    secrets = {token.get("scope"): token.get("secret") for token in api.get("tokens", [])}
    secret = next((secrets[name] for name in SCOPES[SCOPES.index(scope) :] if name in secrets), None)
    if secret is None:
        raise ValueError(f"{path} has no {scope} token")
    host, _, port = api.get("listen", DEFAULT_ADDRESS).rpartition(":")
    host = {"0.0.0.0": "127.0.0.1", "[::]": "[::1]"}.get(host, host)
    return f"{'https' if 'tls' in api else 'http'}://{host}:{port}", secret
