"""Downloads of a map at its budget, and the memory of a host that holds it."""

import base64
import contextlib
import functools
import random
import signal
import time
from collections.abc import Iterable
from pathlib import Path

from harness import Cluster
from harness.agents import Host, Reader
from harness.floods import create_wide_pools, make_batch
from limits.memory import HostMemory, read_memory_mib, report_peak_memory
from limits.restart import fill_map

READER_COUNT = 30
DOWNLOAD_COUNTS = (1, 4, 4, 8)
SNAPSHOT_EXPIRY_S = 11


def read_cpu_seconds(process_ids: Iterable[int]) -> float:
    return sum(int(Path(f"/proc/{id}/schedstat").read_text().split()[0]) for id in process_ids) / 1e9


def measure_downloads(cluster: Cluster, fill: str) -> None:
    """Each group of downloads starts after the relays have dropped an idle snapshot."""
    with Host(cluster, "host") as host:
        host.agent.stop()
        host.grant_client("vm")
        create_wide_pools(cluster)
        fill_map(cluster, fill)
        start_reader = functools.partial(Reader, host.agent, key_file=host.key_file, client_name="vm")
        relay_ids = cluster.members[0].find_process_ids("relay")
        with report_peak_memory("private memory of the relays", lambda: read_memory_mib(relay_ids, "Pss_Anon")):
            for count in DOWNLOAD_COUNTS:
                time.sleep(SNAPSHOT_EXPIRY_S)
                start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(relay_ids)
                with contextlib.ExitStack() as stack:
                    readers = [stack.enter_context(start_reader()) for _ in range(count)]
                    for reader in readers:
                        reader.wait_for_epoch(1)
                    elapsed_s, cpu_s = time.monotonic() - start_time, read_cpu_seconds(relay_ids) - start_cpu_s
                print(f"{count} downloads: {elapsed_s:.2f} s, and {cpu_s:.2f} s of the relays' CPU time", flush=True)


def measure_host_memory(cluster: Cluster, fill: str) -> None:
    """Rewrites clients, which does not grow the map, until the agent has compacted their section twice."""
    with Host(cluster, "host") as host:
        memory = HostMemory()

        def rewrite_clients() -> int:
            keys = [base64.b64encode(random.randbytes(32)).decode() for _ in range(2)]
            grant = {"type": "client.grant", "public_keys": keys, "pools": {}}
            grants = [grant | {"name": f"{index:0128}"} for index in range(1000)]
            return int(cluster.apply_command(make_batch(grants))["epoch"])

        def count_compactions() -> int:
            return host.agent.log_file.read_text().count("cause=compaction")

        def report_phase(description: str) -> contextlib.AbstractContextManager[None]:
            return report_peak_memory(f"memory of the host {description}", memory.read_total_mib)

        def run_compactions(count: int) -> None:
            expected_count = count_compactions() + count
            while count_compactions() < expected_count:
                readers[-1].wait_for_epoch(rewrite_clients())

        def start_agent() -> None:
            host.agent.start()
            assert host.agent.process is not None
            memory.process_ids.append(host.agent.process.pid)

        host.agent.stop()
        host.grant_client("vm")
        create_wide_pools(cluster)
        rewrite_clients()
        fill_map(cluster, fill)
        print(cluster.members[0].get("/v1/budget").json, flush=True)
        with report_phase(f"after a download, with {READER_COUNT} subscribers"):
            start_agent()
            host.start_reader(client_name="vm").wait_until_attached()
            readers = [host.start_reader(client_name="vm").wait_until_attached() for _ in range(READER_COUNT)]
            memory.process_ids += [reader.process.pid for reader in readers]
        with report_phase("during two compactions"):
            run_compactions(2)
        with report_phase("during two compactions, before each of which a subscriber is paused"):
            for reader in readers[:2]:
                reader.process.send_signal(signal.SIGSTOP)
                run_compactions(1)
        for reader in readers[:2]:
            reader.process.send_signal(signal.SIGCONT)
            reader.wait_for_epoch(rewrite_clients())
        host.agent.stop(signal.SIGKILL)
        with report_phase("without its agent"):
            epoch = rewrite_clients()
            for reader in readers:
                reader.wait_for_epoch(epoch)
        with report_phase("during the agent's restart"):
            start_agent()
            for reader in readers:
                reader.wait_until_attached()
