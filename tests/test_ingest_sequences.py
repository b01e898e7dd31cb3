"""Seeded sequences of edits, copies, corrections, kills and losses, against a first ingest of the same files.

INGEST_SEEDS=100-400 selects other seeds.
"""

import contextlib
import json
import multiprocessing
import os
import random
import shutil
import signal
import sys
from collections import Counter
from datetime import timedelta
from pathlib import Path

import pytest
import rasterio
from affine import Affine
from cairn_client import Client
from cairn_client.entry_points import run_ingest
from PIL.ExifTags import Base

from ingest_fleet import Fleet, list_headers
from ingest_support import ADJUSTED_GPS_TIME_S, CAPTURED_AT, create_points, write_cloud, write_photo, write_sidecar
from support import TIMEOUT_S
from terrain_support import ORIGIN, UTM_6N, create_heights, write_raster

pytestmark = pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")

SEEDS = range(*map(int, os.environ.get("INGEST_SEEDS", "0-3").split("-")))
# In these, an observation passed to a copy, and a lost ledger then caused puts.
REGRESSION_SEEDS = [] if "INGEST_SEEDS" in os.environ else [285, 293, 312]
STEP_COUNT = 14
NAMES = ["dem.tif", "grid.tif", "scan.laz", "view.jpg"]
CORRECTIONS = {
    ".tif": [{"is_elevation": False}, {"is_elevation": True}, {"height_unit": "ft"}, {"crs": "EPSG:32605"}],
    ".laz": [{"is_elevation": False}, {"height_unit": "ft"}, {"crs": "EPSG:32605"}],
    ".jpg": [{"lat": 68.6, "lon": -150}, {"radius_m": 30}, {"kind": "orthophoto"}],
}
COMMON_CORRECTIONS = [{}, {"importance": 0.5}, {"properties": {"rig": 7}}, {"properties": {"notes": "x" * 900}}]
# A process that is forked from this server starts without the second that the imports take.
CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload(["cairn_client.ingest.command", __name__])


def configure_fork_server(monkeypatch):
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)


def run_command(arguments, log_path, kill_step):
    """Kill this process and its children at `kill_step`. Each put has two steps: its start and its end."""
    put_observation, steps = Client.put_observation, iter(range(10**6))

    def count_step():
        if next(steps) == kill_step:
            os.killpg(0, signal.SIGKILL)

    def put_and_count(*arguments, **parameters):
        count_step()
        response = put_observation(*arguments, **parameters)
        count_step()
        return response

    os.setpgid(0, 0)
    os.dup2(os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), sys.stderr.fileno())
    Client.put_observation, sys.argv = put_and_count, list(map(str, arguments))
    run_ingest()


def describe_header(header):
    """Leave out what depends on the history, and on which of several copies was stored."""
    properties = {name: header.properties.get(name) for name in ("rig", "piece", "crs", "transform")}
    properties["has_properties_id"] = "properties_id" in header.properties
    return header.model_dump_json(exclude={"id", "supersedes", "properties"}) + json.dumps(properties)


class Robot:
    def __init__(self, directory, stack):
        directory.mkdir()
        self.fleet = Fleet(directory, api_port=7703 + (directory.name == "reference"))
        self.fleet.create()
        self.stack, self.saved_headers = stack.enter_context(contextlib.ExitStack()), {}
        self.client = self.stack.enter_context(self.fleet.start_node("rover"))

    def restart_node(self, is_disk_replaced):
        """Otherwise, its index is rebuilt."""
        self.stack.close()
        if is_disk_replaced:
            self.fleet.replace_disk()
        else:
            self.fleet.run_cairn("repair", self.fleet.get_bundle("rover"), "--rebuild-index")
        self.client = self.stack.enter_context(self.fleet.start_node("rover"))

    def delete_ledger(self):
        shutil.rmtree(self.fleet.directory / "ledger", ignore_errors=True)

    def run_ingest(self, paths, options, kill_step=None):
        program, _, *common_options = self.fleet.build_command(*options)
        log_path = self.fleet.directory / "log"
        process = CONTEXT.Process(target=run_command, args=([program, *paths, *common_options], log_path, kill_step))
        process.start()
        process.join(TIMEOUT_S)
        print(f"  {self.fleet.directory.name}: status {process.exitcode}\n{log_path.read_text()}")
        assert process.exitcode in (0, 1, -signal.SIGKILL)
        assert "Traceback" not in log_path.read_text()
        return process.exitcode, log_path.read_text()

    def count_current_observations(self):
        headers = (self.saved_headers | {header.id: header for header in list_headers(self.client)}).values()
        superseded_ids = {id_ for header in headers for id_ in header.supersedes}
        current_headers = (it for it in headers if it.id not in superseded_ids and it.kind != "file_properties")
        return Counter(map(describe_header, current_headers))


