"""A verified copy of the map, independent of the library."""

import hashlib
import struct
from collections.abc import Sequence
from typing import Any

import zstandard

from clustermap.subscriber import Sections, SubscriptionError, Update
from harness.relay_connection import MAX_FRAME_BYTES, parse_message

_SECTIONS_BY_PREFIX = {b"t": Sections.TOPOLOGY, b"p": Sections.POOLS, b"a": Sections.ACCESS}


def hash_record(key: bytes, value: bytes | None) -> int:
    """Returns the record's term in the digest of its section, which is 0 for an absent record."""
    if value is None:
        return 0
    return int.from_bytes(hashlib.sha256(struct.pack("<I", len(key)) + key + value).digest(), "little")


def hash_epoch(epoch: int, digests: Sequence[int]) -> bytes:
    encoded_digests = b"".join((digest % 2**256).to_bytes(32, "little") for digest in digests)
    return hashlib.sha256(struct.pack("<Q", epoch) + encoded_digests).digest()


def _decompress_writes(chunk: Any) -> Any:
    try:
        with zstandard.ZstdDecompressor().stream_reader(chunk.compressed_records) as reader:
            return parse_message("WriteSet", reader.read(MAX_FRAME_BYTES)).writes
    except zstandard.ZstdError as error:
        raise SubscriptionError("invalid_data", f"snapshot chunk {chunk.chunk_index}: {error}") from error


class MapState:
    """The records of `sections` in one epoch. An update that fails verification raises and changes nothing."""

    def __init__(self, sections: Sections = Sections.ALL) -> None:
        self.sections = sections
        self.epoch = 0
        self.hash = b""
        self.records: dict[bytes, bytes] = {}
        self._digests = {prefix: 0 for prefix, section in _SECTIONS_BY_PREFIX.items() if section in sections}

    def apply_delta(self, delta: Any) -> Update:
        if delta.epoch != self.epoch + 1 or delta.parent_hash != self.hash:
            raise SubscriptionError("invalid_data", f"epoch {delta.epoch} is not the successor of epoch {self.epoch}")
        return self._apply_writes(delta, delta.writes, is_snapshot=False)

    def apply_snapshot(self, chunks: Sequence[Any]) -> Update:
        if chunks[-1].epoch <= self.epoch:
            raise SubscriptionError("invalid_data", f"snapshot of epoch {chunks[-1].epoch} follows epoch {self.epoch}")
        writes = [write for chunk in chunks for write in _decompress_writes(chunk)]
        return self._apply_writes(chunks[-1], writes, is_snapshot=True)

    def _apply_writes(self, header: Any, encoded_writes: Any, is_snapshot: bool) -> Update:
        writes = {write.key: write.value if write.HasField("value") else None for write in encoded_writes}
        records = {} if is_snapshot else self.records
        digests = dict.fromkeys(self._digests, 0) if is_snapshot else dict(self._digests)
        for key, value in writes.items():
            if key[:1] not in digests:
                raise SubscriptionError("invalid_data", f"key {key!r} is outside the requested sections")
            digests[key[:1]] += hash_record(key, value) - hash_record(key, records.get(key))
        omitted_digests = (int.from_bytes(digest, "little") for digest in header.omitted_digests)
        all_digests = [
            digests[prefix] if prefix in digests else next(omitted_digests, 0) for prefix in _SECTIONS_BY_PREFIX
        ]
        if hash_epoch(header.epoch, all_digests) != header.hash:
            raise SubscriptionError("invalid_data", f"the contents of epoch {header.epoch} do not match its hash")

        for key, value in writes.items():
            if value is None:
                records.pop(key, None)
            else:
                records[key] = value
        self.epoch, self.hash, self.records, self._digests = header.epoch, header.hash, records, digests
        return Update(header.epoch, header.hash, header.parent_hash, writes, is_snapshot)
