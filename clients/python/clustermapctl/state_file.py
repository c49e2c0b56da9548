"""The file of `export`, `diff` and `apply`: a JSON object with a list of items for each kind of record."""

import difflib
import json
from typing import Any, NamedTuple

from clustermapctl.command_files import JSON_DECODER, read_text
from clustermapctl.operation import UsageError
from clustermapctl.record_names import RECORD_KINDS, format_record_name

NOTES_KEY = "notes"
# By kind, and then by format_record_name(). A kind that is absent is not managed.
State = dict[str, dict[str, Any]]


class Fields(NamedTuple):
    """Those of an item besides its identity. An optional field that a file omits is not managed."""

    required: str
    optional: str = ""


STATE_FIELDS = {
    "rack": Fields("site"),
    "daemon": Fields("host rack weight", "device_class public_key in"),
    "pool": Fields(
        "pg_count",
        "id size min_size erasure failure_domain sites copies_per_site device_class quota_bytes placement_version "
        "object_hash",
    ),
    "override": Fields("daemons", "pinned"),
    "flag": Fields(""),
    "attribute": Fields("value"),
    "relay": Fields("address", "rack"),
    "agent": Fields("public_key", "rack needs_session_proofs"),
    "capacity_threshold": Fields("", "nearly_full_percent move_limit_percent full_percent"),
    "client": Fields("public_keys pools", "sections"),
    "blocklist": Fields("address", "expires_at_ms"),
}
# A file only adds fences of addresses, so that an old one lifts none.
EXPORTED_KINDS = [kind for kind in STATE_FIELDS if kind != "blocklist"]
_SECTION_NAMES = {kind: f"{kind}s" for kind in STATE_FIELDS} | {"blocklist": "blocklist"}
_IDENTITY_FIELDS = {kind: RECORD_KINDS[kind].identity_fields for kind in STATE_FIELDS} | {"blocklist": ()}
_FIELD_NAMES = {kind: [*_IDENTITY_FIELDS[kind], *" ".join(fields).split()] for kind, fields in STATE_FIELDS.items()}
_INTEGER_FIELDS = "id pg pg_count size min_size copies_per_site quota_bytes placement_version expires_at_ms".split()
_INTEGER_FIELDS += STATE_FIELDS["capacity_threshold"].optional.split()
# The service checks the values. Every other field is a string.
_FIELD_TYPES: dict[str, tuple[type, ...]] = {
    **dict.fromkeys(_INTEGER_FIELDS, (int,)),
    **dict.fromkeys(["in", "pinned", "needs_session_proofs"], (bool,)),
    **dict.fromkeys(["daemons", "public_keys", "sections", "sites"], (list,)),
    **dict.fromkeys(["erasure", "pools"], (dict,)),
    "weight": (int, float),
    "value": (str, int),
}
_TYPE_NAMES = {int: "an integer", float: "a fraction", bool: "true or false", list: "a list", dict: "an object"}


def select_fields(kind: str, item: Any) -> dict[str, Any]:
    return {name: item[name] for name in _FIELD_NAMES[kind] if name in item}


def format_state(state: State, notes: list[str]) -> str:
    """Has one item on each line, for version control."""
    sections = {NOTES_KEY: notes} if notes else {}
    sections |= {_SECTION_NAMES[kind]: list(state[kind].values()) for kind in STATE_FIELDS if kind in state}
    texts = [
        f'  "{name}": [' + ",".join(f"\n    {json.dumps(item)}" for item in items) + ("\n  ]" if items else "]")
        for name, items in sections.items()
    ]
    return "{\n" + ",\n".join(texts) + "\n}\n"


def _describe_unknown_name(noun: str, name: str, expected_names: list[str]) -> str:
    similar_names = difflib.get_close_matches(name, expected_names, 1)
    return f"unknown {noun} {name!r}; expected {' or '.join(similar_names) or ', '.join(expected_names)}"


def _check_item(kind: str, item: Any, required_names: list[str]) -> None:
    if not isinstance(item, dict):
        raise ValueError("expected an object")
    for name in required_names:
        if item.get(name) is None:
            raise ValueError(f"the field {name!r} is missing")
    for name, value in item.items():
        if name not in _FIELD_NAMES[kind]:
            raise ValueError(_describe_unknown_name("field", name, _FIELD_NAMES[kind]))
        if value is not None and type(value) not in (types := _FIELD_TYPES.get(name, (str,))):
            expected = " or ".join(_TYPE_NAMES.get(item_type, "a string") for item_type in types)
            raise ValueError(f"{name} is {json.dumps(value)}; expected {expected}")


def _parse_section(kind: str, items: Any) -> dict[str, Any]:
    section = _SECTION_NAMES[kind]
    if not isinstance(items, list):
        raise ValueError(f"{section} must be a list")
    required_names = [*_IDENTITY_FIELDS[kind], *STATE_FIELDS[kind].required.split()]
    items_by_name = {}
    names_by_id: dict[int, str] = {}
    for index, item in enumerate(items):
        try:
            _check_item(kind, item, required_names)
        except ValueError as error:
            raise ValueError(f"{section}[{index}]: {error}") from error
        if (name := format_record_name(kind, item)) in items_by_name:
            raise ValueError(f"{section}[{index}]: {name} is listed twice")
        if kind == "pool" and item.get("id") is not None and names_by_id.setdefault(item["id"], name) != name:
            raise ValueError(f"pools[{index}]: {name} has the id {item['id']} of {names_by_id[item['id']]}")
        items_by_name[name] = item
    return items_by_name


def read_state(path: str) -> State:
    kinds_by_section = {section: kind for kind, section in _SECTION_NAMES.items()}
    try:
        document = JSON_DECODER.decode(read_text(path))
        if not isinstance(document, dict):
            raise ValueError("expected a JSON object, as `export` prints it")
        document.pop(NOTES_KEY, None)
        for name in document.keys() - kinds_by_section.keys():
            raise ValueError(_describe_unknown_name("section", name, list(kinds_by_section)))
        return {kinds_by_section[name]: _parse_section(kinds_by_section[name], document[name]) for name in document}
    except (ValueError, RecursionError) as error:
        raise UsageError(f"{path}: {error}") from error
