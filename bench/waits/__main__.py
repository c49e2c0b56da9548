"""Measures barriers and filtered watches on five members, and what they cost commits. Checks every answer.

Usage: scripts/build && PYTHONPATH=bench:tests:clients/python /usr/bin/python3 -m waits barriers|watches
"""

import argparse
import json
import resource
import tempfile
from pathlib import Path

from harness import Cluster
from waits import barriers, watches


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["barriers", "watches"])
    parser.add_argument("--count", type=int, help="concurrent barriers (default: 4000) or watches (default: 10000)")
    parser.add_argument("--daemons", type=int, default=40_000, help="for barriers")
    parser.add_argument("--rate", type=float, default=1000, help="commands per second")
    parser.add_argument("--duration", type=float, default=10, help="seconds of each phase")
    parser.add_argument("--max-connections", type=int, help="replaces the gateway's default")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    settings = {"gateway": {"max_connections": options.max_connections}} if options.max_connections else {}
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), settings=settings) as cluster:
        leader = cluster.start()
        if options.scenario == "barriers":
            rows = barriers.run_phases(leader, options.daemons, options.count or 4000, options.rate, options.duration)
        else:
            rows = watches.run_phases(leader, options.count or 10_000, options.rate, options.duration)
        for row in rows:
            print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
