"""Loopback port ranges that concurrent test processes do not share."""

import random
import socket

RANGE_SIZE = 100


class PortRange:
    """RANGE_SIZE ports below the ephemeral range, reserved by keeping the first one bound."""

    def __init__(self) -> None:
        self._reservation = socket.socket()
        candidates = range(10000, 23000, RANGE_SIZE)
        for self._first_port in random.SystemRandom().sample(candidates, len(candidates)):
            try:
                self._reservation.bind(("127.0.0.1", self._first_port))
            except OSError:
                continue
            self._next_port = self._first_port + 1
            return
        raise RuntimeError("every port range is reserved")

    def allocate_ports(self, count: int = 1) -> int:
        """Returns the first of `count` consecutive ports."""
        self._next_port += count
        if self._next_port > self._first_port + RANGE_SIZE:
            raise RuntimeError(f"a cluster has at most {RANGE_SIZE} ports")
        return self._next_port - count

    def close(self) -> None:
        self._reservation.close()
