"""Applies a file of commands as a sequence of batches, and resumes an import that did not finish.

The cluster's checkpoint is the only state, so every machine makes the same plan, and a dry run makes it too.
"""

import shlex
import sys
import time
from typing import Any

from clustermap import Client, NotFoundError, UnavailableError, UnknownOutcomeError
from clustermapctl import output
from clustermapctl.command_files import locate_errors, read_commands, sum_deleted_overrides
from clustermapctl.import_batches import Batch, ImportFile
from clustermapctl.import_checkpoint import Checkpoint, CheckpointChangedError, find_checkpoint, format_import_id
from clustermapctl.import_checkpoint import list_checkpoints, read_checkpoint
from clustermapctl.import_preview import preview_import
from clustermapctl.import_release_0_5 import FILE_ID_PREFIX, LegacyCheckpoint, find_legacy_checkpoint
from clustermapctl.import_state import DaemonInventory, list_created_records, list_missing_records
from clustermapctl.operation import EXIT_MISSING_RECORDS, Invocation, UsageError
from clustermapctl.values import MAX_BATCH_SIZE
from clustermapctl.writes import confirm_commands

_LOG_PROGRESS_INTERVAL_S = 2
_RESERVED_FIELDS = {"checkpoint", "if_checkpoint", "import"}
_AnyCheckpoint = Checkpoint | LegacyCheckpoint


def _read_import_file(path: str) -> ImportFile:
    entries = read_commands(path)
    for entry in entries:
        if names := sorted(entry.command.keys() & _RESERVED_FIELDS):
            raise UsageError(
                f"line {entry.line_number} has {names[0]}, which import sets itself; remove it, or use `command submit`"
            )
    return ImportFile(path, entries)


def _open_checkpoint(client: Client, file: ImportFile, request_id: str | None) -> _AnyCheckpoint:
    items = list_checkpoints(client)
    import_id = format_import_id(request_id) if request_id else None
    ids = {item["id"] for item in items or ()}
    if import_id and import_id in ids:
        return Checkpoint(client, file, import_id, read_checkpoint(client, import_id), is_named=True)
    legacy = find_legacy_checkpoint(client, file, request_id, lambda name: format_import_id(name) in ids)
    if items is None or legacy.applied_digests or legacy.is_ambiguous:
        return legacy
    if import_id:
        return Checkpoint(client, file, import_id, None, is_named=True)
    return find_checkpoint(client, file, items)


def _plan_batches(invocation: Invocation, file: ImportFile, checkpoint: _AnyCheckpoint) -> list[Batch]:
    if isinstance(checkpoint, LegacyCheckpoint) and checkpoint.is_ambiguous:
        close_command = f"clustermapctl checkpoint close {shlex.quote(checkpoint.id)}"
        hint = "" if invocation.options.request_id else f", or run `{close_command}` after the finalization"
        if not checkpoint.is_same_name:
            hint += "; if this file is its correction, give it that name"
        raise UsageError(
            f"import {checkpoint.id} may have applied commands of this file, and release 0.5 has not recorded which; "
            f"remove those from the file, and pass a new --request-id{hint}"
        )
    inventory = DaemonInventory(invocation.client, [entry.command for entry in file.entries])
    return file.split_batches(checkpoint.applied_digests, invocation.options.batch_size, inventory.is_in_map)


def import_file(invocation: Invocation) -> Any:
    client, options = invocation.client, invocation.options
    if options.batch_size > MAX_BATCH_SIZE:
        raise UsageError(f"--batch-size is {options.batch_size}, and the maximum is {MAX_BATCH_SIZE}")
    file = _read_import_file(options.file)
    commands = [entry.command for entry in file.entries]
    if not options.dry_run:
        confirm_commands(invocation, commands)
    checkpoint = _open_checkpoint(client, file, options.request_id)
    if options.dry_run:
        return _predict_import(invocation, file, checkpoint)
    invocation.recovery_hint = "the import is incomplete; run the same command again to resume it"
    results: list[tuple[Batch, Any]] = []
    while True:
        try:
            _apply_batches(invocation, file, checkpoint, results)
            missing_records = _list_missing_records(client, file, checkpoint, [])
            # Nothing may fail after the checkpoint is closed, because a repetition would start a new import.
            epoch = results[-1][1]["epoch"] if results else client.get_status()["epoch"]
            if not missing_records:
                _close_checkpoint(invocation, checkpoint)
            break
        except CheckpointChangedError:
            if isinstance(checkpoint, LegacyCheckpoint):
                checkpoint = _open_checkpoint(client, file, options.request_id)
            else:
                checkpoint = checkpoint.reload()
    summary = {
        "status": "applied",
        "command_count": len(commands),
        "batch_count": len(results),
        "request_id": options.request_id or checkpoint.id,
        "resumed_count": len(commands) - sum(len(batch.entries) for batch, _ in results),
        "epoch": epoch,
    } | sum_deleted_overrides([result for _, result in results])
    if not missing_records:
        return summary
    return summary | {"status": "incomplete"} | _report_missing_records(invocation, missing_records)


