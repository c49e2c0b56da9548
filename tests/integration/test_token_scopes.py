"""Tokens with an expiry or a scope, and the ownership of clients."""

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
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
