"""Many HTTPS connections in one process, an open-loop writer, and figures."""

import asyncio
import collections
import contextlib
import json
import os
import time
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from harness import Member

Row = dict[str, object]


class Connection(NamedTuple):
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    token: str

    async def send_request(self, target: str, command: Any = None) -> tuple[int, Any]:
        """Sends a GET, or a POST of `command`. Returns the status and the JSON body."""
        body = "" if command is None else json.dumps(command)
        header = f"{'POST' if body else 'GET'} {target} HTTP/1.1\r\nHost: map\r\nAuthorization: Bearer {self.token}\r\n"
        self.writer.write(f"{header}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        response_header = (await self.reader.readuntil(b"\r\n\r\n")).lower()
        length = int(response_header.split(b"content-length:")[1].split()[0])
        return int(response_header[9:12]), json.loads(await self.reader.readexactly(length))


class Commit(NamedTuple):
    """The times are those of time.monotonic(), which all processes share."""

    command: Any
    epoch: int
    scheduled_time: float
    answer_time: float


async def open_connections(member: Member, token: str, count: int) -> list[Connection]:
    semaphore = asyncio.Semaphore(16)

    async def open_connection() -> Connection:
        async with semaphore:
            streams = await asyncio.open_connection("127.0.0.1", member.https_port, ssl=member.cluster.tls_context)
            return Connection(*streams, token)

    return await asyncio.gather(*(open_connection() for _ in range(count)))


async def send_commands(
    member: Member,
    rate: float,
    duration_s: float,
    make_command: Callable[[], Any],
    on_commit: Callable[[Commit], Awaitable[None]] | None = None,
) -> list[Commit]:
    """Sends at fixed times, whether or not earlier commands are answered. Every command must be applied."""
    connections: asyncio.Queue[Connection] = asyncio.Queue()
    connection_count = 1 + int(rate / 5)
    for connection in await open_connections(member, member.cluster.admin_token, connection_count):
        connections.put_nowait(connection)

    async def send_command(scheduled_time: float) -> Commit:
        connection, command = await connections.get(), make_command()
        while (answer := await connection.send_request("/v1/commands", command))[0] in (429, 503):
            await asyncio.sleep(0.05)
        connections.put_nowait(connection)
        if answer[0] != 200:
            raise RuntimeError(f"{command} returned {answer}")
        commit = Commit(command, answer[1]["epoch"], scheduled_time, time.monotonic())
        if on_commit:
            await on_commit(commit)
        return commit

    tasks, start_time = [], time.monotonic()
    for index in range(int(rate * duration_s)):
        await asyncio.sleep(start_time + index / rate - time.monotonic())
        tasks.append(asyncio.create_task(send_command(start_time + index / rate)))
    commits: list[Commit] = await asyncio.gather(*tasks)
    while not connections.empty():
        connections.get_nowait().writer.close()
    return commits


def summarize_ms(durations_s: list[float]) -> dict[str, float]:
    ordered = sorted(durations_s) or [float("nan")]
    quantiles = {"p50": 0.5, "p99": 0.99, "max": 1}
    return {name: round(ordered[int(share * (len(ordered) - 1))] * 1000, 1) for name, share in quantiles.items()}


def summarize_commits(commits: list[Commit]) -> dict[str, float]:
    return summarize_ms([commit.answer_time - commit.scheduled_time for commit in commits])


@contextlib.contextmanager
def measure_member(member: Member, row: Row) -> Iterator[None]:
    """Adds the cores that each role has used, and the gateway's memory, to `row`."""

    def read_cpu_times_s() -> collections.Counter[str]:
        times_s: Any = collections.Counter()
        for role in ("gateway", "replica", "relay"):
            for process_id in member.find_process_ids(role):
                fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
                times_s[role] += sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")
        return collections.Counter(times_s)

    start_times_s, start_time = read_cpu_times_s(), time.monotonic()
    yield
    duration_s = time.monotonic() - start_time
    times_s = read_cpu_times_s() - start_times_s
    row["cores"] = {role: round(time_s / duration_s, 2) for role, time_s in times_s.items()}
    status = Path(f"/proc/{member.find_process_ids('gateway')[0]}/status").read_text()
    row["gateway_mib"] = int(status.split("RssAnon:")[1].split()[0]) >> 10
