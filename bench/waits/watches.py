"""One watch for each client, while every command changes a watched client."""

import asyncio
import base64
import itertools
import multiprocessing
import os
import random
import time
from collections.abc import Iterator
from typing import Any

from harness import Member
from harness.tokens import create_token
from waits.load import Connection, Row, measure_member, open_connections, send_commands
from waits.load import summarize_commits, summarize_ms

PROCESS_COUNT = 2
DRAIN_TIME_S = 3
ZIPF_EXPONENT = 1.1


def make_grant(name: str) -> Any:
    public_key = base64.b64encode(os.urandom(32)).decode()
    return {"type": "client.grant", "name": name, "public_keys": [public_key], "pools": {}}


async def watch_clients(leader: Member, token: str, names: list[str], pipe: Any) -> None:
    """Sends None once all watches are open, and after the next message the arrival time of each change."""
    arrivals: list[tuple[str, int, float]] = []

    async def watch_client(connection: Connection, name: str, cursor: object) -> None:
        # Both filters select only this name, because all names have the same length.
        target = f"/v1/epochs?kind=client&{random.choice(['name', 'prefix'])}={name}&wait_ms=60000&since="
        while True:
            status, page = await connection.send_request(f"{target}{cursor}")
            if status != 200:
                raise RuntimeError(f"the watch of {name} returned {status}: {page}")
            now, cursor = time.monotonic(), page["next_cursor"]
            for item in page["items"]:
                arrivals.extend((change["name"], item["epoch"], now) for change in item["changes"])

    connections, cursor = await open_connections(leader, token, len(names)), leader.get_status()["epoch"] + 1
    tasks = [asyncio.create_task(watch_client(*pair, cursor)) for pair in zip(connections, names)]
    await asyncio.sleep(2)
    pipe.send(None)
    await asyncio.to_thread(pipe.recv)
    pipe.send([repr(task.exception()) for task in tasks if task.done()][:1])
    pipe.send(arrivals)


def run_phases(leader: Member, count: int, rate: float, duration_s: float) -> Iterator[Row]:
    """`watch_ms` starts at the scheduled time of the command, and `after_commit_ms` at its answer."""
    names = [f"vm-{index:07}" for index in range(count)]
    weights = list(itertools.accumulate(1 / (index + 1) ** ZIPF_EXPONENT for index in range(count)))

    def send_load(row: Row) -> Any:
        def make_command() -> Any:
            return make_grant(random.choices(names, cum_weights=weights)[0])

        with measure_member(leader, row):
            commits = asyncio.run(send_commands(leader, rate, duration_s, make_command))
        row["commit_ms"] = summarize_commits(commits)
        return commits

    row: Row = {"phase": "no watch"}
    send_load(row)
    yield row

    token, pipes = create_token(leader.cluster, "watches", "reader"), []
    for index in range(PROCESS_COUNT):
        pipe, child_pipe = multiprocessing.Pipe()
        watch = watch_clients(leader, token, names[index::PROCESS_COUNT], child_pipe)
        multiprocessing.Process(target=asyncio.run, args=(watch,), daemon=True).start()
        watch.close()
        child_pipe.close()
        pipes.append(pipe)
    for pipe in pipes:
        pipe.recv()
    row = {"phase": f"{count} watches"}
    commits = send_load(row)
    time.sleep(DRAIN_TIME_S)
    arrivals = []
    for pipe in pipes:
        pipe.send(None)
        if errors := pipe.recv():
            raise RuntimeError(errors[0])
        arrivals += pipe.recv()
    times = {(name, epoch): arrival_time for name, epoch, arrival_time in arrivals}
    if len(times) != len(arrivals) or times.keys() - {(commit.command["name"], commit.epoch) for commit in commits}:
        raise RuntimeError("a watch got a change twice, or one that no command made")
    pairs = [(commit, times[key]) for commit in commits if (key := (commit.command["name"], commit.epoch)) in times]
    yield row | {
        "watch_ms": summarize_ms([arrival_time - commit.scheduled_time for commit, arrival_time in pairs]),
        "after_commit_ms": summarize_ms([arrival_time - commit.answer_time for commit, arrival_time in pairs]),
        f"missing_after_{DRAIN_TIME_S}_s": len(commits) - len(pairs),
    }
