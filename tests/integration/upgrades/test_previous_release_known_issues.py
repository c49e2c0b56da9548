"""Checks, and the known issues among them, while a cluster has the module or the members of release 0.4."""

import contextlib
import os
import shutil
import subprocess
import time

import pytest

from clustermap import Client, RefusedError, RejectedError
from clustermapctl import bulk_import, undo, writes
from clustermapctl.command_line import parse_command_line
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.subscribers import boot_daemon, connect_daemon, create_daemon, send_hello
from harness.tokens import create_token
from harness.upgrades import finalize_upgrade, replace_program, switch_module, transfer_leadership
from integration.liveness.test_delayed_notices import count_clean_pgs, delay_notices, make_report_sender
from integration.upgrades.test_guard_upgrade import OLD_PROGRAM
from integration.cli.test_import_resumption import (
    UNSAFE_COMMAND, list_values, make_attributes, overwrite_attributes, write_commands,
)
from integration.restore.test_missed_restore import check_partial_snapshot_is_discarded, restore_without_last_member
from integration.poison.test_repair import create_host_daemon, delete_record, list_host_daemon_ids
from integration.restore.test_restore import run_backup_command, save_backup
from integration.restore.test_restore_denied_keys import (
    KEY_HASHES, deny_key_hash, list_subjects, wait_for_recorded_denials,
)
from integration.restore.test_restore_histories import erase_machine, restore_member
from integration.restore.test_restore_restrictions import block_token_file
from integration.security.test_restricted_authority import (
    AGENT_PUBLIC_KEY, connect_as_agent, enroll_agent, is_daemon_up, make_session,
)
from integration.consensus.test_snapshot_transfer import send_batch, start_behind_links
from integration.cli.test_undo_exactness import apply_alone, check_undo_is_rejected

OLD_RECORDING_INTERVAL_S = 0.2


@pytest.fixture(autouse=True)
def require_release_0_4():
    if "CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ:
        pytest.skip("set CLUSTERMAP_RELEASE_DIRECTORY=$(scripts/build-release)")
    if not subprocess.check_output([OLD_PROGRAM, "--version"], text=True).startswith("clustermapd 0.4."):
        pytest.skip("needs release 0.4")


@pytest.fixture
def cluster(create_cluster):
    """Runs this build with the module of release 0.4."""
    cluster = create_cluster(OLD_PROGRAM, member_count=1)
    replace_program(cluster.members[0], "clustermapd")
    return cluster


def wait_for_voters(member):
    def is_voter(item):
        return item["reachable"] and item["offered_module"] and item["state"] in ("leader", "follower")

    wait_until(lambda: all(map(is_voter, member.get_status()["members"])), "the status of every voter")


def parametrize_finalization(reason):
    return pytest.mark.parametrize("is_finalized", [True, pytest.param(False, marks=mark_known_issue(reason))])


@pytest.fixture(
    params=[
        "finalized",
        "pending",
        "new_leader",
        "old_leader",
        "old_gateway_and_leader",
        pytest.param("old", marks=mark_known_issue("no member of release 0.4 can check `order_condition`")),
    ]
)
def upgrading_cluster(request, create_cluster):
    """Its first member answers. At most one member runs this build, and the others run release 0.4."""
    is_mixed = request.param.endswith("_leader")
    cluster = create_cluster(OLD_PROGRAM, member_count=3 if is_mixed else 1)
    if request.param != "old":
        replace_program(cluster.members[request.param == "old_gateway_and_leader"], "clustermapd")
    if is_mixed:
        transfer_leadership(cluster.members[request.param == "old_leader"])
        wait_for_voters(cluster.members[0])
    elif request.param == "finalized":
        switch_module(cluster.members[0])
    return cluster


def parse_for_first_member(cluster, monkeypatch, command_line):
    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(cluster.client_config_file))
    return parse_command_line([*command_line.split(), "--member", cluster.members[0].address])


