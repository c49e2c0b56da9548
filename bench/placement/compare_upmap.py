#!/usr/bin/python3
"""Compares the balancer with Ceph's `osdmaptool --upmap` on the same topology. Needs Debian's ceph-base."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from dataclasses import asdict
from pathlib import Path
from typing import Any

from compare_crush import BENCHMARK_PROGRAM, PG_COUNT, Daemon, Pool, count_pgs, format_crush_map, make_daemons


def balance_with_clustermap(daemons: list[Daemon], pool: Pool) -> dict[str, Any]:
    request = json.dumps(asdict(pool) | {"daemons": [asdict(daemon) for daemon in daemons]})
    return dict(json.loads(subprocess.check_output([BENCHMARK_PROGRAM, "--balance"], input=request, text=True)))


def balance_with_upmap(daemons: list[Daemon], pool: Pool, timeout_s: float) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory:

        def run_tool(command: str) -> str:
            settings = f"--osd_pool_default_size={pool.size} --osd_pg_bits=0"
            environment = os.environ | {"CEPH_CONF": os.devnull, "CEPH_ARGS": settings}
            return subprocess.run(
                command.split(), cwd=directory, env=environment, capture_output=True, text=True, check=True,
                timeout=timeout_s,
            ).stdout

        def read_deviation() -> float:
            rows = re.findall(r"^1\.\w+\t(\[.*\])", run_tool("osdmaptool osdmap --test-map-pgs-dump"), re.MULTILINE)
            counts = count_pgs([json.loads(ids) for ids in rows])
            pgs_per_weight = len(rows) * pool.size / sum(daemon.weight for daemon in daemons)
            return round(max(abs(counts[daemon.id] - daemon.weight * pgs_per_weight) for daemon in daemons), 2)

        Path(directory, "crush.txt").write_text(format_crush_map(daemons, pool))
        run_tool("crushtool -c crush.txt -o crush")
        # The default pool gets the number of daemons times a power of two.
        bits = (pool.pg_count // len(daemons)).bit_length() - 1
        pool_options = f"--with-default-pool --pg-bits {bits} --pgp-bits {bits}"
        run_tool(f"osdmaptool osdmap --createsimple {len(daemons)} {pool_options}")
        run_tool("osdmaptool osdmap --import-crush crush --mark-up-in --save")
        deviation = read_deviation()
        start_time = time.monotonic()
        run_tool(f"osdmaptool osdmap --upmap moves --upmap-deviation 1 --upmap-max {pool.pg_count} --save")
        elapsed_s = time.monotonic() - start_time
        # After the PG, each line has pairs of a source and a target.
        move_count = sum((len(line.split()) - 4) // 2 for line in Path(directory, "moves").read_text().splitlines())
        return {"move_count": move_count, "deviation": deviation, "final_deviation": read_deviation(), "s": elapsed_s}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--racks", type=int, default=20)
    parser.add_argument("--timeout", type=float, default=3600, help="seconds for one run of osdmaptool")
    parser.add_argument("--unequal", action="store_true", help="use four disk sizes")
    arguments = parser.parse_args()
    daemons = make_daemons(arguments.racks, [2, 4, 8, 16] if arguments.unequal else [8])
    pool = Pool(3, pg_count=len(daemons) * (PG_COUNT // 4096))
    print(json.dumps({"system": "clustermap"} | balance_with_clustermap(daemons, pool)), flush=True)
    print(json.dumps({"system": "upmap"} | balance_with_upmap(daemons, pool, arguments.timeout)))


if __name__ == "__main__":
    main()
