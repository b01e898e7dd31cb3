"""One pass over the files: which are due, in which order, and what a failure costs. It costs only that file."""

import argparse
import math
import sqlite3
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path

from ..client import Client
from ..errors import ApiError, CairnError
from .corrections import FileCorrection
from .destination import Destination, NodeFullError
from .discovery import Listing
from .errors import CopyConflictError, IngestError, PostponedError
from .files import Version, check_finished, check_unchanged
from .identity import FileIdentity
from .ledger import Ledger
from .reconciliation import reconcile_file
from .supervisor import FAILURE_RETRY_PERIOD_S, Supervisor

PROGRESS_PERIOD_S = 2.0
# Above the longest wait for the node, during which no CPU time is used either.
READ_TIMEOUT_S = 180
# Two processes with contradicting options, and a ledger each, would replace each other's observations without end.
MAX_RESTORE_COUNT = 5
# These concern the token or the node, and so end the pass.
NODE_STATUSES = (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN, HTTPStatus.TOO_MANY_REQUESTS, 502, 503, 504)


def print_message(text: str) -> None:
    """File names can hold control characters."""
    print(
        "".join(it if it.isprintable() or it == "\n" else ascii(it)[1:-1] for it in text), file=sys.stderr, flush=True
    )


@dataclass
class FileState:
    version: Version
    seen_at_s: float
    is_stored: bool = False
    observation_ids: Sequence[str] = ()
    has_put: bool = False
    error: Exception | None = None
    failure_count: int = 0
    restore_count: int = 0
    """How often in a row it was stored, and then had to be put again."""
    retry_at_s: float = 0

    @property
    def is_pending(self) -> bool:
        return not self.is_stored and self.error is None

    def is_due(self, backlog_bytes: int) -> bool:
        if isinstance(self.error, NodeFullError) and backlog_bytes <= self.error.max_backlog_bytes:
            return True
        return not self.is_stored and time.monotonic() >= self.retry_at_s

    def record_error(self, error: BaseException) -> None:
        """Keep no traceback, which would keep the file's spool and buffers."""
        is_explained = isinstance(error, IngestError | PostponedError | CairnError | ValueError)
        cause = str(error) if is_explained else f"cannot read it: {error.__cause__ or error!r}"
        delay_s: float = FAILURE_RETRY_PERIOD_S
        if isinstance(error, NodeFullError):
            self.error = NodeFullError(error.max_backlog_bytes)
        elif isinstance(error, PostponedError):
            self.error, delay_s = PostponedError(cause), 0
        else:
            self.error = CopyConflictError(cause) if isinstance(error, CopyConflictError) else IngestError(cause)
            self.failure_count += 1
            # These may pass although the file does not change.
            if isinstance(error, CairnError | CopyConflictError | OSError):
                delay_s = min(2 ** min(self.failure_count, 10), delay_s)
        self.retry_at_s = time.monotonic() + delay_s


