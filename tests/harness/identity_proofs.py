"""Identity proofs as docs/identity.md specifies them, without the library."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness.relay_connection import get_public_key

PUBLIC_KEY_BYTES = 32
SIGNATURE_BYTES = 64


def _encode_field(field: bytes) -> bytes:
    return bytes([len(field)]) + field


def sign_statement(private_key: bytes, cluster_id: str, channel_binding: bytes, statement: bytes) -> bytes:
    """`statement` is a proof without its signature."""
    message = b"clustermap identity proof v1" + _encode_field(channel_binding) + statement + cluster_id.encode()
    return statement + Ed25519PrivateKey.from_private_bytes(private_key).sign(message)


def make_proof(
    private_key: bytes, cluster_id: str, channel_binding: bytes, verifier: str, prover: str, instance_id: str
) -> bytes:
    """`verifier` and `prover` are "daemon/ID" or "client/NAME"."""
    fields = b"".join(_encode_field(text.encode()) for text in (verifier, prover, instance_id))
    return sign_statement(private_key, cluster_id, channel_binding, b"\x01" + fields + get_public_key(private_key))
