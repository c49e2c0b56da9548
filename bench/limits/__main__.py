"""Measures members and subscribers at the limits of docs/limits.md.

Usage: scripts/build && PYTHONPATH=bench:tests:clients/python /usr/bin/python3 -m limits SCENARIO
"""

import argparse
import tempfile
from pathlib import Path

from harness import Cluster
from limits.finalization import measure_finalization
from limits.floods import FLOODS, measure_flood
from limits.restart import FILLS, measure_restart
from limits.subscribers import measure_downloads, measure_host_memory
from limits.vm_host import FLEETS, measure_vm_hosts
from limits.volumes import measure_volumes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    scenarios = parser.add_subparsers(dest="scenario", required=True)
    floods = scenarios.add_parser("floods", help="time another principal's fences and a daemon's boots during floods")
    floods.add_argument("--floods", nargs="+", choices=FLOODS, default=list(FLOODS))
    floods.add_argument("--duration", type=float, default=15, help="seconds for each flood")
    restart = scenarios.add_parser("restart", help="time a full restart with a full map and unresolved work")
    restart.add_argument("--fill", choices=FILLS, default="grants")
    restart.add_argument("--finalize", action="store_true", help="the unresolved work ends with a finalization")
    restart.add_argument("--percent", type=int, default=100, help="of the default budget")
    finalization = scenarios.add_parser("finalization", help="time the longest interval without a fence in an upgrade")
    finalization.add_argument("--old-program", default="clustermapd")
    finalization.add_argument("--new-program", default="clustermapd-next", help="the default adds an index of clients")
    finalization.add_argument("--clients", type=int, default=100_000)
    finalization.add_argument("--grants", type=int, default=2, help="of each client")
    for name, measure, description in (
        ("downloads", measure_downloads, "time concurrent downloads of a full map from one member"),
        ("host", measure_host_memory, "sample the memory of an agent and its subscribers with a full map"),
    ):
        subscribers = scenarios.add_parser(name, help=description)
        subscribers.add_argument("--fill", choices=FILLS, default="random_fences")
        subscribers.add_argument("--relay-processes", type=int, default=4)
        subscribers.set_defaults(measure=measure)
    vm_host = scenarios.add_parser("vm-host", help="measure what one VM host pays for the map of a fleet under load")
    vm_host.add_argument("--fleet", choices=FLEETS, default="region")
    vm_host.add_argument("--agents", nargs="+", default=["clustermapd"], help="programs that run side by side")
    vm_host.add_argument("--rack-relays", type=int, default=2)
    vm_host.add_argument("--filtered-interval-ms", type=int, help="of the relays")
    vm_host.add_argument("--duration", type=float, default=60, help="seconds of steady load")
    volumes = scenarios.add_parser("volumes", help="measure the map of a cell with two namespaces for each VM")
    volumes.add_argument("--clients", type=int, default=250_000)
    options = parser.parse_args()

    if options.scenario == "volumes":
        with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), member_count=1) as cluster:
            cluster.start()
            measure_volumes(cluster, options.clients)
        return

    if options.scenario == "vm-host":
        settings = {"relay": {"process_count": 1}}
        if options.filtered_interval_ms is not None:
            settings["relay"]["filtered_interval_ms"] = options.filtered_interval_ms
        with tempfile.TemporaryDirectory() as directory:
            with Cluster(Path(directory), member_count=1, settings=settings) as cluster:
                cluster.start()
                measure_vm_hosts(cluster, FLEETS[options.fleet], options.agents, options.rack_relays, options.duration)
        return

    if "measure" in options:
        settings = {"relay": {"process_count": options.relay_processes}}
        with tempfile.TemporaryDirectory() as directory:
            with Cluster(Path(directory), member_count=1, settings=settings) as cluster:
                cluster.start()
                options.measure(cluster, options.fill)
        return

    if options.scenario == "finalization":
        with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), options.old_program) as cluster:
            cluster.start()
            measure_finalization(cluster, options.new_program, options.clients, options.grants)
        return

    for name in options.floods if options.scenario == "floods" else [options.fill]:
        with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), "clustermapd-faults") as cluster:
            cluster.start()
            if options.scenario == "floods":
                print(f"{name}: {measure_flood(cluster, name, options.duration)}", flush=True)
            else:
                measure_restart(cluster, name, options.percent, options.finalize)


if __name__ == "__main__":
    main()
