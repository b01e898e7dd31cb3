"""Typed client of the Cairn HTTP API. The response types are in `cairn_client.models`."""

from .client import Client
from .errors import ApiError, CairnError, NotFoundError, PayloadMismatchError, StorageFullError, TransportError
from .limits import CheckResult, Shortfall
from .models import Route

__all__ = [
    "ApiError",
    "CairnError",
    "CheckResult",
    "Client",
    "NotFoundError",
    "PayloadMismatchError",
    "Route",
    "Shortfall",
    "StorageFullError",
    "TransportError",
]
