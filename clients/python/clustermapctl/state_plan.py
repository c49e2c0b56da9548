"""Derives the commands that take the map to a desired state."""

import time
from collections.abc import Iterator
from typing import Any, NamedTuple

from clustermap.transport import generate_request_id
from clustermapctl.command_files import split_requests
from clustermapctl.operation import UsageError
from clustermapctl.output import format_count
from clustermapctl.record_commands import REMOVED_KEY, is_set_explicitly, make_removal, plan_write
from clustermapctl.record_names import format_record_name
from clustermapctl.state_file import State, select_fields

_WEIGHT_DECIMALS = 6
_UNORDERED_FIELDS = ("public_keys", "sections", "sites")
_IMMUTABLE_POOL_FIELDS = ("id", "erasure", "object_hash")
# In any other field, null means that it is not managed.
_NULLABLE_FIELDS = ("device_class", "rack", "sections", "sites", "copies_per_site")
_RULE_FIELDS = ("failure_domain", "device_class", "sites", "copies_per_site")
_DEPENDENT_KINDS = ("override", "flag", "attribute", "client")
# What an item means by omitting these.
_DEFAULT_VALUES = {
    "sections": ["access", "pools", "topology"],
    "pinned": False,
    "needs_session_proofs": False,
    "sites": [],
    "copies_per_site": 0,
    "object_hash": "xxh64",
}
# An item omits these while they are unset, but a file that omitted them would not manage them.
_UNSET_VALUES: dict[str, dict[str, Any]] = {
    "pool": {"sites": None, "copies_per_site": None, "object_hash": "xxh64"},
    "override": {"pinned": False},
    "relay": {"rack": None},
    "agent": {"rack": None, "needs_session_proofs": False},
    "client": {"sections": None},
}
# The cluster's clock sets the expiry of a fence, and the local one its TTL.
_EXPIRY_TOLERANCE_MS = 60_000
_MAX_FENCE_TTL_MS = 315_360_000_000


class Step(NamedTuple):
    """`warning` names what the command destroys beyond what the file asks for."""

    record_name: str
    command: Any
    warning: str = ""
    needs_confirmation: bool = False
    is_pruning: bool = False

    @property
    def deletes_pool(self) -> bool:
        return bool(self.command["type"] == "pool.delete")


def _convert_item(kind: str, item: Any) -> dict[str, Any]:
    fields = select_fields(kind, _UNSET_VALUES.get(kind, {}) | item)
    if kind == "daemon" and item["public_key"] == REMOVED_KEY:
        fields["public_key"] = None
    if kind == "daemon" and not item["in"] and item["mark_in_on_boot"]:
        # The service has marked it out, or it has never booted. Neither is the operator's choice.
        del fields["in"]
        fields |= {"in": True} if item["up_from_epoch"] else {}
    return fields


def has_instance_state(item: Any) -> bool:
    """Whether the item of a client has an assignment or an attachment, which no file changes."""
    return item.get("instance_ids") is not None or bool(item.get("namespaces"))


def _list_used_racks(items: State) -> set[str]:
    return {item.get("rack") for kind in ("daemon", "relay", "agent") for item in items.get(kind, {}).values()}


def select_desired_state(items: State) -> State:
    """Omits what an orchestrator or a maintenance owns, and the site that an empty rack has kept."""
    used_racks = _list_used_racks(items)
    return {
        kind: {
            name: _convert_item(kind, item)
            for name, item in items[kind].items()
            if not item.get("owner")
            and (kind != "flag" or is_set_explicitly(item))
            and (kind != "rack" or item["rack"] in used_racks)
        }
        for kind in items
    }


def _normalize_value(name: str, value: Any) -> Any:
    if value is None or (value == "" and name in _NULLABLE_FIELDS):
        return _DEFAULT_VALUES.get(name)
    if name == "weight":
        return round(value, _WEIGHT_DECIMALS)
    if name in _UNORDERED_FIELDS:
        return sorted(value, key=str)
    return str(value) if name == "value" else value


def _find_differences(desired: Any, current: Any) -> dict[str, Any]:
    return {
        name: value
        for name, value in desired.items()
        if value != current.get(name) and (value is not None or name in _NULLABLE_FIELDS)
        if _normalize_value(name, value) != _normalize_value(name, current.get(name))
    }


def _rename_pools(kind: str, item: Any, new_names: dict[str, str]) -> Any:
    if field := {"pool": "name", "override": "pool"}.get(kind):
        return item | {field: new_names.get(item[field], item[field])}
    if kind == "client":
        return item | {"pools": {new_names.get(name, name): access for name, access in item["pools"].items()}}
    if kind == "attribute" and item["scope"].startswith("pool:") and item["scope"][5:] in new_names:
        return item | {"scope": "pool:" + new_names[item["scope"][5:]]}
    return item


