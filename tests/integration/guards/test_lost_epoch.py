"""`lost_epoch` is the epoch of its `daemon.mark_lost`, also behind large unresolved commands."""

import json
import os
import signal
import subprocess

import pytest

from harness import wait_until
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.poison import signal_apply_workers
from harness.replica_connection import ReplicaConnection, make_daemon_command, make_local_command
from harness.tokens import create_token, hash_token
from harness.upgrades import replace_program, transfer_leadership
from integration.rest_api.test_final_outcomes import submit_commands
from integration.upgrades.test_guard_upgrade import OLD_PROGRAM
from integration.monitoring.test_silent_roles import cut_link

MARK_LOST = {"type": "daemon.mark_lost", "id": 0, "force": True}


def make_large_batch(daemon_id):
    """Writes almost 1 MiB."""
    command = {"type": "attribute.set", "scope": f"daemon:{daemon_id}", "value": "v" * 3900}
    return {"type": "batch", "commands": [command | {"key": f"k{index}"} for index in range(250)]}


def make_batches_and_mark_lost(member, batch_count):
    """With priority and a principal each, all commands enter the log before the first result."""
    member.cluster.apply_command({"type": "batch", "commands": list(map(make_daemon_command, range(batch_count)))})
    commands = []
    for index, body in enumerate([*map(make_large_batch, range(batch_count)), MARK_LOST]):
        name = f"writer{index}"
        token = create_token(member.cluster, name, "admin")
        caller = {"principal": name.encode(), "credential": bytes.fromhex(hash_token(token))}
        commands.append(make_local_command(json.dumps(body).encode(), is_priority=True, **caller))
    return commands


def mark_lost_after_batches(member, batch_count):
    """Returns its result."""
    *batch_answers, answer = submit_commands(member, make_batches_and_mark_lost(member, batch_count))
    for batch_answer in batch_answers:
        assert batch_answer.HasField("result") and not batch_answer.result.HasField("error"), batch_answer
    return answer.result


def get_lost_epoch(member):
    return member.get("/v1/daemons/0?consistency=linearizable").json["item"].get("lost_epoch")


def test_full_epoch_stores_no_earlier_lost_epoch(create_cluster):
    [member] = create_cluster(member_count=1).members
    result = mark_lost_after_batches(member, batch_count=19)
    assert result.error.code == b"epoch_full" and result.error.retryable, (result, get_lost_epoch(member))
    assert member.cluster.apply_command(MARK_LOST)["epoch"] == get_lost_epoch(member)


def create_old_cluster(create_cluster, member_count):
    if "CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ:
        pytest.skip("needs the programs of an earlier release")
    if not subprocess.check_output([OLD_PROGRAM, "--version"], text=True).startswith("clustermapd 0.4."):
        pytest.skip("needs release 0.4")
    return create_cluster(OLD_PROGRAM, member_count=member_count)


def test_upgraded_member_forwards_no_mark_lost_to_a_leader_of_release_0_4(create_cluster):
    old_member, new_member, _ = create_old_cluster(create_cluster, 3).members
    replace_program(new_member, "clustermapd")
    transfer_leadership(old_member)
    wait_until(lambda: all(item["offered_module"] for item in new_member.get_status()["members"]), "every status")
    result = mark_lost_after_batches(new_member, batch_count=2)
    assert not result.HasField("error"), result
    assert get_lost_epoch(new_member) == result.epoch


@mark_known_issue("only a leader of release 0.4 is reachable, and the member that would take over lacks a majority")
def test_mark_lost_on_an_upgraded_member_that_reaches_only_a_leader_of_release_0_4(create_cluster):
    cluster = create_old_cluster(create_cluster, 4)
    leader, new_member, *other_members = cluster.members
    cluster.apply_command(make_daemon_command(0))
    replace_program(new_member, "clustermapd")
    for member in other_members:
        cut_link(member, new_member)
    wait_until(lambda: sum(item["reachable"] for item in new_member.get_status()["members"]) == 2, "the cut links")

    def submit_under_leader():
        leader.send_request("POST", "/v1/leader/transfer", {"member_id": leader.id})
        response = new_member.send_command(MARK_LOST)
        return response.status == 200 or "reaches no majority" in response.json["error"]["message"]

    wait_until(submit_under_leader, "an answer other than no_quorum")
    # A transfer to `new_member` would depose the leader and then fail.
    items = wait_until(lambda: leader.get("/v1/commands?consistency=linearizable").json.get("items"), "the audit trail")
    assert {"type": "leader.transfer", "member_id": new_member.id} not in [json.loads(item["body"]) for item in items]
    is_applied = is_reached_within(lambda: new_member.send_command(MARK_LOST).status == 200, timeout_s=2)
    check_promise(is_applied, "the member refuses daemon.mark_lost")


@mark_known_issue("a leader of release 0.4 seals the epoch that `daemon.mark_lost` stores before its result")
def test_lost_epoch_under_a_leader_of_release_0_4(create_cluster):
    [member] = create_old_cluster(create_cluster, 1).members
    result = mark_lost_after_batches(member, batch_count=2)
    assert not result.HasField("error"), result
    lost_epoch = get_lost_epoch(member)
    check_promise(lost_epoch == result.epoch, f"lost_epoch is {lost_epoch}, and the command's epoch {result.epoch}")


@mark_known_issue("a leader of release 0.4 also seals early for a `daemon.mark_lost` that it inherits")
def test_lost_epoch_after_a_failover_to_release_0_4(create_cluster):
    cluster = create_old_cluster(create_cluster, 3)
    new_member, *old_members = cluster.members
    replace_program(new_member, "clustermapd")
    transfer_leadership(new_member)
    commands = make_batches_and_mark_lost(new_member, batch_count=3)
    cluster.wait_for_convergence()
    # No other member reports a result, so the commands stay unresolved.
    signal_apply_workers(cluster.members, signal.SIGSTOP)
    with ReplicaConnection(new_member, "ADMIN") as connection:
        connection.send_request(tag=1, submit={"commands": commands})
        expected_count = len(commands) * len(old_members)
        wait_until(lambda: cluster.sum_metric("replica_unresolved_commands", old_members) == expected_count, "the log")
        new_member.kill()
    signal_apply_workers(old_members, signal.SIGCONT)
    leader = cluster.wait_for_leader()
    lost_epoch = wait_until(lambda: get_lost_epoch(leader), "the result of daemon.mark_lost")
    [result] = leader.get("/v1/commands?order=desc&limit=1").json["items"]
    assert result["request_id"].encode() == commands[-1]["request_id"]
    check_promise(lost_epoch == result["epoch"], f"lost_epoch is {lost_epoch}, and the command's is {result['epoch']}")
