"""Expected: a running node answers every query from its own store.

Opening node.toml takes 8 s (injected with strace), while the data directory works and no token has changed.

Cause: `Tokens::find_holder` (cairn-node/src/api/tokens.rs) refuses every request that has waited 5 s for a reload, reads too.
CONTROL=1 does not delay the open.
"""

from storage_support import *

directory = create_work_directory()
create_fleet(directory, [("robot", "robot", 10**9, None)])
robot = Node(directory, "robot").start()
require_setup(robot.put_observation(b"hole", kind="thaw_hole")[0] == 201, "a stored hazard")
tracer = subprocess.Popen(
    [
        "strace",
        "-f",
        "-o",
        os.devnull,
        "-p",
        str(robot.process.pid),
        "-P",
        f"{robot.bundle}/node.toml",
        "-e",
        "trace=openat,open",
        "-e",
        f"inject=openat,open:delay_enter={1 if IS_CONTROL else 8_000_000}",
    ],
    stderr=subprocess.PIPE,
)
atexit.register(tracer.kill)
require_setup(b"attached" in tracer.stderr.readline(), "strace to attach")
time.sleep(2)
statuses = [robot.send_request("POST", "/v1/query", {"geometry": build_box(68.0, -150.0, 500)})[0] for _ in range(4)]
finish_case(set(statuses) != {200}, f"statuses of four queries: {statuses}")
