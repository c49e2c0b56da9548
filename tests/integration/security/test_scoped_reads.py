"""A token with `scoped_reads` learns nothing about the clients and commands of other tenants."""

import base64
import json
import re

import pytest

from clustermap import Client
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.open_requests import start_request
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello
from harness.tokens import create_token, hash_token

PUBLIC_KEYS = [base64.b64encode(bytes(range(32))).decode()]
# Each name that no scoped token may see contains this text.
HIDDEN = "hidden"
SCOPES = {
    "by-prefix": {"role": "orchestrator", "client_prefix": "blue-"},
    "by-pool": {"role": "orchestrator", "pools": ["blue"]},
    "by-both": {"role": "reader", "client_prefix": "blue-", "pools": ["blue"]},
}


def make_grant(name, **pools):
    return {"type": "client.grant", "name": name, "public_keys": PUBLIC_KEYS, "pools": pools}


def make_attachment(pool, namespace, client):
    return {"type": "namespace.attach", "pool": pool, "namespace": namespace, "client": client, "access": "r"}


def list_changes(page):
    return [(change["name"], change["item"] is not None) for epoch in page["items"] for change in epoch["changes"]]


def wait_for_seal(member):
    """Returns the epoch that has every acknowledged command."""
    return member.get("/v1/flags?consistency=linearizable").json["epoch"]


@pytest.fixture(scope="module")
def member(open_cluster):
    """The secret of each token in SCOPES is its name."""
    with open_cluster(member_count=1) as cluster:
        member = cluster.members[0]
        create_daemon(cluster, 1)
        for name in ("blue", "green"):
            cluster.apply_command({"type": "pool.create", "name": name, "pg_count": 8, "size": 1, "force": True})
        for name, scope in SCOPES.items():
            fields = {"name": name, "token_sha256": hash_token(name), "scoped_reads": True}
            cluster.apply_command({"type": "token.create"} | fields | scope)
        other_token = create_token(cluster, f"{HIDDEN}-token", "orchestrator")
        commands = [
            make_grant(f"{HIDDEN}-revoked", green="rw"),
            {"type": "client.revoke", "name": f"{HIDDEN}-revoked"},
            make_grant(f"{HIDDEN}-without-grants"),
            make_grant(f"{HIDDEN}-in-both-pools", blue="r", green="rw"),
            {"type": "client.assign", "name": f"{HIDDEN}-in-both-pools", "instance_ids": ["a"], "host": "host1"},
            {"type": "blocklist.add", "client": f"{HIDDEN}-in-both-pools", "instance_id": "b"},
            {"type": "blocklist.add", "client": f"{HIDDEN}-absent", "instance_id": "b"},
            make_attachment("green", f"{HIDDEN}-volume", f"{HIDDEN}-in-both-pools"),
            make_attachment("blue", "image", f"{HIDDEN}-in-both-pools"),
        ]
        for command in commands:
            assert member.send_command(command, token=other_token).status == 200
        credentials = grant_client(cluster, f"{HIDDEN}-connected", {"green": "rw"})
        connection = send_hello(cluster, member.subscriber_port, credentials, features=(1 << 32) - 1)
        expect_event(connection, "heartbeat")
        cluster.apply_command(make_grant("blue-1", blue="rw") | {"owner": "by-prefix"})
        cluster.apply_command({"type": "blocklist.add", "client": "blue-1", "instance_id": "a"})
        cluster.apply_command(make_attachment("blue", "image", "blue-1"))
        yield member


@pytest.mark.parametrize("token", SCOPES)
def test_no_route_shows_another_tenant(member, token):
    paths = member.get("/v1/openapi.json").json["paths"]
    targets = [path for path, methods in paths.items() if "get" in methods and "{" not in path and path != "/v1/backup"]
    targets += [f"/v1/epochs/{epoch}" for epoch in range(1, member.get_status()["epoch"] + 1)]
    targets += [f"/v1/epochs?since=1&{query}" for query in ("changes=true", "previous_items=true", "prefix=hid")]
    targets += [f"/v1/clients?{query}" for query in ("pool=blue", "pool=green", "host=host1", "prefix=hid", "limit=1")]
    targets += ["/v1/commands?order=desc", "/v1/sessions?client="]

    def list_revealing_targets(token):
        # A cursor is a name in hexadecimal.
        pattern = re.compile(f"{HIDDEN}|{HIDDEN.encode().hex()}".encode())
        return {target for target in targets if pattern.search(member.get(target, token=token).body)}

    assert list_revealing_targets(token) == set()
    expected_targets = {f"/v1/{name}" for name in "clients blocklist tokens commands sessions namespaces".split()}
    wait_until(lambda: expected_targets <= list_revealing_targets(None), "the names in the answers to an admin")


