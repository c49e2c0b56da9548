"""Applies a file of commands as a sequence of batches, and resumes an import that did not finish.

The request id of a batch derives from the import's id, the batch's index and its contents. The cluster's recorded
results therefore tell which batches are applied, and only the import's id is stored locally. The map may have
changed since, so it decides what exists.
"""

import contextlib
import hashlib
import os
import sys
import time
from collections.abc import Iterator
from typing import Any

from clustermap import Client, NotFoundError
from clustermap.transport import encode_body, generate_request_id
from clustermapctl import output
from clustermapctl.command_files import Entry, locate_errors, read_commands
from clustermapctl.import_state import DaemonInventory, list_missing_records
from clustermapctl.operation import EXIT_MISSING_RECORDS, Invocation
from clustermapctl.values import MAX_BATCH_SIZE
from clustermapctl.writes import confirm_commands

# Keeps a batch below the server's limits of 1 MiB and 150,000 JSON values.
_MAX_BATCH_TEXT_LENGTH = 256 << 10
_LOG_PROGRESS_INTERVAL_S = 2


def import_file(invocation: Invocation) -> Any:
    entries = read_commands(invocation.options.file)
    batches = list(_split_batches(entries, min(invocation.options.batch_size, MAX_BATCH_SIZE)))
    if invocation.options.dry_run:
        return _preview_batches(invocation, batches)
    commands = [entry.command for entry in entries]
    confirm_commands(invocation, commands)
    summary: dict[str, object] = {"status": "applied", "command_count": len(entries), "batch_count": len(batches)}
    with _keep_import_id(invocation) as import_id:
        summary |= _apply_batches(invocation, batches, import_id, DaemonInventory(invocation.client, commands))
        missing_records = list_missing_records(invocation.client, commands) if summary["resumed_count"] else []
    if not missing_records:
        return summary
    # Restoring them could undo a revocation.
    output.print_diagnostic(
        f"{output.format_count(len(missing_records), 'record')} that an earlier run created no longer exist: "
        f"{output.format_names(missing_records)}; to create them, import their commands without --request-id"
    )
    invocation.exit_code = EXIT_MISSING_RECORDS
    return summary | {"status": "incomplete", "missing_records": missing_records}


def _split_batches(entries: list[Entry], batch_size: int) -> Iterator[list[Entry]]:
    """Batches do not nest, so a batch in the file is sent alone."""
    batch: list[Entry] = []
    text_length = 0
    for entry in entries:
        entry_length = _MAX_BATCH_TEXT_LENGTH if entry.command["type"] == "batch" else entry.text_length
        if batch and (len(batch) == batch_size or text_length + entry_length > _MAX_BATCH_TEXT_LENGTH):
            yield batch
            batch, text_length = [], 0
        batch.append(entry)
        text_length += entry_length
    yield batch


def _build_batch(batch: list[Entry], is_forced: bool) -> Any:
    command = batch[0].command
    if command["type"] != "batch":
        command = {"type": "batch", "commands": [entry.command for entry in batch]}
    return command | {"force": True} if is_forced else command


@contextlib.contextmanager
def _keep_import_id(invocation: Invocation) -> Iterator[str]:
    """Yields --request-id, or else an id that is stored until the import of this file to this cluster succeeds."""
    if invocation.options.request_id:
        yield invocation.options.request_id
        return
    directory = os.path.join(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "clustermapctl")
    key = encode_body([invocation.client.config.cluster_id, os.path.abspath(invocation.options.file)])
    link_path = os.path.join(directory, f"import-{hashlib.sha256(key).hexdigest()}")
    import_id = generate_request_id()
    try:
        os.makedirs(directory, exist_ok=True)
        # A symbolic link is created together with its contents, in one atomic step.
        with contextlib.suppress(FileExistsError):
            os.symlink(import_id, link_path)
        import_id = os.readlink(link_path)
    except OSError as error:
        output.print_diagnostic(f"warning: {directory}: {error.strerror}; to resume, pass --request-id {import_id}")
    yield import_id
    if os.path.islink(link_path):
        os.remove(link_path)


def _apply_batches(
    invocation: Invocation, batches: list[list[Entry]], import_id: str, inventory: DaemonInventory
) -> dict[str, object]:
    invocation.recovery_hint = "the import is incomplete; run the same command again to resume it"
    total_count = sum(map(len, batches))
    applied_count = resumed_count = deleted_override_count = epoch = 0
    deleted_overrides: list[object] = []
    next_log_time = 0.0
    for index, batch in enumerate(batches):
        digest = hashlib.sha256(encode_body([import_id, index, _build_batch(batch, invocation.options.force)]))
        with locate_errors(invocation.options.file, batch, applied_count):
            request_id, applied_epoch = _read_attempts(invocation.client, f"import-{digest.hexdigest()[:24]}")
        if applied_epoch is None:
            pending = [entry for entry in batch if not inventory.is_in_map(entry.command)]
        elif invocation.options.request_id:
            pending = []
        else:
            pending = [entry for entry in batch if inventory.concerns_missing_daemon(entry.command)]
        if pending:
            with locate_errors(invocation.options.file, pending, applied_count):
                command = _build_batch(pending, invocation.options.force)
                result = invocation.client.submit_command(command, request_id)
            applied_epoch = result["epoch"]
            deleted_overrides += result.get("deleted_overrides", [])
            deleted_override_count += result.get("deleted_override_count", 0)
        epoch = max(epoch, applied_epoch or invocation.client.get_status()["epoch"])
        applied_count += len(batch)
        resumed_count += len(batch) - len(pending)
        is_last = applied_count == total_count
        if is_last or sys.stderr.isatty() or time.monotonic() >= next_log_time:
            progress = f"imported {applied_count}/{total_count} commands ({100 * applied_count // total_count}%)"
            output.print_diagnostic(progress, "\r" if sys.stderr.isatty() and not is_last else "\n")
            next_log_time = time.monotonic() + _LOG_PROGRESS_INTERVAL_S
    deletions = {"deleted_overrides": deleted_overrides, "deleted_override_count": deleted_override_count}
    return {"request_id": import_id, "resumed_count": resumed_count, "epoch": epoch, **deletions}


def _read_attempts(client: Client, request_id_prefix: str) -> tuple[str, int | None]:
    """Returns the first request id that has no result, and the epoch of the last applied attempt, if there is one."""
    attempt_index, applied_epoch = 0, None
    while True:
        request_id = f"{request_id_prefix}-{attempt_index}"
        try:
            applied_epoch = client.get_result(request_id).get("epoch", applied_epoch)
        except NotFoundError:
            return request_id, applied_epoch
        attempt_index += 1


def _preview_batches(invocation: Invocation, batches: list[list[Entry]]) -> Any:
    if len(batches) > 1:
        output.print_diagnostic(f"warning: each of the {len(batches)} batches is previewed without the earlier ones")
    previews: list[Any] = []
    for batch in batches:
        with locate_errors(invocation.options.file, batch, applied_count=0):
            previews.append(invocation.client.preview_command(_build_batch(batch, invocation.options.force)))
    return previews[0] | {
        "changes": [change for preview in previews for change in preview["changes"]],
        "change_count": sum(preview["change_count"] for preview in previews),
        "moved_pg_count": sum(preview["moved_pg_count"] for preview in previews),
        "moved_pg_count_is_estimate": len(previews) > 1 or previews[0]["moved_pg_count_is_estimate"],
    }
