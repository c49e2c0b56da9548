"""The commands and reads in the form from which clustermapctl/declared.py builds their operations."""

from api import declarations
from api.declarations import Json
from api.formatting import NOTICE


def _convert_field(field: Json) -> Json:
    """`type` selects the parser of the value, or of each element of a list."""
    is_list = field["type"]["kind"] == "list"
    value_type = field["type"]["element"] if is_list else field["type"]
    description = field["description"].replace("`", "")
    argument = {
        "name": field["name"],
        "help": description[:1].lower() + description[1:],
        "type": value_type["name"],
        "kind": value_type["kind"],
        "choices": value_type["choices"],
        "is_list": is_list,
        "is_required": field["presence"] == "required",
    }
    return {key: value for key, value in argument.items() if value}


def _convert_command(command: Json) -> Json:
    return {
        "type": command["name"],
        "summary": command["summary"].replace("`", ""),
        "consequence": command["consequence"] or None,
        "fields": [_convert_field(field) for field in command["fields"]],
    }


def _convert_route(route: Json) -> Json:
    is_list = declarations.is_list_route(route)
    return {
        "path": declarations.format_path(route),
        "summary": route["summary"],
        "columns": " ".join(field["name"] for field in route["item"]["fields"]) if is_list else None,
        "fields": [_convert_field(field) for field in declarations.list_own_parameters(route)],
    }


def _format_read_name(route: Json) -> str:
    noun = route["item"]["kind"] if route["item"] else route["path"].split("/")[-1]
    return f"{noun.replace('_', '-')} {'list' if declarations.is_list_route(route) else 'show'}"


def generate_table(module: Json) -> Json:
    commands = declarations.list_public_commands(module)
    return {
        "notice": NOTICE,
        "reads": {_format_read_name(route): _convert_route(route) for route in module["routes"]},
        "commands": {declarations.format_cli_name(command): _convert_command(command) for command in commands},
    }
