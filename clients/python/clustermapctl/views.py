"""Formats response documents as lines of text."""

from collections.abc import Callable
from typing import Any

from clustermapctl.output import SHORT_HASH_LENGTH, format_count, format_fields, format_table, format_value, get_label

_MEMBER_COLUMNS = "id address state reachable epoch release offered_module"
_IDENTITY_FIELDS = ("id", "name", "pool", "pg", "flag", "scope", "key", "address", "client")


def make_table_renderer(column_names: str) -> Callable[[Any], list[str]]:
    return lambda document: format_table(document["items"], column_names)


def make_field_renderer(name: str) -> Callable[[Any], list[str]]:
    return lambda document: list(document[name].splitlines())


def render_record(document: Any) -> list[str]:
    return format_fields(document.get("item") or _omit_fields(document, "hash", "stale"))


def render_result(result: Any) -> list[str]:
    if result["status"] == "dry_run":
        return _render_preview(result)
    lines = [f"applied in epoch {result['epoch']} (log index {result['log_index']}, request id {result['request_id']})"]
    lines += [f"snapshot ids: {' '.join(map(str, result['snapshot_ids']))}"] if "snapshot_ids" in result else []
    lines += render_deleted_overrides(result)
    return lines + (render_barrier(result["barrier"]) if "barrier" in result else [])


def render_snapshot_id(result: Any) -> list[str]:
    return list(map(str, result["snapshot_ids"])) if "snapshot_ids" in result else render_result(result)


def render_token(result: Any) -> list[str]:
    return [result["token"]] if "token" in result else render_result(result)


def render_import(result: Any) -> list[str]:
    if result["status"] == "dry_run":
        skipped = [f"{format_count(result['resumed_count'], 'command')} would be skipped as applied"]
        return _render_preview(result) + skipped * bool(result["resumed_count"])
    if result["status"] == "incomplete":
        return [f"incomplete: the map lacks {format_count(len(result['missing_records']), 'record')} of this file"]
    resumed = f" ({result['resumed_count']} by an earlier run)" if result["resumed_count"] else ""
    summary = f"applied {format_count(result['command_count'], 'command')}{resumed}, up to epoch {result['epoch']}"
    return [summary, *render_deleted_overrides(result)]


def render_tombstones(document: Any) -> list[str]:
    rows = [item | disk for item in document["items"] for disk in item["disks"]]
    return make_table_renderer("id epoch host rack removed lost public_key")(document | {"items": rows})


def render_acting_sets(document: Any) -> list[str]:
    rows = [
        {"pool": group["pool"], "pg": pg, "daemons": [None if item < 0 else item for item in daemons]}
        for group in document["items"]
        for pg, daemons in group["acting_sets"].items()
    ]
    return format_table(rows, "pool pg daemons")


def render_safety(answer: Any) -> list[str]:
    return ["safe" if answer["is_safe"] else "not safe", *answer["reasons"]]


def _format_usage(daemon: Any, field: str) -> str | None:
    """Release 0.5 lacks `projected_bytes`."""
    return f"{daemon[field] / daemon['capacity_bytes']:.0%}" if field in daemon and daemon["capacity_bytes"] else None


def render_usage(usage: Any) -> list[str]:
    states = "clean degraded inactive unreported unplaced below_min_size".split()
    pools = [pool | {state: pool.get(f"{state}_pg_count") for state in states} for pool in usage["pools"]]
    daemons = [
        item | {name: _format_usage(item, f"{name}_bytes") for name in ("used", "projected")}
        for item in usage["daemons"]
    ]
    pool_lines = format_table(pools, " ".join(["name used_bytes quota_bytes full", *states]))
    return [*pool_lines, "", *format_table(daemons, "id used projected used_bytes capacity_bytes full")]


def render_propagation(document: Any) -> list[str]:
    slowest_lines = format_table(document["slowest"], "kind name state lag_ms")
    return [*render_record(_omit_fields(document, "slowest")), "", *slowest_lines]


def render_barrier(barrier: Any) -> list[str]:
    return [f"every up daemon holds epoch {barrier['barrier_epoch']}"]


def render_readiness(readiness: Any) -> list[str]:
    return [f"members {format_value(readiness['member_ids'])} vote, have quorum and are current"]


def render_status(status: Any) -> list[str]:
    reachable_count = sum(member["reachable"] for member in status["members"])
    is_healthy = status["quorum"] and not status["health"] and status.get("severity", "ok") == "ok"
    warning_count = format_count(len(status["health"]), "warning") if status["health"] else "no details for this token"
    fields = {
        "cluster": status.get("cluster_id"),
        "health": "ok" if is_healthy else f"{status.get('severity', 'warning')} ({warning_count})",
        "quorum": f"{format_value(status['quorum'])} ({reachable_count} of {len(status['members'])} members reachable)",
        "leader": status["leader_id"],
        "epoch": f"{status['epoch']} (hash {status['hash'][:SHORT_HASH_LENGTH]})",
        "generation": (status.get("generation") or {}).get("number"),
        "module": status["active_module"][:SHORT_HASH_LENGTH],
        "answered by": f"member {status['member_id']}",
    }
    if restart_counts := {role: count for role, count in status["restart_counts"].items() if count}:
        fields["restarts"] = restart_counts
    if "daemons" in status:
        fields["daemons"] = "{daemon_count} total, {up_count} up, {in_count} in, {weight:.2f} TiB".format_map(
            status["daemons"]
        )
    lines = [*format_fields(fields), "", *format_table(status["members"], _MEMBER_COLUMNS)]
    return lines + (["", *_render_warnings(status["health"])] if status["health"] else [])


