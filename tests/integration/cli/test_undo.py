"""`clustermapctl history`, `undo` and `epoch diff` on a running cluster."""

import concurrent.futures
import json
import re

import pytest

from clustermap import Client
from clustermapctl import epochs, undo_plan
from clustermapctl.operation import UsageError
from clustermapctl.record_names import RECORD_KINDS, format_record_name
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.tokens import create_token


@pytest.fixture(scope="module")
def ctl(open_cluster):
    """Daemons 0 to 11 are in, on six hosts in three racks, and daemon 12 is out. Each kind has a record."""
    with open_cluster(member_count=3) as cluster:
        tool = Clustermapctl(cluster)
        tool.run_command("key generate key.pem")
        tool.run_command("key generate other.pem")
        rows = "".join(f"{index},host{index // 2},rack{index // 4},2,hdd\n" for index in range(12))
        tool.run_command("import -", input_text="id,host,rack,weight,device_class\n" + rows + "12,spare,rack3,2,\n")
        for command in [
            "daemon mark-in 0-11",
            "daemon mark-out 12",
            "pool create volumes --pg-count 32 --size 2 --failure-domain rack",
            "override set volumes 0 0,4",
            "override set volumes 1 12,8",
            "attribute set daemon:12 serial 1",
            "attribute set host:spare location basement",
            "client grant vm --public-key key.pem --pool volumes:rw --section topology,pools",
            "client assign vm a",
            "blocklist add 192.0.2.7",
            "flag set noout",
            "agent add host0 --public-key key.pem",
        ]:
            tool.run_command(command)
        yield tool


def apply_alone(ctl, command, exit_code=0):
    """Returns the log index. A read waits for the seal of the earlier commands, so the epoch has no other."""
    ctl.cluster.members[0].get("/v1/flags?consistency=linearizable")
    return ctl.get_json(command, exit_code)["log_index"]


def read_map(ctl):
    """Returns every item without the fields that record when it was written."""
    paths = [kind.path.partition("/{")[0] for kind in RECORD_KINDS.values()]
    items = [item for path in paths for item in ctl.cluster.members[0].get(path).json["items"]]
    return [item | {"version": 0, "down_since_ms": 0} for item in items]


@pytest.mark.parametrize(
    "command",
    [
        "daemon create 20 --host new --rack rack0 --weight 1",
        "daemon reweight 0-3 1.5",
        "daemon mark-out 5",
        "daemon update 0 --host host2 --device-class ssd",
        "daemon update 12 --host host0 --device-class ssd",
        "daemon remove 12 --yes",
        "host move host0 rack1",
        "pool create images --pg-count 8 --size 2",
        "pool update volumes --new-name disks --quota 1T --device-class hdd",
        "pool update volumes --size 3",
        "pool revoke-grants volumes --yes",
        "override set volumes 0 1,5",
        "override remove volumes 0",
        "client grant vm --public-key other.pem --pool volumes:r",
        "client assign vm --none",
        "client unassign vm --yes",
        "client revoke vm --yes",
        "blocklist add 198.51.100.0/24 --ttl 1h",
        "blocklist remove 192.0.2.7",
        "flag unset noout",
        "attribute set daemon:12 serial 2",
        "agent add host0 --public-key other.pem",
        "relay add edge 127.0.0.1:1",
    ],
)
def test_undo_restores_every_item(ctl, command):
    expected = read_map(ctl)
    log_index = apply_alone(ctl, command)
    assert read_map(ctl) != expected
    # Only a smaller size is unsafe.
    ctl.run_command(f"undo {log_index} --yes" + " --force" * command.endswith("--size 3"))
    assert read_map(ctl) == expected


