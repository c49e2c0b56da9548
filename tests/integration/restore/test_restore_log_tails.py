"""A restore applies a survivor's unapplied log entries, unless another input shows that they were replaced."""

import os
import re
import shutil
import signal
import subprocess

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.known_issues import check_promise, mark_known_issue
from harness.subscribers import fill_cache
from harness.tokens import create_token, hash_token
from integration.restore.test_restore import list_items, save_backup, write_cache
from integration.restore.test_restore_histories import FENCE, copy_member, erase_machine, list_names, restore_member
from integration.restore.test_restore_limits import (
    requires_release, run_own_program, select_release, wait_for_recorded_token,
)

ASSIGNMENT = {"type": "client.assign", "name": "vm", "instance_ids": ["destination"], "force": True}
ROTATION = {"type": "token.rotate", "name": "automation", "token_sha256": hash_token("rotated")}
REQUEST_ID = "tail"


def copy_paused_member(member, directory):
    """Returns a copy of the files that a crash would leave."""
    member.send_signal(signal.SIGSTOP)
    command = ["pgrep", "--lightweight", "--pgroup", str(member.process.pid), "--runstates", "D,R,S"]
    wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 1, "the stop of every thread")
    shutil.copytree(member.directory, directory, ignore=shutil.ignore_patterns("run"))
    member.send_signal(signal.SIGCONT)
    return directory


def replace_member_directory(member, directory):
    member.kill()
    member.delete_memory_files()
    shutil.rmtree(member.directory)
    shutil.copytree(directory, member.directory)


def create_log_tail(cluster, tmp_path, is_chosen, other_commands=()):
    """Returns the directory of a member that has accepted the result of a batch, and has not applied it.

    Unless `is_chosen`, `cluster` continues in a later ballot without the batch.
    """
    member = cluster.members[0]
    earlier_directory = copy_paused_member(member, tmp_path / "earlier")
    batch = {"type": "batch", "commands": [ASSIGNMENT, ROTATION, *other_commands]}
    cluster.apply_command(batch, request_id=REQUEST_ID)
    cluster.wait_for_convergence()
    member.kill()
    directory = shutil.copytree(earlier_directory, tmp_path / "survivor")
    log_file = max((directory / "data/store").glob("*.log"))
    contents = (member.data_directory / "store" / log_file.name).read_bytes()
    # The entry with the result is the first to have the client's key, and the write that applies it is the second.
    result_offset = contents.index(b"a/client/vm", contents.index(b'"destination"'))
    log_file.write_bytes(contents)
    os.truncate(log_file, contents.index(b"a/client/vm", result_offset + 1))
    if not is_chosen:
        replace_member_directory(member, earlier_directory)
    cluster.start()
    return directory


def cancel_batch(cluster):
    target = f"/v1/commands/{REQUEST_ID}/cancel"
    wait_until(lambda: cluster.members[0].send_request("POST", target).status == 409, "the cancellation")


def prepare_cluster(create_cluster, tmp_path):
    """Returns the cluster and the secret of the token `automation`."""
    cluster = create_cluster(member_count=1)
    key = create_key_file(tmp_path / "key.pem")
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": [key], "pools": {}})
    cluster.apply_command(ASSIGNMENT | {"instance_ids": ["source"]})
    return cluster, create_token(cluster, "automation", "reader")


def assert_access(cluster, instance_id, valid_token, invalid_token):
    assert list_items(cluster, "clients")[-1]["instance_ids"] == [instance_id]
    statuses = [cluster.members[0].get("/v1/pools", token=token).status for token in (valid_token, invalid_token)]
    assert statuses == [200, 401]


def copy_token_file(cluster, directory):
    """Returns a member directory that has only a current tokens.bin."""
    create_token(cluster, "marker", "reader")
    file = cluster.members[0].directory / "tokens.bin"
    wait_until(lambda: b"marker" in file.read_bytes(), "the recorded tokens")
    directory.mkdir()
    shutil.copy(file, directory)
    return directory


