"""One TLS connection to a relay, written from docs/subscriber-protocol.md and independent of the library."""

import socket
import ssl
import struct
import time
from dataclasses import dataclass
from importlib import resources
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from google.protobuf import descriptor_pb2, message, message_factory  # type: ignore[import]

from clustermap import subscriber
from clustermap.subscriber import SubscriptionError

MAX_FRAME_BYTES = 64 << 20
_FRAME_HEADER = struct.Struct("<I")
_SCHEMA = descriptor_pb2.FileDescriptorSet.FromString((resources.files(__package__) / "subscriber.binpb").read_bytes())
_MESSAGE_TYPES = message_factory.GetMessages(_SCHEMA.file)


@dataclass(frozen=True)
class Credentials(subscriber.Credentials):
    def make_hello(self, cluster_id: str, challenge: bytes) -> dict[str, Any]:
        """Returns the fields of a SubscriberHello that authenticate this identity."""
        key = Ed25519PrivateKey.from_private_bytes(self.private_key)
        return {
            "protocol_version": 1,
            "cluster_id": cluster_id,
            "client_name": self.client_name,
            "daemon_id": self.daemon_id,
            "instance_id": self.instance_id,
            "public_key": self.get_public_key(),
            "signature": key.sign(b"clustermap subscriber v1" + cluster_id.encode() + challenge),
        }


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
    """Connects to `address` (host, port) and receives the greeting."""

    def __init__(
        self, address: tuple[str, int], context: ssl.SSLContext, timeout_s: float, source_host: str | None = None
    ) -> None:
        with socket.create_connection(address, timeout_s, (source_host, 0) if source_host else None) as plain_socket:
            plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            super().__init__(context.wrap_socket(plain_socket, server_hostname=address[0]))
        try:
            self.greeting = self.receive_event(timeout_s).greeting
        except BaseException:
            self.close()
            raise

    def send_request(self, **fields: Any) -> None:
        """Sends the SubscriberRequest with `fields`."""
        self.send_frame(_MESSAGE_TYPES["clustermap.pb.SubscriberRequest"](**fields).SerializeToString())

    def receive_event(self, timeout_s: float = 60) -> Any:
        return parse_message("RelayEvent", self.receive_frame(timeout_s))
