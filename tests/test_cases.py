"""Runs each script of tests/cases, which applies one fault to real nodes, in network and mount namespaces of its own.

A script takes the executable's path. It exits with 0 if the nodes behave, with 1 if they do not, and with 2 if its
set-up fails. `CONTROL=1` leaves its fault out. tests/cases/open_bugs.toml names those that are expected to fail.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import pytest

from support import CAIRN, MAX_FLEET_COUNT, REPOSITORY, reserve_cores

CASE_DIRECTORY = REPOSITORY / "tests/cases"
CASE_TIMEOUT_S = 900
OPEN_BUGS = tomllib.loads((CASE_DIRECTORY / "open_bugs.toml").read_text())
Results = dict[str, Future[tuple[int, str]]]


class WrongBehaviorError(AssertionError):
    """The only failure that an open bug explains."""


def run_script(name: str) -> tuple[int, str]:
    """Return the exit status and the output."""
    environment = os.environ | {
        "CAIRN_SOURCE": str(REPOSITORY),
        "MINIO_BINARY": shutil.which("minio") or str(REPOSITORY / ".s3-server/bin/minio"),
    }
    # A script's new mount namespace would copy the mounts of the others, and keep them after their `umount`.
    isolation = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    with reserve_cores(), tempfile.TemporaryFile("w+", errors="replace") as log:
        command = [*isolation, sys.executable, str(CASE_DIRECTORY / f"{name}.py"), CAIRN]
        process = subprocess.Popen(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
        try:
            status = process.wait(CASE_TIMEOUT_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        return status, log.read()


@pytest.fixture(scope="module")
def results(request: pytest.FixtureRequest, core_reservation: contextlib.ExitStack) -> Iterator[Results]:
    """The scripts mostly wait, so the selected ones run side by side. Each reserves cores, in place of the session."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces and mounts need root")
    items = [item for item in request.session.items if isinstance(item, pytest.Function)]
    names = [str(item.callspec.params["name"]) for item in items if item.function is test_case]
    core_reservation.close()
    executor = ThreadPoolExecutor(MAX_FLEET_COUNT)
    yield {name: executor.submit(run_script, name) for name in names}
    executor.shutdown(cancel_futures=True)
    core_reservation.enter_context(reserve_cores())


def list_cases() -> list[object]:
    names = sorted(path.stem for path in CASE_DIRECTORY.glob("*.py") if not path.stem.endswith("_support"))
    marks = {
        name: pytest.mark.xfail(raises=WrongBehaviorError, strict=group == "always", reason=reason)
        for group in ("always", "sometimes")
        for name, reason in OPEN_BUGS[group].items()
    }
    assert marks.keys() <= set(names)
    return [pytest.param(name, marks=marks.get(name, ())) for name in names]


@pytest.mark.parametrize("name", list_cases())
def test_case(results: Results, name: str) -> None:
    status, output = results[name].result()
    if status == 1 and "Traceback (most recent call last)" not in output:
        raise WrongBehaviorError(output)
    assert status == 0, output
