"""Compares the records that a file of commands creates with those in the map."""

from typing import Any

from clustermap import Client
from clustermapctl import epochs
from clustermapctl.command_files import flatten_commands
from clustermapctl.record_names import LISTED_KINDS, convert_maintenance, format_record_name

_WEIGHT_RESOLUTION = 0.000001


def read_records(client: Client, kind: str) -> dict[str, Any]:
    items = client.read_list(LISTED_KINDS[kind].path.partition("/{")[0], {"consistency": "linearizable"})["items"]
    return {format_record_name(kind, item): item for item in items}


def _list_dependencies(kind: str, creation: Any) -> set[str]:
    """A command that changes one of these may delete or rename the record without naming it."""
    if kind == "override":
        return {f"pool {creation['pool']}", f"rules {creation['pool']}", "topology"}
    scope_kind, _, name = creation.get("scope", "").partition(":")
    if scope_kind in ("pool", "daemon"):
        return {format_record_name(scope_kind, {"name": name, "id": name})}
    return {"topology"} if name else set()


def _list_changed_dependencies(command: Any) -> set[str]:
    """Omits the record that `command` names."""
    if command["type"] in ("daemon.remove", "daemon.update", "host.move"):
        return {"topology"}
    return {f"rules {command['name']}"} if command["type"] == "pool.update" else set()


def _list_kept_records(commands: list[Any]) -> dict[str, dict[str, Any]]:
    """By kind and name, returns the last creation of each record that no later command of `commands` may delete."""
    creations: dict[str, dict[str, Any]] = {kind: {} for kind in LISTED_KINDS}
    ended_names: set[str] = set()
    for command in map(convert_maintenance, reversed(list(flatten_commands(commands)))):
        ended_names |= _list_changed_dependencies(command)
        if (kind := command["type"].partition(".")[0]) not in LISTED_KINDS:
            continue
        name = format_record_name(kind, command)
        if command["type"] == LISTED_KINDS[kind].removal or "new_name" in command:
            ended_names.add(name)
        elif command["type"] == LISTED_KINDS[kind].creation:
            if ended_names.isdisjoint({name} | _list_dependencies(kind, command)):
                creations[kind].setdefault(name, command)
    return creations


def list_created_records(commands: list[Any]) -> set[str]:
    return {name for creations in _list_kept_records(commands).values() for name in creations}


def _read_age_s(client: Client, log_index: int) -> float:
    """Returns the time from the command at `log_index` to the newest one, or infinity if it is not retained."""
    if not log_index or (result := epochs.find_result(client, log_index)) is None:
        return float("inf")
    newest = client.read_json("/v1/commands", {"order": "desc", "limit": 1, "consistency": "linearizable"})["items"][0]
    return float(newest["timestamp_ms"] - result["timestamp_ms"]) / 1000


def list_missing_records(client: Client, commands: list[Any], first_log_index: int) -> list[str]:
    """Names each record that the applied `commands` create and keep, and that the map lacks.

    It omits a fence that may have expired since `first_log_index`, which is that of the first batch, or 0 if unknown.
    """
    ttls_by_name = {}
    for kind, creations in _list_kept_records(commands).items():
        for name in sorted(creations.keys() - read_records(client, kind).keys()) if creations else ():
            ttls_by_name[name] = creations[name].get("ttl_seconds") if kind == "blocklist" else None
    age_s = _read_age_s(client, first_log_index) if any(ttls_by_name.values()) else 0
    return [name for name, ttl_s in ttls_by_name.items() if ttl_s is None or ttl_s > age_s]


class DaemonInventory:
    """The daemons that `commands` create and never remove, as the map had them before this run."""

    def __init__(self, client: Client, commands: list[Any]) -> None:
        daemon_commands = [command for command in flatten_commands(commands) if command["type"].startswith("daemon.")]
        named_commands = [(format_record_name("daemon", command), command) for command in daemon_commands]
        self._keys = {key for key, command in named_commands if command["type"] == "daemon.create"}
        self._keys -= {key for key, command in named_commands if command["type"] == "daemon.remove"}
        self._daemons = read_records(client, "daemon") if self._keys else {}

    def is_in_map(self, command: Any) -> bool:
        """True for the creation of a daemon that exists with exactly these fields."""
        key = format_record_name("daemon", command) if command["type"] == "daemon.create" else ""
        if key not in self._keys or key not in self._daemons:
            return False
        daemon, weight = self._daemons[key], command.get("weight")
        names = {"host", "rack", "device_class", "public_key"} | command.keys() - {"type", "weight", "force"}
        has_same_weight = isinstance(weight, int | float) and abs(weight - daemon["weight"]) < _WEIGHT_RESOLUTION
        return has_same_weight and all(command.get(name) == daemon.get(name) for name in names)