def list_auxiliary_paths(path):
    return [Path(f"{path}.json"), path.with_suffix(".tfw")]


def copy_file(path, directory, has_sidecar=True):
    directory.mkdir(parents=True, exist_ok=True)
    Path(f"{directory / path.name}.json").unlink(missing_ok=True)
    for it in [path, *list_auxiliary_paths(path)[not has_sidecar :]]:
        if it.exists():
            shutil.copyfile(it, directory / it.name)


class Sequence:
    def __init__(self, seed, directory, stack):
        self.random, self.files, self.earlier = random.Random(seed), directory / "files", directory / "earlier"
        self.robot, self.reference = Robot(directory / "robot", stack), Robot(directory / "reference", stack)
        # Only the ledger has the ids that the disk has lost, and the new path of a moved file.
        self.loss_steps = [self.delete_ledger] if seed % 3 else [self.replace_disk, self.move_file]
        self.options = self.random.choice([[], ["--max-payload-bytes", "6000"]])
        # By path: the hour of its capture, and the numbers of the contents that it has had with that.
        self.versions, self.last_number = {}, 0
        self.earlier.mkdir()
        (self.files / "scans").mkdir(parents=True)
        for name in self.random.sample(NAMES, 2):
            self.write_capture(self.files / "scans" / name)

    def draw_number(self):
        self.last_number += 1
        return self.last_number

    def write_capture(self, path):
        self.versions[path] = (self.draw_number(), [])
        Path(f"{path}.json").unlink(missing_ok=True)
        self.replace_content(path)

    def replace_content(self, path):
        """Keep its capture time. The content may be one that it has had before."""
        hour, numbers = self.versions[path]
        number = self.random.choice([*numbers, self.draw_number()])
        numbers.append(number)
        captured_at = CAPTURED_AT + timedelta(hours=hour)
        if path.suffix == ".laz":
            write_cloud(path, create_points(20, 20, 1500, 5, number), gps_time=ADJUSTED_GPS_TIME_S + 3600 * hour)
        elif path.suffix == ".jpg":
            gps_tags = {29: f"{captured_at:%Y:%m:%d}", 7: (captured_at.hour, 0, 0)}
            write_photo(path, gps_tags=gps_tags, seed=number)
        else:
            # GDAL deletes the auxiliary files of a raster that it overwrites.
            path.unlink(missing_ok=True)
            heights = create_heights(8, random.Random(number).choice([40, 300]), number)
            write_raster(path, heights, None if path.stem == "grid" else ORIGIN, UTM_6N)
            with rasterio.open(path, "r+") as dataset:
                dataset.update_tags(ns="IMAGERY", ACQUISITIONDATETIME=captured_at.isoformat())
            if not path.with_suffix(".tfw").exists():
                self.edit_world_file(path)

    def edit_world_file(self, path):
        if path.stem == "grid":
            grid = ORIGIN @ Affine.translation(self.random.choice([0, 500, 1000]) + 0.5, 0.5)
            path.with_suffix(".tfw").write_text(f"1\n0\n0\n-1\n{grid.c}\n{grid.f}\n")

    def edit_sidecar(self, path):
        members = self.random.choice([*CORRECTIONS[path.suffix], *COMMON_CORRECTIONS])
        print(" ", members)
        Path(f"{path}.json").write_text(json.dumps(members))

    def delete_sidecar(self, path):
        Path(f"{path}.json").unlink(missing_ok=True)

    def add_copy(self, path):
        if not (copy_path := self.files / self.random.choice(["backup", "usb"]) / path.name).exists():
            copy_file(path, copy_path.parent, self.random.random() < 0.5)
            self.versions[copy_path] = self.versions[path]

    def reuse_name(self, path):
        """The reference gets the stored capture as a file of its own."""
        if all(it.name != path.name for it in self.versions if it != path) and self.check_ingest():
            copy_file(path, self.earlier / str(self.draw_number()))
            self.write_capture(path)

    def move_file(self, path):
        """A file that is also rewritten between two runs would be one deleted file and one new file."""
        if self.check_ingest():
            copy_file(path, directory := self.files / f"moved-{self.draw_number()}")
            for it in [path, *list_auxiliary_paths(path)]:
                it.unlink(missing_ok=True)
            self.versions[directory / path.name] = self.versions.pop(path)
            self.check_ingest()

    def ingest_path(self, path):
        self.robot.run_ingest([path], self.options)

    def kill_ingest(self, _path):
        self.robot.run_ingest([self.files], self.options, self.random.randrange(8))

    def rebuild_index(self, _path):
        self.robot.restart_node(is_disk_replaced=False)

    def delete_ledger(self, _path):
        self.robot.delete_ledger()

    def replace_disk(self, _path):
        """The stations have saved a random part, or all if there are captures whose files are gone."""
        self.check_ingest()
        saved_share = 1 if any(self.earlier.iterdir()) else 0.5
        for header in list_headers(self.robot.client):
            if self.random.random() < saved_share:
                self.robot.saved_headers[header.id] = header
        self.robot.restart_node(is_disk_replaced=True)

    def resolve_conflicts(self):
        """Do as the messages say: give all copies one content, one sidecar and one world file."""
        for path in self.versions:
            if not Path(f"{path}.json").exists():
                Path(f"{path}.json").write_text("{}")
            for other in self.versions:
                if other != path and self.versions[other] is self.versions[path]:
                    copy_file(path, other.parent)

    def check_ingest(self):
        """Return whether the status was 0."""
        status, output = self.robot.run_ingest([self.files], self.options)
        if status:
            errors = [line for line in output.splitlines() if line.startswith("error")]
            assert errors
            assert all("its copy" in line or "but it now has none" in line or "is a copy" in line for line in errors)
            return False
        self.reference.delete_ledger()
        self.reference.restart_node(is_disk_replaced=True)
        assert self.reference.run_ingest([self.files, self.earlier], self.options)[0] == 0
        assert self.robot.count_current_observations() == self.reference.count_current_observations()
        return True

    def list_steps(self):
        edits = [self.edit_sidecar] * 4 + [self.replace_content] * 2 + [self.kill_ingest] * 2
        steps = [*edits, self.edit_world_file, self.delete_sidecar, self.add_copy, self.reuse_name, *self.loss_steps]
        return [*steps, self.ingest_path, self.rebuild_index]

    def run_steps(self):
        steps = self.list_steps()
        assert self.check_ingest()
        for _ in range(STEP_COUNT):
            step, path = self.random.choice(steps), self.random.choice(list(self.versions))
            print(step.__name__, path.relative_to(self.files))
            step(path)
            if self.random.random() < 0.5 and not self.check_ingest() and self.random.random() < 0.7:
                self.resolve_conflicts()
                assert self.check_ingest()
        if not self.check_ingest():
            self.resolve_conflicts()
            assert self.check_ingest()
        if not self.robot.saved_headers:
            headers = list_headers(self.robot.client)
            self.robot.delete_ledger()
            assert self.check_ingest()
            assert list_headers(self.robot.client) == headers


