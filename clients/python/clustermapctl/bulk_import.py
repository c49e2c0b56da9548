"""Applies a file of commands as a sequence of batches, and resumes an import that did not finish.

import_progress.py tells which batches are applied. The map may have changed since, so it decides what exists.
"""

import contextlib
import functools
import sys
import time
from typing import Any

from clustermap import RejectedError
from clustermapctl import output
from clustermapctl.command_files import flatten_commands, locate_errors, read_commands
from clustermapctl.import_batches import Batch, BatchSplitter, build_command
from clustermapctl.import_checkpoint import CheckpointChangedError
from clustermapctl.import_log import ImportLog, open_import_log
from clustermapctl.import_progress import ImportProgress
from clustermapctl.import_state import DaemonInventory, list_missing_records
from clustermapctl.operation import EXIT_MISSING_RECORDS, Invocation, UsageError
from clustermapctl.values import MAX_BATCH_SIZE
from clustermapctl.writes import confirm_commands

_LOG_PROGRESS_INTERVAL_S = 2
# A repeated command of these kinds can restore a removed credential or pool, or lift a later fence.
_UNREPEATABLE_KINDS = {"agent", "blocklist", "client", "daemon", "pool", "relay", "token"}


def import_file(invocation: Invocation) -> Any:
    if (batch_size := invocation.options.batch_size) > MAX_BATCH_SIZE:
        raise UsageError(f"--batch-size is {batch_size}, and the maximum is {MAX_BATCH_SIZE}")
    entries = read_commands(invocation.options.file)
    for entry in entries:
        if entry.command.keys() & {"checkpoint", "if_checkpoint"}:
            raise UsageError(
                f"line {entry.line_number} has checkpoint or if_checkpoint, which import sets itself; remove them, "
                "or use `command submit`"
            )
    splitter = BatchSplitter(entries)
    if invocation.options.dry_run:
        return _preview_batches(invocation, splitter, list(splitter.iterate_batches(None, batch_size)))
    commands = [entry.command for entry in entries]
    confirm_commands(invocation, commands)
    summary: dict[str, object] = {"status": "applied", "command_count": len(entries)}
    may_adopt_log = functools.partial(_may_adopt_log, invocation, splitter)
    may_repeat_batches = functools.partial(_may_repeat_batches, invocation, splitter)
    with open_import_log(invocation, commands, may_adopt_log, may_repeat_batches) as log:
        invocation.recovery_hint = "the import is incomplete; run the same command again to resume it"
        progress = ImportProgress(invocation.client, splitter, log)
        submissions: dict[Batch, tuple[int, Any]] = {}
        while "resumed_count" not in summary:
            batches = progress.plan_batches(batch_size)
            summary |= {"batch_count": len(batches), "request_id": log.import_id}
            inventory = DaemonInventory(invocation.client, commands)
            with contextlib.suppress(CheckpointChangedError):
                summary |= _apply_batches(invocation, batches, progress, log, inventory, submissions)
        missing_records = []
        if summary["resumed_count"]:
            missing_records = list_missing_records(invocation.client, commands, progress.find_first_log_index())
        log.is_complete = not missing_records
    if not missing_records:
        return summary
    # Restoring them could undo a revocation.
    output.print_diagnostic(
        f"{output.format_count(len(missing_records), 'record')} that an earlier run created no longer exist: "
        f"{output.format_names(missing_records)}; to create them, import their commands with a new --request-id"
    )
    invocation.exit_code = EXIT_MISSING_RECORDS
    return summary | {"status": "incomplete", "missing_records": missing_records}


def _may_adopt_log(invocation: Invocation, splitter: BatchSplitter, log: ImportLog, is_from_release_0_4: bool) -> bool:
    """`log` shows no applied batch, but the cluster may have one of another file, whose repetition needs the id."""
    progress = ImportProgress(invocation.client, splitter, log)
    if is_from_release_0_4:
        return progress.has_applied_batch(invocation.options.batch_size)
    try:
        progress.resolve_last_request()
    except UsageError:
        return False  # The outcome of a batch that this file lacks is unknown.
    return log.is_unused()