def test_undo_keeps_a_record_that_is_created_after_its_dry_run(upgrading_cluster, monkeypatch):
    cluster = upgrading_cluster
    ctl = Clustermapctl(cluster)
    log_index = apply_alone(ctl, "daemon create 0 --host host0 --rack rack0 --weight 1")
    submit_and_wait = writes.submit_and_wait

    def submit_after_attribute(*arguments):
        ctl.run_command("attribute set daemon:0 serial 7")
        return submit_and_wait(*arguments)

    monkeypatch.setattr(writes, "submit_and_wait", submit_after_attribute)
    with contextlib.suppress(RejectedError):
        undo.undo_command(parse_for_first_member(cluster, monkeypatch, f"undo {log_index} --yes"))
    check_promise(bool(ctl.get_json("attribute list")["items"]), "`undo` deleted the later attribute")


def test_undo_repeats_its_checks_after_a_command_that_does_not_affect_it(cluster, monkeypatch):
    ctl = Clustermapctl(cluster)
    apply_alone(ctl, "daemon create 1 --host host1 --rack rack0 --weight 1")
    log_index = apply_alone(ctl, "daemon create 0 --host host0 --rack rack0 --weight 1")
    submit_and_wait = writes.submit_and_wait
    scopes = ["daemon:1", "host:host1", "cluster"]

    def submit_after_attribute(*arguments):
        ctl.run_command(f"attribute set {scopes.pop(0)} serial 7")
        return submit_and_wait(*arguments)

    monkeypatch.setattr(writes, "submit_and_wait", submit_after_attribute)
    result = undo.undo_command(parse_for_first_member(cluster, monkeypatch, f"undo {log_index} --yes"))
    assert (result["status"], scopes) == ("applied", [])


def test_undo_restores_no_attribute_for_an_id_that_is_reused_after_its_dry_run(cluster, monkeypatch):
    ctl = Clustermapctl(cluster)
    creation = "daemon create 0 --host host0 --rack rack0 --weight 1"
    ctl.run_command(creation)
    apply_alone(ctl, "attribute set daemon:0 serial 7")
    log_index = apply_alone(ctl, "attribute remove daemon:0 serial")
    check_undo_is_rejected(ctl, monkeypatch, log_index, "submit_and_wait", ["daemon remove 0 --yes", creation])


def test_delayed_batch_of_an_import_overwrites_no_later_value(upgrading_cluster, tmp_path, monkeypatch):
    cluster = upgrading_cluster
    ctl = Clustermapctl(cluster)
    command = f"import {write_commands(tmp_path, make_attributes('key', 2))} --request-id delayed --batch-size 1"
    send_write = Client.send_write
    delayed_requests = []

    def delay_second_batch(client, method, path, body=None, request_id=None):
        if "key/1" not in str(body):
            return send_write(client, method, path, body, request_id)
        if "?" in path:
            send_write(client, method, f"{path}&dry_run=true", body)  # Release 0.4 refuses the parameters.
        delayed_requests.append((client, method, path, body, request_id))
        raise TimeoutError

    with monkeypatch.context() as patch, pytest.raises(TimeoutError):
        patch.setenv("CLUSTERMAP_TOKEN", create_token(cluster, "delayed", "operator"))
        patch.setenv("XDG_STATE_HOME", str(tmp_path))
        patch.setattr(Client, "send_write", delay_second_batch)
        bulk_import.import_file(parse_for_first_member(cluster, patch, command))
    ctl.run_command(command)
    overwrite_attributes(ctl, "key", 2)
    try:
        send_write(*delayed_requests[0])
    except (RefusedError, RejectedError) as error:
        assert error.code == "version_mismatch"
    check_promise(list_values(ctl, "key") == ["later"] * 2, "the batch was applied twice")


@pytest.mark.parametrize("is_finalized", [False, True])
def test_import_on_another_machine_with_another_token_repeats_no_batch(cluster, tmp_path, is_finalized):
    ctl = Clustermapctl(cluster)
    path = write_commands(tmp_path, [*make_attributes("key", 2), UNSAFE_COMMAND])
    command = f"import {path} --request-id resumed"
    ctl.run_command(f"{command} --batch-size 2", 4, env={"CLUSTERMAP_TOKEN": create_token(cluster, "a", "operator")})
    overwrite_attributes(ctl, "key", 2)
    if is_finalized:
        switch_module(cluster.members[0])
    result = ctl.get_json(f"{command} --force", env={"XDG_STATE_HOME": str(tmp_path)})
    check_promise(list_values(ctl, "key") == ["later"] * 2, "the batch was applied twice")
    assert result["resumed_count"] == 2