class AmbiguousSequence(Sequence):
    """Also has changes that look like corrections, and are none."""

    def list_steps(self):
        steps = [self.change_options, self.rewrite_undated_photo, self.reuse_copied_name, self.add_copy]
        if self.move_file in self.loss_steps:
            steps += [self.delete_copy, self.rename_and_reuse_name]
        return [*super().list_steps(), *steps * 2, self.move_without_world_file]

    def synchronize_copies(self):
        self.check_ingest()
        self.resolve_conflicts()
        assert self.check_ingest()

    def check_nothing_superseded(self, *options):
        old_ids = {header.id for header in list_headers(self.robot.client)}
        self.robot.run_ingest([self.files], [*self.options, *options])
        assert [it.supersedes for it in list_headers(self.robot.client) if it.id not in old_ids and it.supersedes] == []

    def list_copies(self, path):
        return [other for other, it in self.versions.items() if other != path and it is self.versions[path]]

    def change_options(self, path):
        """The options are meant for other files. A GIS has written statistics, or the ledger is lost."""
        self.synchronize_copies()
        (statistics_path := Path(f"{path}.aux.xml")).write_text("<PAMDataset/>")
        if self.delete_ledger in self.loss_steps and self.random.random() < 0.5:
            self.robot.delete_ledger()
        self.check_nothing_superseded(*self.random.choice([["--height-unit", "cm"], ["--radius-m", "40"]]))
        statistics_path.unlink()

    def rewrite_undated_photo(self, _path):
        """The next capture has the last one's GPS time, or its sidecar is late."""
        path, has_gps_time = self.files / f"latest-{self.draw_number()}.jpg", self.random.random() < 0.5
        for minute in (10, 30):
            self.synchronize_copies()
            if path.exists():
                copy_file(path, self.earlier / str(self.draw_number()))
            if has_gps_time:
                write_photo(
                    path, exif_tags={Base.DateTimeOriginal: f"2024:07:01 12:{minute}:00"}, seed=self.draw_number()
                )
            else:
                write_photo(path, gps_tags={}, seed=self.draw_number())
                self.check_nothing_superseded()
                write_sidecar(path, captured_at=f"2024-07-01T12:{minute}:00Z")
            self.check_nothing_superseded()

    def move_without_world_file(self, _path):
        for path in [it for it in self.versions if it.stem == "grid"][:1]:
            self.synchronize_copies()
            world_path = path.with_suffix(".tfw").rename(self.files / ".left-behind")
            self.check_nothing_superseded("--lat", "68.6", "--lon", "-150")
            world_path.rename(path.with_suffix(".tfw"))

    def reuse_copied_name(self, path):
        if self.list_copies(path):
            self.synchronize_copies()
            self.write_capture(path)

    def rename_and_reuse_name(self, path):
        self.synchronize_copies()
        capture = self.versions[path]
        self.move_file(path)
        self.write_capture(path)
        assert self.check_ingest()
        self.replace_content(next(other for other, it in self.versions.items() if it is capture))

    def delete_copy(self, path):
        """The original is corrected while the copy still exists."""
        for copy_path in self.list_copies(path)[:1]:
            self.synchronize_copies()
            self.replace_content(path)
            self.ingest_path(path)
            for it in [copy_path, *list_auxiliary_paths(copy_path)]:
                it.unlink(missing_ok=True)
            del self.versions[copy_path]


@pytest.mark.parametrize(
    ("sequence_class", "seed"),
    [*((Sequence, seed) for seed in [*SEEDS, *REGRESSION_SEEDS]), *((AmbiguousSequence, seed) for seed in SEEDS)],
)
def test_current_observations_equal_those_of_a_first_ingest(tmp_path, sequence_class, seed, monkeypatch):
    configure_fork_server(monkeypatch)
    with contextlib.ExitStack() as stack:
        sequence_class(seed, tmp_path, stack).run_steps()
