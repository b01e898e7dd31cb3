"""Facts that several checks derive from a record."""

import math
from collections import defaultdict
from dataclasses import replace

from .record import ARCHIVE_OUTAGE, DISK_FAULTS, INDEX_LOSS, NO_RESPONSE, STOP_FAULTS, Exchange, Fault, Record
from .scenario import SPEED

RESTART_TIMEOUT_S = 10 * SPEED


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

    def list_retractions(self, answer: Exchange) -> list[set[str]]:
        """Returns the retracted ids of the answer's manifest, and of each later one that the node may have in part."""
        number = answer.response.get("manifest_number", 0)
        numbers = [manifest.response["number"] for manifest in self.manifests if manifest.end_s < answer.end_s]
        # `fleet publish` may raise the number, and changes no retraction.
        first_number = max((recorded for recorded in numbers if recorded <= number), default=0)
        later_ids = [self.retracted_ids[recorded] for recorded in numbers if recorded > first_number]
        return [self.retracted_ids.get(first_number, set()), *later_ids]

    def extend_to_restart(self, fault: Fault) -> Fault:
        """A stopped node counts as running from its first response, and at the latest after RESTART_TIMEOUT_S."""
        response_times_s = (
            exchange.end_s
            for exchange in self.record.exchanges
            if exchange.node == fault.node and exchange.start_s > fault.end_s and exchange.status != NO_RESPONSE
        )
        timeout_s = fault.end_s + RESTART_TIMEOUT_S
        return replace(fault, end_s=min(min(response_times_s, default=timeout_s), timeout_s))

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

    def is_upgraded(self, exchange: Exchange) -> bool:
        """Returns whether the audited release certainly answered, and not the previous one."""
        upgrade_s = self.record.upgrades_s.get(exchange.node, -math.inf)
        return upgrade_s is not None and upgrade_s + SPEED < exchange.start_s

    def list_losses(self, node: str, subject: str, held_s: float, end_s: float) -> list[Fault]:
        """Returns the faults up to `end_s` that could destroy the copy of `subject` that `node` held at `held_s`."""
        disk_faults = self.list_faults(node, held_s, end_s, DISK_FAULTS)
        return [fault for fault in disk_faults if fault.value is None or fault.start_s - fault.value <= held_s] + [
            fault for fault in self.list_faults(node, 0, end_s, ("corrupt",)) if fault.corrupted_id == subject
        ]

    def list_record_losses(self, node: str, subject: str, held_s: float, end_s: float) -> list[Fault]:
        """As `list_losses`, for what only the index holds: an intent, a header or the knowledge of a payload."""
        return self.list_losses(node, subject, held_s, end_s) + self.list_faults(node, held_s, end_s, (INDEX_LOSS,))
