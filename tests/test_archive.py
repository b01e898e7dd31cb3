"""A station on a real S3 server, and its packs in unmodified DuckDB, GeoPandas and GDAL."""

import functools
import ipaddress
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import duckdb
import geopandas
import httpx
import pytest

from support import CAIRN, REPOSITORY, TIMEOUT_S, Endpoint, build_box, wait_until

MINIO = shutil.which("minio", path=f"{REPOSITORY}/.s3-server/bin:{os.environ['PATH']}")
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
SMALL_STORAGE_BYTES = 10_000_000
PAYLOAD_BYTES = 400_000
# No other process uses this loopback address, so the stations' ports stay free while they are stopped.
LINK_IP = ipaddress.IPv4Address(127 << 24 | 3 << 22 | os.getpid())
# Makes file permissions apply to root too.
UNPRIVILEGED = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
needs_s3 = pytest.mark.skipif(not MINIO, reason="no S3 server: see scripts/install-s3-server")


class S3Server:
    """MinIO on loopback, with the empty bucket "north"."""

    def __init__(self, directory: Path) -> None:
        # This socket never listens. While it is bound, the kernel assigns its port to no other socket.
        self.port_reservation = socket.socket()
        self.port_reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.port_reservation.bind(("127.0.0.1", 0))
        self.directory, self.address = directory, f"127.0.0.1:{self.port_reservation.getsockname()[1]}"
        (directory / "north").mkdir(parents=True)
        self.start_process()

    def start_process(self) -> None:
        settings = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": str(self.directory)}
        command = [str(MINIO), "server", "--quiet", "--certs-dir", f"{self.directory}-certs", "--address", self.address]
        # Without these, it would look for updates and open a second port.
        environment = settings | {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}
        self.process = subprocess.Popen([*command, self.directory], env=environment, stderr=subprocess.DEVNULL)
        wait_until(self.is_ready)

    def is_ready(self) -> bool:
        assert self.process.poll() is None, "MinIO has ended"
        try:
            return httpx.get(f"http://{self.address}/minio/health/cluster").is_success
        except httpx.TransportError:
            return False

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def get_settings(self, bucket: str = "north") -> str:
        return f'location = "s3://{bucket}"\nendpoint = "http://{self.address}"\n'


class Fleet:
    """A robot and two stations, enrolled by hand. The robot reaches only "north", and "south" only "north"."""

    def __init__(self, directory: Path, stack: ExitStack) -> None:
        self.directory, self.stack = directory, stack
        self.processes: dict[str, subprocess.Popen[str]] = {}
        (directory / "nodes.csv").write_text(
            "node,role,storage_bytes,address\nrover,robot,1000000000,\n"
            f"north,station,{SMALL_STORAGE_BYTES},{LINK_IP}:21001\nsouth,station,1000000000,{LINK_IP}:21002\n"
        )
        (directory / "contacts.csv").write_text(
            "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss\n"
            + "".join(f"0,3000,{peer},north,200000000,200000000,full,1,0\n" for peer in ["rover", "south"])
        )
        self.run_command("fleet", "init")
        self.run_command("fleet", "add", "--from", "nodes.csv")
        self.run_command("plan", "publish", "contacts.csv", "--start", datetime.now(UTC).isoformat(), "--offline")

    def run_command(self, *arguments: str | Path) -> None:
        subprocess.run([CAIRN, *arguments], cwd=self.directory, check=True, capture_output=True)

    def get_bundle(self, name: str) -> Path:
        return self.directory / "fleet/bundles" / name

    def write_config(self, name: str, archive: str | None) -> Path:
        path = self.get_bundle(name) / "node.toml"
        text = path.read_text().split("[archive]")[0]
        text = text.replace("127.0.0.1:7700", "127.0.0.1:0").replace("0.0.0.0:", f"{LINK_IP}:")
        path.write_text(text + (f"[archive]\n{archive}" if archive else ""))
        return path

    def start_node(self, name: str, archive: str | None = None, **variables: str) -> Endpoint:
        self.kill_node(name)
        token = tomllib.loads(self.write_config(name, archive).read_text())["api"]["tokens"][-1]["secret"]
        log = self.stack.enter_context((self.directory / f"{name}.log").open("a"))
        command: list[str | Path] = [*UNPRIVILEGED, CAIRN, "node", self.get_bundle(name)]
        process = subprocess.Popen(command, env=CREDENTIALS | variables, stdout=subprocess.PIPE, stderr=log, text=True)
        self.processes[name] = self.stack.enter_context(process)
        self.stack.callback(process.kill)
        assert process.stdout
        line = process.stdout.readline()
        assert line, (self.directory / f"{name}.log").read_text()
        return Endpoint(json.loads(line)["api_url"], token)

    def kill_node(self, name: str) -> None:
        if process := self.processes.pop(name, None):
            process.kill()
            process.wait()

    def read_start_error(self, name: str, archive: str | None, environment: dict[str, str]) -> str:
        self.write_config(name, archive)
        command: list[str | Path] = [CAIRN, "node", self.get_bundle(name), "--exit-on-stdin-close"]
        result = subprocess.run(command, env=environment, input="", capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1, result.stderr
        return result.stderr


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Fleet]:
    with ExitStack() as stack:
        yield Fleet(tmp_path, stack)


