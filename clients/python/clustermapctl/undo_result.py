"""Compares the dry run of an undo with the records that it must restore."""

import math
from collections.abc import Callable
from typing import Any

from clustermapctl import output
from clustermapctl.operation import UsageError
from clustermapctl.pool_renames import is_pool_rename
from clustermapctl.record_names import format_changed_name, format_record_name
from clustermapctl.undo_plan import UndoPlan, list_targets

# Every other field must be restored, also one of a later release. These are the state that the service sets itself,
# and the names of pools that the record's key already identifies.
_IGNORED_FIELDS = set(
    "version up addresses up_from_epoch instance_id serves_by_peering down_since_ms down_reason down_reporters "
    "recent_down_count mark_in_on_boot full pool scope".split()
)


def _normalize_item(item: Any, new_pool_names: dict[str, str]) -> dict[str, Any]:
    fields = {name: value for name, value in (item or {}).items() if name not in _IGNORED_FIELDS}
    grants = {new_pool_names.get(name, name): access for name, access in fields.get("pools", {}).items()}
    fields["namespaces"] = [
        grant | {"pool": new_pool_names.get(grant["pool"], grant["pool"])} for grant in fields.get("namespaces", [])
    ]
    return fields | {"existence": item is not None, "pools": grants, "expires_at_ms": bool(fields.get("expires_at_ms"))}


def _read_previewed_items(plan: UndoPlan, preview: Any, preview_commands: Callable[[list[Any]], Any]) -> dict[str, Any]:
    """A long preview is truncated, so the commands of the records that it omits are previewed again by themselves."""
    items_by_key = {change["key"]: change["item"] for change in preview["changes"]}
    while len(preview["changes"]) < preview["change_count"]:
        names = {format_changed_name(change) for change in plan.changes if change["key"] not in items_by_key}
        if not names:
            break
        targets, known_count = names | {name.split()[0] for name in names}, len(items_by_key)
        preview = preview_commands([command for command in plan.commands if list_targets([command]) & targets])
        items_by_key = {change["key"]: change["item"] for change in preview["changes"]} | items_by_key
        if len(items_by_key) == known_count and len(preview["changes"]) < preview["change_count"]:
            raise UsageError(f"no dry run shows that {output.format_names(sorted(names))} would be restored")
    return items_by_key


def check_restored_items(plan: UndoPlan, preview: Any, preview_commands: Callable[[list[Any]], Any]) -> None:
    """Raises UsageError if `preview` shows that a record of `plan` would differ from its earlier item."""
    items_by_key = _read_previewed_items(plan, preview, preview_commands)
    new_pool_names = {command["name"]: command["new_name"] for command in filter(is_pool_rename, plan.commands)}
    for change in plan.changes:
        expected = _normalize_item(change["previous_item"], new_pool_names)
        actual = _normalize_item(items_by_key.get(change["key"], change["item"]), {})
        if names := sorted(name for name in expected | actual if expected.get(name) != actual.get(name)):
            reason = f"no command reverts its {output.format_names(names)}"
            raise UsageError(f"{format_changed_name(change)} cannot be restored: {reason}")


def correct_fence_ttls(plan: UndoPlan, preview: Any, get_commit_delay_ms: Callable[[int], int]) -> None:
    """`plan` has TTLs by the local clock, and `preview` their expiry by the cluster's. Fences are its first changes.

    `get_commit_delay_ms` takes a fence's version, and returns how long it would have outlasted its `expires_at_ms`.
    """

    def list_fences(changes: list[Any], field: str) -> dict[str, Any]:
        fences = (change for change in changes if change["kind"] == "blocklist" and change[field])
        return {format_changed_name(change): change[field] for change in fences}

    expected_fences = list_fences(plan.changes, "previous_item")
    actual_fences = list_fences(preview["changes"], "item")
    for command in plan.commands:
        if "ttl_seconds" in command and (name := format_record_name("blocklist", command)) in actual_fences:
            end_time_ms = expected_fences[name]["expires_at_ms"] + get_commit_delay_ms(expected_fences[name]["version"])
            correction_s = math.ceil((end_time_ms - actual_fences[name]["expires_at_ms"]) / 1000)
            command["ttl_seconds"] = max(1, command["ttl_seconds"] + correction_s)
