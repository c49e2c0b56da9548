"""Typed values for the records of a subscription. Each class lists the fields of src/map/records.fbs in order."""

import dataclasses
import struct
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from typing import Annotated, Any, TypeVar, get_args, get_type_hints

import flatbuffers  # type: ignore[import]

from clustermap.commands import Access, FailureDomain
from clustermap.responses import DownReason

_PUBLIC_KEY_FORMAT = "32s"
_FIRST_VTABLE_OFFSET = 4
_RACK_ADDRESS_VTABLE_OFFSET = 12
_NO_DAEMON = 2**32 - 1
_FULLNESS_NAMES = ("unreported", "available", "full")
_ACCESS_BY_BITS: dict[int, Access] = {1: "r", 2: "w", 3: "rw"}

# Takes a flatbuffers.Table and the field's offset in it, which is 0 if the field is absent.
_FieldReader = Callable[[Any, int], Any]


def _make_scalar_reader(code: str, default: int = 0, convert: Callable[[int], object] = int) -> _FieldReader:
    unpack = struct.Struct(f"<{code}").unpack_from
    return lambda table, offset: convert(unpack(table.Bytes, table.Pos + offset)[0] if offset else default)


def _read_bytes(table: Any, offset: int, element_size: int = 1) -> bytes:
    if not offset:
        return b""
    start = table.Vector(offset)
    return bytes(table.Bytes[start:start + element_size * table.VectorLen(offset)])


def _read_string(table: Any, offset: int) -> str | None:
    return _read_bytes(table, offset).decode() or None


def _read_relay_address(table: Any, offset: int) -> str | None:
    return _read_string(table, offset) or _read_string(table, table.Offset(_RACK_ADDRESS_VTABLE_OFFSET))


def _read_strings(table: Any, offset: int) -> tuple[str, ...]:
    indexes = range(table.VectorLen(offset) if offset else 0)
    return tuple(table.String(table.Vector(offset) + 4 * index).decode() for index in indexes)


def _make_vector_reader(code: str) -> _FieldReader:
    element = struct.Struct(f"<{code}")
    unpack, size = element.iter_unpack, element.size
    return lambda table, offset: tuple(value for (value,) in unpack(_read_bytes(table, offset, size)))


def _read_public_key(table: Any, offset: int) -> bytes | None:
    return _read_bytes(table, offset) or None


def _read_public_keys(table: Any, offset: int) -> tuple[bytes, ...]:
    return tuple(key for (key,) in struct.iter_unpack(_PUBLIC_KEY_FORMAT, _read_bytes(table, offset)))


def _get_down_reason(index: int) -> object:
    names = get_args(DownReason)
    return names[index] if index < len(names) else "unknown"


def _read_epoch_ranges(table: Any, offset: int) -> tuple[tuple[int, int], ...]:
    return tuple((first, end) for first, end in struct.iter_unpack("<QQ", _read_bytes(table, offset, 16)))


def _read_grants(table: Any, offset: int) -> dict[int, Access]:
    grants = struct.iter_unpack("<II", _read_bytes(table, offset, 8))
    return {pool_id: _ACCESS_BY_BITS[bits & 3] for pool_id, bits in grants if bits & 3}


_UInt32 = Annotated[int, _make_scalar_reader("I")]
_UInt64 = Annotated[int, _make_scalar_reader("Q")]
_Int64 = Annotated[int, _make_scalar_reader("q")]
_Bool = Annotated[bool, _make_scalar_reader("B", convert=bool)]
_Weight = Annotated[float, _make_scalar_reader("Q", convert=lambda millionths: millionths / 1e6)]
_FailureDomain = Annotated[FailureDomain, _make_scalar_reader("B", convert=("host", "rack", "site").__getitem__)]
_String = Annotated[str, _read_string]
_OptionalString = Annotated[str | None, _read_string]


@dataclass(frozen=True)
class Record:
    """`version` is the log index of the record's last write."""

    version: _UInt64


