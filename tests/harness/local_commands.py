"""Commands that go to a replica's local socket, without a gateway."""

from harness.replica_connection import ReplicaConnection


def submit_commands(member, commands):
    with ReplicaConnection(member, "ADMIN") as connection:
        connection.send_request(tag=1, submit={"commands": commands})
        return connection.receive_event("submit_reply").answers