@pytest.fixture
def s3(tmp_path: Path) -> Iterator[S3Server]:
    server = S3Server(tmp_path / "s3")
    with server.port_reservation:
        yield server
        server.kill_process()


@functools.cache
def get_http_client() -> httpx.Client:
    """Return one client for all requests, because creating one loads the system's certificates."""
    return httpx.Client(trust_env=False)


def get_status(node: Endpoint) -> dict[str, Any]:
    return dict(get_http_client().get(f"{node.url}/v1/status", headers=node.get_headers()).raise_for_status().json())


def wait_for_count(node: Endpoint, observation_count: int) -> None:
    wait_until(lambda: get_status(node)["observation_count"] == observation_count)


def wait_for_packed_count(node: Endpoint, packed_count: int) -> None:
    wait_until(lambda: get_status(node)["archive"]["packed_count"] == packed_count)


def fetch_payload(node: Endpoint, observation_id: str) -> httpx.Response:
    url = f"{node.url}/v1/observations/{observation_id}/payload"
    return get_http_client().get(url, headers=node.get_headers(), timeout=TIMEOUT_S)


def put_payloads(robot: Endpoint, payloads: list[bytes]) -> dict[str, bytes]:
    fields: dict[str, Any] = {"kind": "terrain_scan", "lat": 68.5, "lon": -150.0, "captured_at": datetime.now(UTC)}
    with robot.create_client() as client:
        return {client.put_observation(payload, **fields).id: payload for payload in payloads}


def put_random_payloads(robot: Endpoint, seeds: range) -> dict[str, bytes]:
    return put_payloads(robot, [random.Random(seed).randbytes(PAYLOAD_BYTES) for seed in seeds])


def check_payloads(node: Endpoint, payloads: dict[str, bytes]) -> None:
    with node.create_client() as client:
        assert [key for key, payload in payloads.items() if client.get_payload(key) != payload] == []


