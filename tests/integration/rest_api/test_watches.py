"""Filtered watches, the names of changed records, and the history of epochs that release 0.1 stored."""

import concurrent.futures
import json

import pytest
from jsonschema import Draft202012Validator

from clustermap import Client
from clustermapctl import epochs, record_history
from harness.clustermapctl import Clustermapctl


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=1) as cluster:
        tool = Clustermapctl(cluster)
        for command in [
            "key generate key.pem",
            "daemon create 7 --host host1 --rack rack1 --weight 1",
            "pool create images --pg-count 8 --size 1 --force",
            "pool update images --new-name volumes",
            "override set volumes 5 7",
            "attribute set pool:volumes snapshot/last 1",
            "flag set noout host:host1",
            *(f"client grant {name} --public-key key.pem --pool volumes:rw" for name in ("vm-1", "vm-10")),
            "blocklist add --client vm-1 --instance-id a",
            "blocklist add 192.0.2.0/24",
            "blocklist remove 192.0.2.0/24",
            "client revoke vm-1 --yes",
            "pool delete volumes --yes --force",
            "daemon remove 7 --yes",
        ]:
            tool.run_command(command)
            # A read waits for the seal, so each command has an epoch of its own.
            cluster.members[0].get("/v1/flags?consistency=linearizable")
        yield tool


def describe_changes(items):
    return [(change["operation"], change["kind"], change["name"]) for epoch in items for change in epoch["changes"]]


def list_changes(ctl, query, since=1):
    return describe_changes(ctl.cluster.members[0].read_epochs(since, query))


def test_deletions_have_their_names(ctl):
    (epoch,) = [item["epoch"] for item in ctl.get_json("history pool volumes --limit 1")["items"]]
    assert [change[1:] for change in list_changes(ctl, "changes=true", epoch) if change[0] == "delete"] == [
        ("override", "volumes 5"),
        ("pool", "volumes"),
        ("attribute", "pool:volumes snapshot/last"),
        ("daemon", "7"),
        ("flag", "noout host:host1"),
    ]


def test_filters_select_kinds_and_whole_words(ctl):
    expected = [("put", "client", "vm-1"), ("put", "blocklist", "vm-1 a"), ("delete", "client", "vm-1")]
    assert list_changes(ctl, "name=vm-1") == expected
    assert list_changes(ctl, "name=vm-1&kind=client,pool") == expected[::2]
    assert list_changes(ctl, "kind=blocklist")[-1] == ("delete", "blocklist", "192.0.2.0/24")
    assert ctl.cluster.members[0].get("/v1/epochs?kind=clients").status == 400
    lines = ctl.run_command("-o json watch --since 1 --kind client --name vm-1 --count 2").stdout.splitlines()
    assert [json.loads(line)["changes"][0]["operation"] for line in lines] == ["put", "delete"]


def test_prefix_selects_names_by_their_first_characters(ctl):
    expected = [("put", "client", "vm-1"), ("put", "client", "vm-10"), ("delete", "client", "vm-1")]
    expected.append(expected[1])  # The deletion of its pool ends its grant.
    assert list_changes(ctl, "kind=client&prefix=vm-") == expected
    assert list_changes(ctl, "prefix=vm-10") == expected[1::2]
    assert list_changes(ctl, "kind=client&prefix=vm&name=vm-1") == expected[::2]
    assert list_changes(ctl, "prefix=m-1") == []
    assert list_changes(ctl, "prefix=ima") == [("put", "pool", "images"), ("put", "pool", "volumes")]
    lines = ctl.run_command("-o json watch --since 1 --kind client --prefix vm- --count 2").stdout.splitlines()
    assert [json.loads(line)["changes"][0]["name"] for line in lines] == ["vm-1", "vm-10"]


def test_long_poll_continues_past_other_changes(ctl):
    query = f"since={ctl.get_json('status')['epoch'] + 1}&kind=flag&wait_ms=60000"
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        response = executor.submit(ctl.cluster.members[0].get, f"/v1/epochs?{query}")
        for command in ("attribute set cluster a 1", "attribute set cluster a 2", "flag set noin"):
            ctl.run_command(command)
        assert describe_changes(response.result().json["items"]) == [("put", "flag", "noin cluster")]


def test_openapi_types_the_items_of_changes(ctl):
    member = ctl.cluster.members[0]
    schema = {"$ref": "#/components/schemas/Change", "components": member.get("/v1/openapi.json").json["components"]}
    validator = Draft202012Validator(schema)
    items = member.read_epochs(1, "previous_items=true")
    changes = [change for epoch in items for change in epoch["changes"]]
    for change in changes:
        validator.validate(change)
    assert not validator.is_valid(next(change for change in changes if change["kind"] == "daemon") | {"kind": "client"})


@pytest.mark.parametrize("kind, name, operation", [("client", "vm-1", "delete"), ("pool", "images", "put")])
def test_history_shows_a_deletion_or_a_rename_without_previous_items(ctl, monkeypatch, kind, name, operation):
    def read_first_release_epochs(client, first_epoch, last_epoch, **_):
        parameters = {"since": first_epoch, "changes": True}
        return client.read_list("/v1/epochs", parameters, last_epoch + 1 - first_epoch)["items"]

    monkeypatch.setattr(epochs, "read_epochs", read_first_release_epochs)
    with Client(ctl.cluster.client_config_file) as client:
        epoch = client.get_status()["epoch"]
        search = record_history._HistorySearch(client, kind, f"{kind} {name}", epoch, epochs.DEFAULT_LOOKBACK)
        changes = list(search.iterate_rows(None))
    assert [change["operation"] for change in changes] == [operation, "put"]
    assert changes[0]["log_index"] > changes[1]["log_index"]
