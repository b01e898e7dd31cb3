"""The packing steps of scripts/package, on a built executable. Nothing is installed on this machine."""

import os
import platform
import subprocess
import tarfile

import pytest

from support import REPOSITORY

HOST = f"{platform.machine()}-unknown-linux-gnu"
OTHER_TARGET = "aarch64-unknown-linux-gnu" if platform.machine() == "x86_64" else "x86_64-unknown-linux-gnu"
# Any dynamic executable packs as `cairn` does, and this one compresses at once.
EXECUTABLE = os.environ.get("PACKED_EXECUTABLE", "/usr/bin/true")


def run_command(*arguments, status=0, **environment):
    result = subprocess.run(arguments, cwd=REPOSITORY, env=os.environ | environment, capture_output=True, text=True)
    assert result.returncode == status, result.stderr
    return result.stdout + result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="dpkg needs root, also for a scratch root")
def test_debian_package_adds_the_unit_and_user_and_a_purge_keeps_the_data(tmp_path):
    def run_dpkg(*arguments):
        options = [f"--root={root}", f"--log={tmp_path}/dpkg.log", "--force-script-chrootless", "--force-depends"]
        return run_command("dpkg", *options, *arguments)

    run_command("scripts/pack-executable", EXECUTABLE, "cairn-node", "1.2.3", HOST, tmp_path)
    with tarfile.open(tmp_path / f"cairn-node-1.2.3-{HOST}.tar.gz") as archive:
        assert archive.getmember(f"cairn-node-1.2.3-{HOST}/cairn").mode == 0o755
    [package], root = tmp_path.glob("cairn-node_1.2.3_*.deb"), tmp_path / "root"
    assert run_command("dpkg-deb", "--field", package, "Depends").startswith("libc6 (>= 2.")
    for directory in ("etc", "var/lib/dpkg", "var/lib/cairn"):
        (root / directory).mkdir(parents=True)
    (root / "var/lib/cairn/node.toml").touch()

    assert "systemctl enable --now cairn" in run_dpkg("--install", package)
    unit = (root / "usr/lib/systemd/system/cairn.service").read_text().splitlines()
    assert {"ExecStart=/usr/bin/cairn node /var/lib/cairn", "User=cairn"} < set(unit)
    assert (root / "etc/passwd").read_text().startswith("cairn:x:")
    assert (root / "usr/include/cairn_answer.hpp").is_file()
    run_command(root / "usr/bin/cairn", "--version")
    assert "--check" in run_dpkg("--install", package)
    run_dpkg("--purge", "cairn-node")
    assert not (root / "usr/bin/cairn").exists()
    assert (root / "var/lib/cairn/node.toml").exists()


def test_client_archives_have_every_source_and_nothing_built(tmp_path):
    run_command("scripts/pack-clients", "1.2.3", tmp_path)
    for name, directory in [("cairn_ros-1.2.3", "clients/ros2/cairn_ros"), ("cairn-cpp-1.2.3", "clients/cpp")]:
        sources = run_command("git", "-C", directory, "ls-files", "--cached", "--others", "--exclude-standard").split()
        with tarfile.open(tmp_path / f"{name}.tar.gz") as archive:
            assert {it.name for it in archive if it.isfile()} == {f"{name}/{it}" for it in [*sources, "LICENSE"]}


def test_executable_of_another_architecture_is_refused(tmp_path):
    output = run_command("scripts/pack-executable", EXECUTABLE, "cairn", "1", OTHER_TARGET, tmp_path, status=1)
    assert f"not an executable for {OTHER_TARGET}" in output


def test_missing_default_target_fails_before_any_build(tmp_path):
    (rustc := tmp_path / "rustc").write_text('#!/bin/sh\ncase "$*" in *aarch64*) echo /missing ;; *) echo / ;; esac\n')
    rustc.chmod(0o755)
    output = run_command("env", "-u", "NODE_TARGETS", "scripts/package", tmp_path / "dist", status=1, RUSTC=str(rustc))
    assert "the Rust target aarch64-unknown-linux-gnu is missing" in output
    assert not (tmp_path / "dist").exists()
