"""Measures the latency of writes while the leader is slow. Every run uses a new cluster, and the systems alternate.

The first leader: shares one core with 16 busy loops (starved); is stopped for 300 of every 350 ms (paused); has 200 or
60 ms more round trip (distant, remote); sends 1 Mbit/s (throttled); has no link for 300 ms of every second (flapping);
is killed every 2 s (restarting); or flushes in 50 ms or not at all (slow-disk, stalled-disk).

The writes go through all members in turn. Those that first go to the faulty member do not count, because no change of
the leader helps them. Each run prints the p99 in ms before the fault, during it, and from 3 s after its start.
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import signal
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from failover.gray.faults import FAULTS, sleep_until
from failover.gray.load import Write, run_load
from failover.gray.systems import Clustermap, Etcd, System, create_network
from failover.systems import MEMBER_INDEXES
from reference.disks import mount_delayed_disk

WARM_UP_S = 3
CONTROL_S = 4
RECOVERY_S = 3
# A write that starts this long before the fault may still suffer from it.
OVERLAP_S = 0.3


class Result(NamedTuple):
    normal_ms: float
    fault_ms: float
    recovered_ms: float
    election_count: int


def compute_p99_ms(writes: list[Write], start_time: float, end_time: float) -> float:
    latencies = sorted(write.latency_s for write in writes if start_time <= write.scheduled_time < end_time)
    return 1000 * latencies[int(0.99 * (len(latencies) - 1))]


def run_fault(name: str, system_type: type[System], options: argparse.Namespace) -> Result:
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        system = system_type(directory, cleanup)
        disk_directories = map(system.get_member_directory, MEMBER_INDEXES if name.endswith("disk") else ())
        disks = [cleanup.enter_context(mount_delayed_disk(path, 0)) for path in disk_directories]
        for index in MEMBER_INDEXES:
            system.start_member(index)
        system.wait_for_members()
        leader_index, first_term = system.wait_for_leader()
        with FAULTS[name](system, leader_index, disks) as inject_fault, ThreadPoolExecutor(1) as executor:
            fault_time = time.monotonic() + WARM_UP_S + CONTROL_S
            end_time = fault_time + options.duration
            pools = list(map(system.create_pool, MEMBER_INDEXES))
            load = executor.submit(lambda: asyncio.run(run_load(pools, system.send_write, options.rate, end_time)))
            sleep_until(fault_time)
            inject_fault(end_time)
            writes = [write for write in load.result() if write.first_index != leader_index]
            election_count = system.wait_for_leader()[1] - first_term
    return Result(
        compute_p99_ms(writes, fault_time - CONTROL_S, fault_time - OVERLAP_S),
        compute_p99_ms(writes, fault_time - OVERLAP_S, end_time),
        compute_p99_ms(writes, fault_time + RECOVERY_S, end_time),
        election_count,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="bench/failover/run-gray", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--rate", type=float, default=200, help="writes per second")
    parser.add_argument("--duration", type=float, default=15, help="of the fault, in seconds")
    parser.add_argument("--no-peers", action="store_true", help="measure only clustermap")
    parser.add_argument("--directory", type=Path, help="for the data; default: the temporary directory")
    options = parser.parse_args()
    if options.duration <= RECOVERY_S or options.rate <= 0 or options.repeat_count < 1:
        parser.error(f"--duration must exceed {RECOVERY_S}, and --rate and --repeat-count must be positive")
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the clusters are stopped.
    gc.disable()  # A collection would delay the load.
    create_network()
    system_types: list[type[System]] = [Clustermap] if options.no_peers else [Clustermap, Etcd]
    for name in options.faults:
        p99s: dict[type[System], list[float]] = {system_type: [] for system_type in system_types}
        for _, system_type in itertools.product(range(options.repeat_count), system_types):
            result = run_fault(name, system_type, options)
            p99s[system_type].append(result.fault_ms)
            print(
                f"{name} {system_type.__name__}: normal {result.normal_ms:.1f}, fault {result.fault_ms:.1f}, after "
                f"{RECOVERY_S} s {result.recovered_ms:.1f}, elections {result.election_count}", flush=True,
            )
        if Etcd in p99s:
            ratio = statistics.median(p99s[Clustermap]) / statistics.median(p99s[Etcd])
            print(f"{name}: ratio of the medians {ratio:.2f}", flush=True)


if __name__ == "__main__":
    main()
