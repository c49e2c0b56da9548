"""Which changes and authors `clustermapctl history` and `epoch list` show."""

import concurrent.futures

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.tokens import create_token

PUBLIC_KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield Clustermapctl(cluster)


def apply_in_own_epoch(ctl, command, token=None):
    epoch = ctl.cluster.apply_command(command, token=token)["epoch"]
    ctl.cluster.members[0].get("/v1/flags?consistency=linearizable")  # Waits for the seal.
    return epoch


def make_attribute(key, value, scope="cluster"):
    return {"type": "attribute.set", "scope": scope, "key": key, "value": value}


def test_row_names_every_command_of_its_epoch_that_wrote_the_record(ctl):
    tokens = {name: create_token(ctl.cluster, name, "operator") for name in ("alice", "bob", "carol")}
    expected_authors = {}

    def write_attribute(index):
        name = list(tokens)[index % 3]
        key = "unrelated" if name == "carol" else "shared"
        result = ctl.cluster.apply_command(make_attribute(key, index), token=tokens[name])
        if key == "shared":
            expected_authors.setdefault(result["epoch"], {})[result["log_index"]] = name

    def list_shared_rows():
        with concurrent.futures.ThreadPoolExecutor(24) as executor:
            list(executor.map(write_attribute, range(48)))
        rows = ctl.get_json("history attribute cluster shared --limit 32")["items"]
        return [row for row in rows if len(set(expected_authors[row["epoch"]].values())) > 1]

    for row in wait_until(list_shared_rows, "commands of two principals in one epoch"):
        assert "principal" not in row
        assert {item["log_index"]: item["principal"] for item in row["commands"]} == expected_authors[row["epoch"]]
    assert " alice,bob " in ctl.run_command("history attribute cluster shared --limit 32").stdout


def test_history_continues_before_the_latest_creation(ctl):
    fence = {"client": "vm", "instance_id": "a1"}
    apply_in_own_epoch(ctl, {"type": "blocklist.add"} | fence)
    apply_in_own_epoch(ctl, {"type": "blocklist.remove"} | fence, create_token(ctl.cluster, "dave", "operator"))
    epoch = apply_in_own_epoch(ctl, {"type": "blocklist.add"} | fence)
    history = ctl.get_json("history blocklist vm a1")
    rows = [(row["operation"], row["principal"]) for row in history["items"]]
    assert rows == [("put", "admin"), ("delete", "dave"), ("put", "admin")] and history["complete"]
    assert not ctl.get_json("history blocklist vm a1 --limit 1")["complete"]
    assert f"deleted before epoch {epoch} " in ctl.run_command("history blocklist vm a1 --lookback 1").stdout


def test_history_finds_an_attribute_of_a_renamed_or_deleted_pool(ctl):
    def list_operations(key):
        return [row["operation"] for row in ctl.get_json(f"history attribute pool:new {key}")["items"]]

    for command in [
        {"type": "pool.create", "name": "old", "pg_count": 8, "size": 3},
        make_attribute("kept", 1, "pool:old"),
        make_attribute("removed", 1, "pool:old"),
        {"type": "attribute.remove", "scope": "pool:old", "key": "removed"},
        {"type": "pool.update", "name": "old", "new_name": "new"},
    ]:
        apply_in_own_epoch(ctl, command)
    assert (list_operations("kept"), list_operations("removed")) == (["put"], ["delete", "put"])
    ctl.run_command("pool delete new --yes")
    assert list_operations("kept") == ["delete", "put"]


def test_history_shows_the_deletion_of_a_record_whose_name_a_renamed_pool_has_taken(ctl):
    for pool in ("live", "next"):
        apply_in_own_epoch(ctl, {"type": "pool.create", "name": pool, "pg_count": 8, "size": 3})
        apply_in_own_epoch(ctl, make_attribute("key", 1, f"pool:{pool}"))
    apply_in_own_epoch(ctl, {"type": "pool.delete", "name": "live", "confirm": "live"})
    apply_in_own_epoch(ctl, {"type": "pool.update", "name": "next", "new_name": "live"})
    rows = [(row["operation"], row["name"]) for row in ctl.get_json("history attribute pool:live key")["items"]]
    assert rows == [("put", "pool:next key"), ("delete", "pool:live key"), ("put", "pool:live key")]


def test_output_distinguishes_no_permitted_instance_from_all(ctl):
    apply_in_own_epoch(ctl, {"type": "feature.require", "feature": "client_assignment", "force": True})
    apply_in_own_epoch(ctl, {"type": "client.grant", "name": "vm", "public_keys": [PUBLIC_KEY], "pools": {}})
    epoch = apply_in_own_epoch(ctl, {"type": "client.assign", "name": "vm", "instance_ids": []})
    assert "<none>" in ctl.run_command("client list").stdout
    assert "instance_ids=<none>" in ctl.run_command(f"epoch show {epoch}").stdout
    apply_in_own_epoch(ctl, {"type": "client.unassign", "name": "vm"})
    assert "<all>" in ctl.run_command("client list").stdout
    assert "instance_ids=(<none> -> <all>)" in ctl.run_command("history client vm").stdout


def test_list_of_the_latest_epochs_may_exceed_one_page(ctl):
    for index in range(1050):
        epoch = apply_in_own_epoch(ctl, make_attribute("filler", index))
    for limit in (1020, 5000):
        epochs = [item["epoch"] for item in ctl.get_json(f"epoch list --limit {limit}")["items"]]
        assert epochs == list(range(1, epoch + 1))[-limit:]
