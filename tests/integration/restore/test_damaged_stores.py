"""A damaged store stops a restore unless an intact input has its last epoch, or the operator accepts the loss."""

import os

import pytest

from harness.replica_connection import wait_for_warning
from harness.restores import erase_member, restore_cluster, run_restore, save_backup
from integration.restore.support import FENCE, copy_directory, list_items, write_cache

MARKER = {"type": "attribute.set", "scope": "cluster", "key": "marker", "value": "damaged-value"}


def damage_store(store_directory, damage):
    log_file = max(store_directory.glob("*.log"))
    contents = log_file.read_bytes()
    if damage == "wrong_byte":
        log_file.write_bytes(contents.replace(b"damaged-value", b"Damaged-value", 1))
    elif damage == "truncation":
        os.truncate(log_file, contents.index(b"damaged-value"))
    else:
        (store_directory / "CURRENT").unlink()


@pytest.mark.parametrize("damage", ["wrong_byte", "truncation", "unreadable"])
def test_damaged_store_needs_a_covering_input_or_a_decision(create_cluster, tmp_path, damage):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    inputs = ["--file", save_backup(cluster, tmp_path / "backup"), "--member-dir", tmp_path / "damaged"]
    for command in (FENCE, MARKER, FENCE | {"address": "10.0.0.2"}):
        cluster.apply_command(command)
    write_cache(cluster, tmp_path / "cache")
    member.terminate()
    store_directory = copy_directory(member, tmp_path / "damaged") / "data/store"
    damage_store(store_directory, damage)
    expected_files = {file: file.read_bytes() for file in store_directory.iterdir()}

    erase_member(member)
    message = run_restore(member, *inputs, exit_code=1).stderr
    assert str(store_directory) in message and "--accept-damaged-store" in message
    # No byte is guessed, so the restore has the store's changes before the damage, and no later one.
    restore_cluster(cluster, *inputs, "--accept-damaged-store")
    assert len(list_items(cluster, "blocklist")) == (0 if damage == "unreadable" else 1)
    assert list_items(cluster, "attributes") == []

    restore_cluster(cluster, *inputs, "--cache", tmp_path / "cache")
    assert len(list_items(cluster, "blocklist")) == 2
    assert {file: file.read_bytes() for file in store_directory.iterdir()} == expected_files


def test_store_that_a_start_created_on_an_empty_disk_does_not_stop_the_restore(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    cluster.apply_command(FENCE)
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.kill_nodes()
    erase_member(member, keeps_side_files=True)
    member.start()
    wait_for_warning(member, "disk_suspect")
    restore_cluster(cluster, "--file", backup_file, kept_members=[member])
    assert len(list_items(cluster, "blocklist")) == 1


def test_damaged_side_file_is_named(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    member.terminate()
    for name in ("counters.bin", "revocations.bin"):
        (member.directory / name).write_bytes(b"damaged")
        assert f"{name} is damaged" in run_restore(member, exit_code=1).stderr
        (member.directory / name).unlink()
    run_restore(member)