@pytest.mark.parametrize("token", SCOPES)
def test_own_records_are_visible(member, token):
    def list_values(target, field):
        return [item[field] for item in member.get(target, token=token).json["items"]]

    assert "blue-1" in list_values("/v1/clients", "name")
    assert "blue-1" in list_values("/v1/clients?pool=blue", "name")
    assert list_values("/v1/blocklist?client=blue-1", "instance_id") == ["a"]
    (attachments,) = list_values("/v1/namespaces", "attachments")
    assert [attachment["client"] for attachment in attachments] == ["blue-1", "@other"]
    assert list_values("/v1/tokens", "name") == [token]
    assert list_values("/v1/pools", "name") == (["blue"] if "pools" in SCOPES[token] else ["blue", "green"])
    assert list_values("/v1/daemons", "id") == [1]
    assert set(list_values("/v1/commands", "principal")) <= {token}
    changes = list_changes({"items": member.read_epochs(1, "name=blue-1", token=token)})
    assert changes == [("blue-1", True), ("blue-1 a", True), ("blue-1", True)]
    for target in ("/v1/clients/blue-1", "/v1/sessions?client=blue-1", "/v1/topology", "/v1/placement?pool=blue&pg=0"):
        assert member.get(target, token=token).status == 200, target


@pytest.mark.parametrize("token", SCOPES)
def test_explicit_reads_of_another_tenant_fail(member, token):
    name = f"{HIDDEN}-connected"
    assert member.get(f"/v1/clients/{name}", token=token).status == 404
    targets = [f"/v1/sessions?client={name}", f"/v1/instances?client={name}&instance_id=a", "/v1/faults"]
    targets += [f"/v1/barrier?epoch=1&client=blue-1&client={name}", "/v1/commands?principal=admin", "/v1/health"]
    for target in targets:
        response = member.get(target, token=token)
        assert response.status == 403 and "scoped_reads" in response.json["error"]["message"], target


@pytest.mark.parametrize("token", SCOPES)
def test_watch_skips_other_tenants_and_gets_own_deletion(member, token):
    cluster, name = member.cluster, f"blue-watched-{token}"
    epoch = cluster.apply_command(make_grant(name, blue="rw"))["epoch"]
    watch = start_request(member, f"/v1/epochs?since={epoch + 1}&wait_ms=60000&kind=client", token)
    cluster.apply_command(make_grant(f"{HIDDEN}-{token}", green="rw"))
    cluster.apply_command({"type": "client.revoke", "name": f"{HIDDEN}-{token}"})
    cluster.apply_command({"type": "client.revoke", "name": name})
    assert list_changes(json.load(watch.getresponse())) == [(name, False)]


def test_watch_of_namespaces_gets_each_change_of_a_shared_one(member):
    cluster, other_name = member.cluster, f"{HIDDEN}-in-both-pools"

    def make_detachment(namespace, client):
        return {"type": "namespace.detach", "pool": "blue", "namespace": namespace, "client": client}

    cluster.apply_command(make_grant("blue-sharing"))
    for command, is_visible in [
        (make_attachment("blue", "shared", "blue-sharing"), True),
        (make_attachment("blue", "shared", other_name), True),
        (make_detachment("shared", "blue-sharing"), False),
    ]:
        since = wait_for_seal(member) + 1
        watch = start_request(member, f"/v1/epochs?since={since}&wait_ms=60000&kind=namespace", "by-prefix")
        cluster.apply_command(make_attachment("blue", "unshared", other_name))
        cluster.apply_command(make_detachment("unshared", other_name))
        cluster.apply_command(command)
        assert list_changes(json.load(watch.getresponse())) == [("blue shared", is_visible)]
        page = {"items": member.read_epochs(since, "kind=namespace&name=blue+shared", token="by-prefix")}
        assert list_changes(page) == [("blue shared", is_visible)]
    cluster.apply_command(make_detachment("shared", other_name))


