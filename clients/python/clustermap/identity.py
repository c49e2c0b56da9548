"""Identity proofs on the data path; see docs/identity.md. The checks use the map of `subscriber.state`."""

import ctypes
from dataclasses import dataclass

from clustermap import native
from clustermap.subscriber import Subscriber, check_result

__all__ = ["PeerIdentity", "check_identity", "prove_identity", "verify_identity", "verify_proof_signature"]

_MAX_PROOF_SIZE = 512
_NAME_SIZE = 129
_ADDRESS_SIZE = 56
_KEY_TEXT_SIZE = 45


class _NativePeer(ctypes.Structure):
    _fields_ = [
        ("daemon_id", ctypes.c_uint32),
        ("client_name", ctypes.c_char * _NAME_SIZE),
        ("instance_id", ctypes.c_char * _NAME_SIZE),
        ("public_key", ctypes.c_char * _KEY_TEXT_SIZE),
        ("address", ctypes.c_char * _ADDRESS_SIZE),
    ]


@dataclass(frozen=True)
class PeerIdentity:
    """A process that has proved that it holds `public_key` (base64). It has either `daemon_id` or `client_name`."""

    daemon_id: int | None
    client_name: str | None
    instance_id: str
    public_key: str
    address: str


def prove_identity(
    subscriber: Subscriber, channel_binding: bytes, *, daemon_id: int | None = None, client_name: str | None = None
) -> bytes:
    """Returns a proof of the subscriber's identity that only that daemon or client accepts, on that channel."""
    if (daemon_id is None) == (client_name is None):
        raise ValueError("exactly one of daemon_id and client_name is required")
    proof, size = ctypes.create_string_buffer(_MAX_PROOF_SIZE), ctypes.c_size_t()
    verifier = None if client_name is None else client_name.encode(), ctypes.c_uint32(daemon_id or 0)
    binding = channel_binding, ctypes.c_size_t(len(channel_binding))
    function = native.load_library().clustermap_prove_identity
    check_result(function(subscriber.get_native_client(), *verifier, *binding, proof, ctypes.byref(size)))
    return proof.raw[:size.value]


def verify_identity(subscriber: Subscriber, proof: bytes, channel_binding: bytes, peer_address: str) -> PeerIdentity:
    """`peer_address` is IP or IP:PORT. Raises SubscriptionError `malformed`, `unauthenticated` or `blocklisted`."""
    peer = verify_proof_signature(subscriber, proof, channel_binding, peer_address)
    check_identity(subscriber, peer)
    return peer


def verify_proof_signature(
    subscriber: Subscriber, proof: bytes, channel_binding: bytes, peer_address: str
) -> PeerIdentity:
    """As verify_identity(), without the map. Anyone can make such a proof, so it grants nothing by itself."""
    peer = _NativePeer()
    inputs = proof, ctypes.c_size_t(len(proof)), channel_binding, ctypes.c_size_t(len(channel_binding))
    function = native.load_library().clustermap_verify_proof_signature
    check_result(function(subscriber.get_native_client(), *inputs, peer_address.encode(), ctypes.byref(peer)))
    daemon_id = None if peer.daemon_id == native.NO_DAEMON else peer.daemon_id
    texts = (text.decode() for text in (peer.instance_id, peer.public_key, peer.address))
    return PeerIdentity(daemon_id, peer.client_name.decode() or None, *texts)


def check_identity(subscriber: Subscriber, peer: PeerIdentity) -> None:
    """Call it for each request. Raises SubscriptionError `unauthenticated` or `blocklisted`."""
    texts = (text.encode() for text in (peer.client_name or "", peer.instance_id, peer.public_key, peer.address))
    native_peer = _NativePeer(native.NO_DAEMON if peer.daemon_id is None else peer.daemon_id, *texts)
    arguments = map(ctypes.byref, (subscriber.get_native_map(), native_peer))
    check_result(native.load_library().clustermap_check_identity(*arguments))
