"""Commands refer to daemons by id and to hosts and racks by name, which another one can reuse after a removal."""

from typing import Any

from clustermap import Client
from clustermapctl import epochs
from clustermapctl.record_names import format_changed_name, format_record_name

_SCOPED_WRITE_TYPES = ("attribute.set", "flag.set", "maintenance.enter")
_TOPOLOGY_PREFIXES = ("daemon:", "host:", "rack:", "site:", "device_class:")


def list_topology_references(commands: list[Any]) -> list[str]:
    """Returns the daemons, hosts, racks, sites and classes for which `commands` write a dependent record."""
    scopes = {command.get("scope", "") for command in commands if command["type"] in _SCOPED_WRITE_TYPES}
    overrides = [command for command in commands if command["type"] == "override.set"]
    scopes |= {f"daemon:{daemon_id}" for command in overrides for daemon_id in command["daemons"]}
    return sorted(scope for scope in scopes if scope.startswith(_TOPOLOGY_PREFIXES))


def list_repeated_moves(later_commands: list[Any], changes: list[Any]) -> set[str]:
    """Returns the names of the daemons whose rack is among `changes`, and is also set by one of `later_commands`."""
    rack_commands = [command for command in later_commands if "rack" in command]
    hosts = {command["host"] for command in rack_commands if command["type"] == "host.move"}
    names = {format_record_name("daemon", command) for command in rack_commands if command["type"] == "daemon.update"}
    if not (hosts or names):
        return set()
    return {
        name
        for change in changes
        if change["kind"] == "daemon" and change["item"] and change["previous_item"]
        if change["item"]["rack"] != change["previous_item"]["rack"]
        if (name := format_changed_name(change)) in names or change["item"]["host"] in hosts
    }


def _has_relocation(client: Client, epoch: int, daemon: Any, field_names: tuple[str, ...]) -> bool:
    """True if `daemon` may have had other values of `field_names` before `epoch`."""
    return any(
        (change.get("previous_item") or {}).get(name) != daemon[name]
        for entry in epochs.read_epochs(client, epoch, epoch, kind="daemon")
        for change in entry["changes"]
        if change["kind"] == "daemon" and (change["item"] or {}).get("id") == daemon["id"]
        for name in field_names
    )


class TopologyChanges:
    """Collects the later commands that can have changed what an id or a name refers to."""

    def __init__(self) -> None:
        self._recreated_names: set[str] = set()
        # By "daemon ID", "host NAME" or "rack NAME", the epoch and each command that names a location for it.
        self._locations: dict[str, list[tuple[int | None, Any]]] = {}

    def add_commands(self, commands: list[Any], epoch: int | None) -> None:
        """`epoch` is None if `commands` changed nothing."""
        for command in commands:
            if command["type"] in ("daemon.create", "daemon.remove"):
                self._recreated_names.add(format_record_name("daemon", command))
            elif command["type"] == "daemon.update":
                self._locations.setdefault(format_record_name("daemon", command), []).append((epoch, command))
            elif command["type"] == "host.move":
                self._locations.setdefault(f"host {command['host']}", []).append((epoch, command))
            elif command["type"] == "rack.move":
                self._locations.setdefault(f"rack {command['rack']}", []).append((epoch, command))

    def add_written_names(self, record_names: set[str]) -> None:
        """For a redacted command, which may have recreated each daemon among `record_names`."""
        self._recreated_names |= {name for name in record_names if name.startswith("daemon ")}

    def list_replaced_references(self, client: Client, commands: list[Any]) -> list[str]:
        """Returns the daemons, hosts and racks in `commands` that may not be those of the reverted command."""
        scopes = list_topology_references(commands)
        return [scope.replace(":", " ", 1) for scope in scopes if self._is_replaced(client, scope)]

    def _is_replaced(self, client: Client, scope: str) -> bool:
        kind, _, name = scope.partition(":")
        if kind == "daemon":
            return f"daemon {name}" in self._recreated_names
        if not (self._recreated_names or self._locations):
            return False
        # A host or a rack ends with its last daemon. The service rejects a write to one that does not exist.
        daemons = client.read_list("/v1/daemons", {kind: name, "consistency": "linearizable"})["items"]
        return bool(daemons) and all(self._has_arrived_later(client, daemon, kind) for daemon in daemons)

    def _has_arrived_later(self, client: Client, daemon: Any, kind: str) -> bool:
        """True if a later command may have put `daemon` in its current host, rack, site or class, as `kind` selects."""
        if (record_name := format_record_name("daemon", daemon)) in self._recreated_names:
            return True
        field_names = {"rack": ("host", "rack"), "site": ("host", "rack", "site")}.get(kind, (kind,))
        locations = self._locations.get(record_name, [])
        for level in field_names[:-1]:
            locations = locations + self._locations.get(f"{level} {daemon[level]}", [])
        locations = [(epoch, command) for epoch, command in locations if command.keys() & field_names]
        # An epoch has only the net effect, which omits a daemon that has left and returned.
        if any(command.get(name, daemon[name]) != daemon[name] for _, command in locations for name in field_names):
            return True
        changed_epochs = sorted({epoch for epoch, _ in locations if epoch})
        return any(_has_relocation(client, epoch, daemon, field_names) for epoch in changed_epochs)
