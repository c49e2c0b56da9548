"""The operations of the commands and reads that the module declares.

By default a required field is a positional argument, an optional one is an option, and its type selects the parser.
"""

import re
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from clustermapctl import arguments as shared
from clustermapctl import keys, reads, values, views, writes
from clustermapctl.declarations import read_declarations
from clustermapctl.operation import Argument, Invocation, Operation

COMMAND_ROUTE = "POST /v1/commands"


class Customization(NamedTuple):
    """`arguments` replace the default ones with the same destination, or follow them.

    `options` names the required fields that are options instead of positional arguments.
    """

    arguments: Sequence[Argument] = ()
    options: str = ""
    run: Callable[[Invocation], Any] | None = None
    render: Callable[[Any], list[str]] | None = None
    can_wait: bool = True
    name: str | None = None


class _Syntax(NamedTuple):
    parse: Callable[[str], Any] = str
    metavar: str | None = None
    hint: str = ""
    # Parses one word into several elements of a list.
    parse_elements: Callable[[str], list[Any]] | None = None


# By the name of a type, and otherwise by its kind.
_SYNTAXES = {
    "integer": _Syntax(values.parse_integer, "N"),
    "boolean": _Syntax(values.parse_boolean, "true|false"),
    "ByteCount": _Syntax(values.parse_size, "SIZE", "; such as 500GiB"),
    "DaemonId": _Syntax(values.parse_integer, "N", parse_elements=values.parse_ids),
    "Endpoint": _Syntax(metavar="HOST:PORT"),
    "Erasure": _Syntax(values.parse_erasure, "K+M", "; such as 8+3"),
    "InstanceId": _Syntax(parse_elements=values.parse_names),
    "Name": _Syntax(parse_elements=values.parse_names),
    "PublicKey": _Syntax(keys.parse_public_key, "KEY_OR_FILE", "; Ed25519 in base64, or a PEM file"),
    "Seconds": _Syntax(values.parse_ttl, "DURATION", "; such as 3600 or 12h"),
    "Weight": _Syntax(values.parse_weight, hint="; in TiB, or with a unit, such as 6.82 or 7.5TB"),
}


def _list_option_names(field: dict[str, Any]) -> str:
    """A list is also accepted in the singular, and a quantity without its unit."""
    name = field["name"].replace("_", "-")
    short_name = re.sub("s$" if field.get("is_list") else "-(seconds|bytes)$", "", name)
    return " ".join(dict.fromkeys([f"--{short_name}", f"--{name}"]))


def _make_argument(field: dict[str, Any], option_names: Sequence[str]) -> Argument:
    syntax = _SYNTAXES.get(field.get("type", ""), _SYNTAXES.get(field["kind"], _Syntax()))
    is_required, description = field.get("is_required", False), field["help"] + syntax.hint
    is_option = not is_required or field["name"] in option_names or field.get("type") == "PublicKey"
    settings: dict[str, Any] = {"type": syntax.parse}
    if syntax.metavar and (is_option or field["kind"] == "string"):
        settings["metavar"] = syntax.metavar
    if field.get("is_list"):
        parse_elements = syntax.parse_elements or (lambda text: [syntax.parse(text)])
        if "choices" in field:
            parse_elements = values.make_choice_list_parser(field["choices"])
        settings |= {"type": parse_elements, "action": shared.ExtendAction} | ({} if is_option else {"nargs": "+"})
        description += "; repeatable" if is_option else ""
    elif "choices" in field:
        settings["choices"] = field["choices"]
    if not is_option:
        return Argument(field["name"], description, **settings)
    return Argument(_list_option_names(field), description, dest=field["name"], required=is_required, **settings)


def _list_arguments(fields: list[dict[str, Any]], customization: Customization) -> list[Argument]:
    arguments = {field["name"]: [_make_argument(field, customization.options.split())] for field in fields}
    for name in dict.fromkeys(argument.destination for argument in customization.arguments):
        arguments[name] = [argument for argument in customization.arguments if argument.destination == name]
    return [argument for group in arguments.values() for argument in group]


def _define_read(name: str, read: dict[str, Any], customization: Customization) -> Operation:
    arguments = _list_arguments(read["fields"], customization)
    run, render = reads.read_document, customization.render or views.render_record
    if read["columns"]:
        arguments.append(shared.make_limit())
        run, render = reads.read_list, customization.render or views.make_table_renderer(read["columns"])
    return Operation(name, read["summary"], f"GET {read['path']}", arguments, customization.run or run, render)


def _define_command(name: str, command: dict[str, Any], customization: Customization) -> Operation:
    arguments = [*_list_arguments(command["fields"], customization), shared.IF_VERSION, *shared.SUBMIT_OPTIONS]
    arguments += shared.WAIT_OPTIONS if customization.can_wait else []
    run, render = customization.run or writes.run_command, customization.render or views.render_result
    summary, consequence = command["summary"], command["consequence"]
    return Operation(name, summary, COMMAND_ROUTE, arguments, run, render, command["type"], consequence)


def define_operations(customizations: dict[str, Customization]) -> list[Operation]:
    declarations, operations = read_declarations(), []
    for section, define_operation in (("reads", _define_read), ("commands", _define_command)):
        for name, declaration in declarations[section].items():
            customization = customizations.get(name, Customization())
            operations.append(define_operation(customization.name or name, declaration, customization))
    return operations
