"""The selection of daemons by ids, host, rack or site."""

from typing import Any

from clustermap import RefusedError, RejectedError, UnavailableError, UnknownOutcomeError
from clustermapctl import output, values, writes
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


def _find_selected_location(invocation: Invocation) -> tuple[str, str] | None:
    """Returns None if the daemons are selected by their ids."""
    locations = list_locations(invocation)
    if bool(invocation.options.id) + len(locations) != 1:
        raise UsageError("expected either daemon ids, --host, --rack or --site")
    return locations[0] if locations else None


def _list_all_selected_ids(invocation: Invocation) -> list[int]:
    if not (location := _find_selected_location(invocation)):
        return list(dict.fromkeys(invocation.options.id))
    return [daemon["id"] for daemon in _list_location_daemons(invocation, *location)]


def list_selected_ids(invocation: Invocation) -> list[int]:
    """For an operation that needs them in one request."""
    if len(ids := _list_all_selected_ids(invocation)) > values.MAX_BATCH_SIZE:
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
        ids = _list_all_selected_ids(invocation)
    except _EmptyLocationError:
        if not (ids := _list_earlier_ids(invocation)):
            raise
    return _submit_in_batches(invocation, [writes.build_command(invocation, id=daemon_id) for daemon_id in ids])


def confirm_stopped_daemons(invocation: Invocation) -> Any:
    commands = [
        writes.build_command(invocation, id=daemon_id, up_from_epoch=epoch)
        for daemon_id, epoch in _read_boot_epochs(invocation).items()
    ]
    return _submit_in_batches(invocation, commands)


def _submit_in_batches(invocation: Invocation, commands: list[Any]) -> Any:
    """A site may need several batches, which the guards judge one after the other. Returns the result of the last."""
    options, size = invocation.options, values.MAX_BATCH_SIZE
    batches = [writes.combine_commands(commands[index:index + size]) for index in range(0, len(commands), size)]
    if len(batches) == 1:
        return writes.submit_and_wait(invocation, batches[0])
    if options.request_id:
        raise UsageError(f"--request-id names one request, and {len(commands)} daemons need {len(batches)}")
    if options.dry_run:
        output.print_diagnostic(f"warning: each of {len(batches)} batches is previewed alone, and this shows the last")
    else:
        writes.confirm_commands(invocation, commands)
        options.yes = True
    applied_count = 0
    try:
        for batch in batches[:-1]:
            writes.submit_command(invocation, batch)
            applied_count += size
        return writes.submit_and_wait(invocation, batches[-1])
    except (RefusedError, RejectedError, UnavailableError, UnknownOutcomeError):
        if not options.dry_run:
            invocation.is_partly_applied = applied_count > 0
            invocation.recovery_hint = (
                f"at least the first {applied_count} of {len(commands)} daemons are changed; repeat the command"
            )
        raise


def _read_boot_epochs(invocation: Invocation) -> dict[int, int]:
    """Returns the `up_from_epoch` of each selected daemon."""
    options = invocation.options
    location = _find_selected_location(invocation)
    if options.up_from_epoch is not None:
        if len(options.id) != 1:
            raise UsageError("--up-from-epoch needs exactly one daemon id")
        return {options.id[0]: options.up_from_epoch}
    if location:
        return {daemon["id"]: daemon["up_from_epoch"] for daemon in _list_location_daemons(invocation, *location)}
    parameters = {"count_pgs": False, "consistency": "linearizable"}
    return {
        daemon_id: invocation.client.read_json(f"/v1/daemons/{daemon_id}", parameters)["item"]["up_from_epoch"]
        for daemon_id in options.id
    }


def _list_location_daemons(invocation: Invocation, level: str, name: str) -> list[Any]:
    """A stale member could list a host's former daemons."""
    parameters = {level: name, "consistency": "linearizable"}
    daemons: list[Any] = invocation.client.read_list("/v1/daemons", parameters)["items"]
    if not daemons:
        raise _EmptyLocationError(f"{level} {name!r} has no daemon")
    return daemons
