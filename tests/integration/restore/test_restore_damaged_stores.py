"""A damaged store stops a restore only if it has lost commands that no other input shows."""

import contextlib
import json
import re
import shutil

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.replica_connection import read_replica_status
from integration.restore.test_restore import list_items, run_backup_command, save_backup, write_cache
from integration.restore.test_restore_branches import grant_key
from integration.restore.test_restore_histories import FENCE, erase_machine, list_names, restore_member

MARKER = {"type": "attribute.set", "scope": "cluster", "key": "marker", "value": "damaged-value"}
REVOCATION = {"type": "client.revoke", "name": "vm"}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


@pytest.fixture
def arguments(cluster, tmp_path):
    """Those of a restore from a backup that has the client `vm`, with the directory of the last member."""
    grant_key(cluster, "vm", create_key_file(tmp_path / "key.pem"))
    wait_until((cluster.members[2].directory / "tokens.bin").exists, "the recorded tokens")
    return ["--file", save_backup(cluster, tmp_path / "backup"), "--member-dir", cluster.members[2].directory]


def restart_alone(member):
    def has_replica_started():
        with contextlib.suppress(OSError, EOFError):
            return read_replica_status(member) is not None

    member.start()
    wait_until(has_replica_started, "the replica's start")
    member.terminate()


def damage_only_store(cluster, is_restarted, damaged_value=b"DAMAGED-VALUE"):
    """Erases all stores but the last member's, and damages that at MARKER."""
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    for member in cluster.members[:2]:
        shutil.rmtree(member.data_directory)
    log_file = max((cluster.members[2].data_directory / "store").glob("*.log"))
    log_file.write_bytes(log_file.read_bytes().replace(b"damaged-value", damaged_value, 1))
    if is_restarted:
        restart_alone(cluster.members[2])


def start_restored_cluster(cluster):
    data_directory = cluster.members[2].data_directory
    (data_directory / "store").rename(data_directory / "before-restore-1")
    cluster.start()


def check_restrictions(cluster):
    assert "vm" not in list_names(cluster, "clients") and len(list_items(cluster, "blocklist")) == 1


@pytest.mark.parametrize("is_restarted", [False, True])
def test_accepted_damage_keeps_earlier_restrictions_and_stops_no_later_restore(cluster, arguments, is_restarted):
    for command in (REVOCATION, FENCE, MARKER):
        cluster.apply_command(command)
    damage_only_store(cluster, is_restarted)
    assert "--accept-damaged-store" in run_backup_command(cluster.members[0], "restore", *arguments, exit_code=1).stderr
    restore_member(cluster, *arguments, "--accept-damaged-store")
    start_restored_cluster(cluster)
    check_restrictions(cluster)
    assert "is damaged" in restore_member(cluster, *arguments).stderr


@pytest.mark.parametrize("is_restarted", [False, True])
def test_only_a_cache_with_the_lost_epochs_replaces_a_damaged_store(cluster, arguments, tmp_path, is_restarted):
    cluster.apply_command(MARKER)
    write_cache(cluster, tmp_path / "older")
    for command in (REVOCATION, FENCE):
        cluster.apply_command(command)
    write_cache(cluster, tmp_path / "newer")
    damage_only_store(cluster, is_restarted)
    process = run_backup_command(cluster.members[0], "restore", *arguments, "--cache", tmp_path / "older", exit_code=1)
    assert "--accept-damaged-store" in process.stderr
    restore_member(cluster, *arguments, "--cache", tmp_path / "newer")
    start_restored_cluster(cluster)
    check_restrictions(cluster)


def test_store_that_a_restart_created_on_an_empty_disk_does_not_stop_the_restore(cluster, arguments):
    cluster.apply_command(FENCE)
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    for member in cluster.members[:2]:
        erase_machine(member)
    shutil.rmtree(cluster.members[2].data_directory)
    restart_alone(cluster.members[2])
    restore_member(cluster, *arguments)
    start_restored_cluster(cluster)
    assert list_names(cluster, "clients") == ["vm"]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_one_wrong_byte_is_corrected_and_later_restrictions_are_kept(cluster, arguments, is_restarted):
    for command in (MARKER, REVOCATION, FENCE):
        cluster.apply_command(command)
    damage_only_store(cluster, is_restarted, b"Xamaged-value")
    assert "corrected by their checksums" in restore_member(cluster, *arguments).stderr
    start_restored_cluster(cluster)
    check_restrictions(cluster)


def test_store_whose_creation_was_interrupted_does_not_stop_the_restore(cluster, arguments):
    cluster.kill_nodes()
    member = cluster.members[2]
    erase_machine(member)
    restart_alone(member)
    store = member.data_directory / "store"
    manifest = next(store.glob("MANIFEST-*"))
    for file in set(store.iterdir()) - {manifest, store / "CURRENT"}:
        file.unlink()
    # Each record has a header of 7 bytes, with the payload's size at offset 4. Later ones add the column families.
    contents, end_offset = manifest.read_bytes(), 0
    for _ in range(3):
        end_offset += 7 + int.from_bytes(contents[end_offset + 4:end_offset + 6], "little")
    manifest.write_bytes(contents[:end_offset])
    assert json.loads(restore_member(cluster, *arguments).stdout)["source_epoch"] > 0


def add_miscorrected_damage(log, offset):
    """Changes six bytes. The last five differ by the CRC-32C polynomial, so the checksum locates only the first."""
    error = b"\x01" + (0x105EC76F1).to_bytes(5, "little")
    return log[:offset] + bytes(left ^ right for left, right in zip(log[offset:], error)) + log[offset + len(error):]


def find_record_end(log, offset):
    end_offset = offset - offset % (32 << 10)
    while end_offset <= offset:
        end_offset += 7 + int.from_bytes(log[end_offset + 4:end_offset + 6], "little")
    return end_offset


@pytest.mark.parametrize("is_applied", [False, True])
def test_miscorrected_store_counts_as_damaged(create_cluster, tmp_path, is_applied):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    arguments = ["--file", save_backup(cluster, tmp_path / "backup"), "--member-dir", tmp_path / "survivor"]
    cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "fenced-instance"})
    member.terminate()
    shutil.copytree(member.data_directory, tmp_path / "survivor/data")
    erase_machine(member)
    log_file = max((tmp_path / "survivor/data/store").glob("*.log"))
    log = log_file.read_bytes()
    # The first has the command, the second the key in its result, and the later ones the applied state.
    offsets = [match.start() for match in re.finditer(b"fenced-instance", log)]
    entry_end = find_record_end(log, offsets[1])
    if not is_applied:
        log_file.write_bytes(add_miscorrected_damage(log[:entry_end], offsets[1]))
        assert "--accept-damaged-store" in run_backup_command(member, "restore", *arguments, exit_code=1).stderr
        return
    warnings = []
    for offset in (offset for offset in offsets if offset > entry_end):
        log_file.write_bytes(add_miscorrected_damage(log, offset))
        warnings.append(restore_member(cluster, *arguments, "--accept-damaged-store").stderr)
        if "is damaged" in warnings[-1]:
            break
    assert "is damaged" in warnings[-1]
