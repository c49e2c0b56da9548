"""The time for which a finalization delays fences."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, wait_until
from harness.cluster import Member
from harness.floods import create_wide_pools, make_grants
from harness.load import CommandSender
from harness.upgrades import check_equal_results, finalize_upgrade

BATCH_SIZE = 500
FENCE_INTERVAL_S = 0.01


def read_worker_cpu_s(member: Member) -> float:
    [zygote_id] = member.find_process_ids("worker", "replica")
    [executor_id] = Path(f"/proc/{zygote_id}/task/{zygote_id}/children").read_text().split()
    return int(Path(f"/proc/{executor_id}/schedstat").read_text().split()[0]) / 1e9


def measure_finalization(cluster: Cluster, program: str, client_count: int, grant_count: int) -> None:
    """Upgrades `cluster` to `program`, with `client_count` clients that have `grant_count` grants each."""
    create_wide_pools(cluster)
    for first_index in range(0, client_count, BATCH_SIZE):
        cluster.apply_command(make_grants(first_index, BATCH_SIZE, name_length=16, pool_count=grant_count))
    cluster.kill_nodes()
    for member in cluster.members:
        member.start(program)
    leader = cluster.wait_for_leader()
    wait_until(lambda: bool(leader.get("/v1/upgrade").json.get("can_finalize")), "every member to offer the module")
    stop_event = threading.Event()
    answer_times = [time.monotonic()]

    def send_fences() -> None:
        with CommandSender(cluster, 0, cluster.admin_token) as sender:
            while not stop_event.wait(FENCE_INTERVAL_S):
                fence = {"type": "blocklist.add", "client": "fenced", "instance_id": str(len(answer_times))}
                answer = sender.resolve_command(fence)
                if answer["status"] == "applied":
                    answer_times.append(time.monotonic())
                else:
                    assert answer["error"]["code"] == "migrating", answer

    def wait_for_fences() -> int:
        expected_count = len(answer_times) + 30
        wait_until(lambda: len(answer_times) >= expected_count or future.done(), "30 fences")
        return len(answer_times)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_fences)
        try:
            first_index = wait_for_fences() - 1
            initial_cpu_s = read_worker_cpu_s(leader)
            start_time = time.monotonic()
            assert finalize_upgrade(leader)["status"] == "applied"
            switch_s = time.monotonic() - start_time
            wait_for_fences()
        finally:
            stop_event.set()
    future.result()
    cpu_s = read_worker_cpu_s(leader) - initial_cpu_s
    check_equal_results(cluster)
    gap_s = max(later - earlier for earlier, later in itertools.pairwise(answer_times[first_index:]))
    print(f"switch {switch_s * 1000:.0f} ms, worker CPU {cpu_s * 1000:.0f} ms, no fence for {gap_s * 1000:.0f} ms")
