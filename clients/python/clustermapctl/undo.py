"""Reverts one command with ordinary commands, which the service applies only if no record has changed since."""

import contextlib
import functools
import json
import time
from typing import Any

from clustermap import Client, RefusedError, RejectedError
from clustermapctl import epochs, output, writes
from clustermapctl.fence_delays import read_commit_delay_ms
from clustermapctl.operation import Invocation
from clustermapctl.order_condition import OrderConflictError
from clustermapctl.pool_renames import apply_renames, has_pool_name, is_pool_rename
from clustermapctl.record_names import RECORD_KINDS, format_changed_name, format_record_name
from clustermapctl.undo_plan import UndoPlan, list_renamed_targets, list_targets, parse_visible_commands, plan_undo
from clustermapctl.undo_references import TopologyChanges, list_repeated_moves, list_topology_references
from clustermapctl.undo_result import check_restored_items, correct_fence_ttls

_CREDENTIAL_TYPES = ("agent.add", "client.grant", "relay.add")
_LOCATION_TYPES = ("daemon.remove", "daemon.update")
_CONTROLLER_PRINCIPALS = ("@controller", "@peering")
# These depend on the time of the run, on its options, or on the current names of the pools.
_VARIABLE_FIELDS = ("ttl_seconds", "if_not_removed_after", "force", "pool", "pools")
_CONFLICT_TIMEOUT_S = 30


def _make_rejection(code: str, message: str) -> RejectedError:
    return RejectedError({"error": {"code": code, "message": message, "retryable": False}})


def _check_no_pool_deleted(client: Client, commands: list[Any]) -> None:
    """A daemon writes without a grant and reports only later, so nothing shows that a pool is still empty."""
    if not (names := [command["name"] for command in commands if command["type"] == "pool.delete"]):
        return
    daemons = client.read_list("/v1/daemons", {"consistency": "linearizable"})["items"]
    if any(daemon["up_from_epoch"] for daemon in daemons):
        message = f"undo deletes no pool once a daemon has booted; use `clustermapctl pool delete {names[0]}`"
        raise _make_rejection("failed_precondition", message)


def _make_conflict(log_index: int, names: set[str]) -> RejectedError:
    description = output.format_names(sorted(names))
    return _make_rejection("version_mismatch", f"the later command {log_index} has set {description}")


def _list_written_names(client: Client, epoch: int) -> set[str]:
    """The pools have their current names."""
    changes = epochs.read_epochs(client, epoch, epoch)[0]["changes"]
    return {format_changed_name(change) for change in changes if change["kind"] in RECORD_KINDS}


def _omit_unrelated_updates(later_commands: list[Any], commands: list[Any]) -> list[Any]:
    """`later_commands` changed nothing, so a `daemon.update` matters only if it repeats what `commands` revert."""
    location_commands = [command for command in commands if command["type"] in _LOCATION_TYPES]
    names = list_targets(location_commands)
    return [
        command
        for command in later_commands
        if command["type"] != "daemon.update" or format_record_name("daemon", command) in names
    ]


