"""A subscription to the map, on libclustermap."""

import collections
import contextlib
import ctypes
import enum
import itertools
import math
import os
import secrets
import select
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat, PublicFormat

from clustermap import native
from clustermap.config import Address, load_config
from clustermap.interrupts import call_with_visitor, run_atomically

__all__ = ["Credentials", "Sections", "Subscriber", "SubscriptionError", "Update", "load_private_key"]

_SEED_SIZE = 32
_MAX_UNREAD_UPDATE_COUNT = 1024
_FINAL_CODES = {"unauthenticated", "revoked", "blocklisted", "forbidden", "wrong_cluster", "unsupported_version"}
# These are final only as a relay's refusal. As the result of a verification, another relay may do better.
_FINAL_REFUSAL_CODES = {"malformed", "hash_mismatch"}


class SubscriptionError(Exception):
    """`code` is that of the refusal, such as `revoked`, and `epoch` is the relay's newest at that time."""

    def __init__(self, code: str, description: str, epoch: int = 0) -> None:
        super().__init__(f"{code}: {description}")
        self.code = code
        self.epoch = epoch


@dataclass(frozen=True)
class Credentials:
    """The identity of a client (`client_name`) or a daemon (`daemon_id`). `private_key` is a 32-byte Ed25519 seed."""

    private_key: bytes = field(repr=False)
    client_name: str | None = None
    daemon_id: int | None = None
    instance_id: str = field(default_factory=lambda: secrets.token_hex(8))

    def __post_init__(self) -> None:
        if (self.client_name is None) == (self.daemon_id is None):
            raise ValueError("exactly one of client_name and daemon_id is required")
        if len(self.private_key) != _SEED_SIZE:
            raise ValueError(f"private_key has {len(self.private_key)} bytes, expected {_SEED_SIZE}")

    def get_public_key(self) -> bytes:
        key = Ed25519PrivateKey.from_private_bytes(self.private_key)
        return key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


def load_private_key(key_file: str | Path) -> bytes:
    """Returns the `private_key` of Credentials from an unencrypted PKCS #8 PEM file."""
    key = serialization.load_pem_private_key(Path(key_file).read_bytes(), password=None)
    if not isinstance(key, Ed25519PrivateKey):
        raise ValueError(f"{key_file} is not an Ed25519 private key")
    return key.private_bytes(Encoding.Raw, PrivateFormat.Raw, NoEncryption())


class Sections(enum.IntFlag):
    TOPOLOGY = 1
    POOLS = 2
    ACCESS = 4
    ALL = 7


@dataclass(frozen=True)
class Update:
    """A verified epoch. In `writes`, None deletes a record. A snapshot lists all records and may skip epochs."""

    epoch: int
    hash: bytes
    parent_hash: bytes
    writes: dict[bytes, bytes | None]
    is_snapshot: bool


@dataclass
class MapState:
    """The records of `sections` in one epoch."""

    sections: Sections
    epoch: int = 0
    hash: bytes = b""
    records: dict[bytes, bytes] = field(default_factory=dict)

    def apply_update(self, update: Update) -> None:
        run_atomically(*_list_update_steps(self, update))


def _list_update_steps(state: MapState, update: Update) -> list[Callable[[], object]]:
    """For `run_atomically`."""
    records = {} if update.is_snapshot else state.records
    values = {key: value for key, value in update.writes.items() if value is not None}
    deleted_keys = [key for key, value in update.writes.items() if value is None]
    pop_record: Callable[[bytes, None], object] = records.pop
    return [
        partial(records.update, values),
        partial(list, map(pop_record, deleted_keys, itertools.repeat(None))),
        partial(vars(state).update, records=records, epoch=update.epoch, hash=update.hash),
    ]


def check_result(error: int) -> None:
    if error != native.OK:
        raise SubscriptionError(native.get_error_name(error), native.get_error_message())