@dataclass(frozen=True)
class Daemon(Record):
    """Weights are in TiB."""

    id: _UInt32
    host: _String
    rack: _String
    weight: _Weight
    device_class: _OptionalString
    public_key: Annotated[bytes | None, _read_public_key]
    up: _Bool
    is_in: _Bool
    addresses: Annotated[tuple[str, ...], _read_strings]
    up_from_epoch: _UInt64
    instance_id: _OptionalString
    down_since_ms: _Int64
    mark_in_on_boot: _Bool
    recent_down_count: _UInt32
    is_empty: _Bool = False
    drained_weight: _Weight = 0
    lost_epoch: _UInt64 = 0
    features: _UInt64 = 0
    fullness: Annotated[str, _make_scalar_reader("B", convert=_FULLNESS_NAMES.__getitem__)] = "unreported"
    down_reason: Annotated[DownReason, _make_scalar_reader("B", convert=_get_down_reason)] = "unknown"
    down_reporters: Annotated[tuple[int, ...], _make_vector_reader("I")] = ()
    serves_by_peering: _Bool = False
    former_classes: Annotated[tuple[str, ...], _read_strings] = ()
    peak_weight: _Weight = 0
    replaced_up_from_epoch: _UInt64 = 0
    site: _OptionalString = None
    stopped_boot_epoch: _UInt64 = 0
    is_imported: _Bool = False
    attached_epoch: _UInt64 = 0
    earlier_ranges: Annotated[tuple[tuple[int, int], ...], _read_epoch_ranges] = ()
    disk_lost_epoch: _UInt64 = 0


@dataclass(frozen=True)
class Rack(Record):
    """A rack that is in a site."""

    name: _String
    site: _String


@dataclass(frozen=True)
class AliveGroup(Record):
    """`epochs[n]` is the epoch through which daemon `first_id + n` has confirmed that it was alive."""

    first_id: _UInt32
    epochs: Annotated[tuple[int, ...], _make_vector_reader("Q")]


@dataclass(frozen=True)
class Member(Record):
    id: _UInt32
    address: _String
    lineage: _OptionalString = None
    site: _OptionalString = None
    leader_priority: Annotated[int, _make_scalar_reader("I", default=1)] = 1


@dataclass(frozen=True)
class Relay(Record):
    """`address` is always set. With a `rack`, the record stores it as `rack_address`."""

    name: _String
    address: Annotated[str, _read_relay_address]
    rack: _OptionalString = None
    rack_address: _OptionalString = None


@dataclass(frozen=True)
class Agent(Record):
    host: _String
    public_key: Annotated[bytes, _read_bytes]
    rack: _OptionalString = None
    needs_session_proofs: _Bool = False


@dataclass(frozen=True)
class Flag(Record):
    flag: _String
    scope: _String
    is_maintenance: _Bool = False
    outlasts_maintenance: _Bool = False


@dataclass(frozen=True)
class Attribute(Record):
    """`scope` is "cluster", "pool:ID", "device_class:NAME", "site:NAME", "rack:NAME", "host:NAME" or "daemon:ID"."""

    scope: _String
    key: _String
    value: Annotated[str, lambda table, offset: _read_bytes(table, offset).decode()]


@dataclass(frozen=True)
class Pool(Record):
    """`erasure_k` is 0 in a replicated pool."""

    id: _UInt32
    name: _String
    pg_count: _UInt32
    size: _UInt32
    min_size: _UInt32
    erasure_k: _UInt32
    erasure_m: _UInt32
    failure_domain: _FailureDomain
    device_class: _OptionalString
    quota_bytes: _UInt64
    placement_version: Annotated[int, _make_scalar_reader("I", default=1)]
    placement_pg_count: _UInt32 = 0
    is_full: _Bool = False
    former_classes: Annotated[tuple[str, ...], _read_strings] = ()
    sites: Annotated[tuple[str, ...], _read_strings] = ()
    copies_per_site: _UInt32 = 0
    pinned_pg_count: _UInt32 = 0
    pinned_failure_domain: _FailureDomain = "host"
    object_hash: Annotated[str, _make_scalar_reader("B", convert=("xxh64", "rjenkins").__getitem__)] = "xxh64"


