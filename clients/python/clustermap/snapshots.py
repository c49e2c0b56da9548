"""The snapshot ids of pools in the map of `subscriber.state`. See include/clustermap/snapshots.h.

A function that takes a `pool_id` raises SubscriptionError `not_found` for an unknown pool.
"""

import ctypes
from dataclasses import dataclass

from clustermap import native
from clustermap.map_tracker import MapTracker, read_native_list
from clustermap.subscriber import Subscriber, check_result

__all__ = [
    "RemovedSnapshotRange", "RemovedSnapshotTracker", "SnapshotCounter", "get_snapshot_counter", "is_snapshot_removed",
    "list_removed_snapshots",
]


@dataclass(frozen=True)
class SnapshotCounter:
    last_id: int
    removal_version: int
    purged_version: int


@dataclass(frozen=True)
class RemovedSnapshotRange:
    """Both ids are inclusive. `version` is that of the latest removal in the range."""

    pool_id: int
    first_id: int
    last_id: int
    version: int


class _NativeRange(ctypes.Structure):
    _fields_ = [
        ("pool_id", ctypes.c_uint32),
        ("first_id", ctypes.c_uint64),
        ("last_id", ctypes.c_uint64),
        ("version", ctypes.c_uint64),
    ]


def _read_ranges(function_name: str, *arguments: object) -> list[RemovedSnapshotRange]:
    items = read_native_list(function_name, _NativeRange, *arguments)
    return [RemovedSnapshotRange(item.pool_id, item.first_id, item.last_id, item.version) for item in items]


def get_snapshot_counter(subscriber: Subscriber, pool_id: int) -> SnapshotCounter:
    fields, current_map = (ctypes.c_uint64 * 3)(), ctypes.byref(subscriber.get_native_map())
    check_result(native.load_library().clustermap_get_snapshot_counter(current_map, ctypes.c_uint32(pool_id), fields))
    return SnapshotCounter(*fields)


def is_snapshot_removed(subscriber: Subscriber, pool_id: int, snapshot_id: int) -> bool:
    """True from the removal of the id until its purge."""
    is_removed, current_map = ctypes.c_bool(), ctypes.byref(subscriber.get_native_map())
    arguments = ctypes.c_uint32(pool_id), ctypes.c_uint64(snapshot_id), ctypes.byref(is_removed)
    check_result(native.load_library().clustermap_is_snapshot_removed(current_map, *arguments))
    return is_removed.value


def list_removed_snapshots(subscriber: Subscriber, pool_id: int) -> list[RemovedSnapshotRange]:
    """In ascending order."""
    current_map = ctypes.byref(subscriber.get_native_map())
    return _read_ranges("clustermap_list_removed_snapshots", current_map, ctypes.c_uint32(pool_id))


class RemovedSnapshotTracker(MapTracker):
    def take_removals(self) -> list[RemovedSnapshotRange]:
        """Returns the ids that have been removed since the previous call, of all pools. The first call lists all."""
        return self._advance_map(lambda *maps: _read_ranges("clustermap_list_newly_removed_snapshots", *maps))
