#!/usr/bin/python3
"""Compares balance, movement and speed with Ceph's CRUSH. Needs Debian's ceph-base. Prints one JSON line per case."""

import argparse
import json
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

BENCHMARK_PROGRAM = Path(__file__).resolve().parents[2] / "build/release/bin/placement-benchmark"
DAEMONS_PER_HOST = 20
HOSTS_PER_RACK = 10
PG_COUNT = 131072


@dataclass(frozen=True)
class Daemon:
    id: int
    host: str
    rack: str
    weight: int
    is_in: bool = True
    site: str = "site0"


@dataclass(frozen=True)
class Pool:
    size: int
    erasure_k: int = 0
    pg_count: int = PG_COUNT
    copies_per_site: int = 0
    sites: tuple[str, ...] = ()
    placement_version: int = 2


# The weights of the disks, and the pool. Every pool has the failure domain rack.
CASES = {
    "3 replicas": ([8], Pool(3)),
    "3 replicas, mixed disks": ([2, 4, 8, 16], Pool(3)),
    "4+2": ([8], Pool(6, 4)),
    "8+2": ([8], Pool(10, 8)),
    "one copy in each site": ([8], Pool(3, copies_per_site=1)),
    "two and two": ([8], Pool(4, copies_per_site=2, sites=("site0", "site1"))),
    "4+2 over three sites": ([8], Pool(6, 4, copies_per_site=2)),
    "within one site": ([8], Pool(3, sites=("site0",))),
}


Mappings = list[list[int]]
# Returns the daemons of every PG, and the mappings per second on one core.
Mapper = Callable[[list[Daemon], Pool], tuple[Mappings, float]]


def map_with_clustermap(daemons: list[Daemon], pool: Pool) -> tuple[Mappings, float]:
    request = json.dumps(asdict(pool) | {"daemons": [asdict(daemon) for daemon in daemons]})
    result = json.loads(subprocess.check_output([BENCHMARK_PROGRAM], input=request, text=True))
    return result["mappings"], result["mappings_per_s"]


def map_with_version_1(daemons: list[Daemon], pool: Pool) -> tuple[Mappings, float]:
    return map_with_clustermap(daemons, replace(pool, placement_version=1))


def list_usable_daemons(daemons: list[Daemon], pool: Pool) -> list[Daemon]:
    return [daemon for daemon in daemons if not pool.sites or daemon.site in pool.sites]


def obeys_rule(daemons: list[Daemon], pool: Pool) -> bool:
    site_count = max(Counter(daemon.site for daemon in daemons).values())
    racks = {daemon.rack for daemon in list_usable_daemons(daemons, pool)}
    return len(racks) == pool.size and site_count <= (pool.copies_per_site or pool.size)


def format_crush_map(daemons: list[Daemon], pool: Pool) -> str:
    """Uses straw2 buckets and Ceph's default tunables. A bucket's id depends only on its name."""
    tunables = {"choose_local_tries": 0, "choose_local_fallback_tries": 0, "choose_total_tries": 50}
    tunables |= {"chooseleaf_descend_once": 1, "chooseleaf_vary_r": 1, "chooseleaf_stable": 1}
    lines = [f"tunable {name} {value}" for name, value in tunables.items()]
    lines += [f"device {daemon.id} osd.{daemon.id}" for daemon in daemons]
    has_sites = bool(pool.copies_per_site or pool.sites)
    type_names = ["osd", "host", "rack", *["site"] * has_sites, "root"]
    lines += [f"type {level} {name}" for level, name in enumerate(type_names)]
    for level in range(1, len(type_names)):
        buckets: dict[str, Counter[str]] = defaultdict(Counter)
        for daemon in list_usable_daemons(daemons, pool):
            path = [f"osd.{daemon.id}", daemon.host, daemon.rack, *[daemon.site] * has_sites, "root0"]
            buckets[path[level]][path[level - 1]] += daemon.weight
        for name, weights in buckets.items():
            bucket_id = -level - 4 * int(name.removeprefix(type_names[level]))
            lines += [f"{type_names[level]} {name} {{", f"id {bucket_id}", "alg straw2", "hash 0"]
            lines += [*(f"item {item} weight {weight / 16}" for item, weight in weights.items()), "}"]
    lines += ["rule data {", "id 0", "type replicated", "min_size 1", "max_size 10", "step take root0"]
    lines += ["step set_chooseleaf_tries 5", "step set_choose_tries 100"] if pool.erasure_k else []
    mode = "indep" if pool.erasure_k else "firstn"
    lines += [f"step choose {mode} {pool.size // pool.copies_per_site} type site"] if pool.copies_per_site else []
    lines += [f"step chooseleaf {mode} {pool.copies_per_site} type rack", "step emit", "}", ""]
    return "\n".join(lines)


