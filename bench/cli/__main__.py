"""Times clustermapctl as a process on five members, with the reference map's record counts and ten times as many.

Usage: scripts/build && PYTHONPATH=bench:tests /usr/bin/python3 -m cli
"""

import base64
import json
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from harness import Cluster
from harness.clustermapctl import Clustermapctl

REPETITION_COUNT = 3
COMMANDS = [
    "status",
    "daemon show 7",
    "daemon reweight 7 3.5",
    "daemon mark-out 7 --dry-run",
    "daemon list",
    "daemon tree",
    "client list",
    "client list -o json",
    "command list",
]


def generate_commands(map_scale: int) -> Iterator[dict[str, object]]:
    yield {"type": "pool.create", "name": "volumes", "pg_count": 131_072, "size": 3, "failure_domain": "rack"}
    for index in range(4000 * map_scale):
        location = {"host": f"host{index // 20}", "rack": f"rack{index // 200}"}
        yield {"type": "daemon.create", "id": index, "weight": 6.82, **location}
        yield {"type": "daemon.mark_in", "id": index}
    for index in range(60_000 * map_scale):
        keys = [base64.b64encode(os.urandom(32)).decode()]
        yield {"type": "client.grant", "name": f"vm-{index}", "public_keys": keys, "pools": {"volumes": "rw"}}


def report_duration(label: str, action: Callable[[], object], repetition_count: int = REPETITION_COUNT) -> None:
    durations = []
    initial_cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    for _ in range(repetition_count):
        start_time = time.perf_counter()
        action()
        durations.append(time.perf_counter() - start_time)
    cpu_s = (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - initial_cpu_s) / repetition_count
    print(f"{label:32}{statistics.median(durations):10.3f}{max(durations):10.3f}{cpu_s:10.3f}", flush=True)


def measure_commands(cluster: Cluster, map_scale: int) -> None:
    ctl = Clustermapctl(cluster)
    with (cluster.directory / "map.jsonl").open("w") as file:
        file.writelines(json.dumps(command) + "\n" for command in generate_commands(map_scale))
    print(f"\n{f'map scale {map_scale}':32}  median_s     max_s     cpu_s")
    floor_command = [sys.executable, "-ISc", "import argparse, http.client, json, tomllib"]
    report_duration("floor: Python and its imports", partial(subprocess.run, floor_command, check=True))
    report_duration("import", partial(ctl.run_command, "import map.jsonl"), repetition_count=1)
    epoch = ctl.get_json("status")["epoch"]
    for command in [*COMMANDS, f"epoch diff {epoch}"]:
        report_duration(command, partial(ctl.run_command, command, stdout=subprocess.DEVNULL))


def main() -> None:
    for map_scale in (1, 10):
        with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory)) as cluster:
            cluster.start()
            measure_commands(cluster, map_scale)


if __name__ == "__main__":
    main()
