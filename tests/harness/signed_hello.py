"""Connections whose hello a test composes itself, such as those of agents and relays."""

import base64
import ctypes
import os
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.relay_connection import RelayConnection, get_public_key


def hash_name(name: str) -> int:
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_uint64
    return int(function(name.encode(), ctypes.c_size_t(len(name))))


def add_agent(cluster: Cluster, host: str, **fields: Any) -> bytes:
    """Returns the agent's private key."""
    private_key = os.urandom(32)
    public_key = base64.b64encode(get_public_key(private_key)).decode()
    cluster.apply_command({"type": "agent.add", "host": host, "public_key": public_key} | fields)
    return private_key


class SignedConnection(RelayConnection):
    def __init__(
        self, cluster: Cluster, port: int, source_host: str | None = None, identity_file: Path | None = None
    ) -> None:
        super().__init__(("127.0.0.1", port), cluster.ca_file, cluster.cluster_id, 60, source_host, identity_file)


def send_relay_hello(cluster: Cluster, port: int, name: str, identity_file: Path, **fields: Any) -> SignedConnection:
    """Connects to the relay at `port` as the relay `name`."""
    connection = SignedConnection(cluster, port, None, identity_file)
    connection.send_request(signed_hello=connection.sign_hello(bytes(32), relay_name=name, **fields))
    return connection
