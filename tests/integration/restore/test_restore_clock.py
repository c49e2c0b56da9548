"""A restore on a machine whose clock is behind reuses no number."""

import hashlib
import json

from integration.consensus.test_clock_skew import shift_clock
from integration.restore.test_restore import (
    create_pool, get_time_ms, restore_cluster, run_backup_command, save_backup, write_cache,
)

SIGNATURE = b"clustermap backup\n"
DAY_MS = 86_400_000


def encode_varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def append_backup_fields(backup_file, header_fields=b"", chunk_fields=b""):
    """Appends encoded fields to the BackupHeader and to each TransferChunk, and renews the chained checksums."""
    frames, checksum = backup_file.read_bytes().removeprefix(SIGNATURE), bytes(32)
    suffix = header_fields
    with backup_file.open("wb") as output:
        output.write(SIGNATURE)
        while frames:
            end = 8 + int.from_bytes(frames[:8], "big")
            payload, frames, suffix = frames[8:end] + suffix, frames[end:][32:], chunk_fields
            checksum = hashlib.sha256(checksum + payload).digest()
            output.write(len(payload).to_bytes(8, "big") + payload + checksum)


def set_creation_time(backup_file, time_ms):
    append_backup_fields(backup_file, header_fields=b"\x10" + encode_varint(time_ms))  # BackupHeader.created_ms


def test_clock_that_is_behind_the_backup_stops_the_restore(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    backup_file = save_backup(cluster, tmp_path / "backup")
    set_creation_time(backup_file, get_time_ms() + DAY_MS)
    cluster.kill_nodes()
    assert "s behind" in run_backup_command(cluster.members[0], "restore", "--file", backup_file, exit_code=1).stderr
    assert not list(cluster.members[0].data_directory.glob("before-restore*"))
    assert json.loads(restore_cluster(cluster, "--file", backup_file, "--min-epoch", 1000).stdout)["epoch"] > 1000


def test_clock_that_is_behind_a_surviving_store_stops_the_restore(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    backup_file = save_backup(cluster, tmp_path / "backup")
    shift_clock(cluster.members[0], 7200)
    cluster.wait_for_leader()
    create_pool(cluster, "later")
    cluster.kill_nodes()
    assert "s behind" in run_backup_command(cluster.members[0], "restore", "--file", backup_file, exit_code=1).stderr


def test_epoch_of_a_later_clock_also_raises_versions_and_pool_ids(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    source = ["--file", save_backup(cluster, tmp_path / "backup")]
    # A restore with the correct clock would start with these numbers, if this machine's were a day behind.
    true_time_ms = get_time_ms() + DAY_MS
    lost_version, lost_pool_id = true_time_ms * 1000, (true_time_ms - 1_767_225_600_000) // 250
    restore_cluster(cluster, *source, "--min-epoch", true_time_ms)
    pool = create_pool(cluster, "first")
    assert pool["version"] > lost_version and pool["id"] > lost_pool_id

    write_cache(cluster, tmp_path / "cache")
    restore_cluster(cluster, *source, "--cache", tmp_path / "cache", erased_names=["data", "counters.bin"])
    later_pool = create_pool(cluster, "second")
    assert later_pool["version"] > pool["version"] and later_pool["id"] > pool["id"]
