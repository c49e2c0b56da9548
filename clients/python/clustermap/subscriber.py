"""A subscription to the map that verifies every epoch and resumes on another relay."""

import contextlib
import math
import random
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from clustermap.config import Address, create_tls_context, load_config, parse_address
from clustermap.map_state import MapState, Sections, Update
from clustermap.records import Member, Relay, select_records
from clustermap.relay_connection import Credentials, RelayConnection, SubscriptionError, load_private_key

__all__ = ["Credentials", "Sections", "Subscriber", "SubscriptionError", "Update", "load_private_key"]

_SUBSCRIBER_PORT_OFFSET = 2
_SILENCE_TIMEOUT_S = 5.0
_MAX_RETRY_DELAY_S = 2.0
_PROBE_DELAY_RANGE_S = (1.0, 5.0)
_RETRYABLE_CODES = {"overloaded", "unavailable", "invalid_data"}


def _list_relay_addresses(records: dict[bytes, bytes]) -> Iterator[Address]:
    with contextlib.suppress(ValueError):
        for member in select_records(records, Member):
            host, port = parse_address(member.address)
            yield host, port + _SUBSCRIBER_PORT_OFFSET
        for relay in select_records(records, Relay):
            with contextlib.suppress(ValueError):
                yield parse_address(relay.address, max_port=65535)


class Subscriber:
    """Follows the cluster of `config_file` (client.toml). Works only during calls, and is not thread-safe.

    `addresses` restricts it to those relays; by default it uses those of the configuration and of the map.
    Iteration yields each Update. A refusal that a retry cannot fix, such as `revoked`, raises SubscriptionError.
    """

    def __init__(
        self,
        config_file: str | Path,
        credentials: Credentials,
        sections: Sections = Sections.ALL,
        addresses: Sequence[Address] | None = None,
    ) -> None:
        config = load_config(config_file)
        self.state = MapState(sections)
        self.last_error: Exception | None = None
        self._cluster_id = config.cluster_id
        self._tls_context = create_tls_context(config)
        self._credentials = credentials
        self._fixed_addresses = addresses
        self._member_addresses = [(host, port + _SUBSCRIBER_PORT_OFFSET) for host, port in config.members]
        self._untried_addresses: list[Address] = []
        self._connection: RelayConnection | None = None
        self._heartbeat: Any = None
        self._chunks: list[Any] = []
        self._failure_count = 0
        self._input_time = self._next_attempt_time = time.monotonic()

    def __enter__(self) -> "Subscriber":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Update]:
        while update := self.receive_update():
            yield update

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = self._heartbeat = None

    def is_stale(self) -> bool:
        """False only after catching up with a relay that has quorum and has sent a frame in the last 5 s."""
        return not self._is_relay_fresh() or self.state.epoch < self._heartbeat.epoch

    def receive_update(self, timeout_s: float = math.inf) -> Update | None:
        """Advances `state` by one update and returns it, or returns None after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                if update := self._process_event(deadline):
                    return update
            except (OSError, SubscriptionError) as error:
                self.close()
                self._record_failure(error)
                if isinstance(error, SubscriptionError) and error.code not in _RETRYABLE_CODES:
                    raise
            if time.monotonic() >= deadline:
                return None

    def wait_for_epoch(self, epoch: int, timeout_s: float = 60) -> list[Update]:
        """Returns the updates received until `state` is at `epoch` or later. Raises TimeoutError after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        updates = []
        while self.state.epoch < epoch:
            if (update := self.receive_update(deadline - time.monotonic())) is None:
                raise TimeoutError(
                    f"epoch {epoch} not received in {timeout_s} s; holding epoch {self.state.epoch}"
                ) from self.last_error
            updates.append(update)
        return updates

    def _is_relay_fresh(self) -> bool:
        is_silent = time.monotonic() - self._input_time > _SILENCE_TIMEOUT_S
        return self._heartbeat is not None and not self._heartbeat.stale and not is_silent

    def _process_event(self, deadline: float) -> Update | None:
        if self._connection is None:
            time.sleep(max(0, min(deadline, self._next_attempt_time) - time.monotonic()))
        else:
            with contextlib.suppress(TimeoutError):
                return self._handle_event(self._connection, min(deadline - time.monotonic(), 0.5))
        if not self._is_relay_fresh() and time.monotonic() >= self._next_attempt_time:
            self._try_next_relay()
        return None

    def _handle_event(self, connection: RelayConnection, timeout_s: float) -> Update | None:
        event = connection.receive_event(timeout_s)
        if self._is_relay_fresh():
            self._delay_probe()
        self._input_time = time.monotonic()
        match event.WhichOneof("body"):
            case "heartbeat":
                self._heartbeat = event.heartbeat
            case "delta":
                update = self.state.apply_delta(event.delta)
                self._failure_count = 0
                return update
            case "snapshot_chunk":
                self._chunks[event.snapshot_chunk.chunk_index:] = [event.snapshot_chunk]
                if event.snapshot_chunk.is_last:
                    chunks, self._chunks = self._chunks, []
                    return self.state.apply_snapshot(chunks)
            case "report_held_epoch":
                connection.send_request(held_epoch=self.state.epoch)
            case "disconnect":
                raise SubscriptionError(event.disconnect.code, event.disconnect.message, event.disconnect.epoch)
        return None

    def _try_next_relay(self) -> None:
        """An existing connection is replaced only by one to a relay that is not stale."""
        if not self._untried_addresses:
            addresses = self._fixed_addresses or {*self._member_addresses, *_list_relay_addresses(self.state.records)}
            self._untried_addresses = random.sample(list(addresses), len(addresses))
        try:
            connection = RelayConnection(self._untried_addresses.pop(), self._tls_context, _SILENCE_TIMEOUT_S)
        except OSError as error:
            self._record_failure(error)
            return
        self._delay_probe()
        if self._connection is not None and connection.greeting.stale:
            connection.close()
            return
        self.close()
        self._connection = connection
        hello = self._credentials.make_hello(self._cluster_id, connection.greeting.challenge)
        cursor = {"sections": int(self.state.sections), "epoch": self.state.epoch, "hash": self.state.hash}
        connection.send_request(hello=hello | cursor)

    def _record_failure(self, error: Exception) -> None:
        self.last_error = error
        if self._connection is not None:
            self._delay_probe()
            return
        self._failure_count += 1
        max_delay_s = min(0.025 * 2 ** min(self._failure_count, 10), _MAX_RETRY_DELAY_S)
        self._next_attempt_time = time.monotonic() + random.uniform(0, max_delay_s)

    def _delay_probe(self) -> None:
        self._next_attempt_time = time.monotonic() + random.uniform(*_PROBE_DELAY_RANGE_S)
