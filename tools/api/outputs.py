"""The list of generated files."""

import json
import subprocess
from pathlib import Path

from api import cli, go_types, openapi, python_types, reference
from api.declarations import Json, format_path
from api.formatting import NOTICE, format_json

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


def _generate_route_list(module: Json) -> str:
    return f"// {NOTICE}\n" + "".join(f'"GET {format_path(route)}",\n' for route in module["routes"])


def _generate_command_lists(module: Json) -> str:
    commands = module["commands"]
    secret_fields = {
        command["name"]: [field["name"] for field in command["fields"] if field["type"]["is_secret"]]
        for command in commands
    }
    lists = {
        "kPriorityCommandNames": [command["name"] for command in commands if command["is_priority"]],
        "kSecretCommandNames": [name for name, fields in secret_fields.items() if fields],
        "kSecretFieldNames": sorted({field for fields in secret_fields.values() for field in fields}),
    }
    lines = [f"// {NOTICE}"]
    for variable, names in lists.items():
        lines += [f"constexpr std::string_view {variable}[] = {{", *(f'    "{name}",' for name in names), "};"]
    return "\n".join(lines) + "\n"


def generate_files(describe_module: str | Path) -> dict[Path, str]:
    """Returns the text of each generated file. `describe_module` is the path of that program."""
    module = json.loads(subprocess.check_output([describe_module]))
    gateway = json.loads((REPOSITORY_DIRECTORY / "tools/api/gateway.json").read_text())
    document = openapi.generate_document(module, gateway)
    commands, responses = python_types.generate_modules(document["components"]["schemas"])
    go_types_text, go_routes_text = go_types.generate_sources(document)
    texts = {
        "src/gateway/assets/openapi.json": format_json(document) + "\n",
        "src/gateway/routes/module_routes.inc": _generate_route_list(module),
        "src/gateway/commands/command_declarations.inc": _generate_command_lists(module),
        "clients/python/clustermap/commands.py": commands,
        "clients/python/clustermap/responses.py": responses,
        "clients/python/clustermapctl/declarations.json": format_json(cli.generate_table(module)) + "\n",
        "clients/go/types.go": go_types_text,
        "clients/go/routes.go": go_routes_text,
        "docs/command-reference.md": reference.generate_page(module),
    }
    return {REPOSITORY_DIRECTORY / name: text for name, text in texts.items()}