class _Planner:
    def __init__(self, desired: State, items: State) -> None:
        self._desired = desired
        names_by_id = {item["id"]: item["name"] for item in items.get("pool", {}).values()}
        self._new_pool_names = {
            names_by_id[item["id"]]: item["name"]
            for item in desired.get("pool", {}).values()
            if names_by_id.get(item.get("id"), item["name"]) != item["name"]
        }
        for kind in items if self._new_pool_names else ():
            renamed_items = [_rename_pools(kind, item, self._new_pool_names) for item in items[kind].values()]
            items[kind] = {format_record_name(kind, item): item for item in renamed_items}
        self._items = items
        self._used_racks = _list_used_racks(items)
        self._has_booted_daemon = any(item["up_from_epoch"] for item in items.get("daemon", {}).values())
        self._sites = {item["rack"]: item["site"] for item in desired.get("rack", {}).values()}

    def rename_pools(self) -> Iterator[Step]:
        """A pool takes the name of another after that one's rename. A temporary name breaks a cycle."""
        pending_names = dict(self._new_pool_names)
        while pending_names:
            name = next((name for name in pending_names if pending_names[name] not in pending_names), None)
            name = name or next(iter(pending_names))
            new_name = final_name = pending_names.pop(name)
            if final_name in pending_names:
                new_name = generate_request_id()
                pending_names[new_name] = final_name
            yield Step(f"pool {final_name}", {"type": "pool.update", "name": name, "new_name": new_name})

    def add_fences(self) -> Iterator[Step]:
        for name, desired in self._desired.get("blocklist", {}).items():
            expiry_ms, now_ms = desired.get("expires_at_ms"), time.time() * 1000
            if expiry_ms and expiry_ms <= now_ms:
                continue
            expiry_ms = expiry_ms if expiry_ms and expiry_ms < now_ms + _MAX_FENCE_TTL_MS else None
            if (item := self._items["blocklist"].get(name)) and (
                not item["expires_at_ms"] or (expiry_ms and item["expires_at_ms"] + _EXPIRY_TOLERANCE_MS >= expiry_ms)
            ):
                continue
            yield Step(name, plan_write("blocklist", desired | {"expires_at_ms": expiry_ms}, None)[0])

    def remove_records(self, *kinds: str) -> Iterator[Step]:
        for kind in kinds:
            items = self._items[kind] if kind in self._desired else {}
            extra_items = {name: item for name, item in items.items() if name not in self._desired[kind]}
            for name in select_desired_state(self._items | {kind: extra_items})[kind] if extra_items else ():
                if kind == "client" and has_instance_state(extra_items[name]):
                    continue
                command = make_removal(kind, extra_items[name])
                # Meanwhile, an orchestrator may create a client of that name, or an operator a pool.
                condition = {"if_version": extra_items[name]["version"]} if kind in ("client", "pool") else {}
                yield Step(name, command | condition, is_pruning=True)

    def move_racks(self, are_used: bool) -> Iterator[Step]:
        """A rack can get a site only while it has a daemon, a relay or an agent."""
        for step in self.write_records("rack"):
            if (step.command["rack"] in self._used_racks) == are_used:
                yield step

    def move_hosts(self, prunes: bool) -> Iterator[Step]:
        desired_racks: dict[str, str] = {}
        for name, item in self._desired.get("daemon", {}).items():
            if desired_racks.setdefault(item["host"], item["rack"]) != item["rack"]:
                racks = f"{desired_racks[item['host']]} and {item['rack']}"
                raise UsageError(f"{name}: the file has the host {item['host']} in the racks {racks}")
        current_racks = {item["host"]: item["rack"] for item in self._items.get("daemon", {}).values()}
        for host, rack in desired_racks.items():
            if current_racks.get(host, rack) != rack:
                yield Step(f"host {host}", self._add_site({"type": "host.move", "host": host, "rack": rack}))
        for name, item in self._items.get("daemon", {}).items():
            rack = desired_racks.get(item["host"], item["rack"])
            if rack != item["rack"] and not prunes and name not in self._desired["daemon"]:
                raise UsageError(
                    f"the file moves the host {item['host']} from the rack {item['rack']} to {rack}, but omits its "
                    f"{name}; correct the rack, or list every daemon of the host"
                )
            self._items["daemon"][name] = item | {"rack": rack}

    def _add_site(self, command: Any) -> Any:
        """A daemon must not be outside every site in between, even if the batch ends there."""
        is_placed = command["type"] in ("daemon.create", "host.move") and command["rack"] in self._sites
        return command | {"site": self._sites[command["rack"]]} if is_placed else command

    def write_records(self, *kinds: str) -> Iterator[Step]:
        for kind in kinds:
            desired_items = list(self._desired.get(kind, {}).items())
            if kind == "pool":  # An id below one that was used may be that of a deleted pool.
                desired_items.sort(key=lambda pair: pair[1].get("id") or float("inf"))
            for name, desired in desired_items:
                for command in self._plan_record(kind, name, desired):
                    yield self._make_step(kind, name, self._add_site(command))

    def reduces_capacity(self, step: Step) -> bool:
        """The guards permit such a step only after those that add capacity, or that move a pool off the daemon."""
        item = self._items.get("daemon", {}).get(step.record_name)
        is_lighter = item and step.command["type"] == "daemon.reweight" and step.command["weight"] < item["weight"]
        return bool(is_lighter or (item and step.command["type"] == "daemon.mark_out"))

    def _make_step(self, kind: str, name: str, command: Any) -> Step:
        item = self._items[kind].get(name, {})
        if command["type"] == "client.grant":
            # Meanwhile, an orchestrator may create the client, or become its owner.
            command |= {"if_version": item.get("version", 0)}
            if owner := item.get("owner"):
                warning = f"{name} belongs to the orchestrator {owner}, and the file replaces its keys and pools"
                return Step(name, command, warning, needs_confirmation=True)
        if command["type"] == "override.set" and command.get("pinned") and not self._has_booted_daemon:
            # The pin declares where another system has put the data, and no copy depends on this map yet.
            return Step(name, command | {"force": True})
        if command["type"] == "pool.update":
            return Step(name, command, self._describe_deleted_overrides(command))
        return Step(name, command)

    def _describe_deleted_overrides(self, update: Any) -> str:
        if update.keys().isdisjoint({"size", *_RULE_FIELDS}):
            return ""
        listed_items = self._desired.get("override", {})
        for name, item in listed_items.items():
            if item["pool"] == update["name"] and len(item["daemons"]) != update.get("size", len(item["daemons"])):
                raise UsageError(
                    f"{name} has {format_count(len(item['daemons']), 'daemon')}, but the new size of its pool is "
                    f"{update['size']}; give each override of the pool that many, with -1 for one that placement "
                    "chooses, or remove them from the file"
                )
        count = sum(
            item["pool"] == update["name"]
            and (name not in listed_items if "size" in update else not item.get("pinned"))
            for name, item in self._items["override"].items()
        )
        overrides = f"{format_count(count, 'override')} of pool {update['name']}"
        if "size" in update:
            return f"the new size deletes {overrides}, whose data then moves" if count else ""
        return f"the new rule deletes each that breaks it among {overrides}" if count else ""

    def _plan_record(self, kind: str, name: str, desired: Any) -> list[Any]:
        item = self._items[kind].get(name)
        if item is None or (kind == "flag" and not is_set_explicitly(item)):
            is_marked = desired.get("in") is not None
            return plan_write(kind, desired | {"in": desired.get("in"), "mark_in_on_boot": not is_marked}, None)
        current = _convert_item(kind, item)
        differences = _find_differences(desired, current)
        if not differences:
            return []
        if kind == "pool" and (names := [field for field in _IMMUTABLE_POOL_FIELDS if field in differences]):
            raise UsageError(f"{name}: {names[0]} is {current.get(names[0])} in the map, and cannot be changed")
        key_commands = []
        if kind == "daemon" and "public_key" in differences:
            if current["public_key"]:
                raise UsageError(f"{name}: the public_key differs, which means a new disk; use `daemon replace`")
            key_commands = [{"type": "daemon.set_key", "id": item["id"], "public_key": desired["public_key"]}]
        if kind == "pool" and "size" in differences and "min_size" not in desired:
            del current["min_size"]  # The service then chooses it.
        return key_commands + plan_write(kind, current | differences, current)


