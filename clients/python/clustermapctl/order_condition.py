"""The leader's check of `undo` and `import`, for a module that has no conditions for them."""

import urllib.parse
from typing import Any

from clustermap import Client, RefusedError, UnknownOutcomeError
from clustermap.transport import generate_request_id

_PARAMETER_NAME = "if_no_conflict_after"


class OrderConflictError(Exception):
    """The command is not applied, and the caller must repeat its checks."""


def submit_unless_conflict(client: Client, command: Any, request_id: str, checked_index: int, **parameters: int) -> Any:
    """The caller's checks have covered the commands up to `checked_index`."""
    query = urllib.parse.urlencode({_PARAMETER_NAME: checked_index} | parameters)
    try:
        return client.send_write("POST", f"/v1/commands?{query}", command, request_id)
    except (RefusedError, UnknownOutcomeError) as error:
        if _PARAMETER_NAME not in error.response["error"]["message"]:
            raise
        if error.code == "version_mismatch":
            # The audit trail omits some log indexes, so this adds a later one for the next `checked_index`.
            client.cancel_command(generate_request_id())
            raise OrderConflictError from error
    # The member runs release 0.4 or earlier.
    return client.submit_command(command, request_id)