class Subscriber:
    """Follows the cluster of `config_file` (client.toml). Works only during calls, and is not thread-safe.

    `addresses` restricts it to those relays; by default it uses the host's agent, or the relays of the configuration
    and of the map. Iteration yields each Update. `state` is the newest map, which may be ahead of the last returned
    update. A refusal that a retry cannot fix, such as `revoked`, raises SubscriptionError. An exception from a signal
    handler propagates, `state` remains a complete epoch, and the next call continues with the following update.
    """

    def __init__(
        self,
        config_file: str | Path,
        credentials: Credentials,
        sections: Sections = Sections.ALL,
        addresses: Sequence[Address] | None = None,
    ) -> None:
        self._client = ctypes.c_void_p()
        self._map = native.Map()
        # Taken from the library but not applied to `state` yet, or else zeroed.
        self._pending_map = native.Map()
        load_config(config_file)  # Raises the same errors as the REST client.
        self.state = MapState(sections)
        self.last_error: SubscriptionError | None = None
        self._library = native.load_library()
        self._updates: collections.deque[Update] = collections.deque()
        self._returned_epoch = 0
        self._needs_snapshot = False  # The sections of `state` have changed since the last queued update.
        self._error_count = 0
        self._timeout_suffix = ""  # Why the subscriber is stale or disconnected.
        self._refusal: SubscriptionError | None = None
        relays = [(f"[{host}]:{port}" if ":" in host else f"{host}:{port}").encode() for host, port in addresses or ()]
        options = native.Options(
            struct_size=ctypes.sizeof(native.Options),
            config_file=os.fsencode(config_file),
            client_name=None if credentials.client_name is None else credentials.client_name.encode(),
            daemon_id=credentials.daemon_id or 0,
            sections=sections,
            key_seed=credentials.private_key,
            instance_id=credentials.instance_id.encode(),
            # An agent would confirm a barrier for a daemon whose `state` advances only during calls.
            agent_socket=None if credentials.daemon_id is None else b"",
            relays=(ctypes.c_char_p * len(relays))(*relays),
            relay_count=len(relays),
            queues_updates=True,
        )
        check_result(self._library.clustermap_open(ctypes.byref(options), ctypes.byref(self._client)))
        self._library.clustermap_get_map(self._client, ctypes.byref(self._map))
        self._poller = select.poll()
        self._poller.register(self._library.clustermap_get_descriptor(self._client), select.POLLIN)

    def __enter__(self) -> "Subscriber":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __del__(self) -> None:
        self.close()

    def __iter__(self) -> Iterator[Update]:
        while update := self.receive_update():
            yield update

    def close(self) -> None:
        if self._client:
            run_atomically(
                *(self._make_release_step(item) for item in (self._map, self._pending_map) if any(item.internal)),
                partial(self._library.clustermap_close, self._client),
                partial(setattr, self, "_client", ctypes.c_void_p()),
            )

    def is_stale(self) -> bool:
        """If this is false, `state` has every epoch that was acknowledged more than 3 s ago."""
        if not self._client:
            return True
        self._process_events(0)
        self._limit_unread_updates()
        if self._library.clustermap_is_stale(self._client):
            return True
        # An agent's store advances between calls.
        with self._hold_newest_map() as newest_map:
            if self._is_newer_map(newest_map):
                self._process_events(0)
            self._install_map(newest_map)
        self._limit_unread_updates()
        return False

    def receive_update(self, timeout_s: float = math.inf) -> Update | None:
        """Returns the next update, or None after `timeout_s`."""
        if not self._wait_until_queued(0, timeout_s):
            return None
        return self._take_updates(1)[0]

    def wait_for_epoch(self, epoch: int, timeout_s: float = 60) -> list[Update]:
        """Returns the updates up to the first of `epoch` or later. Raises TimeoutError after `timeout_s`.

        After an exception, the updates that have arrived remain for the next call.
        """
        if self._returned_epoch >= epoch:
            return []
        if not self._wait_until_queued(epoch, timeout_s):
            message = f"epoch {epoch} not received in {timeout_s} s; holding epoch {self.state.epoch}"
            raise TimeoutError(message + self._timeout_suffix) from self.last_error
        return self._take_updates(next(count for count, item in enumerate(self._updates, 1) if item.epoch >= epoch))

    def fetch_past_map(self, epoch: int, timeout_s: float = 30) -> MapState:
        """Raises SubscriptionError `not_found` if the cluster no longer retains `epoch`, or TimeoutError."""
        past_map = native.Map()
        arguments = ctypes.c_uint64(epoch), None, ctypes.byref(past_map)
        self.wait_for_result(
            lambda client: int(self._library.clustermap_fetch_past_map(client, *arguments)), epoch, timeout_s
        )
        state = MapState(self._get_sections(past_map))
        try:
            state.apply_update(self._read_update(past_map, past_map))
        finally:
            self._library.clustermap_release_map(ctypes.byref(past_map))
        return state

    def get_native_map(self) -> native.Map:
        """The map of `state`, for functions of the C interface. It is valid until the next call of another method."""
        self._require_open()
        return self._map

    def get_native_client(self) -> ctypes.c_void_p:
        """For functions of the C interface."""
        self._require_open()
        return self._client

    def wait_for_result(self, poll_result: Callable[[ctypes.c_void_p], int], epoch: int, timeout_s: float) -> None:
        """Once `state` has reached `epoch`, calls a function of the C interface until it is no longer pending."""
        self._require_open()
        deadline = time.monotonic() + timeout_s
        while self.state.epoch < epoch or (error := poll_result(self._client)) == native.PENDING:
            self._raise_refusal()
            if (remaining_s := deadline - time.monotonic()) <= 0:
                message = f"no result for epoch {epoch} in {timeout_s} s"
                raise TimeoutError(message + self._timeout_suffix) from self.last_error
            self._process_events(min(remaining_s, 60))
            self._limit_unread_updates()
        check_result(error)

    def _wait_until_queued(self, epoch: int, timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while not self._updates or self.state.epoch < epoch:
            self._raise_refusal()
            self._process_events(min(max(deadline - time.monotonic(), 0), 60))
            if not self._refusal and time.monotonic() >= deadline:
                return bool(self._updates) and self.state.epoch >= epoch
        return True

    def _take_updates(self, count: int) -> list[Update]:
        updates = list(itertools.islice(self._updates, count))
        run_atomically(partial(setattr, self, "_returned_epoch", updates[-1].epoch), *[self._updates.popleft] * count)
        return updates

    def _limit_unread_updates(self) -> None:
        """For the calls that return no update. A snapshot replaces the queue once that exceeds the limit."""
        if len(self._updates) > _MAX_UNREAD_UPDATE_COUNT:
            self._updates = collections.deque([self._read_update(self._map, self._map)])

    def _get_sections(self, native_map: native.Map) -> Sections:
        return Sections(self._library.clustermap_get_sections(ctypes.byref(native_map)))

    def _is_newer_map(self, native_map: native.Map) -> bool:
        epoch: int = self._library.clustermap_get_epoch(ctypes.byref(native_map))
        has_other_sections = epoch == self.state.epoch > 0 and self._get_sections(native_map) != self.state.sections
        return epoch > self.state.epoch or has_other_sections

    def _require_open(self) -> None:
        if not self._client:
            raise ValueError("the subscriber is closed")

    def _raise_refusal(self) -> None:
        if refusal := self._refusal:
            self._refusal = None
            raise refusal

    def _process_events(self, timeout_s: float) -> None:
        self._require_open()
        # The descriptor does not signal the updates that an interrupted call has left.
        previous_count = len(self._updates)
        self._install_queued_maps()
        self._poller.poll(0 if len(self._updates) > previous_count else math.ceil(timeout_s * 1000))
        check_result(self._library.clustermap_process_events(self._client))
        self._install_queued_maps()

        status = native.Status()
        check_result(self._library.clustermap_get_status(self._client, ctypes.byref(status)))
        if status.error != native.OK and status.error_count != self._error_count:
            code = native.get_error_name(status.error)
            self.last_error = SubscriptionError(code, status.error_message.decode(errors="replace"), status.error_epoch)
            if code in _FINAL_CODES or (code in _FINAL_REFUSAL_CODES and status.error_epoch != 0):
                self._refusal = self.last_error
        self._error_count = status.error_count
        self._timeout_suffix = f" ({status.error_message.decode(errors='replace')})" if status.error_message else ""

    def _install_queued_maps(self) -> None:
        if any(self._pending_map.internal):
            self._install_pending_map()
        while self._library.clustermap_take_update(self._client, ctypes.byref(self._pending_map)) == native.OK:
            self._install_pending_map()
        # The library queues each epoch once, even if its sections change.
        with self._hold_newest_map() as newest_map:
            if self._library.clustermap_get_epoch(ctypes.byref(newest_map)) == self.state.epoch:
                self._install_map(newest_map)

    @contextlib.contextmanager
    def _hold_newest_map(self) -> Iterator[native.Map]:
        newest_map = native.Map()
        try:
            self._library.clustermap_get_map(self._client, ctypes.byref(newest_map))
            yield newest_map
        finally:
            self._library.clustermap_release_map(ctypes.byref(newest_map))

    def _install_map(self, new_map: native.Map) -> None:
        if self._is_newer_map(new_map):
            self._library.clustermap_copy_map(ctypes.byref(new_map), ctypes.byref(self._pending_map))
            self._install_pending_map()

    def _install_pending_map(self) -> None:
        """Applies it to `state`, and queues the update of a new epoch. After an exception, it is still pending."""
        new_map = self._pending_map
        if self._is_newer_map(new_map):
            update = self._read_update(new_map if self._needs_snapshot else self._map, new_map)
            steps = _list_update_steps(self.state, update)
            if update.epoch > self.state.epoch:
                steps.append(partial(self._updates.append, update))
            steps.append(partial(setattr, self, "_needs_snapshot", update.epoch == self.state.epoch))
            steps.append(partial(setattr, self.state, "sections", self._get_sections(new_map)))
            steps += [partial(setattr, self, "_map", new_map), self._make_release_step(self._map)]
        else:
            steps = [self._make_release_step(new_map)]
        run_atomically(*steps, partial(setattr, self, "_pending_map", native.Map()))

    def _make_release_step(self, released_map: native.Map) -> Callable[[], object]:
        return partial(self._library.clustermap_release_map, ctypes.byref(released_map))

    def _read_update(self, previous_map: native.Map, new_map: native.Map) -> Update:
        """Returns a snapshot unless `new_map` directly follows `previous_map`."""
        writes: dict[bytes, bytes | None] = {}

        def add_write(_: int, key: int, key_size: int, value: int | None, value_size: int) -> None:
            writes[ctypes.string_at(key, key_size)] = None if value is None else ctypes.string_at(value, value_size)

        def collect_writes(function: Callable[..., int], *arguments: object) -> int:
            return call_with_visitor(
                lambda visitor: function(*arguments, visitor, None), native.RecordVisitor, add_write
            )

        previous, current = ctypes.byref(previous_map), ctypes.byref(new_map)
        is_snapshot = collect_writes(self._library.clustermap_visit_changes, previous, current) != native.OK
        if is_snapshot:
            check_result(collect_writes(self._library.clustermap_visit_records, current, b""))
        epoch_hash, parent_hash = (ctypes.create_string_buffer(native.HASH_SIZE) for _ in range(2))
        self._library.clustermap_get_hashes(current, epoch_hash, parent_hash)
        return Update(
            self._library.clustermap_get_epoch(current),
            epoch_hash.raw,
            parent_hash.raw if any(parent_hash.raw) else b"",
            writes,
            is_snapshot,
        )
