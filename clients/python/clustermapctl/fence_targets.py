"""Detects a fence whose client or instance id is mistyped, and which therefore stops no writer."""

import concurrent.futures
import time
from typing import Any

from clustermap import Client, NotFoundError, RequestError
from clustermapctl.operation import Invocation

_MEMBER_TIMEOUT_S = 2
# A relay reports an instance to the members shortly after it has admitted it.
_REPORT_DELAY_S = 0.5


def list_unknown_targets(invocation: Invocation, commands: list[Any]) -> list[str]:
    """Describes each instance that `commands` fence and that is not known to have connected."""
    targets = {
        (command["client"], str(command["instance_id"]))
        for command in commands
        if command["type"] == "blocklist.add" and "client" in command
    }
    if targets := _select_unseen_targets(invocation.client, targets):
        time.sleep(_REPORT_DELAY_S)
        targets = _ask_every_member(invocation, targets)
    return [_describe_target(invocation.client, *target) for target in sorted(targets)]


def _select_unseen_targets(client: Client, targets: set[tuple[str, str]]) -> set[tuple[str, str]]:
    try:
        return {target for target in targets if not client.has_seen_instance(*target)}
    except RequestError:
        return targets


def _ask_every_member(invocation: Invocation, targets: set[tuple[str, str]]) -> set[tuple[str, str]]:
    """A member has missed the instances that connected while it was down."""
    try:
        addresses = [member["address"] for member in invocation.client.list_members()["items"]]
    except RequestError:
        return targets

    def ask_member(address: str) -> set[tuple[str, str]]:
        with invocation.create_client([address]) as client:
            client.timeout_s = _MEMBER_TIMEOUT_S
            return _select_unseen_targets(client, targets)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        return targets.intersection(*executor.map(ask_member, addresses))


def _describe_target(client: Client, client_name: str, instance_id: str) -> str:
    try:
        client.get_client(client_name)
    except RequestError as error:
        if isinstance(error, NotFoundError):
            return f"the service has no record of client {client_name!r}"
    return f"no reachable member has seen instance {instance_id!r} of client {client_name!r}"
