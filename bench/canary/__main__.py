"""Measures what the canary adds to an epoch: one member feeds two relay processes, and only one waits for it.

Usage: scripts/build all && PYTHONPATH=bench:tests:clients/python /usr/bin/python3 -m canary
"""

import contextlib
import multiprocessing
import select
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from harness import BINARY_DIRECTORY, Cluster, wait_until
from harness.floods import PUBLIC_KEY, make_batch
from harness.load import CommandSender
from harness.relay_connection import RelayConnection
from harness.subscribers import create_daemon, send_hello

DAEMON_COUNT = 4000
EPOCH_COUNT = 2000
EPOCH_INTERVAL_S = 0.005


def create_map(cluster: Cluster) -> None:
    fields = {"type": "daemon.create", "weight": 8, "public_key": PUBLIC_KEY}
    daemons = [fields | {"id": n, "host": f"host{n // 20}", "rack": f"rack{n // 200}"} for n in range(DAEMON_COUNT)]
    for first_id in range(0, DAEMON_COUNT, 500):
        cluster.apply_command(make_batch(daemons[first_id:][:500]))
    cluster.apply_command({"type": "pool.create", "name": "data", "pg_count": 4096, "size": 3})


def start_ungated_relay(cluster: Cluster, stack: contextlib.ExitStack) -> int:
    """Returns its subscriber port."""
    member = cluster.members[0]
    port = cluster.ports.allocate_ports(3)
    config_file = member.directory / "ungated.toml"
    config_file.write_text(member.config_file.read_text().replace(member.address, f"127.0.0.1:{port}"))
    command: list[str | Path] = [BINARY_DIRECTORY / "clustermapd", "role", "relay", "--config", config_file]
    stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
    return port + 2


def send_reweights(cluster: Cluster) -> None:
    with CommandSender(cluster, 0, cluster.admin_token) as sender:
        start_time = time.monotonic()
        for index in range(10 * EPOCH_COUNT):
            time.sleep(max(0, start_time + index * EPOCH_INTERVAL_S - time.monotonic()))
            weight = 9 + index % 7
            sender.resolve_command({"type": "daemon.reweight", "id": index * 37 % DAEMON_COUNT, "weight": weight})


def measure_delay_us(gated: RelayConnection, ungated: RelayConnection) -> float | None:
    """Returns how much later the next delta is readable on `gated`, or None if the next events are not one delta."""
    times: dict[RelayConnection, float] = {}
    while pending := [connection for connection in (gated, ungated) if connection not in times]:
        readable = select.select([connection.socket for connection in pending], [], [])[0]
        now = time.perf_counter()
        times |= {connection: now for connection in pending if connection.socket in readable}
    epochs = {connection: connection.receive_event().delta.epoch for connection in times}
    if epochs[gated] == epochs[ungated] != 0:
        return 1e6 * (times[gated] - times[ungated])
    while epochs[gated] != epochs[ungated] or epochs[gated] == 0:
        behind = min(epochs, key=epochs.__getitem__)
        epochs[behind] = behind.receive_event().delta.epoch
    return None


def get_cpu_us(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e3


def main() -> None:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(Cluster(directory, member_count=1, settings={"relay": {"process_count": 1}}))
        member = cluster.start()
        create_map(cluster)
        credentials = create_daemon(cluster, DAEMON_COUNT)
        ports = (member.subscriber_port, start_ungated_relay(cluster, stack))
        gated, ungated = (wait_until(lambda: send_hello(cluster, port, credentials), "a relay") for port in ports)
        sender = multiprocessing.get_context("fork").Process(target=send_reweights, args=[cluster], daemon=True)
        sender.start()
        stack.callback(sender.kill)

        (canary_id,) = member.find_process_ids("canary")
        first_epoch, first_cpu_us = member.get_status()["epoch"], get_cpu_us(canary_id)
        samples = [measure_delay_us(gated, ungated) for _ in range(EPOCH_COUNT)]
        cpu_us = (get_cpu_us(canary_id) - first_cpu_us) / (member.get_status()["epoch"] - first_epoch)
        cuts = statistics.quantiles([sample for sample in samples if sample is not None], n=100)
        print(" ".join(f"delay_p{percent}_us={cuts[percent - 1]:.0f}" for percent in (1, 10, 50, 90, 99)))
        print(f"canary_cpu_us_per_epoch={cpu_us:.0f}")


if __name__ == "__main__":
    main()
