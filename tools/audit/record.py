"""The record of a run: the schedule, the faults and every HTTP exchange. Times are scenario seconds."""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

DISK_FAULTS = ("wipe", "rollback")
STOP_FAULTS = (*DISK_FAULTS, "kill", "pause")
LINK_FAULTS = ("link_down", "link_slow")
ARCHIVE_OUTAGE = "archive_outage"
INDEX_LOSS = "index_loss"
"""It lasts until the index is rebuilt."""
AUDIT_FAULTS = (ARCHIVE_OUTAGE, INDEX_LOSS)
"""The audit applies these itself, and the launcher all others."""
NO_RESPONSE = 0
SHORT_TIMEOUT_REAL_S = 60
"""The short audit runs beside other tests, so it waits this long for any response or restart."""


@dataclass(frozen=True)
class Contact:
    start_s: float
    end_s: float
    node_a: str
    node_b: str
    rate_bps: int


@dataclass(frozen=True)
class Fault:
    start_s: float
    end_s: float
    kind: str
    node: str
    value: float | None = None
    corrupted_id: str = ""


@dataclass(frozen=True)
class Exchange:
    node: str
    operation: str
    subject: str
    """An observation id, an intent name, or empty."""
    start_s: float
    end_s: float
    status: int
    request: Json
    response: Json
    """The JSON body, with `features` reduced to `headers` or `ids`, and `pending` likewise. For a payload, its hash."""


@dataclass
class Record:
    has_backbone: bool
    contacts: list[Contact]
    faults: list[Fault]
    exchanges: list[Exchange] = field(default_factory=list)
    upgrades_s: dict[str, float | None] = field(default_factory=dict)
    """When each node was killed for its upgrade; None if it kept the previous release. Empty without an upgrade."""
    variants: list[str] = field(default_factory=list)
    """The options of the run that have checks of their own."""
    is_short: bool = False

    def select_exchanges(self, *operations: str) -> list[Exchange]:
        """Returns the exchanges of `operations` in order of completion."""
        return sorted((item for item in self.exchanges if item.operation in operations), key=lambda item: item.end_s)

    def save_json(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))


def load_record(path: Path) -> Record:
    data = json.loads(path.read_text())
    return Record(
        data["has_backbone"],
        [Contact(**row) for row in data["contacts"]],
        [Fault(**row) for row in data["faults"]],
        [Exchange(**row) for row in data["exchanges"]],
        data["upgrades_s"],
        data["variants"],
        data["is_short"],
    )