def test_import_that_the_tool_of_release_0_4_starts_after_the_finalization_repeats_no_batch(cluster, tmp_path):
    ctl = Clustermapctl(cluster)
    (member,) = cluster.members
    switch_module(member)
    command = f"import {write_commands(tmp_path, [*make_attributes('key', 2), UNSAFE_COMMAND])} --request-id resumed"
    old_tool = os.path.join(os.path.dirname(OLD_PROGRAM), "clustermapctl")
    environment = ctl.environment | {"CLUSTERMAP_TOKEN": create_token(cluster, "first", "operator")}
    assert subprocess.call([old_tool, *command.split(), "--batch-size", "2"], env=environment) == 4
    overwrite_attributes(ctl, "key", 2)
    start_index = member.get("/v1/upgrade?consistency=linearizable").json["checkpoint_start_index"]
    result = ctl.get_json(f"{command} --force", env={"XDG_STATE_HOME": str(tmp_path)})
    assert (list_values(ctl, "key"), result["resumed_count"]) == (["later"] * 2, 2)
    assert member.get("/v1/upgrade?consistency=linearizable").json["checkpoint_start_index"] == start_index


def test_import_that_continues_across_a_finalization_leaves_a_checkpoint(cluster, tmp_path, monkeypatch):
    ctl = Clustermapctl(cluster)
    command = f"import {write_commands(tmp_path, make_attributes('key', 2))} --request-id continued --batch-size 1"
    send_write = Client.send_write
    pending_members = [cluster.members[0]]

    def send_after_finalization(client, method, path, body=None, request_id=None):
        if "key/1" in str(body) and pending_members:
            switch_module(pending_members.pop())
        return send_write(client, method, path, body, request_id)

    with monkeypatch.context() as patch:
        patch.setenv("CLUSTERMAP_TOKEN", create_token(cluster, "first", "operator"))
        patch.setenv("XDG_STATE_HOME", str(tmp_path))
        patch.setattr(Client, "send_write", send_after_finalization)
        bulk_import.import_file(parse_for_first_member(cluster, patch, command))
    overwrite_attributes(ctl, "key", 2)
    assert ctl.get_json(command)["resumed_count"] == 2
    assert list_values(ctl, "key") == ["later"] * 2


def test_unrelated_import_does_not_turn_a_new_import_into_a_resumed_one(cluster, tmp_path, monkeypatch):
    ctl = Clustermapctl(cluster)
    (tmp_path / "other").mkdir()
    other_paths = [write_commands(tmp_path / "other", make_attributes("other", 1))]
    send_write = Client.send_write

    def send_after_other_import(client, method, path, body=None, request_id=None):
        if "key/1" in str(body) and other_paths:
            ctl.run_command(f"import {other_paths.pop()}")
            replace_program(cluster.members[0], "clustermapd")
        return send_write(client, method, path, body, request_id)

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.setattr(Client, "send_write", send_after_other_import)
    command = f"import {write_commands(tmp_path, make_attributes('key', 2))} --batch-size 1"
    result = bulk_import.import_file(parse_for_first_member(cluster, monkeypatch, command))
    assert (result["resumed_count"], other_paths) == (0, [])


def send_finalization(member, request_id="finalize", **fields):
    def get_final_responses():
        response = member.send_request("POST", "/v1/upgrade/finalize", fields, request_id=request_id)
        return [response] if response.status < 500 else []

    return wait_until(get_final_responses, "a final response")[0]


