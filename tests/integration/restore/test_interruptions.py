"""A restore that fails or is interrupted leaves the previous store, or the complete new one."""

import os
import subprocess

import pytest

from harness import BINARY_DIRECTORY
from harness.power_loss import mount_loop_disk, requires_root
from harness.replica_connection import create_daemons, list_daemon_ids
from harness.restores import run_restore, save_backup


@requires_root
def test_restore_that_fills_the_disk_keeps_the_previous_store(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    member = cluster.members[0]
    with mount_loop_disk(member.directory, tmp_path / "disk.img"):
        cluster.start()
        backup_file = save_backup(cluster, tmp_path / "backup")
        create_daemons(cluster, [1])
        member.terminate()
        command = [BINARY_DIRECTORY / "clustermapd", "backup", "restore", "--config", member.config_file]
        options = ["--file", backup_file, "--source", backup_file, "--ignore-newer-inputs"]
        filler_file = member.directory / "filler"
        for free_bytes in (64 << 10, 1 << 20):
            status = os.statvfs(member.directory)
            filler_bytes = status.f_bavail * status.f_frsize - free_bytes
            subprocess.run(["fallocate", "--length", str(filler_bytes), filler_file], check=True)
            process = subprocess.run([*command, *options], capture_output=True, text=True)
            assert process.returncode == 1 and "No space left" in process.stderr, process.stderr
            assert {path.name for path in member.data_directory.iterdir()} <= {"modules", "store"}
            filler_file.unlink()
        assert list_daemon_ids(cluster.start()) == [1]
        cluster.kill_nodes()


@requires_root
def test_restore_that_cannot_write_the_journal_file_keeps_the_previous_store(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    backup_file = save_backup(cluster, tmp_path / "backup")
    create_daemons(cluster, [1])
    member.terminate()
    journal_file = member.directory / "journal.bin"
    subprocess.run(["mount", "--bind", "-o", "ro", journal_file, journal_file], check=True)
    try:
        assert "journal.bin" in run_restore(member, "--file", backup_file, exit_code=1).stderr
    finally:
        subprocess.run(["umount", journal_file], check=True)
    assert list_daemon_ids(cluster.start()) == [1]


@pytest.mark.parametrize("fault", ["signal=TERM", "signal=KILL", "error=ENOSPC"])
def test_restore_with_a_fault_between_its_renames_can_be_repeated(create_cluster, fault):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    create_daemons(cluster, [1])
    member.terminate()
    tracer = ["strace", "-P", member.data_directory / "restoring", "-e", f"inject=/^rename:{fault}"]
    command = [BINARY_DIRECTORY / "clustermapd", "backup", "restore", "--config", member.config_file, "--from-survivor"]
    environment = os.environ | {"ASAN_OPTIONS": "detect_leaks=0"}  # LeakSanitizer fails under ptrace.
    process = subprocess.run([*tracer, *command], capture_output=True, text=True, env=environment)
    assert (process.returncode == 0) == (fault == "signal=TERM"), process.stderr
    assert "damaged" not in run_restore(member).stderr
    assert list_daemon_ids(cluster.start()) == [1]


def test_restore_that_cannot_write_the_token_file_changes_nothing(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    create_daemons(cluster, [1])
    member.terminate()
    command = [BINARY_DIRECTORY / "clustermapd", "backup", "restore", "--config", member.config_file]
    for path in (tmp_path / "absent/token", tmp_path):
        process = subprocess.run([*command, "--admin-token-file", path], capture_output=True, text=True)
        assert process.returncode == 1 and str(path) in process.stderr
    assert list_daemon_ids(cluster.start()) == [1]
