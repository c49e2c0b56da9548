"""Times the capacity guard for each kind of change, and the commits of fences meanwhile."""

import concurrent.futures
import itertools
import random
import statistics
import threading
import time
from collections.abc import Callable
from typing import Any

from harness.cluster import Member

REPETITION_COUNT = 9
FENCE_INTERVAL_S = 0.02
WRITER_COUNT = 16
LOAD_DURATION_S = 10


def time_command(member: Member, command: Any, expected_status: int = 200) -> float:
    """Returns milliseconds, with the TLS handshake."""
    start_time = time.monotonic()
    response = member.send_command(command)
    if response.status != expected_status:
        raise RuntimeError(f"expected status {expected_status}, got {response.status}: {response.json}")
    return 1000 * (time.monotonic() - start_time)


def format_latencies(latencies_ms: list[float]) -> str:
    ordered = sorted(latencies_ms)
    return f"{statistics.median(ordered):.0f} | {ordered[len(ordered) * 99 // 100]:.0f}"


def print_row(member: Member, name: str, measure: Callable[[], list[float]]) -> None:
    stop_event = threading.Event()

    def send_fences() -> list[float]:
        latencies_ms = []
        for index in itertools.count():
            fence = {"type": "blocklist.add", "address": f"2001:db8::{index % 1000:x}", "ttl_seconds": 3600}
            latencies_ms.append(time_command(member, fence))
            if stop_event.wait(FENCE_INTERVAL_S):
                break
        return latencies_ms

    with concurrent.futures.ThreadPoolExecutor() as executor:
        fences = executor.submit(send_fences)
        try:
            latencies_ms = measure()
        finally:
            stop_event.set()
    cells = f"{len(latencies_ms)} | {format_latencies(latencies_ms)} | {format_latencies(fences.result())}"
    print(f"| {name} | {cells} |", flush=True)


def time_guard(member: Member, daemon_count: int) -> None:
    generator = random.Random(1)

    def make_reweight() -> dict[str, Any]:
        weight = round(generator.uniform(6.5, 7.5), 3)
        return {"type": "daemon.reweight", "id": generator.randrange(daemon_count), "weight": weight}

    def make_override() -> dict[str, Any]:
        first_id = generator.randrange(daemon_count // 3)
        daemon_ids = [first_id + index * (daemon_count // 3) for index in range(3)]
        return {"type": "override.set", "pool": "pool0", "pg": generator.randrange(8192), "daemons": daemon_ids}

    def make_host_mark_out() -> dict[str, Any]:
        first_id = 20 * generator.randrange(daemon_count // 20)
        return {"type": "batch", "commands": [{"type": "daemon.mark_out", "id": first_id + i} for i in range(20)]}

    def repeat_command(make_command: Callable[[], Any], expected_status: int = 200) -> Callable[[], list[float]]:
        return lambda: [time_command(member, make_command(), expected_status) for _ in range(REPETITION_COUNT)]

    def run_writers(fields: dict[str, Any]) -> list[float]:
        deadline = time.monotonic() + LOAD_DURATION_S

        def send_commands(index: int) -> list[float]:
            latencies_ms = []
            while time.monotonic() < deadline:
                latencies_ms.append(time_command(member, (make_override if index % 3 else make_reweight)() | fields))
                time.sleep(0.05)
            return latencies_ms

        with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as executor:
            return list(itertools.chain.from_iterable(executor.map(send_commands, range(WRITER_COUNT))))

    print("| change | count | median, ms | p99 | fence median | fence p99 |\n| --- | --: | --: | --: | --: | --: |")
    print_row(member, "first override", lambda: [time_command(member, make_override())])
    print_row(member, "forced reweight", repeat_command(lambda: make_reweight() | {"force": True}))
    print_row(member, "override", repeat_command(make_override))
    print_row(member, "reweight", repeat_command(make_reweight))
    print_row(member, "mark-out of a host", repeat_command(make_host_mark_out))
    print_row(member, "refused weight", repeat_command(lambda: make_reweight() | {"weight": 30}, 422))
    resize = {"type": "pool.update", "name": "pool1", "size": 4}
    print_row(member, "size of a pool", lambda: [time_command(member, resize)])
    print_row(member, f"{WRITER_COUNT} writers, forced", lambda: run_writers({"force": True}))
    print_row(member, f"{WRITER_COUNT} writers", lambda: run_writers({}))
