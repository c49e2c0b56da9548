"""`refused` and `rejected` are never the answer for a command that is, or may yet be, applied."""

import contextlib
import json

import pytest

from harness import wait_until
from harness.open_requests import open_connection
from harness.replica_connection import make_daemon_command, make_local_command
from harness.local_commands import submit_commands

UPLOAD_COUNT = 72
OVERRIDE_COUNT = 400
MAX_DENIED_KEY_COUNT = 1024


def test_cancellation_binds_request_id_after_stale_evidence(cluster):
    leader = cluster.wait_for_leader()
    # The deadline of this evidence has passed. One Submit makes the cancellations wait for the command.
    command = make_local_command(b'{"type": "feature.require", "feature": "acting_sets"}', evidence=b"f0\nd1\n")
    cancellation = command | {"kind": "CANCEL", "body": b"", "evidence": b""}
    answers = submit_commands(leader, [command, cancellation, cancellation])
    assert [answer.result.error.code for answer in answers] == [b"stale_evidence", b"cancelled", b"cancelled"]

    [answer] = submit_commands(leader, [command | {"evidence": b""}])
    assert answer.result == answers[1].result


def test_stale_evidence_is_no_reuse_of_a_request_id(cluster):
    leader = cluster.wait_for_leader()
    command = make_local_command(b'{"type": "feature.require", "feature": "acting_sets"}', evidence=b"f0\nd1\n")
    other_command = command | {"body": json.dumps(make_daemon_command(0)).encode(), "evidence": b""}
    first, second = submit_commands(leader, [command, other_command])
    assert first.result.error.code == b"stale_evidence"
    assert second.refused.retryable

    [answer] = submit_commands(leader, [other_command])
    assert answer.HasField("result") and not answer.result.HasField("error")


def test_retry_of_a_redundant_finalization_gets_its_result(create_cluster):
    member = create_cluster(member_count=1).members[0]
    first, second = (member.send_request("POST", "/v1/upgrade/finalize", {}, request_id="id") for _ in range(2))
    assert first.status == 200
    assert second.json == first.json
    transfer = member.send_request("POST", "/v1/leader/transfer", {"member_id": 1}, request_id="id")
    assert transfer.json["error"]["code"] == "request_id_reused"


@contextlib.contextmanager
def start_upload(member, body_size):
    """Sends all but the last byte of a request."""
    with contextlib.closing(open_connection(member)) as connection:
        connection.putrequest("POST", "/v1/commands")
        connection.putheader("Authorization", f"Bearer {member.cluster.admin_token}")
        connection.putheader("Content-Length", str(body_size))
        connection.endheaders()
        with contextlib.suppress(OSError):  # The gateway refuses the uploads above its limit.
            connection.send(b" " * (body_size - 1))
        yield


@pytest.mark.parametrize("target", ["/v1/commands", "/v1/commands/resize/cancel"])
def test_large_result_is_answered_while_uploads_fill_buffer_budget(create_cluster, target):
    cluster = create_cluster(member_count=1, settings={"gateway": {"request_timeout_ms": 120_000}})
    leader = cluster.wait_for_leader()
    commands = [make_daemon_command(id) | {"rack": f"rack{id}"} for id in range(6)]
    commands += [{"type": "daemon.mark_in", "id": id} for id in range(6)]
    commands += [{"type": "pool.create", "name": "volumes", "pg_count": 1024, "size": 3}]
    commands += [
        {"type": "override.set", "pool": "volumes", "pg": pg, "daemons": [0, 1, 2]} for pg in range(OVERRIDE_COUNT)
    ]
    cluster.apply_command({"type": "batch", "commands": commands})
    resize = {"type": "pool.update", "name": "volumes", "size": 4}
    is_cancellation = target.endswith("cancel")
    if is_cancellation:
        cluster.apply_command(resize, request_id="resize")

    with contextlib.ExitStack() as uploads:
        for _ in range(UPLOAD_COUNT):
            uploads.enter_context(start_upload(leader, 1 << 20))
        padded_body = json.dumps({"type": "unknown"}).encode().ljust(32 << 10)
        wait_until(lambda: leader.send_command(padded_body).status == 429, "the limit of the principal's buffers")
        response = leader.send_request("POST", target, None if is_cancellation else resize)
    assert (response.status, response.json["status"]) == (200, "applied")
    assert len(response.body) > 16 << 10


def test_retry_of_applied_cluster_operation_passes_limit_that_was_reached_later(create_cluster):
    member = create_cluster(member_count=1).members[0]

    def deny_key(index, request_id=None):
        return member.send_request("POST", "/v1/revocations", {"key_sha256": f"{index:064x}"}, request_id=request_id)

    first_response = deny_key(0, "first")
    assert member.send_request("DELETE", f"/v1/revocations/{0:064x}").status == 200
    for index in range(1, MAX_DENIED_KEY_COUNT + 1):
        assert deny_key(index).status == 200
    assert deny_key(0, "second").json["error"]["code"] == "limit_exceeded"
    assert deny_key(0, "first").json == first_response.json
