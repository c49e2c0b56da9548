"""Fences with barriers in a fleet of mock relays."""

import asyncio
import collections
import multiprocessing
import os
import time
from collections.abc import Iterator
from typing import Any

from harness import Member
from harness.tokens import create_token
from waits.load import Commit, Connection, Row, measure_member, open_connections, send_commands
from waits.load import summarize_commits, summarize_ms
from waits.mock_relays import MockFleet, run_fleet

PROBE_RATE = 100


def make_fence() -> Any:
    return {"type": "blocklist.add", "client": "vm", "instance_id": os.urandom(8).hex()}


class Barriers:
    """One principal's barriers, each on a connection of its own."""

    def __init__(self, fleet: MockFleet, connections: list[Connection]) -> None:
        self.fleet = fleet
        self.connections: asyncio.LifoQueue[Connection] = asyncio.LifoQueue()
        for connection in connections:
            self.connections.put_nowait(connection)
        self.status_counts: collections.Counter[int] = collections.Counter()
        self.intervals: list[tuple[float, float]] = []  # Of those that were reached.

    async def wait_for_barrier(self, commit: Commit, timeout_ms: int = 10_000) -> None:
        connection = await self.connections.get()
        status, _ = await connection.send_request(f"/v1/barrier?epoch={commit.epoch}&timeout_ms={timeout_ms}")
        self.connections.put_nowait(connection)
        self.status_counts[status] += 1
        if status != 200:
            return
        if min(self.fleet.held_epochs) < commit.epoch:
            raise RuntimeError(f"the barrier of epoch {commit.epoch} preceded {list(self.fleet.held_epochs)}")
        self.intervals.append((commit.scheduled_time, time.monotonic()))

    def take_figures(self, min_start_time: float = 0) -> Row:
        durations_s = [end_time - max(start_time, min_start_time) for start_time, end_time in self.intervals]
        figures: Row = {"barrier_ms": summarize_ms(durations_s), "barrier_statuses": dict(self.status_counts)}
        self.intervals, self.status_counts = [], collections.Counter()
        return figures


async def measure_phase(leader: Member, row: Row, rate: float, duration_s: float, on_commit: Any = None) -> Row:
    """Another process sends the commands of `commit_ms`, so that this one's barriers do not delay their answers."""
    pipe, child_pipe = multiprocessing.Pipe()

    def probe_commits() -> None:
        child_pipe.send(summarize_commits(asyncio.run(send_commands(leader, PROBE_RATE, duration_s, make_fence))))

    multiprocessing.Process(target=probe_commits, daemon=True).start()
    child_pipe.close()
    with measure_member(leader, row):
        await send_commands(leader, rate, duration_s, make_fence, on_commit)
    return row | {"commit_ms": await asyncio.to_thread(pipe.recv)}


async def measure_silent_relay(leader: Member, barriers: Barriers, count: int, rate: float, duration_s: float) -> Row:
    """`count` barriers wait for one relay during the load. Their latency starts when that relay answers again."""
    barriers.fleet.is_muted[0] = True
    commits = await send_commands(leader, rate, count / rate, make_fence)
    tasks = [asyncio.create_task(barriers.wait_for_barrier(commit, 60_000)) for commit in commits]
    await asyncio.sleep(2)
    row = await measure_phase(leader, {"phase": "waiting barriers"}, rate, duration_s)
    barriers.fleet.is_muted[0], release_time = False, time.monotonic()
    await asyncio.gather(*tasks)
    return row | barriers.take_figures(release_time)


def run_phases(leader: Member, daemon_count: int, count: int, rate: float, duration_s: float) -> Iterator[Row]:
    """`barrier_ms` starts at the scheduled time of the fence."""
    token = create_token(leader.cluster, "barriers", "reader")
    with run_fleet(leader, daemon_count) as fleet, asyncio.Runner() as runner:
        barriers = Barriers(fleet, runner.run(open_connections(leader, token, count)))
        yield runner.run(measure_phase(leader, {"phase": "no barrier"}, rate, duration_s))
        for name, phase_rate in [("one barrier at a time", 2.0), ("a barrier for each fence", rate)]:
            phase = measure_phase(leader, {"phase": name}, phase_rate, duration_s, barriers.wait_for_barrier)
            yield runner.run(phase) | barriers.take_figures()
        yield runner.run(measure_silent_relay(leader, barriers, count, rate, duration_s))