@pytest.mark.parametrize("evidence", ["cache", "token_file", "backup"])
def test_replaced_entry_of_a_survivor_has_no_effect(create_cluster, tmp_path, evidence):
    cluster, token = prepare_cluster(create_cluster, tmp_path)
    arguments = ["--file", save_backup(cluster, tmp_path / "older")]
    survivor_directory = create_log_tail(cluster, tmp_path, is_chosen=False)
    # The backup ends before the batch's index, and has only the later ballot.
    if evidence != "backup":
        cancel_batch(cluster)
    if evidence == "cache":
        write_cache(cluster, tmp_path / "cache")
        arguments += ["--cache", tmp_path / "cache"]
    elif evidence == "token_file":
        arguments += ["--member-dir", copy_token_file(cluster, tmp_path / "tokens")]
    else:
        arguments = ["--file", save_backup(cluster, tmp_path / "newer")]
    erase_machine(cluster.members[0])

    process = restore_member(cluster, *arguments, "--member-dir", survivor_directory)
    cluster.start()
    assert_access(cluster, "source", token, "rotated")
    assert f"the log of {survivor_directory}/data/store" in process.stderr

    # Only the first restore's record shows that the entry was replaced.
    restore_member(cluster, "--file", tmp_path / "older", "--member-dir", survivor_directory)
    cluster.start()
    assert_access(cluster, "source", token, "rotated")


@pytest.mark.parametrize("evidence", ["cache_of_next_epoch", "cache_of_later_epoch", "store"])
def test_replaced_entry_of_the_source_has_no_effect(create_cluster, tmp_path, evidence):
    cluster, token = prepare_cluster(create_cluster, tmp_path)
    survivor_directory = create_log_tail(cluster, tmp_path, is_chosen=False)
    cancel_batch(cluster)
    if evidence != "cache_of_next_epoch":
        cluster.apply_command(FENCE)
    if evidence == "store":
        arguments = ["--member-dir", copy_member(cluster.members[0], tmp_path / "other")]
        (tmp_path / "other/tokens.bin").unlink()
    else:
        write_cache(cluster, tmp_path / "cache")
        arguments = ["--cache", tmp_path / "cache"]
    replace_member_directory(cluster.members[0], survivor_directory)

    # The second restore finds the entry in the archived store.
    for later_arguments in (arguments, []):
        restore_member(cluster, "--from-survivor", *later_arguments)
        cluster.start()
        assert_access(cluster, "source", token, "rotated")
        assert ("cache" in list_names(cluster, "clients")) == (evidence != "store")
        assert len(list_items(cluster, "blocklist")) == (evidence != "cache_of_next_epoch")
        assert cluster.members[0].get(f"/v1/commands/{REQUEST_ID}").status == 404


def test_chosen_entry_is_kept_beside_a_later_cache_and_token_file(create_cluster, tmp_path):
    cluster, token = prepare_cluster(create_cluster, tmp_path)

    def grant_key(key):
        grant = {"type": "client.grant", "name": "same_epoch", "public_keys": [key], "pools": {}}
        create_log_tail(cluster, tmp_path, is_chosen=True, other_commands=[grant])
        return cluster.wait_for_convergence()[0]

    fill_cache(cluster.client_config_file, tmp_path / "same_epoch", grant_key)
    write_cache(cluster, tmp_path / "later")
    arguments = ["--cache", tmp_path / "same_epoch", "--cache", tmp_path / "later"]
    arguments += ["--member-dir", copy_token_file(cluster, tmp_path / "tokens")]
    replace_member_directory(cluster.members[0], tmp_path / "survivor")

    restore_member(cluster, "--from-survivor", *arguments)
    cluster.start()
    assert_access(cluster, "destination", "rotated", token)
    assert cluster.members[0].get(f"/v1/commands/{REQUEST_ID}").status == 200


