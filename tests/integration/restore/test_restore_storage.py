"""Restores on a full disk, and from the files of a release that did not identify its histories."""

import os
import subprocess
from pathlib import Path

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import create_key_file
from harness.power_loss import mount_loop_disk, requires_root
from harness.replica_connection import create_daemons, list_daemon_ids
from harness.tokens import create_token
from integration.restore.test_restore import run_backup_command, save_backup
from integration.restore.test_restore_histories import FENCE, erase_machine, list_names, restore_member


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
        filler_file = member.directory / "filler"
        for free_bytes in (64 << 10, 1 << 20):
            status = os.statvfs(member.directory)
            filler_bytes = status.f_bavail * status.f_frsize - free_bytes
            subprocess.run(["fallocate", "--length", str(filler_bytes), filler_file], check=True)
            process = subprocess.run([*command, "--file", backup_file], capture_output=True, text=True)
            assert process.returncode == 1 and "No space left" in process.stderr, process.stderr
            assert {path.name for path in member.data_directory.iterdir()} <= {"modules", "store"}
            filler_file.unlink()
        assert list_daemon_ids(cluster.start()) == [1]
        cluster.kill_nodes()


@requires_root
def test_restore_that_cannot_write_the_progress_file_keeps_the_previous_store(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    backup_file = save_backup(cluster, tmp_path / "backup")
    create_daemons(cluster, [1])
    member.terminate()
    progress_file = member.directory / "progress.bin"
    subprocess.run(["mount", "--bind", "-o", "ro", progress_file, progress_file], check=True)
    try:
        assert "progress.bin" in run_backup_command(member, "restore", "--file", backup_file, exit_code=1).stderr
    finally:
        subprocess.run(["umount", progress_file], check=True)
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
    assert "damaged" not in restore_member(cluster, "--from-survivor").stderr
    assert list_daemon_ids(cluster.start()) == [1]


@pytest.mark.skipif("CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ, reason="needs the programs of an earlier release")
def test_two_bootstraps_of_an_earlier_release_are_told_apart(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    member = cluster.members[0]
    member.program = str(Path(os.environ["CLUSTERMAP_RELEASE_DIRECTORY"]).absolute() / "bin/clustermapd")
    cluster.start()
    key = create_key_file(tmp_path / "key.pem")
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": [key], "pools": {}})
    token = create_token(cluster, "automation", "reader")
    backup_file = tmp_path / "backup"
    subprocess.run([member.program, "backup", "save", "--config", member.config_file, backup_file], check=True)
    erase_machine(member)

    cluster.start()
    for index in range(4):
        cluster.apply_command(FENCE | {"instance_id": str(index)})
    create_token(cluster, "marker", "reader")
    wait_until(lambda: b"marker" in (member.directory / "tokens.bin").read_bytes(), "the recorded tokens")
    restore_member(cluster, "--file", backup_file)
    member.program = "clustermapd"
    cluster.start()
    assert list_names(cluster, "clients") == ["vm"] and member.get("/v1/pools", token=token).status == 200
