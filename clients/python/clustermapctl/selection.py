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


def run_command(invocation: Invocation) -> Any:
    try:
        invocation.options.id = list_selected_ids(invocation)
    except _EmptyLocationError:
        # An earlier run with this --request-id may have removed the daemons. The service compares the bodies.
        result = writes.find_earlier_result(invocation)
        commands = writes.read_recorded_commands(invocation.client, result) if result else []
        if {command["type"] for command in commands} != {invocation.operation.command_type}:
            raise
        invocation.options.id = [command["id"] for command in commands]
    return writes.run_daemon_command(invocation)


def list_location_daemons(invocation: Invocation, host: str | None, rack: str | None) -> list[Any]:
    """A stale member could list a host's former daemons."""
    parameters = {"host": host, "rack": rack, "consistency": "linearizable"}
    daemons: list[Any] = invocation.client.read_list("/v1/daemons", parameters)["items"]
    if not daemons:
        raise _EmptyLocationError(f"host {host!r} has no daemon" if host else f"rack {rack!r} has no daemon")
    return daemons
