"""Converts the OpenAPI schemas to TypedDict classes."""

import json
import keyword

from api.declarations import Json
from api.formatting import MAX_LINE_LENGTH, NOTICE

_SCALAR_TYPES = {"boolean": "bool", "integer": "int", "number": "float", "string": "str", "null": "None"}
_CLASS_NAMES = {"Warning": "HealthWarning"}
_STATE_FIELDS = {"epoch", "hash", "stale"}

_COMMANDS_HEADER = f'''"""The type of each command. docs/command-reference.md describes the fields.

{NOTICE}
"""

from typing import Literal, NotRequired, TypedDict
'''

_RESPONSES_HEADER = f'''"""The types of the REST API's responses, named as in its OpenAPI document.

{NOTICE}
"""

from typing import Any, Generic, Literal, NotRequired, TypedDict, TypeVar

from clustermap import commands

ItemType = TypeVar("ItemType")


class State(TypedDict):
    epoch: int
    hash: str
    stale: bool


class Item(State, Generic[ItemType]):
    item: ItemType


class Page(State, Generic[ItemType]):
    items: list[ItemType]
    next_cursor: str | None
'''


class _ModuleWriter:
    """Defines each type after those that it refers to."""

    def __init__(self, schemas: Json, imported_names: dict[str, str]) -> None:
        self.schemas = schemas
        self.python_names = imported_names
        self.definitions: list[str] = []

    def format_module(self, header: str) -> str:
        return "\n\n".join([header, *self.definitions])

    def define_type(self, name: str) -> str:
        """Returns the expression for the named schema. Only classes, choices and unions get a definition."""
        schema = self.schemas[name]
        if not schema.keys() & {"properties", "allOf", "enum", "oneOf"}:
            return self.format_type(schema)
        if name not in self.python_names:
            self.python_names[name] = _CLASS_NAMES.get(name, name)
            self.definitions.append(self._format_definition(self.python_names[name], schema))
        return self.python_names[name]

    def format_type(self, schema: Json) -> str:
        if "$ref" in schema:
            return self.define_type(schema["$ref"].split("/")[-1])
        if "enum" in schema or "const" in schema:
            return f"Literal{json.dumps(schema.get('enum', [schema.get('const')]))}"
        if "oneOf" in schema:
            return " | ".join(self.format_type(alternative) for alternative in schema["oneOf"])
        if isinstance(schema["type"], list):
            return " | ".join(self.format_type(schema | {"type": name}) for name in schema["type"])
        if schema["type"] == "array":
            return f"list[{self.format_type(schema['items'])}]"
        if schema["type"] == "object":
            values = schema.get("additionalProperties")
            return f"dict[str, {self.format_type(values) if values else 'Any'}]"
        return _SCALAR_TYPES[schema["type"]]

    def _format_definition(self, name: str, schema: Json) -> str:
        if "properties" in schema or "allOf" in schema:
            return self._format_class(name, schema)
        expression = self.format_type(schema)
        if len(f"{name} = {expression}") <= MAX_LINE_LENGTH:
            return f"{name} = {expression}\n"
        if "enum" in schema:
            return f"{name} = Literal[\n" + "".join(f'    "{choice}",\n' for choice in schema["enum"]) + "]\n"
        return f"{name} = (\n    " + expression.replace(" | ", "\n    | ") + "\n)\n"

    def _format_class(self, name: str, schema: Json) -> str:
        base = "TypedDict"
        if "allOf" in schema:
            base, schema = schema["allOf"][0]["$ref"].split("/")[-1], schema["allOf"][1]
        properties = dict(schema["properties"])
        if base == "Page":
            base = f"Page[{self.format_type(properties.pop('items')['items'])}]"
        elif _STATE_FIELDS <= set(schema["required"]):
            base, properties = "State", {key: value for key, value in properties.items() if key not in _STATE_FIELDS}
        types = {key: self.format_type(value) for key, value in properties.items()}
        types = {key: text if key in schema["required"] else f"NotRequired[{text}]" for key, text in types.items()}
        if not any(keyword.iskeyword(key) for key in types):
            return f"class {name}({base}):\n" + "".join(f"    {key}: {text}\n" for key, text in types.items())
        # Only the functional syntax permits a key such as "in".
        lines = "".join(f'        "{key}": {text},\n' for key, text in types.items())
        return f'{name} = TypedDict(\n    "{name}",\n    {{\n{lines}    }},\n)\n'


def generate_modules(schemas: Json) -> tuple[str, str]:
    """Returns the text of clustermap.commands and of clustermap.responses."""
    commands = _ModuleWriter(schemas, {})
    commands.define_type("Batch")
    imported_names = {name: f"commands.{name}" for name in commands.python_names}
    responses = _ModuleWriter(schemas, imported_names | {"State": "State", "Page": "Page"})
    for name in schemas:
        responses.define_type(name)
    return commands.format_module(_COMMANDS_HEADER), responses.format_module(_RESPONSES_HEADER)
