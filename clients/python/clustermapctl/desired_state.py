"""`export`, `diff` and `apply`. A run compares the file with the map, so it needs no checkpoint to be repeated."""

import json
import sys
from collections.abc import Iterator
from typing import Any

from clustermap import Client, RejectedError, RequestError
from clustermap.transport import generate_request_id
from clustermapctl import arguments, output, views, writes
from clustermapctl.command_files import split_requests, sum_deleted_overrides
from clustermapctl.declared import COMMAND_ROUTE
from clustermapctl.import_state import read_records
from clustermapctl.operation import EXIT_DIFFERENT, Argument, Invocation, Operation, UsageError
from clustermapctl.record_commands import correct_agent_racks
from clustermapctl.state_file import EXPORTED_KINDS, STATE_FIELDS, State, format_state, read_state
from clustermapctl.state_plan import Step, has_instance_state, plan_steps, select_desired_state
from clustermapctl.state_revocations import mark_reverted_revocations

# A change of a daemon or a pool can delete overrides, flags and attributes, which the second round writes again.
_MAX_ROUND_COUNT = 3
# What the plan of a kind reads besides it.
_REFERENCED_KINDS = {
    "rack": ("daemon", "relay", "agent"), "pool": ("override",), "override": ("daemon",), "agent": ("daemon",)
}


def _omit_deleted_pools(items: State) -> None:
    """Until the controller has deleted the records of a deleted pool, they name it `#ID`."""
    for item in items.get("client", {}).values():
        item["pools"] = {name: access for name, access in item["pools"].items() if not name.startswith("#")}
    for name in [name for name, item in items.get("override", {}).items() if item["pool"].startswith("#")]:
        del items["override"][name]


def _read_map(client: Client, kinds: set[str]) -> State:
    kinds = kinds.union(*(_REFERENCED_KINDS.get(kind, ()) for kind in kinds))
    items = {kind: read_records(client, kind) for kind in STATE_FIELDS if kind in kinds}
    _omit_deleted_pools(items)
    correct_agent_racks(items.get("agent", {}).values(), items.get("daemon", {}).values())
    return items


def export_state(invocation: Invocation) -> None:
    kinds = set(invocation.options.kind or EXPORTED_KINDS)
    state = select_desired_state(_read_map(invocation.client, kinds))
    sys.stdout.write(format_state({kind: state[kind] for kind in kinds}, []))


def _plan_steps(invocation: Invocation, state: State) -> list[Step]:
    options, items = invocation.options, _read_map(invocation.client, set(state))
    kept_names = [
        name
        for name, item in items.get("client", {}).items()
        if options.prune and name not in state["client"] and has_instance_state(item) and not item.get("owner")
    ]
    if kept_names:
        output.print_diagnostic(
            f"warning: --prune keeps {output.format_names(kept_names)} because of an assignment or an attachment; "
            "use `client revoke`"
        )
    steps = plan_steps(state, items, options.prune)
    return mark_reverted_revocations(invocation.client, steps, items, options.yes)


def _describe_steps(steps: list[Step]) -> dict[str, Any]:
    return {
        "changes": [{"record": step.record_name, "command": step.command} for step in steps],
        "warnings": [step.warning for step in steps if step.warning],
    }


def diff_state(invocation: Invocation) -> Any:
    steps = _plan_steps(invocation, read_state(invocation.options.file))
    invocation.exit_code = EXIT_DIFFERENT if steps else 0
    return _describe_steps(steps)


def _confirm_steps(invocation: Invocation, steps: list[Step]) -> None:
    if not invocation.options.force and (names := [step.record_name for step in steps if step.deletes_pool]):
        raise UsageError(f"--prune would delete {output.format_names(names)} with all objects, which needs --force")
    for step in steps:
        if step.warning:
            output.print_diagnostic(f"warning: {step.warning}")
    descriptions = [step.warning for step in steps if step.needs_confirmation]
    descriptions = [output.format_names(descriptions)] if descriptions else []
    if names := list(dict.fromkeys(step.record_name for step in steps if step.is_pruning)):
        descriptions.append(f"--prune deletes {output.format_names(names)}")
    if descriptions:
        writes.confirm_action(invocation, "; ".join(descriptions))
    writes.confirm_commands(invocation, [step.command for step in steps])


