"""How commands and items identify a published record."""

import ipaddress
from typing import Any, NamedTuple


class RecordKind(NamedTuple):
    """`identity_fields` are named alike in its item and in its commands. `filters` are those among them that its list
    takes, and `removal` is the command that deletes it."""

    path: str
    identity_fields: tuple[str, ...]
    filters: tuple[str, ...]
    removal: str


RECORD_KINDS = {
    "daemon": RecordKind("/v1/daemons/{id}", ("id",), (), "daemon.remove"),
    "pool": RecordKind("/v1/pools/{name}", ("name",), (), "pool.delete"),
    "client": RecordKind("/v1/clients/{name}", ("name",), (), "client.revoke"),
    "override": RecordKind("/v1/overrides", ("pool", "pg"), ("pool",), "override.remove"),
    "blocklist": RecordKind("/v1/blocklist", ("address", "client", "instance_id"), ("client",), "blocklist.remove"),
    "flag": RecordKind("/v1/flags", ("flag", "scope"), (), "flag.unset"),
    "attribute": RecordKind("/v1/attributes", ("scope", "key"), ("scope",), "attribute.remove"),
    "relay": RecordKind("/v1/relays", ("name",), (), "relay.remove"),
    "agent": RecordKind("/v1/agents", ("host",), (), "agent.remove"),
}


def select_identity(kind: str, fields: Any) -> dict[str, Any]:
    """`fields` is an item or a command."""
    return {name: fields[name] for name in RECORD_KINDS[kind].identity_fields if fields.get(name) is not None}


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
