"""Commands that execute a bug in the test builds."""

import collections
import contextlib
import multiprocessing
import os
import random
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, Member
from harness.load import CommandSender

# The fault that each injected kind must cause.
EXPECTED_FAULTS = {
    "throw": "exception",
    "abort": "abort",
    "null_dereference": "null_dereference",
    "out_of_bounds_write": "out_of_bounds",
    "divide_by_zero": "divide_by_zero",
    "infinite_loop": "fuel_exhausted",
    "host_call_loop": "fuel_exhausted",
    "unbounded_allocation": "memory_exhausted",
    "deep_recursion": "stack_overflow",
    "invalid_map": "invalid_map",
    "oversized_output": "output_limit",
    "worker_crash": "sandbox_failure",
    "divergent_result": "divergent",
}
STAGES = ("validate", "dry_run", "apply")


def make_poison(kind: str, stage: str, **injection: str) -> dict[str, Any]:
    """Without its bug, the command would add a blocklist entry."""
    command = {"type": "blocklist.add", "client": "poison", "instance_id": f"{kind}-{stage}"}
    return command | {"inject": {"kind": kind, "stage": stage} | injection}


def signal_apply_workers(members: Sequence[Member], signal_number: int) -> None:
    """Signals the zygote and the executor of each member's replica."""
    for member in members:
        for zygote_id in member.find_process_ids("worker", "replica"):
            os.kill(zygote_id, signal_number)
            for executor_id in Path(f"/proc/{zygote_id}/task/{zygote_id}/children").read_text().split():
                os.kill(int(executor_id), signal_number)


@contextlib.contextmanager
def flood_with_poison(
    cluster: Cluster, token: str, connection_count: int, stages: Sequence[str] = STAGES
) -> Iterator[collections.Counter[str]]:
    """Sends random poison to every member without pause, from another process.

    After the `with` block, the counter has the number of answers for each "STATUS CODE".
    """
    context = multiprocessing.get_context("fork")
    stop_event = context.Event()
    result_queue = context.Queue()

    def send_poison(index: int) -> collections.Counter[str]:
        generator = random.Random(index)
        counts: collections.Counter[str] = collections.Counter()
        with CommandSender(cluster, index, token) as sender:
            while not stop_event.is_set():
                poison = make_poison(generator.choice(list(EXPECTED_FAULTS)), generator.choice(stages))
                answer = sender.resolve_command(poison)
                counts[f"{answer['status']} {answer.get('error', {}).get('code')}"] += 1
        return counts

    def run_connections() -> None:
        with ThreadPoolExecutor(connection_count) as executor:
            result_queue.put(sum(executor.map(send_poison, range(connection_count)), collections.Counter()))

    process = context.Process(target=run_connections, daemon=True)
    process.start()
    answer_counts: collections.Counter[str] = collections.Counter()
    try:
        yield answer_counts
        stop_event.set()
        answer_counts.update(result_queue.get(timeout=180))
    finally:
        process.kill()
        process.join()
