"""Commands refer to daemons by id and to hosts and racks by name, which another one can reuse after a removal."""

from typing import Any

from clustermap import Client
from clustermapctl.record_names import format_record_name

_SCOPED_WRITE_TYPES = ("attribute.set", "flag.set", "maintenance.enter")


def list_topology_references(commands: list[Any]) -> list[str]:
    """Returns the scopes of the daemons, hosts and racks for which `commands` write a dependent record."""
    scopes = {command.get("scope", "") for command in commands if command["type"] in _SCOPED_WRITE_TYPES}
    overrides = [command for command in commands if command["type"] == "override.set"]
    scopes |= {f"daemon:{daemon_id}" for command in overrides for daemon_id in command["daemons"]}
    return sorted(scope for scope in scopes if scope.startswith(("daemon:", "host:", "rack:")))


class TopologyChanges:
    """Collects the later commands that can have changed what an id or a name refers to."""

    def __init__(self) -> None:
        self._recreated_names: set[str] = set()
        self._rehosted_names: set[str] = set()
        self._reracked_names: set[str] = set()
        self._moved_hosts: set[str] = set()

    def add_commands(self, commands: list[Any]) -> None:
        for command in commands:
            if command["type"] in ("daemon.create", "daemon.remove"):
                self._recreated_names.add(format_record_name("daemon", command))
            elif command["type"] == "daemon.update" and "host" in command:
                self._rehosted_names.add(format_record_name("daemon", command))
            elif command["type"] == "daemon.update" and "rack" in command:
                self._reracked_names.add(format_record_name("daemon", command))
            elif command["type"] == "host.move":
                self._moved_hosts.add(command["host"])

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
        added_names = self._recreated_names | self._rehosted_names | (self._reracked_names if kind == "rack" else set())
        moved_hosts = self._moved_hosts if kind == "rack" else set()
        if not (added_names or moved_hosts):
            return False
        # A host or a rack ends with its last daemon. The service rejects a write to one that does not exist.
        daemons = client.read_list("/v1/daemons", {kind: name, "consistency": "linearizable"})["items"]
        return bool(daemons) and all(
            format_record_name("daemon", daemon) in added_names or daemon["host"] in moved_hosts for daemon in daemons
        )
