"""HTTPS requests whose responses a test reads later."""

import contextlib
import http.client
import ssl

from harness.cluster import Member


def open_connection(member: Member) -> http.client.HTTPSConnection:
    context = member.cluster.tls_context
    connection = http.client.HTTPSConnection("127.0.0.1", member.https_port, context=context, timeout=120)
    connection.connect()
    return connection


def start_request(member: Member, target: str, token: str) -> http.client.HTTPSConnection:
    """Sends a GET on a new connection."""
    connection = open_connection(member)
    connection.request("GET", target, headers={"Authorization": f"Bearer {token}"})
    return connection


def list_arrived_statuses(connections: list[http.client.HTTPSConnection]) -> list[int]:
    """Returns the status of each response that has arrived, and consumes the start of that response."""
    statuses = []
    for connection in connections:
        connection.sock.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            statuses.append(int(connection.sock.recv(4096).split()[1]))
    return statuses
