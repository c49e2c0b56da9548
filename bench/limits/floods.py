"""The latency of fences and boots while one principal floods the cluster."""

import collections
import contextlib
import itertools
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster
from harness.floods import create_overrides, create_wide_pools, flood_with_commands, make_fences, make_grants
from harness.load import BackgroundLoad
from harness.poison import flood_with_poison, make_unique_poison
from harness.subscribers import boot_daemon, connect_daemon
from harness.tokens import create_token

CONNECTION_COUNT = 10
# Longer than the controller's least interval between two batches of boots.
BOOT_INTERVAL_S = 1
Flood = contextlib.AbstractContextManager[collections.Counter[str]]


def flood_with_grants(cluster: Cluster, token: str) -> Flood:
    create_wide_pools(cluster)
    return flood_with_commands(cluster, token, CONNECTION_COUNT, lambda random: make_grants(random.getrandbits(60), 48))


def flood_with_fences(cluster: Cluster, token: str) -> Flood:
    return flood_with_commands(cluster, token, 50, lambda random: make_fences(random.getrandbits(60), 1))


def flood_with_loops(kind: str) -> Callable[[Cluster, str], Flood]:
    def start_flood(cluster: Cluster, token: str) -> Flood:
        command = create_overrides(cluster) | {"inject": {"kind": kind, "stage": "apply"}}
        return flood_with_commands(cluster, token, CONNECTION_COUNT, lambda _: command)

    return start_flood


@contextlib.contextmanager
def flood_with_finalizations(cluster: Cluster, _token: str) -> Iterator[collections.Counter[str]]:
    stop_event = threading.Event()
    counts: collections.Counter[str] = collections.Counter()

    def repeat_finalization(index: int) -> None:
        member = cluster.members[index % len(cluster.members)]
        while not stop_event.is_set():
            counts[member.send_request("POST", "/v1/upgrade/finalize").json["status"]] += 1

    with ThreadPoolExecutor(32) as executor:
        senders = executor.map(repeat_finalization, range(32))
        try:
            yield counts
        finally:
            stop_event.set()
        list(senders)


FLOODS: dict[str, Callable[[Cluster, str], Flood]] = {
    "none": lambda cluster, token: contextlib.nullcontext(collections.Counter()),
    "grants": flood_with_grants,
    "host_call_loop": flood_with_loops("host_call_loop"),
    "infinite_loop": flood_with_loops("infinite_loop"),
    "finalizations": flood_with_finalizations,
    "fences": flood_with_fences,
    "worker_crash": lambda cluster, token: flood_with_commands(
        cluster, token, 200, lambda _: make_unique_poison("worker_crash", "apply")
    ),
    "poison": lambda cluster, token: flood_with_poison(cluster, token, CONNECTION_COUNT),
}


def measure_flood(cluster: Cluster, name: str, duration_s: float) -> str:
    member = cluster.members[0]
    connections: list[Any] = [connect_daemon(member, id) for id in range(int(duration_s / BOOT_INTERVAL_S) + 1)]
    flood = FLOODS[name](cluster, create_token(cluster, "flooder", "operator"))
    boot_times_s = []
    with flood as answer_counts, BackgroundLoad(cluster, rate=20) as load:
        deadline = time.monotonic() + duration_s
        for daemon_id in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            start_time = time.monotonic()
            boot_daemon(member, connections[daemon_id], daemon_id)
            boot_times_s.append(time.monotonic() - start_time)
            time.sleep(BOOT_INTERVAL_S)
    return (
        f"slowest of {len(load.samples)} fences {max(sample.latency_s for sample in load.samples):.3f} s, "
        f"{len(load.get_failures())} failed; slowest of {len(boot_times_s)} boots {max(boot_times_s):.3f} s; "
        f"flood answers {dict(answer_counts)}"
    )
