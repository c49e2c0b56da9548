"""A lossless TCP link with a limited rate."""

import contextlib
import socket
import threading
import time

CHUNK_BYTES = 1024


class SlowLink:
    """Forwards connections from `port` to `target_port` on loopback.

    `bytes_per_second` limits each direction of each connection; it may be changed at any time, and None lifts it.
    While `max_connection_bytes` is set, a connection closes once it has forwarded that many bytes in one direction.
    """

    def __init__(self, port: int, target_port: int, bytes_per_second: float | None = None) -> None:
        self.port = port
        self.bytes_per_second = bytes_per_second
        self.max_connection_bytes: int | None = None
        self.delay_s = 0.0  # After each read.
        self.exhausted_connection_count = 0
        self.forwarded_bytes = 0
        self._counter_lock = threading.Lock()
        self._target_port = target_port
        self._listener = socket.create_server(("127.0.0.1", port))
        self._sockets = [self._listener]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self) -> None:
        self._close_sockets(*self._sockets)

    def reset_connections(self) -> None:
        self._close_sockets(*self._sockets[1:])

    @staticmethod
    def _close_sockets(*sockets: socket.socket) -> None:
        for open_socket in sockets:
            with contextlib.suppress(OSError), open_socket:
                open_socket.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                source = self._listener.accept()[0]
                try:
                    target = socket.create_connection(("127.0.0.1", self._target_port))
                except ConnectionError:
                    source.close()
                    continue
                self._sockets += [source, target]
                for ends in ((source, target), (target, source)):
                    threading.Thread(target=self._forward_bytes, args=ends, daemon=True).start()

    def _forward_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            limited_bytes = 0
            while data := source.recv(1 << 16):
                if self.delay_s:
                    time.sleep(self.delay_s)
                if (max_bytes := self.max_connection_bytes) is not None:
                    data = data[: max_bytes - limited_bytes]
                    limited_bytes += len(data)
                is_exhausted = limited_bytes == max_bytes
                with self._counter_lock:
                    self.forwarded_bytes += len(data)
                    self.exhausted_connection_count += is_exhausted
                while data and (rate := self.bytes_per_second):
                    chunk, data = data[:CHUNK_BYTES], data[CHUNK_BYTES:]
                    target.sendall(chunk)
                    time.sleep(len(chunk) / rate)
                target.sendall(data)
                if is_exhausted:
                    break
        self._close_sockets(source, target)
