"""Online backup and offline restore."""

import json
import shutil
import subprocess

import pytest

from clustermap.subscriber import Subscriber
from harness import BINARY_DIRECTORY
from harness.replica_connection import create_daemons, list_daemon_ids, read_replica_status, wait_for_warning
from harness.subscribers import grant_client


def run_backup_command(cluster, *arguments):
    return json.loads(cluster.run_program("backup", *arguments))


def expect_backup_error(*arguments):
    process = subprocess.run([BINARY_DIRECTORY / "clustermapd", "backup", *arguments], capture_output=True, text=True)
    assert process.returncode == 1
    return process.stderr


@pytest.mark.parametrize("source", ["backup", "survivor"])
def test_restored_cluster_continues_above_the_epochs_of_its_subscribers(create_cluster, tmp_path, source):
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
            cluster.kill_nodes()
            for lost_member in cluster.members if source == "backup" else other_members:
                shutil.rmtree(lost_member.data_directory)
            arguments = ["--file", tmp_path / "backup"] if source == "backup" else ["--from-survivor"]
            epoch = run_backup_command(cluster, "restore", "--config", member.config_file, *arguments)["epoch"]
            assert epoch > subscriber.state.epoch
            cluster.start()
            subscriber.wait_for_epoch(epoch)
            assert cluster.wait_for_convergence() == (epoch, subscriber.state.hash.hex())
            assert [flag["flag"] for flag in other_members[0].get("/v1/flags").json["items"]] == ["pause"]
            assert list_daemon_ids(other_members[1]) == list(range(10 if source == "backup" else 15))
            assert [other.get(f"/v1/barrier?epoch={lost_epoch}").status for other in cluster.members] == [410] * 3
            assert create_daemons(cluster, [9]) == last_answer
        assert create_daemons(cluster, [20])["epoch"] == epoch + 1


def test_member_with_the_old_history_halts_and_keeps_its_data(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    restored, _, old = cluster.members
    run_backup_command(cluster, "save", "--config", restored.config_file, tmp_path / "backup")
    create_daemons(cluster, range(3))
    old_epoch, _ = cluster.wait_for_convergence()
    cluster.kill_nodes()
    for member in cluster.members:
        member.data_directory.rename(member.directory / "old-data")
    old_progress = (old.directory / "progress.bin").read_bytes()
    run_backup_command(cluster, "restore", "--config", restored.config_file, "--file", tmp_path / "backup")
    cluster.start()

    old.kill()
    shutil.rmtree(old.data_directory)
    (old.directory / "old-data").rename(old.data_directory)
    (old.directory / "progress.bin").write_bytes(old_progress)
    old.start()
    wait_for_warning(old, "history_diverged")
    create_daemons(cluster, [7])
    assert list_daemon_ids(restored) == [7]
    status = read_replica_status(old)
    assert not status.quorum and status.metrics["store_retained_epochs"] == old_epoch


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