def _force_unused_pool_ids(client: Client, commands: list[Any]) -> list[Any]:
    """Forces each creation of a pool whose id no pool has had, if a dry run without the ids passes every guard."""

    def has_id(command: Any) -> bool:
        return command["type"] == "pool.create" and "id" in command

    def remove_id(command: Any) -> Any:
        return {name: value for name, value in command.items() if name != "id"} if has_id(command) else command

    if not any(map(has_id, commands)):
        return commands
    batch: Any = {"type": "batch", "commands": list(map(remove_id, commands))}
    client.preview_command(batch)
    probe: Any = {"type": "pool.create", "name": generate_request_id(), "pg_count": 1, "size": 1, "force": True}
    changes: Any = client.preview_command(probe)["changes"]
    next_id = next(change["item"]["id"] for change in changes if change["kind"] == "pool")
    return [item | {"force": True} if has_id(item) and item["id"] >= next_id else item for item in commands]


def _submit_batch(invocation: Invocation, batch: list[Step]) -> Any:
    commands, is_forced = [step.command for step in batch], invocation.options.force
    try:
        commands = commands if is_forced else _force_unused_pool_ids(invocation.client, commands)
        command: Any = {"type": "batch", "commands": commands, "force": is_forced}
        return invocation.client.submit_command(command)
    except RequestError as error:
        if error.command_index is None:
            raise
        message = f"{batch[error.command_index].record_name}: {error.message}"
        if error.field and error.field.endswith("if_not_removed_after"):
            message = f"{batch[error.command_index].record_name} may have been revoked earlier; --yes adds it anyway"
        raise type(error)(error.response | {"error": error.response["error"] | {"message": message}}) from error


def _submit_steps(invocation: Invocation, steps: list[Step]) -> Iterator[Any]:
    """Yields the result of each batch. One that exceeds the work of a request is divided."""
    pending_batches = split_requests(steps, lambda step: step.command)
    while pending_batches:
        batch = pending_batches.pop(0)
        try:
            yield _submit_batch(invocation, batch)
        except RejectedError as error:
            if error.code != "limit_exceeded" or len(batch) == 1 or error.command_index == 0:
                raise
            # Less than all that precede the failed command, which leaves work for the checks after them.
            count = max(1, (error.command_index or len(batch)) * 2 // 3)
            pending_batches[:0] = [batch[index:index + count] for index in range(0, len(batch), count)]


def apply_state(invocation: Invocation) -> Any:
    state = read_state(invocation.options.file)
    invocation.recovery_hint = hint = "the file may be partly applied; `diff` shows the rest, and a rerun applies it"
    applied_steps: list[Step] = []
    results: list[Any] = []

    def describe_outcome(status: str) -> Any:
        outcome = {"status": status, "epoch": results[-1]["epoch"] if results else None}
        return outcome | _describe_steps(applied_steps) | sum_deleted_overrides(results)

    for _ in range(_MAX_ROUND_COUNT):
        if not (steps := _plan_steps(invocation, state)):
            return describe_outcome("applied")
        _confirm_steps(invocation, steps)
        for result in _submit_steps(invocation, steps):
            results.append(result)
            invocation.is_partly_applied = True
            deletions = views.render_deleted_overrides(sum_deleted_overrides(results))
            invocation.recovery_hint = "; ".join([*deletions, hint])
        applied_steps += steps
    names = list(dict.fromkeys(step.record_name for step in steps))
    output.print_diagnostic(
        f"{output.format_names(names)} differed again after they were written: another program changes them, or the "
        "service spells a value differently, which `export` shows"
    )
    invocation.exit_code = EXIT_DIFFERENT
    return describe_outcome("incomplete")


def _render_diff(document: Any) -> list[str]:
    commands = [dict(change["command"]) for change in document["changes"]]
    lines = [" ".join([item.pop("type"), *(f"{key}={json.dumps(item[key])}" for key in item)]) for item in commands]
    return lines + [f"warning: {text}" for text in document["warnings"]] or ["no changes"]


def _render_application(document: Any) -> list[str]:
    if not document["changes"]:
        return ["no changes"]
    counts = {"command_count": len(document["changes"]), "resumed_count": 0}
    return views.render_import(document | counts | {"status": "applied"})


_FILE_ARGUMENTS = [
    Argument("file", "as `export` prints it; - for standard input", is_field=False, metavar="FILE"),
    arguments.make_switch("--prune", "also delete the records that a section of the file lacks"),
]
_KIND = Argument("--kind", "only this section; repeatable", is_field=False, action="append", choices=EXPORTED_KINDS)

OPERATIONS = [
    Operation("export", "Print the desired state as JSON", "GET /v1/pools", [_KIND], export_state, lambda _: []),
    Operation(
        "diff", "Show the commands that `apply` would send; exit with 0 only if there are none", "GET /v1/pools",
        _FILE_ARGUMENTS, diff_state, _render_diff,
    ),
    Operation(
        "apply", "Make the map agree with a file of `export`", COMMAND_ROUTE,
        [*_FILE_ARGUMENTS, arguments.FORCE], apply_state, _render_application,
    ),
]
