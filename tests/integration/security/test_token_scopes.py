"""Tokens with an expiry or a scope, and the ownership of clients."""

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token

FIRST_KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="
SECOND_KEY = "PUAXw+hDiVqStwqnTRt+vJyYLM8uxJaMwM1V8Sr0Zgw="


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster(member_count=3) as cluster:
        for name in ("volumes", "images"):
            cluster.apply_command({"type": "pool.create", "name": name, "pg_count": 8, "size": 3})
        yield cluster


def grant_client(cluster, token, name, public_key=FIRST_KEY, pool="volumes"):
    command = {"type": "client.grant", "name": name, "public_keys": [public_key], "pools": {pool: "rw"}}
    return cluster.resolve_command(command, token=token)


def test_orchestrator_cannot_replace_the_key_of_another_orchestrators_client(cluster):
    first, second = (create_token(cluster, name, "orchestrator") for name in ("first", "second"))
    assert grant_client(cluster, first, "vm-1").status == 200
    # On a member that lacks the client, the dry run passes and the log rejects the command instead.
    assert cluster.members[0].get("/v1/clients/vm-1?consistency=linearizable").status == 200
    response = grant_client(cluster, second, "vm-1", SECOND_KEY)
    assert (response.status, response.json["error"]["code"]) == (403, "forbidden")
    item = cluster.members[0].get("/v1/clients/vm-1?consistency=linearizable").json["item"]
    assert (item["public_keys"], item["owner"]) == ([FIRST_KEY], "first")


def test_token_is_limited_to_its_prefix_and_pools(cluster):
    tool = Clustermapctl(cluster)
    token = tool.get_json("token create tenant --role orchestrator --client-prefix t1- --pool volumes")["token"]
    assert grant_client(cluster, token, "t1-a").status == 200
    assert grant_client(cluster, token, "t2-a").status == 403
    assert grant_client(cluster, token, "t1-b", pool="images").status == 403
    assert any(line.split()[:4] == ["tenant", "orchestrator", "t1-", "volumes"]
               for line in tool.run_command("token list").stdout.splitlines())


def test_expired_token_neither_reads_nor_writes(cluster):
    token = Clustermapctl(cluster).get_json("token create brief --role operator --ttl 1s")["token"]
    wait_until(lambda: cluster.members[0].get("/v1/status", token=token).status == 401, "the expiry")
    assert grant_client(cluster, token, "vm-2").status == 401


@pytest.mark.parametrize("creator", ["admin", "orchestrator"])
def test_fences_of_a_revoked_client_stay_in_the_scope_of_its_pools(cluster, creator):
    own_token, shared_token, foreign_token = (
        Clustermapctl(cluster).get_json(
            f"token create {creator}-{index} --role orchestrator --client-prefix vm- --pool {pool}"
        )["token"]
        for index, pool in enumerate(["volumes", "volumes", "images"])
    )
    fence = {"type": "blocklist.add", "client": f"vm-{creator}", "instance_id": "old"}
    removal = fence | {"type": "blocklist.remove"}
    assert grant_client(cluster, None if creator == "admin" else own_token, fence["client"]).status == 200
    cluster.apply_command(fence)
    cluster.apply_command({"type": "client.revoke", "name": fence["client"]})
    for command in (removal, fence | {"ttl_seconds": 3600, "force": True}):
        assert cluster.resolve_command(command, token=foreign_token).json.get("error", {}).get("code") == "forbidden"
    cluster.apply_command(removal, token=shared_token)
    # The first fence of an absent client belongs to the token that adds it.
    cluster.apply_command(fence, token=foreign_token)
    assert cluster.resolve_command(removal, token=shared_token).json["error"]["code"] == "forbidden"
    cluster.apply_command(removal, token=foreign_token)


@pytest.mark.parametrize("direction", [1, -1])
def test_full_batch_lifts_the_fences_of_one_absent_client(cluster, direction):
    token = create_token(cluster, f"fencer{direction}", "orchestrator")
    fences = [{"client": f"absent{direction}", "instance_id": f"{index:04}"} for index in range(1000)][::direction]
    for command_type in ("blocklist.add", "blocklist.remove"):
        batch = {"type": "batch", "commands": [{"type": command_type} | fence for fence in fences]}
        assert cluster.resolve_command(batch, token=token).status == 200


@mark_known_issue("A27", "the map does not know whose a namespace without attachments is")
def test_tenant_cannot_attach_the_detached_namespace_of_another(cluster):
    tool, tokens = Clustermapctl(cluster), {}
    for name in ("red", "blue"):
        tokens[name] = tool.get_json(f"token create {name} --role orchestrator --client-prefix {name}-")["token"]
        grant = {"type": "client.grant", "name": f"{name}-1", "public_keys": [FIRST_KEY], "pools": {}}
        cluster.apply_command(grant, token=tokens[name])
    cluster.apply_command({"type": "pool.create", "name": "shared", "pg_count": 8, "size": 3})
    attachment = {"type": "namespace.attach", "pool": "shared", "namespace": "disk", "access": "rw"}
    cluster.apply_command(attachment | {"client": "red-1"}, token=tokens["red"])
    cluster.apply_command({"type": "client.revoke", "name": "red-1"}, token=tokens["red"])
    response = cluster.resolve_command(attachment | {"client": "blue-1"}, token=tokens["blue"])
    check_promise(response.status != 200, "blue has attached the namespace of red")
