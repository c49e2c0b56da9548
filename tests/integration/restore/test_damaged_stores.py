"""A damaged store stops a restore unless an intact input has its last epoch, or the operator accepts the loss."""

import os
import shutil

import pytest

from harness.replica_connection import wait_for_warning
from harness.restores import erase_member, restore_cluster, run_restore, save_backup, wait_for_stored_epoch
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


def test_restore_takes_the_last_write_from_the_journal(create_cluster, tmp_path):
    """A power loss can leave the journal one sync ahead of an intact store."""
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    cluster.apply_command(FENCE)
    epoch = cluster.apply_command(MARKER)["epoch"]
    wait_for_stored_epoch(member, epoch)
    member.kill()
    log_file = max(copy_directory(member, tmp_path / "copy").glob("data/store/*.log"))
    os.truncate(log_file, len(log_file.read_bytes().rstrip(b"\0")) - 1)
    erase_member(member)
    # Without the mutations in the journal's second sector, the store lacks the epoch.
    with (shutil.copytree(tmp_path / "copy", tmp_path / "control") / "journal.bin").open("r+b") as journal:
        journal.seek(512)
        journal.write(bytes(512))
    assert f"had synced epoch {epoch}" in run_restore(member, "--member-dir", tmp_path / "control", exit_code=1).stderr
    summary = restore_cluster(cluster, "--member-dir", tmp_path / "copy", decides_pending_entries=False)
    assert summary["source_epoch"] == epoch
    assert len(list_items(cluster, "attributes")) == 1


def truncate_new_store(store_directory):
    """Leaves what a process has written before it adds the column families."""
    manifest = next(store_directory.glob("MANIFEST-*"))
    for file in set(store_directory.iterdir()) - {manifest, store_directory / "CURRENT"}:
        file.unlink()
    # Each record has a header of 7 bytes, with the payload's size at offset 4.
    contents, end_offset = manifest.read_bytes(), 0
    for _ in range(3):
        end_offset += 7 + int.from_bytes(contents[end_offset + 4:end_offset + 6], "little")
    manifest.write_bytes(contents[:end_offset])


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_store_created_on_an_empty_disk_does_not_stop_the_restore(create_cluster, tmp_path, is_interrupted):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    cluster.apply_command(FENCE)
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.kill_nodes()
    erase_member(member, keeps_side_files=True)
    member.start()
    wait_for_warning(member, "disk_suspect")
    if is_interrupted:
        member.kill()
        truncate_new_store(member.data_directory / "store")
    restore_cluster(cluster, "--file", backup_file, kept_members=[member])
    assert len(list_items(cluster, "blocklist")) == 1


def test_damaged_side_file_is_named(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    member.terminate()
    for name in ("journal.bin", "counters.bin", "revocations.bin"):
        (member.directory / name).write_bytes(b"damaged")
        assert f"{name} is damaged" in run_restore(member, exit_code=1).stderr
        (member.directory / name).unlink()
    run_restore(member)
