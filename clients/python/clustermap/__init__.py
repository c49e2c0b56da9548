"""Python client of clustermap. The names here need only the standard library; see also `clustermap.subscriber`."""

from clustermap.client import Client
from clustermap.errors import (
    BarrierTimeoutError,
    ConfigError,
    NotFoundError,
    RefusedError,
    RejectedError,
    RequestError,
    UnavailableError,
    UnknownOutcomeError,
)

__version__ = "0.7.0"
__all__ = [
    "BarrierTimeoutError",
    "Client",
    "ConfigError",
    "NotFoundError",
    "RefusedError",
    "RejectedError",
    "RequestError",
    "UnavailableError",
    "UnknownOutcomeError",
]