def _may_repeat_batches(invocation: Invocation, splitter: BatchSplitter, log: ImportLog) -> bool:
    """True if the applied batches of `log` that this file has would change nothing, and so revert no later command."""
    if log.has_unresolved_batch():
        ImportProgress(invocation.client, splitter, log).resolve_last_request()
    for command_range in log.list_common_ranges():
        batch = build_command(splitter.entries[command_range.start:command_range.stop], invocation.options.force)
        if any(command["type"].partition(".")[0] in _UNREPEATABLE_KINDS for command in flatten_commands([batch])):
            return False
        try:
            if invocation.client.preview_command(batch)["change_count"]:
                return False
        except RejectedError:
            return False
    return True


def _apply_batches(
    invocation: Invocation,
    batches: list[Batch],
    progress: ImportProgress,
    log: ImportLog,
    inventory: DaemonInventory,
    submissions: dict[Batch, tuple[int, Any]],
) -> dict[str, object]:
    """`submissions` has the command count and the result of each batch that this run has sent, in any plan."""
    total_count = batches[-1].end
    applied_count = resumed_count = deleted_override_count = epoch = 0
    deleted_overrides: list[object] = []
    next_log_time = 0.0
    for batch in batches:
        entries = progress.splitter.get_entries(batch)
        with locate_errors(invocation.options.file, entries, applied_count):
            applied_epoch = progress.find_applied_epoch(batch)
        if batch in submissions:
            pending = []
        elif applied_epoch is None:
            pending = [entry for entry in entries if not inventory.is_in_map(entry.command)]
        elif invocation.options.request_id:
            pending = []
        else:
            pending = [entry for entry in entries if inventory.concerns_missing_daemon(entry.command)]
        if pending:
            log.begin_batch(batch)
            with locate_errors(invocation.options.file, pending, applied_count):
                result = progress.submit_batch(batch, build_command(pending, invocation.options.force))
            submissions[batch] = len(pending), result
        submitted_count, result = submissions.get(batch, (0, None))
        if submitted_count:
            applied_epoch = result["epoch"]
            deleted_overrides += result.get("deleted_overrides", [])
            deleted_override_count += result.get("deleted_override_count", 0)
        epoch = max(epoch, applied_epoch or invocation.client.get_status()["epoch"])
        applied_count += len(entries)
        resumed_count += len(entries) - submitted_count
        is_last = applied_count == total_count
        if is_last or sys.stderr.isatty() or time.monotonic() >= next_log_time:
            message = f"imported {applied_count}/{total_count} commands ({100 * applied_count // total_count}%)"
            output.print_diagnostic(message, "\r" if sys.stderr.isatty() and not is_last else "\n")
            next_log_time = time.monotonic() + _LOG_PROGRESS_INTERVAL_S
    deletions = {"deleted_overrides": deleted_overrides, "deleted_override_count": deleted_override_count}
    return {"resumed_count": resumed_count, "epoch": epoch, **deletions}


def _preview_batches(invocation: Invocation, splitter: BatchSplitter, batches: list[Batch]) -> Any:
    if len(batches) > 1:
        output.print_diagnostic(f"warning: each of the {len(batches)} batches is previewed without the earlier ones")
    previews: list[Any] = []
    for entries in map(splitter.get_entries, batches):
        with locate_errors(invocation.options.file, entries, applied_count=0):
            previews.append(invocation.client.preview_command(build_command(entries, invocation.options.force)))
    return previews[0] | {
        "changes": [change for preview in previews for change in preview["changes"]],
        "change_count": sum(preview["change_count"] for preview in previews),
        "moved_pg_count": sum(preview["moved_pg_count"] for preview in previews),
        "moved_pg_count_is_estimate": len(previews) > 1 or previews[0]["moved_pg_count_is_estimate"],
    }
