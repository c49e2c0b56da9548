"""Derives the commands that give one record the value of an item, for `undo` and `apply`."""

import base64
import hashlib
import math
import time
from collections.abc import Iterable, Iterator
from typing import Any

from clustermapctl.record_names import RECORD_KINDS, select_identity

# As in src/map/removed_key.h.
REMOVED_KEY = base64.b64encode(hashlib.sha256(b"clustermap: removed key").digest()).decode()
# The fields of an item that its creation command takes besides the identity.
_WRITTEN_FIELDS = {
    "agent": "public_key rack needs_session_proofs",
    "attribute": "value",
    "capacity_threshold": "nearly_full_percent move_limit_percent full_percent",
    "client": "public_keys pools sections",
    "daemon": "host rack weight device_class public_key",
    "override": "daemons pinned",
    "pool": "pg_count id size erasure min_size failure_domain device_class quota_bytes sites copies_per_site "
    "placement_version object_hash",
    "relay": "address rack",
}
# A command that omits one of these fields keeps its value.
_UNRESTRICTED_VALUES = {"sections": ["topology", "pools", "access"], "rack": ""}
# What clears a field in an update, unless it is an empty string.
_EMPTY_VALUES: dict[str, Any] = {"sites": [], "copies_per_site": 0}


def _select_differences(target: Any, current: Any, names: str) -> dict[str, Any]:
    return {
        name: _EMPTY_VALUES.get(name, "") if target.get(name) is None else target[name]
        for name in names.split()
        if target.get(name) != current.get(name)
    }


def _update_daemon(target: Any, current: Any, is_host_moved: bool) -> Iterator[dict[str, Any]]:
    identity = {"id": target["id"]}
    if weight := _select_differences(target, current, "weight"):
        yield {"type": "daemon.reweight"} | identity | weight
    if location := _select_differences(target, current, "host device_class" + " rack" * (not is_host_moved)):
        yield {"type": "daemon.update"} | identity | location
    if target.get("in") != current.get("in"):
        yield {"type": "daemon.mark_in" if target["in"] else "daemon.mark_out"} | identity


def _update_pool(target: Any, current: Any) -> Iterator[dict[str, Any]]:
    names = "size min_size pg_count quota_bytes failure_domain device_class sites copies_per_site placement_version"
    fields = _select_differences(target, current, names)
    fields |= {"min_size": target["min_size"]} if "size" in fields and "min_size" in target else {}
    update = {"type": "pool.update", "name": current["name"]}
    if fields:
        yield update | fields
    if target["name"] != current["name"]:
        yield update | {"new_name": target["name"]}


def _write_record(kind: str, target: Any, current: Any) -> Iterator[dict[str, Any]]:
    command_type, names = RECORD_KINDS[kind].creation, _WRITTEN_FIELDS.get(kind, "")
    identity = select_identity(kind, target)
    fields = {name: target[name] for name in names.split() if target.get(name) is not None}
    fields = {name: value for name, value in _UNRESTRICTED_VALUES.items() if (current or {}).get(name)} | fields
    if "erasure" in fields:
        fields.pop("size", None)
    if kind == "client" and target.get("owner") != (current or {}).get("owner") and "owner" in target:
        fields["owner"] = target["owner"]
    if kind == "blocklist" and target["expires_at_ms"]:
        fields["ttl_seconds"] = max(1, math.ceil(target["expires_at_ms"] / 1000 - time.time()))
        # Otherwise the entry would keep the later expiry.
        fields |= {"force": True} if current else {}
    yield {"type": command_type} | identity | fields
    if kind == "daemon" and (target["in"] or not target["mark_in_on_boot"]):
        yield {"type": "daemon.mark_in" if target["in"] else "daemon.mark_out"} | identity
    assignment_names = ("instance_ids", "instance_keys")
    if kind == "client" and any(target.get(name) != (current or {}).get(name) for name in assignment_names):
        assignment = {name: target[name] for name in assignment_names if name in target}
        # An instance that stays assigned would keep its key.
        if bound_ids := set((current or {}).get("instance_keys", ())) & set(target.get("instance_ids", ())):
            assignment["instance_keys"] = dict.fromkeys(sorted(bound_ids), "") | target.get("instance_keys", {})
        yield {"type": "client.assign" if assignment else "client.unassign"} | identity | assignment


def _write_attachments(target: Any, current: Any) -> Iterator[dict[str, Any]]:
    """A changed attachment is detached first, so that a batch can put every detachment before every attachment."""
    target_grants, current_grants = target.get("namespaces", []), (current or {}).get("namespaces", [])
    for grant in current_grants:
        if grant not in target_grants:
            identity = {"pool": grant["pool"], "namespace": grant["namespace"], "client": target["name"]}
            yield {"type": "namespace.detach"} | identity
    for grant in target_grants:
        if grant not in current_grants:
            yield {"type": "namespace.attach", "client": target["name"]} | grant


def _is_maintenance(flag: Any) -> bool:
    return flag is not None and bool(flag.get("maintenance"))


def is_set_explicitly(flag: Any) -> bool:
    """Whether flag.set has set the item `flag`, which may be None, with or without a maintenance."""
    return flag is not None and bool(not flag.get("maintenance") or flag.get("outlasts_maintenance"))


def plan_flag(target: Any, current: Any) -> list[dict[str, Any]]:
    """Either item may be None. flag.set and maintenance.enter each own a part of the record."""
    identity = select_identity("flag", target or current)
    removals, additions = [], []
    for has_part, fields, addition_type, removal_type in [
        (is_set_explicitly, identity, "flag.set", "flag.unset"),
        (_is_maintenance, {"scope": identity["scope"]}, "maintenance.enter", "maintenance.exit"),
    ]:
        if has_part(current) and not has_part(target):
            removals.append({"type": removal_type} | fields)
        if has_part(target) and not has_part(current):
            additions.append({"type": addition_type} | fields)
    return removals + additions


def plan_write(kind: str, target: Any, current: Any, is_host_moved: bool = False) -> list[dict[str, Any]]:
    """`current` is None for a new record. With `is_host_moved`, a host.move gives a daemon its rack."""
    if kind == "rack":
        return [{"type": "rack.move", "rack": target["rack"], "site": target["site"]}]
    if kind == "flag":
        return plan_flag(target, current)
    if kind == "client":
        return [*_write_record(kind, target, current), *_write_attachments(target, current)]
    if kind == "pool" and current is not None:
        return list(_update_pool(target, current))
    if kind == "daemon" and current is not None:
        return list(_update_daemon(target, current, is_host_moved))
    return list(_write_record(kind, target, current))


def correct_agent_racks(agents: Iterable[Any], daemons: Iterable[Any]) -> None:
    """An agent keeps its stored rack after host.move, but agent.add accepts only that of the host's daemons."""
    racks_by_host = {daemon["host"]: daemon["rack"] for daemon in daemons}
    for agent in agents:
        if agent.get("rack"):
            agent["rack"] = racks_by_host.get(agent["host"], agent["rack"])


def make_removal(kind: str, item: Any) -> dict[str, Any]:
    command = {"type": RECORD_KINDS[kind].removal} | select_identity(kind, item)
    if kind == "pool":
        return command | {"confirm": item["name"]}
    return command | {"site": ""} if kind == "rack" else command
