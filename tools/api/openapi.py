"""Adds the module's commands, items and reads to the gateway's part of the OpenAPI document."""

import json
from typing import Any

from api import declarations
from api.declarations import Json, join_sentences, to_camel_case

_MAX_INT32 = 2**31 - 1
_MAX_INT64 = 2**63 - 1
_BOUND_KEYWORDS = {
    "integer": ("minimum", "maximum"),
    "number": ("minimum", "maximum"),
    "string": ("minLength", "maxLength"),
    "list": ("minItems", "maxItems"),
    "dictionary": ("minProperties", "maxProperties"),
}


def _make_reference(name: str, section: str = "schemas") -> Json:
    return {"$ref": f"#/components/{section}/{name}"}


class _SchemaBuilder:
    """Converts value types, and collects the named ones in `schemas`."""

    def __init__(self) -> None:
        self.schemas: Json = {}

    def add_schema(self, name: str, schema: Json) -> Json:
        if self.schemas.setdefault(name, schema) != schema:
            raise ValueError(f"two different schemas have the name {name}")
        return _make_reference(name)

    def convert_type(self, value_type: Json) -> Json:
        kind = value_type["kind"]
        schema: Json = {"type": ["string", "integer"] if value_type["accepts_integer"] else kind}
        if kind == "choice":
            schema = {"enum": value_type["choices"]}
        elif kind == "list":
            schema = {"type": "array", "items": self.convert_type(value_type["element"])}
            schema |= {"uniqueItems": True} if value_type["maximum"] else {}
        elif kind == "dictionary":
            schema = {"type": "object", "additionalProperties": self.convert_type(value_type["element"])}
        elif kind == "object":
            schema = self.convert_fields(value_type["fields"])
        if value_type["maximum"]:
            schema |= dict(zip(_BOUND_KEYWORDS[kind], (value_type["minimum"], value_type["maximum"])))
        # The format states this bound, which a parser that uses doubles would round up.
        if schema.get("maximum") == _MAX_INT64:
            del schema["maximum"]
        annotations = {"pattern": value_type["pattern"], "description": join_sentences(value_type["syntax"])}
        annotations["writeOnly"] = value_type["is_secret"]
        schema |= {keyword: value for keyword, value in annotations.items() if value}
        return self.add_schema(value_type["name"], schema) if value_type["name"] else schema

    def convert_field(self, field: Json) -> Json:
        schema = self.convert_type(field["type"])
        if field["presence"] == "nullable":
            is_scalar = isinstance(schema.get("type"), str)
            schema = schema | {"type": [schema["type"], "null"]} if is_scalar else {"oneOf": [schema, {"type": "null"}]}
        return schema | ({"description": join_sentences(field["description"])} if field["description"] else {})

    def convert_fields(self, fields: list[Json]) -> Json:
        return {
            "type": "object",
            "required": [field["name"] for field in fields if field["presence"] != "optional"],
            "properties": {field["name"]: self.convert_field(field) for field in fields},
        }

    def convert_command(self, command: Json, common_properties: Json) -> Json:
        if not command["example"]:
            raise ValueError(f"the command {command['name']} has no example")
        schema = self.convert_fields(command["fields"])
        optional_names = [name for name in schema["properties"] if name not in schema["required"]]
        schema["required"].insert(0, "type")
        schema["properties"] = {"type": {"const": command["name"]}} | schema["properties"] | common_properties
        schema["additionalProperties"] = False
        if alternatives := declarations.list_alternatives(command):
            schema["oneOf"] = [{"required": names} for names in alternatives]
        if command["needs_optional_field"]:
            schema["anyOf"] = [{"required": [name]} for name in optional_names]
        schema["examples"] = [{"type": command["name"]} | json.loads(command["example"])]
        description = join_sentences(command["summary"], command["details"], f"Needs the role {command['role']}")
        return self.add_schema(to_camel_case(command["name"]), {"description": description} | schema)

    def add_commands(self, module: Json) -> None:
        common = {
            field["name"]: self.add_schema(to_camel_case(field["name"]), self.convert_field(field))
            for field in declarations.list_common_fields(module)
        }
        references = [self.convert_command(command, common) for command in declarations.list_public_commands(module)]
        commands: Json = {"type": "array", "items": self.add_schema("Command", {"oneOf": references})}
        commands |= {"minItems": 1, "maxItems": module["max_batch_size"]}
        conditions = {field["name"]: self.convert_field(field) for field in module["batch_fields"]}
        self.schemas["Batch"] = {
            "type": "object",
            "required": ["type", "commands"],
            "properties": {"type": {"const": "batch"}, "commands": commands, "force": common["force"]} | conditions,
            "additionalProperties": False,
            "examples": [{"type": "batch", "commands": self.schemas["DaemonMarkIn"]["examples"]}],
        }

    def convert_parameter(self, field: Json, location: str) -> Json:
        parameter = {"name": field["name"], "in": location, "schema": self.convert_type(field["type"])}
        parameter |= {"required": True} if field["presence"] == "required" else {}
        return parameter | {"description": join_sentences(field["description"])}

    def convert_response(self, route: Json) -> Json:
        if route["item"] is None:
            return _make_reference(route["response_schema"])
        item = self.add_schema(route["item"]["name"], self.convert_fields(route["item"]["fields"]))
        base, name, schema = "Page", "items", {"type": "array", "items": item}
        if declarations.is_item_route(route):
            base, name, schema = "State", "item", item
        return {"allOf": [_make_reference(base), {"type": "object", "required": [name], "properties": {name: schema}}]}

    def convert_route(self, route: Json) -> Json:
        is_item, is_list = declarations.is_item_route(route), declarations.is_list_route(route)
        parameters = [
            self.convert_parameter(field, "path" if is_item and index == 0 else "query")
            for index, field in enumerate(declarations.list_own_parameters(route))
        ]
        shared_names = [*(["RecordLimit", "Cursor"] if is_list else []), "Consistency", "MinEpoch"]
        noun = route["item"]["name"] if is_item else to_camel_case(route["path"].split("/")[-1])
        success = {"description": "Success.", "content": {"application/json": {"schema": self.convert_response(route)}}}
        return {
            "operationId": ("list" if is_list else "get") + noun,
            "summary": join_sentences(route["summary"]),
            "parameters": parameters + [_make_reference(name, "parameters") for name in shared_names],
            "responses": {"200": success, "default": _make_reference("Failure", "responses")},
        }

    def add_change_variants(self, module: Json) -> None:
        """Types the items of a change by its kind. The last variant is for the kinds without a route."""
        items = {route["item"]["kind"]: route["item"]["name"] for route in module["routes"] if route["item"]}
        undecodable = self.add_schema(
            "UndecodableItem",
            {"type": "object", "required": ["undecodable"], "properties": {"undecodable": {"type": "boolean"}}},
        )
        common_properties = self.schemas["Change"]["properties"]
        variants = []
        for kind, name in items.items():
            item = {"oneOf": [_make_reference(name), undecodable, {"type": "null"}]}
            properties = common_properties | {"kind": {"const": kind}, "item": item, "previous_item": item}
            variant = {"type": "object", "required": ["kind", "item"], "properties": properties}
            variants.append(self.add_schema(f"{name}Change", variant))
        variants.append({"type": "object", "properties": common_properties | {"kind": {"not": {"enum": list(items)}}}})
        self.schemas["Change"] = self.schemas["Change"] | {"oneOf": variants}


