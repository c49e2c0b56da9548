"""A member misses a restore, and offers its old history to an empty member."""

import contextlib
import os
import shutil
import socket

import pytest

from harness import wait_until
from harness.replica_connection import create_daemons, list_daemon_ids, wait_for_warning
from harness.slow_link import SlowLink
from harness.upgrades import transfer_leadership
from integration.consensus.test_clock_skew import SHIFT_LIBRARY
from integration.restore.test_restore import run_backup_command, save_backup
from integration.restore.test_restore_histories import erase_machine


def restore_without_last_member(create_cluster, retained_log_bytes, program="clustermapd"):
    """Returns a cluster of which member 1 is empty, member 2 is restored, and only member 3 runs `program`."""
    cluster = create_cluster(program, member_count=3, settings={"replica": {"retained_log_bytes": retained_log_bytes}})
    empty, restored, old = cluster.members
    backup_file = cluster.directory / "backup"
    create_daemons(cluster, [0])
    cluster.run_program("backup", "save", "--config", restored.config_file, backup_file)
    cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"}, request_id="abandoned-request")
    for _ in range(20):
        values = {f"key-{index}": os.urandom(2000).hex() for index in range(25)}
        commands = [{"type": "attribute.set", "scope": "cluster", "key": key, "value": values[key]} for key in values]
        cluster.apply_command({"type": "batch", "commands": commands})
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    for member in (empty, restored):
        shutil.rmtree(member.data_directory)
    cluster.program = empty.program = restored.program = "clustermapd"
    cluster.run_program("backup", "restore", "--config", restored.config_file, "--file", backup_file)
    old.start()
    wait_until(lambda: socket.create_connection(("127.0.0.1", old.port)), "the peer port of member 3").close()
    return cluster


def wait_for_abandoned_command(member):
    def has_command():
        return any(b"abandoned-request" in file.read_bytes() for file in member.data_directory.glob("store/*.log"))

    wait_until(has_command, "a command of the old history in the write-ahead log")


def check_restored_history(cluster):
    empty, restored, _ = cluster.members
    cluster.wait_for_leader([empty, restored], timeout_s=30)
    assert restored.send_command({"type": "blocklist.add", "address": "192.0.2.2"}).status == 200
    pages = [member.get("/v1/commands?consistency=linearizable").json for member in (empty, restored)]
    assert pages[0].get("items") == pages[1]["items"]
    assert list_daemon_ids(empty) == [0]
    assert "store_corrupt" not in empty.log_file.read_text()


@pytest.mark.parametrize("restarts_member", [False, True])
def test_empty_member_discards_the_log_of_the_old_history(create_cluster, restarts_member):
    cluster = restore_without_last_member(create_cluster, retained_log_bytes=32 << 20)
    empty, restored, old = cluster.members
    empty.start()
    wait_for_abandoned_command(empty)
    if restarts_member:
        empty.terminate()
        empty.start()
    restored.start()
    check_restored_history(cluster)
    wait_for_warning(old, "history_diverged")
    assert not list(old.data_directory.glob("before-restore-*"))


@pytest.mark.parametrize("cause", ["fast_clock", "slow_clock", "elections"])
def test_restore_supersedes_a_history_whose_ballots_are_ahead_of_the_clock(create_cluster, monkeypatch, cause):
    cluster = create_cluster(member_count=3)
    empty, restored, old = cluster.members

    def restore_with_clock(erased_members, shift_seconds, *options):
        cluster.kill_nodes()
        for member in erased_members:
            erase_machine(member)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(SHIFT_LIBRARY))
            patch.setenv("CLOCK_SHIFT_SECONDS", str(shift_seconds))
            run_backup_command(restored, "restore", *options)

    create_daemons(cluster, [0])
    backup_file = save_backup(cluster, cluster.directory / "first.backup")
    restore_with_clock(cluster.members, 7200 if cause == "fast_clock" else 0, "--file", backup_file)
    cluster.start()
    if cause == "elections":
        for member in cluster.members * 7:
            transfer_leadership(member)
    cluster.apply_command({"type": "flag.unset", "flag": "pause", "scope": "cluster"})
    if cause != "slow_clock":
        backup_file = save_backup(cluster, cluster.directory / "second.backup")
    cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"}, request_id="abandoned-request")
    last_epoch, _ = cluster.wait_for_convergence()
    if cause == "slow_clock":
        restore_with_clock([empty, restored], -7200, "--file", backup_file, "--min-epoch", last_epoch)
    else:
        restore_with_clock([empty, restored], 0, "--file", backup_file)
    old.start()
    empty.start()
    wait_for_abandoned_command(empty)
    restored.start()
    check_restored_history(cluster)
    wait_for_warning(old, "history_diverged")


def check_partial_snapshot_is_discarded(cluster, stops_sender, bytes_per_second=60_000):
    empty, restored, old = cluster.members
    with contextlib.closing(SlowLink(cluster.ports.allocate_ports(), old.port, bytes_per_second)) as link:
        empty.config_file.write_text(empty.config_file.read_text().replace(old.address, f"127.0.0.1:{link.port}"))
        empty.start()
        wait_for_abandoned_command(empty)
        if stops_sender:
            old.kill()
        restored.start()
        check_restored_history(cluster)


@pytest.mark.parametrize("stops_sender", [False, True])
def test_empty_member_discards_a_partial_snapshot_of_the_old_history(create_cluster, stops_sender):
    cluster = restore_without_last_member(create_cluster, retained_log_bytes=2000)
    check_partial_snapshot_is_discarded(cluster, stops_sender)
