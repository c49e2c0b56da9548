"""Measures one principal's commit latency at 200 commands/s while another floods every member.

Usage: scripts/build && PYTHONPATH=bench:tests /usr/bin/python3 -m admission
"""

import argparse
import collections
import json
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster
from harness.poison import make_poison
from harness.tokens import create_token
from reads.support import TimedConnection, run_valid_load, start_loaded_cluster

Request = tuple[str, str | None]
CONNECTIONS_PER_MEMBER = 4
HANDSHAKE_TARGET = "/livez"  # Each request for it uses a new connection.
UNIQUE_ID_PLACEHOLDER = "UNIQUE_ID"  # The leader would refuse a repeated body without executing it.


def make_poison_request(kind: str, stage: str) -> Request:
    return "/v1/commands", json.dumps(make_poison(kind, stage) | {"instance_id": UNIQUE_ID_PLACEHOLDER})


FLOODS: dict[str, Request | None] = {
    "none": None,
    "malformed": ("/v1/commands", "{"),
    "loop_before_commit": make_poison_request("infinite_loop", "dry_run"),
    "crash_before_commit": make_poison_request("worker_crash", "dry_run"),
    "loop_after_commit": make_poison_request("infinite_loop", "apply"),
    "crash_after_commit": make_poison_request("worker_crash", "apply"),
    "slow_query": ("/v1/clients?limit=10000", None),
    "large_history": ("/v1/epochs?since=1&changes=true", None),
    "handshakes": (HANDSHAKE_TARGET, None),
}


def repeat_request(connection: TimedConnection, request: Request, stop_event: threading.Event) -> list[int]:
    statuses = []
    target, body = request
    while not stop_event.is_set():
        unique_body = body and body.replace(UNIQUE_ID_PLACEHOLDER, uuid.uuid4().hex)
        statuses.append(connection.send_request(target, unique_body).status)
        if target == HANDSHAKE_TARGET:
            connection.connection.close()
    return statuses


def measure_flood(cluster: Cluster, principal: str, request: Request | None, duration_s: float) -> str:
    """Returns the table cells for the other principal's latency and the flood's HTTP statuses."""
    token = create_token(cluster, principal, "operator")
    report_file = cluster.directory / "report.json"
    connections = [TimedConnection(member, token) for member in cluster.members * CONNECTIONS_PER_MEMBER]
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(connections)) as executor:
        floods = [executor.submit(repeat_request, entry, request, stop_event) for entry in connections if request]
        try:
            run_valid_load(cluster, "--duration", duration_s, "--report", report_file)
        finally:
            stop_event.set()
    statuses = collections.Counter(status for flood in floods for status in flood.result())
    latency = json.loads(report_file.read_text())["commit_ms"]
    return f"{latency['p50']:.2f} | {latency['p99']:.2f} | {dict(statuses)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--floods", nargs="+", choices=FLOODS, default=list(FLOODS))
    parser.add_argument("--duration", type=float, default=10, help="seconds for each flood")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--worker-count", type=int, help="the setting gateway.worker_count")
    options = parser.parse_args()

    print("| flood | commit p50 ms | commit p99 ms | flood responses by status |\n| --- | --: | --: | --- |")
    with start_loaded_cluster(1, options.worker_count) as cluster:
        for round_index in range(options.rounds):
            for name in options.floods:
                cells = measure_flood(cluster, f"{name}-{round_index}", FLOODS[name], options.duration)
                print(f"| {name} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
