"""The watch of a token with `scoped_reads` gives, for each epoch, what its lists gave in that epoch."""

import base64
import json
import random

import pytest

from clustermap import Client
from harness.open_requests import start_request
from harness.tokens import hash_token

PUBLIC_KEYS = [base64.b64encode(bytes(range(32))).decode()]
POOLS = ["blue", "green"]
SCOPES = {
    "by-pool": {"pools": ["blue"]},
    "by-prefix": {"client_prefix": "blue-"},
    "by-both": {"client_prefix": "blue-", "pools": ["blue"]},
}
PATHS_BY_KIND = {"client": "clients", "blocklist": "blocklist", "namespace": "namespaces"}
NAME_FIELDS_BY_KIND = {"client": ["name"], "blocklist": ["client", "instance_id"], "namespace": ["pool", "namespace"]}


@pytest.fixture
def member(create_cluster):
    """The secret of each token in SCOPES is its name."""
    cluster = create_cluster(member_count=1)
    for name in POOLS:
        cluster.apply_command({"type": "pool.create", "name": name, "pg_count": 8, "size": 3})
    for name, scope in SCOPES.items():
        fields = {"name": name, "role": "orchestrator", "token_sha256": hash_token(name), "scoped_reads": True}
        cluster.apply_command({"type": "token.create"} | fields | scope)
    return cluster.members[0]


def make_grant(name, *pools):
    return {"type": "client.grant", "name": name, "public_keys": PUBLIC_KEYS, "pools": dict.fromkeys(pools, "rw")}


def make_random_command(generator):
    name = generator.choice(["blue-1", "blue-2", "green-1"])
    fence = {"client": name, "instance_id": generator.choice("ab")}
    attachment = {"pool": generator.choice(POOLS), "namespace": "disk", "client": name}
    return generator.choice([
        make_grant(name, *generator.sample(POOLS, generator.randrange(3))),
        make_grant(name, "blue"),
        {"type": "client.revoke", "name": name},
        {"type": "blocklist.add"} | fence,
        {"type": "blocklist.remove"} | fence,
        {"type": "namespace.attach", "access": "r"} | attachment,
        {"type": "namespace.detach"} | attachment,
    ])


def list_records(member, token):
    """Returns the epoch, and the items by kind and name."""
    records = {}
    for kind, path in PATHS_BY_KIND.items():
        page = member.get(f"/v1/{path}?consistency=linearizable", token=token).json
        for item in page["items"]:
            records[kind, " ".join(item[field] for field in NAME_FIELDS_BY_KIND[kind])] = item
    return page["epoch"], records


def apply_changes(records, epoch_item):
    for change in epoch_item["changes"]:
        if change["item"]:
            records[change["kind"], change["name"]] = change["item"]
        else:
            records.pop((change["kind"], change["name"]), None)


@pytest.mark.parametrize("token", SCOPES)
def test_watch_equals_the_list_in_every_epoch(member, token):
    generator = random.Random(1)
    first_epoch, watched_records = list_records(member, token)
    records_by_epoch = {first_epoch: {}}
    target = f"/v1/epochs?kind={','.join(PATHS_BY_KIND)}"
    for _ in range(250):
        cursor = max(records_by_epoch) + 1
        member.send_command(make_random_command(generator), token=generator.choice([None, token]))
        epoch, records_by_epoch[epoch] = list_records(member, token)
        for item in member.get(f"{target}&since={cursor}", token=token).json["items"]:
            apply_changes(watched_records, item)
        assert watched_records == records_by_epoch[epoch]
    assert {kind for records in records_by_epoch.values() for kind, _ in records} == PATHS_BY_KIND.keys()

    watched_records, cursor = {}, first_epoch + 1
    while cursor <= epoch:
        page = member.get(f"{target}&since={cursor}&limit=3", token=token).json
        for item in page["items"]:
            apply_changes(watched_records, item)
            assert watched_records == records_by_epoch[item["epoch"]]
        cursor = int(page["next_cursor"])
        assert watched_records == records_by_epoch[cursor - 1]


def test_long_poll_gets_the_fence_of_a_client_that_enters_the_scope(member):
    member.cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "a"})
    epoch, _ = list_records(member, "by-pool")
    watch = start_request(member, f"/v1/epochs?since={epoch + 1}&wait_ms=60000&kind=blocklist", "by-pool")
    member.cluster.apply_command(make_grant("vm", "blue"))
    (item,) = json.load(watch.getresponse())["items"]
    assert [change["name"] for change in item["changes"]] == ["vm a"]


def test_fence_of_a_revoked_client_stays_visible_to_its_owner(member):
    fence = {"type": "blocklist.add", "client": "vm", "instance_id": "a"}
    for command in (make_grant("vm", "blue"), fence, {"type": "client.revoke", "name": "vm"}):
        member.cluster.apply_command(command, token="by-pool")
    assert list_records(member, "by-pool")[1].keys() == {("blocklist", "vm a")}


def test_latest_epochs_ascend_although_some_are_hidden(member):
    with Client(member.cluster.client_config_file, token=member.cluster.admin_token) as client:
        epochs = [client.submit_command(make_grant(f"{'green' if index < 50 else 'blue'}-{index}"))["epoch"]
                  for index in range(1050)]
    with Client(member.cluster.client_config_file, token="by-prefix") as client:
        listed_epochs = [item["epoch"] for item in client.list_epochs(limit=1050)["items"]]
    assert listed_epochs == sorted(set(listed_epochs)) and listed_epochs[-1000:] == sorted(set(epochs[50:]))
