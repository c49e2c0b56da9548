"""What one VM host pays for the map of a large fleet: memory, input, CPU time and downloads."""

import base64
import contextlib
import dataclasses
import itertools
import json
import multiprocessing
import os
import random
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import Cluster, wait_until
from harness.agents import Host, Reader
from harness.floods import make_batch
from harness.load import CommandSender
from limits.memory import search_process_files

TOPOLOGY_AND_POOLS = 3
POOL_COUNT = 16
VM_COUNT = 30
RACK = "compute"
RESTARTED_COUNT = 14  # A third of a rack. Each rack has its own relays, which send the snapshots.
SENDER_COUNT = 4
COMMANDS_PER_BATCH = 10
COMMAND_PERCENTAGES = {"fence": 25, "override": 15, "reweight": 10, "new_override": 5, "quota": 3, "grant": 42}
OFFLINE_DURATION_S = 30
SAMPLE_INTERVAL_S = 0.05


@dataclasses.dataclass(frozen=True)
class Fleet:
    daemon_count: int
    client_count: int
    command_rate: int

    @property
    def override_count(self) -> int:
        """Also the number of fences."""
        return self.daemon_count * 5 // 2


FLEETS = {"cell": Fleet(10_000, 250_000, 1000), "region": Fleet(40_000, 1_000_000, 3000)}


def generate_public_key() -> str:
    return base64.b64encode(random.randbytes(32)).decode()


def draw_zipf(count: int) -> int:
    """Approximates the exponent 1."""
    return int(count ** random.random()) - 1


def make_grant(name: str) -> dict[str, Any]:
    pools = {f"pool-{random.randrange(POOL_COUNT)}": "rw"}
    return {"type": "client.grant", "name": name, "public_keys": [generate_public_key()], "pools": pools}


