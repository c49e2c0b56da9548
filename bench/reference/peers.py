"""Runs against etcd and against the TCP floor."""

import contextlib
import dataclasses
import http.client
import json
import math
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import BINARY_DIRECTORY, wait_until
from harness.ports import PortRange
from reference.clustermap_runs import MAX_DAEMON_COUNT, SUBSCRIBERS_PER_DAEMON
from reference.disks import mount_delayed_disk
from reference.measurement import Result, Run, add_latency_figures, run_load
from reference.resources import touch_memory

PEER_BENCH = BINARY_DIRECTORY.parent / "bench-bin" / "peer_bench"
MEMBER_COUNT = 5
LOOPBACK_HOST = "127.0.0.1"
# etcd is several times slower while its heap grows, so its first seconds of fan-out are not counted.
ETCD_WARMUP_S = 5
# As in clustermap-sim.
CLIENTS_PER_HOST = 30
MAX_DAEMON_HOST_COUNT = 200
AGENT_FLOOR_BATCH_MS = 10


def is_etcd_healthy(port: int) -> bool:
    with contextlib.closing(http.client.HTTPConnection(LOOPBACK_HOST, port, timeout=5)) as connection:
        connection.request("GET", "/health")
        return connection.getresponse().status == 200


def is_etcd_leader(port: int) -> bool:
    with contextlib.closing(http.client.HTTPConnection(LOOPBACK_HOST, port, timeout=5)) as connection:
        connection.request("POST", "/v3/maintenance/status", "{}")
        status = json.load(connection.getresponse())
        return bool(status.get("leader") == status["header"]["member_id"])


def get_etcd_command(directory: Path, port: int, ports: list[int]) -> list[str]:
    return get_etcd_member_command(directory, (LOOPBACK_HOST, port), [(LOOPBACK_HOST, other) for other in ports])


def get_etcd_member_command(directory: Path, endpoint: tuple[str, int], endpoints: list[tuple[str, int]]) -> list[str]:
    """An endpoint has a member's client port, and the next port is for its peers."""
    host, port = endpoint
    listen_host = host if host == LOOPBACK_HOST else "0.0.0.0"
    peer_urls = {f"{name}-{number}": f"http://{name}:{number + 1}" for name, number in endpoints}
    return [
        "etcd",
        f"--name={host}-{port}",
        f"--data-dir={directory / str(port)}",
        f"--listen-client-urls=http://{listen_host}:{port}",
        f"--advertise-client-urls=http://{host}:{port}",
        f"--listen-peer-urls=http://{listen_host}:{port + 1}",
        f"--initial-advertise-peer-urls=http://{host}:{port + 1}",
        "--initial-cluster=" + ",".join(map("=".join, peer_urls.items())),
        "--logger=zap",
        "--log-level=error",
    ]


@contextlib.contextmanager
def start_etcd(run: Run) -> Iterator[list[object]]:
    """Runs five members with fsync and without TLS, and yields the command line of peer_bench for them."""
    with contextlib.ExitStack() as stack:
        port_range = stack.enter_context(contextlib.closing(PortRange()))
        ports = [port_range.allocate_ports(2) for _ in range(MEMBER_COUNT)]
        if run.sync_delay_ms is not None:
            for port in ports:
                stack.enter_context(mount_delayed_disk(run.directory / str(port), run.sync_delay_ms))
        for port in ports:
            command = get_etcd_command(run.directory, port, ports)
            stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: all(map(is_etcd_healthy, ports)), "a healthy etcd cluster")
        # The writers use the first port, because clustermap's client prefers the leader too.
        ports.sort(key=is_etcd_leader, reverse=True)
        yield [PEER_BENCH, "--etcd-ports", ",".join(map(str, ports))]


def get_fan_out_arguments(run: Run, batch_ms: int) -> list[object]:
    return ["--subscribers", run.subscriber_count, "--receivers", run.load_process_count, "--batch-ms", batch_ms]


def measure_etcd_propagation(run: Run, batch_ms: int) -> Result:
    run = dataclasses.replace(run, duration_s=run.duration_s + ETCD_WARMUP_S)
    with start_etcd(run) as command:
        result = run_load(run, command + get_fan_out_arguments(run, batch_ms))
    return add_latency_figures(run, result, "propagation_ms", ETCD_WARMUP_S)


def measure_etcd_commits(run: Run, writer_count: int) -> Result:
    with start_etcd(run) as command:
        return add_latency_figures(run, run_load(run, [*command, "--writers", writer_count]), "commit_ms")


def measure_floor(run: Run, batch_ms: int, *arguments: object) -> Result:
    result = run_load(run, [PEER_BENCH, *get_fan_out_arguments(run, batch_ms), *arguments])
    return add_latency_figures(run, result, "propagation_ms")


def count_hosts(subscriber_count: int) -> int:
    daemon_count = min(MAX_DAEMON_COUNT, subscriber_count // SUBSCRIBERS_PER_DAEMON)
    return min(daemon_count, MAX_DAEMON_HOST_COUNT) + math.ceil((subscriber_count - daemon_count) / CLIENTS_PER_HOST)


def measure_agent_floor(run: Run) -> Result:
    touch_memory(run.subscriber_count)
    return measure_floor(run, AGENT_FLOOR_BATCH_MS, "--agents", count_hosts(run.subscriber_count))