def render_health(health: Any) -> list[str]:
    return [health["severity"], *_render_warnings(health["warnings"])]


def render_upgrade(upgrade: Any) -> list[str]:
    fields = {name: upgrade[name] for name in ("active_module", "pending", "can_finalize")}
    fields |= {"outdated_relays": upgrade["outdated_relays"]} if upgrade.get("outdated_relays") else {}
    return [*format_fields(fields), "", *format_table(upgrade["members"], _MEMBER_COLUMNS)]


def render_tree(topology: Any) -> list[str]:
    def make_row(name: str, node: Any) -> dict[str, Any]:
        state = "{up_count}/{daemon_count} up, {in_count}/{daemon_count} in".format_map(node)
        return {"name": name, "weight": node["weight"], "state": state}

    rows = [make_row("cluster", topology)]
    for rack in topology["racks"]:
        rows.append(make_row(f"  rack {rack['name']}" + (f" in site {rack['site']}" if "site" in rack else ""), rack))
        for host in rack["hosts"]:
            rows.append(make_row(f"    host {host['name']}", host))
            for daemon in host.get("daemons", []):
                state = f"{'up' if daemon['up'] else 'down'}, {'in' if daemon['in'] else 'out'}"
                rows.append(daemon | {"name": f"      daemon {daemon['id']}", "state": state})
    return format_table(rows, "name weight device_class state")


def render_audit_trail(page: Any) -> list[str]:
    rows = [entry | {"error": entry.get("error", {}).get("code")} for entry in page["items"]]
    return format_table(rows, "log_index timestamp_ms principal request_id status epoch error body")


def render_faults(page: Any) -> list[str]:
    lines = format_table(page["items"], "id timestamp_ms status principal stage fault function")
    if page["groups"]:
        lines += ["", "By cause:", *format_table(page["groups"], "count latest_id stage fault function detail")]
    return lines


def render_epoch(epoch: Any) -> list[str]:
    header = f"epoch {epoch['epoch']}  hash {epoch['hash']}  {format_count(epoch['change_count'], 'change')}"
    return [header, *map(_render_change, epoch["changes"])]


def render_diff(diff: Any) -> list[str]:
    header = f"epoch {diff['from_epoch']} to {diff['to_epoch']}: {format_count(len(diff['changes']), 'change')}"
    return [header, *map(_render_change, diff["changes"])]


def _make_history_row(item: Any) -> Any:
    row = item | {"change": _render_change(item).strip()}
    if commands := item.get("commands"):
        row["log_index"] = [command["log_index"] for command in commands]
        row["principal"] = sorted({command["principal"] for command in commands})
    return row


def render_history(history: Any) -> list[str]:
    rows = [_make_history_row(item) for item in history["items"]]
    lines = format_table(rows, "epoch log_index timestamp_ms principal change")
    if not history["complete"]:
        lines.append("earlier changes are beyond --limit or the retained history")
    elif (first_epoch := history["first_searched_epoch"]) > 1:
        lines.append(f"a record of this name that was deleted before epoch {first_epoch} is not shown (--lookback)")
    return lines


def _render_preview(preview: Any) -> list[str]:
    qualifier = "about " if preview["moved_pg_count_is_estimate"] else ""
    summary = (
        f"dry run on epoch {preview['epoch']}: {format_count(preview['change_count'], 'record')} would change, "
        f"{qualifier}{format_count(preview['moved_pg_count'], 'PG')} would move"
    )
    return [*map(_render_change, preview["changes"]), summary]


def render_deleted_overrides(result: Any) -> list[str]:
    if not result.get("deleted_override_count"):
        return []
    overrides, count = result["deleted_overrides"], result["deleted_override_count"]
    remainder = f", of which {len(overrides)} are listed" if len(overrides) < count else ""
    return [f"deleted {format_count(count, 'override')}{remainder}:", *format_table(overrides, "pool pg daemons")]


def _render_warnings(warnings: list[Any]) -> list[str]:
    return [line for item in warnings for line in (f"{item['code']}: {item['message']}", f"  remedy: {item['remedy']}")]


def _render_change(change: Any) -> str:
    """With `previous_item`, shows only the fields that identify the record or differ."""
    previous_item = change.get("previous_item")
    item = change["item"] or previous_item
    operation = change["operation"]
    if operation == "put" and "previous_item" in change:
        operation = "update" if previous_item else "create"
    if not item:
        return f"  {operation} {change['kind']} {change.get('name', change['key'])}"
    fields = []
    removed_fields = {name: None for name in previous_item or {} if name not in item}
    for name, value in _omit_fields(item | removed_fields, "version").items():
        if previous_item and previous_item.get(name) != value:
            previous_text = format_value(previous_item.get(name), name)
            fields.append(f"{get_label(name)}=({previous_text} -> {format_value(value, name)})")
        elif (value not in (None, []) or name == "instance_ids") and (not previous_item or name in _IDENTITY_FIELDS):
            fields.append(f"{get_label(name)}={format_value(value, name)}")
    return f"  {operation} {change['kind']} {' '.join(fields)}"


def _omit_fields(document: dict[str, Any], *names: str) -> dict[str, Any]:
    return {name: value for name, value in document.items() if name not in names}
