"""A DNS server for tests that run in a network namespace of their own."""

import ipaddress
import socket
import struct
import threading

TYPE_A, TYPE_AAAA = 1, 28
HEADER_SIZE = 12


class NameServer:
    """Answers from `addresses_by_name`, with NXDOMAIN for other names. Drops the queries that `is_silent` selects."""

    def __init__(self, host):
        self.addresses_by_name = {}
        self.is_silent = lambda name, record_type: False
        self.is_failing = lambda name: False  # Selects the queries that get SERVFAIL.
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.bind((host, 53))
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def _serve_queries(self):
        while True:
            query, sender = self._socket.recvfrom(512)
            if response := self._make_response(query):
                self._socket.sendto(response, sender)

    def _make_response(self, query):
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
        header = query[:2] + struct.pack("!HHHHH", flags, 1, len(answers), 0, 0)
        return header + query[HEADER_SIZE:offset + 5] + b"".join(answers)
