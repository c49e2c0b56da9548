"""A cluster operation does not follow its token's revocation, although the module of release 0.4 is active."""

import hashlib

from harness.replica_connection import ReplicaConnection, make_local_command, make_repair_command
from harness.tokens import create_token
from harness.upgrades import replace_program
from integration.upgrades.test_guard_upgrade import OLD_PROGRAM
from integration.upgrades.test_previous_release_known_issues import require_release_0_4  # noqa: F401


def test_cluster_operation_waits_for_an_unresolved_revocation_while_a_member_is_down(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    for member in cluster.members[:2]:
        replace_program(member, "clustermapd")
    cluster.members[2].terminate()
    leader = cluster.wait_for_leader()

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
        assert submit_behind_revocation(connection, b"leaked", leaked_operation) == [b"", b"unauthorized"]
        assert submit_behind_revocation(connection, b"other", valid_operation) == [b"", b""]
