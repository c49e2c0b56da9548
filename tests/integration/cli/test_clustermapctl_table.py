"""Holds the operation table and the client's types to the schemas, and tests what needs no cluster."""

import dataclasses
import json
import os
import re
import subprocess
import typing

import pytest

from clustermap import commands, records, responses
from clustermapctl import values
from clustermapctl.command_line import list_completions, parse_command_line
from clustermapctl.table import OPERATIONS
from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY

OPENAPI = json.loads((REPOSITORY_DIRECTORY / "src/gateway/assets/openapi.json").read_text())
SCHEMAS = OPENAPI["components"]["schemas"]
OBJECT_SCHEMA_NAMES = {name for name, schema in SCHEMAS.items() if "properties" in schema}
ROUTES = {f"{method.upper()} {path}": item[method] for path, item in OPENAPI["paths"].items() for method in item}


def resolve_reference(node):
    if "$ref" not in node:
        return node
    section, name = node["$ref"].split("/")[-2:]
    return OPENAPI["components"][section][name]


def list_field_names(operation):
    return {item.destination for item in operation.arguments if item.is_field or item.names == ["--force"]}


def test_table_covers_every_route_and_parameter():
    routes_for_programs = {"GET /livez", "GET /readyz", "GET /v1/openapi.json"}
    implicit_parameters = {"Idempotency-Key", "dry_run", "consistency", "min_epoch", "cursor"}
    implicit_parameters |= {"if_no_conflict_after"}  # `undo` sets it.
    implicit_parameters |= {"changes", "previous_items", "pool_names", "wait_ms", "timeout_ms"}
    assert {operation.route for operation in OPERATIONS.values()} - {""} == ROUTES.keys() - routes_for_programs
    for route, description in ROUTES.items():
        expected_names = {resolve_reference(parameter)["name"] for parameter in description.get("parameters", [])}
        if body := description.get("requestBody"):
            expected_names |= set(body["content"]["application/json"]["schema"].get("properties", {}))
        names = {name for item in OPERATIONS.values() if item.route == route for name in list_field_names(item)}
        if route == "GET /v1/reweight":  # Its `daemons` are the operation's positional ids.
            names = {"daemons" if name == "id" else name for name in names}
        assert expected_names - implicit_parameters <= names, route


def test_table_covers_every_command_and_field():
    schemas = [resolve_reference(reference)["properties"] for reference in SCHEMAS["Command"]["oneOf"]]
    expected_fields = {schema["type"]["const"]: schema.keys() - {"type"} for schema in schemas}
    fields = {item.command_type: list_field_names(item) for item in OPERATIONS.values() if item.command_type}
    assert fields == expected_fields | {"batch": {"file", "force"}}
    assert len(typing.get_args(commands.Command)) == len(schemas)


@pytest.mark.parametrize("name", sorted(OBJECT_SCHEMA_NAMES - {"Failure", "Page"}))
def test_client_types_have_the_fields_of_the_schema(name):
    types = vars(commands) | vars(responses) | {"Warning": responses.HealthWarning}
    assert types[name].__annotations__.keys() == SCHEMAS[name]["properties"].keys()
    assert types[name].__required_keys__ == set(SCHEMAS[name]["required"])


@pytest.mark.parametrize("record_type", records.KEY_PREFIXES)
def test_record_classes_have_the_fields_of_the_schema_in_order(record_type):
    schema = (REPOSITORY_DIRECTORY / "src/map/records.fbs").read_text()
    table = re.search(rf"table {record_type.__name__} {{(.*?)}}", schema, re.DOTALL)[1]
    assert [field.name for field in dataclasses.fields(record_type)] == re.findall(r"^  (\w+):", table, re.MULTILINE)


def test_every_operation_has_help_and_documentation(capsys):
    manual = (REPOSITORY_DIRECTORY / "docs/clustermapctl.md").read_text()
    reference = (REPOSITORY_DIRECTORY / "docs/command-reference.md").read_text()
    for name, operation in OPERATIONS.items():
        with pytest.raises(SystemExit, match="0"):
            parse_command_line([*name.split(), "--help"])
        assert operation.summary in capsys.readouterr().out
        declared_name = operation.command_type or operation.route.removeprefix("GET ")
        assert f"`{name}" in manual or f"\n| `{declared_name}` |" in reference


