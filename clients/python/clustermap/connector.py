"""TCP connections to a name, within a timeout that includes the lookup."""

import errno
import itertools
import os
import selectors
import socket
import threading
import time
from typing import Any

from clustermap.workers import start_thread

_REFRESH_INTERVAL_S = 5.0
_NEXT_ADDRESS_DELAY_S = 0.2

_Target = tuple[socket.AddressFamily, Any]


class LookupTimeoutError(TimeoutError):
    """The name has no known address yet. Its lookup continues."""


class Connector:
    """Keeps the last good addresses of `host`, and races them. Thread-safe.

    getaddrinfo has no timeout, so each lookup runs in a daemon thread that nothing waits for once an address is known.
    """

    def __init__(self, host: str, port: int) -> None:
        self._host, self._port = host, port
        self._targets: list[_Target] = []
        self._lookup: threading.Thread | None = None
        self._lookup_error: OSError = socket.gaierror(socket.EAI_AGAIN, "the lookup has not finished")
        self._refresh_time = 0.0
        self._attempt_numbers = itertools.count()

    def open_socket(self, timeout_s: float) -> socket.socket:
        """Raises OSError. Successive calls start at different addresses."""
        deadline = time.monotonic() + timeout_s
        targets = self._get_targets(timeout_s)
        index = next(self._attempt_numbers) % len(targets)
        connected_socket = _race_targets(targets[index:] + targets[:index], deadline)
        connected_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connected_socket.settimeout(timeout_s)
        return connected_socket

    def _get_targets(self, timeout_s: float) -> list[_Target]:
        lookup = self._lookup
        if lookup is None or (not lookup.is_alive() and time.monotonic() >= self._refresh_time):
            lookup = self._lookup = start_thread(self._look_up_host, "clustermap-lookup")
        if not self._targets:
            lookup.join(timeout_s)
        if not self._targets:
            raise LookupTimeoutError() if lookup.is_alive() else self._lookup_error
        return self._targets

    def _look_up_host(self) -> None:
        try:
            entries = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
        except OSError as error:
            self._lookup_error = error
        else:
            self._targets = list(dict.fromkeys((entry[0], entry[4]) for entry in entries))
            self._refresh_time = time.monotonic() + _REFRESH_INTERVAL_S


def _start_connection(target: _Target) -> socket.socket:
    pending_socket = socket.socket(target[0], socket.SOCK_STREAM)
    pending_socket.setblocking(False)
    if (error_number := pending_socket.connect_ex(target[1])) not in (0, errno.EINPROGRESS):
        pending_socket.close()
        raise OSError(error_number, os.strerror(error_number))
    return pending_socket


def _race_targets(targets: list[_Target], deadline: float) -> socket.socket:
    """Starts the next target when the previous one has failed or has not answered for _NEXT_ADDRESS_DELAY_S."""
    last_error = OSError()
    with selectors.DefaultSelector() as selector:
        try:
            while targets or selector.get_map():
                try:
                    if targets:
                        pending_socket = _start_connection(targets.pop(0))
                        selector.register(pending_socket, selectors.EVENT_WRITE, pending_socket)
                except OSError as error:
                    last_error = error
                    continue
                remaining_s = max(deadline - time.monotonic(), 0)
                events = selector.select(min(remaining_s, _NEXT_ADDRESS_DELAY_S) if targets else remaining_s)
                if not events and time.monotonic() >= deadline:
                    raise TimeoutError()
                for key, _ in events:
                    ready_socket: socket.socket = selector.unregister(key.data).data
                    if (error_number := ready_socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)) == 0:
                        return ready_socket
                    ready_socket.close()
                    last_error = OSError(error_number, os.strerror(error_number))
        finally:
            for key in selector.get_map().values():
                key.data.close()
    raise last_error
