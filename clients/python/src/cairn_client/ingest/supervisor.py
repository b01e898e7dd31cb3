"""Runs the command in a child process, and restarts that without the path on which it has crashed or stalled.

A damaged file can make a decoder abort or exhaust the memory, and a system call on a failed mount may never return.
Neither raises an exception.
"""

import contextlib
import ctypes
import mmap
import os
import select
import signal
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from blake3 import blake3

from .errors import IngestError

# After this, a failed path is tried again although it has not changed: a disk or a clock may have recovered.
FAILURE_RETRY_PERIOD_S = 600
PR_SET_PDEATHSIG = 1
# The shared memory has the hash of the current task, and its timeout in seconds, which is 0 between tasks.
HASH_BYTES = 16
STATE_BYTES = HASH_BYTES + 1


@dataclass
class Supervisor:
    memory: mmap.mmap = field(default_factory=lambda: mmap.mmap(-1, STATE_BYTES))
    failures: dict[bytes, tuple[float, str]] = field(default_factory=dict)
    """The monotonic time and the cause, by the hash of the task."""

    @contextlib.contextmanager
    def track_task(self, task: object, timeout_s: int) -> Iterator[None]:
        """Raise `IngestError` if `task` ended an earlier child. It stalls if it uses no CPU time for `timeout_s`."""
        task_hash, previous_state = blake3(ascii(task).encode()).digest(HASH_BYTES), self.memory[:]
        if (failure := self.failures.get(task_hash)) and time.monotonic() - failure[0] < FAILURE_RETRY_PERIOD_S:
            raise IngestError(failure[1])
        self.memory[:] = task_hash + bytes([timeout_s])
        try:
            yield
        finally:
            self.memory[:] = previous_state

    def start_child(self) -> None:
        """Return only in a child. The calling process exits with the status of the last one."""
        parent_id = os.getpid()
        while True:
            self.memory[:] = bytes(STATE_BYTES)
            read_descriptor, write_descriptor = os.pipe()
            if not (child_id := os.fork()):
                ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
                if os.getppid() != parent_id:
                    sys.exit(1)
                return
            os.close(write_descriptor)
            cause = self._wait_for_failure(child_id, read_descriptor)
            os.close(read_descriptor)
            self.failures[self.memory[:HASH_BYTES]] = time.monotonic(), cause

    def _wait_for_failure(self, child_id: int, descriptor: int) -> str:
        """`descriptor` becomes readable when the child ends. Counting polls ignores a pause of both processes."""
        progress, idle_s = None, 0
        while not select.select([descriptor], [], [], 1)[0]:
            state, *fields = Path(f"/proc/{child_id}/stat").read_bytes().rpartition(b")")[2].split()
            previous_progress, progress = progress, (self.memory[:], fields[10:12])
            idle_s = idle_s + 1 if progress == previous_progress and state != b"T" else 0
            if 0 < (timeout_s := self.memory[HASH_BYTES]) <= idle_s:
                # It is not waited for, because its system call may be uninterruptible.
                os.kill(child_id, signal.SIGKILL)
                return f"reading it made no progress for {timeout_s} s"
        if (exit_code := os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1])) >= 0:
            os._exit(exit_code)
        name = signal.Signals(-exit_code).name
        if not self.memory[HASH_BYTES] or -exit_code in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            sys.exit(f"error: the process {child_id} ended with {name}")
        return f"reading it ended the process with {name}; it may be damaged, or need more memory"
