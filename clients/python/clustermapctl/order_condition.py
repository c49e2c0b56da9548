"""The leader's check of `undo` and `import`, for a module that has no conditions for them."""

import urllib.parse
from typing import Any

from clustermap import Client, RefusedError, UnknownOutcomeError
from clustermap.transport import generate_request_id

_PARAMETER_NAME = "if_no_conflict_after"


class OrderConflictError(Exception):
    """The command is not applied, and the caller must repeat its checks."""


def _try_submit_command(client: Client, path: str, command: Any, request_id: str) -> Any:
    """Returns None if the answering member runs release 0.4 or earlier."""
    try:
        return client.send_write("POST", path, command, request_id)
    except (RefusedError, UnknownOutcomeError) as error:
        if _PARAMETER_NAME not in error.response["error"]["message"]:
            raise
        if error.code == "version_mismatch":
            # The audit trail omits some log indexes, so this adds a later one for the next `checked_index`.
            client.cancel_command(generate_request_id())
            raise OrderConflictError from error
    return None


def _list_upgraded_members(client: Client) -> list[str]:
    upgrade = client.read_json("/v1/upgrade")
    return [
        member["address"]
        for member in upgrade["members"]
        if member["reachable"]
        and member["state"] in ("leader", "follower")
        and member["offered_module"] not in (None, upgrade["active_module"])
    ]


def submit_unless_conflict(client: Client, command: Any, request_id: str, checked_index: int, **parameters: int) -> Any:
    """The caller's checks have covered the commands up to `checked_index`."""
    path = f"/v1/commands?{urllib.parse.urlencode({_PARAMETER_NAME: checked_index} | parameters)}"
    result = _try_submit_command(client, path, command, request_id)
    if result is None and (addresses := _list_upgraded_members(client)):
        with client.copy_for_members(addresses) as upgraded_client:
            result = _try_submit_command(upgraded_client, path, command, request_id)
    # Without a result, no running voter can check the condition.
    return result or client.submit_command(command, request_id)
