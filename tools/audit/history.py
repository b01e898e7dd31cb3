"""Facts that several checks derive from a record."""

import math
import re
from collections import defaultdict
from dataclasses import replace
from functools import cached_property

from .record import (
    ARCHIVE_OUTAGE,
    DISK_FAULTS,
    INDEX_LOSS,
    NO_RESPONSE,
    SHORT_TIMEOUT_REAL_S,
    STOP_FAULTS,
    Exchange,
    Fault,
    Record,
)
from .scenario import SPEED

RESTART_TIMEOUT_REAL_S = 10
PARTIAL_MANIFEST_WARNING = re.compile(r"only some pages of manifest (\d+)")


def find_latest_manifest_number(status: Exchange) -> int:
    """Returns the number of the latest manifest of which the node has any page."""
    partial_numbers = PARTIAL_MANIFEST_WARNING.findall(" ".join(status.response["warnings"]))
    return max([int(status.response["manifest_number"]), *map(int, partial_numbers)])


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        puts = record.select_exchanges("put")
        self.puts = {put.subject: put for put in reversed(puts)}
        self.accepted_ids = {put.subject for put in puts if put.status in (200, 201)}
        self.manifests = record.select_exchanges("manifest")
        self.retracted_ids = {
            manifest.response["number"]: self.collect_retracted_ids(manifest) for manifest in self.manifests
        }
        self.statuses: dict[str, list[Exchange]] = defaultdict(list)
        for status in record.select_exchanges("status", "final_status"):
            if status.status == 200:
                self.statuses[status.node].append(status)
        self.faults: dict[str, list[Fault]] = defaultdict(list)
        for fault in record.faults:
            self.faults[fault.node].append(self.extend_to_restart(fault) if fault.kind in STOP_FAULTS else fault)
        for outage in (fault for fault in record.faults if fault.kind == ARCHIVE_OUTAGE):
            # A station that has lost its index in an outage restarts to index its packs, once it can read them.
            if self.list_faults(outage.node, outage.start_s, outage.end_s, ("wipe", INDEX_LOSS)):
                self.faults[outage.node].append(Fault(outage.end_s, outage.end_s + 5 * SPEED, "kill", outage.node))
        # The response in which an origin said `saved`, or that it no longer has the observation.
        self.releases = {
            reply.subject: reply
            for reply in record.select_exchanges("state")
            if reply.response.get("state") == "saved"
            or (
                reply.status == 404
                and not self.list_losses(reply.node, reply.subject, self.puts[reply.subject].end_s, reply.end_s)
            )
        }

    def collect_retracted_ids(self, manifest: Exchange) -> set[str]:
        source = manifest.response["source"]
        return {*manifest.response["ids"], *(put.subject for put in self.puts.values() if put.node == source)}

    @cached_property
    def listing_times_s(self) -> dict[str, dict[str, list[float]]]:
        """By node and observation id: when the node listed it as a new arrival.

        A station that is catching up gives only partial listings, of which the first with an id counts.
        """
        times_s: dict[str, dict[str, list[float]]] = defaultdict(dict)
        for page in self.record.select_exchanges("list", "list_partial"):
            if page.status == 200:
                ids = [header["id"] for header in page.response.get("headers", [])]
                if page.response.get("partial"):
                    ids += page.response["ids"] - times_s[page.node].keys()
                for observation_id in ids:
                    times_s[page.node].setdefault(observation_id, []).append(page.end_s)
        return times_s

    def list_retractions(self, answer: Exchange) -> list[set[str]]:
        """Returns the retracted ids of the answer's manifest, and of each later one that the node had in part.

        The node's statuses just before and after the answer must show a page of it, unless a lost disk came between.
        """
        numbers = [manifest.response["number"] for manifest in self.manifests if manifest.end_s < answer.end_s]
        # `fleet publish` may raise the number, and changes no retraction.
        first_number = max((number for number in numbers if number <= answer.response["manifest_number"]), default=0)
        later_numbers = [number for number in numbers if number > first_number]
        statuses = self.statuses[answer.node] if later_numbers else []
        before = [status for status in statuses if status.end_s < answer.start_s][-1:]
        after = [status for status in statuses if status.start_s > answer.end_s][:1]
        if not any(self.list_faults(answer.node, answer.end_s, status.end_s, DISK_FAULTS) for status in after):
            reached_number = max(map(find_latest_manifest_number, before + after), default=0)
            later_numbers = [number for number in later_numbers if number <= reached_number]
        return [self.retracted_ids.get(number, set()) for number in (first_number, *later_numbers)]

    def extend_to_restart(self, fault: Fault) -> Fault:
        """A stopped node counts as running from its first response after the stop, and at the latest after a timeout.

        A busy launcher can kill the node only after the fault's planned end.
        """
        timeout_s = fault.end_s + SPEED * (SHORT_TIMEOUT_REAL_S if self.record.is_short else RESTART_TIMEOUT_REAL_S)
        exchanges = [item for item in self.record.exchanges if item.node == fault.node and item.end_s > fault.start_s]
        failures_s = [item.end_s for item in exchanges if item.status == NO_RESPONSE and item.end_s < timeout_s]
        stopped_s = fault.end_s if fault.kind == "pause" else max(fault.end_s, min(failures_s, default=0))
        responses_s = [item.end_s for item in exchanges if item.start_s > stopped_s and item.status != NO_RESPONSE]
        return replace(fault, end_s=min([*responses_s, timeout_s]))

    def list_faults(self, node: str, start_s: float, end_s: float, kinds: tuple[str, ...]) -> list[Fault]:
        return [
            fault
            for fault in self.faults[node]
            if fault.kind in kinds and fault.start_s <= end_s and fault.end_s >= start_s
        ]

    def was_stopped(self, exchange: Exchange) -> bool:
        """Status 503 for a payload counts as a stop, while the object store is down or the index is rebuilt."""
        is_unavailable = exchange.status == 503 and exchange.operation.startswith("fetch")
        kinds = (*STOP_FAULTS, ARCHIVE_OUTAGE, INDEX_LOSS) if is_unavailable else STOP_FAULTS
        return bool(self.list_faults(exchange.node, exchange.start_s, exchange.end_s, kinds))

    def is_upgraded(self, node: str, time_s: float) -> bool:
        """Returns whether `node` certainly ran the audited release at `time_s`, and not the previous one."""
        upgrade_s = self.record.upgrades_s.get(node, -math.inf)
        return upgrade_s is not None and upgrade_s + SPEED < time_s

    def list_losses(self, node: str, subject: str, held_s: float, end_s: float) -> list[Fault]:
        """Returns the faults up to `end_s` that could destroy the copy of `subject` that `node` held at `held_s`."""
        disk_faults = self.list_faults(node, held_s, end_s, DISK_FAULTS)
        return [fault for fault in disk_faults if fault.value is None or fault.start_s - fault.value <= held_s] + [
            fault for fault in self.list_faults(node, 0, end_s, ("corrupt",)) if fault.corrupted_id == subject
        ]

    def list_record_losses(self, node: str, subject: str, held_s: float, end_s: float) -> list[Fault]:
        """As `list_losses`, for what only the index holds: an intent, a header or the knowledge of a payload."""
        return self.list_losses(node, subject, held_s, end_s) + self.list_faults(node, held_s, end_s, (INDEX_LOSS,))