def _add_integer_formats(node: Any) -> Any:
    """Without a format, code generators choose 32 bits, which an epoch or a timestamp exceeds."""
    if isinstance(node, list):
        return [_add_integer_formats(element) for element in node]
    if not isinstance(node, dict):
        return node
    schema = {key: _add_integer_formats(value) for key, value in node.items()}
    if schema.get("type") in ("integer", ["integer", "null"]):
        schema["format"] = "int32" if schema.get("maximum", _MAX_INT64) <= _MAX_INT32 else "int64"
    return schema


def generate_document(module: Json, gateway: Json) -> Json:
    builder = _SchemaBuilder()
    builder.add_commands(module)
    paths = {declarations.format_path(route): {"get": builder.convert_route(route)} for route in module["routes"]}
    for path, operations in gateway["paths"].items():
        paths.setdefault(path, {}).update(operations)
    for name, schema in gateway["components"]["schemas"].items():
        if list(schema) == ["properties"]:  # Fields that the gateway adds to an item of the module.
            builder.schemas[name]["properties"] |= schema["properties"]
        else:
            builder.add_schema(name, schema)
    builder.add_change_variants(module)
    components = gateway["components"] | {"schemas": builder.schemas}
    return dict(_add_integer_formats(gateway | {"paths": paths, "components": components}))
