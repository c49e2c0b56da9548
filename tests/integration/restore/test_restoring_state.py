"""A restored generation collects its subscribers' answers, and feeds them only after `restore finish`."""

import contextlib
import json
import shutil

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.agents import Host, create_key_file
from harness.clustermapctl import Clustermapctl
from harness.restores import restore_cluster, save_backup
from harness.subscribers import boot_daemon, create_daemon, send_hello
from integration.restore.support import list_values

EXIT_REFUSED = 3
FENCE = {"type": "blocklist.add", "client": "vm", "instance_id": "old"}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def host(cluster):
    with Host(cluster, "host-1") as host:
        yield host


def boot_direct_daemon(host, daemon_id, **options):
    create_daemon(host.cluster, daemon_id, host=f"direct-{daemon_id}", public_key=host.public_key)
    daemon = host.start_reader(daemon_id=daemon_id, socket_path=host.cluster.directory / "absent.sock", **options)
    daemon.call_method("boot_daemon")
    daemon.wait_for_status(is_up=True)
    return daemon


def get_restore(cluster):
    return cluster.members[0].get("/v1/restore").json


def wait_for_conflict(cluster):
    return wait_until(lambda: get_restore(cluster)["conflicts"], "a conflicting answer")[0]


def test_complete_restore_needs_no_decision(cluster, host):
    readers = [host.boot_daemon(0), boot_direct_daemon(host, 1), host.attach_client("vm")]
    epoch = cluster.apply_command(FENCE)["epoch"]
    for reader in readers:
        reader.wait_for_epoch(epoch)
    old_generation = cluster.members[0].get_status()["generation"]
    restore_cluster(cluster, "--file", save_backup(cluster, cluster.directory / "backup"), finishes=False)
    ctl = Clustermapctl(cluster)

    wait_until(lambda: get_restore(cluster)["complete"], "the answers of both daemons")
    status = ctl.get_json("restore status")
    assert (status["up_daemon_count"], status["next_command"]) == (2, "clustermapctl restore finish")
    assert status["source"]["generation"] == old_generation
    assert status["generation"]["number"] > old_generation["number"]
    assert "restoring" in [warning["code"] for warning in cluster.members[0].get_status()["health"]]
    for reader in readers:
        assert reader.wait_for_status(is_stale=True) and reader.get_epoch() == status["source"]["epoch"]

    result = ctl.get_json("restore finish --request-id finish")
    assert ctl.get_json("restore finish --request-id finish") == result
    assert "no restore is in progress" in ctl.run_command("restore finish", EXIT_REFUSED).stderr
    for reader in readers:
        reader.wait_for_epoch(result["epoch"])
    assert get_restore(cluster)["outcome"] == "complete"
    assert "next: clustermapctl flag unset pause" in ctl.run_command("restore status").stdout
    ctl.run_command("flag unset pause --yes")
    assert get_restore(cluster)["next_command"] is None


def test_later_fence_is_recovered_from_the_cache_that_the_status_names(cluster, host, tmp_path):
    daemon = host.boot_daemon(0)
    backup_file = save_backup(cluster, cluster.directory / "backup")
    epoch = cluster.apply_command(FENCE)["epoch"]
    daemon.wait_for_epoch(epoch)
    restore_cluster(cluster, "--file", backup_file, finishes=False)
    ctl = Clustermapctl(cluster)

    error = ctl.run_command("restore finish --accept-loss", EXIT_REFUSED).stderr
    assert f"host-1 at 127.0.0.1 holds epoch {epoch}" in error
    host.agent.stop()
    cache_directory = shutil.copytree(host.agent.state_directory, tmp_path / "cache")
    host.agent.start()
    arguments = get_restore(cluster)["next_command"].replace("DIRECTORY", str(cache_directory)).split()
    assert arguments[:5] == ["clustermapd", "backup", "restore", "--config", "config.toml"]
    restore_cluster(cluster, *arguments[5:], kept_members=cluster.members, finishes=False)

    daemon.wait_for_epoch(ctl.get_json("restore finish")["epoch"])
    assert get_restore(cluster)["outcome"] == "complete"
    assert [entry["instance_id"] for entry in ctl.get_json("blocklist list")["items"]] == ["old"]


def test_daemon_that_the_source_does_not_know_blocks_the_finish_until_it_is_discarded(cluster, host):
    host.agent.stop()
    backup_file = save_backup(cluster, cluster.directory / "backup")
    daemon = boot_direct_daemon(host, 7)
    restore_cluster(cluster, "--file", backup_file, finishes=False)
    conflict = wait_for_conflict(cluster)
    assert (conflict["subscriber"], conflict["is_known"], conflict["epoch"]) == ("daemon 7", False, daemon.get_epoch())

    ctl = Clustermapctl(cluster)
    finish = "restore finish --wait-timeout 1ms --discard-through"
    ctl.run_command(f"{finish} {conflict['epoch'] - 1} --accept-loss", EXIT_REFUSED)
    assert "may be lost" in ctl.run_command(f"{finish} {conflict['epoch']}", EXIT_REFUSED).stderr
    ctl.run_command(f"{finish} {conflict['epoch']} --accept-loss")
    assert get_restore(cluster)["outcome"] == "loss_accepted"