def test_undo_needs_confirmation_and_an_unchanged_record(ctl):
    first, second = (apply_alone(ctl, f"daemon reweight 6 {weight}") for weight in (3, 4))
    assert "version_mismatch" in ctl.run_command(f"undo {first} --yes", 4).stderr
    assert '"daemon.reweight", "id": 6, "weight": 3' in ctl.run_command(f"undo {second}", 2).stderr
    assert "1 record would change" in ctl.run_command(f"undo {second} --dry-run").stdout
    assert ctl.get_json("daemon show 6")["item"]["weight"] == 4
    undo_index = ctl.get_json(f"undo {second} --yes")["log_index"]
    ctl.run_command(f"undo {undo_index} --yes")
    assert ctl.get_json("daemon show 6")["item"]["weight"] == 4

    removal = apply_alone(ctl, "attribute remove daemon:12 serial")
    apply_alone(ctl, "attribute set daemon:12 serial 3")
    ctl.run_command(f"undo {removal} --yes", 4)


def test_undo_names_what_it_cannot_revert(ctl):
    ctl.run_command("pool create scratch --pg-count 8 --size 2")
    for command, exit_code, message in [
        ("pool delete scratch --yes", 0, "pool.delete cannot be undone"),
        ("pool delete scratch --yes", 4, "was rejected"),
        ("flag set noout", 0, "changed no record"),
        ("budget set --max-records 1000000", 0, "it is a cluster operation"),
    ]:
        assert message in ctl.run_command(f"undo {apply_alone(ctl, command, exit_code)} --yes", 2).stderr
    ctl.run_command("undo 999999 --yes", 7)


def test_undo_refuses_to_recreate_a_lost_daemon(ctl):
    ctl.run_command("daemon create 30 --host spare --rack rack3 --weight 2")
    ctl.cluster.apply_command({"type": "daemon.mark_lost", "id": 30, "force": True})
    log_index = apply_alone(ctl, "daemon remove 30 --yes")
    assert "lost_epoch of daemon 30" in ctl.run_command(f"undo {log_index} --yes", 2).stderr


def test_undo_refuses_a_batch_that_recreates_a_daemon(ctl, public_key):
    creation = {"type": "daemon.create", "id": 31, "host": "spare", "rack": "rack3", "weight": 2}
    ctl.cluster.apply_command(creation | {"public_key": public_key})
    ctl.cluster.members[0].get("/v1/flags?consistency=linearizable")
    commands = [{"type": "daemon.remove", "id": 31}, creation | {"weight": 3}]
    log_index = ctl.cluster.apply_command({"type": "batch", "commands": commands})["log_index"]
    assert "removes and recreates daemon 31" in ctl.run_command(f"undo {log_index} --yes", 2).stderr


def test_undo_keeps_the_owner_of_a_client(ctl):
    environment = {"CLUSTERMAP_TOKEN": create_token(ctl.cluster, "nova", "orchestrator")}
    ctl.run_command("client grant owned --public-key key.pem --pool volumes:rw", env=environment)
    for command in ("client grant owned --public-key key.pem --pool volumes:r", "client revoke owned --yes"):
        ctl.run_command(f"undo {apply_alone(ctl, command)} --yes")
        item = ctl.get_json("client show owned")["item"]
        assert (item["owner"], item["pools"]) == ("nova", {"volumes": "rw"})


def test_history_follows_a_rename_and_finds_a_deleted_record(ctl):
    commands = ["create old --pg-count 8 --size 2", "update old --quota 1024", "update old --new-name new"]
    log_indexes = [apply_alone(ctl, f"pool {command}") for command in commands]
    history = ctl.get_json("history pool new")
    assert [item["log_index"] for item in history["items"]] == log_indexes[::-1] and history["complete"]
    assert not ctl.get_json("history pool new --limit 2")["complete"]
    log_index = apply_alone(ctl, "pool delete new --yes")
    lines = ctl.run_command("history pool new").stdout.splitlines()
    assert len(lines) == 5 and re.search(rf" {log_index} .* admin +delete pool", lines[1])
    assert "name=(old -> new)" in lines[2] and "create pool" in lines[4]
    assert ctl.get_json("history blocklist 192.0.2.7/32")["items"][0]["item"]["address"] == "192.0.2.7"
    ctl.run_command("history pool absent", 7)
    ctl.run_command("history override volumes", 2)