def _check_no_later_command(client: Client, log_index: int, plan: UndoPlan) -> int:
    """Returns the last log index that it has checked.

    `if_version` misses a record that was created and deleted again, and a command that repeated the change.
    """
    commands = plan.commands
    names = {name for name in list_targets(commands) if name not in RECORD_KINDS}
    # A later rename may turn one of these names into one of `names`, or the reverse.
    indexes_by_name: dict[str, int] = {}
    topology_changes = TopologyChanges()
    for result in epochs.iterate_results(client, log_index + 1):
        log_index = result["log_index"]
        if result["status"] != "applied" or result["principal"] in _CONTROLLER_PRINCIPALS:
            continue
        if (later_commands := parse_visible_commands(result)) is None:
            written_names = _list_written_names(client, result["epoch"])
            topology_changes.add_written_names(written_names)
        else:
            if moved_names := list_repeated_moves(later_commands, plan.changes):
                raise _make_conflict(log_index, moved_names)
            has_effect = result.get("has_published_writes", True)
            topology_changes.add_commands(later_commands, result["epoch"] if has_effect else None)
            if not has_effect:
                later_commands = _omit_unrelated_updates(later_commands, commands)
            written_names = list_renamed_targets(later_commands, [])
            if renames := list(filter(is_pool_rename, later_commands)):
                indexes_by_name = {apply_renames(name, renames): index for name, index in indexes_by_name.items()}
            indexes_by_name |= dict.fromkeys(filter(has_pool_name, written_names), log_index)
            written_names = {name for name in written_names if not has_pool_name(name)}
        if changed_names := names & written_names:
            raise _make_conflict(log_index, changed_names)
    if changed_names := names & indexes_by_name.keys():
        first_index = min(indexes_by_name[name] for name in changed_names)
        raise _make_conflict(first_index, {name for name in changed_names if indexes_by_name[name] == first_index})
    if replaced_names := topology_changes.list_replaced_references(client, commands):
        message = f"{output.format_names(replaced_names)} has been removed or replaced since the command"
        raise _make_rejection("version_mismatch", message)
    return log_index


def _preview_commands(client: Client, commands: list[Any]) -> Any:
    try:
        # The guards judge the submission, so they are disabled here.
        return client.preview_command({"type": "batch", "commands": commands, "force": True})
    except RejectedError as error:
        raise RejectedError({"error": error.response["error"]}) from error


def _check_no_side_effect(client: Client, plan: UndoPlan, is_forced: bool) -> Any:
    """A restoration can delete dependent records that later commands have created. Returns the checked preview."""
    preview = _preview_commands(client, plan.commands)
    # A long list of changes is truncated.
    changes, permitted_keys = preview["changes"], {change["key"] for change in plan.changes}
    omitted_count = preview["change_count"] - len(changes)
    # --force permits the deletion of a pool with all that it contains.
    if is_forced and (deletions := [command for command in plan.commands if command["type"] == "pool.delete"]):
        deletion_preview = _preview_commands(client, deletions)
        permitted_keys |= {change["key"] for change in deletion_preview["changes"]}
        omitted_count -= deletion_preview["change_count"] - len(deletion_preview["changes"])
    other_changes = [item for item in changes if item["kind"] in RECORD_KINDS and item["key"] not in permitted_keys]
    names = [format_changed_name(change) if change["item"] else change["key"] for change in other_changes]
    if omitted_count > len(permitted_keys - {change["key"] for change in changes}):
        names.append("records that the preview omits")
    if names:
        message = f"undo would also change {output.format_names(names)}; change or remove those records first"
        raise _make_rejection("version_mismatch", message)
    return preview


def _read_pool_ids(client: Client) -> dict[str, int]:
    pools = client.read_list("/v1/pools", {"consistency": "linearizable"})["items"]
    return {pool["name"]: pool["id"] for pool in pools}


def _list_pool_names(commands: list[Any]) -> list[str]:
    names = []
    for command in commands:
        scope_kind, _, scope_name = command.get("scope", "").partition(":")
        pool_name = command.get("name" if command["type"].startswith("pool.") else "pool")
        names += [scope_name if scope_kind == "pool" else pool_name, *command.get("pools", ())]
    return [name for name in names if name is not None]


def _check_pools_exist(commands: list[Any]) -> None:
    """An item names a deleted pool `#ID`."""
    for name in _list_pool_names(commands):
        if name.startswith("#"):
            message = f"undo would restore a record that refers to the pool with id {name[1:]}, which has been deleted"
            raise _make_rejection("version_mismatch", message)


