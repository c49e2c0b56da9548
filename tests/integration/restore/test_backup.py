"""Saving and inspecting a backup, and the state that its restore has."""

import json

import pytest

from clustermap.subscriber import Subscriber
from harness.replica_connection import create_daemons, list_daemon_ids, wait_for_warning
from harness.restores import restore_cluster, save_backup
from harness.subscribers import grant_client
from integration.restore.support import create_pool, expect_backup_error, list_items, list_values


def run_backup_command(cluster, *arguments):
    return json.loads(cluster.run_program("backup", *arguments))


@pytest.mark.parametrize("source", ["backup", "store"])
def test_restored_cluster_keeps_its_source_and_continues_above_its_subscribers(create_cluster, tmp_path, source):
    cluster = create_cluster(member_count=3)
    member, *other_members = cluster.members
    with Subscriber(cluster.client_config_file, grant_client(cluster, "vm")) as subscriber:
        last_answer = create_daemons(cluster, range(10))
        summary = run_backup_command(cluster, "save", "--config", other_members[0].config_file, tmp_path / "backup")
        assert (summary["epoch"], summary["stale"]) == (last_answer["epoch"], False)
        assert run_backup_command(cluster, "inspect", tmp_path / "backup") == summary
        lost_epoch = create_daemons(cluster, range(10, 15))["epoch"]
        subscriber.wait_for_epoch(lost_epoch)

        for _ in range(2):
            cluster.wait_for_convergence()
            if source == "backup":
                summary = restore_cluster(cluster, "--file", tmp_path / "backup")
            else:
                summary = restore_cluster(cluster, kept_members=[member])
            assert summary["epoch"] > lost_epoch
            assert member.get_status()["generation"] == summary["generation"]
            epoch, epoch_hash = cluster.wait_for_convergence()
            subscriber.wait_for_epoch(epoch)
            assert (subscriber.state.epoch, subscriber.state.hash.hex()) == (epoch, epoch_hash)
            assert list_values(cluster, "flags", "flag") == ["pause"]
            assert list_daemon_ids(other_members[1]) == list(range(10 if source == "backup" else 15))
            assert [other.get(f"/v1/barrier?epoch={lost_epoch}").status for other in cluster.members] == [410] * 3
            assert create_daemons(cluster, [9]) == last_answer
            lost_epoch = epoch
        assert create_daemons(cluster, [20])["epoch"] == epoch + 1


def test_lost_pool_keeps_its_id_and_the_audit_trail_shows_the_restore(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    create_daemons(cluster, range(3))
    backup_file = save_backup(cluster, tmp_path / "backup")
    lost_pool = create_pool(cluster, "lost")
    summary = restore_cluster(cluster, "--file", backup_file)
    assert create_pool(cluster, "new")["id"] > lost_pool["id"]

    items = list_items(cluster, "commands")
    index = [item["log_index"] for item in items].index(summary["log_index"])
    assert [item["request_id"] for item in items[:index][-3:]] == ["create-0", "create-1", "create-2"]
    assert json.loads(items[index]["body"])["type"] == "cluster.restore"
    assert (items[index]["principal"], items[index]["epoch"]) == ("@local", summary["epoch"])
    assert list_items(cluster, f"commands?since={summary['log_index']}") == items[index:]
    assert create_pool(cluster, "lost", id=lost_pool["id"])["id"] == lost_pool["id"]


def test_backup_errors_name_their_cause_and_change_nothing(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    config = ["--config", cluster.members[0].config_file]
    backup_file = tmp_path / "backup"
    run_backup_command(cluster, "save", *config, backup_file)
    create_daemons(cluster, [1])
    assert backup_file.stat().st_mode & 0o077 == 0
    assert "already exists" in expect_backup_error("save", *config, backup_file)
    assert "already running" in expect_backup_error("restore", *config, "--file", backup_file)
    cluster.kill_nodes()
    assert "is the member running?" in expect_backup_error("save", *config, tmp_path / "other")

    contents = backup_file.read_bytes()
    for damaged_contents, message in [
        (b"", "not a clustermap backup"),
        (contents[:-1], "truncated"),
        (contents[:500] + bytes([contents[500] ^ 1]) + contents[501:], "damaged"),
    ]:
        (tmp_path / "damaged").write_bytes(damaged_contents)
        assert message in expect_backup_error("inspect", tmp_path / "damaged")
        assert message in expect_backup_error("restore", *config, "--file", tmp_path / "damaged")
    other_config_file = create_cluster(member_count=1, start=False).members[0].config_file
    assert cluster.cluster_id in expect_backup_error("restore", "--config", other_config_file, "--file", backup_file)
    assert list_daemon_ids(cluster.start()) == [1]


def test_stale_backup_is_kept_and_exits_nonzero(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    cluster.kill_nodes(cluster.members[1:])
    wait_for_warning(member, "no_quorum")
    assert "no quorum" in expect_backup_error("save", "--config", member.config_file, tmp_path / "backup")
    assert run_backup_command(cluster, "inspect", tmp_path / "backup")["stale"]
