"""Waits until the cluster can tolerate the loss of a member again."""

import time
from typing import Any

from clustermap import RequestError, UnavailableError
from clustermap.responses import MemberStatus, Status
from clustermapctl.operation import Invocation
from clustermapctl.output import print_diagnostic

_POLL_INTERVAL_S = 0.25
_REQUEST_TIMEOUT_S = 3
_VOTING_STATES = {"leader", "follower"}


def wait_for_members(invocation: Invocation) -> Any:
    """Asks each member of the current configuration at its own address, also one that client.toml lacks."""
    timeout_s = invocation.options.wait_timeout
    deadline = time.monotonic() + timeout_s
    invocation.options.timeout = min(timeout_s, _REQUEST_TIMEOUT_S)
    previous_causes = None
    while True:
        try:
            status = invocation.client.get_status()
            causes = [
                f"member {member['id']}: {cause}"
                for member in status["members"]
                if (cause := _find_unready_cause(invocation, member))
            ]
            member_ids = _list_member_ids(status)
            # The membership may have changed during the checks.
            if not causes and not status["stale"] and member_ids == _list_member_ids(invocation.client.get_status()):
                return {"epoch": status["epoch"], "member_ids": member_ids}
        except UnavailableError as error:
            causes = [error.message]
        description = "; ".join(causes) or "the member list is stale"
        if time.monotonic() >= deadline:
            message = f"after {timeout_s:g} s: {description}"
            raise UnavailableError({"error": {"code": "members_not_ready", "message": message, "retryable": True}})
        if causes != previous_causes:
            print_diagnostic(f"waiting: {description}")
        previous_causes = causes
        time.sleep(_POLL_INTERVAL_S)


def _list_member_ids(status: Status) -> list[int]:
    return [member["id"] for member in status["members"]]


def _find_unready_cause(invocation: Invocation, member: MemberStatus) -> str | None:
    try:
        with invocation.create_client([member["address"]]) as client:
            status = client.get_status()
    except RequestError as error:
        return error.message
    if status["member_id"] != member["id"]:
        return f"member {status['member_id']} answers at {member['address']}"
    state = next((entry["state"] for entry in status["members"] if entry["id"] == member["id"]), "recovering")
    if state not in _VOTING_STATES:
        return f"not voting ({state})"
    if not status["quorum"]:
        return "no quorum"
    return "stale" if status["stale"] else None