def _check_pool_ids(client: Client, commands: list[Any], planned_ids: dict[str, int]) -> None:
    """Commands name pools, so after a rename they could write to another pool than that of the plan."""
    current_ids = _read_pool_ids(client)
    for name in _list_pool_names(commands):
        if current_ids.get(name) != planned_ids.get(name):
            raise _make_rejection("version_mismatch", f"pool {name} was renamed or deleted during the undo")


def _check_plan(invocation: Invocation, plan: UndoPlan, pool_ids: dict[str, int]) -> tuple[Any, int | None]:
    """Returns the command, with the conditions under which the checks still hold when it is applied.

    The second value is None, or the log index from which the leader must check what the module cannot.
    """
    client, options = invocation.client, invocation.options
    _check_pools_exist(plan.commands)
    checked_index = _check_no_later_command(client, options.log_index, plan)
    for command in plan.commands:
        if command["type"] in _CREDENTIAL_TYPES and command.get("if_version") == 0:
            command["if_not_removed_after"] = checked_index
    _check_no_pool_deleted(client, plan.commands)
    preview = _check_no_side_effect(client, plan, options.force)
    _check_pool_ids(client, plan.commands, pool_ids)
    check_restored_items(plan, preview, functools.partial(_preview_commands, client))

    @functools.cache
    def get_commit_delay_ms(version: int) -> int:
        return read_commit_delay_ms(client, version, options.log_index, preview.get("fence_commits", []))

    correct_fence_ttls(plan, preview, get_commit_delay_ms)
    # Neither `if_version` nor the hash covers the daemons, hosts and racks to which the written records refer.
    has_references = bool(list_topology_references(plan.commands))
    batch = {"type": "batch", "commands": plan.commands, "if_changes_hash": preview["changes_hash"]}
    return batch, checked_index if has_references else None


def _omit_variable_fields(commands: list[Any]) -> list[Any]:
    return [{name: command[name] for name in command if name not in _VARIABLE_FIELDS} for command in commands]


def _report_earlier_run(invocation: Invocation, plan: UndoPlan, result: Any) -> Any:
    """`result` is the one that is recorded for --request-id."""
    commands = writes.read_recorded_commands(invocation.client, writes.check_applied(result))
    if _omit_variable_fields(commands) != _omit_variable_fields(plan.commands):
        message = f"the request id is bound to another command, at log_index {result['log_index']}"
        raise RefusedError({"error": {"code": "request_id_reused", "message": message, "retryable": False}})
    return writes.wait_for_enforcement(invocation, writes.combine_commands(commands), result) | {"commands": commands}


def undo_command(invocation: Invocation) -> Any:
    options = invocation.options
    pool_ids = _read_pool_ids(invocation.client)
    plan = plan_undo(invocation.client, options.log_index)
    if result := writes.find_earlier_result(invocation):
        return _report_earlier_run(invocation, plan, result)
    if not options.dry_run:
        summaries = [{key: command[key] for key in command if key != "if_version"} for command in plan.commands]
        description = output.format_names([json.dumps(summary) for summary in summaries])
        writes.confirm_action(invocation, f"undo {options.log_index} sends {description}")
        options.yes = True
    # After the confirmation, which can take any time.
    deadline = time.monotonic() + _CONFLICT_TIMEOUT_S
    while True:
        try:
            if time.monotonic() >= deadline:
                message = f"other commands conflicted for {_CONFLICT_TIMEOUT_S} s; repeat it after them"
                raise _make_rejection("version_mismatch", message)
            command, checked_index = _check_plan(invocation, plan, pool_ids)
        except RejectedError:
            if options.dry_run or not options.request_id:
                raise
            # An earlier run's request may be in flight, so only the log can make the rejection final.
            result = invocation.client.cancel_command(invocation.begin_write())
            if result["status"] == "rejected":
                raise
            return _report_earlier_run(invocation, plan, result)
        with contextlib.suppress(OrderConflictError):
            return writes.submit_and_wait(invocation, command, checked_index) | {"commands": plan.commands}
