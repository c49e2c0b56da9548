"""Derives the ordinary commands that revert one command."""

import json
from typing import Any, NamedTuple

from clustermap import Client, NotFoundError, RefusedError
from clustermapctl import epochs, output
from clustermapctl.command_files import flatten_commands
from clustermapctl.declarations import read_declarations
from clustermapctl.operation import UsageError
from clustermapctl.pool_renames import apply_renames, has_pool_name, is_pool_rename
from clustermapctl.record_commands import make_removal, plan_write
from clustermapctl.record_names import RECORD_KINDS, convert_maintenance, format_changed_name, format_record_name
from clustermapctl.undo_cleanup import read_deferred_deletions

# The kinds of which a command may write records that it does not name.
_AFFECTED_KINDS = {
    "daemon.remove": {"override", "attribute", "flag"},
    "daemon.update": {"override", "attribute", "flag"},
    "host.move": {"daemon", "override", "attribute", "flag"},
    "rack.move": {"daemon", "override", "attribute", "flag"},
    "pool.update": {"pool", "override"},
    "pool.delete": {"client", "override", "attribute"},
    "pool.revoke_grants": {"client"},
}
# These write no record of a daemon or a fence, despite their names.
_UNRELATED_TYPES = ("daemon.confirm_alive", "daemon.set_source", "blocklist.confirm")
_IRREVERSIBLE_TYPES = {
    "restore.finish": "the subscribers have the restored map",
    "daemon.mark_down": "only its next boot marks a daemon up",
    "daemon.mark_lost": "its peers have already given up its data",
    "daemon.confirm_stopped": "barriers may already have succeeded without its process",
    "daemon.release_disk": "the disk may be erased",
    "daemon.restore_disk": "use `daemon replace` or `daemon remove`",
    "feature.require": "subscribers may already rely on the feature",
    "host.fence": "its instances may have successors; use `host unfence`",
    "host.unfence": "a new fence would also deny later instances; use `host fence`",
    "site.fence": "its instances may have successors; use `site unfence`",
    "site.unfence": "a new fence would also deny later instances; use `site fence`",
    "pool.delete": "daemons may already have deleted the pool's objects",
    "snapshot.allocate": "an id is never reused; use `snapshot remove`",
    "snapshot.remove": "daemons may already have trimmed the snapshots",
    "snapshot.purge": "use `snapshot remove` for the ids that a daemon has not trimmed",
    "token.create": "the history has no tokens; use `token revoke`",
    "token.rotate": "the history has no tokens; rotate it again",
    "token.revoke": "the history has no tokens; use `token create`",
}
_CONVERSION_FIELDS = ("placement_version", "pinned_pg_count")
_CONTAINER_KINDS = ("daemon", "pool", "rack")


class UndoPlan(NamedTuple):
    """`changes` are those that `commands` revert."""

    commands: list[Any]
    changes: list[Any]


def parse_commands(result: Any) -> list[Any] | None:
    """Returns None if the body is trimmed or redacted."""
    try:
        return list(flatten_commands([json.loads(result["body"])]))
    except (ValueError, KeyError, TypeError):
        return None


def parse_visible_commands(result: Any) -> list[Any] | None:
    """As parse_commands(), but for a redacted batch, returns its commands without a secret if `result` has them."""
    return list(result["unredacted_commands"]) if "unredacted_commands" in result else parse_commands(result)


def list_targets(commands: list[Any] | None) -> set[str]:
    """Returns the names of the records that `commands` may write. A bare kind stands for all of its records."""
    if commands is None:
        return set(RECORD_KINDS)
    targets: set[str] = set()
    for command in map(convert_maintenance, commands):
        if command["type"] in _UNRELATED_TYPES:
            continue
        kind = command["type"].partition(".")[0]
        targets |= {format_record_name(kind, command)} if kind in RECORD_KINDS else set()
        targets |= {format_record_name("rack", command)} if {"rack", "site"} <= command.keys() else set()
        # An attachment is reverted as a part of its client's record.
        targets |= {format_record_name("client", {"name": command["client"]})} if kind == "namespace" else set()
        targets |= _AFFECTED_KINDS.get(command["type"], set())
    return targets


def list_renamed_targets(commands: list[Any] | None, later_renames: list[Any]) -> set[str]:
    """As list_targets(), with the names that the records have after `commands` and `later_renames`."""
    if commands is None:
        return list_targets(None)
    targets: set[str] = set()
    for command in reversed(commands):
        targets |= {apply_renames(name, later_renames) for name in list_targets([command])}
        if is_pool_rename(command):
            later_renames = [command, *later_renames]
    return targets


