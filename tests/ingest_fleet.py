"""Real nodes, and `cairn-ingest` against them."""

import contextlib
import ipaddress
import os
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from cairn_client.connection import read_config

from support import CAIRN, TIMEOUT_S, Endpoint, start_cairn

CAIRN_INGEST = Path(sys.executable).with_name("cairn-ingest")
# No other process uses this loopback address.
ADDRESS = ipaddress.IPv4Address(127 << 24 | 2 << 22 | os.getpid())


@dataclass
class Fleet:
    """A robot with lasting links to two stations, none of them started."""

    directory: Path
    api_port: int = 7703

    def create(self, storage_bytes=10**8, max_payload_bytes=10**7, kinds=None):
        shutil.rmtree(self.directory / "fleet", ignore_errors=True)
        (self.directory / "nodes.csv").write_text(
            "node,role,storage_bytes,address,api_listen\n"
            + "".join(f"s{it},station,1000000000,{ADDRESS}:771{it},{ADDRESS}:770{it}\n" for it in (1, 2))
            + f"rover,robot,{storage_bytes},,{ADDRESS}:{self.api_port}\n"
        )
        links = "".join(f"0,86400,{node},s1,100000000,100000000\n" for node in ("s2", "rover"))
        (self.directory / "contacts.csv").write_text(f"start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps\n{links}")
        start = time.strftime("%FT%TZ", time.gmtime())
        for arguments in (
            ["fleet", "init", *(["--kinds", kinds] if kinds else [])],
            ["fleet", "add", "--from", "nodes.csv"],
            ["plan", "publish", "contacts.csv", "--start", start, "--offline"],
        ):
            self.run_cairn(*arguments)
        config_path = self.get_bundle("rover") / "node.toml"
        config_path.write_text(re.sub(r"(?<=max_payload_bytes = )\d+", str(max_payload_bytes), config_path.read_text()))

    def get_bundle(self, name):
        return self.directory / "fleet/bundles" / name

    def replace_disk(self):
        shutil.rmtree(data_directory := self.get_bundle("rover") / "data")
        data_directory.mkdir()
        self.run_cairn("fleet", "init-disk", self.get_bundle("rover"))

    def run_cairn(self, *arguments):
        subprocess.run([CAIRN, *arguments], cwd=self.directory, check=True, capture_output=True)

    @contextlib.contextmanager
    def start_node(self, name):
        with start_cairn("node", self.get_bundle(name)):
            client = Endpoint(*read_config(self.get_bundle(name), "write")).create_client()
            client.get_status()
            yield client

    def build_command(self, *arguments):
        options = ["--config", self.get_bundle("rover"), "--state-directory", self.directory / "ledger"]
        return [CAIRN_INGEST, self.directory / "files", *options, "--settling-time-s", "0", *arguments]

    def run_ingest(self, *arguments, status=0):
        result = subprocess.run(self.build_command(*arguments), capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == status, result.stderr
        assert "Traceback" not in result.stderr
        return result.stderr

    @contextlib.contextmanager
    def start_watch(self, *arguments):
        with subprocess.Popen(self.build_command("--watch", *arguments)) as process:
            try:
                yield process
            finally:
                process.kill()


def list_headers(client):
    return [header for page in client.iter_pages(partial=True) for header in page.observations]


def list_child_ids(parent_id):
    child_ids = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_bytes().rpartition(b")")[2].split()[1]) == parent_id:
                child_ids.append(int(path.parent.name))
    return child_ids
