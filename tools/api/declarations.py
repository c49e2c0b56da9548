"""Accessors for the output of describe_module."""

import re
from typing import Any

Json = dict[str, Any]

PAGE_PARAMETERS = ("limit", "cursor")


def to_camel_case(name: str) -> str:
    """Converts "daemon.mark_in" to "DaemonMarkIn"."""
    return "".join(word.capitalize() for word in re.split(r"[._-]", name))


def list_public_commands(module: Json) -> list[Json]:
    return [command for command in module["commands"] if command["role"] != "controller"]


def list_common_fields(module: Json) -> list[Json]:
    return [field for field in module["common_fields"] if field["name"] != "type"]


def list_alternatives(command: Json) -> list[list[str]]:
    return [group.split() for group in command["alternatives"].split("|") if group]


def is_item_route(route: Json) -> bool:
    return bool(route["path"].endswith("/"))


def is_list_route(route: Json) -> bool:
    return route["item"] is not None and not is_item_route(route)


def format_path(route: Json) -> str:
    return f"{route['path']}{{{route['parameters'][0]['name']}}}" if is_item_route(route) else str(route["path"])


def list_own_parameters(route: Json) -> list[Json]:
    """Omits those of every list."""
    return [field for field in route["parameters"] if not is_list_route(route) or field["name"] not in PAGE_PARAMETERS]


def format_cli_name(command: Json) -> str:
    return str(command["name"]).replace(".", " ").replace("_", "-")


def join_sentences(*sentences: str) -> str:
    return " ".join(f"{sentence}." for sentence in sentences if sentence)
