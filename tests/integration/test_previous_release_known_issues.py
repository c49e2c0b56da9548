"""Checks that are missing while a cluster has the module or the members of release 0.4."""

import contextlib
import os
import subprocess

import pytest

from clustermap import RejectedError
from clustermapctl import undo, writes
from clustermapctl.command_line import parse_command_line
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.scripted_gateway import serve_responses
from harness.subscribers import boot_daemon, create_daemon, send_hello
from harness.tokens import create_token
from harness.upgrades import replace_program, switch_module
from test_guard_upgrade import OLD_PROGRAM
from test_import_resumption import list_values, make_attributes, overwrite_attributes, write_commands
from test_restricted_authority import AGENT_PUBLIC_KEY, connect_as_agent, enroll_agent, is_daemon_up, make_session
from test_undo_exactness import apply_alone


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


def parametrize_finalization(reason):
    return pytest.mark.parametrize("is_finalized", [True, pytest.param(False, marks=mark_known_issue(reason))])


@parametrize_finalization("the module of release 0.4 has no `if_changes_hash`")
def test_undo_keeps_a_record_that_is_created_after_its_dry_run(cluster, monkeypatch, is_finalized):
    if is_finalized:
        switch_module(cluster.members[0])
    ctl = Clustermapctl(cluster)
    log_index = apply_alone(ctl, "daemon create 0 --host host0 --rack rack0 --weight 1")
    submit_and_wait = writes.submit_and_wait

    def submit_after_attribute(*arguments):
        ctl.run_command("attribute set daemon:0 serial 7")
        return submit_and_wait(*arguments)

    monkeypatch.setattr(writes, "submit_and_wait", submit_after_attribute)
    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(cluster.client_config_file))
    with contextlib.suppress(RejectedError):
        undo.undo_command(parse_command_line(["undo", str(log_index), "--yes"]))
    check_promise(bool(cluster.members[0].get("/v1/attributes").json["items"]), "`undo` deleted the later attribute")


@parametrize_finalization("the module of release 0.4 has no `if_checkpoint`")
def test_delayed_batch_of_an_import_overwrites_no_later_value(cluster, tmp_path, is_finalized):
    if is_finalized:
        switch_module(cluster.members[0])
    ctl = Clustermapctl(cluster)
    command = f"import {write_commands(tmp_path, make_attributes('key', 1))}"
    token = create_token(cluster, "delayed", "operator")
    delayed_requests = []

    def delay_valid_batch(request_id, body):
        if request_id is None:
            return 404, {"error": {"code": "not_found", "message": "no result"}}
        if b'"checkpoint"' in body and not is_finalized:
            refusal = cluster.resolve_command(body, request_id, token=token)
            return refusal.status, refusal.json
        delayed_requests.append((body, request_id))

    with serve_responses(cluster, delay_valid_batch) as address:
        ctl.run_command(f"{command} --member {address} --timeout 2", 6, env={"CLUSTERMAP_TOKEN": token})
    ctl.run_command(command)
    overwrite_attributes(ctl, "key", 1)
    cluster.resolve_command(*delayed_requests[0], token=token)
    check_promise(list_values(ctl, "key") == ["later"], "the batch was applied twice")


@mark_known_issue("a member of release 0.4 counts as having written tokens.bin")
def test_revocation_is_acknowledged_only_after_a_mixed_majority_has_recorded_it(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    new_member, *old_members = cluster.members
    replace_program(new_member, "clustermapd")
    create_token(cluster, "leaked", "admin")
    for member in old_members:
        file = member.directory / "tokens.bin"
        wait_until(lambda: file.exists() and b"leaked" in file.read_bytes(), "the recorded token")
        # A directory at this path makes each write of the file fail.
        file.unlink()
        file.mkdir()
    wait_until(
        lambda: all(item["reachable"] and item["offered_module"] for item in new_member.get_status()["members"]),
        "the offered module of every member",
    )
    status = new_member.send_command({"type": "token.revoke", "name": "leaked"}).status
    check_promise(status != 200, "the revocation is acknowledged, and only one tokens.bin of three has it")
    assert status == 504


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
