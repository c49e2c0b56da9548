"""CPU time, memory and hypervisor steal of the benchmark's own processes."""

import collections
import contextlib
import functools
import mmap
import multiprocessing
import time
from dataclasses import dataclass

import psutil

LOAD_ROLE = "load"
AGENT_ROLE = "agent"
READER_ROLE = "reader"
FLEET_ROLES = (LOAD_ROLE, AGENT_ROLE, READER_ROLE)
CLUSTERMAP_ROLES = ("replica", "canary", "gateway", "relay", "controller", "worker", AGENT_ROLE)
BYTES_PER_ATTACHED_SUBSCRIBER = 1500 << 10
TOUCH_TIMEOUT_S = 600


@functools.cache
def touch_memory(subscriber_count: int) -> None:
    """Allocates and frees the memory that agents will need. A hypervisor may take 30 us for a page's first use."""
    byte_count = min(subscriber_count * BYTES_PER_ATTACHED_SUBSCRIBER, psutil.virtual_memory().available * 4 // 5)
    process_count = psutil.cpu_count()
    barrier = multiprocessing.Barrier(process_count, timeout=TOUCH_TIMEOUT_S)

    def touch_share() -> None:
        with mmap.mmap(-1, byte_count // process_count, mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
            barrier.wait()

    # Threads would populate their mappings one at a time.
    processes = [multiprocessing.Process(target=touch_share) for _ in range(process_count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()


def get_role(process: psutil.Process) -> str:
    name = process.name()
    if name.startswith("clustermapd"):
        return next((word for word in process.cmdline()[1:3] if word in CLUSTERMAP_ROLES), "supervisor")
    if name in ("sim-subscribers", "floor-readers"):
        return READER_ROLE
    if name == "floor-agent":
        return AGENT_ROLE
    return name if name in ("etcd", "floor-sender") else LOAD_ROLE


def list_processes() -> list[tuple[psutil.Process, str]]:
    processes = []
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            processes.append((process, get_role(process)))
    return processes


@dataclass
class UsageSample:
    time_s: float
    steal_s: float
    cpu_s: dict[tuple[int, str], float]  # By process id and role.


def measure_steal_s() -> float:
    return float(psutil.cpu_times().steal)


def sample_usage() -> UsageSample:
    sample = UsageSample(time.monotonic(), measure_steal_s(), {})
    for process, role in list_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            cpu_times = process.cpu_times()
            sample.cpu_s[process.pid, role] = cpu_times.user + cpu_times.system
    return sample


def measure_server_memory() -> dict[str, float]:
    """Reads only counters: a walk of the page tables for PSS would stall the servers during the load."""
    resident_bytes = anonymous_bytes = 0
    for process, role in list_processes():
        with contextlib.suppress(psutil.NoSuchProcess):
            if role not in FLEET_ROLES:
                memory = process.memory_info()
                resident_bytes += memory.rss
                anonymous_bytes += memory.rss - memory.shared
    return {"server_mib": resident_bytes / 2**20, "server_anonymous_mib": anonymous_bytes / 2**20}


def compute_usage(first: UsageSample, last: UsageSample) -> dict[str, float]:
    """Returns mean core counts between two samples."""
    elapsed_s = last.time_s - first.time_s
    cores: dict[str, float] = collections.defaultdict(float)
    for (process_id, role), cpu_s in last.cpu_s.items():
        cores[role] += (cpu_s - first.cpu_s.get((process_id, role), 0)) / elapsed_s
    return {
        "server_cores": sum(count for role, count in cores.items() if role not in FLEET_ROLES),
        "steal_cores": (last.steal_s - first.steal_s) / elapsed_s,
        "load_cores": cores.get(LOAD_ROLE, 0) + cores.get(READER_ROLE, 0),
        **{f"{role}_cores": cores[role] for role in ("replica", "relay", AGENT_ROLE, READER_ROLE) if role in cores},
    }