@needs_s3
def test_a_small_station_archives_to_s3_through_kills_an_outage_and_a_lost_disk(fleet: Fleet, s3: S3Server) -> None:
    robot, north, _ = (fleet.start_node(name) for name in ["rover", "north", "south"])
    payloads = put_random_payloads(robot, range(10))
    wait_for_count(north, 10)

    # One setting and a restart turn the archive on. The station then takes three times its disk.
    settings = s3.get_settings() + "pack_delay_s = 0\n"
    for batch in range(1, 11):
        payloads |= put_random_payloads(robot, range(batch * 100, batch * 100 + 6))
        if batch % 4 == 1:
            north = fleet.start_node("north", settings)
        wait_for_count(north, len(payloads))
    wait_until(lambda: get_status(robot)["backlog"]["count"] == 0)
    wait_until(lambda: get_status(north)["archive"]["local_bytes"] < SMALL_STORAGE_BYTES / 2)
    wait_until(lambda: get_status(north)["archive"]["packed_bytes"] > 2 * SMALL_STORAGE_BYTES)
    check_payloads(north, payloads)

    s3.kill_process()
    north = fleet.start_node("north", settings)
    assert fetch_payload(north, next(iter(payloads))).status_code == 503
    new_payloads = put_random_payloads(robot, range(3))
    payloads |= new_payloads
    # New observations are saved, and those that only one station can read are not.
    with robot.create_client() as client:
        wait_until(lambda: {client.get_observation(key).state for key in new_payloads} == {"saved"})
        assert client.get_observation(next(iter(payloads))).state != "saved"
    wait_for_count(north, 73)
    wait_until(lambda: any("object store is failing" in warning for warning in get_status(north)["warnings"]))
    assert get_status(north)["removals"]["quarantined"] == 0
    s3.start_process()
    wait_until(lambda: get_status(north)["archive"]["error"] is None)
    check_payloads(north, payloads)
    wait_until(lambda: get_status(robot)["backlog"]["count"] == 0)

    # A new disk takes from the bucket what is there, and only the rest from its peer.
    fleet.kill_node("north")
    shutil.rmtree(fleet.get_bundle("north") / "data")
    fleet.run_command("fleet", "init-disk", fleet.get_bundle("north"))
    north = fleet.start_node("north", settings)
    wait_until(lambda: (status := get_status(north))["observation_count"] == 73 and not status["catching_up"])
    assert get_status(north)["counters"]["payload_bytes_received"] <= 10 * PAYLOAD_BYTES
    check_payloads(north, payloads)

    # A deleted pack is fetched again from the peer.
    for pack in sorted((s3.directory / "north/packs").glob("*/*.pack"))[:8]:
        shutil.rmtree(pack)
    assert {fetch_payload(north, key).status_code for key in payloads} <= {200, 404}
    wait_until(lambda: get_status(north)["removals"]["quarantined"] > 0)
    wait_until(lambda: all(fetch_payload(north, key).content == payload for key, payload in payloads.items()))
    assert SECRET_KEY not in (fleet.directory / "north.log").read_text()


@needs_s3
def test_a_stalled_s3_server_delays_no_query_or_reception(fleet: Fleet, s3: S3Server) -> None:
    robot = fleet.start_node("rover")
    north = fleet.start_node("north", s3.get_settings() + "pack_delay_s = 0\nlocal_share = 0.0\n")
    [observation_id] = put_random_payloads(robot, range(1))
    wait_for_packed_count(north, 1)
    # MinIO has recorded the checksum header that Object Lock requires.
    assert b"x-minio-internal-crc" in next(s3.directory.glob("north/packs/*/*.pack/xl.meta")).read_bytes()
    s3.process.send_signal(signal.SIGSTOP)
    request = f"GET /v1/observations/{observation_id}/payload HTTP/1.1\r\nAuthorization: Bearer {north.token}\r\n\r\n"
    for _ in range(40):
        download = socket.create_connection(("127.0.0.1", httpx.URL(north.url).port or 0))
        fleet.stack.enter_context(download).sendall(request.encode())
    put_random_payloads(robot, range(1, 4))
    wait_for_count(north, 4)
    query = {"geometry": build_box(-150.1, 68.4, -149.9, 68.6), "select": "all"}
    assert len(httpx.post(f"{north.url}/v1/query", json=query, headers=north.get_headers()).json()["features"]) == 4
    s3.process.send_signal(signal.SIGCONT)
    wait_for_packed_count(north, 4)


@needs_s3
def test_wrong_settings_stop_the_start_and_name_no_credential(fleet: Fleet, s3: S3Server) -> None:
    fleet.start_node("north", s3.get_settings())
    wrong_secret = CREDENTIALS | {"AWS_SECRET_ACCESS_KEY": "wrong-secret-key"}
    for name, settings, environment, expected in [
        ("south", s3.get_settings(), CREDENTIALS, 'belongs to station "north"'),
        ("south", s3.get_settings("mistyped"), CREDENTIALS, "the bucket does not exist"),
        ("south", s3.get_settings("north/south"), CREDENTIALS, "a whole bucket"),
        ("south", s3.get_settings(), wrong_secret, "check the credentials"),
        ("south", s3.get_settings(), {}, "AWS_ACCESS_KEY_ID"),
        ("rover", s3.get_settings(), CREDENTIALS, "only a station"),
    ]:
        message = fleet.read_start_error(name, settings, environment)
        assert expected in message
        assert not any(secret in message for secret in [ACCESS_KEY, SECRET_KEY, "wrong-secret-key"])


