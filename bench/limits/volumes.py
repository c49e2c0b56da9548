"""A cell in which every VM has two exclusive volumes. The names of clients, instances and volumes are UUIDs."""

import statistics
import time
import uuid
from typing import Any

from clustermap import Client
from harness import Cluster, wait_until
from harness.floods import PUBLIC_KEY, make_batch
from limits.memory import read_memory_mib

VMS_PER_BATCH = 250
VMS_PER_HOST = 30


def make_vm_commands(index: int) -> list[Any]:
    name, host = str(uuid.uuid4()), f"host{index // VMS_PER_HOST}"
    attachment = {"type": "namespace.attach", "pool": "volumes", "client": name, "access": "rw", "exclusive": True}
    return [
        {"type": "client.grant", "name": name, "public_keys": [PUBLIC_KEY], "pools": {}},
        {"type": "client.assign", "name": name, "instance_ids": [str(uuid.uuid4())], "host": host},
        *(attachment | {"namespace": str(uuid.uuid4())} for _ in range(2)),
    ]


def measure_handovers(client: Client) -> None:
    volumes = client.list_namespaces(limit=200)["items"]
    durations_ms = []
    for volume, other in zip(volumes[::2], volumes[1::2]):
        old_client, new_client = (item["attachments"][0]["client"] for item in (volume, other))
        start_time = time.monotonic()
        client.hand_over_namespace("volumes", volume["namespace"], old_client, new_client)
        durations_ms.append(1000 * (time.monotonic() - start_time))
    print(f"handover without daemons: median {statistics.median(durations_ms):.0f} ms, max {max(durations_ms):.0f} ms")


def measure_volumes(cluster: Cluster, client_count: int) -> None:
    member = cluster.members[0]
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3})
    with Client(cluster.client_config_file, timeout_s=120) as client:
        start_time = time.monotonic()
        for first_index in range(0, client_count, VMS_PER_BATCH):
            indexes = range(first_index, min(first_index + VMS_PER_BATCH, client_count))
            batch: Any = make_batch([command for index in indexes for command in make_vm_commands(index)])
            client.submit_command(batch)
        print(f"created {client_count} VMs in {time.monotonic() - start_time:.0f} s: {client.get_budget()}")
        print(f"memory of the member: {read_memory_mib(member.find_process_ids())} MiB", flush=True)
        measure_handovers(client)
        start_time = time.monotonic()
        client.submit_command({"type": "pool.delete", "name": "volumes", "confirm": "volumes", "force": True})
        wait_until(lambda: not client.list_namespaces(limit=1)["items"], "the end of the cleanup", timeout_s=1800)
        print(f"deleted the pool with its attachments in {time.monotonic() - start_time:.0f} s")
