"""Workloads that press against the limits of docs/limits.md."""

import base64
import collections
import contextlib
import multiprocessing
import random
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.cluster import Cluster
from harness.load import CommandSender

WIDE_POOL_COUNT = 256
PUBLIC_KEY = base64.b64encode(bytes(range(32))).decode()


@contextlib.contextmanager
def flood_with_commands(
    cluster: Cluster, token: str, connection_count: int, make_command: Callable[[random.Random], Any]
) -> Iterator[collections.Counter[str]]:
    """Sends commands to every member without pause, from another process.

    After the `with` block, the counter has the number of answers for each "STATUS CODE".
    """
    context = multiprocessing.get_context("fork")
    stop_event = context.Event()
    result_queue = context.Queue()

    def send_commands(index: int) -> collections.Counter[str]:
        generator = random.Random(index)
        counts: collections.Counter[str] = collections.Counter()
        with CommandSender(cluster, index, token) as sender:
            while not stop_event.is_set():
                answer = sender.resolve_command(make_command(generator))
                counts[f"{answer['status']} {answer.get('error', {}).get('code')}"] += 1
        return counts

    def run_connections() -> None:
        with ThreadPoolExecutor(connection_count) as executor:
            result_queue.put(sum(executor.map(send_commands, range(connection_count)), collections.Counter()))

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


def make_batch(commands: list[Any]) -> dict[str, Any]:
    return {"type": "batch", "commands": commands}


def create_wide_pools(cluster: Cluster) -> None:
    pools = [{"type": "pool.create", "name": str(index), "pg_count": 1, "size": 3} for index in range(WIDE_POOL_COUNT)]
    cluster.apply_command(make_batch(pools))


def make_grants(first_index: int, client_count: int, name_length: int = 128, pool_count: int = WIDE_POOL_COUNT) -> Any:
    """Each client has one index entry for each pool."""
    grant = {"type": "client.grant", "public_keys": [PUBLIC_KEY], "pools": {str(id): "r" for id in range(pool_count)}}
    return make_batch([grant | {"name": f"{first_index + index:0{name_length}}"} for index in range(client_count)])


def make_fences(first_index: int, entry_count: int) -> Any:
    fence = {"type": "blocklist.add", "client": "vm"}
    return make_batch([fence | {"instance_id": str(first_index + index)} for index in range(entry_count)])


def make_random_fences(entry_count: int) -> Any:
    """Both names of each have the maximum length."""
    names = [(random.randbytes(64).hex(), random.randbytes(64).hex()) for _ in range(entry_count)]
    return make_batch([{"type": "blocklist.add", "client": client, "instance_id": id} for client, id in names])


def create_overrides(cluster: Cluster) -> Any:
    """Creates a pool with 400 overrides. Returns a command that deletes them, and so has the largest fuel limit."""
    ids = [901, 902, 903]
    daemons = [{"type": "daemon.create", "id": id, "host": f"h{id}", "rack": "r", "weight": 1} for id in ids]
    pool = {"type": "pool.create", "name": "overridden", "pg_count": 512, "size": 3}
    override = {"type": "override.set", "pool": "overridden", "daemons": ids}
    cluster.apply_command(make_batch([*daemons, pool, *(override | {"pg": pg} for pg in range(400))]) | {"force": True})
    return {"type": "pool.update", "name": "overridden", "size": 4, "force": True}
