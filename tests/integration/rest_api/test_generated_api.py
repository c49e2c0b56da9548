"""The files that scripts/generate-api writes."""

import json
import re

from api.outputs import generate_files
from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY


def test_generated_files_are_current():
    files = generate_files(BINARY_DIRECTORY.parent / "test-bin/describe_module")
    assert [path for path, text in files.items() if path.read_text() != text] == [], "run scripts/generate-api"


def test_every_integer_has_a_format_and_every_reference_a_target():
    text = (REPOSITORY_DIRECTORY / "src/gateway/assets/openapi.json").read_text()
    objects = []
    components = json.loads(text, object_hook=lambda node: objects.append(node) or node)["components"]
    integers = [node for node in objects if node.get("type") in ("integer", ["integer", "null"])]
    assert {node.get("format") for node in integers} == {"int32", "int64"}
    for schema, field in [("Result", "log_index"), ("Daemon", "down_since_ms"), ("Pool", "quota_bytes")]:
        assert components["schemas"][schema]["properties"][field]["format"] == "int64"
    assert all(name in components[section] for section, name in re.findall(r"#/components/(\w+)/(\w+)", text))
