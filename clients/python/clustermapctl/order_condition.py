"""The leader's check that no daemon id, host or rack of an `undo` has been reused since its dry run."""

from typing import Any

from clustermap import Client, RefusedError, UnknownOutcomeError
from clustermap.transport import generate_request_id

_PARAMETER_NAME = "if_no_conflict_after"


class OrderConflictError(Exception):
    """The command is not applied, and the caller must repeat its checks."""


def submit_unless_conflict(client: Client, command: Any, request_id: str, checked_index: int) -> Any:
    """The caller's checks have covered the commands up to `checked_index`."""
    try:
        return client.send_write("POST", f"/v1/commands?{_PARAMETER_NAME}={checked_index}", command, request_id)
    except (RefusedError, UnknownOutcomeError) as error:
        if error.code != "version_mismatch" or _PARAMETER_NAME not in error.response["error"]["message"]:
            raise
        # The audit trail omits some log indexes, so this adds a later one for the next `checked_index`.
        client.cancel_command(generate_request_id())
        raise OrderConflictError from error
