"""Measures the CPU time of a gateway and of its workers for each command that the gateway answers, at full load.

Usage: scripts/build && PYTHONPATH=bench:tests /usr/bin/python3 -m admission.cpu_time
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Member, wait_until
from reads.support import run_valid_load, start_loaded_cluster

MEASUREMENT_S = 3
WARMUP_COMMAND_COUNT = 3000


def get_command_count(member: Member) -> float:
    metrics = member.get("/metrics").body.decode()
    return sum(map(float, re.findall(r'seconds_count{route="POST /v1/commands"} (\S+)', metrics)))


def get_cpu_time_us(process_ids: list[int]) -> float:
    """Counts only the main thread of each process."""
    return sum(int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) for process_id in process_ids) / 1000


def main() -> None:
    with start_loaded_cluster(1) as cluster, ThreadPoolExecutor() as executor:
        member = cluster.members[0]
        process_ids = [member.find_process_ids(role) for role in ("gateway", "worker")]
        initial_count = get_command_count(member)
        load = executor.submit(run_valid_load, cluster, "--writers", 1000, "--duration", 2 * MEASUREMENT_S)
        wait_until(lambda: get_command_count(member) > initial_count + WARMUP_COMMAND_COUNT, "the warmup")
        start = [get_command_count(member), *map(get_cpu_time_us, process_ids)]
        time.sleep(MEASUREMENT_S)
        end = [get_command_count(member), *map(get_cpu_time_us, process_ids)]
        load.result()
    count, gateway_us, workers_us = (last - first for first, last in zip(start, end))
    print(f"One member: {count / MEASUREMENT_S:.0f} commands/s; for each, {gateway_us / count:.0f} us in the gateway")
    print(f"and {workers_us / count:.0f} us in the workers of the gateway and the replica")


if __name__ == "__main__":
    main()