def _mark_divided_resizes(steps: list[Step]) -> list[Step]:
    """A new size deletes the pool's overrides, which is atomic only with those that the same batch sets again."""
    marked_steps: list[Step] = []
    for batch in split_requests(steps, lambda step: step.command):
        later_steps = steps[len(marked_steps) + len(batch):]
        for step in batch:
            if step.command["type"] == "pool.update" and "size" in step.command:
                name = step.command["name"]
                commands = (later.command for later in later_steps if later.command["type"] == "override.set")
                if count := sum(command["pool"] == name for command in commands):
                    text = f"the new size deletes {format_count(count, 'override')} of pool {name} until a later batch"
                    warning = "; ".join(filter(None, [step.warning, f"{text} sets them again"]))
                    step = step._replace(warning=warning, needs_confirmation=True)
            marked_steps.append(step)
    return marked_steps


def plan_steps(desired: State, items: State, prunes: bool) -> list[Step]:
    """Modifies `items`, those of the map. A record is written after those it refers to, and deleted before them."""
    planner = _Planner(desired, items)
    steps = [
        *planner.add_fences(),
        *planner.rename_pools(),
        *planner.write_records("capacity_threshold"),
        *(planner.remove_records(*_DEPENDENT_KINDS, "rack") if prunes else ()),
        *planner.move_racks(are_used=True),
        *planner.move_hosts(prunes),
        *planner.write_records("daemon", "relay", "agent"),
        *planner.move_racks(are_used=False),
        *planner.write_records("pool", *_DEPENDENT_KINDS),
    ]
    steps.sort(key=planner.reduces_capacity)
    steps += planner.remove_records("pool", "daemon", "relay", "agent", "capacity_threshold") if prunes else ()
    return _mark_divided_resizes(steps)
