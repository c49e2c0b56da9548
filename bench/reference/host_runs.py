"""What one host with 30 VM clients costs under the reference load, with an agent and without."""

import contextlib
import statistics
import subprocess
import time

import psutil

from harness import BINARY_DIRECTORY, Cluster, wait_until
from harness.agents import Agent, create_key_file
from reference.clustermap_runs import SUBSCRIBERS_PER_DAEMON, run_simulator, start_cluster
from reference.measurement import Result, Run

CLIENT_COUNT = 30
BATCH_SIZE = 500
# The measurement ends this long before the load.
END_MARGIN_S = 2


def read_counters(processes: list[psutil.Process]) -> tuple[float, float, int]:
    """Returns the time, the CPU seconds and the bytes written to files."""
    cpu_s = sum(sum(process.cpu_times()[:2]) for process in processes)
    written_bytes = sum(process.io_counters().write_bytes for process in processes)  # type: ignore[no-untyped-call]
    return time.monotonic(), cpu_s, written_bytes


def run_host(run: Run, cluster: Cluster, uses_agent: bool) -> dict[str, float]:
    end_time = time.monotonic() + run.duration_s - END_MARGIN_S
    key_file = run.directory / "client.pem"
    grant = {"type": "client.grant", "public_keys": [create_key_file(key_file)], "pools": {}}
    names = [f"host-vm-{index}" for index in range(CLIENT_COUNT)]
    cluster.apply_command({"type": "batch", "commands": [grant | {"name": name} for name in names]})
    # The simulator runs no daemon, and placement uses only those that are in.
    daemon_ids = range(run.subscriber_count // SUBSCRIBERS_PER_DAEMON)
    commands = [{"type": "daemon.mark_in", "id": daemon_id} for daemon_id in daemon_ids]
    for offset in range(0, len(commands), BATCH_SIZE):
        cluster.apply_command({"type": "batch", "commands": commands[offset:][:BATCH_SIZE]})
    with Agent(cluster, "host") as agent, contextlib.ExitStack() as stack:
        if uses_agent:
            agent.add_to_map()
            agent.start()
            wait_until((agent.cache_directory / "snapshot").exists, "the agent's first snapshot")
        clients, start_times_ms = [], []
        for name in names:
            command = [BINARY_DIRECTORY / "host-client", cluster.client_config_file, key_file, run.directory / name]
            client = subprocess.Popen(
                [*command, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=agent.make_environment()
            )
            clients.append(stack.enter_context(client))
            assert client.stdout is not None
            start_times_ms.append(float(client.stdout.readline()))
        processes = [psutil.Process(process.pid) for process in [*clients, agent.process] if process is not None]
        time.sleep(1)
        first_counters = read_counters(processes)
        if end_time - time.monotonic() < 1:
            raise RuntimeError(f"--duration {run.duration_s} ends before the clients have started")
        time.sleep(end_time - time.monotonic())
        if exit_statuses := [status for client in clients if (status := client.poll()) is not None]:
            raise RuntimeError(f"clients ended early with the statuses {exit_statuses}")
        elapsed_s, cpu_s, written_bytes = (b - a for a, b in zip(first_counters, read_counters(processes)))
        pss_bytes = sum(process.memory_full_info().pss for process in processes)
    if any(client.returncode for client in clients):
        raise RuntimeError("a client failed a lookup or ended stale")
    return {
        "host_pss_mib": pss_bytes / 2**20,
        "host_cores": cpu_s / elapsed_s,
        "host_disk_kb_per_s": written_bytes / elapsed_s / 1000,
        "first_map_p50_ms": statistics.median(start_times_ms),
        "first_map_max_ms": max(start_times_ms),
    }


def measure_host(run: Run, uses_agent: bool) -> Result:
    figures: dict[str, float] = {}
    with start_cluster(run) as cluster:
        result, _ = run_simulator(
            run, cluster, ["--load-only"], lambda _: figures.update(run_host(run, cluster, uses_agent))
        )
    result.figures = figures | {"steal_cores": result.figures.get("steal_cores", 0)}
    return result
