"""While a majority cannot write tokens.bin, only an unrecorded revocation lacks an answer."""

import pytest

from harness import wait_until
from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token
from integration.restore.test_restore_restrictions import block_token_file

ATTRIBUTE = {"type": "attribute.set", "scope": "cluster", "key": "key", "value": "value"}


@pytest.fixture
def cluster(create_cluster):
    """Has an acknowledged revocation with the request id `recorded`."""
    cluster = create_cluster(member_count=3)
    create_token(cluster, "leaked", "admin")
    create_token(cluster, "other", "reader")
    cluster.apply_command({"type": "token.revoke", "name": "other"}, request_id="recorded")
    cluster.wait_for_convergence()
    for member in cluster.members[1:]:
        block_token_file(member)
    return cluster


def cancel_command(member, request_id):
    return member.send_request("POST", f"/v1/commands/{request_id}/cancel")


def restart_blocked_members(cluster):
    cluster.kill_nodes(cluster.members[1:])
    cluster.start()
    return cluster.apply_command(ATTRIBUTE, request_id="attribute")


def test_cancellation_waits_only_if_a_revocation_is_unrecorded(cluster):
    for member in cluster.members:
        result = cluster.apply_command(ATTRIBUTE | {"value": str(member.id)}, request_id=f"attribute-{member.id}")
        assert cancel_command(member, f"attribute-{member.id}").json == result
    member = cluster.members[0]
    assert member.send_command({"type": "token.revoke", "name": "leaked"}, request_id="unrecorded").status == 504
    assert cancel_command(member, "unrecorded").status == 504


def test_retry_of_an_acknowledged_revocation_needs_no_new_recording(cluster):
    restart_blocked_members(cluster)
    revocation = {"type": "token.revoke", "name": "other"}
    assert cluster.members[0].send_command(revocation, request_id="recorded").status == 200


def test_restarted_member_answers_the_cancellation_of_an_ordinary_command(cluster):
    cluster.apply_command(ATTRIBUTE | {"value": "earlier"})
    cluster.wait_for_convergence()
    result = restart_blocked_members(cluster)
    assert cancel_command(cluster.members[1], "attribute").json == result


def test_unrecorded_revocation_does_not_delay_the_cancellation_of_an_ordinary_command(cluster):
    member = cluster.members[0]
    assert member.send_command({"type": "token.revoke", "name": "leaked"}, request_id="unrecorded").status == 504
    result = cluster.apply_command(ATTRIBUTE, request_id="attribute")
    for member in cluster.members:
        assert cancel_command(member, "attribute").json == result


def apply_and_trim_command(create_cluster, command):
    """Returns a member whose audit trail lacks `command`, with the request id `trimmed`, and blocked peers."""
    cluster = create_cluster(member_count=3, settings={"replica": {"retained_results": 20}})
    create_token(cluster, "leaked", "admin")
    cluster.wait_for_convergence()
    member = cluster.members[0]
    for peer in cluster.members[1:]:
        block_token_file(peer)
    create_token(cluster, "unrecorded", "reader")
    member.send_command(command, request_id="trimmed")
    log_index = member.get("/v1/commands/trimmed?consistency=linearizable").json["log_index"]

    def is_trimmed():
        cluster.apply_command(ATTRIBUTE)
        return member.get("/v1/commands?limit=1").json["items"][0]["log_index"] > log_index

    wait_until(is_trimmed, f"the trimming of log index {log_index}")
    return member


def test_cancellation_of_a_trimmed_revocation_waits_for_the_recording(create_cluster):
    member = apply_and_trim_command(create_cluster, {"type": "token.revoke", "name": "leaked"})
    assert cancel_command(member, "trimmed").status == 504


@mark_known_issue("without its body, the command may be the unrecorded change of a credential")
def test_cancellation_of_a_trimmed_ordinary_command_gets_its_result(create_cluster):
    response = cancel_command(apply_and_trim_command(create_cluster, ATTRIBUTE), "trimmed")
    check_promise(response.status != 504, "the outcome of an applied command is unknown")
    assert response.json["status"] == "applied"
