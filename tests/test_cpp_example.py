"""The C++ example, compiled and run against a real node."""

import subprocess
from pathlib import Path

from support import REPOSITORY, START, Endpoint


def test_example_stores_captures_and_reads_an_answer(endpoints: dict[str, Endpoint], tmp_path: Path) -> None:
    executable = tmp_path / "robot"
    flags = ["-std=c++17", "-Wall", "-Wextra", "-Werror"]
    subprocess.run(["c++", *flags, REPOSITORY / "clients/cpp/robot.cpp", "-lcurl", "-o", executable], check=True)
    endpoint = endpoints["offline"]
    with endpoint.create_client() as client:
        client.put_observation(bytes(4321), kind="thaw_hole", lat=68.51, lon=-149.99, captured_at=START)

        lines = endpoint.run_command(executable, "alder").stdout.splitlines()

        ids = [line.removeprefix("stored ") for line in lines if line.startswith("stored ")]
        assert [client.get_payload(id) for id in ids] == [b"firm ground at step %d" % step for step in range(5)]
        assert '"thaw_hole" from "offline" at "2027-07-01T00:00:00Z": 4321 bytes' in lines
        assert {"do not enter alder yet: unverified thaw_hole", "avoid 0.0 m around 68.51, -149.99"} <= set(lines)
        assert "next-leg" not in str(client.list_intents())

    result = endpoint.run_command(executable, "no such area", check=False)
    assert result.returncode == 1
    assert "no such area" in result.stderr
