"""Ed25519 key files, which the openssl program generates and parses, and other files that hold secrets."""

import base64
import os
import re
import subprocess

from clustermap.trust import compute_key_sha256, normalize_key_sha256
from clustermapctl.operation import Invocation

# The DER encoding of an Ed25519 SubjectPublicKeyInfo, up to the key (RFC 8410).
_PUBLIC_KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")


def write_private_file(path: str, data: bytes) -> None:
    """Creates `path` with mode 0600. Raises FileExistsError instead of overwriting a file."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def parse_public_key(text: str) -> str:
    """Returns the base64 key for `text`, which is that key or the path of a public or private PEM file."""
    if re.fullmatch(r"[A-Za-z0-9+/]{43}=", text.strip()):
        return text.strip()
    if "-----BEGIN" in text:
        raise ValueError("expected the path of a PEM file, got its contents")
    if not os.path.exists(text):
        raise ValueError(f"{text!r} is neither a base64 Ed25519 public key (44 characters) nor an existing file")
    with open(text, "rb") as file:
        pem = file.read(1 << 16)
    command = ["openssl", "pkey", "-pubout", "-outform", "DER", "-passin", "pass:"]
    if b"BEGIN PUBLIC KEY" in pem:
        command.append("-pubin")
    encoded_key = subprocess.run(command, input=pem, capture_output=True, check=False).stdout
    if not encoded_key.startswith(_PUBLIC_KEY_PREFIX):
        raise ValueError(f"{text} is not an unencrypted Ed25519 key in PEM format")
    return base64.b64encode(encoded_key.removeprefix(_PUBLIC_KEY_PREFIX)).decode()


def parse_instance_key(text: str) -> tuple[str, str]:
    """Parses INSTANCE_ID=KEY_OR_FILE. An empty key unbinds the instance."""
    instance_id, separator, key = text.partition("=")
    if not separator:
        raise ValueError(f"expected INSTANCE_ID=KEY_OR_FILE, got {text!r}")
    return instance_id, key and parse_public_key(key)


def parse_key_sha256(text: str) -> str:
    """Returns the hash for `text`, which is that hash or the path of a PEM file whose first certificate has it."""
    if key_sha256 := normalize_key_sha256(text):
        return key_sha256
    if not os.path.isfile(text):
        raise ValueError(f"{text!r} is neither 64 hexadecimal digits nor an existing file")
    command = ["openssl", "x509", "-in", text, "-outform", "DER"]
    if not (certificate := subprocess.run(command, capture_output=True, check=False).stdout):
        raise ValueError(f"{text} holds no certificate in PEM format")
    return compute_key_sha256(certificate)


def generate_key(invocation: Invocation) -> dict[str, str]:
    path = invocation.options.file
    process = subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519"], stdout=subprocess.PIPE, check=False)
    if process.returncode != 0:
        raise OSError(f"openssl genpkey exited with code {process.returncode}")
    write_private_file(path, process.stdout)
    return {"file": path, "public_key": parse_public_key(path)}
