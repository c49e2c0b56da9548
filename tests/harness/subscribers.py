"""Subscriber identities and connections to relays."""

import base64
import os
from typing import Any

from clustermap.relay_connection import Credentials, RelayConnection
from harness.cluster import Cluster


def encode_public_key(credentials: Credentials) -> str:
    return base64.b64encode(credentials.get_public_key()).decode()


def grant_client(cluster: Cluster, name: str, pools: dict[str, str] | None = None) -> Credentials:
    credentials = Credentials(os.urandom(32), client_name=name)
    keys = [encode_public_key(credentials)]
    cluster.apply_command({"type": "client.grant", "name": name, "public_keys": keys, "pools": pools or {}})
    return credentials


def create_daemon(cluster: Cluster, daemon_id: int, **fields: Any) -> Credentials:
    """By default each daemon has a host of its own."""
    credentials = Credentials(os.urandom(32), daemon_id=daemon_id)
    defaults = {"host": f"host{daemon_id}", "rack": "rack0", "weight": 1, "public_key": encode_public_key(credentials)}
    cluster.apply_command({"type": "daemon.create", "id": daemon_id} | defaults | fields)
    return credentials


def send_hello(
    cluster: Cluster, port: int, credentials: Credentials, source_host: str | None = None, **hello_fields: Any
) -> RelayConnection:
    """Connects to the relay at `port`. `hello_fields` replace those of the hello."""
    connection = RelayConnection(("127.0.0.1", port), cluster.tls_context, 60, source_host)
    hello = credentials.make_hello(cluster.cluster_id, connection.greeting.challenge)
    connection.send_request(hello=hello | hello_fields)
    return connection


def expect_event(connection: RelayConnection, kind: str) -> Any:
    """Returns the body of the next event, which must be a `kind`. Skips heartbeats unless one is expected."""
    event = connection.receive_event()
    while kind != "heartbeat" and event.HasField("heartbeat"):
        event = connection.receive_event()
    assert event.WhichOneof("body") == kind, event
    return getattr(event, kind)
