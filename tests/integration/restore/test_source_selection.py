"""A restore takes the newest state of one generation, and the operator chooses among generations."""

import os

import pytest

from harness.agents import Host, create_key_file
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import create_daemons, list_daemon_ids
from harness.restores import (
    erase_member, finish_restore, reinstate_admin_token, restore_cluster, run_restore, save_backup,
)
from harness.tokens import create_token
from integration.restore.support import FENCE, copy_directory, create_pool, list_items, list_values, write_cache

COLLECTIONS = ["daemons", "pools", "clients", "blocklist"]


@pytest.mark.parametrize("newest", ["own_store", "other_store", "backup", "cache"])
def test_newest_input_of_a_generation_is_the_source(create_cluster, tmp_path, newest):
    cluster = create_cluster(member_count=5)
    own, other = cluster.members[:2]

    def stop_member(member):
        cluster.wait_for_convergence()
        member.terminate()

    save_inputs = {
        "cache": lambda: write_cache(cluster, tmp_path / "cache"),
        "backup": lambda: save_backup(cluster, tmp_path / "backup"),
        "own_store": lambda: stop_member(own),
        "other_store": lambda: stop_member(other),
    }
    for daemon_id, name in enumerate(sorted(save_inputs, key=lambda name: name == newest)):
        create_daemons(cluster, [daemon_id])
        save_inputs[name]()
    cluster.kill_nodes()
    directory = copy_directory(other, tmp_path / "other")
    inputs = ["--file", tmp_path / "backup", "--cache", tmp_path / "cache", "--member-dir", directory]
    summary = restore_cluster(cluster, *inputs, kept_members=[own])
    expected_source = {"own_store": own.directory, "other_store": directory}.get(newest, tmp_path / newest)
    assert summary["source"].startswith(str(expected_source))
    assert list_daemon_ids(other) == [0, 1, 2, 3]


def test_operator_names_the_generation_and_gets_its_newest_state(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    create_daemons(cluster, [1])
    exact_source = ["--file", backup_file, "--source", backup_file, "--ignore-newer-inputs"]
    first = restore_cluster(cluster, *exact_source, kept_members=[member])
    assert list_daemon_ids(member) == [] and "discarded" in first["warnings"]
    create_daemons(cluster, [2])

    member.kill()
    message = run_restore(member, "--file", backup_file, exit_code=1).stderr
    assert "--source" in message and f"generation {first['generation']['number']}" in message
    assert "is no input" in run_restore(member, "--source", backup_file, exit_code=1).stderr
    # The store that the first restore has archived is of the backup's generation, and newer.
    second = restore_cluster(cluster, "--file", backup_file, "--source", backup_file, kept_members=[member])
    assert list_daemon_ids(member) == [1] and "before-restore" in second["source"]
    assert second["generation"]["number"] > first["generation"]["number"]
    # Archives of earlier generations need no decision.
    restore_cluster(cluster, kept_members=[member])
    assert list_daemon_ids(member) == [1]


def test_cache_brings_back_every_published_change(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    create_daemons(cluster, range(3))
    create_pool(cluster, "deleted")
    write_cache(cluster, tmp_path / "older")
    backup_file = save_backup(cluster, tmp_path / "backup")
    create_daemons(cluster, range(3, 6))
    create_pool(cluster, "later")
    cluster.apply_command({"type": "pool.delete", "name": "deleted", "confirm": "deleted"})
    cluster.apply_command({"type": "client.revoke", "name": "older"})
    cluster.apply_command(FENCE)
    cache_epoch = write_cache(cluster, tmp_path / "newer")
    expected = {name: list_items(cluster, name) for name in COLLECTIONS}

    summary = restore_cluster(cluster, "--file", backup_file, "--cache", tmp_path / "newer", tmp_path / "older")
    assert summary["source_epoch"] == cache_epoch
    assert {name: list_items(cluster, name) for name in COLLECTIONS} == expected
    # These need the indexes and the totals.
    duplicate = cluster.resolve_command({"type": "pool.create", "name": "later", "pg_count": 8, "size": 3})
    assert duplicate.json["error"]["code"] == "already_exists"
    create_pool(cluster, "deleted")
    cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "host:host5"})


