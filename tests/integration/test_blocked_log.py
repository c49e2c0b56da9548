"""A member whose standard error is a full pipe."""

import contextlib
import os
import signal

from harness import wait_until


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
