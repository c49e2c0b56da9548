"""Each rule of release 0.6 holds while its members and those of this build answer and lead."""

import hashlib
import shutil
import subprocess

import pytest

from clustermap import RejectedError
from clustermapctl import undo, writes
from clustermapctl.command_line import parse_command_line
from harness import BINARY_DIRECTORY, wait_until
from harness.clustermapctl import Clustermapctl
from harness.releases import PREVIOUS_CLUSTERMAPCTL, PREVIOUS_PROGRAM, requires_release
from harness.replica_connection import (
    ReplicaConnection,
    make_daemon_command,
    make_local_command,
    make_repair_command,
    read_replica_status,
)
from harness.tokens import create_token
from harness.upgrades import check_equal_results, replace_program, switch_module, transfer_leadership

pytestmark = requires_release


def start_members(create_cluster, releases):
    """`releases` has `old` or `new` for each member. The module of release 0.6 is active."""
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=len(releases.split()))
    for member, release in zip(cluster.members, releases.split()):
        if release == "new":
            replace_program(member, "clustermapd")
    return cluster.members


@pytest.fixture(params=["new old old", "old new old", "new new old", "finalized"])
def member(request, create_cluster):
    """A follower, whose leader is the second member."""
    is_finalized = request.param == "finalized"
    member, leader, _ = start_members(create_cluster, "new new new" if is_finalized else request.param)
    if is_finalized:
        switch_module(member)
    transfer_leadership(leader)
    wait_until(lambda: all(item["offered_module"] for item in member.get_status()["members"]), "every status")
    return member


def test_undo_restores_no_attribute_for_an_id_that_is_reused_after_its_dry_run(member, monkeypatch):
    cluster = member.cluster
    attribute = {"type": "attribute.set", "scope": "daemon:0", "key": "serial"}
    cluster.apply_command(make_daemon_command(0))
    cluster.apply_command(attribute | {"value": "7"})
    member.get("/v1/flags?consistency=linearizable")  # The removal gets an epoch of its own.
    log_index = cluster.apply_command(attribute | {"type": "attribute.remove"})["log_index"]
    concurrent_commands = [{"type": "daemon.remove", "id": 0, "force": True}, make_daemon_command(0)]
    submit_and_wait = writes.submit_and_wait

    def submit_after_reuse(*arguments):
        # The leader tracks conflicts from the first condition on, so this does not pass as an untracked command.
        member.send_request("POST", "/v1/commands?if_no_conflict_after=0", attribute | {"value": "0"})
        while concurrent_commands:
            cluster.apply_command(concurrent_commands.pop(0))
        return submit_and_wait(*arguments)

    monkeypatch.setattr(writes, "submit_and_wait", submit_after_reuse)
    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(cluster.client_config_file))
    with pytest.raises(RejectedError) as error:
        undo.undo_command(parse_command_line(["undo", str(log_index), "--yes", "--member", member.address]))
    assert error.value.code == "version_mismatch" and not concurrent_commands
    assert member.get("/v1/attributes?consistency=linearizable").json["items"] == []


def test_leader_refuses_a_conditional_command_only_after_one_that_may_free_a_name(member):
    cluster = member.cluster
    cluster.apply_command(make_daemon_command(0))

    def send_conditional_command(checked_index):
        fence = {"type": "batch", "commands": [{"type": "blocklist.add", "address": "192.0.2.1"}]}
        return member.send_request("POST", f"/v1/commands?if_no_conflict_after={checked_index}", fence).json

    def try_start_tracking():
        log_index = cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.2"})["log_index"]
        return send_conditional_command(log_index).get("log_index")

    checked_index = wait_until(try_start_tracking, "a command without a conflict")
    assert member.send_command(make_daemon_command(1)).status == 200
    assert send_conditional_command(checked_index)["status"] == "applied"
    assert member.send_command({"type": "host.move", "host": "host0", "rack": "other"}).status == 200
    assert send_conditional_command(checked_index)["error"]["code"] == "version_mismatch"


def test_clustermapctl_of_the_previous_release_imports_and_undoes(member, tmp_path):
    environment = Clustermapctl(member.cluster).environment
    (tmp_path / "commands").write_text('{"type": "attribute.set", "scope": "daemon:0", "key": "a", "value": "1"}\n')
    member.cluster.apply_command(make_daemon_command(0))
    member.get("/v1/flags?consistency=linearizable")

    def run_old_tool(*arguments):
        subprocess.run([PREVIOUS_CLUSTERMAPCTL, *arguments, "--member", member.address], env=environment, check=True)
        return [item["value"] for item in member.get("/v1/attributes?consistency=linearizable").json["items"]]

    assert run_old_tool("import", tmp_path / "commands") == ["1"]
    change = {"type": "attribute.set", "scope": "daemon:0", "key": "a", "value": "2"}
    assert run_old_tool("undo", str(member.cluster.apply_command(change)["log_index"]), "--yes") == ["1"]
    check_equal_results(member.cluster)


def test_each_member_shows_the_release_of_the_others(create_cluster):
    member, *_ = start_members(create_cluster, "new old new")

    def list_releases():
        return [item["release"] for item in member.get("/v1/upgrade").json["members"]]

    wait_until(lambda: list_releases() == ["0.7.0", "0.6.0", "0.7.0"], "the releases")


