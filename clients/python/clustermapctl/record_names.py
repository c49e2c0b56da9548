"""How commands and items identify a published record."""

import ipaddress
from typing import Any, NamedTuple


class RecordKind(NamedTuple):
    """`identity_fields` are named alike in its item and in its commands. `filters` are those among them that its list
    takes, and `creation` and `removal` are the commands that create and delete it."""

    path: str
    identity_fields: tuple[str, ...]
    filters: tuple[str, ...]
    creation: str
    removal: str


RECORD_KINDS = {
    "daemon": RecordKind("/v1/daemons/{id}", ("id",), (), "daemon.create", "daemon.remove"),
    "pool": RecordKind("/v1/pools/{name}", ("name",), (), "pool.create", "pool.delete"),
    "client": RecordKind("/v1/clients/{name}", ("name",), (), "client.grant", "client.revoke"),
    "override": RecordKind("/v1/overrides", ("pool", "pg"), ("pool",), "override.set", "override.remove"),
    "blocklist": RecordKind(
        "/v1/blocklist", ("address", "client", "instance_id"), ("client",), "blocklist.add", "blocklist.remove"
    ),
    "flag": RecordKind("/v1/flags", ("flag", "scope"), (), "flag.set", "flag.unset"),
    "attribute": RecordKind("/v1/attributes", ("scope", "key"), ("scope",), "attribute.set", "attribute.remove"),
    "rack": RecordKind("/v1/racks", ("rack",), (), "rack.move", "rack.move"),
    "relay": RecordKind("/v1/relays", ("name",), (), "relay.add", "relay.remove"),
    "agent": RecordKind("/v1/agents", ("host",), (), "agent.add", "agent.remove"),
    "capacity_threshold": RecordKind(
        "/v1/capacity-thresholds", (), (), "capacity_threshold.set", "capacity_threshold.reset"
    ),
}
# Tokens are not published, so no epoch has them.
LISTED_KINDS = RECORD_KINDS | {"token": RecordKind("/v1/tokens", ("name",), (), "token.create", "token.revoke")}
_FLAG_TYPES = {"maintenance.enter": "flag.set", "maintenance.exit": "flag.unset"}


def convert_maintenance(command: Any) -> Any:
    """Returns the flag command that writes the same record, or `command` if it is not one of a maintenance."""
    flag_type = _FLAG_TYPES.get(command["type"])
    return command | {"type": flag_type, "flag": "noout"} if flag_type else command


def select_identity(kind: str, fields: Any) -> dict[str, Any]:
    """`fields` is an item or a command."""
    return {name: fields[name] for name in LISTED_KINDS[kind].identity_fields if fields.get(name) is not None}


def _normalize_value(name: str, value: Any) -> str:
    """Gives all spellings that the service accepts for a value the same text."""
    text = f"{value:.0f}" if isinstance(value, float) else str(value)
    prefix = "daemon:" if name == "scope" else ""
    if name in ("id", "pg", "scope") and text.startswith(prefix) and text.removeprefix(prefix).isdecimal():
        return f"{prefix}{int(text.removeprefix(prefix))}"
    if name != "address":
        return text
    try:
        network = ipaddress.ip_network(text.replace("[", "").replace("]", ""), strict=False)
    except ValueError:
        return text
    mapped_address = getattr(network.network_address, "ipv4_mapped", None)
    return f"{mapped_address}/{network.prefixlen - 96}" if mapped_address else str(network)


def format_record_name(kind: str, fields: Any) -> str:
    """Returns a text such as "override volumes 5", which is equal for a record and the commands that name it."""
    return " ".join([kind, *(_normalize_value(name, value) for name, value in select_identity(kind, fields).items())])


def format_changed_name(change: Any) -> str:
    return format_record_name(change["kind"], change["item"] or change.get("previous_item") or {})
