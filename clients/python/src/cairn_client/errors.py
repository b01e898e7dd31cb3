"""Failures of a request."""


class CairnError(Exception):
    """The base class of the errors below. Raised itself when a response is not that of a Cairn node."""


class TransportError(CairnError):
    """No complete response arrived, so the outcome of a write is unknown. Repeating the request is safe."""


class PayloadMismatchError(CairnError):
    """The received bytes do not have the header's `payload_hash`."""


class ApiError(CairnError):
    """The node answered with an error status.

    `field` and `value` name the input that it refused, if any. `retry_after_s` is the header `Retry-After`, or 0.
    """

    def __init__(
        self, status: int, detail: str, field: str | None = None, value: str | None = None, retry_after_s: float = 0
    ) -> None:
        super().__init__(status, detail, field, value)
        self.status, self.detail, self.field, self.value = status, detail, field, value
        self.retry_after_s = retry_after_s

    def __str__(self) -> str:
        return f"{self.detail} (HTTP {self.status})"


class NotFoundError(ApiError):
    """Status 404. For an observation it means that this node does not hold it, not that it does not exist."""


class StorageFullError(ApiError):
    """Status 507: the node is full of unsaved observations and stored nothing. Space returns after later passes."""