@dataclass(frozen=True)
class SnapshotCounter(Record):
    pool_id: _UInt32
    last_id: _UInt64
    removal_version: _UInt64
    purged_version: _UInt64
    removed_range_count: _UInt32


@dataclass(frozen=True)
class RemovedSnapshotRange(Record):
    """Both ids are inclusive."""

    pool_id: _UInt32
    first_id: _UInt64
    last_id: _UInt64


@dataclass(frozen=True)
class Override(Record):
    """2**32 - 1 in `daemons` leaves that element to placement."""

    pool_id: _UInt32
    pg: _UInt32
    daemons: Annotated[tuple[int, ...], _make_vector_reader("I")]
    is_pinned: _Bool = False


@dataclass(frozen=True)
class ActingGroup(Record):
    """The temporary acting sets of 256 consecutive PGs."""

    pool_id: _UInt32
    first_pg: _UInt32
    sequences: Annotated[bytes, _read_bytes]
    pg_offsets: Annotated[bytes, _read_bytes]
    end_indexes: Annotated[tuple[int, ...], _make_vector_reader("H")]
    daemons: Annotated[tuple[int, ...], _make_vector_reader("I")]
    change_count: _UInt32 = 0
    wrap_counts: Annotated[tuple[int, ...], _make_vector_reader("I")] = ()

    def get_acting_sets(self) -> dict[int, tuple[int | None, ...]]:
        """Returns the daemons by PG, with None for an erasure shard without a daemon."""
        daemons = tuple(None if daemon_id == _NO_DAEMON else daemon_id for daemon_id in self.daemons)
        ranges = zip(self.pg_offsets, (0, *self.end_indexes), self.end_indexes)
        return {self.first_pg + offset: daemons[start:end] for offset, start, end in ranges}


@dataclass(frozen=True)
class InstanceLocation:
    """Where an instance was when the command with the log index `version` first assigned it."""

    instance_id: _String
    host: _String
    site: _OptionalString
    version: _UInt64


_Access = Annotated[Access, _make_scalar_reader("B", convert=lambda bits: _ACCESS_BY_BITS.get(bits, "unknown"))]


@dataclass(frozen=True)
class NamespaceGrant:
    """A client's attachment to the namespace `name`."""

    pool_id: _UInt32
    name: _String
    access: _Access
    is_exclusive: _Bool


@dataclass(frozen=True)
class Attachment:
    """While it has `is_exclusive`, its namespace has at most one writer."""

    client: _String
    access: _Access
    is_exclusive: _Bool


@dataclass(frozen=True)
class InstanceKey:
    """The only key with which that instance is accepted."""

    instance_id: _String
    public_key: Annotated[bytes, _read_bytes]


def _make_table_list_reader(element_type: type) -> _FieldReader:
    def read_tables(table: Any, offset: int) -> tuple[object, ...]:
        indexes = range(table.VectorLen(offset) if offset else 0)
        items = (flatbuffers.Table(table.Bytes, table.Indirect(table.Vector(offset) + 4 * index)) for index in indexes)
        readers = _FIELD_READERS[element_type]
        return tuple(element_type(*[read(item, item.Offset(field)) for field, read in readers]) for item in items)

    return read_tables


@dataclass(frozen=True)
class Namespace(Record):
    pool_id: _UInt32
    name: _String
    attachments: Annotated[tuple[Attachment, ...], _make_table_list_reader(Attachment)]