def test_attributes_of_other_pools_are_hidden(member):
    scopes = ["cluster", "pool:blue", "pool:green"]
    commands = [{"type": "attribute.set", "scope": scope, "key": "key", "value": "1"} for scope in scopes]
    epoch = member.cluster.apply_command({"type": "batch", "commands": commands})["epoch"]
    for token, expected_scopes in [("by-prefix", scopes), ("by-pool", scopes[:2])]:
        assert [item["scope"] for item in member.get("/v1/attributes", token=token).json["items"]] == expected_scopes
        page = member.get(f"/v1/epochs?since={epoch}&kind=attribute", token=token).json
        assert list_changes(page) == [(f"{scope} key", True) for scope in expected_scopes]


def test_client_that_leaves_the_scope_is_deleted_from_the_watch(member):
    epoch = member.cluster.apply_command(make_grant("blue-moved", blue="rw"))["epoch"]
    for pools in ({"green": "rw"}, {"green": "r"}, {"blue": "r"}):
        member.cluster.apply_command(make_grant("blue-moved", **pools))
    page = {"items": member.read_epochs(epoch, "previous_items=true", token="by-both")}
    assert list_changes(page) == [("blue-moved", True), ("blue-moved", False), ("blue-moved", True)]
    assert "green" not in json.dumps(page)


def test_keys_of_a_scoped_token_never_get_the_access_section(member):
    def send_command(command):
        return member.send_command(command, token="by-prefix").json.get("error", {}).get("code")

    member.cluster.apply_command(make_grant("blue-by-admin"))
    set_keys = {"type": "client.set_keys", "name": "blue-by-admin", "public_keys": PUBLIC_KEYS}
    assignment = {"type": "client.assign", "name": "blue-by-admin", "instance_ids": ["a"]}
    binding = assignment | {"instance_keys": {"a": base64.b64encode(bytes(range(1, 33))).decode()}}
    assert send_command(set_keys) == send_command(binding) == "forbidden"
    assert send_command(assignment | {"instance_keys": {"a": ""}}) is None
    assert send_command(make_grant("blue-by-admin") | {"sections": ["topology", "pools", "access"]}) == "forbidden"
    assert send_command(make_grant("blue-by-admin")) is None
    assert send_command(set_keys) is None and send_command(binding) is None
    assert send_command(make_grant("blue-by-token")) is None
    for name in ("blue-by-token", "blue-by-admin"):
        assert member.get(f"/v1/clients/{name}").json["item"]["sections"] == ["topology", "pools"]


@pytest.mark.parametrize("token", ["by-prefix", "by-pool"])
def test_dry_run_is_filtered_like_a_watch(member, token):
    name = f"blue-previewed-{token}"
    assert member.send_command(make_grant(name), token=token).status == 200
    member.cluster.apply_command(make_attachment("blue", name, name))
    member.cluster.apply_command(make_attachment("blue", name, f"{HIDDEN}-in-both-pools"))
    with Client(member.cluster.client_config_file, token=token) as client:
        preview = client.preview_command({"type": "client.revoke", "name": name})
    assert [change["kind"] for change in preview["changes"]] == ["client", "namespace"]
    assert preview["change_count"] == 2 and HIDDEN not in json.dumps(preview)
    member.cluster.apply_command({"type": "client.revoke", "name": name})
    member.cluster.apply_command(
        {"type": "namespace.detach", "pool": "blue", "namespace": name, "client": f"{HIDDEN}-in-both-pools"}
    )


def test_errors_name_no_other_tenant(member):
    member.cluster.apply_command(make_grant(f"{HIDDEN}-writer", green="r"))
    member.cluster.apply_command({"type": "client.assign", "name": f"{HIDDEN}-writer", "instance_ids": ["a"]})
    exclusive = {"access": "rw", "exclusive": True}
    member.cluster.apply_command(make_attachment("blue", "disk", f"{HIDDEN}-writer") | exclusive)
    assert member.send_command(make_grant("blue-second-writer"), token="by-pool").status == 200
    for command, code in [
        (make_attachment("blue", "disk", "blue-second-writer") | exclusive, "failed_precondition"),
        ({"type": "client.revoke", "name": f"{HIDDEN}-without-grants"}, "forbidden"),
    ]:
        error = member.send_command(command, token="by-pool").json["error"]
        assert error["code"] == code and not re.search(f"{HIDDEN}-(writer|token)", error["message"])
    member.cluster.apply_command({"type": "client.revoke", "name": f"{HIDDEN}-writer"})