def test_client_from_a_cache_stays_protected_from_other_orchestrators(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    owner_token, _ = (create_token(cluster, name, "orchestrator") for name in ("owner", "other"))
    backup_file = save_backup(cluster, tmp_path / "backup")
    grant = {"type": "client.grant", "name": "vm", "public_keys": [create_key_file(tmp_path / "key.pem")], "pools": {}}
    cluster.apply_command(grant, token=owner_token)
    write_cache(cluster, tmp_path / "cache")
    restore_cluster(cluster, "--file", backup_file, "--cache", tmp_path / "cache")
    Clustermapctl(cluster).run_command(f"token reissue {tmp_path}/tokens")
    statuses = [
        cluster.resolve_command(
            {"type": "client.revoke", "name": "vm"}, token=(tmp_path / f"tokens/{name}.token").read_text().strip()
        ).status
        for name in ("other", "owner")
    ]
    assert statuses == [403, 200]


def test_fence_of_a_missed_generation_returns_with_the_cache_that_the_status_names(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    tool = Clustermapctl(cluster)
    with Host(cluster, "host1") as host:
        daemon = host.boot_daemon(1)
        host.attach_client("vm", instance_id="a1")
        source = ["--file", save_backup(cluster, tmp_path / "backup")]
        restore_cluster(cluster, *source)
        tool.run_command("blocklist add --client vm --instance-id a1 --wait --wait-timeout 60")

        erase_member(member)
        restore_cluster(cluster, *source, finishes=False)
        message = tool.start_process("restore finish").communicate()[1]
        assert "host1" in message and "--cache DIRECTORY --source DIRECTORY --members 1" in message
        cache = host.agent.state_directory
        restore_cluster(cluster, "--cache", cache, "--source", cache, kept_members=[member], finishes=False)
        finish_restore(cluster, options="")
        assert list_values(cluster, "blocklist", "instance_id") == ["a1"]
        tool.run_command("barrier wait --wait-timeout 60")
        daemon.wait_for_status(is_stale=False, is_up=True)


def test_unusable_input_is_refused_and_nothing_changes(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    other_cluster = create_cluster(member_count=1)
    create_daemons(cluster, [1])
    write_cache(cluster, tmp_path / "partial", access=False)
    write_cache(cluster, tmp_path / "damaged")
    os.truncate(tmp_path / "damaged" / cluster.cluster_id / "snapshot", 50)
    write_cache(other_cluster, tmp_path / "foreign")
    cluster.kill_nodes()
    for option, path, message in [
        ("--cache", tmp_path / "partial", "all sections"),
        ("--cache", tmp_path / "damaged", "intact epoch"),
        ("--cache", tmp_path / "foreign", "no cache of this"),
        ("--member-dir", tmp_path / "foreign", "has none of config.toml"),
        ("--member-dir", other_cluster.members[0].directory, f"belongs to cluster {other_cluster.cluster_id}"),
    ]:
        assert message in run_restore(cluster.members[0], option, path, exit_code=1).stderr
    assert list_daemon_ids(cluster.start()) == [1]
    erase_member(cluster.members[0])
    assert "no store or backup" in run_restore(cluster.members[0], exit_code=1).stderr


def test_fence_from_a_cache_stays_protected_from_other_orchestrators(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    owner_token, _ = (create_token(cluster, name, "orchestrator") for name in ("owner", "other"))
    key = create_key_file(tmp_path / "key.pem")
    fences = [{"client": name, "instance_id": "old"} for name in ("earlier-vm", "later-vm")]
    for fence in fences:
        grant = {"type": "client.grant", "name": fence["client"], "public_keys": [key], "pools": {}}
        cluster.apply_command(grant, token=owner_token)
        if fence is fences[0]:
            save_backup(cluster, tmp_path / "backup")
        cluster.apply_command({"type": "blocklist.add"} | fence, token=owner_token)
        cluster.apply_command({"type": "client.revoke", "name": fence["client"]}, token=owner_token)
    write_cache(cluster, tmp_path / "cache")
    restore_cluster(cluster, "--file", tmp_path / "backup", "--cache", tmp_path / "cache")
    Clustermapctl(cluster).run_command(f"token reissue {tmp_path}/tokens")
    for name, expected_status in [("other", 403), ("owner", 200)]:
        token = (tmp_path / f"tokens/{name}.token").read_text().strip()
        for fence in fences:
            assert cluster.resolve_command({"type": "blocklist.remove"} | fence, token=token).status == expected_status


def test_restore_from_a_cache_executes_the_retry_of_a_discarded_command(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    tool, secret = Clustermapctl(cluster), cluster.admin_token
    kept_command = {"type": "flag.set", "flag": "noout", "scope": "cluster"}
    kept_index = cluster.apply_command(kept_command, request_id="kept")["log_index"]
    backup_file = save_backup(cluster, tmp_path / "backup")
    write_cache(cluster, tmp_path / "cache")
    restore_cluster(cluster, "--file", backup_file, finishes=False)
    reinstate_admin_token(cluster, secret)
    cluster.apply_command(FENCE, request_id="discarded")
    (cluster.directory / "commands.jsonl").write_text('{"type": "blocklist.add", "address": "10.0.0.2"}\n')
    tool.run_command("import commands.jsonl --yes")

    arguments = ["--cache", tmp_path / "cache", "--source", tmp_path / "cache"]
    assert 'request id "discarded"' in restore_cluster(cluster, *arguments, kept_members=[member])["warnings"]
    assert list_items(cluster, "blocklist") == [] and member.get("/v1/commands/discarded").status == 404
    assert cluster.apply_command(kept_command, request_id="kept")["log_index"] == kept_index
    cluster.apply_command(FENCE, request_id="discarded")
    tool.run_command("import commands.jsonl --yes")
    assert list_values(cluster, "blocklist", "address") == ["10.0.0.1", "10.0.0.2"]
