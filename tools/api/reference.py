"""The reference page of commands and reads."""

from collections.abc import Iterable, Iterator, Sequence

from api import declarations
from api.declarations import Json, join_sentences
from api.formatting import NOTICE

_INTRODUCTION = f"""<!-- {NOTICE} -->
# Command reference

[commands.md](commands.md) explains roles, batches, unsafe changes, errors and pagination. `?` marks an optional field.
Only the service's own controller sends the commands of the role `controller`. A command that is marked *priority* may
use the [reserves](limits.md).
"""
_KIND_NAMES = {"boolean": "`true` or `false`", "string": "A string", "number": "A number"}


def _format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in [header, ["---"] * len(header), *rows])


def _format_names(names: Iterable[str]) -> str:
    return ", ".join(f"`{name}`" for name in names)


def _format_field_name(field: Json) -> str:
    return f"`{field['name']}{'?' if field['presence'] == 'optional' else ''}`"


def _format_bounds(value_type: Json) -> str:
    maximum = "2^63 - 1" if value_type["maximum"] == 2**63 - 1 else f"{value_type['maximum']:,}"
    return f"{value_type['minimum']:,} to {maximum}"


def _format_type(value_type: Json) -> str:
    kind = value_type["kind"]
    if value_type["syntax"]:
        return f"[{value_type['name']}](#values)" if value_type["name"] else str(value_type["syntax"])
    if kind == "choice":
        return _format_names(value_type["choices"])
    if kind == "integer":
        return _format_bounds(value_type)
    if kind in ("list", "dictionary"):
        container = "A list" if kind == "list" else "An object"
        return f"{container} with {_format_bounds(value_type)} values: {_format_type(value_type['element'])}"
    if kind == "object":
        members = [f"`{field['name']}` ({_format_type(field['type'])})" for field in value_type["fields"]]
        return f"An object with {' and '.join(members)}"
    return f"{_format_bounds(value_type)} bytes" if value_type["maximum"] else _KIND_NAMES[kind]


def _format_field_table(fields: Iterable[Json]) -> str:
    rows = dict.fromkeys(
        (
            f"`{field['name']}`",
            _format_type(field["type"]),
            field["description"] + (". Secret: only an admin sees the command's body" * field["type"]["is_secret"]),
        )
        for field in fields
    )
    return _format_table(["Field", "Value", "Meaning"], rows)


def _format_command_fields(command: Json) -> str:
    alternatives = declarations.list_alternatives(command)
    fields = [field for field in command["fields"] if not any(field["name"] in names for names in alternatives)]
    parts = [_format_field_name(field) for field in fields if field["presence"] == "required"]
    optional_fields = [field for field in fields if field["presence"] != "required"]
    if alternatives:
        parts.append("either " + " or ".join(" with ".join(f"`{name}`" for name in names) for names in alternatives))
    if command["needs_optional_field"]:
        return ", ".join([*parts, f"and any of {_format_names(field['name'] for field in optional_fields)}"])
    return ", ".join(parts + [_format_field_name(field) for field in optional_fields])


def _format_family(title: str, commands: list[Json]) -> Iterator[str]:
    rows = [
        [
            f"`{command['name']}`",
            f"`{command['role']}`" + ", priority" * command["is_priority"],
            _format_command_fields(command),
            join_sentences(command["summary"], command["details"]).removesuffix("."),
        ]
        for command in commands
    ]
    yield f"## {title}\n"
    yield _format_table(["`type`", "Role", "Fields", "Effect"], rows)
    yield _format_field_table(field for command in commands for field in command["fields"])


def _format_described_fields(fields: Iterable[Json]) -> str:
    """Omits the description that the introduction of the reads gives."""
    descriptions = [
        _format_field_name(field) + (f": {field['description']}" if field["description"] else "")
        for field in fields
        if field["name"] != "version"
    ]
    return "<br>".join(descriptions)


def _format_reads(routes: list[Json]) -> Iterator[str]:
    rows = [
        [
            f"`{declarations.format_path(route)}`",
            route["summary"],
            _format_described_fields(declarations.list_own_parameters(route)),
        ]
        for route in routes
    ]
    yield "## Reads\n"
    yield _format_table(["`GET`", "Purpose", "Parameters"], rows)
    items = {route["item"]["kind"]: route["item"]["fields"] for route in routes if route["item"]}
    yield "## Items\n"
    yield "An item also has `version`, the `log_index` of its last write. Only a `?` field is ever omitted.\n"
    rows = [[f"`{kind}`", _format_described_fields(fields)] for kind, fields in items.items()]
    yield _format_table(["`kind`", "Fields"], rows)


def _list_named_syntaxes(commands: list[Json]) -> list[list[str]]:
    types = [field["type"]["element"] or field["type"] for command in commands for field in command["fields"]]
    return [list(row) for row in {item["name"]: item["syntax"] for item in types if item["name"]}.items() if row[1]]


def generate_page(module: Json) -> str:
    commands = module["commands"]
    parts = [_INTRODUCTION, "Every command also takes these optional fields:\n"]
    parts.append(_format_field_table(declarations.list_common_fields(module)))
    for title in dict.fromkeys(command["family"] for command in commands):
        parts += _format_family(title, [command for command in commands if command["family"] == title])
    parts += ["## Values\n", _format_table(["Type", "Syntax"], _list_named_syntaxes(commands))]
    return "\n".join([*parts, *_format_reads(module["routes"])])
