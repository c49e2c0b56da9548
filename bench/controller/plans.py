"""Times the plans of the balancer, a drain and a fill on the leader of three members, and fences meanwhile.

Usage: scripts/build programs mock-daemons
       PYTHONPATH=bench:tests:clients/python /usr/bin/python3 -m controller.plans SCENARIO

The daemons' status reports come from mock_daemons.cc. bench/placement/plans.cc times the planner on uneven maps.
"""

import argparse
import functools
import json
import subprocess
import tempfile
import time
from pathlib import Path

from clustermapctl.steps import split_step
from controller.__main__ import DAEMONS_PER_HOST, DAEMONS_PER_RACK, MOCK_PROGRAM, SCENARIOS, create_map
from controller.capacity import print_row, time_command
from harness import Cluster, wait_until
from harness.cluster import Member

REPETITION_COUNT = 3
IDLE_DURATION_S = 10
TIMEOUT_S = 300


def time_reads(member: Member, target: str) -> list[float]:
    """Returns milliseconds. It parses no response, which would delay the thread that sends the fences."""
    latencies_ms = []
    for _ in range(REPETITION_COUNT):
        start_time = time.monotonic()
        if (response := member.get(target, timeout_s=TIMEOUT_S)).status != 200:
            raise RuntimeError(f"{target} returned status {response.status}: {response.json}")
        latencies_ms.append(1000 * (time.monotonic() - start_time))
    return latencies_ms


def stay_idle() -> list[float]:
    time.sleep(IDLE_DURATION_S)
    return [0]


def time_leader_step(member: Member) -> list[float]:
    """Includes the interval of one second."""
    start_time = time.monotonic()
    time_command(member, {"type": "flag.set", "flag": "autobalance", "scope": "cluster"})
    wait_until(lambda: bool(member.get("/v1/overrides?limit=1").json["items"]), "the leader's step", TIMEOUT_S)
    return [1000 * (time.monotonic() - start_time)]


def time_plans(member: Member) -> None:
    def make_reweight_target(daemon_count: int, weight: int) -> str:
        return f"/v1/reweight?daemons={','.join(map(str, range(daemon_count)))}&weight={weight}"

    targets = {
        "pool advise": "/v1/pg-advice",
        "balance": "/v1/balance",
        "drain of a host": make_reweight_target(DAEMONS_PER_HOST, 0),
        "drain of a rack": make_reweight_target(DAEMONS_PER_RACK, 0),
        "fill of a host": make_reweight_target(DAEMONS_PER_HOST, 14),
    }
    print("| plan | count | median, ms | p99 | fence median | fence p99 |\n| --- | --: | --: | --: | --: | --: |")
    print_row(member, "none", stay_idle)
    for name, target in targets.items():
        print_row(member, name, functools.partial(time_reads, member, target))
    print_row(member, "step on the leader", functools.partial(time_leader_step, member))
    commands = member.get(targets["drain of a rack"], timeout_s=TIMEOUT_S).json["commands"]
    batches = [{"type": "batch", "commands": batch} for batch in split_step(commands)]
    print_row(member, "batches of that drain's step", lambda: [time_command(member, batch) for batch in batches])
    print_row(member, "none", stay_idle)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    scenario = SCENARIOS[parser.parse_args().scenario]
    settings = {"controller": {"balance_interval_seconds": 1}}
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(Path(directory) / "cluster", "clustermapd", member_count=3, settings=settings) as cluster:
            cluster.start()
            create_map(cluster, scenario)
            leader = cluster.wait_for_leader()
            follower = next(member for member in cluster.members if member is not leader)
            command = [str(MOCK_PROGRAM), str(follower.config_file), "0", "0"]
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as mock:
                try:
                    next(line for line in mock.stdout or () if json.loads(line)["stage"] == "status")
                    time_plans(leader)
                finally:
                    mock.terminate()


if __name__ == "__main__":
    main()