def test_retry_of_a_finalization_gets_its_result_under_a_leader_of_either_release(create_cluster):
    new_member, old_member, _ = create_cluster(PREVIOUS_PROGRAM, member_count=3).members

    def send_finalization(member, request_id="finalize"):
        def list_final_responses():
            response = member.send_request("POST", "/v1/upgrade/finalize", request_id=request_id)
            return [response] if response.status < 500 else []

        return wait_until(list_final_responses, "a final response")[0]

    wait_until(lambda: send_finalization(old_member).status == 200, "the finalization")
    result = send_finalization(old_member).json
    old_member.cluster.apply_command(make_daemon_command(0), request_id="other")
    replace_program(new_member, "clustermapd")
    for leader in (old_member, new_member):
        transfer_leadership(leader)
        assert result.items() <= send_finalization(new_member).json.items()
        assert send_finalization(new_member, "other").json["error"]["code"] == "request_id_reused"


def test_rebuild_after_a_repair_waits_for_the_finalization(create_cluster):
    """Until then, the members may interpret the module, and a rebuild would block all commands for up to a minute."""
    member, *other_members = start_members(create_cluster, "new old old")
    cluster = member.cluster
    for daemon_id in (0, 1, 3):
        cluster.apply_command(make_daemon_command(daemon_id) | {"host": "h"})

    def delete_daemon(daemon_id):
        command = [BINARY_DIRECTORY / "clustermapd", "repair", "--config", member.config_file]
        command += ["--delete", f"t/daemon/{daemon_id:010}"]
        return subprocess.run(command, capture_output=True, text=True, check=True).stderr

    def list_daemon_ids():
        return [item.get("id") for item in member.get("/v1/daemons?host=h&consistency=linearizable").json["items"]]

    transfer_leadership(member)
    assert "an upgrade is in progress" in delete_daemon(0)
    for other in other_members:
        replace_program(other, "clustermapd")
    switch_module(member)
    assert list_daemon_ids() == [1, 3]
    assert delete_daemon(3) == ""
    assert list_daemon_ids() == [1]


def test_cluster_operation_does_not_follow_the_revocation_of_its_token(create_cluster):
    leader, _, stopped_member = start_members(create_cluster, "new old old")
    cluster = leader.cluster
    transfer_leadership(leader)
    stopped_member.terminate()

    def make_operation(token_name):
        credential = hashlib.sha256(create_token(cluster, token_name, "admin").encode()).digest()
        caller = {"principal": token_name.encode(), "credential": credential}
        return make_repair_command([{"key": b"s/test", "value": token_name.encode()}]) | caller

    def submit_behind_revocation(connection, token_name, operation):
        revocation = make_local_command(b'{"type": "token.revoke", "name": "%s"}' % token_name)
        # A single epoch bypasses the queue, so the revocation is in the log when the operation arrives.
        connection.send_request(tag=1, submit={"commands": [revocation], "single_epoch": True})
        connection.send_request(tag=2, submit={"commands": [operation]})
        answers = [connection.receive_event("submit_reply").answers[0] for _ in range(2)]
        return sorted((answer.result.error.code or answer.refused.code or answer.unknown.code) for answer in answers)

    leaked_operation, valid_operation = make_operation("leaked"), make_operation("valid")
    create_token(cluster, "other", "reader")
    with ReplicaConnection(leader, "ADMIN") as connection:
        codes = submit_behind_revocation(connection, b"leaked", leaked_operation)
        assert codes in ([b"", b"forbidden"], [b"", b"unauthorized"])
        assert submit_behind_revocation(connection, b"other", valid_operation) == [b"", b""]


def test_previous_release_refuses_store_and_backup_from_finalization_until_rollback(create_cluster, tmp_path):
    [member] = start_members(create_cluster, "new")
    switch_module(member)
    answer = member.cluster.apply_command(make_daemon_command(0), request_id="kept")
    backup_command = ["backup", "save", "--config", member.config_file, tmp_path / "backup"]
    subprocess.run([BINARY_DIRECTORY / "clustermapd", *backup_command], check=True)
    member.terminate()

    member.start(PREVIOUS_PROGRAM)
    wait_until(lambda: "has store format version 1004" in member.log_file.read_text(), "the refusal of the store")
    member.kill()
    member.start("clustermapd")
    assert member.cluster.apply_command(make_daemon_command(0), request_id="kept") == answer
    switch_module(member, rollback=True)
    replace_program(member, PREVIOUS_PROGRAM)
    assert member.cluster.apply_command(make_daemon_command(0), request_id="kept") == answer

    other_cluster = create_cluster(PREVIOUS_PROGRAM, member_count=1, start=False)
    config_file = other_cluster.members[0].config_file
    config_file.write_text(config_file.read_text().replace(other_cluster.cluster_id, member.cluster.cluster_id))
    restore_command = [PREVIOUS_PROGRAM, "backup", "restore", "--config", config_file, "--file", tmp_path / "backup"]
    process = subprocess.run(restore_command, capture_output=True, text=True, check=False)
    assert process.returncode != 0 and "store format version 1004" in process.stderr


def test_member_of_the_previous_release_does_not_join_after_the_finalization(create_cluster):
    """The log still starts at index 1, so no snapshot shows that member a format that it refuses."""
    member, _, reinstalled_member = start_members(create_cluster, "new new new")
    cluster = member.cluster
    switch_module(member)
    reinstalled_member.terminate()
    shutil.rmtree(reinstalled_member.data_directory)
    reinstalled_member.start(PREVIOUS_PROGRAM)
    wait_until(lambda: "it runs release 0.6," in member.log_file.read_text(), "the refusal")
    transfer = member.send_request("POST", "/v1/leader/transfer", {"member_id": reinstalled_member.id})
    assert transfer.status != 200
    assert member.send_command(make_daemon_command(0)).status == 200
    assert not read_replica_status(reinstalled_member).quorum

    replace_program(reinstalled_member, "clustermapd")
    transfer_leadership(reinstalled_member)
    check_equal_results(cluster)
