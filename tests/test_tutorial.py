"""The commands of docs/tutorial.md, as a reader pastes them into one shell."""

import contextlib
import ipaddress
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
from PIL import Image

from support import CAIRN, REPOSITORY, TIMEOUT_S


def test_tutorial_ends_with_a_map_from_another_robot(tmp_path: Path) -> None:
    blocks = re.findall(r"^```sh\n(.*?)^```", (REPOSITORY / "docs/tutorial.md").read_text(), re.MULTILINE | re.DOTALL)
    # No other process uses this loopback address, so the tutorial's ports are free.
    address = ipaddress.IPv4Address(127 << 24 | 1 << 22 | os.getpid())
    script = "".join(blocks).replace("127.0.0.1", str(address))
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/cairn").symlink_to(Path(CAIRN).resolve())
    environment = {
        "PATH": f"{tmp_path / 'bin'}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "HOME": str(tmp_path),
    }

    output_path = tmp_path / "output"
    with output_path.open("w") as output:
        command = ["bash", "-e", "-c", script]
        shell = subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=output, start_new_session=True)
        try:
            exit_status = shell.wait(TIMEOUT_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)

    text = output_path.read_text()
    assert exit_status == 0, text
    directory = tmp_path / "tutorial"
    assert (directory / "copy.txt").read_text() == (directory / "hole.txt").read_text()
    assert re.search(r"thaw_hole +\S+ +rover-1", text), text
    assert re.search(r"state +saved", text), text
    assert "rover-1" in (directory / "archive.csv").read_text()
    assert "is_verified: true" in (directory / "map.yaml").read_text()
    paths = directory / "map.png", REPOSITORY / "docs/tutorial-map.png"
    actual, shown = (np.array(Image.open(path).convert("RGB"), int) for path in paths)
    # The node chooses among overlapping tiles, and their slopes differ by their noise.
    assert (np.abs(actual - shown).max(axis=2) > 60).mean() < 0.02
