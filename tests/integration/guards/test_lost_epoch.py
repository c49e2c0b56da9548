"""`lost_epoch` is the epoch of its `daemon.mark_lost`, also behind large unresolved commands."""

import json
import signal

import pytest

from harness import wait_until
from harness.poison import signal_apply_workers
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.replica_connection import ReplicaConnection, make_daemon_command, make_local_command
from harness.tokens import create_token, hash_token
from harness.upgrades import replace_program, transfer_leadership
from harness.local_commands import submit_commands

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
        traits = {"needs_exact_epoch": body is MARK_LOST}  # As the gateway's dry run declares.
        commands.append(make_local_command(json.dumps(body).encode(), is_priority=True, traits=traits, **caller))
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


@requires_release
@pytest.mark.parametrize("is_leader_upgraded", [False, True])
def test_lost_epoch_in_a_mixed_cluster(create_cluster, is_leader_upgraded):
    leader, member, _ = create_cluster(PREVIOUS_PROGRAM, member_count=3).members
    replace_program(leader if is_leader_upgraded else member, "clustermapd")
    transfer_leadership(leader)
    result = mark_lost_after_batches(member, batch_count=2)
    assert not result.HasField("error"), result
    assert get_lost_epoch(member) == result.epoch


@requires_release
def test_lost_epoch_after_a_failover_to_the_previous_release(create_cluster):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=3)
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
    assert lost_epoch == result["epoch"]
