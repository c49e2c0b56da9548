"""The download of a backup to a stream or a file."""

import errno
import http.client
import os
import tempfile
from typing import BinaryIO, TypedDict

from clustermap.config import FilePath
from clustermap.errors import UnavailableError
from clustermap.gateway_connection import Request
from clustermap.transport import Transport

PARTIAL_SUFFIX = ".partial"
_READ_SIZE_BYTES = 1 << 20
# How long a member waits for each part from its replica.
_PART_TIMEOUT_S = 30
# As in src/store/backup_file.cc.
_SIGNATURE = b"clustermap backup\n"
_MAX_HEADER_BYTES = 1 << 16
# The field `stale` of BackupHeader, which is the last, and absent if false. No byte of `created_ms` but its last is
# below 0x80.
_STALE_FIELD = b"\x18\x01"


class Backup(TypedDict):
    """It has `min_epoch` or a later epoch. If `stale`, no member had a quorum, so acknowledged writes may be absent."""

    created_ms: int
    min_epoch: int
    stale: bool
    size_bytes: int


class SavedBackup(Backup):
    """`record_error` is None if health and metrics now count the backup."""

    record_error: str | None


def is_saved_with_quorum(file: FilePath) -> bool:
    """Reads only the header. False if the backup is stale, or if `file` is no readable backup."""
    try:
        with open(file, "rb") as stream:
            if stream.read(len(_SIGNATURE)) != _SIGNATURE:
                return False
            header = stream.read(min(int.from_bytes(stream.read(8), "big"), _MAX_HEADER_BYTES))
    except OSError:
        return False
    return bool(header) and not header.endswith(_STALE_FIELD)


def _read_block(response: http.client.HTTPResponse) -> bytes:
    try:
        return response.read(_READ_SIZE_BYTES)
    except (OSError, ValueError, http.client.HTTPException) as error:
        message = f"the backup was interrupted before its end ({error!r:.200})"
        raise UnavailableError({"error": {"code": "unavailable", "message": message, "retryable": True}}) from error


def write_stream(transport: Transport, output: BinaryIO) -> Backup:
    request = Request("GET", transport.make_read_target("/v1/backup"), wait_s=_PART_TIMEOUT_S, is_streamed=True)
    body = transport.send_request(request)
    size_bytes = 0
    with body["response"] as response:
        while block := _read_block(response):
            output.write(block)
            size_bytes += len(block)
    output.flush()
    created_ms = int(response.getheader("Clustermap-Created-Ms"))
    return Backup(created_ms=created_ms, min_epoch=body["epoch"], stale=body["stale"], size_bytes=size_bytes)


def write_file(transport: Transport, file: FilePath) -> Backup:
    # A rename would replace a pipe or a device.
    if os.path.exists(file) and not os.path.isfile(file):
        with open(file, "wb") as device:
            return write_stream(transport, device)
    directory, name = os.path.split(os.path.realpath(file))
    directory_descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        descriptor, partial_path = tempfile.mkstemp(PARTIAL_SUFFIX, f".{name}.", directory)
        try:
            with open(descriptor, "wb") as output:
                backup = write_stream(transport, output)
                os.fsync(descriptor)
            if backup["stale"] and os.path.exists(file):
                raise FileExistsError(errno.EEXIST, "a stale backup replaces no file; choose a new name", file)
            os.replace(partial_path, os.path.join(directory, name))
        except BaseException:
            os.unlink(partial_path)
            raise
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)
    return backup
