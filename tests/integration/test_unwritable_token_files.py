"""While a majority cannot write tokens.bin, only an unrecorded revocation lacks an answer."""

import pytest

from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token
from test_restore_restrictions import block_token_file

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


@mark_known_issue("a restarted member assumes that a credential changed at its installed index")
def test_restarted_member_answers_the_cancellation_of_an_ordinary_command(cluster):
    cluster.apply_command(ATTRIBUTE | {"value": "earlier"})
    cluster.wait_for_convergence()
    result = restart_blocked_members(cluster)
    response = cancel_command(cluster.members[1], "attribute")
    check_promise(response.status != 504, "the outcome of an applied command is unknown")
    assert response.json == result
