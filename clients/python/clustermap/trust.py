"""Which servers a client trusts: the CA file, and the local deny list beside it."""

import contextlib
import hashlib
import os
import re
import ssl

from clustermap.config import ClientConfig, create_tls_context, read_text
from clustermap.errors import ConfigError

# The layout of TBSCertificate (RFC 5280).
_VERSION_TAG = 0xA0
_PUBLIC_KEY_INDEX = 5


class DeniedKeyError(OSError):
    """The server's key is on the local deny list."""


def compute_key_sha256(certificate: bytes) -> str:
    """Returns the SHA-256 of the SubjectPublicKeyInfo of `certificate`, which OpenSSL has encoded as DER.

    The REST client depends only on the standard library, whose ssl module does not expose the key.
    """
    fields = _split_elements(_get_contents(_split_elements(_get_contents(certificate))[0]))
    has_version = fields[0][0] == _VERSION_TAG
    return hashlib.sha256(fields[_PUBLIC_KEY_INDEX + has_version]).hexdigest()


def _read_header(element: bytes) -> tuple[int, int]:
    """Returns the sizes of the header and of the contents of a DER element."""
    if element[1] < 0x80:
        return 2, element[1]
    header_size = 2 + element[1] - 0x80
    return header_size, int.from_bytes(element[2:header_size], "big")


def _get_contents(element: bytes) -> bytes:
    return element[_read_header(element)[0]:]


def _split_elements(contents: bytes) -> list[bytes]:
    elements = []
    while contents:
        size = sum(_read_header(contents))
        elements.append(contents[:size])
        contents = contents[size:]
    return elements


def normalize_key_sha256(text: str) -> str | None:
    digits = re.sub(r"[\s:]", "", text).lower()
    return digits if re.fullmatch(r"[0-9a-f]{64}", digits) else None


def _read_denied_keys(path: str) -> set[str]:
    keys = set()
    for line_number, line in enumerate(read_text(path, "deny list").splitlines(), 1):
        if text := line.partition("#")[0].strip():
            if (key := normalize_key_sha256(text)) is None:
                raise ConfigError(f"{path}: line {line_number}: expected 64 hexadecimal digits")
            keys.add(key)
    return keys


def _get_file_version(path: str) -> tuple[int, int, int] | None:
    """Returns None if the file does not exist."""
    try:
        status = os.stat(path)
    except FileNotFoundError:
        return None
    except OSError as error:
        raise ConfigError(f"cannot access {path}: {error.strerror}") from error
    return status.st_ino, status.st_ctime_ns, status.st_size


class Trust:
    """Reloads each file when it changes, and keeps its previous contents if it does not load. Thread-safe."""

    def __init__(self, config: ClientConfig) -> None:
        self._config = config
        self._denied_keys_file = os.path.join(os.path.dirname(config.ca_file), "denied_keys.txt")
        self._ca_version = _get_file_version(config.ca_file)
        self._context = create_tls_context(config)
        self._denied_keys_version: tuple[int, int, int] | None = None
        self._denied_keys: set[str] = set()
        self._load_denied_keys()

    def get_context(self) -> ssl.SSLContext:
        self._reload_files()
        return self._context

    def check_server(self, connection: ssl.SSLSocket) -> None:
        """Raises DeniedKeyError."""
        self._reload_files()
        if self._denied_keys and (key := compute_key_sha256(connection.getpeercert(True) or b"")) in self._denied_keys:
            raise DeniedKeyError(f"the server's key {key} is in {self._denied_keys_file}")

    def _load_denied_keys(self) -> None:
        if (version := _get_file_version(self._denied_keys_file)) != self._denied_keys_version:
            self._denied_keys = _read_denied_keys(self._denied_keys_file) if version else set()
            self._denied_keys_version = version

    def _load_context(self) -> None:
        if (version := _get_file_version(self._config.ca_file)) != self._ca_version:
            self._context = create_tls_context(self._config)
            self._ca_version = version

    def _reload_files(self) -> None:
        for load_file in (self._load_denied_keys, self._load_context):
            with contextlib.suppress(ConfigError):
                load_file()
