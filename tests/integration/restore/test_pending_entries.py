"""Log entries that a store has accepted, and does not know to be chosen."""

import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.replica_connection import wait_for_warning
from harness.restores import erase_member, restore_cluster, run_restore, save_backup, wait_for_stored_epoch
from integration.restore.support import FENCE, copy_directory, list_items, write_cache

ASSIGNMENT = {"type": "client.assign", "name": "vm", "instance_ids": ["destination"], "force": True}
REQUEST_ID = "pending"


@pytest.fixture
def cluster(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    key = create_key_file(tmp_path / "key.pem")
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": [key], "pools": {}})
    cluster.apply_command(ASSIGNMENT | {"instance_ids": ["source"]})
    return cluster


def copy_paused_member(member, directory):
    """Returns a copy of the files that a crash would leave."""
    member.send_signal(signal.SIGSTOP)
    command = ["pgrep", "--lightweight", "--pgroup", str(member.process.pid), "--runstates", "D,R,S"]
    wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 1, "the stop of every thread")
    copy_directory(member, directory)
    member.send_signal(signal.SIGCONT)
    return directory


def create_pending_entry(cluster, tmp_path, is_chosen):
    """Returns the directory of a member that has accepted the result of ASSIGNMENT, and has not applied it.

    Unless `is_chosen`, `cluster` continues in a later ballot, in which the request is cancelled.
    """
    member = cluster.members[0]
    earlier_directory = copy_paused_member(member, tmp_path / "earlier")
    cluster.apply_command(ASSIGNMENT, request_id=REQUEST_ID)
    cluster.wait_for_convergence()
    member.kill()
    directory = shutil.copytree(earlier_directory, tmp_path / "accepting")
    log_file = max((directory / "data/store").glob("*.log"))
    contents = (member.data_directory / "store" / log_file.name).read_bytes()
    # The entry with the result is the first to have the client's key, and the write that applies it is the second.
    result_offset = contents.index(b"a/client/vm", contents.index(b'"destination"'))
    log_file.write_bytes(contents)
    os.truncate(log_file, contents.index(b"a/client/vm", result_offset + 1))
    if not is_chosen:
        member.delete_memory_files()
        shutil.rmtree(member.directory)
        shutil.copytree(earlier_directory, member.directory)
        cluster.run_program("member", "adopt", "--config", member.config_file)
    cluster.start()
    if not is_chosen:
        target = f"/v1/commands/{REQUEST_ID}/cancel"
        wait_until(lambda: member.send_request("POST", target).status == 409, "the cancellation")
    return directory


def get_assigned_instances(cluster):
    return list_items(cluster, "clients")[-1]["instance_ids"]


@pytest.mark.parametrize("decision, expected_instance", [("apply", "destination"), ("discard", "source")])
def test_operator_applies_or_discards_the_listed_entries(cluster, tmp_path, decision, expected_instance):
    (member,) = cluster.members
    inputs = ["--file", save_backup(cluster, tmp_path / "backup")]
    inputs += ["--member-dir", create_pending_entry(cluster, tmp_path, is_chosen=True)]
    erase_member(member)
    message = run_restore(member, *inputs, exit_code=1).stderr
    assert "--pending-entries" in message and f'request id "{REQUEST_ID}"' in message and "destination" in message

    assert REQUEST_ID in restore_cluster(cluster, *inputs, "--pending-entries", decision)["warnings"]
    assert get_assigned_instances(cluster) == [expected_instance]
    assert member.get(f"/v1/commands/{REQUEST_ID}").status == (200 if decision == "apply" else 404)


@pytest.mark.parametrize("evidence", ["cache", "backup"])
@pytest.mark.parametrize("is_chosen", [False, True])
def test_later_input_decides_whether_an_entry_was_chosen(cluster, tmp_path, is_chosen, evidence):
    inputs = ["--member-dir", create_pending_entry(cluster, tmp_path, is_chosen)]
    if evidence == "cache":
        write_cache(cluster, tmp_path / "cache")
        inputs += ["--cache", tmp_path / "cache"]
    else:
        inputs += ["--file", save_backup(cluster, tmp_path / "backup")]
    erase_member(cluster.members[0])
    restore_cluster(cluster, *inputs, decides_pending_entries=False)
    assert get_assigned_instances(cluster) == ["destination" if is_chosen else "source"]


def test_higher_ballot_of_another_generation_drops_no_acknowledged_entry(cluster, tmp_path):
    (member,) = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    directory = create_pending_entry(cluster, tmp_path, is_chosen=True)
    restore_cluster(cluster, "--file", backup_file)
    member.kill()
    inputs = ["--member-dir", directory, "--source", directory]
    assert REQUEST_ID in run_restore(member, *inputs, exit_code=1).stderr
    assert REQUEST_ID in restore_cluster(cluster, *inputs, kept_members=[member])["warnings"]
    assert get_assigned_instances(cluster) == ["destination"]


@pytest.mark.parametrize("kept_count", [1, 3])
def test_stores_that_have_applied_every_entry_need_no_decision(create_cluster, kept_count):
    cluster = create_cluster(member_count=3)
    epoch = cluster.apply_command(FENCE)["epoch"]
    for member in cluster.members:
        wait_for_stored_epoch(member, epoch)
    kept_members = cluster.members[:kept_count]
    inputs = [text for member in kept_members[1:] for text in ("--member-dir", member.directory)]
    summary = restore_cluster(cluster, *inputs, kept_members=kept_members, decides_pending_entries=False)
    assert summary["source_epoch"] == epoch
    assert len(list_items(cluster, "blocklist")) == 1


def test_survivor_with_a_pending_entry_joins_no_restore_that_lacks_it(create_cluster):
    """The survivor cannot tell whether a third member has accepted the fence, and the leader has acknowledged it."""
    cluster = create_cluster(member_count=5, settings={"replica": {"election_timeout_ms": 5000}})
    leader = cluster.wait_for_leader()
    restored, survivor, *other_members = (member for member in cluster.members if member is not leader)
    epoch = cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})["epoch"]
    for member in (restored, survivor):
        wait_for_stored_epoch(member, epoch)
    restored.kill()

    def count_fence_keys():
        return sum(file.read_bytes().count(b"a/block/") for file in survivor.data_directory.glob("store/*.log"))

    initial_count = count_fence_keys()
    with ThreadPoolExecutor() as executor:
        for member in other_members:
            member.send_signal(signal.SIGSTOP)
        executor.submit(leader.send_command, FENCE)
        wait_until(lambda: count_fence_keys() > initial_count, "the result in the survivor's log")
        cluster.kill_nodes([leader, *other_members])
    # For 2 s after its start, a member gives way to no restore, so the warning below would show nothing.
    time.sleep(2)
    cluster.members, admin_token = [restored, survivor], cluster.admin_token
    arguments = ["--members", f"{restored.id},{survivor.id}", "--pending-entries", "apply"]
    source_epoch = json.loads(run_restore(restored, *arguments).stdout)["source_epoch"]
    cluster.admin_token = admin_token
    assert survivor.get_status()["epoch"] == source_epoch
    restored.start()
    wait_for_warning(survivor, "generation_conflict")
    assert not list(survivor.data_directory.glob("before-restore-*"))

    survivor.terminate()
    assert "blocklist.add" in run_restore(survivor, *arguments).stderr
    cluster.start()
    assert len(list_items(cluster, "blocklist")) == 1
