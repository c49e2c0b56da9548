"""Record values and epoch hashes, implemented from docs/subscriber-protocol.md and records.fbs."""

import collections
import hashlib
import struct

CLIENT_PREFIX = "a/client/"
REGISTER_PREFIX = CLIENT_PREFIX + "register-"
DAEMON_PREFIX = "t/daemon/"
ADDRESS_FENCE_PREFIX = "a/block/ip/"
ACTING_GROUP_PREFIX = "p/acting/"
ALIVE_GROUP_PREFIX = "t/alive/"
MAINTENANCE_PREFIX = "t/flag/noout/host:fault-test-"
CLIENT_VERSION_FIELD = 0
CLIENT_PUBLIC_KEYS_FIELD = 2
DAEMON_WEIGHT_FIELD = 4
DAEMON_UP_FIELD = 7
ACTING_SEQUENCES_FIELD = 3
ACTING_DAEMONS_FIELD = 6
ALIVE_EPOCHS_FIELD = 2
ACTING_SEQUENCE_COUNT = 256
WEIGHT_UNITS_PER_TIB = 10**6
# The records that library subscribers look up.
MARKER_DAEMON_ID = 800_200
FENCED_ADDRESSES = [f"198.51.100.{index}" for index in range(16)]

Register = collections.namedtuple("Register", "version request_id")


def read_integer(integer_format, value, offset):
    return struct.unpack_from("<" + integer_format, value, offset)[0]


def find_field(value, field_index):
    """Returns the offset of a field of the root FlatBuffers table, or None if the field has its default."""
    table_offset = read_integer("I", value, 0)
    vtable_offset = table_offset - read_integer("i", value, table_offset)
    entry_offset = 4 + 2 * field_index
    if entry_offset >= read_integer("H", value, vtable_offset):
        return None
    field_offset = read_integer("H", value, vtable_offset + entry_offset)
    return table_offset + field_offset if field_offset else None


def read_vector(integer_format, value, field_index):
    if (reference_offset := find_field(value, field_index)) is None:
        return []
    offset = reference_offset + read_integer("I", value, reference_offset)
    return list(struct.unpack_from(f"<{read_integer('I', value, offset)}{integer_format}", value, offset + 4))


def decode_acting_set(value):
    """Returns the sequence and the daemons in the record of a pool with one PG."""
    return read_vector("B", value, ACTING_SEQUENCES_FIELD)[0], read_vector("I", value, ACTING_DAEMONS_FIELD)


def decode_alive_epochs(value):
    return read_vector("Q", value, ALIVE_EPOCHS_FIELD)


def decode_register(value):
    reference_offset = find_field(value, CLIENT_PUBLIC_KEYS_FIELD)
    (public_key,) = struct.unpack_from("4x32s", value, reference_offset + read_integer("I", value, reference_offset))
    return Register(read_integer("Q", value, find_field(value, CLIENT_VERSION_FIELD)), public_key.decode().rstrip())


def decode_daemon_up(value):
    offset = find_field(value, DAEMON_UP_FIELD)
    return offset is not None and value[offset] != 0


def decode_daemon_weight(value):
    offset = find_field(value, DAEMON_WEIGHT_FIELD)
    return 0 if offset is None else read_integer("Q", value, offset)


class MapHasher:
    def __init__(self):
        self._record_hashes = {}
        self._section_digests = dict.fromkeys("tpa", 0)

    def apply_writes(self, writes):
        for key, value in writes:
            self._section_digests[key[0]] -= self._record_hashes.pop(key, 0)
            if value is not None:
                digest = hashlib.sha256(struct.pack("<I", len(key.encode())) + key.encode() + value).digest()
                self._record_hashes[key] = int.from_bytes(digest, "little")
                self._section_digests[key[0]] += self._record_hashes[key]

    def compute_hash(self, epoch):
        digests = b"".join((digest % 2**256).to_bytes(32, "little") for digest in self._section_digests.values())
        return hashlib.sha256(struct.pack("<Q", epoch) + digests).hexdigest()
