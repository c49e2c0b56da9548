"""The selection of daemons by ids, host or rack."""

from typing import Any

from clustermapctl import values, writes
from clustermapctl.arguments import DAEMON_IDS
from clustermapctl.operation import Argument, Invocation, UsageError

_ID_SETTINGS: dict[str, Any] = DAEMON_IDS.settings | {"nargs": "*", "default": []}
ARGUMENTS = [
    Argument("id", DAEMON_IDS.description, **_ID_SETTINGS),
    Argument("--host", "instead of ids, every daemon of this host", is_field=False),
    Argument("--rack", "instead of ids, every daemon of this rack", is_field=False),
]


class _EmptyLocationError(UsageError):
    """The selected host or rack has no daemon."""


def list_selected_ids(invocation: Invocation) -> list[int]:
    options = invocation.options
    if sum(map(bool, (options.id, options.host, options.rack))) != 1:
        raise UsageError("expected either daemon ids, --host or --rack")
    if options.id:
        return list(dict.fromkeys(options.id))
    ids = [daemon["id"] for daemon in list_location_daemons(invocation, options.host, options.rack)]
    if len(ids) > values.MAX_BATCH_SIZE:
        raise UsageError(f"the selection has {len(ids)} daemons, and one request takes {values.MAX_BATCH_SIZE}")
    return ids


def run_tombstone_command(invocation: Invocation) -> Any:
    """A removed daemon is in no host, so --host and --rack select tombstones by the location of their latest disk."""
    options = invocation.options
    if not options.id and bool(options.host) != bool(options.rack):
        field, name = ("host", options.host) if options.host else ("rack", options.rack)
        items = invocation.client.read_list("/v1/tombstones", {"consistency": "linearizable"})["items"]
        options.id = [item["id"] for item in items if item["disks"][-1][field] == name] or _list_earlier_ids(invocation)
        if not options.id:
            raise UsageError(f"{field} {name!r} has no tombstone")
        options.host = options.rack = None
    return run_command(invocation)


def _list_earlier_ids(invocation: Invocation) -> list[int]:
    """An earlier run with this --request-id may have deleted the selected records. The service compares the bodies."""
    result = writes.find_earlier_result(invocation)
    commands = writes.read_recorded_commands(invocation.client, result) if result else []
    has_same_type = {command["type"] for command in commands} == {invocation.operation.command_type}
    return [command["id"] for command in commands] if has_same_type else []


def run_command(invocation: Invocation) -> Any:
    try:
        invocation.options.id = list_selected_ids(invocation)
    except _EmptyLocationError:
        if not (earlier_ids := _list_earlier_ids(invocation)):
            raise
        invocation.options.id = earlier_ids
    return writes.run_daemon_command(invocation)


def list_location_daemons(invocation: Invocation, host: str | None, rack: str | None) -> list[Any]:
    """A stale member could list a host's former daemons."""
    parameters = {"host": host, "rack": rack, "consistency": "linearizable"}
    daemons: list[Any] = invocation.client.read_list("/v1/daemons", parameters)["items"]
    if not daemons:
        raise _EmptyLocationError(f"host {host!r} has no daemon" if host else f"rack {rack!r} has no daemon")
    return daemons