def archive_to_directory(fleet: Fleet, payloads: list[bytes]) -> tuple[Endpoint, dict[str, bytes]]:
    """Put each payload in a pack of its own, in the directory "archive"."""
    (fleet.directory / "archive/packs").mkdir(parents=True)
    robot = fleet.start_node("rover")
    north = fleet.start_node("north", f'location = "{fleet.directory}/archive"\npack_delay_s = 0\nlocal_share = 0.0\n')
    stored: dict[str, bytes] = {}
    for payload in payloads:
        stored |= put_payloads(robot, [payload])
        wait_for_packed_count(north, len(stored))
    return north, stored


def test_duckdb_geopandas_and_gdal_read_the_archive(fleet: Fleet) -> None:
    raster = fleet.directory / "scan.tif"
    subprocess.run(["gdal_create", "-outsize", "2000", "1500", "-burn", "7", raster], check=True)
    north, payloads = archive_to_directory(fleet, [raster.read_bytes(), b"second"])
    archive = fleet.directory / "archive"
    sql = "SELECT id, pack, payload_offset, size_bytes FROM read_parquet(?) WHERE source = 'rover' AND lat = 68.5"
    rows = duckdb.execute(sql, [f"{archive}/packs/*/*.parquet"]).fetchall()
    assert {key: (archive / pack).read_bytes()[start : start + size] for key, pack, start, size in rows} == payloads

    frame = geopandas.read_parquet(next(archive.glob("packs/*/*.parquet")))
    assert (frame.geometry[0].x, frame.geometry[0].y, frame.crs.to_string()) == (-150, 68.5, "OGC:CRS84")
    assert abs(frame.captured_at[0] - datetime.now(UTC)).total_seconds() < 600

    url = f"/vsicurl/{north.url}/v1/observations/{next(iter(payloads))}/payload"
    assert "Size is 2000, 1500" in north.run_command("gdalinfo", url).stdout
    assert north.run_command("gdallocationinfo", "-valonly", url, "1999", "1499").stdout == "7\n"

    fleet.kill_node("north")
    assert "2 payloads are only in the archive" in fleet.read_start_error("north", None, {})


def test_a_rebuilt_station_receipts_a_pack_only_once_it_has_read_it(fleet: Fleet) -> None:
    _, payloads = archive_to_directory(fleet, [b"readable", b"denied" * 1000])
    fleet.kill_node("north")
    fleet.kill_node("rover")
    shutil.rmtree(fleet.get_bundle("north") / "data")
    fleet.run_command("fleet", "init-disk", fleet.get_bundle("north"))
    pack = max((fleet.directory / "archive").glob("packs/*/*.pack"), key=lambda path: path.stat().st_size)
    pack.chmod(0)
    south = fleet.start_node("south")
    south.run_command(CAIRN, "import", fleet.get_bundle("rover"))
    north = fleet.start_node("north", f'location = "{fleet.directory}/archive"\n')
    assert get_status(north)["observation_count"] == 2
    readable_id, denied_id = payloads
    with south.create_client() as client:
        wait_until(lambda: client.get_observation(readable_id).state == "saved")
        assert client.get_observation(denied_id).state != "saved"
        pack.chmod(0o600)
        wait_until(lambda: client.get_observation(denied_id).state == "saved")


def test_verify_fails_while_payloads_that_a_read_found_lost_are_missing(fleet: Fleet) -> None:
    north, payloads = archive_to_directory(fleet, [b"lost"])
    fleet.kill_node("rover")
    (pack,) = (fleet.directory / "archive").glob("packs/*/*.pack")
    pack_bytes = pack.read_bytes()
    pack.unlink()
    wait_until(lambda: {fetch_payload(north, key).status_code for key in payloads} == {404})
    # Only the first run can find the damage itself.
    for _ in range(2):
        result = north.run_command(CAIRN, "archive", "verify", check=False)
        assert result.returncode == 1
    assert "has lost or missed 1 payload(s)" in result.stderr
    pack.write_bytes(pack_bytes)
    wait_until(lambda: get_status(north)["missing_count"] == 0)
    north.run_command(CAIRN, "archive", "verify")


