"""Measures how long a fault stops writes. Every run uses a new cluster, and the systems alternate.

A probe starts one write every 5 ms, whether or not earlier ones have finished, so no client timeout is counted. The gap
is the longest wait, from the fault or from the start of a write, until that write or a later one is committed.
"""

import argparse
import contextlib
import itertools
import math
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from failover.systems import (
    MEMBER_INDEXES, Clustermap, Etcd, InstrumentedClustermap, System, ZooKeeper, kill_process_group
)

PROBE_INTERVAL_S = 0.005
PROBE_DURATION_S = 2  # After the first committed write.
PROBE_TIMEOUT_S = 30

# Injects the fault, given the leader's index. Returns the time of the fault and the members to probe.
Injection = tuple[float, list[int]]
Fault = Callable[[Any, int], Injection]


def list_followers(leader_index: int) -> list[int]:
    return [index for index in MEMBER_INDEXES if index != leader_index]


def signal_leader(signal_number: int, system: System, leader_index: int) -> Injection:
    fault_time = time.monotonic()
    os.killpg(system.processes[leader_index].pid, signal_number)
    return fault_time, list_followers(leader_index)


def restart_members(member_count: int, system: System, _leader_index: int) -> Injection:
    for process in system.processes.values():
        kill_process_group(process)
    time.sleep(0.5)
    fault_time = time.monotonic()
    for index in range(member_count):
        system.start_member(index)
    return fault_time, list(range(member_count))


def cut_leader_links(link_count: int, system: InstrumentedClustermap, leader_index: int) -> Injection:
    fault_time = time.monotonic()
    for index in list_followers(leader_index)[:link_count]:
        system.cut_link(leader_index, index)
    return fault_time, list_followers(leader_index)


def slow_leader_disk(system: InstrumentedClustermap, leader_index: int) -> Injection:
    system.get_slow_fsync_file(leader_index).touch()
    return time.monotonic(), list(MEMBER_INDEXES)


ALL_SYSTEMS: list[type[System]] = [Clustermap, Etcd, ZooKeeper]
FAULTS: dict[str, tuple[Fault, list[type[System]]]] = {
    "sigkill": (partial(signal_leader, signal.SIGKILL), ALL_SYSTEMS),
    "sigstop": (partial(signal_leader, signal.SIGSTOP), ALL_SYSTEMS),
    "sigterm": (partial(signal_leader, signal.SIGTERM), ALL_SYSTEMS),
    "restart-five": (partial(restart_members, 5), ALL_SYSTEMS),
    "restart-three": (partial(restart_members, 3), ALL_SYSTEMS),
    "partition": (partial(cut_leader_links, 4), [InstrumentedClustermap]),
    "cut-link": (partial(cut_leader_links, 1), [InstrumentedClustermap]),
    "slow-disk": (slow_leader_disk, [InstrumentedClustermap]),
}


def measure_gap_ms(system: System, fault_time: float, member_indexes: list[int]) -> float:
    start_times = [fault_time]
    commits: list[tuple[float, float]] = []  # The start and end time of each committed write.

    def send_write(index: int, start_time: float) -> None:
        with contextlib.suppress(OSError):
            if system.send_write(index):
                commits.append((start_time, time.monotonic()))

    with ThreadPoolExecutor(max_workers=500) as executor:
        for index in itertools.cycle(member_indexes):
            start_times.append(time.monotonic())
            executor.submit(send_write, index, start_times[-1])
            time.sleep(PROBE_INTERVAL_S)
            if commits and commits[-1][0] >= commits[0][1] + PROBE_DURATION_S:
                break
            if start_times[-1] > fault_time + PROBE_TIMEOUT_S:
                return math.inf
    return 1000 * max(
        min((end_time - start_time for later_time, end_time in commits if later_time >= start_time), default=0)
        for start_time in start_times
    )


def run_fault(fault: Fault, system_type: type[System], parent_directory: Path | None) -> float:
    with contextlib.ExitStack() as cleanup:
        system = system_type(Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=parent_directory))), cleanup)
        for index in MEMBER_INDEXES:
            system.start_member(index)
        leader_index = system.wait_for_leader()
        measure_gap_ms(system, time.monotonic(), list(MEMBER_INDEXES))  # Warm-up.
        gap_ms = measure_gap_ms(system, *fault(system, leader_index))
    return gap_ms


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/failover/run", description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--no-peers", action="store_true", help="measure only clustermap")
    parser.add_argument("--directory", type=Path, help="for the data; default: the temporary directory")
    options = parser.parse_args()
    for name in options.faults:
        fault, system_types = FAULTS[name]
        gaps: dict[type[System], list[float]] = {key: [] for key in system_types[:1 if options.no_peers else None]}
        for _, system_type in itertools.product(range(options.repeat_count), gaps):
            gaps[system_type].append(run_fault(fault, system_type, options.directory))
        for system_type, values in gaps.items():
            runs = " ".join(f"{value:.0f}" for value in values)
            print(f"{name} {system_type.__name__}: median {statistics.median(values):.0f} ms ({runs})", flush=True)


if __name__ == "__main__":
    main()
