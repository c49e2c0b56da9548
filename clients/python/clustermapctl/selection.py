"""The selection of daemons by ids, host, rack or site."""

from typing import Any

from clustermapctl import values, writes
from clustermapctl.arguments import DAEMON_IDS
from clustermapctl.operation import Argument, Invocation, UsageError

LOCATION_LEVELS = ("host", "rack", "site")
_ID_SETTINGS: dict[str, Any] = DAEMON_IDS.settings | {"nargs": "*", "default": []}
ARGUMENTS = [
    Argument("id", DAEMON_IDS.description, **_ID_SETTINGS),
    *(
        Argument(f"--{level}", f"instead of ids, every daemon of this {level}", is_field=False)
        for level in LOCATION_LEVELS
    ),
]


class _EmptyLocationError(UsageError):
    """The selected host, rack or site has no daemon."""


def list_locations(invocation: Invocation) -> list[tuple[str, str]]:
    """Returns the level and the name of each of the options --host, --rack and --site that is given."""
    return [(level, name) for level in LOCATION_LEVELS if (name := getattr(invocation.options, level))]


def list_selected_ids(invocation: Invocation) -> list[int]:
    options = invocation.options
    locations = list_locations(invocation)
    if bool(options.id) + len(locations) != 1:
        raise UsageError("expected either daemon ids, --host, --rack or --site")
    if options.id:
        return list(dict.fromkeys(options.id))
    ids = [daemon["id"] for daemon in _list_location_daemons(invocation, *locations[0])]
    if len(ids) > values.MAX_BATCH_SIZE:
        raise UsageError(f"the selection has {len(ids)} daemons, and one request takes {values.MAX_BATCH_SIZE}")
    return ids


def run_tombstone_command(invocation: Invocation) -> Any:
    """A removed daemon is in no host, so a location selects tombstones by their latest disk."""
    options = invocation.options
    if not options.id and len(locations := list_locations(invocation)) == 1:
        field, name = locations[0]
        items = invocation.client.read_list("/v1/tombstones", {"consistency": "linearizable"})["items"]
        ids = [item["id"] for item in items if item["disks"][-1].get(field) == name]
        options.id = ids or _list_earlier_ids(invocation)
        if not options.id:
            raise UsageError(f"{field} {name!r} has no tombstone")
        setattr(options, field, None)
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


def _list_location_daemons(invocation: Invocation, level: str, name: str) -> list[Any]:
    """A stale member could list a host's former daemons."""
    parameters = {level: name, "consistency": "linearizable"}
    daemons: list[Any] = invocation.client.read_list("/v1/daemons", parameters)["items"]
    if not daemons:
        raise _EmptyLocationError(f"{level} {name!r} has no daemon")
    return daemons