def create_fence_tail(cluster, tmp_path):
    """Saves a backup. Returns a directory with an acknowledged fence only in its log's tail, and that fence's index.

    Leaves the member stopped and empty.
    """
    member = cluster.members[0]
    run_own_program(member, "save", tmp_path / "backup")
    directory = copy_paused_member(member, tmp_path / "survivor")
    fence_index = cluster.apply_command(FENCE | {"client": "fenced-vm"})["log_index"]
    cluster.wait_for_convergence()
    member.kill()
    log_file = max((directory / "data/store").glob("*.log"))
    contents = (member.data_directory / "store" / log_file.name).read_bytes()
    # The entry with the result is the first to have the fence's key, and the write that applies it is the second.
    offsets = [match.start() for match in re.finditer(rb"a/[a-z]+/[ -~]*fenced-vm", contents)]
    log_file.write_bytes(contents[:offsets[1]])
    erase_machine(member)
    member.delete_memory_files()
    return directory, fence_index


def set_attribute(cluster, value):
    """Returns the command's index."""
    command = {"type": "attribute.set", "scope": "cluster", "key": "counter", "value": str(value)}
    return cluster.apply_command(command)["log_index"]


def assert_restore_keeps_fence(cluster, tmp_path, survivor_directory, program):
    process = restore_member(cluster, "--file", tmp_path / "backup", "--member-dir", survivor_directory)
    assert f"the log of {survivor_directory}" not in process.stderr
    cluster.members[0].program = program
    cluster.start()
    assert len(list_items(cluster, "blocklist")) == 1


@requires_release
def test_higher_ballot_of_another_bootstrap_replaces_no_entry(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False, settings={"replica": {"retained_results": 3}})
    member = cluster.members[0]
    program = member.program
    select_release(member)
    cluster.start()
    # The first block of results, which identifies the bootstrap, is trimmed.
    for value in range(300):
        set_attribute(cluster, value)
    # In a new write-ahead log, no block header splits the fence's key.
    member.terminate()
    cluster.start()
    survivor_directory, _ = create_fence_tail(cluster, tmp_path)
    for _ in range(3):
        cluster.start()
        member.terminate()
    assert_restore_keeps_fence(cluster, tmp_path, survivor_directory, program)


@requires_release
def test_token_file_of_another_bootstrap_replaces_no_entry(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    member = cluster.members[0]
    program = member.program
    select_release(member)
    cluster.start()
    for value in range(10):
        set_attribute(cluster, value)
    survivor_directory, fence_index = create_fence_tail(cluster, tmp_path)
    cluster.start()
    command_index = 0
    while command_index < fence_index - 1:
        command_index = set_attribute(cluster, command_index)
    create_token(cluster, "marker", "reader")
    wait_for_recorded_token(member, "marker")
    member.kill()
    shutil.rmtree(member.data_directory)
    assert_restore_keeps_fence(cluster, tmp_path, survivor_directory, program)


@mark_known_issue("a copy in survivors/ has its store's tail applied")
def test_replaced_entry_has_no_effect_after_a_discarded_restore(create_cluster, tmp_path):
    cluster, _ = prepare_cluster(create_cluster, tmp_path)
    member = cluster.members[0]
    older_file = save_backup(cluster, tmp_path / "older")
    survivor_directory = create_log_tail(cluster, tmp_path, is_chosen=False)
    newer_file = save_backup(cluster, tmp_path / "newer")
    replace_member_directory(member, survivor_directory)
    restore_member(cluster, "--file", older_file)
    shutil.rmtree(member.data_directory)

    restore_member(cluster, "--file", newer_file)
    cluster.start()
    check_promise(list_items(cluster, "clients")[-1]["instance_ids"] == ["source"], "the replaced batch took effect")


@mark_known_issue("no input shows that the entry was replaced")
def test_cancelled_entry_has_no_effect_without_a_later_input(create_cluster, tmp_path):
    cluster, _ = prepare_cluster(create_cluster, tmp_path)
    survivor_directory = create_log_tail(cluster, tmp_path, is_chosen=False)
    cancel_batch(cluster)
    replace_member_directory(cluster.members[0], survivor_directory)

    restore_member(cluster, "--from-survivor")
    cluster.start()
    check_promise(list_items(cluster, "clients")[-1]["instance_ids"] == ["source"], "the cancelled batch took effect")
