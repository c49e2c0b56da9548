"""Holds /v1/openapi.json, and the metric names in the manual, to the behaviour of a running cluster."""

import contextlib
import re

import pytest
from jsonschema import Draft202012Validator

from harness import REPOSITORY_DIRECTORY
from harness.subscribers import boot_daemon, connect_daemon, create_daemon, grant_client, send_hello
from harness.tokens import create_token
from harness.witnesses import wait_for_witnesses

TARGETS = {
    "/v1/commands/{request_id}": "/v1/commands/setup",
    "/v1/commands/{request_id}/cancel": "/v1/commands/absent/cancel",
    "/v1/daemons/{id}": "/v1/daemons/1",
    "/v1/tombstones/{id}": "/v1/tombstones/4",
    "/v1/checkpoints/{id}": "/v1/checkpoints/setup",
    "/v1/pools/{name}": "/v1/pools/volumes",
    "/v1/clients/{name}": "/v1/clients/vm-1",
    "/v1/members/{id}": "/v1/members/9",
    "/v1/revocations/{subject}": "/v1/revocations/relay-absent",
    "/v1/placement": "/v1/placement?pool=volumes&pg=5",
    "/v1/epochs/{epoch}": "/v1/epochs/1",
    "/v1/instances": "/v1/instances?client=vm-1&instance_id=1",
    "/v1/fence-coverage": "/v1/fence-coverage?scope=host:host7",
    "/v1/safe-to-stop": "/v1/safe-to-stop?daemons=1",
    "/v1/barrier": "/v1/barrier?epoch=1",
    "/v1/reweight": "/v1/reweight?daemons=1&weight=2",
}


@pytest.fixture(scope="module")
def member(open_cluster):
    """Has at least one item in every list."""
    with open_cluster("clustermapd-faults", member_count=3) as cluster:
        member = cluster.members[0]
        for daemon_id in (1, 2, 3):
            create_daemon(cluster, daemon_id)
        for daemon_id in (4, 5, 6):
            with contextlib.closing(connect_daemon(member, daemon_id)) as connection:
                boot_daemon(member, connection, daemon_id)
        wait_for_witnesses(member, 3)
        removals = [{"type": "daemon.remove", "id": daemon_id, "force": True} for daemon_id in (4, 5, 6)]
        cluster.apply_command({"type": "batch", "commands": removals, "import": {"id": "setup", "if_version": 0}})
        cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3}, request_id="setup")
        schemas = member.get("/v1/openapi.json").json["components"]["schemas"]
        for name in "OverrideSet BlocklistAdd FlagSet RelayAdd AgentAdd AttributeSet FeatureRequire".split():
            cluster.apply_command(schemas[name]["examples"][0])
        cluster.apply_command(schemas["HostFence"]["examples"][0])
        for name in ("SnapshotAllocate", "SnapshotRemove", "CapacityThresholdSet"):
            cluster.apply_command(schemas[name]["examples"][0])
        rack = member.get("/v1/daemons/1").json["item"]["rack"]
        cluster.apply_command({"type": "rack.move", "rack": rack, "site": "east", "force": True})
        assert member.send_request("POST", "/v1/revocations", {"key_sha256": 64 * "0"}).status == 200
        for stage in ("validate", "apply"):
            cluster.resolve_command(schemas["FlagSet"]["examples"][0] | {"inject": {"kind": "throw", "stage": stage}})
        credentials = grant_client(cluster, "vm-1", {"volumes": "rw"})
        cluster.apply_command({"type": "client.assign", "name": "vm-1", "instance_ids": [credentials.instance_id]})
        cluster.apply_command(schemas["NamespaceAttach"]["examples"][0])
        # The features acting_sets, client_assignment and namespaces.
        connection = send_hello(cluster, member.subscriber_port, credentials, features=1 | 4 | 64)
        connection.receive_event()
        yield member


@pytest.fixture(scope="module")
def document(member):
    """The document with every reference replaced by its target, and every allOf by the union of its objects."""
    source = member.get("/v1/openapi.json", token="").json

    def expand_node(node):
        if isinstance(node, list):
            return [expand_node(element) for element in node]
        if not isinstance(node, dict):
            return node
        if "$ref" in node:
            kind, name = node["$ref"].split("/")[2:]
            return expand_node(source["components"][kind][name])
        if "allOf" in node:
            first, second = expand_node(node["allOf"])
            properties = first["properties"] | second["properties"]
            return {"required": first["required"] + second["required"], "properties": properties}
        return {key: expand_node(value) for key, value in node.items()}

    return expand_node(source)


def forbid_unknown_properties(node):
    if isinstance(node, list):
        return [forbid_unknown_properties(element) for element in node]
    if not isinstance(node, dict):
        return node
    restriction = {"additionalProperties": False} if "properties" in node else {}
    return {key: forbid_unknown_properties(value) for key, value in node.items()} | restriction


