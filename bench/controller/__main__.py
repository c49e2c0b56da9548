"""Measures mass boots, mark-downs and peering on three real members, and another principal's commits meanwhile.

Usage: scripts/build programs mock-daemons && PYTHONPATH=bench:tests /usr/bin/python3 -m controller SCENARIO

The daemons' notices come from mock_daemons.cc. Three hosts report each failed daemon, at random times within 2 s.
A stage's time runs from its first notice until a follower has its last epoch.
"""

import argparse
import base64
import contextlib
import json
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from controller.capacity import time_guard
from controller.storage_reads import StorageReaders
from harness import Cluster
from harness.cluster import BINARY_DIRECTORY, Member
from reads.support import TimedConnection

MOCK_PROGRAM = BINARY_DIRECTORY / "mock-daemons"
SITE_COUNT = 3
POOL_COUNT = 16
DAEMONS_PER_HOST = 20
DAEMONS_PER_RACK = 200
BATCH_SIZE = 500
PROBE_INTERVAL_S = 0.02


@dataclass
class Scenario:
    daemon_count: int
    pg_count: int
    failed_ids: range
    kills_leader: bool = False
    marks_out: bool = False


SCENARIOS = {
    "reference": Scenario(4_000, 131_072, range(3_800, 4_000)),
    "region": Scenario(40_000, 1_310_720, range(36_000, 40_000), marks_out=True),
    # Of each site, the racks with the lowest numbers are the witnesses.
    "region-with-witness": Scenario(40_000, 1_310_720, range(27_200, 31_200)),
    "site": Scenario(10_000, 327_680, range(0, 3_400)),
    "site-with-leader": Scenario(10_000, 327_680, range(0, 3_400), kills_leader=True),
    # Without a failure, the daemons keep reporting while capacity.py changes the placement.
    "capacity-reference": Scenario(4_000, 131_072, range(0)),
    "capacity-region": Scenario(40_000, 1_310_720, range(0)),
}


def apply_batches(cluster: Cluster, commands: Iterable[Any], **fields: Any) -> None:
    items = list(commands)
    for start in range(0, len(items), BATCH_SIZE):
        cluster.apply_command({"type": "batch", "commands": items[start:][:BATCH_SIZE]} | fields)


def create_map(cluster: Cluster, scenario: Scenario) -> None:
    def make_daemon(daemon_id: int) -> dict[str, Any]:
        rack = daemon_id // DAEMONS_PER_RACK
        site = rack * SITE_COUNT * DAEMONS_PER_RACK // scenario.daemon_count
        location = {"host": f"host{daemon_id // DAEMONS_PER_HOST}", "rack": f"rack{rack:03}", "site": f"site{site}"}
        return {"type": "daemon.create", "id": daemon_id, "weight": 7, "public_key": public_key} | location

    public_key = base64.b64encode(bytes(range(32))).decode()
    apply_batches(cluster, map(make_daemon, range(scenario.daemon_count)))
    cluster.apply_command({"type": "feature.require", "feature": "acting_sets"})
    for index in range(POOL_COUNT):
        pool = {"name": f"pool{index}", "pg_count": scenario.pg_count // POOL_COUNT, "size": 3}
        cluster.apply_command({"type": "pool.create", "failure_domain": "rack", "force": True} | pool)


def probe_commits(member: Member, latencies_ms: list[float], stop_event: threading.Event) -> None:
    connection = TimedConnection(member, member.cluster.admin_token)
    while not stop_event.wait(PROBE_INTERVAL_S):
        start_time = time.monotonic()
        command = {"type": "attribute.set", "scope": "cluster", "key": "probe", "value": str(start_time)}
        connection.send_request("/v1/commands", json.dumps(command))
        latencies_ms.append(1000 * (time.monotonic() - start_time))


def run_scenario(cluster: Cluster, scenario: Scenario, timeout_s: int, reader_count: int) -> None:
    cluster.start()
    create_map(cluster, scenario)
    leader = cluster.wait_for_leader()
    follower = next(member for member in cluster.members if member is not leader)
    latencies_ms: list[float] = []
    stop_event = threading.Event()
    prober = threading.Thread(target=probe_commits, args=(follower, latencies_ms, stop_event))
    prober.start()
    arguments = [follower.config_file, scenario.failed_ids.start, len(scenario.failed_ids)]
    command = ["timeout", str(timeout_s), str(MOCK_PROGRAM), *map(str, arguments)]
    with contextlib.ExitStack() as stack:
        stack.callback(prober.join)
        stack.callback(stop_event.set)
        readers, read_rows = stack.enter_context(contextlib.closing(StorageReaders(follower, reader_count))), []
        mock = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        for result in map(json.loads, mock.stdout or ()):
            stage, times_s = result["stage"], result["epoch_times_s"]
            if stage in ("boot", "failure", "peering"):
                cells = f"{times_s[-1]:.2f} | {len(times_s)} | {max(latencies_ms, default=0):.0f}"
                print(f"| {stage} | {cells} | {' '.join(f'{time_s:.2f}' for time_s in times_s[:5])} |", flush=True)
            elif stage == "status":
                print(f"| status | | | {max(latencies_ms, default=0):.0f} | |", flush=True)
            latencies_ms.clear()
            read_rows += readers.take_table_rows(stage)
            if stage == "status" and scenario.kills_leader:
                leader.kill()
            elif stage == "status" and not scenario.failed_ids:
                stop_event.set()
                stack.callback(mock.terminate)
                time_guard(follower, scenario.daemon_count)
                break
            elif stage == "failure" and scenario.marks_out:
                apply_batches(cluster, ({"type": "daemon.mark_out", "id": i} for i in scenario.failed_ids), force=True)
            elif stage in ("failure", "peering"):
                mock.terminate()
                break
        else:
            raise SystemExit(f"mock-daemons ended with status {mock.wait()}; timeout_s is {timeout_s}")
    if read_rows:
        print("\n| stage | read | count | median, ms | max, ms |\n| --- | --- | --: | --: | --: |")
        print(*read_rows, sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--program", default="clustermapd", help="a name in build/release/bin, or an absolute path")
    parser.add_argument("--timeout", type=int, default=180, help="seconds for all stages")
    parser.add_argument("--readers", type=int, default=0, help="concurrent readers of PG lists and metrics")
    options = parser.parse_args()
    print("| stage | s | epochs | slowest other commit, ms | first epochs, s |\n| --- | --: | --: | --: | --- |")
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(Path(directory) / "cluster", options.program, member_count=3) as cluster:
            run_scenario(cluster, SCENARIOS[options.scenario], options.timeout, options.readers)


if __name__ == "__main__":
    main()