def _close_checkpoint(invocation: Invocation, checkpoint: _AnyCheckpoint) -> None:
    """Every command is applied, so the import has succeeded whatever the outcome of this request."""
    option = f"--request-id {shlex.quote(invocation.options.request_id or checkpoint.id)}"
    hint = f"every command is applied, but the checkpoint may be open; repeat it with `{option}` to close that"
    previous_hint, invocation.recovery_hint = invocation.recovery_hint, hint
    try:
        checkpoint.close()
    except (UnavailableError, UnknownOutcomeError) as error:
        output.print_diagnostic(f"warning: {error}; {hint}")
    except CheckpointChangedError:
        invocation.recovery_hint = previous_hint
        raise


def _predict_import(invocation: Invocation, file: ImportFile, checkpoint: _AnyCheckpoint) -> Any:
    batches = _plan_batches(invocation, file, checkpoint)
    pending_commands = [entry.command for batch in batches for entry in batch.entries]
    counts = {"command_count": len(file.entries), "resumed_count": len(file.entries) - len(pending_commands)}
    preview = preview_import(invocation, batches) | counts
    missing_records = _list_missing_records(invocation.client, file, checkpoint, pending_commands)
    return preview | _report_missing_records(invocation, missing_records) if missing_records else preview


def _list_missing_records(
    client: Client, file: ImportFile, checkpoint: _AnyCheckpoint, pending_commands: list[Any]
) -> list[str]:
    if not checkpoint.applied_digests:
        return []
    names = list_missing_records(client, [entry.command for entry in file.entries], checkpoint.first_log_index)
    pending_names = list_created_records(pending_commands)
    return [name for name in names if name not in pending_names]


def _report_missing_records(invocation: Invocation, missing_records: list[str]) -> dict[str, Any]:
    # Restoring them could undo a revocation.
    output.print_diagnostic(
        f"{output.format_count(len(missing_records), 'record')} that an earlier run created no longer exist: "
        f"{output.format_names(missing_records)}; to create them, import their commands with a new --request-id"
    )
    invocation.exit_code = EXIT_MISSING_RECORDS
    return {"missing_records": missing_records}


def _apply_batches(
    invocation: Invocation, file: ImportFile, checkpoint: _AnyCheckpoint, results: list[tuple[Batch, Any]]
) -> None:
    """Appends each applied batch and its result to `results`."""
    total_count = len(file.entries)
    next_log_time = 0.0
    for batch in _plan_batches(invocation, file, checkpoint):
        entries = batch.entries or [file.entries[batch.end_index - 1]]
        with locate_errors(invocation.options.file, entries, batch.start_index):
            results.append((batch, checkpoint.submit_batch(batch, invocation.options.force)))
        is_last = batch.end_index == total_count
        if is_last or sys.stderr.isatty() or time.monotonic() >= next_log_time:
            message = f"imported {batch.end_index}/{total_count} commands ({100 * batch.end_index // total_count}%)"
            output.print_diagnostic(message, "\r" if sys.stderr.isatty() and not is_last else "\n")
            next_log_time = time.monotonic() + _LOG_PROGRESS_INTERVAL_S


def close_import(invocation: Invocation) -> Any:
    client, name = invocation.client, invocation.options.id
    import_id = format_import_id(name)
    try:
        version = read_checkpoint(client, import_id)["version"]
    except NotFoundError:
        # A closed checkpoint with the same id overrides one of release 0.5.
        if not name.startswith(FILE_ID_PREFIX) or list_checkpoints(client) is None:
            raise
        version = 0
    step = {"id": import_id, "if_version": version, "closed": True, "file_digest": "", "takes_over": True}
    command: Any = {"type": "batch", "commands": [], "import": step}
    return client.submit_command(command)
