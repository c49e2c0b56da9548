"""Keeps the machines of a benchmark in step. They run the same program, and exchange only data."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import wait_until

MEMBER_COUNT = 5
CLOCK_SAMPLE_COUNT = 20
JOIN_TIMEOUT_S = 120


class Link:
    """JSON lines on a TCP connection."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._connection = connection
        self._input = connection.makefile()

    def send_value(self, value: object) -> None:
        self._connection.sendall(json.dumps(value).encode() + b"\n")

    def receive_value(self) -> Any:
        if not (line := self._input.readline()):
            raise ConnectionError("another machine has left the benchmark; see its output")
        return json.loads(line)

    def measure_clock_offset_ns(self) -> int:
        """Uses the sample with the shortest round trip."""
        samples = []
        for _ in range(CLOCK_SAMPLE_COUNT):
            send_time_ns = time.monotonic_ns()
            self.send_value(None)
            remote_time_ns: int = self.receive_value()
            round_trip_ns = time.monotonic_ns() - send_time_ns
            samples.append((round_trip_ns, remote_time_ns - send_time_ns - round_trip_ns // 2))
        return min(samples)[1]


class Group:
    """The first host sends the load, the next five are the members, and each further one is a rack.

    Every machine must call the methods in the same order.
    """

    def __init__(self, hosts: list[str], index: int, port: int) -> None:
        self.hosts = hosts
        self.index = index
        self.member_hosts = hosts[1:1 + MEMBER_COUNT]
        self.rack_hosts = hosts[1 + MEMBER_COUNT:]
        self.is_coordinator = index == 0
        self.is_member = 1 <= index <= MEMBER_COUNT
        self.rack_index = index - 1 - MEMBER_COUNT if index > MEMBER_COUNT else None
        if self.is_coordinator:
            with socket.create_server(("", port), backlog=len(hosts)) as listener:
                listener.settimeout(JOIN_TIMEOUT_S)
                links = [Link(listener.accept()[0]) for _ in hosts[1:]]
            self._links = sorted(links, key=Link.receive_value)
        else:
            connection = wait_until(lambda: socket.create_connection((hosts[0], port)), hosts[0], JOIN_TIMEOUT_S)
            self._links = [Link(connection)]
            self._links[0].send_value(index)

    def gather_values(self, value: object) -> list[Any]:
        """Returns each machine's `value` on the coordinator, and an empty list elsewhere."""
        if self.is_coordinator:
            return [value, *(link.receive_value() for link in self._links)]
        self._links[0].send_value(value)
        return []

    def broadcast_value(self, value: object = None) -> Any:
        """Returns the coordinator's `value`."""
        if not self.is_coordinator:
            return self._links[0].receive_value()
        for link in self._links:
            link.send_value(value)
        return value

    def wait_for_all(self) -> None:
        self.gather_values(None)
        self.broadcast_value()

    def measure_clock_offsets_ns(self) -> list[int]:
        """Returns each machine's monotonic time minus the coordinator's there, and an empty list elsewhere."""
        if self.is_coordinator:
            with ThreadPoolExecutor(4) as executor:
                return [0, *executor.map(Link.measure_clock_offset_ns, self._links)]
        for _ in range(CLOCK_SAMPLE_COUNT):
            self._links[0].receive_value()
            self._links[0].send_value(time.monotonic_ns())
        return []
