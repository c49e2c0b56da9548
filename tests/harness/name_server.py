"""A DNS server for tests that run in a network namespace of their own."""

import contextlib
import ipaddress
import socket
import struct
import threading
import time

TYPE_A, TYPE_AAAA = 1, 28
HEADER_SIZE = 12


class NameServer:
    """Answers from `addresses_by_name`, with NXDOMAIN for other names. Drops the queries that `is_silent` selects."""

    def __init__(self, host):
        self.addresses_by_name = {}
        self.is_silent = lambda name, record_type: False
        self.is_failing = lambda name: False  # Selects the queries that get SERVFAIL.
        self.delay_s = 0  # Of each response.
        self.is_udp_dropped = False
        self.is_udp_truncated = False
        self.resets_connections = False  # Sends FIN and then RST, after which a write raises SIGPIPE.
        self.reset_count = 0
        self._listener = socket.create_server((host, 53))
        threading.Thread(target=self._accept_connections, daemon=True).start()
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((host, 53))
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def _serve_queries(self):
        while True:
            query, sender = self._socket.recvfrom(512)
            if self.is_udp_dropped or not (response := self._make_response(query, self.is_udp_truncated)):
                continue
            if self.delay_s:
                threading.Timer(self.delay_s, self._socket.sendto, (response, sender)).start()
            else:
                self._socket.sendto(response, sender)

    def _accept_connections(self):
        while True:
            connection = self._listener.accept()[0]
            if self.resets_connections:
                self._reset_connection(connection)
            else:
                threading.Thread(target=self._serve_connection, args=(connection,), daemon=True).start()

    def _reset_connection(self, connection):
        with connection, contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_WR)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.reset_count += 1

    def _serve_connection(self, connection):
        with connection, contextlib.suppress(OSError):
            while header := connection.recv(2, socket.MSG_WAITALL):
                if response := self._make_response(connection.recv(int.from_bytes(header, "big"), socket.MSG_WAITALL)):
                    time.sleep(self.delay_s)
                    connection.sendall(len(response).to_bytes(2, "big") + response)

    def _make_response(self, query, is_truncated=False):
        labels, offset = [], HEADER_SIZE
        while size := query[offset]:
            labels.append(query[offset + 1:offset + 1 + size].decode())
            offset += 1 + size
        name = ".".join(labels).lower()
        (record_type,) = struct.unpack_from("!H", query, offset + 1)
        if self.is_silent(name, record_type):
            return None
        addresses = [ipaddress.ip_address(address).packed for address in self.addresses_by_name.get(name, [])]
        answers = [
            struct.pack("!HHHIH", 0xC000 | HEADER_SIZE, record_type, 1, 0, len(address)) + address
            for address in addresses
            if record_type == (TYPE_A if len(address) == 4 else TYPE_AAAA)
        ]
        flags = 0x8580 if name in self.addresses_by_name else 0x8583
        if self.is_failing(name):
            flags, answers = 0x8582, []
        if is_truncated:
            flags, answers = flags | 0x200, []
        header = query[:2] + struct.pack("!HHHHH", flags, 1, len(answers), 0, 0)
        return header + query[HEADER_SIZE:offset + 5] + b"".join(answers)