@dataclass(frozen=True)
class Client(Record):
    """`grants` is keyed by pool id. `sections` has a bit for topology, pools and access, or is 0 for all of them."""

    name: _String
    public_keys: Annotated[tuple[bytes, ...], _read_public_keys]
    grants: Annotated[Mapping[int, Access], _read_grants]
    sections: _UInt32 = 0
    owner: _OptionalString = None
    is_assigned: _Bool = False
    instance_ids: Annotated[tuple[str, ...], _read_strings] = ()
    locations: Annotated[tuple[InstanceLocation, ...], _make_table_list_reader(InstanceLocation)] = ()
    namespaces: Annotated[tuple[NamespaceGrant, ...], _make_table_list_reader(NamespaceGrant)] = ()
    # The element of `instance_ids` that may write to exclusive namespaces.
    writer_index: Annotated[int, _make_scalar_reader("B")] = 0
    instance_keys: Annotated[tuple[InstanceKey, ...], _make_table_list_reader(InstanceKey)] = ()
    unlocated_since_version: _UInt64 = dataclasses.field(default=0, compare=False)
    tenant: _OptionalString = None

    def admits_instance(self, instance_id: str) -> bool:
        """False if client.assign has restricted the client to other instances. A LocationFence may deny it too."""
        return not self.is_assigned or instance_id in self.instance_ids


@dataclass(frozen=True)
class BlocklistEntry(Record):
    """`expires_at_ms` is 0 if the entry has no expiry. `ttl_seconds` is 0 also if it is unknown."""

    address: _OptionalString
    client: _OptionalString
    instance_id: _OptionalString
    expires_at_ms: _Int64
    ttl_seconds: _UInt32 = 0
    owner: _OptionalString = None


@dataclass(frozen=True)
class LocationFence(Record):
    """`scope` is "host:NAME" or "site:NAME"."""

    scope: _String
    max_assignment_version: _UInt64

    def denies_instance(self, client: Client, instance_id: str) -> bool:
        kind, _, name = self.scope.partition(":")
        return any(
            (location.instance_id, getattr(location, kind)) == (instance_id, name)
            and location.version <= self.max_assignment_version
            for location in client.locations
        )


RecordType = TypeVar("RecordType", bound=Record)

KEY_PREFIXES: dict[type[Record], bytes] = {
    Daemon: b"t/daemon/",
    Rack: b"t/rack/",
    Member: b"t/member/",
    Relay: b"t/relay/",
    Agent: b"t/agent/",
    Flag: b"t/flag/",
    Attribute: b"t/attribute/",
    Pool: b"p/pool/",
    SnapshotCounter: b"p/snapshot-counter/",
    RemovedSnapshotRange: b"p/removed-snapshots/",
    Override: b"p/override/",
    ActingGroup: b"p/acting/",
    AliveGroup: b"t/alive/",
    Client: b"a/client/",
    Namespace: b"a/namespace/",
    BlocklistEntry: b"a/block/",
    LocationFence: b"a/fence/",
}


def decode_record(key: bytes, value: bytes) -> Record | None:
    """Returns None for a kind that this version does not know. Raises ValueError if `value` is malformed."""
    for record_type, prefix in KEY_PREFIXES.items():
        if key.startswith(prefix):
            return _decode_value(record_type, value)
    return None


def select_records(records: Mapping[bytes, bytes | None], record_type: type[RecordType]) -> Iterator[RecordType]:
    """Yields the records of one type from `MapState.records` or `Update.writes`. Skips deletions."""
    prefix = KEY_PREFIXES[record_type]
    for key, value in records.items():
        if value is not None and key.startswith(prefix):
            yield _decode_value(record_type, value)


def _list_field_readers(record_type: type) -> list[tuple[int, _FieldReader]]:
    """Returns the vtable offset and the reader of each field."""
    hints = get_type_hints(record_type, include_extras=True).values()
    return [(_FIRST_VTABLE_OFFSET + 2 * index, hint.__metadata__[0]) for index, hint in enumerate(hints)]


_FIELD_READERS = {
    table_type: _list_field_readers(table_type)
    for table_type in (*KEY_PREFIXES, InstanceLocation, InstanceKey, NamespaceGrant, Attachment)
}


def _decode_value(record_type: type[RecordType], value: bytes) -> RecordType:
    try:
        table = flatbuffers.Table(value, struct.unpack_from("<I", value)[0])
        return record_type(*[read(table, table.Offset(offset)) for offset, read in _FIELD_READERS[record_type]])
    except (struct.error, IndexError, TypeError) as error:
        raise ValueError(f"malformed {record_type.__name__} record: {error}") from error
