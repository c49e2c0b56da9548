"""Times every read through HTTPS on five members, on the reference map and on a larger one.

Usage: scripts/build && PYTHONPATH=bench:tests /usr/bin/python3 -m reads
"""

import argparse
import json
import statistics

from harness import Cluster
from reads.support import TimedConnection, start_loaded_cluster

# Placeholders name the results of find_arguments().
TARGETS = """
    /livez /readyz /metrics /v1/openapi.json /v1/status /v1/upgrade /v1/health /v1/topology
    /v1/daemons/7 /v1/daemons/7?count_pgs=false
    /v1/daemons /v1/daemons?limit=10000 /v1/daemons?host={host} /v1/daemons?rack={rack}
    /v1/daemons?device_class=absent /v1/pools/{pool} /v1/pools /v1/clients/{client} /v1/clients
    /v1/clients?limit=10000 /v1/clients?pool={pool} /v1/blocklist /v1/blocklist?address=198.18.0.1 /v1/overrides
    /v1/overrides?daemon=7 /v1/flags /v1/tokens /v1/relays /v1/members /v1/placement?pool={pool}&object=disk
    /v1/commands/poison /v1/commands?order=desc /v1/commands?order=desc&limit=1000 /v1/commands?since=1
    /v1/daemons?in=false /v1/commands?since=2001-01-01
    /v1/commands?principal=absent /v1/epochs /v1/epochs?changes=true /v1/epochs?since=1 /v1/epochs/{latest_epoch}
    /v1/epochs/{large_epoch} /v1/faults /v1/faults/{fault} /v1/faults/{fault}/bundle /v1/sessions /v1/barrier?epoch=1
""".split()
DRY_RUNS: list[dict[str, object]] = [
    {"type": "blocklist.add", "address": "192.0.2.1"},
    {"type": "daemon.reweight", "id": 7, "weight": 1},
]


def find_arguments(cluster: Cluster) -> dict[str, object]:
    member = cluster.members[0]
    poison = DRY_RUNS[0] | {"inject": {"kind": "abort", "stage": "apply"}}
    daemon = member.get("/v1/daemons/7").json["item"]
    epochs: list[dict[str, int]] = []
    cursor = "1"
    while len(epochs) < 20:
        page = member.get(f"/v1/epochs?cursor={cursor}").json
        epochs += page["items"]
        cursor = page["next_cursor"]
    return {
        "host": daemon["host"],
        "rack": daemon["rack"],
        "pool": member.get("/v1/pools").json["items"][0]["name"],
        "client": member.get("/v1/clients").json["items"][0]["name"],
        "fault": member.send_command(poison, request_id="poison").json["log_index"],
        "latest_epoch": member.get_status()["epoch"],
        "large_epoch": max(epochs, key=lambda epoch: epoch["change_count"])["epoch"],
    }


def mark_daemons_in(cluster: Cluster, daemon_count: int) -> None:
    """Placement ignores a daemon that has never booted unless it is marked in."""
    for first_id in range(0, daemon_count, 1000):
        commands = [{"type": "daemon.mark_in", "id": daemon_id} for daemon_id in range(first_id, first_id + 1000)]
        cluster.apply_command({"type": "batch", "commands": commands})


def time_request(connection: TimedConnection, repeat_count: int, target: str, body: str | None = None) -> str:
    """Returns the table cells for the median, the maximum and the response size."""
    durations_ms = []
    for _ in range(repeat_count + 1):
        response = connection.send_request(target, body)
        if response.status != 200:
            raise RuntimeError(f"{target} returned {response.status}: {response.body!r}")
        durations_ms.append(connection.last_duration_ms)
    return f"{statistics.median(durations_ms[1:]):.2f} | {max(durations_ms[1:]):.2f} | {len(response.body) / 1024:.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scales", type=int, nargs="+", default=[1, 10], help="multiples of the reference map")
    parser.add_argument("--repeats", type=int, default=21, help="timed requests for each read")
    options = parser.parse_args()

    rows: dict[str, list[str]] = {}
    for scale in options.scales:
        cells = {"read": f"{scale}x median ms | max ms | KiB", "---": "--: | --: | --:"}
        with start_loaded_cluster(scale) as cluster:
            mark_daemons_in(cluster, 4000 * scale)
            cluster.apply_command(DRY_RUNS[0])
            arguments = find_arguments(cluster)
            follower = cluster.members[cluster.wait_for_leader().id % len(cluster.members)]
            connection = TimedConnection(follower, cluster.admin_token)
            for target in TARGETS:
                cells[target] = time_request(connection, options.repeats, target.format_map(arguments))
            for command in DRY_RUNS:
                timing = time_request(connection, options.repeats, "/v1/commands?dry_run=true", json.dumps(command))
                cells[f"dry run of {command['type']}"] = timing
        for name, cell in cells.items():
            rows.setdefault(name, [name]).append(cell)
    for row in rows.values():
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