def map_with_crush(daemons: list[Daemon], pool: Pool) -> tuple[Mappings, float]:
    with tempfile.TemporaryDirectory() as directory:

        def run_tool(command: str) -> tuple[str, float]:
            environment = os.environ | {"CEPH_CONF": os.devnull, "CEPH_ARGS": f"--osd_pool_default_size={pool.size}"}
            start_time = time.monotonic()
            result = subprocess.run(command.split(), cwd=directory, env=environment, capture_output=True, text=True)
            if result.returncode != 0:
                raise RuntimeError(f"{command}: {result.stderr}")
            return result.stdout, time.monotonic() - start_time

        Path(directory, "crush.txt").write_text(format_crush_map(daemons, pool))
        run_tool("crushtool -c crush.txt -o crush")
        run_tool(f"osdmaptool osdmap --createsimple {len(daemons)} --with-default-pool")
        run_tool("osdmaptool osdmap --import-crush crush")
        prefix = "osdmaptool osdmap --mark-up-in"
        prefix += "".join(f" --mark-out {daemon.id}" for daemon in daemons if not daemon.is_in)
        output, _ = run_tool(f"{prefix} --test-map-pgs-dump --pg_num {PG_COUNT}")
        _, startup_s = run_tool(f"{prefix} --test-map-pgs --pg_num 1")
        _, elapsed_s = run_tool(f"{prefix} --test-map-pgs --pg_num {PG_COUNT}")
    mappings = [json.loads(ids) for ids in re.findall(r"^1\.\w+\t(\[.*\])", output, re.MULTILINE)]
    return mappings, PG_COUNT / (elapsed_s - startup_s)


def count_moves(before: Mappings, after: Mappings, pool: Pool) -> int:
    """A shard that changes its index has moved; a replica has not."""
    if pool.erasure_k:
        return sum(old_id != new_id for old, new in zip(before, after) for old_id, new_id in zip(old, new))
    return sum(len(set(new) - set(old)) for old, new in zip(before, after))


def count_pgs(mappings: Mappings) -> Counter[int]:
    return Counter(daemon_id for ids in mappings for daemon_id in ids)


def make_changes(daemons: list[Daemon], target: Daemon) -> dict[str, list[Daemon]]:
    new_host = f"host{len(daemons) // DAEMONS_PER_HOST}"
    new_daemons = [replace(target, id=len(daemons) + index, host=new_host) for index in range(DAEMONS_PER_HOST)]
    return {
        "add_host": daemons + new_daemons,
        "add_daemon": [*daemons, replace(target, id=len(daemons))],
        "mark_out": [replace(daemon, is_in=daemon != target) for daemon in daemons],
        "retire": [replace(daemon, weight=0, is_in=False) if daemon == target else daemon for daemon in daemons],
    }


def measure_mapper(mapper: Mapper, daemons: list[Daemon], pool: Pool, target: Daemon) -> dict[str, Any]:
    """`imbalance` is the RMS relative error of the PG counts. Movement is a ratio to the changed daemons' PGs.

    `retire` is the sum of a daemon's mark-out and its later removal.
    """
    rates = []

    def compute_mappings(topology: list[Daemon]) -> Mappings:
        mappings, rate = mapper(topology, pool)
        valid_count = sum(obeys_rule([topology[daemon_id] for daemon_id in ids], pool) for ids in mappings)
        if valid_count != PG_COUNT:
            raise RuntimeError(f"only {valid_count} of {PG_COUNT} PGs obey the rule of {pool}")
        rates.append(round(rate))
        return mappings

    before = compute_mappings(daemons)
    pg_counts = count_pgs(before)
    usable_daemons = list_usable_daemons(daemons, pool)
    pgs_per_weight = PG_COUNT * pool.size / sum(daemon.weight for daemon in usable_daemons)
    errors = [(pg_counts[daemon.id] / (daemon.weight * pgs_per_weight) - 1) ** 2 for daemon in usable_daemons]
    result = {"imbalance": round(statistics.mean(errors) ** 0.5, 4)}
    mappings = {}
    for name, topology in make_changes(daemons, target).items():
        after = mappings[name] = compute_mappings(topology)
        total_counts = pg_counts + count_pgs(after)
        minimum_count = sum(total_counts[daemon.id] for daemon in set(topology) - set(daemons))
        states = [before, mappings["mark_out"], after] if name == "retire" else [before, after]
        result[name] = round(sum(count_moves(*pair, pool) for pair in zip(states, states[1:])) / minimum_count, 2)
    return result | {"mappings_per_s": rates}


def make_daemons(rack_count: int, weights: list[int]) -> list[Daemon]:
    """Each host has disks of two sizes from `weights`. The racks are in three sites."""
    generator = random.Random(1)
    daemons: list[Daemon] = []
    for host in range(rack_count * HOSTS_PER_RACK):
        for weight in generator.choices(generator.choices(weights, k=2), k=DAEMONS_PER_HOST):
            rack = host // HOSTS_PER_RACK
            daemons.append(Daemon(len(daemons), f"host{host}", f"rack{rack}", weight, site=f"site{rack % 3}"))
    return daemons


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--racks", type=int, default=21)
    parser.add_argument("--runs", type=int, default=3, help="each run changes the topology next to another daemon")
    parser.add_argument("--speed", action="store_true", help="only time both placement versions, which needs no Ceph")
    arguments = parser.parse_args()
    for case, (weights, pool) in CASES.items():
        daemons = make_daemons(arguments.racks, weights)
        mappers: dict[str, Mapper] = {"version 2": map_with_clustermap}
        mappers |= {} if pool.copies_per_site or pool.sites else {"version 1": map_with_version_1}
        mappers |= {} if arguments.speed else {"crush": map_with_crush}
        targets = [daemon for daemon in daemons if daemon.site == "site0"]
        for target in random.Random(2).sample(targets, arguments.runs):
            for system, mapper in mappers.items():
                if arguments.speed:
                    result = {"microseconds": round(1e6 / mapper(daemons, pool)[1], 2)}
                else:
                    result = measure_mapper(mapper, daemons, pool, target)
                print(json.dumps({"case": case, "system": system} | result), flush=True)


if __name__ == "__main__":
    main()
