"""A member whose standard error is a full pipe."""

import contextlib
import os
import signal

import pytest

from harness import wait_until
from harness.subscribers import Credentials, SignedConnection


def test_roles_restart_and_serve_while_the_log_is_blocked(create_cluster):
    cluster = create_cluster(member_count=1, start=False)
    member = cluster.members[0]
    os.mkfifo(member.log_file)
    descriptor = os.open(member.log_file, os.O_RDWR | os.O_NONBLOCK)
    received = bytearray()

    def has_logged_exits():
        with contextlib.suppress(BlockingIOError):
            received.extend(os.read(descriptor, 1 << 20))
        return received.count(b"role_exited") == len(roles)

    roles = ["controller", "gateway", "relay", "canary", "replica"]
    try:
        member.start()
        cluster.wait_for_leader()
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(descriptor, b"\n")
        for role in roles:
            (process_id,) = member.find_process_ids(role)
            os.kill(process_id, signal.SIGKILL)
            wait_until(lambda: member.find_process_ids(role) not in ([], [process_id]), f"a new {role} process")
            cluster.apply_command({"type": "pool.create", "name": role, "pg_count": 8, "size": 3})
        wait_until(has_logged_exits, "the queued messages")
    finally:
        member.kill()
        member.log_file.unlink()
        member.log_file.write_bytes(received)
        os.close(descriptor)


def test_invalid_utf8_in_a_hello_does_not_bypass_the_log_queue(create_cluster, monkeypatch):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    connection = wait_until(lambda: SignedConnection(cluster, member.subscriber_port), "the relay")
    send_frame = connection.send_frame
    monkeypatch.setattr(connection, "send_frame", lambda payload: send_frame(payload.replace(b"cafe", b"caf\xe9")))
    connection.send_hello(Credentials(os.urandom(32), client_name="cafe"))
    with pytest.raises(ConnectionError):
        while True:
            connection.receive_event()
    assert [line for line in member.log_file.read_text().splitlines() if not line.startswith("{")] == []
