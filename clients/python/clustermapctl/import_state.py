"""Compares the records that a file of commands creates with those in the map."""

from collections.abc import Iterable
from typing import Any

from clustermap import Client
from clustermapctl.command_files import flatten_commands

# For each kind of record: its list route, the field that identifies it, and the commands that create and delete it.
_KINDS = {
    "daemon": ("/v1/daemons", "id", "daemon.create", "daemon.remove"),
    "pool": ("/v1/pools", "name", "pool.create", "pool.delete"),
    "client": ("/v1/clients", "name", "client.grant", "client.revoke"),
    "token": ("/v1/tokens", "name", "token.create", "token.revoke"),
    "relay": ("/v1/relays", "name", "relay.add", "relay.remove"),
    "agent": ("/v1/agents", "host", "agent.add", "agent.remove"),
}
_WEIGHT_RESOLUTION = 0.000001


def _read_records(client: Client, kind: str) -> dict[str, Any]:
    path, field, _, _ = _KINDS[kind]
    items = client.read_list(path, {"consistency": "linearizable"})["items"]
    return {_format_key(item.get(field)): item for item in items}


def _format_key(value: object) -> str:
    return f"{value:.0f}" if isinstance(value, float) and value.is_integer() else str(value)


def _list_keys(commands: Iterable[Any], kind: str) -> tuple[set[str], set[str]]:
    """Returns the keys that exist after `commands`, and those that any of them deletes or renames."""
    _, field, creation_type, deletion_type = _KINDS[kind]
    created_keys, deleted_keys = set(), set()
    for command in flatten_commands(commands):
        key = _format_key(command.get(field))
        if command["type"] == creation_type:
            created_keys.add(key)
        elif command["type"] == deletion_type or (kind == "pool" and "new_name" in command):
            created_keys.discard(key)
            deleted_keys.add(key)
    return created_keys, deleted_keys


def list_missing_records(client: Client, commands: list[Any]) -> list[str]:
    """Names each record that `commands` create and keep, and that the map lacks."""
    missing_records = []
    for kind in _KINDS:
        if created_keys := _list_keys(commands, kind)[0]:
            missing_records += [f"{kind} {key}" for key in sorted(created_keys - _read_records(client, kind).keys())]
    return missing_records


class DaemonInventory:
    """The daemons that `commands` create and never remove, as the map had them before this run."""

    def __init__(self, client: Client, commands: list[Any]) -> None:
        created_keys, deleted_keys = _list_keys(commands, "daemon")
        self._keys = created_keys - deleted_keys
        self._daemons = _read_records(client, "daemon") if self._keys else {}
        # A daemon with a public key is a credential, whose removal may have been a revocation.
        keyed_commands = (command for command in flatten_commands(commands) if "public_key" in command)
        self._missing_keys = self._keys - self._daemons.keys() - _list_keys(keyed_commands, "daemon")[0]

    def concerns_missing_daemon(self, command: Any) -> bool:
        return command["type"].startswith("daemon.") and _format_key(command.get("id")) in self._missing_keys

    def is_in_map(self, command: Any) -> bool:
        """True for the creation of a daemon that exists with exactly these fields."""
        key = _format_key(command.get("id"))
        if command["type"] != "daemon.create" or key not in self._keys or key not in self._daemons:
            return False
        daemon, weight = self._daemons[key], command.get("weight")
        names = {"host", "rack", "device_class", "public_key"} | command.keys() - {"type", "weight", "force"}
        has_same_weight = isinstance(weight, int | float) and abs(weight - daemon["weight"]) < _WEIGHT_RESOLUTION
        return has_same_weight and all(command.get(name) == daemon.get(name) for name in names)
