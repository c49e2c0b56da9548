"""Measures five members at the limits of docs/limits.md.

Usage: scripts/build && PYTHONPATH=bench:tests:clients/python /usr/bin/python3 -m limits {floods,restart}
"""

import argparse
import tempfile
from pathlib import Path

from harness import Cluster
from limits.floods import FLOODS, measure_flood
from limits.restart import FILLS, measure_restart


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
    options = parser.parse_args()

    for name in options.floods if options.scenario == "floods" else [options.fill]:
        with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), "clustermapd-faults") as cluster:
            cluster.start()
            if options.scenario == "floods":
                print(f"{name}: {measure_flood(cluster, name, options.duration)}", flush=True)
            else:
                measure_restart(cluster, name, options.percent, options.finalize)


if __name__ == "__main__":
    main()
