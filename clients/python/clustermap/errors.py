"""Exceptions of the REST client."""

from typing import Any


class ConfigError(ValueError):
    """The configuration file, the CA certificate or the token cannot be loaded."""


class RequestError(Exception):
    """A failed request. `response` is the answer in the REST API's format.

    `is_final` says of a write that no attempt with `request_id` is or will be applied, whichever process made it.
    """

    def __init__(self, response: dict[str, Any]) -> None:
        super().__init__(response)
        self.response = response
        self.request_id: str | None = response.get("request_id")
        self.is_final: bool = response.get("final", response.get("status") == "rejected")
        self.code: str = response["error"]["code"]
        self.message: str = response["error"]["message"]
        self.field: str | None = response["error"].get("field")
        self.command_index: int | None = response["error"].get("command_index")

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class RefusedError(RequestError):
    """The request is invalid or not permitted. No attempt of this call is in the log; see also `is_final`."""


class RejectedError(RequestError):
    """The command is committed with this error as its result, or would be (dry run). The map is unchanged."""


class UnavailableError(RequestError):
    """No member could serve the request. No attempt is in the log."""


class UnknownOutcomeError(RequestError):
    """The command may be committed, now or later. Resubmit it with `request_id`, or cancel it."""


class NotFoundError(RequestError):
    """The record, epoch, fault or result to read does not exist, or is no longer retained."""


class BarrierTimeoutError(RequestError):
    """The epoch is not known to be enforced.

    With the code `barrier_timeout`, `response` has `pending_daemons` and `pending_pgs`.
    """