def make_override(fleet: Fleet, index: int) -> dict[str, Any]:
    daemons = [rack * 200 + random.randrange(200) for rack in random.sample(range(fleet.daemon_count // 200), 3)]
    return {"type": "override.set", "pool": f"pool-{index % POOL_COUNT}", "pg": index // POOL_COUNT, "daemons": daemons}


def make_fence(index: int, verb: str = "add") -> dict[str, Any]:
    """Every second one is of an address."""
    address = f"198.{18 + (index >> 17)}.{index >> 9 & 255}.{index >> 1 & 255}"
    target = {"address": address} if index % 2 else {"client": f"client-{index}", "instance_id": "earlier"}
    return {"type": f"blocklist.{verb}"} | target


def list_initial_commands(fleet: Fleet) -> Iterator[list[Any]]:
    """Yields groups of commands, each of which needs the previous ones."""
    daemon_ids = range(fleet.daemon_count)
    yield [
        {"type": "daemon.create", "id": id, "host": f"storage-{id // 20}", "rack": f"rack-{id // 200}", "weight": 7}
        | {"public_key": generate_public_key()}
        for id in daemon_ids
    ]
    yield [{"type": "daemon.mark_in", "id": id} for id in daemon_ids]
    pool = {"type": "pool.create", "pg_count": fleet.daemon_count * 2048 // 1000, "size": 3}
    yield [pool | {"name": f"pool-{index}"} for index in range(POOL_COUNT)]
    host_count = fleet.client_count // VM_COUNT + fleet.daemon_count // 20
    yield [{"type": "agent.add", "host": f"host-{id}", "public_key": generate_public_key()} for id in range(host_count)]
    yield [make_override(fleet, index) for index in range(fleet.override_count)]
    yield [make_grant(f"client-{index}") for index in range(fleet.client_count)]
    yield [make_fence(index) for index in range(fleet.override_count)]


def fill_map(cluster: Cluster, fleet: Fleet) -> None:
    for commands in list_initial_commands(fleet):
        batches = (make_batch(commands[slice(index, index + 500)]) for index in range(0, len(commands), 500))
        with ThreadPoolExecutor(SENDER_COUNT) as executor:
            list(executor.map(cluster.apply_command, batches))


def generate_commands(fleet: Fleet, sender_index: int) -> Iterator[Any]:
    """The reference workload's shares of valid commands. Each sender adds and removes records of its own."""
    toggled_keys: set[tuple[str, int]] = set()

    def toggle_record(kind: str) -> tuple[int, bool]:
        index = draw_zipf(fleet.override_count // SENDER_COUNT // 2) * 2 * SENDER_COUNT + 2 * sender_index
        index += fleet.override_count + random.randrange(2)
        toggled_keys.symmetric_difference_update({(kind, index)})
        return index, (kind, index) in toggled_keys

    while True:
        (kind,) = random.choices(list(COMMAND_PERCENTAGES), list(COMMAND_PERCENTAGES.values()))
        if kind == "fence":
            index, is_added = toggle_record(kind)
            yield make_fence(index, "add" if is_added else "remove")
        elif kind == "override":
            yield make_override(fleet, draw_zipf(fleet.override_count))
        elif kind == "reweight":
            weight = random.randrange(600, 765) / 100
            yield {"type": "daemon.reweight", "id": draw_zipf(fleet.daemon_count), "weight": weight}
        elif kind == "new_override":
            index, is_added = toggle_record(kind)
            command = make_override(fleet, index)
            yield command if is_added else {"type": "override.remove", "pool": command["pool"], "pg": command["pg"]}
        elif kind == "quota":
            quota_bytes = random.randrange(1, 2000) << 40
            yield {"type": "pool.update", "name": f"pool-{draw_zipf(POOL_COUNT)}", "quota_bytes": quota_bytes}
        else:
            yield make_grant(f"client-{draw_zipf(fleet.client_count)}")


@contextlib.contextmanager
def run_load(cluster: Cluster, fleet: Fleet) -> Iterator[Any]:
    """Yields a shared counter of the applied commands."""
    context = multiprocessing.get_context("fork")
    applied_count: Any = context.Value("q", 0)

    def send_batches(sender_index: int) -> None:
        random.seed(sender_index)
        commands = generate_commands(fleet, sender_index)
        send_time = time.monotonic()
        with CommandSender(cluster, 0, cluster.admin_token) as sender:
            while True:
                answer = sender.resolve_command(make_batch(list(itertools.islice(commands, COMMANDS_PER_BATCH))))
                with applied_count.get_lock():
                    applied_count.value += COMMANDS_PER_BATCH * (answer["status"] == "applied")
                send_time += random.expovariate(fleet.command_rate / COMMANDS_PER_BATCH / SENDER_COUNT)
                time.sleep(max(0, send_time - time.monotonic()))

    processes = [context.Process(target=send_batches, args=(index,), daemon=True) for index in range(SENDER_COUNT)]
    for process in processes:
        process.start()
    try:
        yield applied_count
    finally:
        for process in processes:
            process.kill()
            process.join()


class MeasuredHost:
    """An agent with VM_COUNT clients that omit the access section."""

    def __init__(self, host: Host, program: str) -> None:
        self.host = host
        self.program = program
        self.readers: list[Reader] = []
        self.figures: dict[str, Any] = {"agent": program}

    def get_process_id(self) -> int:
        assert self.host.agent.process is not None
        return self.host.agent.process.pid

    def read_memory_mib(self) -> float:
        """The anonymous memory and page tables of the agent, and the allocated blocks of its memory files."""
        file_sizes = {}
        for path in Path(f"/proc/{self.get_process_id()}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(path).startswith("/memfd:"):
                    status = path.stat()
                    file_sizes[status.st_ino] = 512 * status.st_blocks
        private_sizes = search_process_files([self.get_process_id()], "status", r"^(?:RssAnon|VmPTE):\s+(\d+)")
        return (sum(file_sizes.values()) + sum(int(match[1]) << 10 for match in private_sizes)) / 2**20

    def read_counters(self) -> tuple[float, int, int]:
        """Returns the CPU seconds of all threads, and the bytes and segments that the open sockets have received."""
        sockets = subprocess.check_output(["ss", "-tinpOH"], text=True).splitlines()
        text = "\n".join(line for line in sockets if f"pid={self.get_process_id()}," in line)
        byte_count, segment_count = (
            sum(map(int, re.findall(rf" {name}:(\d+)", text))) for name in ("bytes_received", "data_segs_in")
        )
        return time.clock_gettime((~self.get_process_id() << 3) | 2), byte_count, segment_count

    def measure_start(self, name: str) -> None:
        """Times the agent's start until all clients are fresh."""
        start_time = time.monotonic()
        self.host.agent.start(self.program)
        wait_until(lambda: "generation_started" in self.host.agent.log_file.read_text(), "the agent's map")
        names = [f"{self.host.agent.host}-vm-{index}" for index in range(VM_COUNT)]
        self.readers = [self.host.start_reader(client_name=name, sections=TOPOLOGY_AND_POOLS) for name in names]
        for reader in self.readers:
            reader.wait_until_attached()
        cpu_s, byte_count, _ = self.read_counters()
        elapsed_s = time.monotonic() - start_time
        self.figures[name] = {"s": round(elapsed_s, 2), "cpu_s": round(cpu_s, 2), "kib": byte_count >> 10}

    def stop_processes(self) -> None:
        for reader in self.readers:
            reader.process.kill()
        self.host.agent.stop()


def measure_steady_load(cluster: Cluster, hosts: list[MeasuredHost], applied_count: Any, duration_s: float) -> None:
    """`delay_ms` is from a command's answer until a client of the host holds its epoch."""
    start_time, start_count = time.monotonic(), applied_count.value
    start_counters = [host.read_counters() for host in hosts]
    memory_samples: list[list[float]] = [[] for _ in hosts]
    delays_s: list[list[float]] = [[] for _ in hosts]
    with CommandSender(cluster, 0, cluster.admin_token) as sender:
        while time.monotonic() < start_time + duration_s:
            epoch = sender.resolve_command(make_grant("probe"))["epoch"]
            answer_time, pending_indexes = time.monotonic(), set(range(len(hosts)))
            while pending_indexes:
                for index in [index for index in pending_indexes if hosts[index].readers[0].get_epoch() >= epoch]:
                    delays_s[index].append(time.monotonic() - answer_time)
                    pending_indexes.remove(index)
                time.sleep(0.0005)
            for host, samples in zip(hosts, memory_samples):
                samples.append(host.read_memory_mib())
            time.sleep(random.uniform(0, SAMPLE_INTERVAL_S))
    elapsed_s = time.monotonic() - start_time
    for host, counters, samples, delays in zip(hosts, start_counters, memory_samples, delays_s):
        cores, byte_rate, packet_rate = [(new - old) / elapsed_s for new, old in zip(host.read_counters(), counters)]
        host.figures |= {
            "commands_per_s": round((applied_count.value - start_count) / elapsed_s),
            "memory_mib": {"min": round(min(samples)), "peak": round(max(samples))},
            "cores": round(cores, 4),
            "input_kib_per_s": round(byte_rate / 1024, 1),
            "packets_per_s": round(packet_rate),
            "delay_ms": {f"p{rank}": round(1000 * sorted(delays)[len(delays) * rank // 100], 1) for rank in (50, 99)},
        }


def check_maps(cluster: Cluster, hosts: list[MeasuredHost]) -> None:
    """Compares each host's records with those of a client that no agent serves."""
    epoch, _ = cluster.wait_for_convergence()
    first_host = hosts[0].host
    options = {"client_name": f"{first_host.agent.host}-vm-0", "socket_path": first_host.agent.directory / "absent"}
    maps = []
    direct_reader = first_host.start_reader(sections=TOPOLOGY_AND_POOLS, **options)
    for reader in [direct_reader, *(host.readers[0] for host in hosts)]:
        reader.wait_for_epoch(epoch)
        reader.call_method("save_map")
        maps.append([reader.call_method("read_saved_map", prefix=prefix) for prefix in ("t", "p")])
    assert all(records == maps[0] for records in maps), f"the hosts' records differ in epoch {epoch}"


def add_stopped_host(cluster: Cluster, name: str) -> Host:
    """Adds a host to RACK and grants its clients. Its agent has no cache."""
    host = Host(cluster, name)
    host.agent.stop()
    shutil.rmtree(host.agent.cache_directory, ignore_errors=True)
    host.agent.log_file.unlink()
    cluster.apply_command({"type": "agent.add", "host": name, "public_key": host.agent.public_key, "rack": RACK})
    grant = {"type": "client.grant", "public_keys": [host.public_key], "pools": {}}
    cluster.apply_command(make_batch([grant | {"name": f"{name}-vm-{index}"} for index in range(VM_COUNT)]))
    return host


def measure_mass_start(hosts: list[Host], program: str) -> float:
    """Returns the seconds until one client of each host is fresh, and stops the hosts."""

    def start_host(host: Host) -> None:
        host.agent.start(program)
        host.start_reader(client_name=f"{host.agent.host}-vm-0", sections=TOPOLOGY_AND_POOLS).wait_until_attached()

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(hosts)) as executor:
        list(executor.map(start_host, hosts))
    elapsed_s = time.monotonic() - start_time
    for host in hosts:
        host.close()
    return elapsed_s


def measure_vm_hosts(cluster: Cluster, fleet: Fleet, programs: list[str], relay_count: int, duration_s: float) -> None:
    """Runs one host for each of `programs` side by side, below the `relay_count` relays of their rack."""
    with contextlib.ExitStack() as stack:
        hosts = [
            MeasuredHost(stack.enter_context(add_stopped_host(cluster, f"compute-{index}")), program)
            for index, program in enumerate(programs)
        ]
        other_hosts = [
            stack.enter_context(add_stopped_host(cluster, f"restarted-{index}")) for index in range(RESTARTED_COUNT)
        ]
        fill_map(cluster, fleet)
        for index in range(relay_count):
            relay = cluster.add_relay(f"{RACK}-{index}", rack=RACK)
            relay.start()
            wait_until(lambda: "relay_history_loaded" in relay.log_file.read_text(), "the relay's map")
        with run_load(cluster, fleet) as applied_count:
            for host in hosts:
                host.measure_start("cold_start")
            measure_steady_load(cluster, hosts, applied_count, duration_s)
            for host in hosts:
                host.stop_processes()
            time.sleep(OFFLINE_DURATION_S)
            with ThreadPoolExecutor(len(hosts)) as executor:
                list(executor.map(MeasuredHost.measure_start, hosts, itertools.repeat("start_after_30_s")))
            hosts[0].figures["mass_start_s"] = round(measure_mass_start(other_hosts, programs[0]), 2)
        check_maps(cluster, hosts)
        for host in hosts:
            print(json.dumps(host.figures), flush=True)
