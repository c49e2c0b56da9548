"""A role's connection to a real replica, and helpers for tests of the replica."""

import os
import socket
import ssl

from harness.relay_connection import FrameStream
from harness.scripted_replica import get_message_type
from harness.waiting import wait_until


class ReplicaConnection:
    """Uses the local socket of `member`, or its peer port with the certificate in `identity_file`."""

    def __init__(self, member, role, identity_file=None, **hello_fields):
        if identity_file is None:
            connected_socket = socket.socket(socket.AF_UNIX)
            connected_socket.connect(str(member.directory / "run/replica.sock"))
        else:
            context = ssl.create_default_context(cafile=member.cluster.ca_file)
            context.load_cert_chain(identity_file)
            tcp_socket = socket.create_connection(("127.0.0.1", member.port))
            connected_socket = context.wrap_socket(tcp_socket, server_hostname="127.0.0.1")
        self.stream = FrameStream(connected_socket)
        hello = {"protocol_version": 1, "cluster_id": member.cluster.cluster_id, "role": f"ROLE_{role}", "features": 63}
        hello |= hello_fields
        self.stream.send_frame(get_message_type("Hello")(**hello).SerializeToString())

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.stream.close()

    def send_request(self, **fields):
        self.stream.send_frame(get_message_type("ReplicaRequest")(**fields).SerializeToString())

    def receive_event(self, kind):
        """Skips events until one is a `kind`, and returns its body. Any other error event fails the test."""
        while True:
            event = get_message_type("ReplicaEvent").FromString(self.stream.receive_frame(60))
            if event.HasField(kind):
                return getattr(event, kind)
            assert not event.HasField("error"), event


def make_local_command(body, **fields):
    return {"principal": b"@local", "request_id": os.urandom(8).hex().encode(), "body": body} | fields


def make_repair_command(writes):
    return make_local_command(get_message_type("WriteSet")(writes=writes).SerializeToString(), kind="REPAIR")


def repair_records(member, writes):
    with ReplicaConnection(member, "ADMIN") as connection:
        connection.send_request(tag=1, submit={"commands": [make_repair_command(writes)]})
        [answer] = connection.receive_event("submit_reply").answers
    assert answer.HasField("result") and not answer.result.HasField("error"), answer


def make_daemon_command(daemon_id):
    return {"type": "daemon.create", "id": daemon_id, "host": f"host{daemon_id}", "rack": "rack0", "weight": 1}


def create_daemons(cluster, daemon_ids):
    """Uses the request id `create-ID` for each daemon, and returns the last answer."""
    return [cluster.apply_command(make_daemon_command(id), request_id=f"create-{id}") for id in daemon_ids][-1]


def list_daemon_ids(member):
    return [daemon["id"] for daemon in member.get("/v1/daemons?limit=1000").json["items"]]


def read_replica_status(member):
    with ReplicaConnection(member, "ADMIN") as connection:
        return connection.receive_event("status")


def list_warning_codes(member):
    return [warning.code for warning in read_replica_status(member).warnings]


def wait_for_warning(member, code):
    wait_until(lambda: code in list_warning_codes(member), f"the warning {code} on member {member.id}")
