"""The node and its ledger, which all files share."""

from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from datetime import datetime
from typing import Any

from ..client import Client
from ..errors import StorageFullError
from .entries import Entry
from .errors import IngestError, PostponedError
from .ground import Ground
from .kinds import DEFAULT_KINDS, PROPERTIES_KIND, describe_missing_kind
from .ledger import Ledger
from .supervisor import Supervisor


class NodeFullError(PostponedError):
    def __init__(self, max_backlog_bytes: int) -> None:
        super().__init__("the node has no space for it until more of its observations are saved")
        self.max_backlog_bytes = max_backlog_bytes
        """Another attempt can succeed once the node's backlog has fallen to this."""


@dataclass(frozen=True)
class Product:
    """A tile, a piece or a withdrawal, ready to be put."""

    kind: str
    payload: bytes
    media_type: str
    captured_at: datetime
    ground: Ground
    importance: float = 1


@dataclass
class Destination:
    client: Client
    node_name: str
    ledger: Ledger
    supervisor: Supervisor
    max_payload_bytes: int
    """Falls when the node refuses a payload."""
    warn: Callable[[str], None]
    checked_kinds: set[str] = field(default_factory=lambda: {PROPERTIES_KIND})

    def check_kind(self, kind: str) -> None:
        """A misspelled kind would keep a hazard out of every answer, so only the default kinds may be missing."""
        if kind not in self.checked_kinds and kind not in (names := [it.name for it in self.client.get_fleet().kinds]):
            if kind not in DEFAULT_KINDS:
                raise IngestError(f"kind {kind!r} is none of the fleet's: {', '.join(names)}")
            self.warn(describe_missing_kind(kind))
        self.checked_kinds.add(kind)

    def put_product(self, product: Product, properties: dict[str, Any], entry: Entry) -> str:
        """Record it as `entry`, which lacks only its id, and return that."""
        self.check_kind(product.kind)
        try:
            response = self.client.put_observation(
                product.payload,
                kind=product.kind,
                captured_at=product.captured_at,
                media_type=product.media_type,
                importance=product.importance,
                properties=properties,
                supersedes=entry.supersedes,
                **asdict(product.ground),
            )
        except StorageFullError as error:
            raise NodeFullError(self.client.get_status().backlog.bytes - 1) from error
        self.ledger.follow_listing(entry._replace(id=response.id))
        return response.id
