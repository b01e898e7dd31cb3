"""`cairn import` through a proxy that fails some of the station's responses."""

from pathlib import Path

from proxy import Fault, start_proxy
from support import CAIRN, Capture, Endpoint


def test_a_failed_lookup_of_an_intact_payload_skips_nothing(
    endpoints: dict[str, Endpoint], captures: list[Capture], state_directory: Path
) -> None:
    capture = next(capture for capture in captures[1:] if capture.source == "rover")
    faults: list[Fault] = [500]
    with start_proxy(endpoints["south"], lambda path: faults.pop() if faults and capture.id in path else None) as proxy:
        result = proxy.run_command(CAIRN, "import", state_directory / "fleet/bundles/rover", check=False)
    assert not faults
    assert capture.id not in result.stderr
    assert result.returncode == 0, result.stderr
