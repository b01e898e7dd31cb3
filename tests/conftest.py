"""One `cairn cluster up` serves every test."""

import json
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from support import (
    CAIRN,
    ROBOTS,
    Capture,
    Endpoint,
    put_capture,
    reserve_cores,
    start_cairn,
    wait_until,
    write_scenario,
)


@pytest.fixture(scope="session", autouse=True)
def _disable_loopback_proxy() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("no_proxy", "127.0.0.1", prepend=",")
        yield


@pytest.fixture(scope="session", autouse=True)
def core_reservation() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        stack.enter_context(reserve_cores())
        yield stack


@pytest.fixture(scope="session")
def state_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    scenario_directory, state_directory = tmp_path_factory.mktemp("scenario"), tmp_path_factory.mktemp("state")
    write_scenario(scenario_directory)
    with start_cairn("cluster", "up", scenario_directory, "--state-directory", state_directory) as lines:
        assert "nodes are ready" in next(lines, "")
        yield state_directory


@pytest.fixture(scope="session")
def endpoints(state_directory: Path) -> dict[str, Endpoint]:
    """By node name, with admin tokens."""
    entries = json.loads((state_directory / "endpoints.json").read_text())
    return {name: Endpoint(entry["url"], entry["token"]) for name, entry in entries.items()}


@pytest.fixture(scope="session")
def captures(endpoints: dict[str, Endpoint], state_directory: Path) -> list[Capture]:
    """The whole archive, put on robots and carried over the links. The first is retracted."""
    clients = {name: endpoints[name].create_client() for name in [*ROBOTS, "south"]}
    captures = [put_capture(clients[source], source, index) for index, source in enumerate(ROBOTS * 15)]
    for arguments in (["retract", captures[0].id], ["publish"]):
        endpoints["south"].run_command(CAIRN, "fleet", *arguments, "--fleet", state_directory / "fleet")
    wait_until(lambda: (status := clients["south"].get_status()).observation_count == 30 and not status.catching_up)
    # Reports can arrive some seconds after the observations.
    wait_until(lambda: all(node.health for node in clients["south"].get_fleet().nodes if node.name in ROBOTS))
    return captures


@pytest.fixture(scope="session")
def station(endpoints: dict[str, Endpoint], state_directory: Path, captures: list[Capture]) -> Endpoint:
    """A station that holds `captures`, with a read token."""
    config = tomllib.loads((state_directory / "fleet/bundles/south/node.toml").read_text())
    [secret] = [token["secret"] for token in config["api"]["tokens"] if token["scope"] == "read"]
    return Endpoint(endpoints["south"].url, secret)
