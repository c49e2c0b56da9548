"""Times fetch_past_map and fetch_past_intervals in a new process, on the reference map after the reference load.

Usage: scripts/build all && PYTHONPATH=bench:tests:clients/python /usr/bin/python3 -m past_maps
"""

import argparse
import json
import subprocess
import time
from typing import Any

from harness import BINARY_DIRECTORY
from harness.agents import Host
from reads.support import run_valid_load, start_loaded_cluster


def time_request(host: Host, options: dict[str, Any], newest_epoch: int, request: dict[str, Any]) -> float:
    """Returns the milliseconds that `request` takes in a client-driver that has only the newest map."""
    with subprocess.Popen(BINARY_DIRECTORY / "client-driver", stdin=subprocess.PIPE, stdout=subprocess.PIPE) as driver:

        def send_request(message: dict[str, Any]) -> None:
            assert driver.stdin is not None and driver.stdout is not None
            driver.stdin.write(json.dumps(message, default=str).encode() + b"\n")
            driver.stdin.flush()
            if "error" in (response := json.loads(driver.stdout.readline())):
                raise RuntimeError(response["error"])

        files = {"config_file": host.cluster.client_config_file, "key_file": host.key_file}
        send_request({"method": "open_client", "client_name": "vm", "has_on_epoch": False} | files | options)
        send_request({"method": "wait_for_epoch", "epoch": newest_epoch})
        start_time = time.perf_counter()
        send_request(request)
        return (time.perf_counter() - start_time) * 1000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochs", type=int, default=50_000, help="the least number of epochs to create")
    parser.add_argument("--rate", type=int, default=500, help="commands per second while they are created")
    arguments = parser.parse_args()

    with start_loaded_cluster(map_scale=1) as cluster, Host(cluster, "benchmark") as host:
        member = cluster.members[0]
        loaded_epoch = member.get_status()["epoch"]
        while member.get_status()["epoch"] < loaded_epoch + arguments.epochs:
            run_valid_load(cluster, "--rate", arguments.rate, "--duration", 20)
        newest_epoch = host.grant_client("vm")
        pool_id = member.get("/v1/pools").json["items"][0]["id"]
        print("| epochs back | call | direct ms | through an agent ms | direct without access ms |")
        for distance in (1, 1000, arguments.epochs // 5, arguments.epochs // 2, arguments.epochs):
            past_epoch = newest_epoch - distance
            intervals = {"pool_id": pool_id, "pg": 0, "first_epoch": past_epoch, "epoch": newest_epoch}
            for method, fields in (("fetch_past_map", {"epoch": past_epoch}), ("fetch_past_intervals", intervals)):
                variants: list[dict[str, Any]] = [{}, {"agent_socket": host.agent.socket_path}, {"access": False}]
                durations_ms = [
                    max(time_request(host, options, newest_epoch, {"method": method} | fields) for _ in range(3))
                    for options in variants
                ]
                print(f"| {distance} | {method} |", " | ".join(f"{duration:.0f}" for duration in durations_ms), "|")


if __name__ == "__main__":
    main()