def test_incomplete_restore_moves_the_keys_to_a_file_for_review(cluster, host):
    with host.boot_daemon(0):
        host.attach_client("vm")
        cluster.add_relay("edge")
        cluster.apply_command({"type": "client.assign", "name": "vm", "instance_ids": ["a"]})
        backup_file = save_backup(cluster, cluster.directory / "backup")
    ctl = Clustermapctl(cluster)

    def list_records():
        lists = [ctl.get_json(f"{noun} list")["items"] for noun in ("client", "daemon", "agent", "relay")]
        names = ("name", "host", "address", "public_key", "public_keys", "instance_ids")
        return [[[item.get(name) for name in names] for item in items] for items in lists]

    records = list_records()
    restore_cluster(cluster, "--file", backup_file, finishes=False)
    error = ctl.run_command("restore finish --wait-timeout 2s", EXIT_REFUSED).stderr
    assert "1 of 1 daemons have not answered" in error and "--accept-loss" in error and "--remove-keys" in error
    assert cluster.members[0].send_request("POST", "/v1/restore/finish", {"incomplete": "keys_removed"}).status == 422

    ctl.run_command("restore finish --wait-timeout 1ms --remove-keys keys.jsonl")
    assert get_restore(cluster)["outcome"] == "keys_removed"
    commands = [json.loads(line) for line in (cluster.directory / "keys.jsonl").read_text().splitlines()]
    assert [command["type"] for command in commands] == ["relay.add", "agent.add", "daemon.set_key", "client.set_keys"]
    host.start_reader(daemon_id=0).wait_for_status(error="unauthenticated")
    ctl.run_command("import keys.jsonl --yes")
    assert list_records() == records
    host.start_reader(daemon_id=0).wait_for_status(is_stale=False)


def test_daemon_that_reaches_only_a_relay_answers_through_it(cluster):
    relay = cluster.add_relay("edge")
    relay.start()
    credentials = create_daemon(cluster, 0)
    member = cluster.members[0]
    with contextlib.closing(send_hello(cluster, member.subscriber_port, credentials)) as connection:
        connection.wait_for_event("heartbeat")
        boot_daemon(member, connection, 0)
    with Subscriber(cluster.client_config_file, credentials, addresses=[("127.0.0.1", relay.port)]) as daemon:

        def poll_daemon(condition):
            daemon.receive_update(0.1)
            return condition()

        wait_until(lambda: poll_daemon(lambda: not daemon.is_stale()), "a confirmed map")
        restore_cluster(cluster, "--file", save_backup(cluster, cluster.directory / "backup"), finishes=False)
        wait_until(lambda: poll_daemon(lambda: get_restore(cluster)["complete"]), "the answer through the relay")
        epoch = Clustermapctl(cluster).get_json("restore finish")["epoch"]
        wait_until(lambda: poll_daemon(lambda: daemon.state.epoch >= epoch), "the restored map")


def restore_and_import_keys(cluster):
    restore_cluster(cluster, kept_members=cluster.members, finishes=False)
    Clustermapctl(cluster).run_command("restore finish --remove-keys keys.jsonl --wait-timeout 1ms")
    Clustermapctl(cluster).run_command("import keys.jsonl --yes")


def test_removed_keys_of_a_moved_host_can_be_imported(cluster):
    create_daemon(cluster, 0, host="storage", rack="rack1")
    public_key = create_key_file(cluster.directory / "agent.pem")
    cluster.apply_command({"type": "agent.add", "host": "storage", "rack": "rack1", "public_key": public_key})
    cluster.apply_command({"type": "host.move", "host": "storage", "rack": "rack2"})
    restore_and_import_keys(cluster)
    assert list_values(cluster, "agents", "rack") == ["rack2"]


def test_file_of_removed_keys_has_none_of_an_earlier_restore(cluster):
    for host in ("kept", "leaked"):
        public_key = create_key_file(cluster.directory / f"{host}.pem")
        cluster.apply_command({"type": "agent.add", "host": host, "public_key": public_key})
    restore_and_import_keys(cluster)
    cluster.apply_command({"type": "agent.remove", "host": "leaked"})
    restore_and_import_keys(cluster)
    assert list_values(cluster, "agents", "host") == ["kept"]
    assert "leaked" in (cluster.directory / "keys.jsonl.1").read_text()


def test_undo_refuses_a_restore(cluster):
    tool = Clustermapctl(cluster)
    log_index = restore_cluster(cluster, "--file", save_backup(cluster, cluster.directory / "backup"))["log_index"]
    stderr = tool.run_command(f"undo {log_index} --yes", exit_code=2).stderr
    assert "cluster.restore cannot be undone: it is a cluster operation" in stderr
    assert list_values(cluster, "flags", "flag") == ["pause"]
