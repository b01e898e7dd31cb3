"""Expected: multicast over IPv6 works under the `RestrictAddressFamilies=` of deploy/cairn.service.

A satellite with a multicast beam and two robots link over IPv6. The script applies that line as systemd does: a seccomp filter
fails `socket` with EAFNOSUPPORT for every other family. CONTROL=1 runs the nodes without the filter.
"""

import ctypes
import errno
import socket
import struct

from operator_support import *

SCMP_ACT_ALLOW, SCMP_ACT_ERRNO, SCMP_CMP_EQ = 0x7FFF0000, 0x00050000, 4
ADDRESS, INTERFACE = "fd00:ca11::1", "beam0"


class ArgumentComparison(ctypes.Structure):
    _fields_ = [
        ("index", ctypes.c_uint),
        ("operator", ctypes.c_int),
        ("value", ctypes.c_uint64),
        ("mask", ctypes.c_uint64),
    ]


def read_allowed_families():
    """Return None if the unit restricts no family."""
    unit = open(f"{os.environ['CAIRN_SOURCE']}/deploy/cairn.service").read()
    names = " ".join(re.findall(r"^RestrictAddressFamilies=(.*)$", unit, re.M)).split()
    return {int(getattr(socket, name)) for name in names} or None


def restrict_families(allowed_families):
    library = ctypes.CDLL("libseccomp.so.2")
    library.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.seccomp_init(ctypes.c_uint32(SCMP_ACT_ALLOW)))
    for family in set(range(1, 46)) - allowed_families:
        comparison = ArgumentComparison(0, SCMP_CMP_EQ, family, 0)
        status = library.seccomp_rule_add_array(
            context,
            ctypes.c_uint32(SCMP_ACT_ERRNO | errno.EAFNOSUPPORT),
            library.seccomp_syscall_resolve_name(b"socket"),
            1,
            ctypes.byref(comparison),
        )
        assert status == 0
    assert library.seccomp_load(context) == 0


def start_node(name):
    allowed_families = None if IS_CONTROL else read_allowed_families()
    fleet.install_bundle(name)
    with open(f"{fleet.root}/{name}.log", "a") as log:
        fleet.processes[name] = subprocess.Popen(
            [BINARY, "node", fleet.get_bundle(name), "--exit-on-stdin-close"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            preexec_fn=allowed_families and (lambda: restrict_families(allowed_families)),
        )
    require_setup(fleet.processes[name].stdout.readline(), f"{name} to start")


def count_group_bytes(listener, duration_s):
    total_bytes, deadline_s = 0, time.time() + duration_s
    while time.time() < deadline_s:
        with contextlib.suppress(TimeoutError):
            total_bytes += len(listener.recv(65536))
    return total_bytes


require_setup(os.geteuid() == 0 and os.environ.get("CAIRN_SOURCE"), "root, and the checkout in CAIRN_SOURCE")
if not os.environ.get("HAS_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_NETWORK": "1"})
for command in [
    "link set lo up",
    f"link add {INTERFACE} type veth peer name beam1",
    f"link set {INTERFACE} up",
    "link set beam1 up",
    f"address add {ADDRESS}/64 dev {INTERFACE} nodad",
]:
    require_setup(subprocess.run(["ip", *command.split()]).returncode == 0, f"ip {command} to succeed")

with Deployment(21300, "--cycle-s", "60") as fleet:
    for name, role in [
        ("relay", "satellite"),
        ("north", "station"),
        ("south", "station"),
        ("rover", "robot"),
        ("scout", "robot"),
    ]:
        fleet.enrol_node(name, role)
        path = f"{fleet.root}/fleet/bundles/{name}/node.toml"
        port = fleet.get_link_port(name)
        fleet.write_file(path, re.sub(r'(\[link\]\nlisten = )".*"', rf'\1"[::]:{port}"', open(path).read()))
    fleet.run_cairn("fleet", "set-address", "relay", f"[{ADDRESS}]:{fleet.get_link_port('relay')}")
    fleet.write_file("beams.csv", "satellite,down_bps,is_multicast\nrelay,8200000,true\n")
    pairs = [("north", "south"), ("relay", "north"), ("rover", "relay"), ("scout", "relay")]
    fleet.run_cairn(*fleet.write_plan(pairs, rate_bps=2_000_000), "--beams", "beams.csv", "--offline")
    interface_index = socket.if_nametoindex(INTERFACE)
    listener = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("ff18::ca11:0", 7698, 0, interface_index))
    listener.setsockopt(
        socket.IPPROTO_IPV6,
        socket.IPV6_JOIN_GROUP,
        socket.inet_pton(socket.AF_INET6, "ff18::ca11:0") + struct.pack("@I", interface_index),
    )
    listener.settimeout(0.5)
    for name in ("relay", "rover", "scout"):
        start_node(name)
    require_setup(
        wait_until(lambda: len(fleet.get_status("relay")["open_links"]) == 2, 30),
        "both robots to link with the satellite",
    )
    group_bytes = count_group_bytes(listener, 15)
    problems = sorted(
        {
            line.partition(" WARN ")[2]
            for name in ("relay", "rover")
            for line in fleet.read_log(name).splitlines()
            if "multicast" in line and " WARN " in line
        }
    )
    print("\n".join(problems))
    print("warnings in the satellite's status:", fleet.get_status("relay")["warnings"])
    finish_case(
        group_bytes == 0 or problems,
        f"the group carried {group_bytes} bytes in 15 s; the logs have {len(problems)} warnings about multicast",
    )