@mark_known_issue("release 0.4 compares the modules that two finalizations name")
def test_retry_of_a_later_finalization_gets_its_result_from_members_of_release_0_4(cluster):
    (member,) = cluster.members
    wait_until(lambda: send_finalization(member).status == 200, "the finalization")
    switch_module(member, rollback=True)
    replace_program(member, OLD_PROGRAM)
    assert member.get("/v1/commands/finalize").status == 200
    response = send_finalization(member)
    check_promise(response.status != 422, str(response.json))
    assert response.status == 200


def test_empty_member_discards_a_partial_snapshot_from_a_member_of_release_0_4(create_cluster):
    cluster = restore_without_last_member(create_cluster, retained_log_bytes=2000, program=OLD_PROGRAM)
    check_partial_snapshot_is_discarded(cluster, stops_sender=True, bytes_per_second=500_000)


def test_retry_of_a_finalization_gets_its_result_under_a_leader_of_either_release(create_cluster):
    new_member, old_member, _ = create_cluster(OLD_PROGRAM, member_count=3).members

    wait_until(lambda: send_finalization(old_member).status == 200, "the finalization")
    result = send_finalization(old_member).json
    old_member.cluster.apply_command(make_attributes("key", 1)[0], request_id="other")
    replace_program(new_member, "clustermapd")
    for leader in (old_member, new_member):
        transfer_leadership(leader)
        assert send_finalization(new_member).json == result
        assert send_finalization(new_member, rollback=True).json["error"]["code"] == "request_id_reused"
        assert send_finalization(new_member, "other").json["error"]["code"] == "request_id_reused"


