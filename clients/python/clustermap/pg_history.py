"""A PG's past intervals and a daemon's PGs. include/clustermap/pg_history.h defines the terms."""

import ctypes
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from functools import partial
from typing import NamedTuple

from clustermap import native
from clustermap.interrupts import call_with_visitor, run_atomically
from clustermap.peering import convert_mapping
from clustermap.subscriber import Subscriber, check_result

__all__ = ["DaemonPgs", "PgChanges", "PgId", "PgInterval", "fetch_past_intervals"]


class PgId(NamedTuple):
    pool_id: int
    pg: int


class PgChanges(NamedTuple):
    """The PGs in `changed` remain with the daemon, and may have started a new interval."""

    added: list[PgId]
    removed: list[PgId]
    changed: list[PgId]


@dataclass(frozen=True)
class PgInterval:
    """Before a split, `pg` is the ancestor that had the PG's objects. None stands for a daemon that is down."""

    first_epoch: int
    last_epoch: int
    pg: int
    daemons: list[int | None]
    up: list[int | None]
    acting: list[int | None]
    primary: int | None
    min_size: int
    may_have_served_writes: bool


def _convert_interval(interval: native.PgInterval) -> PgInterval:
    return PgInterval(
        interval.first_epoch,
        interval.last_epoch,
        **asdict(convert_mapping(interval.mapping)),
        min_size=interval.min_size,
        may_have_served_writes=interval.may_have_served_writes,
    )


def fetch_past_intervals(
    subscriber: Subscriber, pgs: Sequence[tuple[int, int]], first_epoch: int, last_epoch: int, timeout_s: float = 30
) -> list[list[PgInterval]]:
    """Returns one list for each (pool id, PG) in `pgs`. Raises SubscriptionError or TimeoutError."""
    ids = (native.PgId * len(pgs))(*(native.PgId(*pg) for pg in pgs))
    epochs = ctypes.c_uint64(first_epoch), ctypes.c_uint64(last_epoch)
    count = ctypes.c_size_t()
    intervals = (native.PgInterval * 0)()

    def poll_intervals(client: ctypes.c_void_p) -> int:
        nonlocal intervals
        while True:
            arguments = ids, ctypes.c_size_t(len(ids)), *epochs, intervals, ctypes.c_size_t(len(intervals))
            error = int(native.load_library().clustermap_fetch_past_intervals(client, *arguments, ctypes.byref(count)))
            if error != native.BUFFER_TOO_SMALL:
                return error
            intervals = (native.PgInterval * count.value)()

    subscriber.wait_for_result(poll_intervals, last_epoch, timeout_s)
    lists: list[list[PgInterval]] = [[] for _ in pgs]
    for interval in intervals:
        lists[interval.pg_index].append(_convert_interval(interval))
    return lists


class DaemonPgs:
    """The PGs that have one daemon in their placement or acting set, kept without placing every PG again."""

    def __init__(self, daemon_id: int) -> None:
        self._handle = ctypes.c_void_p()
        self._map = native.Map()  # The map of `pgs`; zeroed before the first update.
        self._library = native.load_library()
        self._daemon_id = daemon_id
        self._is_handle_ahead = False
        self._reset_handle()
        self.pgs: set[PgId] = set()

    def __del__(self) -> None:
        if self._handle:
            self._library.clustermap_destroy_daemon_pgs(self._handle)
        if any(self._map.internal):
            self._library.clustermap_release_map(ctypes.byref(self._map))

    def update_map(self, subscriber: Subscriber) -> PgChanges:
        """Advances `pgs` to `subscriber.state`. If that skips epochs, every remaining PG is `changed`.

        After an exception, `pgs` is unchanged, and the next call returns the changes.
        """
        changes = PgChanges([], [], [])
        current_map, own_map = ctypes.byref(subscriber.get_native_map()), ctypes.byref(self._map)
        if self._is_handle_ahead:
            self._reset_handle()
        self._is_handle_ahead = True
        error = call_with_visitor(
            lambda visitor: int(self._library.clustermap_update_daemon_pgs(self._handle, current_map, visitor, None)),
            native.PgVisitor,
            lambda _, pool_id, pg, change: changes[change].append(PgId(pool_id, pg)),
        )
        check_result(error)
        run_atomically(
            partial(self.pgs.difference_update, changes.removed),
            partial(self.pgs.update, changes.added),
            *([partial(self._library.clustermap_release_map, own_map)] if any(self._map.internal) else []),
            partial(self._library.clustermap_copy_map, current_map, own_map),
            partial(setattr, self, "_is_handle_ahead", False),
        )
        return changes

    def _reset_handle(self) -> None:
        """Replaces the native state with that of `pgs`."""
        previous_handle, self._handle = self._handle, ctypes.c_void_p()
        if previous_handle:
            self._library.clustermap_destroy_daemon_pgs(previous_handle)
        daemon_id = ctypes.c_uint32(self._daemon_id)
        check_result(self._library.clustermap_create_daemon_pgs(daemon_id, ctypes.byref(self._handle)))
        if any(self._map.internal):
            check_result(self._library.clustermap_update_daemon_pgs(self._handle, ctypes.byref(self._map), None, None))