def check_response(operation, response):
    content = operation["responses"].get(str(response.status), operation["responses"]["default"])["content"]
    if schema := content[response.headers.get_content_type()].get("schema"):
        Draft202012Validator(forbid_unknown_properties(schema)).validate(response.json)


def list_operations(member, document):
    fault_id = member.get("/v1/faults").json["items"][0]["id"]
    for path, operations in document["paths"].items():
        for method, operation in operations.items():
            yield method.upper(), TARGETS.get(path) or path.format(id=fault_id), operation


def list_variants(schema):
    """Yields the example, and commands that differ from it in one field."""
    example = schema["examples"][0]
    yield from (example, example | {"unknown": 1}, example | {"force": True})
    for name, field in schema["properties"].items():
        yield {key: value for key, value in example.items() if key != name}
        limits = [field[limit] + offset for limit in ("minimum", "maximum") if limit in field for offset in (-1, 0, 1)]
        for value in [[], *field.get("enum", []), *limits]:
            yield example | {name: value}


def test_the_document_has_every_route(document):
    directory = REPOSITORY_DIRECTORY / "src/gateway/routes"
    source = (directory / "route_table.cc").read_text() + (directory / "module_routes.inc").read_text()
    page_routes = {"GET /", "GET /status.js", "GET /dom.js", "GET /status.css"}
    routes = set(re.findall(r'"([A-Z]+ /\S*)"', source)) - page_routes
    assert routes == {f"{method.upper()} {path}" for path, methods in document["paths"].items() for method in methods}


def test_every_response_matches_its_schema(member, document):
    for method, target, operation in list_operations(member, document):
        if method == "GET":
            response = member.get(target)
            # Only a running daemon can fill the first list, whose items test_peering.py validates. The second
            # needs a member that has lost an epoch.
            is_populated = b'"items":[]' not in response.body or target in ("/v1/acting-sets", "/v1/claims")
            assert response.status == 200 and is_populated, target
        else:
            response = member.send_request(method, target)
        check_response(operation, response)


def test_only_the_public_routes_accept_a_missing_or_wrong_token(member, document):
    for method, target, operation in list_operations(member, document):
        for token in ("", "wrong"):
            response = member.send_request(method, target, token=token)
            assert response.status == (200 if operation.get("security") == [] else 401), target
            check_response(operation, response)


def test_the_server_knows_exactly_the_documented_parameters(member, document):
    for method, target, operation in list_operations(member, document):
        if "parameters" in operation:
            names = [parameter["name"] for parameter in operation["parameters"] if parameter["in"] == "query"]
            for name in [*names, "absent"]:
                error = member.send_request(method, f"{target.split('?')[0]}?{name}=1").body
                assert bool(re.search(rb"invalid_parameter.*(unknown|not a known)", error[:500])) == (name == "absent")


def test_the_document_has_every_command_type(member, document):
    message = member.send_command({"type": "absent"}).json["error"]["message"]
    schemas = document["components"]["schemas"]
    types = {schema["properties"]["type"]["const"] for schema in [*schemas["Command"]["oneOf"], schemas["Batch"]]}
    assert types == set(message.split("one of ")[1].split(", "))


def test_the_server_accepts_exactly_the_commands_that_match_their_schema(member, document):
    schemas = document["components"]["schemas"]
    for schema in [*schemas["Command"]["oneOf"], schemas["Batch"]]:
        Draft202012Validator.check_schema(schema)
        for command in list_variants(schema):
            response = member.send_request("POST", "/v1/commands?dry_run=true", command)
            check_response(document["paths"]["/v1/commands"]["post"], response)
            is_valid = Draft202012Validator(schema).is_valid(command)
            # JSON Schema cannot bound one field by another.
            if is_valid and command["type"] == "pool.create":
                is_valid = command.get("min_size", 1) <= command["size"]
            expected_status = "dry_run" if is_valid else "refused"
            assert response.json["status"] == expected_status, (command, response.json)


def test_only_an_admin_sees_a_secret_field_in_the_audit_trail(member, document):
    reader_token = create_token(member.cluster, "auditor", "reader")
    secrets = []
    for schema in document["components"]["schemas"]["Command"]["oneOf"]:
        example = schema["examples"][0]
        if values := [example[name] for name, field in schema["properties"].items() if field.get("writeOnly")]:
            member.cluster.resolve_command(example)
            secrets += [value.encode() for value in values]
    target = "/v1/commands?order=desc&consistency=linearizable"
    assert secrets and all(secret in member.get(target).body for secret in secrets)
    response = member.get(target, token=reader_token)
    assert response.status == 200 and not any(secret in response.body for secret in secrets)
