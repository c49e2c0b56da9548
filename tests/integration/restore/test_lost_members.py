"""The loss of a majority's disks, and the members of the generation that a restore starts."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import create_daemons, list_daemon_ids, read_replica_status, wait_for_warning
from harness.restores import erase_member, finish_restore, restore_cluster, run_restore, save_backup
from harness.upgrades import transfer_leadership
from integration.restore.support import (
    FENCE, SHIFT_LIBRARY, copy_directory, list_items, list_values, wait_for_recorded_revocation,
)


@pytest.mark.parametrize("erased_names", [["data"], ["data", "journal.bin", "members.bin"]])
def test_majority_that_lost_its_disks_takes_no_write_until_a_restore(cluster, erased_names):
    kept_members, erased_members = cluster.members[:2], cluster.members[2:]
    create_daemons(cluster, [1])
    cluster.wait_for_convergence()
    cluster.kill_nodes(kept_members)
    lost_epoch = cluster.apply_command(FENCE)["epoch"]
    cluster.kill_nodes()
    for member in erased_members:
        subprocess.run(["rm", "-r", *erased_names], cwd=member.directory, check=True)

    for _ in range(2):
        cluster.kill_nodes()
        for member in cluster.members:
            member.start()
        for member in cluster.members:
            wait_for_warning(member, "data_lost")
    answer = wait_until(lambda: kept_members[0].send_command(FENCE).json, "an answer")
    assert answer["status"] == "refused"

    def find_health_warning():
        return [item for item in kept_members[0].get("/v1/health").json["warnings"] if item["code"] == "data_lost"]

    assert wait_until(find_health_warning, "data_lost in /v1/health")[0]["severity"] == "critical"
    assert not any(read_replica_status(member).quorum for member in cluster.members)

    restore_cluster(cluster, kept_members=kept_members[:1])
    assert list_daemon_ids(cluster.members[4]) == [1]
    assert cluster.apply_command(FENCE)["epoch"] > lost_epoch


def test_health_names_the_cause_when_no_member_has_records(create_cluster, tmp_path):
    def wait_for_critical_warning(code):
        for member in cluster.members:
            member.start()
        for member in cluster.members:
            wait_for_warning(member, code)
        wait_until(lambda: code in {item["code"] for item in tool.get_json("health", 9)["warnings"]}, code)
        assert tool.run_command("health", 9).stdout.startswith("critical\n")
        cluster.kill_nodes()

    cluster = create_cluster(member_count=3)
    tool = Clustermapctl(cluster)
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.kill_nodes()
    for member in cluster.members:
        shutil.rmtree(member.data_directory)
    wait_for_critical_warning("data_lost")

    # A restore on every member, instead of on one, starts three generations, and all members join the last.
    summaries = [json.loads(run_restore(member, "--file", backup_file).stdout) for member in cluster.members]
    cluster.start()
    assert [member.get_status()["generation"] for member in cluster.members] == [summaries[-1]["generation"]] * 3


def test_cluster_recovers_when_an_unmounted_disk_comes_back(create_cluster):
    cluster = create_cluster(member_count=3)
    cluster.kill_nodes(cluster.members[:1])
    create_daemons(cluster, [1])
    cluster.kill_nodes()
    for member in cluster.members[1:]:
        member.data_directory.rename(member.directory / "disk")
    for member in cluster.members:
        member.start()
    wait_for_warning(cluster.members[0], "data_lost")

    member = cluster.members[1]
    member.kill()
    shutil.rmtree(member.data_directory)
    (member.directory / "disk").rename(member.data_directory)
    assert list_daemon_ids(cluster.start()) == [1]


def test_backup_with_an_unresolved_member_removal_gives_a_usable_cluster(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3, settings={"replica": {"result_timeout_ms": 600_000}})
    member, *other_members = cluster.members
    for node in cluster.members:
        for process_id in node.find_process_ids("worker", parent_role="replica"):
            for executor_id in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split():
                os.kill(int(executor_id), signal.SIGSTOP)
    with pytest.raises(TimeoutError):
        member.send_request("DELETE", "/v1/members/1", timeout_s=1)
    wait_until(lambda: read_replica_status(member).metrics["replica_unresolved_commands"], "an unresolved command")
    backup_file = save_backup(cluster, tmp_path / "backup")

    # The restored cluster has only the member that the backup was removing.
    restore_cluster(cluster, "--file", backup_file, "--members", 1)
    create_daemons(cluster, [1])
    assert [item["id"] for item in list_items(cluster, "members")] == [1]
    response = member.send_request("POST", "/v1/members", {"id": 4, "address": other_members[0].address})
    assert response.status == 200, response.body


def test_omitted_members_are_revoked_until_a_restore_lists_them(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    all_members = list(cluster.members)
    source = ["--file", save_backup(cluster, tmp_path / "backup"), "--source", tmp_path / "backup"]
    restore_cluster(cluster, *source, "--members", "1,2")
    assert list_values(cluster, "members", "id") == [1, 2]
    assert list_values(cluster, "revocations", "subject") == ["member-3"]

    cluster.kill_nodes()
    cluster.members = all_members
    assert "has omitted member 3" in run_restore(all_members[0], *source, exit_code=1).stderr
    assert "this is member 1" in run_restore(all_members[0], *source, "--members", "2,3", exit_code=1).stderr
    assert "--members lists 9" in run_restore(all_members[0], *source, "--members", "1,9", exit_code=1).stderr
    restore_cluster(cluster, *source, "--members", "1,3")
    assert list_values(cluster, "revocations", "subject") == ["member-2"]


def test_member_whose_removal_only_a_side_file_shows_is_no_member_again(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    member, other, _ = cluster.members
    source = ["--file", save_backup(cluster, tmp_path / "backup"), "--source", tmp_path / "backup"]
    assert member.send_request("DELETE", "/v1/members/3").status == 200
    wait_for_recorded_revocation(other, "member-3")
    erase_member(other, keeps_side_files=True)
    missed_directory = copy_directory(other, tmp_path / "missed")
    for lost_member in cluster.members:
        erase_member(lost_member)
    restore_cluster(cluster, *source)
    assert list_values(cluster, "members", "id") == [1, 2, 3]

    cluster.kill_nodes()
    source += ["--member-dir", missed_directory]
    for members in ([], ["--members", "1,2,3"]):
        assert "member 3 was removed" in run_restore(member, *source, *members, exit_code=1).stderr
    restore_cluster(cluster, *source, "--members", "1,2")
    assert list_values(cluster, "revocations", "subject") == ["member-3"]


@pytest.mark.parametrize("retained_log_bytes", [2000, 32 << 20])
def test_member_that_missed_the_restore_keeps_its_data_to_itself(create_cluster, tmp_path, retained_log_bytes):
    cluster = create_cluster(member_count=3, settings={"replica": {"retained_log_bytes": retained_log_bytes}})
    empty, restored, old = cluster.members
    create_daemons(cluster, [0])
    backup_file = save_backup(cluster, tmp_path / "backup")
    create_daemons(cluster, range(1, 30))
    old_epoch, _ = cluster.wait_for_convergence()
    cluster.kill_nodes()
    for member in (empty, restored):
        erase_member(member, keeps_side_files=True)
    run_restore(restored, "--file", backup_file)
    old.start()
    empty.start()

    def has_old_command():
        return any(b"create-29" in file.read_bytes() for file in empty.data_directory.glob("store/*.log"))

    wait_until(has_old_command, "a command of the old generation in the write-ahead log")
    restored.start()
    cluster.wait_for_leader([empty, restored], timeout_s=30)
    assert restored.send_command(FENCE).status == 200
    pages = [member.get("/v1/commands?consistency=linearizable").json for member in (empty, restored)]
    assert pages[0]["items"] == pages[1]["items"] and list_daemon_ids(empty) == [0]
    status = read_replica_status(old)
    assert not status.quorum and status.metrics["store_retained_epochs"] == old_epoch


@pytest.mark.parametrize("cause", ["fast_clock", "slow_clock", "elections"])
def test_restore_supersedes_a_generation_whose_ballots_are_ahead_of_the_clock(create_cluster, monkeypatch, cause):
    cluster = create_cluster(member_count=3)
    empty, restored, old = cluster.members

    def restore_with_clock(erased_members, shift_seconds, *options):
        cluster.kill_nodes()
        for member in erased_members:
            erase_member(member)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(SHIFT_LIBRARY))
            patch.setenv("CLOCK_SHIFT_SECONDS", str(shift_seconds))
            run_restore(restored, "--file", backup_file, *options)

    backup_file = save_backup(cluster, cluster.directory / "first.backup")
    restore_with_clock(cluster.members, 7200 if cause == "fast_clock" else 0)
    cluster.start()
    finish_restore(cluster)
    for member in cluster.members * (7 if cause == "elections" else 0):
        transfer_leadership(member)
    if cause != "slow_clock":
        backup_file = save_backup(cluster, cluster.directory / "second.backup")
    cluster.apply_command(FENCE, request_id="abandoned-request")
    last_epoch, _ = cluster.wait_for_convergence()
    if cause == "slow_clock":
        restore_with_clock([empty, restored], -7200, "--min-epoch", last_epoch)
    else:
        restore_with_clock([empty, restored], 0)
    old.start()
    empty.start()

    def has_abandoned_command():
        return any(b"abandoned-request" in file.read_bytes() for file in empty.data_directory.glob("store/*.log"))

    wait_until(has_abandoned_command, "a command of the old generation in the write-ahead log")
    restored.start()
    cluster.wait_for_leader([empty, restored], timeout_s=30)
    assert list_items(cluster, "blocklist") == []
    assert restored.send_command(FENCE).status == 200
    wait_for_warning(old, "generation_conflict")
