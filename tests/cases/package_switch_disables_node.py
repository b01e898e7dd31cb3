"""Installing the Debian package `cairn` over `cairn-node`, or the reverse, stops the node and disables it at boot.

Expected: a package never stops the node. The packages declare Conflicts and
Replaces, so that one replaces the other, as when a station needs object storage.
Cause: dpkg calls deploy/debian/prerm with `remove in-favour`, which it treats as a removal: `systemctl disable --now`.
deploy/debian/postinst then enables nothing, and prints the steps of a first installation: to copy the node's bundle to
/var/lib/cairn.

dpkg runs in a chroot of an overlay of the root file system, where `systemctl` records its arguments and passes `enable` and
`disable` to the real one with --root. It packs a small executable, with
$CAIRN_SOURCE/scripts/pack-executable. CONTROL=1 installs a later version of the same package.
"""

import platform
from pathlib import Path

from storage_support import *

CLONE_NEWNS = 0x20000
SYSTEMCTL = """#!/bin/sh
echo "$*" >> /systemctl.log
case "$1" in enable | disable | is-enabled) exec /usr/bin/systemctl.real --root=/ "$1" cairn.service ;; esac
"""


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    require_setup(result.returncode == 0, f"{arguments} to succeed: {result.stdout}")
    return result.stdout


def install_package(name, version):
    run_command(
        Path(os.environ["CAIRN_SOURCE"], "scripts/pack-executable"),
        "/usr/bin/true",
        name,
        version,
        f"{platform.machine()}-unknown-linux-gnu",
        root / "packages",
    )
    [package] = (root / "packages").glob(f"{name}_{version}_*.deb")
    return run_command("chroot", root, "dpkg", "--no-triggers", "--install", f"/packages/{package.name}")


require_setup(LIBC.unshare(CLONE_NEWNS) == 0, "a mount namespace")
run_command("mount", "--make-rprivate", "/")
directory = Path(create_work_directory())
run_command("mount", "-t", "tmpfs", "none", directory)
atexit.register(subprocess.run, ["umount", "--lazy", directory])
root, upper, work = (directory / name for name in ("root", "upper", "work"))
for path in (root, upper, work):
    path.mkdir()
run_command("mount", "-t", "overlay", "overlay", "-o", f"lowerdir=/,upperdir={upper},workdir={work}", root)
run_command("mount", "--bind", "/dev", root / "dev")
run_command("mount", "-t", "proc", "-o", "ro", "proc", root / "proc")
(root / "run/systemd/system").mkdir(parents=True, exist_ok=True)
(root / "usr/bin/systemctl").rename(root / "usr/bin/systemctl.real")
(root / "usr/bin/systemctl").write_text(SYSTEMCTL)
(root / "usr/bin/systemctl").chmod(0o755)

install_package("cairn-node", "1.0.0")
(root / "var/lib/cairn").mkdir(exist_ok=True)
(root / "var/lib/cairn/node.toml").touch()
run_command("chroot", root, "systemctl", "enable", "--now", "cairn")
link = root / "etc/systemd/system/multi-user.target.wants/cairn.service"
require_setup(link.is_symlink(), "the unit to be enabled")
(root / "systemctl.log").write_text("")
print(install_package("cairn-node" if IS_CONTROL else "cairn", "1.0.1").strip())
calls = (root / "systemctl.log").read_text().splitlines()
is_stopped = any("stop" in call.split() or {"disable", "--now"} <= set(call.split()) for call in calls)
finish_case(
    is_stopped or not link.is_symlink(),
    f"stopped: {is_stopped}; enabled: {link.is_symlink()}; systemctl calls: {calls}",
)
