"""Measures the CPU time of every role for each command, at full load.

Usage: scripts/build && PYTHONPATH=bench:tests /usr/bin/python3 -m admission.cpu_time
"""

import contextlib
import os
import re
from pathlib import Path

from harness import Cluster
from reads.support import run_valid_load, start_loaded_cluster

DURATION_S = 10
ROLES = ("gateway", "replica", "worker", "relay", "controller", "canary")


def get_command_count(cluster: Cluster) -> float:
    metrics = "".join(member.get("/metrics").body.decode() for member in cluster.members)
    return sum(map(float, re.findall(r'seconds_count{route="POST /v1/commands"} (\S+)', metrics)))


def read_cpu_times_us(cluster: Cluster, role: str) -> tuple[float, float]:
    """Returns the sums for all threads and for the main threads. Only the first includes replaced executors."""
    total_us = main_thread_us = 0.0
    for member in cluster.members:
        for process_id in member.find_process_ids(role):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
                total_us += sum(map(int, fields[11:15])) * 1e6 / os.sysconf("SC_CLK_TCK")
                main_thread_us += int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1000
    return total_us, main_thread_us


def main() -> None:
    with start_loaded_cluster(1) as cluster:
        start_count = get_command_count(cluster)
        start_times_us = [read_cpu_times_us(cluster, role) for role in ROLES]
        run_valid_load(cluster, "--writers", 1000, "--duration", DURATION_S)
        end_times_us = [read_cpu_times_us(cluster, role) for role in ROLES]
        command_count = get_command_count(cluster) - start_count
    print(f"{command_count / DURATION_S:.0f} commands/s. CPU time for each, summed over the members:")
    for role, start_us, end_us in zip(ROLES, start_times_us, end_times_us):
        total_us, main_thread_us = ((end - start) / command_count for start, end in zip(start_us, end_us))
        print(f"{role}: {total_us:.0f} us" + ("" if role == "worker" else f", {main_thread_us:.0f} us in event loops"))


if __name__ == "__main__":
    main()