def test_missing_feature_names_no_other_tenant(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    cluster.apply_command({"type": "pool.create", "name": "blue", "pg_count": 1, "size": 3, "placement_version": 1})
    fields = {"name": "blue", "token_sha256": hash_token("blue"), "scoped_reads": True}
    cluster.apply_command({"type": "token.create"} | fields | SCOPES["by-prefix"])
    cluster.apply_command(make_grant("blue-1"))
    connection = send_hello(cluster, member.subscriber_port, grant_client(cluster, HIDDEN, {}), features=1)
    expect_event(connection, "heartbeat")
    for token in (None, "blue"):
        error = member.send_command(make_attachment("blue", "disk", "blue-1"), token=token).json["error"]
        assert error["code"] == "unsafe_change" and (HIDDEN in error["message"]) == (token is None)


def test_barrier_is_available_after_a_client_has_left_the_scope(member):
    for command in (make_grant("blue-leaving"), {"type": "client.revoke", "name": "blue-leaving"}):
        member.cluster.apply_command(make_grant("blue-leaving", blue="rw"))
        epoch = member.send_command(command, token="by-pool").json["epoch"]
        assert member.get("/v1/clients/blue-leaving", token="by-pool").status == 404
        assert member.get(f"/v1/barrier?epoch={epoch}&client=blue-leaving", token="by-pool").status == 200


def test_tool_works_with_a_scoped_token(member):
    tool = Clustermapctl(member.cluster)
    assert "requires pools or" in tool.run_command("token create all --role reader --scoped-reads", 3).stderr
    tool.run_command("token create red --role orchestrator --client-prefix red- --scoped-reads --secret-file red")
    member.cluster.apply_command({"type": "pool.create", "name": "red", "pg_count": 8, "size": 1, "force": True})
    options = "--token-file red"
    tool.run_command(f"client grant red-1 --public-key {PUBLIC_KEYS[0]} --pool red:rw {options}")
    result = tool.get_json(f"client assign red-1 a --wait {options}")
    assert "scoped_reads" in tool.run_command(f"undo {result['log_index']} --yes {options}", 2).stderr
    assert [item["name"] for item in tool.get_json(f"client list {options}")["items"]] == ["red-1"]
    assert "red-1" in tool.run_command(f"epoch show {result['epoch']} {options}").stdout
    assert "scoped_reads" in tool.run_command(f"health {options}", 3).stderr
    tool.run_command(f"status {options}")
    member.cluster.apply_command({"type": "pool.delete", "name": "red", "confirm": "red", "force": True})


def test_owner_of_a_visible_client_is_hidden(member):
    assert member.send_command(make_grant("blue-owned"), token="by-pool").status == 200
    epoch = wait_for_seal(member)
    for token, expected_owner in [("by-pool", "by-pool"), ("by-prefix", "@other")]:
        assert member.get("/v1/clients/blue-owned", token=token).json["item"]["owner"] == expected_owner
        (item,) = member.get(f"/v1/epochs?since={epoch}&name=blue-owned", token=token).json["items"]
        assert item["changes"][0]["item"]["owner"] == expected_owner


def test_scoped_token_imports_beside_the_imports_of_others(member, tmp_path):
    tool = Clustermapctl(member.cluster)
    (tmp_path / "token").write_text("by-prefix")
    (tmp_path / "other.json").write_text(json.dumps(make_grant(f"{HIDDEN}-imported")))
    other_id = tool.get_json(f"import {tmp_path}/other.json")["request_id"]
    other_version = member.get(f"/v1/checkpoints/{other_id}?consistency=linearizable").json["item"]["version"]
    for version in (0, other_version):
        batch = {"type": "batch", "commands": [], "import": {"id": other_id, "if_version": version}}
        message = member.send_command(batch, token="by-prefix").json["error"]["message"]
        assert "another token" in message and "admin" not in message and "version" not in message

    assignment = {"type": "client.unassign", "name": "blue-imported-later"}
    (tmp_path / "own.json").write_text(f"{json.dumps(make_grant('blue-imported'))}\n{json.dumps(assignment)}")
    command = f"import {tmp_path}/own.json --batch-size 1 --yes --token-file {tmp_path}/token"
    assert "blue-imported-later" in tool.run_command(command, 4).stderr
    member.cluster.apply_command(make_grant("blue-imported-later"))
    assert tool.get_json(command)["resumed_count"] == 1
    (checkpoint,) = member.get("/v1/checkpoints", token="by-prefix").json["items"]
    assert checkpoint["principal"] == "by-prefix"
