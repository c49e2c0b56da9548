"""Detects a fence that may miss a writer: a name in it is mistyped, or an instance has no host."""

import concurrent.futures
import time
from typing import Any

from clustermap import Client, NotFoundError, RequestError
from clustermapctl import output
from clustermapctl.operation import EXIT_UNKNOWN_TARGET, Invocation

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


def check_coverage(invocation: Invocation, commands: list[Any], epoch: int) -> dict[str, Any]:
    """Returns the coverage of each host and site that `commands` fence in `epoch`. Reports each that is not covered."""
    kinds = {"host.fence": "host", "site.fence": "site"}
    scopes = [f"{kind}:{command[kind]}" for command in commands if (kind := kinds.get(command["type"]))]
    coverage: dict[str, Any] = {}
    for scope in dict.fromkeys(scopes):
        try:
            coverage[scope] = invocation.client.get_fence_coverage(scope, min_epoch=epoch)
        except RequestError as error:
            coverage[scope] = {"covered": False, "error": error.response["error"]}
        if not coverage[scope]["covered"]:
            output.print_diagnostic(f"the fence of {scope} is committed, but {_describe_gaps(coverage[scope])}")
            invocation.exit_code = EXIT_UNKNOWN_TARGET
    return coverage


def _format_sample(names: list[str], count: int) -> str:
    return ", ".join(names) + (f" and {count - len(names)} more" if count > len(names) else "")


def _describe_gaps(coverage: Any) -> str:
    if "error" in coverage:
        return f"its coverage is unknown: {coverage['error']['message']}"
    gaps = [] if coverage["scope_known"] else ["nothing in the map has that name"]
    if instances := coverage["unfenced_instances"]:
        names = ["{instance_id!r} of client {client!r} on {host}".format_map(instance) for instance in instances]
        sample = _format_sample(names, coverage["unfenced_count"])
        gaps.append(f"it misses instances that were not assigned there before it: {sample}")
    if coverage["unlocated_count"]:
        clients = _format_sample(coverage["unlocated_clients"], coverage["unlocated_count"])
        gaps.append(f"these clients may write from there, because the map lacks their host or its site: {clients}")
    remedy = "; locate or fence each with `clustermapctl client assign`, and repeat the fence with a new request id"
    return "; and ".join(gaps) + (remedy if coverage["scope_known"] else "")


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