@pytest.mark.parametrize(
    "line, canonical_line",
    [
        ("pool add --name=volumes --pg_count 8 --size 3", "pool create volumes --pg-count 8 --size 3"),
        ("daemon reweight --id 1 2 --id 5-7 --weight 2", "daemon reweight 1 2 5-7 2"),
        ("daemon reweight 1 2 --weight 3", "daemon reweight 1 2 3"),
        ("override set --pool volumes --pg 1 --daemons 1,2,3", "override set volumes 1 1,2,3"),
        ("flag set noout --scope rack:a", "flag set noout rack:a"),
        ("leader transfer --member_id 2", "leader transfer 2"),
        ("daemons delete 1", "daemon remove 1"),
        ("-o json daemons --rack show", "daemon list --rack show -o json"),
        ("audit list --principal ci", "command list --principal ci"),
        ("placement my_pool --pg 1", "placement show my_pool --pg 1"),
        ("placement --pool volumes --pg 1", "placement show volumes --pg 1"),
        ("barrier --epoch 5", "barrier wait 5"),
        ("barrier", "barrier wait"),
    ],
)
def test_alternative_spelling_is_the_same_invocation(line, canonical_line):
    invocation, expected = parse_command_line(line.split()), parse_command_line(canonical_line.split())
    assert (invocation.operation.name, invocation.options) == (expected.operation.name, expected.options)


@pytest.mark.parametrize(
    "line, expected_candidates",
    [
        ("da", ["daemon"]),
        ("--config status daemon mark-", ["mark-in", "mark-out", "mark-down", "mark-lost"]),
        ("daemon mark_out 3 --dr", ["--dry-run"]),
        ("flag set -o json no", ["noout", "nodown", "noup", "noin", "nobackfill", "norecover"]),
        ("flag set noout ", []),
        ("token create t --role = o", ["orchestrator", "operator"]),
        ("import ", [":file"]),
        ("unknown ", []),
    ],
)
def test_completion_candidates(line, expected_candidates):
    assert list_completions(line.split(" ")) == expected_candidates


@pytest.mark.parametrize(
    "shell, script",
    [
        (
            "bash",
            "source <(clustermapctl completion bash); COMP_WORDS=(clustermapctl upgrade ''); COMP_CWORD=2;"
            "_clustermapctl clustermapctl; echo ${COMPREPLY[@]}",
        ),
        (
            "zsh",
            "autoload compinit; compinit -uD; source <(clustermapctl completion zsh); compadd() { echo ${(P)2} };"
            "words=(clustermapctl upgrade ''); CURRENT=3; $_comps[clustermapctl]",
        ),
        ("fish", "clustermapctl completion fish | source; complete -C 'clustermapctl upgrade '"),
    ],
)
def test_completion_scripts(shell, script, tmp_path):
    environment = {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}", "HOME": tmp_path}
    output = subprocess.check_output([shell, "-c", script], env=environment, text=True)
    assert sorted(output.split()) == ["finalize", "status"]


@pytest.mark.parametrize(
    "parse, expected_values, invalid_texts",
    [
        (values.parse_weight, {"6.82": 6.82, "6,82": 6.82, "512 GiB": 0.5, "1TB": 1e12 / 2**40}, ["1,234", "nan"]),
        (values.parse_size, {"0": 0, "1.5K": 1536, "2 MB": 2_000_000, str(2**63 - 1): 2**63 - 1}, ["1.5", "1x"]),
        (values.parse_duration, {"90": 90, "1h30m": 5400, "500ms": 0.5}, ["0", "1h30", "-1", "inf"]),
        (values.parse_ttl, {"6m": 360, "1H30M": 5400, "2M 30S": 150, "7D": 604800}, ["6M", "6 M", "1M2d", "1.5"]),
        (values.parse_ttl, {"1d 2H 3M": 93780}, ["6M12h", "1M 2d 30s", "1h1M2d"]),
        (values.parse_ids, {"0": [0], "3-5,9": [3, 4, 5, 9]}, ["5-3", "0-99999999999", ","]),
        (values.parse_integer, {"007": 7, "12.0": 12}, ["1.000", "1.5", "-1"]),
    ],
)
def test_value_syntax(parse, expected_values, invalid_texts):
    assert {text: parse(text) for text in expected_values} == expected_values
    for text in invalid_texts:
        with pytest.raises(ValueError):
            parse(text)


def test_installed_program_runs_from_its_prefix_and_has_the_server_version(tmp_path):
    build_directory = BINARY_DIRECTORY.parent / "apps/clustermapctl"
    subprocess.run(["cmake", "--install", build_directory, "--prefix", tmp_path], check=True)
    output = subprocess.check_output([tmp_path / "bin/clustermapctl", "--version"], env={}, text=True)
    assert output.split()[1] in subprocess.check_output([BINARY_DIRECTORY / "clustermapd", "--version"], text=True)