def test_revocation_waits_for_the_periodic_write_of_members_of_release_0_4(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    new_member = cluster.members[0]
    replace_program(new_member, "clustermapd")
    create_token(cluster, "leaked", "admin")
    start_time = time.monotonic()
    revocation = {"type": "token.revoke", "name": "leaked"}
    wait_until(lambda: new_member.send_command(revocation, request_id="revocation").status == 200, "the revocation")
    # The contents of their files would depend on the speed of the disk.
    assert time.monotonic() - start_time > OLD_RECORDING_INTERVAL_S


def test_member_that_crashes_after_it_acknowledged_a_revocation_answers_the_retry_without_quorum(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    member = cluster.members[0]
    replace_program(member, "clustermapd")
    # With peers of release 0.4, no message follows the answer and causes a write. A timer may, so this is repeated.
    for name in ("first", "second", "third"):
        cluster.start()
        create_token(cluster, name, "admin")
        revocation = {"type": "token.revoke", "name": name}
        wait_until(lambda: member.send_command(revocation, request_id=name).status == 200, "the revocation")
        cluster.kill_nodes()
        member.start()
        wait_until(lambda: member.get(f"/v1/commands/{name}").status == 200, "the recorded result")
        assert member.send_command(revocation, request_id=name).status == 200


@pytest.mark.parametrize(
    "upgraded_count", [2, pytest.param(1, marks=mark_known_issue("release 0.4 reports no failed write of tokens.bin"))]
)
def test_revocation_is_acknowledged_only_after_a_mixed_majority_has_recorded_it(create_cluster, upgraded_count):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    new_member, *other_members = cluster.members
    for member in cluster.members[:upgraded_count]:
        replace_program(member, "clustermapd")
    create_token(cluster, "leaked", "admin")
    for member in other_members:
        file = member.directory / "tokens.bin"
        wait_until(lambda: file.exists() and b"leaked" in file.read_bytes(), "the recorded token")
        # A directory at this path makes each write of the file fail.
        file.unlink()
        file.mkdir()
    wait_for_voters(new_member)
    status = new_member.send_command({"type": "token.revoke", "name": "leaked"}).status
    check_promise(status != 200, "the revocation is acknowledged, and only one tokens.bin of three has it")
    assert status == 504


def test_upgrade_of_a_member_confirms_no_revocation(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    member, failing_member, old_member = cluster.members
    for upgraded_member in (member, failing_member):
        replace_program(upgraded_member, "clustermapd")
    create_token(cluster, "leaked", "admin")
    for other in (failing_member, old_member):
        block_token_file(other)
    wait_for_voters(member)
    revocation = {"type": "token.revoke", "name": "leaked"}
    assert member.send_command(revocation, request_id="revocation").status == 504
    wait_until(lambda: old_member.get("/v1/commands/revocation").status == 200, "the recorded result")
    replace_program(old_member, "clustermapd")
    wait_for_voters(member)
    cluster.kill_nodes([failing_member, old_member])
    wait_until(lambda: member.get("/v1/flags").json["stale"], "the loss of quorum")
    assert member.send_command(revocation, request_id="revocation").status == 504


def test_rebuild_after_a_repair_waits_for_the_finalization(create_cluster):
    """Until then, the members may interpret the module, and a rebuild would block all commands for up to a minute."""
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    member, *other_members = cluster.members
    for daemon_id in (0, 1, 3):
        create_host_daemon(cluster, daemon_id)
    replace_program(member, "clustermapd")
    transfer_leadership(member)
    assert "an upgrade is in progress" in delete_record(member, "t/daemon/0000000000")
    for other in other_members:
        replace_program(other, "clustermapd")
    wait_until(lambda: member.get("/v1/upgrade").json["can_finalize"], "every member to offer the module")
    assert "an upgrade is in progress" in delete_record(member, "t/daemon/0000000000")
    assert finalize_upgrade(member)["status"] == "applied"
    assert list_host_daemon_ids(cluster) == [1, 3]
    assert delete_record(member, "t/daemon/0000000003") == ""
    assert list_host_daemon_ids(cluster) == [1]
    create_host_daemon(cluster, 2)


def test_repair_starts_no_rebuild_after_a_downgrade_without_a_rollback(create_cluster):
    cluster = create_cluster(member_count=3)
    member, *other_members = cluster.members
    create_host_daemon(cluster, 0)
    for other in other_members:
        replace_program(other, OLD_PROGRAM)
    transfer_leadership(member)
    assert "an upgrade is in progress" in delete_record(member, "t/daemon/0000000000")
    assert "result_diverged" not in [warning["code"] for warning in member.get("/v1/health").json["warnings"]]


@mark_known_issue("a member of release 0.4 would compute another result for the rebuild")
def test_repair_rebuilds_the_indexes_while_a_member_runs_release_0_4(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    member = cluster.members[0]
    for daemon_id in (0, 1):
        create_host_daemon(cluster, daemon_id)
    replace_program(member, "clustermapd")
    transfer_leadership(member)
    check_promise(delete_record(member, "t/daemon/0000000000") == "", "the repair rebuilt no index")
    assert list_host_daemon_ids(cluster) == [1]


def test_unconfirmed_revocation_is_in_effect_and_names_the_members(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    member, failing_member, _ = cluster.members
    for upgraded_member in (member, failing_member):
        replace_program(upgraded_member, "clustermapd")
    token = create_token(cluster, "leaked", "admin")
    block_token_file(failing_member)
    wait_for_voters(member)
    revocation = {"type": "token.revoke", "name": "leaked"}
    response = member.send_command(revocation, request_id="revocation")
    assert response.status == 504
    assert "members 2, 3 have not confirmed" in response.json["error"]["message"]
    assert member.get("/v1/status", token=token).status == 401
    assert member.send_command({"type": "blocklist.add", "address": "192.0.2.1"}).status == 200
    (failing_member.directory / "tokens.bin").rmdir()
    cluster.apply_command(revocation, request_id="revocation")


@parametrize_finalization("the module of release 0.4 does not record that an enroller added an agent")
def test_agent_of_an_enroller_shuts_down_no_daemon_without_a_proof(cluster, is_finalized):
    (member,) = cluster.members
    if is_finalized:
        switch_module(member)
    enroll_agent(cluster, "storage", AGENT_PUBLIC_KEY)
    if not is_finalized:
        switch_module(member)
    daemon = create_daemon(cluster, 0, host="storage")
    with contextlib.closing(send_hello(cluster, member.subscriber_port, daemon)) as connection:
        connection.wait_for_event("heartbeat")
        boot_daemon(member, connection, 0)

    with connect_as_agent(cluster, sends_session_proofs=True) as agent:
        agent.wait_for_event("heartbeat")
        notices = [{"id": 1, "notice": {"shutdown": True}}]
        agent.send_request(report={"attached": [make_session(daemon)], "notices": notices})
        wait_until(lambda: agent.receive_event().HasField("disconnect") or not is_daemon_up(cluster), "an outcome")
    down_reason = member.get("/v1/daemons/0").json["item"].get("down_reason")
    check_promise(down_reason != "shutdown", "the agent shut down daemon 0 without a proof")


@pytest.mark.parametrize(
    "upgrading_cluster",
    ["new_leader", pytest.param("old_leader", marks=mark_known_issue("a controller of release 0.4 dates no notice"))],
    indirect=True,
)
def test_report_that_waited_in_a_paused_member_is_ignored(upgrading_cluster):
    member = upgrading_cluster.members[1]
    with contextlib.closing(connect_daemon(member, 0)) as connection:
        send_report = make_report_sender(member, connection)
        assert count_clean_pgs(upgrading_cluster, send_report, 1) == 0
        with delay_notices(member.find_process_ids("relay")):
            send_report(2, True)
        check_promise(count_clean_pgs(upgrading_cluster, send_report, 3) == 0, "the delayed report counts")
        wait_until(lambda: count_clean_pgs(upgrading_cluster, send_report, 4, has_clean_pg=True), "a current report")


def restore_cluster(cluster):
    backup_file = cluster.directory / "backup"
    cluster.run_program("backup", "save", "--config", cluster.members[1].config_file, backup_file)
    cluster.kill_nodes()
    for member in cluster.members:
        shutil.rmtree(member.data_directory)
    cluster.run_program("backup", "restore", "--config", cluster.members[1].config_file, "--file", backup_file)
    cluster.start()


@pytest.mark.parametrize(
    "senders",
    ["new", "old", "mixed", pytest.param("restored", marks=mark_known_issue("0.4 does not identify its restores"))],
)
def test_empty_member_continues_its_download_from_another_sender(create_cluster, senders):
    program = "clustermapd" if senders == "new" else OLD_PROGRAM
    cluster = create_cluster(program, settings={"replica": {"retained_log_bytes": 2000}})
    if senders == "restored":
        restore_cluster(cluster)
    receiver = cluster.members[0]
    receiver.terminate()
    shutil.rmtree(receiver.data_directory)
    for number in range(40):
        send_batch(cluster, number)
    cluster.wait_for_convergence()
    cluster.kill_nodes(cluster.members[2:])
    receiver.program = "clustermapd"
    with contextlib.ExitStack() as stack:
        links = start_behind_links(cluster, stack, 300_000)
        wait_until(
            lambda: any(b"batch-0" in file.read_bytes() for file in receiver.data_directory.glob("store/*.log")),
            "the first batch in the write-ahead log",
        )
        cluster.members[1].kill()
        for link in links:
            link.bytes_per_second = None
        for member in cluster.members[2:]:
            member.program = "clustermapd" if senders == "mixed" else program
            member.start()
        cluster.wait_for_leader()
    check_promise("history_superseded" not in receiver.log_file.read_text(), "the download started again")


@mark_known_issue("release 0.4 writes no revocation to tokens.bin")
def test_repeated_restore_keeps_a_denial_that_release_0_4_has_recorded(create_cluster, tmp_path):
    cluster = create_cluster(OLD_PROGRAM, member_count=1)
    (member,) = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    deny_key_hash(member, KEY_HASHES[0])
    wait_for_recorded_denials(cluster, KEY_HASHES[:1])
    member.kill()
    files = {name: (member.directory / name).read_bytes() for name in ("tokens.bin", "revocations.bin")}
    erase_machine(member)
    member.program = "clustermapd"
    run_backup_command(member, "restore", "--file", backup_file)
    # These are the files of a member whose directory the first restore has missed.
    for name, contents in files.items():
        (member.directory / name).write_bytes(contents)
    cluster.start()
    wait_for_recorded_denials(cluster, [])
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    check_promise(list_subjects(cluster) == KEY_HASHES[:1], "the key is valid again")
