"""A request in progress neither reads nor changes anything after its token is withdrawn or its quorum is lost."""

import contextlib
import hashlib
import json

import pytest

from harness import wait_until
from harness.open_requests import start_request
from harness.replica_connection import ReplicaConnection, make_local_command, make_repair_command
from harness.tokens import create_token, hash_token
from harness.upgrades import recover_admin_token


@pytest.fixture(scope="module")
def member(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield cluster.members[0]


def start_long_poll(member, token, parameters):
    """Returns once the gateway has admitted the request: a later one on the same member passes a later barrier."""
    connection = start_request(member, f"/v1/epochs?since={member.get_status()['epoch'] + 1}&{parameters}", token)
    assert member.get("/v1/flags", token=token).status == 200
    return contextlib.closing(connection)


@pytest.mark.parametrize("withdrawal", ["revoke", "rotate", "expire"])
def test_long_poll_ends_with_its_token(member, withdrawal):
    cluster, token = member.cluster, create_token(member.cluster, withdrawal, "reader")
    command = {"type": "token.rotate", "name": withdrawal, "token_sha256": hash_token(token + "2")}
    if withdrawal == "revoke":
        command = {"type": "token.revoke", "name": withdrawal}
    with start_long_poll(member, token, "wait_ms=60000&kind=attribute") as poll:
        cluster.apply_command(command | ({"overlap_seconds": 1} if withdrawal == "expire" else {}))
        wait_until(lambda: member.get("/v1/flags", token=token).status == 401, "the withdrawal of the token")
        cluster.apply_command({"type": "attribute.set", "scope": "cluster", "key": withdrawal, "value": "later"})
        response = poll.getresponse()
        assert (response.status, json.load(response)["error"]["code"]) == (401, "unauthorized")


def test_token_receives_result_of_its_own_revocation(member):
    token = create_token(member.cluster, "self", "admin")
    assert member.send_command({"type": "token.revoke", "name": "self"}, token=token).status == 200


def test_linearizable_long_poll_fails_after_loss_of_quorum(create_cluster):
    cluster = create_cluster(member_count=3)
    leader = cluster.wait_for_leader()
    with start_long_poll(leader, cluster.admin_token, "wait_ms=8000&consistency=linearizable") as poll:
        cluster.kill_nodes(member for member in cluster.members if member is not leader)
        response = poll.getresponse()
        assert (response.status, json.load(response)["error"]["code"]) == (503, "no_quorum")


def test_cluster_operations_check_token_in_log_order(member):
    token = create_token(member.cluster, "leaked", "admin")
    caller = {"principal": b"leaked", "credential": hashlib.sha256(token.encode()).digest()}
    revocation = make_local_command(b'{"type": "token.revoke", "name": "leaked"}')

    def make_operations():
        repair = make_repair_command([{"key": b"s/test", "value": b"1"}])
        return [repair | caller, make_local_command(b"", kind="TRANSFER_LEADER") | caller]

    with ReplicaConnection(member, "ADMIN") as connection:
        # One entry, so that the revocation has no result yet when the leader admits the operations.
        commands = [*make_operations(), revocation, *make_operations()]
        connection.send_request(tag=1, submit={"commands": commands, "single_epoch": True})
        answers = connection.receive_event("submit_reply").answers
        assert [answer.result.error.code for answer in answers] == [b""] * 3 + [b"forbidden"] * 2
        assert all(answer.HasField("result") for answer in answers)

        commands = [*make_operations(), make_local_command(b"", kind="CANCEL") | caller]
        connection.send_request(tag=2, submit={"commands": commands})
        answers = connection.receive_event("submit_reply").answers
        assert [answer.refused.code for answer in answers] == [b"unauthorized"] * 3


def test_token_recover_works_with_full_budget(create_cluster):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    assert member.send_request("POST", "/v1/budget", {"max_records": 1000}).status == 200
    # Fences also fill their own reserve.
    fences = ({"type": "blocklist.add", "client": "vm-1", "instance_id": f"a{index}"} for index in range(2000))
    errors = (member.send_command(fence).json.get("error") for fence in fences)
    assert next(filter(None, errors))["code"] == "limit_exceeded"
    recover_admin_token(member)
    assert member.send_request("POST", "/v1/budget", {"max_records": 2000}).status == 200