def _list_current_targets(client: Client, results: list[Any]) -> dict[int, set[str]]:
    """Returns the targets of each of `results` by its log index, with the current names of the pools."""
    commands_by_index = {result["log_index"]: parse_commands(result) for result in results}
    renames = []
    if any(has_pool_name(name) for commands in commands_by_index.values() for name in list_targets(commands)):
        for later in epochs.iterate_results(client, min(commands_by_index)):
            later_commands = parse_visible_commands(later) if later["status"] == "applied" else None
            renames += [(later["log_index"], command) for command in later_commands or () if is_pool_rename(command)]
    return {
        log_index: list_renamed_targets(commands, [rename for index, rename in renames if index > log_index])
        for log_index, commands in commands_by_index.items()
    }


def _has_overlap(names: set[str], targets: set[str]) -> bool:
    return any(name in targets or name.split()[0] in targets for name in names)


def may_write_record(result: Any, record_name: str) -> bool:
    """`result` is an entry of the audit trail."""
    return _has_overlap({record_name}, list_targets(parse_commands(result)))


def _select_own_deletions(client: Client, result: Any, other_results: list[Any], deleted_names: set[str]) -> set[str]:
    """A deletion has no version, so only its name tells which command of the epoch has made it."""
    targets_by_index, epoch = _list_current_targets(client, [result, *other_results]), result["epoch"]
    all_targets = set().union(*targets_by_index.values())
    targets = targets_by_index.pop(result["log_index"])
    for log_index, other_targets in targets_by_index.items():
        if _has_overlap(targets, other_targets) or _has_overlap(other_targets, targets):
            raise UsageError(f"command {log_index} may have changed the same records in epoch {epoch}")
    kinds = {target.split()[0] for target in targets}
    for name in sorted(deleted_names):
        if _has_overlap({name}, kinds) and not _has_overlap({name}, all_targets):
            raise UsageError(f"it is unknown which command of epoch {epoch} has deleted {name}")
    return {name for name in deleted_names if _has_overlap({name}, targets)}


def _read_retired_disks(client: Client, result: Any) -> dict[int, Any]:
    """Returns by daemon id the disks that the command of `result` has added to a tombstone."""
    changes = epochs.read_epochs(client, result["epoch"], result["epoch"])[0]["changes"]
    tombstones = [change["item"] for change in changes if change["kind"] == "tombstone" and change["item"]]
    return {item["id"]: item["disks"][-1] for item in tombstones if item["version"] == result["log_index"]}


def _read_own_changes(client: Client, result: Any) -> list[Any]:
    """An epoch has only the net effect of its commands, so no other of them may concern the same records."""
    epoch, log_index = result["epoch"], result["log_index"]
    changes = epochs.read_epochs(client, epoch, epoch)[0]["changes"]
    changes = [change for change in changes if change["kind"] in RECORD_KINDS]
    epochs.add_previous_items(client, changes, epoch - 1, epochs.DEFAULT_LOOKBACK)
    deletions = [change for change in changes if change["item"] is None and change.get("previous_item")]
    deleted_names = set(map(format_changed_name, deletions))
    if others := [other for other in epochs.list_epoch_results(client, epoch, 1) if other["log_index"] != log_index]:
        deleted_names = _select_own_deletions(client, result, others, deleted_names)
    if unknown_keys := [change["key"] for change in changes if "previous_item" not in change]:
        raise UsageError(f"the retained history lacks the earlier value of {output.format_names(unknown_keys)}")
    return [
        change
        for change in changes
        if (change["item"] or {}).get("version") == log_index
        or (change["item"] is None and format_changed_name(change) in deleted_names)
    ]


def _invert_change(change: Any, is_host_moved: bool, retired_disks: dict[int, Any]) -> list[dict[str, Any]]:
    kind, previous, current = change["kind"], change["previous_item"], change["item"]
    if kind == "daemon" and previous and (disk := retired_disks.get(previous["id"])):
        restoration = {"type": "daemon.restore_disk", "id": previous["id"], "epoch": disk["epoch"]}
        commands = [restoration, *plan_write(kind, previous, current or disk, is_host_moved)]
    elif previous is None and kind != "flag":
        commands = [make_removal(kind, current)]
    else:
        commands = plan_write(kind, previous, current, is_host_moved)
    if commands:
        commands[0]["if_version"] = current["version"] if current else 0
    return commands


def _get_order(change: Any) -> int:
    """A pool, a daemon or a rack is restored before the records that refer to it, and deleted after them."""
    is_container, is_deleted = change["kind"] in _CONTAINER_KINDS, change["previous_item"] is None
    return (3 if is_deleted else 1) if is_container else (0 if is_deleted else 2)


