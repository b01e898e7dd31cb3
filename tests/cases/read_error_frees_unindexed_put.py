"""Expected: a read error during a start costs no acknowledged put that the index lacks.

Trigger: the index is reverted to before the last put, as by a power loss. One read of the segment file then fails, or two
in a row. The case repeats that for each of the start's reads of a block or more. CONTROL=1 fails none.
"""

from pathlib import Path

from storage_support import *

directory = create_work_directory()
create_fleet(directory, [("robot", "robot", 10**9, None)])
robot = Node(directory, "robot").start()
data_directory, backup_directory = Path(robot.bundle, "data"), Path(directory, "backup")
ids = put_observations(robot, 2)
robot.process.send_signal(signal.SIGSTOP)
index_files = {it: it.read_bytes() for it in [*data_directory.glob("index.sqlite*"), data_directory / "generation"]}
robot.process.send_signal(signal.SIGCONT)
ids += put_observations(robot, 1)
robot.stop()
for path, content in index_files.items():
    path.write_bytes(content)
data_directory.rename(backup_directory)


def trace_start(*strace_arguments):
    """Starts and stops the robot on a copy of the backup, and returns its reads of the segment file."""
    shutil.rmtree(data_directory, ignore_errors=True)
    subprocess.run(["cp", "-a", backup_directory, data_directory], check=True)
    trace_path = Path(directory, "strace.log")
    selection = ["-P", f"{data_directory}/segments/00000000", "-e", "trace=pread64"]
    start_with_prefix(robot, ["strace", "-o", trace_path, *selection, *strace_arguments])
    robot.process.stdin.close()
    robot.process.wait(30)
    return [line for line in trace_path.read_text().splitlines() if line.startswith("pread64")]


reads, losses = trace_start(), {}
require_setup(sum(int(line.split()[-1]) for line in reads) > 200_000, "the start to read the unindexed record")
# A start probes the same few heads many times.
first_numbers = [number for number, line in enumerate(reads, 1) if int(line.split()[-1]) >= 4096]
for read_numbers in (f"{first}..{first + extra}" for first in first_numbers for extra in (0, 1)):
    trace = trace_start(*([] if IS_CONTROL else ["-e", f"inject=pread64:error=EIO:when={read_numbers}"]))
    require_setup(IS_CONTROL or any("INJECTED" in line for line in trace), f"reads {read_numbers} to fail")
    run_command("repair", robot.bundle)
    if (statuses := count_payload_statuses(robot.start(), ids)) != {200: 3}:
        losses[read_numbers] = statuses
    robot.stop()
finish_case(losses, f"the start has {len(first_numbers)} large reads; the failed ones that lose a put: {losses}")
