"""Typed client of the Cairn HTTP API. The response types are in `cairn_client.models`."""

from .client import Client
from .errors import ApiError, CairnError, NotFoundError, PayloadMismatchError, StorageFullError, TransportError

__all__ = [
    "ApiError",
    "CairnError",
    "Client",
    "NotFoundError",
    "PayloadMismatchError",
    "StorageFullError",
    "TransportError",
]
