"""The dry run of an import. The service previews one request, so the batches are merged into as few as it takes."""

from collections.abc import Iterable, Iterator
from typing import Any

from clustermap import Client, RefusedError, RejectedError
from clustermapctl import output
from clustermapctl.command_files import Entry, flatten_commands, locate_errors, split_requests
from clustermapctl.import_batches import Batch, ImportFile, build_command
from clustermapctl.import_state import DaemonInventory
from clustermapctl.operation import Invocation
from clustermapctl.record_names import LISTED_KINDS, format_record_name

# A preview lists only the published records, and these commands write others.
_UNPUBLISHED_COMMAND_PREFIXES = ("backup.", "budget.", "token.")


def _iterate_commands(entries: Iterable[Entry]) -> Iterator[Entry]:
    """Yields each command of a batch in the file as an entry of its own."""
    for entry in entries:
        commands = entry.command.get("commands")
        if entry.command["type"] != "batch" or not commands or entry.command.keys() - {"type", "commands", "force"}:
            yield entry
            continue
        force = {name: entry.command[name] for name in entry.command.keys() & {"force"}}
        for command in commands:
            yield Entry(entry.line_number, force | command)


def _merge_entries(entries: Iterable[Entry]) -> list[list[Entry]]:
    return split_requests(_iterate_commands(entries), lambda entry: entry.command)


def _list_record_names(command: Any, includes_location: bool) -> set[str]:
    """Returns the names of the records, hosts and racks that the valid `command` writes or refers to."""
    kind = command["type"].partition(".")[0]
    names = {format_record_name(kind, command)} if kind in LISTED_KINDS else set()
    names |= {f"daemon {daemon_id}" for daemon_id in command.get("daemons", ())}
    names |= {f"pool {name}" for name in [command.get("pool"), command.get("new_name"), *command.get("pools", ())]}
    names |= {f"client {command.get('client')}", command.get("scope", "").replace(":", " ", 1)}
    if includes_location:
        names |= {f"{field} {command[field]}" for field in ("host", "rack", "site") if field in command}
    return names - {"", "cluster", "pool None", "client None"}


def _may_depend_on(error: RejectedError, entries: list[Entry], earlier_entries: list[Entry]) -> bool:
    """Whether `earlier_entries`, which the preview of `entries` lacks, may prevent its `error`."""
    if error.code == "unsafe_change" or error.command_index is None or entries[0].command["type"] == "batch":
        return bool(earlier_entries)
    names = _list_record_names(entries[error.command_index].command, error.code != "already_exists")
    return any(names & _list_record_names(entry.command, True) for entry in earlier_entries)


def _preview_changes(client: Client, entries: list[Entry]) -> list[Any] | None:
    """Returns the keys and items that one request with `entries` would write, or None if no preview shows them all."""
    commands = flatten_commands(entry.command for entry in entries)
    if any(command["type"].startswith(_UNPUBLISHED_COMMAND_PREFIXES) for command in commands):
        return None
    try:
        preview: Any = client.preview_command(build_command(entries, is_forced=True))
    except (RefusedError, RejectedError):
        return None
    # A version is the index at which the preview ran.
    changes = [(change["key"], change["item"] and change["item"] | {"version": 0}) for change in preview["changes"]]
    return changes if len(changes) == preview["change_count"] else None


def is_repetition_without_effect(client: Client, file: ImportFile, applied_digests: list[str]) -> bool:
    """Whether dry runs prove that `file` gives the same map with and without its commands in `applied_digests`."""
    pending_entries = {index: entry for index, entry, _ in file.iterate_pending_entries(applied_digests)}
    applied_indexes = [index for index, entry in enumerate(file.entries) if pending_entries.get(index) != entry]
    end_index = max(applied_indexes, default=-1) + 1
    start_index = min(end_index, *pending_entries, len(file.entries))
    inventory = DaemonInventory(client, [entry.command for entry in file.entries])

    def list_requests(entries: Iterable[Entry]) -> list[list[Entry]]:
        return _merge_entries(entry for entry in entries if not inventory.is_in_map(entry.command))

    if any(_preview_changes(client, entries) != [] for entries in list_requests(file.entries[:start_index])):
        return False
    # From `start_index` on, an applied command may depend on a pending one, so both must be in one request.
    whole_requests = list_requests(file.entries[start_index:end_index])
    if len(whole_requests) != 1:
        return not whole_requests
    pending_requests = list_requests(entry for index, entry in pending_entries.items() if index < end_index)
    changes = _preview_changes(client, whole_requests[0])
    pending_changes = _preview_changes(client, pending_requests[0]) if pending_requests else []
    return changes is not None and changes == pending_changes


def preview_import(invocation: Invocation, batches: list[Batch]) -> Any:
    client, options = invocation.client, invocation.options
    previews: list[Any] = []
    earlier_entries: list[Entry] = []
    unverified_count = 0
    for entries in _merge_entries(entry for batch in batches for entry in batch.entries):
        with locate_errors(options.file, entries, applied_count=0):
            try:
                previews.append(client.preview_command(build_command(entries, options.force)))
            except RejectedError as error:
                if not _may_depend_on(error, entries, earlier_entries):
                    raise
                unverified_count += len(entries)
                output.print_diagnostic(
                    f"warning: lines {entries[0].line_number} to {entries[-1].line_number} are valid, but their effect "
                    "depends on earlier lines that do not fit into the same dry run"
                )
        earlier_entries += entries
    return (previews[0] if previews else {"status": "dry_run", "epoch": client.get_status()["epoch"]}) | {
        "changes": [change for preview in previews for change in preview["changes"]],
        "change_count": sum(preview["change_count"] for preview in previews),
        "moved_pg_count": sum(preview["moved_pg_count"] for preview in previews),
        "moved_pg_count_is_estimate": len(previews) > 1 or any(item["moved_pg_count_is_estimate"] for item in previews),
        "unverified_count": unverified_count,
    }