def test_the_first_download_of_a_damaged_local_copy_gets_the_packed_one(fleet: Fleet) -> None:
    (fleet.directory / "archive/packs").mkdir(parents=True)
    robot = fleet.start_node("rover")
    north = fleet.start_node("north", f'location = "{fleet.directory}/archive"\npack_delay_s = 0\n')
    [(observation_id, payload)] = put_random_payloads(robot, range(1)).items()
    wait_until(lambda: get_status(north)["archive"]["oldest_check_age_s"] is not None)
    fleet.kill_node("rover")
    with (fleet.get_bundle("north") / "data/segments/00000000").open("r+b") as segment:
        segment.seek(segment.read(SMALL_STORAGE_BYTES).index(payload[100_000:100_032]))
        segment.write(bytes(16))
    assert fetch_payload(north, observation_id).content == payload
    wait_until(lambda: get_status(north)["archive"]["packed_count"] == 1)


def test_every_request_during_the_replacement_of_a_damaged_local_copy_succeeds(fleet: Fleet) -> None:
    (fleet.directory / "archive/packs").mkdir(parents=True)
    robot = fleet.start_node("rover")
    north = fleet.start_node("north", f'location = "{fleet.directory}/archive"\npack_delay_s = 0\n')
    [(observation_id, payload)] = put_random_payloads(robot, range(1)).items()
    wait_until(lambda: get_status(north)["archive"]["oldest_check_age_s"] is not None)
    fleet.kill_node("rover")
    with (fleet.get_bundle("north") / "data/segments/00000000").open("r+b") as segment:
        segment.seek(segment.read(SMALL_STORAGE_BYTES).index(payload[100_000:100_032]))
        segment.write(bytes(16))

    def collect_statuses(path: str) -> set[int]:
        statuses: set[int] = set()
        while not (statuses and download.done()):
            response = get_http_client().get(north.url + path, headers=north.get_headers(), timeout=TIMEOUT_S)
            statuses.add(response.status_code)
        return statuses

    header_path = f"/v1/observations/{observation_id}"
    paths = [header_path, f"{header_path}/payload", f"/stac/collections/terrain_scan/items/{observation_id}"]
    with ThreadPoolExecutor(4) as executor:
        download = executor.submit(fetch_payload, north, observation_id)
        assert list(executor.map(collect_statuses, paths)) == [{200}] * 3
    assert download.result().content == payload


def test_an_operator_verifies_the_packs_and_declares_an_outage_a_loss(fleet: Fleet) -> None:
    north, payloads = archive_to_directory(fleet, [bytes([index]) * 1_000_000 for index in range(3)])
    fleet.start_node("south")
    with north.create_client() as client:
        wait_until(lambda: {client.get_observation(key).state for key in payloads} == {"saved"})
    nodes = get_http_client().get(f"{north.url}/v1/fleet", headers=north.get_headers()).json()["nodes"]
    assert nodes[1]["health"]["capacity_bytes"] < SMALL_STORAGE_BYTES
    north.run_command(CAIRN, "archive", "verify")
    assert "not failing" in north.run_command(CAIRN, "archive", "declare-lost", "--force", check=False).stderr

    archive = fleet.directory / "archive"
    pack = next(archive.glob("packs/*/*.pack"))
    with pack.open("r+b") as file:
        file.write(bytes(1000))
    assert (
        "1 pack(s) or index(es) were missing or damaged"
        in north.run_command(CAIRN, "archive", "verify", check=False).stderr
    )
    wait_for_packed_count(north, 3)

    archive.rename(fleet.directory / "unmounted")
    archive.mkdir()
    assert {fetch_payload(north, key).status_code for key in payloads} == {503}
    wait_until(lambda: get_status(north)["archive"]["error"] is not None)
    assert "cannot confirm" in north.run_command(CAIRN, "archive", "confirm", check=False).stderr
    assert north.run_command(CAIRN, "archive", "declare-lost", check=False).returncode == 1
    north.run_command(CAIRN, "archive", "declare-lost", "--force")
    wait_until(lambda: all(fetch_payload(north, key).content == payload for key, payload in payloads.items()))
    wait_until(lambda: any("cairn archive confirm" in warning for warning in get_status(north)["warnings"]))
    wait_until(lambda: any(archive.glob("packs/*/*.parquet")))
    assert (state := get_status(north)["archive"])["needs_confirmation"]
    assert state["packed_count"] == 0
    north.run_command(CAIRN, "archive", "confirm")
    assert not get_status(north)["archive"]["needs_confirmation"]
    wait_until(lambda: (state := get_status(north)["archive"])["packed_count"] == 3 and state["error"] is None)


