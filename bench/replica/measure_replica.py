"""Measures five replicas on this machine: commit latency, throughput, restart time, memory, and a soak."""

import argparse
import collections
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from harness import BINARY_DIRECTORY, Cluster, Member, wait_until
from harness.subscribers import grant_client, send_hello

Figures = dict[str, float]


def run_load(cluster: Cluster, *arguments: object) -> Figures:
    configs = [member.config_file for member in cluster.get_running_members()]
    command = [BINARY_DIRECTORY.parent / "test-bin/replica_load", *configs, *arguments]
    figures: Figures = json.loads(subprocess.check_output(list(map(str, command))))
    return figures


def get_replica_process(member: Member) -> psutil.Process:
    return psutil.Process(member.find_process_ids("replica")[0])


def get_cpu_seconds(member: Member) -> Figures:
    replica = get_replica_process(member)
    loop_s = next(thread.user_time + thread.system_time for thread in replica.threads() if thread.id == replica.pid)
    return {"loop": loop_s, "store": sum(replica.cpu_times()[:2]) - loop_s}


def measure_load(cluster: Cluster, command_count: int, *arguments: object) -> Figures:
    """Adds the leader's CPU time per command."""
    leader = cluster.wait_for_leader()
    start_cpu_s = get_cpu_seconds(leader)
    figures = run_load(cluster, "--commands", command_count, *arguments)
    for name, cpu_s in get_cpu_seconds(leader).items():
        figures[f"{name}_us"] = (cpu_s - start_cpu_s[name]) / command_count * 1e6
    return figures


def time_first_write(cluster: Cluster, member_count: int) -> float:
    cluster.kill_nodes()
    start_time = time.monotonic()
    for member in cluster.members[-member_count:]:
        member.start()
    cluster.apply_command({"type": "blocklist.add", "client": "vm-0", "instance_id": os.urandom(8).hex()})
    elapsed_s = time.monotonic() - start_time
    cluster.start()
    return elapsed_s


def measure_commit(cluster: Cluster) -> Iterator[Figures]:
    while True:
        yield measure_load(cluster, 2000, "--rate", 200)


def measure_burst(cluster: Cluster) -> Iterator[Figures]:
    while True:
        yield measure_load(cluster, 15_000, "--rate", 3000)


def measure_throughput(cluster: Cluster) -> Iterator[Figures]:
    while True:
        yield measure_load(cluster, 400_000)


def measure_restart(cluster: Cluster) -> Iterator[Figures]:
    run_load(cluster, "--commands", 1_000_000, "--poison-percent", 1)
    while True:
        figures = {}
        for member_count in (5, 3):
            run_load(cluster, "--commands", 50_000, "--poison-percent", 1)
            figures[f"first_write_{member_count}_members_s"] = time_first_write(cluster, member_count)
        cluster.members[0].kill()
        shutil.rmtree(cluster.members[0].data_directory)
        start_time = time.monotonic()
        cluster.start()
        yield figures | {"empty_disk_recovery_s": time.monotonic() - start_time}


def measure_memory(cluster: Cluster) -> Figures:
    """The proportional set size (PSS) omits the pages of the shared store that no process has mapped yet."""
    kibibytes: collections.Counter[str] = collections.Counter()
    memory_files = {}
    for process_id in (process_id for member in cluster.members for process_id in member.find_process_ids()):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for line in Path(f"/proc/{process_id}/smaps_rollup").read_text().splitlines()[1:]:
                kibibytes[line.split(":")[0]] += int(line.split()[1])
            for link in Path(f"/proc/{process_id}/fd").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if str(link.readlink()).startswith("/memfd:"):
                        memory_files[link.stat().st_ino] = link.stat().st_blocks // 2
    unmapped_kibibytes = max(0, sum(memory_files.values()) - kibibytes["Pss_Shmem"])
    return {"pss_gib": kibibytes["Pss"] / 2**20, "memory_gib": (kibibytes["Pss"] + unmapped_kibibytes) / 2**20}


def measure_large_map(cluster: Cluster) -> Iterator[Figures]:
    """Uses 10 times the reference map. Memory is measured after 10 s of the reference workload's commands."""
    command = [BINARY_DIRECTORY / "clustermap-sim", "--config", cluster.client_config_file, "--load-only"]
    command += ["--daemons", "4000", "--clients", "60000", "--map-scale", "10", "--duration", "10"]
    while True:
        simulation = subprocess.run(list(map(str, command)), check=False, stdout=subprocess.PIPE, text=True)
        if simulation.returncode != 0:
            raise RuntimeError(f"clustermap-sim failed:\n{simulation.stdout}")
        yield measure_memory(cluster) | {"first_write_s": time_first_write(cluster, len(cluster.members))}


def get_resident_bytes(process_id: int) -> int:
    try:
        return int(psutil.Process(process_id).memory_info().rss)
    except psutil.NoSuchProcess:
        return 0


def measure_soak(cluster: Cluster) -> Iterator[Figures]:
    """Member 1 never restarts and has a subscriber that reads nothing. Member 5 restarts in each round."""
    observed, restarted = cluster.members[0], cluster.members[-1]
    with contextlib.closing(send_hello(cluster, observed.subscriber_port, grant_client(cluster, "suspended"))):
        while True:
            run_load(cluster, "--commands", 400, "--writers", 20, "--padding-bytes", 500_000)
            load = run_load(cluster, "--commands", 500_000, "--poison-percent", 1)
            files = (observed.data_directory / "store").iterdir
            figures = {
                "commands_per_s": load["commands_per_s"],
                "epoch": observed.get_status()["epoch"],
                "disk_mib": wait_until(lambda: sum(file.stat().st_size for file in files()), "a listing") / 2**20,
                "replica_mib": get_replica_process(observed).memory_info().rss / 2**20,
                "member_mib": sum(map(get_resident_bytes, observed.find_process_ids())) / 2**20,
            }
            restart_counts = observed.get_status()["restart_counts"]
            figures |= {f"{role}_restarts": count for role, count in restart_counts.items() if count}
            restarted.kill()
            start_time = time.monotonic()
            cluster.start()
            yield figures | {"restart_s": time.monotonic() - start_time}


SCENARIOS: dict[str, Callable[[Cluster], Iterator[Figures]]] = {
    "commit": measure_commit,
    "burst": measure_burst,
    "throughput": measure_throughput,
    "restart": measure_restart,
    "large-map": measure_large_map,
    "soak": measure_soak,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--rounds", type=int, default=3, help="a soak passes the default retention after 10 rounds")
    parser.add_argument("--setting", action="append", default=[], metavar="NAME=VALUE", help="a setting of [replica]")
    arguments = parser.parse_args()
    replica_settings = {name: int(value) for name, value in (setting.split("=") for setting in arguments.setting)}
    settings = {"replica": replica_settings}
    if arguments.scenario != "large-map":
        settings["relay"] = {"process_count": 1}
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(Path(directory), "clustermapd-faults", settings=settings) as cluster:
            cluster.start()
            for round_index, figures in zip(range(arguments.rounds), SCENARIOS[arguments.scenario](cluster)):
                fields = (f"{name} {value:.{0 if value >= 100 else 2}f}" for name, value in figures.items())
                print(f"round {round_index + 1}:", ", ".join(fields), flush=True)


if __name__ == "__main__":
    main()
