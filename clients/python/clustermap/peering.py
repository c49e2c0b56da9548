"""A PG's daemons, and the requests of a daemon. include/clustermap/client.h defines their semantics."""

import ctypes
from collections.abc import Sequence
from dataclasses import dataclass

from clustermap import native
from clustermap.subscriber import Subscriber, check_result

__all__ = [
    "DaemonProcess", "Heartbeat", "PgMapping", "Tombstone", "get_object_mapping", "get_pg_mapping", "has_daemon_flag",
    "is_daemon_lost", "is_declared_stopped", "list_tombstones",
]


@dataclass(frozen=True)
class PgMapping:
    """`daemons` is where the data belongs, and `acting` serves it. None stands for a daemon that is down."""

    pg: int
    daemons: list[int | None]
    up: list[int | None]
    acting: list[int | None]
    primary: int | None


@dataclass(frozen=True)
class Tombstone:
    """The unreleased disks of a replaced or removed daemon, which has had none of them from `epoch` on."""

    id: int
    epoch: int
    is_lost: bool


def _convert_id(daemon_id: int) -> int | None:
    return None if daemon_id == native.NO_DAEMON else daemon_id


def convert_mapping(mapping: native.PgMapping) -> PgMapping:
    location = mapping.location
    return PgMapping(
        location.pg,
        list(map(_convert_id, location.daemons[: location.daemon_count])),
        list(map(_convert_id, location.up[: location.daemon_count])),
        list(map(_convert_id, mapping.acting[: mapping.acting_count])),
        _convert_id(location.primary),
    )


def get_pg_mapping(subscriber: Subscriber, pool_id: int, pg: int) -> PgMapping:
    """Uses the map of `subscriber.state`. Raises SubscriptionError `not_found` or `invalid_argument`."""
    mapping = native.PgMapping()
    arguments = ctypes.c_uint32(pool_id), ctypes.c_uint32(pg), ctypes.byref(mapping)
    check_result(native.load_library().clustermap_get_pg_mapping(ctypes.byref(subscriber.get_native_map()), *arguments))
    return convert_mapping(mapping)


def get_object_mapping(subscriber: Subscriber, pool_id: int, object_name: bytes | str) -> PgMapping:
    """As get_pg_mapping(), for the PG of an object. A str stands for its UTF-8 encoding, as in the REST API."""
    object_name = object_name.encode() if isinstance(object_name, str) else object_name
    mapping = native.PgMapping()
    current_map = ctypes.byref(subscriber.get_native_map())
    arguments = ctypes.c_uint32(pool_id), object_name, ctypes.c_size_t(len(object_name)), ctypes.byref(mapping)
    check_result(native.load_library().clustermap_get_object_mapping(current_map, *arguments))
    return convert_mapping(mapping)


def is_daemon_lost(subscriber: Subscriber, daemon_id: int, epoch: int) -> bool:
    """Whether peering may stop waiting for the data that the daemon had in `epoch`, by `subscriber.state`."""
    is_lost = ctypes.c_bool()
    arguments = ctypes.c_uint32(daemon_id), ctypes.c_uint64(epoch), ctypes.byref(is_lost)
    check_result(native.load_library().clustermap_is_daemon_lost(ctypes.byref(subscriber.get_native_map()), *arguments))
    return is_lost.value


def is_declared_stopped(subscriber: Subscriber, daemon_id: int, instance_id: str) -> bool:
    """Whether barriers no longer wait for that process of the daemon, or `subscriber.state` precedes its boot."""
    is_stopped, current_map = ctypes.c_bool(), ctypes.byref(subscriber.get_native_map())
    arguments = ctypes.c_uint32(daemon_id), instance_id.encode(), ctypes.byref(is_stopped)
    check_result(native.load_library().clustermap_is_declared_stopped(current_map, *arguments))
    return is_stopped.value


def has_daemon_flag(subscriber: Subscriber, flag: str, daemon_id: int) -> bool:
    """Whether `subscriber.state` has `flag` on the cluster, or on the host, rack or site of the daemon."""
    is_set, current_map = ctypes.c_bool(), ctypes.byref(subscriber.get_native_map())
    arguments = flag.encode(), ctypes.c_uint32(daemon_id), ctypes.byref(is_set)
    check_result(native.load_library().clustermap_has_daemon_flag(current_map, *arguments))
    return is_set.value


