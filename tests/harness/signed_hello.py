"""Connections in version 2 of the subscriber protocol, frame by frame."""

import base64
import hashlib
import os
import ssl
import tempfile
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness.relay_connection import RelayConnection
from harness.cluster import Cluster
from harness.scripted_replica import get_message_type


def get_public_key(private_key: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(private_key).public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


def add_agent(cluster: Cluster, host: str) -> bytes:
    """Returns the agent's private key."""
    private_key = os.urandom(32)
    public_key = base64.b64encode(get_public_key(private_key)).decode()
    cluster.apply_command({"type": "agent.add", "host": host, "public_key": public_key})
    return private_key


def expand_label(secret: bytes, label: bytes) -> bytes:
    """HKDF-Expand-Label of RFC 8446 with the hash of an empty context."""
    label = b"tls13 " + label
    info = bytes([0, 32, len(label)]) + label + b"\x20" + hashlib.sha256().digest()
    return HKDFExpand(SHA256(), 32, info).derive(secret)


class SignedConnection(RelayConnection):
    """The ssl module has no exporter, so `channel_binding` is derived from this connection's key log."""

    def __init__(
        self, cluster: Cluster, port: int, source_host: str | None = None, identity_file: Path | None = None
    ) -> None:
        self.cluster = cluster
        context = ssl.create_default_context(cafile=cluster.ca_file)
        if identity_file:
            context.load_cert_chain(identity_file)
        with tempfile.NamedTemporaryFile("r") as key_log:
            context.keylog_filename = key_log.name
            super().__init__(("127.0.0.1", port), context, 60, source_host)
            secret = next(line.split()[2] for line in key_log if line.startswith("EXPORTER_SECRET"))
        derived_secret = expand_label(bytes.fromhex(secret), b"EXPORTER-Channel-Binding")
        self.channel_binding = expand_label(derived_secret, b"exporter")

    def sign_hello(self, private_key: bytes, **fields: Any) -> dict[str, bytes]:
        defaults = {"protocol_version": 2, "cluster_id": self.cluster.cluster_id, "instance_id": "boot1"}
        hello = get_message_type("SubscriberHello")(public_key=get_public_key(private_key), **defaults | fields)
        message = b"clustermap subscriber v2" + self.channel_binding + hello.SerializeToString()
        signature = Ed25519PrivateKey.from_private_bytes(private_key).sign(message)
        return {"hello": hello.SerializeToString(), "signature": signature}

    def wait_for_event(self, kind: str) -> Any:
        """Returns the body of the next event of `kind`. Fails on an earlier disconnect."""
        while not (event := self.receive_event()).HasField(kind):
            assert not event.HasField("disconnect"), event
        return getattr(event, kind)