def _check_daemons_restorable(commands: list[Any], changes: list[Any], retired_disks: dict[int, Any]) -> None:
    """Only a tombstone restores `lost_epoch`, or the key of an existing daemon without declaring its disk empty."""
    for command in commands:
        if command["type"] == "daemon.replace" and int(command["id"]) not in retired_disks:
            raise UsageError(
                f"daemon.replace cannot be undone: it left no tombstone of daemon {command['id']}; to use the old "
                "disk again, replace the daemon with the old key"
            )
    removed_ids = {command["id"] for command in commands if command["type"] == "daemon.remove"} - retired_disks.keys()
    for change in changes:
        previous = change["previous_item"]
        if change["kind"] != "daemon" or previous is None or previous["id"] not in removed_ids:
            continue
        if change["item"] is not None:
            raise UsageError(
                f"a batch that removes and recreates daemon {previous['id']} cannot be undone: the old disk may be "
                "gone; to use it again, replace the daemon with the old key"
            )
        if previous.get("lost_epoch"):
            raise UsageError(
                f"daemon.remove cannot be undone: no command restores the lost_epoch of daemon {previous['id']} "
                f"({previous['lost_epoch']}), and its peers have already given up its data"
            )


def _describe_irreversible_change(kind: str, previous: Any, current: Any) -> str | None:
    if kind == "daemon" and previous["mark_in_on_boot"] and not previous["in"] and not current["mark_in_on_boot"]:
        return "no command makes its next boot mark it in again; use `daemon mark-out` or `daemon mark-in`"
    if kind == "client" and "owner" in current and "owner" not in previous:
        return "no command removes its owner; use `client revoke` and `client grant`"
    if kind == "pool" and previous.get("placement_pg_count") != current.get("placement_pg_count"):
        return "no command reverts a split"
    if kind == "pool" and any(previous.get(name) != current.get(name) for name in _CONVERSION_FIELDS):
        return "no command reverts a conversion"
    return None


def _check_fields_restorable(changes: list[Any]) -> None:
    for change in changes:
        previous, current = change["previous_item"], change["item"]
        if previous and current and (reason := _describe_irreversible_change(change["kind"], previous, current)):
            raise UsageError(f"{format_changed_name(change)} cannot be restored: {reason}")


def _check_audit_trail_visible(client: Client, log_index: int) -> None:
    """A token with `scoped_reads` would take the changes of other principals in the same epoch for its own."""
    try:
        client.read_json("/v1/commands", {"since": log_index, "limit": 1, "principal": "@controller"})
    except RefusedError as error:
        if error.code != "forbidden":
            raise
        raise UsageError("undo must read the commands of every principal; use a token without scoped_reads") from error


def plan_undo(client: Client, log_index: int) -> UndoPlan:
    _check_audit_trail_visible(client, log_index)
    if (result := epochs.find_result(client, log_index)) is None:
        message = f"the audit trail has no command with log index {log_index}"
        raise NotFoundError({"error": {"code": "not_found", "message": message, "retryable": False}})
    if result["status"] != "applied":
        raise UsageError(f"command {log_index} was rejected, so it changed nothing")
    if (commands := parse_commands(result)) is None or result["principal"] == "@controller":
        raise UsageError(f"command {log_index} is internal, or its body is trimmed or redacted")
    command_types = {declaration["type"] for declaration in read_declarations()["commands"].values()}
    for command in commands:
        if reason := _IRREVERSIBLE_TYPES.get(command["type"]):
            raise UsageError(f"{command['type']} cannot be undone: {reason}")
        if command["type"] not in command_types:
            raise UsageError(f"{command['type']} cannot be undone: it is a cluster operation")
    changes = _read_own_changes(client, result)
    if "override" in list_targets(commands):
        changes += read_deferred_deletions(client, result)
    changes = sorted((change for change in changes if not epochs.is_unchanged(change)), key=_get_order)
    retired_disks = _read_retired_disks(client, result)
    _check_daemons_restorable(commands, changes, retired_disks)
    _check_fields_restorable(changes)
    moved_hosts = {command["host"] for command in commands if command["type"] == "host.move"}
    if moved_hosts and any(command["type"].startswith("daemon.") for command in commands):
        raise UsageError(f"command {log_index} combines host.move with other changes of daemons")
    previous_daemons = [change["previous_item"] for change in changes if change["kind"] == "daemon"]
    racks = {daemon["host"]: daemon["rack"] for daemon in previous_daemons if daemon and daemon["host"] in moved_hosts}
    inversions = [(_get_order(change), _invert_change(change, bool(racks), retired_disks)) for change in changes]
    # A move deletes the flags of a vacated rack, so it follows their removal.
    plan = [command for order, inversion in inversions if not order for command in inversion]
    plan += [{"type": "host.move", "host": host, "rack": rack, "if_version": log_index} for host, rack in racks.items()]
    plan += [command for order, inversion in inversions if order for command in inversion]
    if not plan:
        raise UsageError(f"command {log_index} changed no record that a command can restore")
    # A writer is attached after the detachment of the other, and unassigned after its own. The other commands use the
    # current names of the pools.
    plan.sort(key=lambda command: ("new_name" in command, command["type"] in ("namespace.attach", "client.unassign")))
    return UndoPlan(plan, changes)
