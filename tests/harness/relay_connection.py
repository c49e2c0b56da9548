"""One TLS connection to a relay, written from docs/subscriber-protocol.md and independent of the library."""

import hashlib
import socket
import ssl
import struct
import tempfile
import time
from dataclasses import dataclass
from importlib import resources
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from google.protobuf import descriptor_pb2, message, message_factory  # type: ignore[import]

from clustermap import subscriber
from clustermap.subscriber import SubscriptionError

MAX_FRAME_BYTES = 64 << 20
MAX_FRESH_AGE_S = 3
# A test subscriber computes no placement, so it declares this feature, which the first pool of a new cluster requires.
PLACEMENT_V2_FEATURE = 1 << 4
_FRAME_HEADER = struct.Struct("<I")
_SCHEMA = descriptor_pb2.FileDescriptorSet.FromString((resources.files(__package__) / "subscriber.binpb").read_bytes())
_MESSAGE_TYPES = message_factory.GetMessages(_SCHEMA.file)


@dataclass(frozen=True)
class Credentials(subscriber.Credentials):
    def get_identity(self) -> dict[str, Any]:
        """Returns the fields of a SubscriberHello that name this identity."""
        return {"client_name": self.client_name, "daemon_id": self.daemon_id, "instance_id": self.instance_id}


def get_public_key(private_key: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(private_key).public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


def expand_label(secret: bytes, label: bytes) -> bytes:
    """HKDF-Expand-Label of RFC 8446 with the hash of an empty context."""
    label = b"tls13 " + label
    info = bytes([0, 32, len(label)]) + label + b"\x20" + hashlib.sha256().digest()
    return HKDFExpand(SHA256(), 32, info).derive(secret)


def is_stale(confirmation: Any) -> bool:
    """Whether the epoch of `confirmation` was stale at the time of the request."""
    return not confirmation.HasField("age_us") or confirmation.age_us >= MAX_FRESH_AGE_S * 10**6


def parse_message(type_name: str, payload: bytes) -> Any:
    try:
        return _MESSAGE_TYPES[f"clustermap.pb.{type_name}"].FromString(payload)
    except message.DecodeError as error:
        raise SubscriptionError("invalid_data", f"the relay sent a malformed {type_name}") from error


class FrameStream:
    """Length-prefixed frames on a connected socket. The methods raise OSError if the connection fails."""

    def __init__(self, connected_socket: socket.socket) -> None:
        self.socket = connected_socket
        self._input = bytearray()

    def close(self) -> None:
        self.socket.close()

    def send_frame(self, payload: bytes) -> None:
        self.socket.sendall(_FRAME_HEADER.pack(len(payload)) + payload)

    def receive_frame(self, timeout_s: float) -> bytes:
        """The stream remains usable after a TimeoutError."""
        deadline = time.monotonic() + timeout_s
        self._fill_input(_FRAME_HEADER.size, deadline)
        (size,) = _FRAME_HEADER.unpack_from(self._input)
        if size > MAX_FRAME_BYTES:
            raise SubscriptionError("invalid_data", f"a frame has {size} bytes; the limit is {MAX_FRAME_BYTES}")
        end_offset = _FRAME_HEADER.size + size
        self._fill_input(end_offset, deadline)
        payload = bytes(self._input[_FRAME_HEADER.size:end_offset])
        del self._input[:end_offset]
        return payload

    def _fill_input(self, byte_count: int, deadline: float) -> None:
        while len(self._input) < byte_count:
            self.socket.settimeout(max(deadline - time.monotonic(), 0.001))
            if not (data := self.socket.recv(1 << 16)):
                raise ConnectionError("the peer closed the connection")
            self._input += data


class RelayConnection(FrameStream):
    """Connects to `address` (host, port) and receives the greeting. `identity_file` holds a relay's certificate.

    The ssl module has no exporter, so the channel binding is derived from this connection's key log.
    """

    def __init__(
        self,
        address: tuple[str, int],
        ca_file: Path,
        cluster_id: str,
        timeout_s: float = 60,
        source_host: str | None = None,
        identity_file: Path | None = None,
    ) -> None:
        self._implied_features = PLACEMENT_V2_FEATURE
        self._cluster_id = cluster_id
        context = ssl.create_default_context(cafile=ca_file)
        if identity_file:
            context.load_cert_chain(identity_file)
        with (
            tempfile.NamedTemporaryFile("r") as key_log,
            socket.create_connection(address, timeout_s, (source_host, 0) if source_host else None) as plain_socket,
        ):
            context.keylog_filename = key_log.name
            plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            super().__init__(context.wrap_socket(plain_socket, server_hostname=address[0]))
            secret = next(line.split()[2] for line in key_log if line.startswith("EXPORTER_SECRET"))
        derived_secret = expand_label(bytes.fromhex(secret), b"EXPORTER-Channel-Binding")
        self._channel_binding = expand_label(derived_secret, b"exporter")
        try:
            self.greeting = self.receive_event(timeout_s).greeting
        except BaseException:
            self.close()
            raise

    def sign_hello(self, private_key: bytes, has_placement_v2: bool = True, **fields: Any) -> dict[str, bytes]:
        """Returns the fields of a SignedHello. `fields` are those of the SubscriberHello."""
        defaults = {"protocol_version": 2, "cluster_id": self._cluster_id, "instance_id": "boot1"}
        defaults |= {"public_key": get_public_key(private_key)}
        self._implied_features = PLACEMENT_V2_FEATURE if has_placement_v2 else 0
        fields["features"] = fields.get("features", 0) | self._implied_features
        hello = _MESSAGE_TYPES["clustermap.pb.SubscriberHello"](**defaults | fields).SerializeToString()
        key = Ed25519PrivateKey.from_private_bytes(private_key)
        return {"hello": hello, "signature": key.sign(b"clustermap subscriber v2" + self._channel_binding + hello)}

    def send_hello(self, credentials: Credentials, **fields: Any) -> None:
        self.send_request(signed_hello=self.sign_hello(credentials.private_key, **credentials.get_identity() | fields))

    def send_request(self, **fields: Any) -> None:
        """Sends the SubscriberRequest with `fields`."""
        request = _MESSAGE_TYPES["clustermap.pb.SubscriberRequest"](**fields)
        for notice in (request.notice, *(forwarded.notice for forwarded in request.report.notices)):
            if notice.HasField("boot"):
                notice.boot.features |= self._implied_features
        for session in request.report.attached:
            session.features |= self._implied_features
        self.send_frame(request.SerializeToString())

    def receive_event(self, timeout_s: float = 60) -> Any:
        return parse_message("RelayEvent", self.receive_frame(timeout_s))

    def wait_for_event(self, kind: str) -> Any:
        """Returns the body of the next event of `kind`. Fails on an earlier disconnect."""
        while not (event := self.receive_event()).HasField(kind):
            assert not event.HasField("disconnect"), event
        return getattr(event, kind)

    def request_confirmation(self) -> Any:
        """Discards the events that precede the answer."""
        self.send_request(confirmation_request={"nonce": 1})
        return self.wait_for_event("confirmation")
