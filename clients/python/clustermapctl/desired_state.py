"""`export`, `diff` and `apply`. A run compares the file with the map, so it needs no checkpoint to be repeated."""

import json
import sys
from typing import Any

from clustermap import Client, RequestError
from clustermapctl import arguments, output, writes
from clustermapctl.declared import COMMAND_ROUTE
from clustermapctl.import_batches import MAX_BATCH_TEXT_LENGTH
from clustermapctl.import_state import read_records
from clustermapctl.operation import EXIT_DIFFERENT, Argument, Invocation, Operation, UsageError
from clustermapctl.state_file import STATE_FIELDS, State, format_state, read_state
from clustermapctl.state_plan import Step, plan_steps, select_desired_state
from clustermapctl.values import MAX_BATCH_SIZE

# A change of a daemon or a pool can delete overrides, flags and attributes, which the second round writes again.
_MAX_ROUND_COUNT = 3


def _read_map(client: Client, kinds: set[str]) -> State:
    """Adds the kinds to which `kinds` refer."""
    kinds = kinds | ({"daemon", "relay", "agent"} if "rack" in kinds else set())
    return {kind: read_records(client, kind) for kind in STATE_FIELDS if kind in kinds}


def export_state(invocation: Invocation) -> None:
    kinds = set(invocation.options.kind or STATE_FIELDS)
    state = select_desired_state(_read_map(invocation.client, kinds))
    sys.stdout.write(format_state({kind: state[kind] for kind in kinds}, []))


def _plan_steps(invocation: Invocation, state: State) -> list[Step]:
    return plan_steps(state, _read_map(invocation.client, set(state)), invocation.options.prune)


def _describe_steps(steps: list[Step]) -> dict[str, Any]:
    return {"changes": [{"record": step.record_name, "command": step.command} for step in steps]}


def diff_state(invocation: Invocation) -> Any:
    steps = _plan_steps(invocation, read_state(invocation.options.file))
    invocation.exit_code = EXIT_DIFFERENT if steps else 0
    return _describe_steps(steps)


def _split_batches(steps: list[Step]) -> list[list[Step]]:
    batches: list[list[Step]] = []
    text_length = 0
    for step in steps:
        text_length += (length := len(json.dumps(step.command)))
        if not batches or len(batches[-1]) == MAX_BATCH_SIZE or text_length > MAX_BATCH_TEXT_LENGTH:
            batches.append([])
            text_length = length
        batches[-1].append(step)
    return batches


def _confirm_steps(invocation: Invocation, steps: list[Step]) -> None:
    if not invocation.options.force and (names := [step.record_name for step in steps if step.deletes_pool]):
        raise UsageError(f"--prune would delete {output.format_names(names)} with all objects, which needs --force")
    writes.confirm_commands(invocation, [step.command for step in steps])


def _submit_batch(invocation: Invocation, batch: list[Step]) -> Any:
    command: Any = {"type": "batch", "commands": [step.command for step in batch], "force": invocation.options.force}
    try:
        return invocation.client.submit_command(command)
    except RequestError as error:
        if error.command_index is None:
            raise
        message = f"{batch[error.command_index].record_name}: {error.message}"
        raise type(error)(error.response | {"error": error.response["error"] | {"message": message}}) from error


def apply_state(invocation: Invocation) -> Any:
    state = read_state(invocation.options.file)
    invocation.recovery_hint = "the file may be partly applied; `diff` shows the rest, and a rerun applies it"
    applied_steps: list[Step] = []
    result: Any = {}
    for _ in range(_MAX_ROUND_COUNT):
        if not (steps := _plan_steps(invocation, state)):
            return {"status": "applied", "epoch": result.get("epoch")} | _describe_steps(applied_steps)
        _confirm_steps(invocation, steps)
        for batch in _split_batches(steps):
            result = _submit_batch(invocation, batch)
            invocation.is_partly_applied = True
        applied_steps += steps
    names = list(dict.fromkeys(step.record_name for step in steps))
    output.print_diagnostic(
        f"{output.format_names(names)} differed again after they were written: another program changes them, or the "
        "service spells a value differently, which `export` shows"
    )
    invocation.exit_code = EXIT_DIFFERENT
    return {"status": "incomplete", "epoch": result["epoch"]} | _describe_steps(applied_steps)


def _render_diff(document: Any) -> list[str]:
    commands = [dict(change["command"]) for change in document["changes"]]
    lines = [" ".join([item.pop("type"), *(f"{key}={json.dumps(item[key])}" for key in item)]) for item in commands]
    return lines or ["no changes"]


def _render_application(document: Any) -> list[str]:
    if not document["changes"]:
        return ["no changes"]
    return [f"applied {output.format_count(len(document['changes']), 'command')}, up to epoch {document['epoch']}"]


_FILE_ARGUMENTS = [
    Argument("file", "as `export` prints it; - for standard input", is_field=False, metavar="FILE"),
    arguments.make_switch("--prune", "also delete the records that a section of the file lacks"),
]
_KIND = Argument("--kind", "only this section; repeatable", is_field=False, action="append", choices=[*STATE_FIELDS])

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