def test_undo_separates_the_commands_of_one_epoch(create_cluster):
    cluster = create_cluster(member_count=3)

    def submit_in_one_epoch(make_commands):
        def submit_commands():
            commands = make_commands()
            with concurrent.futures.ThreadPoolExecutor(len(commands)) as executor:
                results = list(executor.map(cluster.apply_command, commands))
            epoch_numbers = [result["epoch"] for result in results]
            return next((result for result in results if epoch_numbers.count(result["epoch"]) > 1), None)

        return wait_until(submit_commands, "two commands in one epoch")

    def make_attribute(key, value="a"):
        return {"type": "attribute.set", "scope": "cluster", "key": str(key), "value": value}

    def make_removals():
        cluster.apply_command({"type": "batch", "commands": [make_attribute(key) for key in range(32)]})
        cluster.members[0].get("/v1/flags?consistency=linearizable")
        return [{"type": "attribute.remove", "scope": "cluster", "key": str(key)} for key in range(32)]

    with Client(cluster.client_config_file) as client:
        log_index = submit_in_one_epoch(make_removals)["log_index"]
        key = json.loads(epochs.find_result(client, log_index)["body"])["key"]
        assert undo_plan.plan_undo(client, log_index).commands == [make_attribute(key) | {"if_version": 0}]
        log_index = submit_in_one_epoch(lambda: [make_attribute(0, str(value)) for value in range(32)])["log_index"]
        with pytest.raises(UsageError, match="may have changed the same records"):
            undo_plan.plan_undo(client, log_index)


def test_search_for_a_previous_value_stops_at_the_oldest_retained_epoch(create_cluster):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_epochs": 5}})
    for value in range(12):
        cluster.apply_command({"type": "attribute.set", "scope": "cluster", "key": "a", "value": value})
        # A read waits for the seal, so each write has an epoch of its own.
        epoch = cluster.members[0].get("/v1/attributes").json["epoch"]

    def is_trimmed():
        # A replica trims when it stores a result. This one is a rejection, which makes no epoch.
        cluster.resolve_command({"type": "attribute.remove", "scope": "cluster", "key": "absent"})
        return cluster.members[0].get("/v1/epochs").json.get("oldest_epoch") == epoch - 4

    wait_until(is_trimmed, "trimming")
    with Client(cluster.client_config_file) as client:
        # As in an epoch that release 0.1 stored.
        changes = [{"key": "t/attribute/cluster/a"}, {"key": "t/attribute/cluster/b"}]
        epochs.add_previous_items(client, changes, epoch - 1, epochs.DEFAULT_LOOKBACK)
    assert changes[0]["previous_item"]["value"] == "10" and "previous_item" not in changes[1]
    history = Clustermapctl(cluster).get_json("history attribute cluster a")
    assert len(history["items"]) == 5 and not history["complete"]


@pytest.mark.parametrize(
    "kind, fields, other_fields",
    [
        ("daemon", {"id": 7.0}, {"id": 7}),
        ("attribute", {"scope": "daemon:07", "key": "a"}, {"scope": "daemon:7", "key": "a"}),
        ("blocklist", {"address": "::ffff:192.0.2.7"}, {"address": "192.0.2.7/32", "client": None}),
        ("blocklist", {"client": "vm", "instance_id": 7}, {"client": "vm", "instance_id": "7"}),
    ],
)
def test_spellings_name_the_same_record(kind, fields, other_fields):
    assert format_record_name(kind, fields) == format_record_name(kind, other_fields)


def test_alive_confirmation_in_the_same_epoch_does_not_prevent_an_undo():
    commands = [{"type": "daemon.confirm_alive", "confirmations": "7=5"}, {"type": "daemon.mark_out", "id": 8}]
    assert undo_plan.list_targets(commands) == {"daemon 8"}