class Ingester:
    def __init__(self, options: argparse.Namespace, client: Client, supervisor: Supervisor) -> None:
        if (status := client.get_status()).role != "robot":
            raise ValueError(f"the node {status.node} is a {status.role}, and only a robot stores new observations")
        self._client, self._ledger = client, Ledger(options.state_directory, status.node, client)
        self._options, self._supervisor, self._revision = options, supervisor, self._ledger.read_revision()
        self._destination = Destination(
            client,
            status.node,
            self._ledger,
            supervisor,
            options.max_payload_bytes,
            lambda it: print_message(f"warning: {it}"),
        )
        self._shown_at_s = self.progressed_at_s = time.monotonic()
        self.states: dict[Path, FileState] = {}
        self.listing = Listing(supervisor)
        self.is_pass_unfinished = False

    def run_pass(self, timeout_s: float = math.inf) -> float:
        """Try each file that is due, but none after `timeout_s`. Return the seconds that listing the files took."""
        status = self._client.get_status()
        self._ledger.drop_lost_entries(status.lost)
        self._apply_revision()
        started_at_s = time.monotonic()
        self._list_files()
        listed_at_s, has_stored = time.monotonic(), False
        due_paths = [path for path, state in self.states.items() if state.is_due(status.backlog.bytes)]
        # Files with a sidecar include the hazards, and decide how their copies are stored.
        due_paths.sort(
            key=lambda it: (
                self.states[it].failure_count,
                it not in self.listing.sidecar_owners,
                -self.states[it].seen_at_s if self._options.watch else 0,
            )
        )
        self.is_pass_unfinished = False
        for number, path in enumerate(due_paths, 1):
            if has_stored and time.monotonic() - listed_at_s > timeout_s:
                self.is_pass_unfinished = True
                break
            state = self.states[path]
            # An earlier file may have taken the space.
            if not isinstance(state.error, NodeFullError) or state.is_due(self._client.get_status().backlog.bytes):
                self._try_file(path, state, f"[{number}/{len(due_paths)}] {path}")
                has_stored |= state.is_stored
        for state in self.states.values():
            if has_stored and isinstance(state.error, CopyConflictError) and not self._options.watch:
                state.error, state.retry_at_s = None, 0
        self._apply_revision()
        return listed_at_s - started_at_s

    def has_pending_files(self) -> bool:
        return any(state.is_pending for state in self.states.values())

    def is_waiting(self) -> bool:
        return any(isinstance(state.error, PostponedError) for state in self.states.values())

    def _apply_revision(self) -> None:
        """Check a stored file again if one of its observations is superseded, and all if the node has lost any."""
        previous, self._revision = self._revision, self._ledger.read_revision()
        if previous != self._revision:
            has_loss = previous.loss_count != self._revision.loss_count
            superseded_ids = self._ledger.read_superseded_ids()
            for state in self.states.values():
                state.is_stored &= not has_loss and superseded_ids.isdisjoint(state.observation_ids)

    def _list_files(self) -> None:
        previous, self.listing = self.listing, Listing(self._supervisor)
        self.listing.add_arguments(self._options.paths)
        seen_at_s, states = time.monotonic(), {}
        for path, version in self.listing.versions.items():
            state = self.states.get(path)
            states[path] = state if state and state.version == version else FileState(version, seen_at_s)
        directories = {it: it.resolve() for it in {path.parent for path in states.keys() - self.states.keys()}}
        self._ledger.add_paths(directories[path.parent] / path.name for path in states.keys() - self.states.keys())
        self.states = states
        for path in sorted(set(self.listing.skipped_paths) - set(previous.skipped_paths) - states.keys()):
            print_message(f"skipped: {path} is not stored: it has no known suffix, and no sidecar of its own")
        for path, cause in self.listing.errors.items():
            if previous.errors.get(path) != cause:
                print_message(f"error: {path}: {cause}")

    def _try_file(self, path: Path, state: FileState, label: str) -> None:
        previous_error, state.error = state.error, None
        try:
            with self._supervisor.track_task((str(path), state.version), READ_TIMEOUT_S):
                self._store_file(path, state, label)
            state.is_stored, state.failure_count = True, 0
        except (KeyboardInterrupt, SystemExit, sqlite3.Error):
            raise
        # Damaged files make the formats' libraries raise errors of any type, and lazrs a `PanicException`.
        except BaseException as error:
            if isinstance(error, CairnError) and not (
                isinstance(error, ApiError) and error.status not in NODE_STATUSES
            ):
                state.failure_count += 1
                raise
            state.record_error(error)
            is_final = self._options.watch or not isinstance(error, CopyConflictError)
            if isinstance(state.error, IngestError) and is_final and str(state.error) != str(previous_error):
                print_message(f"error: {path}: {state.error}")
            elif isinstance(error, NodeFullError) and not isinstance(previous_error, NodeFullError):
                print_message(f"{label} waits: {error}")

    def _store_file(self, path: Path, state: FileState, label: str) -> None:
        check_finished(path, state.version, time.monotonic() - state.seen_at_s, self._options.settling_time_s)
        if state.restore_count >= MAX_RESTORE_COUNT:
            state.restore_count = 0
            raise IngestError("its observations are replaced again and again; another process may have other options")
        file = FileIdentity.read(path, self._ledger.compute_content_hash(path, state.version), self._options.fields)

        def show_progress(correction: FileCorrection, is_last: bool = False) -> None:
            self.progressed_at_s, state.has_put = time.monotonic(), True
            if is_last or self.progressed_at_s - self._shown_at_s > PROGRESS_PERIOD_S:
                counts = ", ".join(f"{count} {kind}" for kind, count in correction.counts.items())
                print_message(f"{label}: {counts}, {correction.size_bytes / 1e6:.2f} MB{'' if is_last else ' so far'}")
                self._shown_at_s = self.progressed_at_s

        self._shown_at_s, correction = (
            time.monotonic(),
            FileCorrection(self._destination, path, state.version, file, show_progress),
        )
        state.observation_ids = reconcile_file(correction)
        check_unchanged(path, state.version)
        state.restore_count = state.restore_count + 1 if correction.counts else 0
        if correction.counts:
            show_progress(correction, is_last=True)
