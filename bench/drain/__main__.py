"""Times every request of the example object store while a healthy daemon is marked out and its PGs are backfilled.

Usage: scripts/build all && PYTHONPATH=bench:tests:clients/python /usr/bin/python3 -m drain
"""

import argparse
import contextlib
import random
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import BINARY_DIRECTORY, Cluster, wait_until
from harness.agents import create_key_file
from harness.subscribers import create_daemon

DAEMON_COUNT = 8
PG_COUNT = 32
CLIENT_COUNT = 8


class Benchmark(contextlib.ExitStack):
    def __init__(self, cluster: Cluster, object_count: int) -> None:
        super().__init__()
        self.cluster = cluster
        self.object_count = object_count
        self.key_file = cluster.directory / "store.pem"
        self.clients: list[subprocess.Popen[str]] = []

    def start_program(self, program: str, *arguments: object) -> "subprocess.Popen[str]":
        """Returns once it has printed its first line."""
        command = [BINARY_DIRECTORY / program, self.cluster.client_config_file, self.key_file, *arguments]
        pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        process = self.enter_context(subprocess.Popen(list(map(str, command)), text=True, **pipes))
        self.callback(process.kill)
        assert process.stdout is not None and process.stdout.readline()
        return process

    def start_store(self) -> None:
        public_key = create_key_file(self.key_file)
        self.cluster.apply_command({"type": "feature.require", "feature": "acting_sets"})
        for daemon_id in range(DAEMON_COUNT):
            create_daemon(self.cluster, daemon_id, public_key=public_key)
            directory, port = self.cluster.directory / f"daemon-{daemon_id}", self.cluster.ports.allocate_ports()
            self.start_program("object-store-daemon", directory, daemon_id, f"127.0.0.1:{port}")
        self.cluster.apply_command({"type": "pool.create", "name": "objects", "pg_count": PG_COUNT, "size": 3})
        grant = {"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {"objects": "rw"}}
        self.cluster.apply_command(grant)
        self.clients = [self.start_program("object-store-client", "vm", "objects") for _ in range(CLIENT_COUNT)]
        for index in range(self.object_count):
            time_request(self.clients[0], "put", index)

    def wait_until_clean(self) -> None:
        def is_clean() -> bool:
            time.sleep(0.5)
            return bool(self.cluster.members[0].get("/v1/usage").json["pools"][0]["clean_pg_count"] == PG_COUNT)

        wait_until(is_clean, "clean PGs")

    def drain_daemon(self, daemon_id: int) -> None:
        self.cluster.apply_command({"type": "daemon.mark_out", "id": daemon_id})
        time.sleep(2)
        self.wait_until_clean()

    def measure_requests(self, name: str, action: Callable[[], None]) -> None:
        stop_event = threading.Event()

        def run_client(client: "subprocess.Popen[str]") -> list[float]:
            durations_ms = []
            while not stop_event.wait(0.001):
                index = random.randrange(self.object_count)
                durations_ms.append(time_request(client, random.choice(["get", "put"]), index))
            return durations_ms

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            results = executor.map(run_client, self.clients)
            try:
                action()
            finally:
                stop_event.set()
            durations_ms = sorted(duration for result in results for duration in result)
        count = len(durations_ms)
        print(f"| {name} | {count} | {durations_ms[count * 99 // 100]:.1f} | {durations_ms[-1]:.1f} |")


def time_request(client: "subprocess.Popen[str]", request_type: str, index: int) -> float:
    assert client.stdout is not None
    start_time = time.perf_counter()
    print(request_type, f"object{index}", "x" * 1000, file=client.stdin, flush=True)
    if not (answer := client.stdout.readline()).startswith("ok"):
        raise RuntimeError(f"the answer to {request_type} object{index} is {answer!r}")
    return (time.perf_counter() - start_time) * 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=4000, help="objects of 1,000 bytes")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
        cluster.start()
        with Benchmark(cluster, arguments.objects) as benchmark:
            benchmark.start_store()
            benchmark.wait_until_clean()
            print("| phase | requests | p99 ms | max ms |")
            benchmark.measure_requests("no change", lambda: time.sleep(3))
            for daemon_id in range(3):
                benchmark.measure_requests(f"drain daemon {daemon_id}", lambda: benchmark.drain_daemon(daemon_id))
                cluster.apply_command({"type": "daemon.mark_in", "id": daemon_id})
                time.sleep(2)
                benchmark.wait_until_clean()


if __name__ == "__main__":
    main()
