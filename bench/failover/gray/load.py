"""An open-loop load of writes, in turn through every member."""

import asyncio
import itertools
import json
import math
import random
import re
import ssl
import time
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

ATTEMPT_TIMEOUT_S = 2
RETRY_DELAY_S = 0.02
DRAIN_TIMEOUT_S = 20
IDLE_CONNECTION_COUNT = 30


class HttpPool:
    def __init__(self, host: str, port: int, tls_context: ssl.SSLContext | None, headers: str) -> None:
        self._host, self._port, self._tls_context, self._headers = host, port, tls_context, headers
        self._idle_connections: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    def close(self) -> None:
        while self._idle_connections:
            self._idle_connections.pop()[1].transport.abort()

    async def open_connections(self) -> None:
        for _ in range(IDLE_CONNECTION_COUNT):
            self._idle_connections.append(await self._open_connection())

    async def _open_connection(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(self._host, self._port, ssl=self._tls_context)

    async def send_request(self, method: str, path: str, body: Any = None, headers: str = "") -> Any:
        """Returns the decoded body, or None unless HTTP 200 arrives within ATTEMPT_TIMEOUT_S."""
        data = b"" if body is None else json.dumps(body).encode()
        head = f"{method} {path} HTTP/1.1\r\nHost: {self._host}\r\nContent-Length: {len(data)}\r\n"
        writer = None
        try:
            async with asyncio.timeout(ATTEMPT_TIMEOUT_S):
                is_idle = bool(self._idle_connections)
                reader, writer = self._idle_connections.pop(0) if is_idle else await self._open_connection()
                writer.write(f"{head}{self._headers}{headers}\r\n".encode() + data)
                response_head = await reader.readuntil(b"\r\n\r\n")
                length = re.search(rb"Content-Length: (\d+)", response_head)
                if length is None:
                    raise ConnectionError("the response has no Content-Length")
                response = await reader.readexactly(int(length[1]))
        except (OSError, EOFError):
            if writer is not None:
                writer.transport.abort()
            return None
        self._idle_connections.append((reader, writer))
        return json.loads(response) if response_head.startswith(b"HTTP/1.1 200") else None


class Write(NamedTuple):
    first_index: int
    scheduled_time: float
    latency_s: float  # Infinite if it was never committed.


async def run_load(
    pools: list[HttpPool], send_write: Callable[[HttpPool, int], Awaitable[bool]], rate: float, end_time: float
) -> list[Write]:
    """A failed attempt is repeated on the next member."""
    writes: list[Write] = []

    async def commit_write(number: int) -> None:
        for attempt in itertools.count():
            if await send_write(pools[(number + attempt) % len(pools)], number):
                break
            await asyncio.sleep(RETRY_DELAY_S * attempt)
        writes[number] = writes[number]._replace(latency_s=time.monotonic() - writes[number].scheduled_time)

    await asyncio.gather(*(pool.open_connections() for pool in pools))
    tasks = []
    scheduled_time = time.monotonic()
    while (scheduled_time := scheduled_time + random.expovariate(rate)) < end_time:
        await asyncio.sleep(scheduled_time - time.monotonic())
        writes.append(Write(len(writes) % len(pools), scheduled_time, math.inf))
        tasks.append(asyncio.create_task(commit_write(len(writes) - 1)))
    await asyncio.wait(tasks, timeout=DRAIN_TIMEOUT_S)
    for pool in pools:
        pool.close()
    return writes