def list_tombstones(subscriber: Subscriber) -> list[Tombstone]:
    """Uses the map of `subscriber.state`."""
    current_map, count = ctypes.byref(subscriber.get_native_map()), ctypes.c_size_t()
    error = native.BUFFER_TOO_SMALL
    while error == native.BUFFER_TOO_SMALL:
        items = (native.Tombstone * count.value)()
        arguments = items, ctypes.c_size_t(len(items)), ctypes.byref(count)
        error = native.load_library().clustermap_list_tombstones(current_map, *arguments)
    check_result(error)
    return [Tombstone(item.id, item.epoch, item.is_lost) for item in items]


_MAX_WITNESS_DAEMONS = 64


class Heartbeat(ctypes.Structure):
    """A heartbeat that the daemon is sending to another, from `DaemonProcess.start_heartbeat`."""

    _fields_ = [("peer_id", ctypes.c_uint32), ("send_time_ns", ctypes.c_int64)]


class DaemonProcess:
    """Each method starts a request of the daemon that `subscriber` identifies, or raises SubscriptionError.

    The request is sent and repeated during calls of `subscriber`, until its map shows the effect.
    """

    def __init__(self, subscriber: Subscriber) -> None:
        self._subscriber = subscriber

    def start_boot(self, addresses: Sequence[str]) -> None:
        """`addresses` are IP:PORT."""
        texts = (ctypes.c_char_p * len(addresses))(*(address.encode() for address in addresses))
        self._call_function("clustermap_boot_daemon", texts, ctypes.c_size_t(len(texts)))

    def start_shutdown(self) -> None:
        self._call_function("clustermap_shut_down_daemon")

    def list_witness_daemons(self) -> list[int]:
        """Returns the daemons to probe besides the peers. Call it for each round, at least once per second."""
        ids, count = (ctypes.c_uint32 * _MAX_WITNESS_DAEMONS)(), ctypes.c_size_t()
        self._call_function("clustermap_list_witness_daemons", ids, ctypes.byref(count))
        return list(ids[: count.value])

    def start_heartbeat(self, peer_id: int) -> Heartbeat:
        function = native.load_library().clustermap_start_heartbeat
        function.restype = Heartbeat
        heartbeat: Heartbeat = function(ctypes.c_uint32(peer_id))
        return heartbeat

    def finish_heartbeat(self, heartbeat: Heartbeat, is_answered: bool) -> None:
        self._call_function("clustermap_finish_heartbeat", ctypes.byref(heartbeat), ctypes.c_bool(is_answered))

    def has_witness_lease(self) -> bool:
        has_lease = ctypes.c_bool()
        self._call_function("clustermap_has_witness_lease", ctypes.byref(has_lease))
        return has_lease.value

    def get_witness_sequence(self) -> int:
        sequence = ctypes.c_uint64()
        self._call_function("clustermap_get_witness_sequence", ctypes.byref(sequence))
        return sequence.value

    def report_failure(self, target_id: int) -> None:
        self._call_function("clustermap_report_failure", ctypes.c_uint32(target_id))

    def withdraw_failure_report(self, target_id: int) -> None:
        self._call_function("clustermap_withdraw_failure_report", ctypes.c_uint32(target_id))

    def confirm_alive(self, epoch: int) -> None:
        self._call_function("clustermap_confirm_alive", ctypes.c_uint64(epoch))

    def request_acting_set(self, pool_id: int, pg: int, daemons: Sequence[int | None]) -> None:
        """The decision is one on the map of `subscriber.state`, and ends if the PG's `up` or `acting` changes."""
        ids = (ctypes.c_uint32 * len(daemons))(*(native.NO_DAEMON if item is None else item for item in daemons))
        pg_arguments = self._make_pg_arguments(pool_id, pg)
        self._call_function("clustermap_request_acting_set", *pg_arguments, ids, ctypes.c_size_t(len(ids)))

    def clear_acting_set(self, pool_id: int, pg: int) -> None:
        self._call_function("clustermap_clear_acting_set", *self._make_pg_arguments(pool_id, pg))

    def _make_pg_arguments(self, pool_id: int, pg: int) -> tuple[object, ...]:
        return ctypes.byref(self._subscriber.get_native_map()), ctypes.c_uint32(pool_id), ctypes.c_uint32(pg)

    def _call_function(self, name: str, *arguments: object) -> None:
        check_result(getattr(native.load_library(), name)(self._subscriber.get_native_client(), *arguments))
