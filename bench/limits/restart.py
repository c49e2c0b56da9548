"""A restart of all members with the map at its budget and the most expensive admissible work unresolved."""

import contextlib
import itertools
import re
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, wait_until
from harness.floods import create_overrides, create_wide_pools, make_fences, make_grants, make_random_fences
from harness.load import CommandSender
from harness.poison import make_unique_poison, signal_apply_workers
from harness.tokens import create_token
from limits.memory import read_memory_mib, report_peak_memory

# It does not grow the map.
WRITE = {"type": "pool.update", "name": "0", "min_size": 2}
FILLS: dict[str, Callable[[int], Any]] = {
    # With this name length, the map reaches the limits on records and on bytes together.
    "grants": lambda index: make_grants(48 * index, 48, name_length=31),
    "clients": lambda index: make_grants(1000 * index, 1000, name_length=8, pool_count=0),
    "fences": lambda index: make_fences(1000 * index, 1000),
    # The largest published map, which also compresses least.
    "random_fences": lambda _: make_random_fences(1000),
}


def report_member_memory(cluster: Cluster, description: str) -> contextlib.AbstractContextManager[None]:
    def read_largest_mib() -> int:
        return max(read_memory_mib(member.find_process_ids()) for member in cluster.members)

    return report_peak_memory(f"memory of a member {description}", read_largest_mib)


def fill_map(cluster: Cluster, fill: str) -> None:
    indexes = itertools.count()

    def send_batches(member_index: int) -> None:
        with CommandSender(cluster, member_index, cluster.admin_token) as sender:
            while sender.resolve_command(FILLS[fill](next(indexes))).get("error", {}).get("code") != "limit_exceeded":
                pass

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(send_batches, range(3)))


def make_expensive_work(cluster: Cluster) -> list[tuple[str, Any]]:
    """Returns tokens with commands: for each of four principals, the longest loop and a window of worker crashes."""
    loop = create_overrides(cluster) | {"inject": {"kind": "infinite_loop", "stage": "apply"}}
    tokens = [create_token(cluster, f"sender-{index}", "operator") for index in range(4)]
    crashes = [make_unique_poison("worker_crash", "apply") for _ in range(32)]
    return [(token, command) for command in [loop, *crashes] for token in tokens]


def kill_with_unresolved_work(cluster: Cluster, work: list[tuple[str, Any]], finalize: bool) -> None:
    leader = cluster.wait_for_leader()
    with ThreadPoolExecutor(len(work) + 1) as executor:
        signal_apply_workers(cluster.members, signal.SIGSTOP)
        for token, command in work:
            executor.submit(leader.send_command, command, token=token)
        time.sleep(1)
        if finalize:
            executor.submit(leader.send_request, "POST", "/v1/upgrade/finalize")
        time.sleep(0.3)
        print(*re.findall(r"^clustermap_replica_unresolved.*", leader.get("/metrics").body.decode(), re.MULTILINE))
        cluster.kill_nodes()


def measure_restart(cluster: Cluster, fill: str, percent: int, finalize: bool) -> None:
    member = cluster.members[0]
    budget = member.get("/v1/budget").json
    limits = {name: budget[name] * percent // 100 for name in ("max_records", "max_bytes")}
    assert member.send_request("POST", "/v1/budget", limits).status == 200
    create_wide_pools(cluster)
    work = make_expensive_work(cluster)
    with report_member_memory(cluster, "during the fill"):
        fill_map(cluster, fill)
    print(member.get("/v1/budget").json, flush=True)
    if finalize:
        cluster.kill_nodes()
        for upgraded_member in cluster.members:
            upgraded_member.start("clustermapd-next")
        wait_until(lambda: bool(member.get("/v1/upgrade").json.get("can_finalize")), "every member to offer the module")
        cluster.apply_command(WRITE)
    kill_with_unresolved_work(cluster, work, finalize)

    with report_member_memory(cluster, "during the restart"):
        start_time = time.monotonic()
        for restarted_member in cluster.members:
            restarted_member.start()
        with CommandSender(cluster, 0, cluster.admin_token) as sender:
            wait_until(lambda: bool(sender.resolve_command(WRITE)["status"] == "applied"), "a write", timeout_s=300)
        print(f"first write applied {time.monotonic() - start_time:.1f} s after the restart", flush=True)
        time.sleep(2)