def test_a_directory_needs_no_hard_links_and_may_have_an_unreadable_entry(fleet: Fleet) -> None:
    source, library = b"#include <errno.h>\nint linkat() { errno = EPERM; return -1; }", fleet.directory / "no_links.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, check=True)
    (fleet.directory / "archive/packs").mkdir(parents=True)
    settings = f'location = "{fleet.directory}/archive"\npack_delay_s = 0\nlocal_share = 0.0\n'
    north = fleet.start_node("north", settings, LD_PRELOAD=str(library))
    payloads = put_random_payloads(fleet.start_node("rover"), range(1))
    wait_for_packed_count(north, 1)
    fleet.kill_node("rover")
    fleet.kill_node("north")
    (fleet.directory / "archive/packs/loop").symlink_to("loop")
    fleet.run_command("repair", fleet.get_bundle("north"), "--rebuild-index")
    check_payloads(fleet.start_node("north", settings), payloads)


def test_footprints_in_an_index_are_cut_at_the_antimeridian(fleet: Fleet) -> None:
    north, _ = archive_to_directory(fleet, [])
    line = {"type": "LineString", "coordinates": [[179.999, 68.5], [-179.999, 68.5]]}
    fields: dict[str, Any] = {"kind": "thaw_hole", "lat": 68.5, "lon": 179.9995, "captured_at": datetime.now(UTC)}
    with fleet.start_node("rover").create_client() as client:
        client.put_observation(b"polygon", **fields, footprint=build_box(179.999, 68.499, -179.999, 68.501))
        client.put_observation(b"line", **fields, footprint=line, width_m=2)
    wait_for_packed_count(north, 2)
    paths = (fleet.directory / "archive").glob("packs/*/*.parquet")
    lengths = {shape.geom_type: shape.length for path in paths for shape in geopandas.read_parquet(path).footprint}
    assert lengths == pytest.approx({"MultiLineString": 0.002, "MultiPolygon": 0.012}, abs=1e-5)


def test_import_takes_packs_and_a_revoked_robots_disk_and_skips_only_damage(fleet: Fleet) -> None:
    _, payloads = archive_to_directory(fleet, [b"first" * 20_000, b"second", b"third"])
    fleet.kill_node("north")
    unsaved = put_random_payloads(fleet.start_node("rover"), range(3))
    fleet.kill_node("rover")
    fleet.run_command("fleet", "revoke", "rover", "--cutoff", "2027-01-01T00:00:00Z", "--force")
    south = fleet.start_node("south")

    damaged = max((fleet.directory / "archive").glob("packs/*/*.pack"), key=lambda path: path.stat().st_size)
    damaged.write_bytes(damaged.read_bytes()[:-1] + b"!")
    result = south.run_command(CAIRN, "import", fleet.directory / "archive", check=False)
    assert (result.returncode, result.stdout) == (1, "Imported 2 observations; the station already held 0.\n")
    assert damaged.name in result.stderr

    for path in fleet.get_bundle("rover").glob("data/*.*"):
        path.unlink()
    for expected in ["Imported 4 observations; the station already held 2.\n", "Imported 0 observations;"]:
        assert south.run_command(CAIRN, "import", fleet.get_bundle("rover")).stdout.startswith(expected)
    check_payloads(south, payloads | unsaved)

    # Another fleet's signatures are refused, and imported observations replicate like any others.
    foreign = REPOSITORY / "crates/cairn/tests/released/75d6e7e/fleet/bundles/south"
    assert south.run_command(CAIRN, "import", foreign, check=False).stderr.count("skipped: id") == 6
    north = fleet.start_node("north", f'location = "{fleet.directory}/archive"\n')
    wait_until(lambda: all(fetch_payload(north, key).content == value for key, value in (payloads | unsaved).items()))
    with south.create_client() as client:
        wait_until(lambda: {client.get_observation(key).state for key in unsaved} == {"saved"})
        assert {client.get_observation(key).source for key in unsaved} == {"rover"}
