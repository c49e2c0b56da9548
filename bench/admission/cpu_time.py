"""Measures the CPU time of a gateway's event loop for each command that it answers, at full load.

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


def get_main_thread_time_us(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1000


def main() -> None:
    with start_loaded_cluster(1) as cluster, ThreadPoolExecutor() as executor:
        member = cluster.members[0]
        [process_id] = member.find_process_ids("gateway")
        initial_count = get_command_count(member)
        load = executor.submit(run_valid_load, cluster, "--writers", 1000, "--duration", 2 * MEASUREMENT_S)
        wait_until(lambda: get_command_count(member) > initial_count + WARMUP_COMMAND_COUNT, "the warmup")
        start_count, start_time_us = get_command_count(member), get_main_thread_time_us(process_id)
        time.sleep(MEASUREMENT_S)
        command_count = get_command_count(member) - start_count
        cpu_time_us = get_main_thread_time_us(process_id) - start_time_us
        load.result()
    print(f"One gateway: {command_count / MEASUREMENT_S:.0f} commands/s, {cpu_time_us / command_count:.0f} us each")


if __name__ == "__main__":
    main()
