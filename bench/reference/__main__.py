"""Runs the cases of one scenario alternately, checks every answer, and writes a table and a plot."""

import argparse
import dataclasses
import json
import math
import shlex
import signal
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness import REPOSITORY_DIRECTORY
from reference.cell_runs import TARGETS, VARIANT_ARGUMENTS, measure_target
from reference.clustermap_runs import VALID_LOAD_ONLY, measure_load, measure_peering, measure_reference
from reference.fault_runs import measure_faults
from reference.faults import list_faults
from reference.host_runs import measure_host
from reference.measurement import Result, Run, parse_settings
from reference.output import Results, format_number, format_table, plot_latency
from reference.packet_loss import enter_network_namespace
from reference.peers import measure_agent_floor, measure_etcd_commits, measure_etcd_propagation, measure_floor

Case = Callable[[Run], Result]

ETCD_BATCH_INTERVALS_MS = (10, 25, 50, 100, 150, 200, 250, 300, 400, 500, 750, 1000)
SEARCH_DURATION_S = 10
# A member's relay writes to one subscriber in 16 every 25 ms, and to the others every 100 ms.
MEAN_WRITE_INTERVAL_MS = 84
SYNC_DELAYS_MS = (2, 10)
DEFAULT_DURATIONS_S = {
    "propagation": 60, "recovery": 10, "peering": 35, "isolation": 20, "commit": 20, "throughput": 10, "host": 60,
    "slow-disks": 20,
} | dict.fromkeys(TARGETS, 30)


def measure_with_sync_delay(case: Case, delay_ms: int, run: Run) -> Result:
    return case(dataclasses.replace(run, sync_delay_ms=delay_ms))


def list_cases(options: argparse.Namespace) -> dict[str, Case]:
    faults = list_faults(options.duration or DEFAULT_DURATIONS_S["recovery"], options.outage)
    scenarios: dict[str, dict[str, Case]] = {
        "propagation": {
            "clustermap": measure_reference,
            "agents": lambda run: measure_reference(dataclasses.replace(run, uses_agents=True)),
            "etcd": lambda run: measure_etcd_propagation(run, options.etcd_batch_ms),
            "floor": partial(measure_floor, batch_ms=options.floor_batch_ms),
            "floor-same-rate": partial(measure_floor, batch_ms=MEAN_WRITE_INTERVAL_MS),
            "agents-floor": measure_agent_floor,
        },
        "recovery": {name: partial(measure_faults, faults={name: fault}) for name, fault in faults.items()},
        "peering": {"agents": measure_peering},
        "isolation": {
            "normal": measure_load,
            "burst": lambda run: measure_load(run, "--burst-rate", 3000),
            "large-map": lambda run: measure_load(run, "--map-scale", 10),
            "stalled": lambda run: measure_load(run, "--stalled", run.subscriber_count // 10),
        },
        "commit": {
            "clustermap": lambda run: measure_load(run, *VALID_LOAD_ONLY),
            "etcd": partial(measure_etcd_commits, writer_count=0),
        },
        "throughput": {
            "clustermap": lambda run: measure_load(run, *VALID_LOAD_ONLY, "--writers", 1000),
            "etcd": partial(measure_etcd_commits, writer_count=1000),
        },
        "host": {"direct": partial(measure_host, uses_agent=False), "agent": partial(measure_host, uses_agent=True)},
    }
    scenarios["slow-disks"] = {
        f"{name}-{delay_ms}ms": partial(measure_with_sync_delay, case, delay_ms)
        for delay_ms in SYNC_DELAYS_MS
        for name, case in scenarios["commit"].items()
    }
    for name, target in TARGETS.items():
        scenarios[name] = {
            variant: partial(measure_target, target=target, variant=variant, further_arguments=options.simulator)
            for variant in VARIANT_ARGUMENTS
        }
    cases = scenarios[options.scenario]
    if unknown_names := set(options.cases or ()) - set(cases):
        sys.exit(f"--cases: {', '.join(unknown_names)} is not among {', '.join(cases)}")
    if options.one_fleet:
        selected_faults = {name: fault for name, fault in faults.items() if name in (options.cases or faults)}
        return {"one-fleet": partial(measure_faults, faults=selected_faults)}
    return {name: cases[name] for name in options.cases or cases}


def run_case(options: argparse.Namespace, label: str, case: Case, seed: int, duration_s: int) -> Result:
    print(f"{label}: ", end="", flush=True)
    settings = parse_settings(options.setting)
    # The output directory is on a real disk, which the system's temporary directory may not be.
    with tempfile.TemporaryDirectory(dir=options.output_directory) as directory:
        run = Run(Path(directory), seed, options.subscribers, duration_s, settings, options.agents)
        result = case(dataclasses.replace(run, sync_delay_ms=options.sync_delay_ms))
    names = ("p99_ms", "commands_per_s", "server_cores", "agent_cores", "load_cores", "host_cores", "steal_cores")
    figures = [f"{name} {format_number(result.figures[name])}" for name in names if name in result.figures]
    print(", ".join(figures), *result.violations, sep="\n  ", flush=True)
    return result


def find_best_etcd_interval(options: argparse.Namespace) -> int:
    """Descends from an estimate to an interval whose p99 is lower than that of both its neighbours."""
    p99_by_index: dict[int, float] = {}

    def measure_p99(index: int) -> float:
        if index not in p99_by_index:
            batch_ms = ETCD_BATCH_INTERVALS_MS[index]
            case = partial(measure_etcd_propagation, batch_ms=batch_ms)
            result = run_case(options, f"etcd with {batch_ms} ms batches", case, options.seed, SEARCH_DURATION_S)
            p99_by_index[index] = result.figures.get("p99_ms", math.inf)
        return p99_by_index[index]

    indexes = range(len(ETCD_BATCH_INTERVALS_MS))
    estimate_ms: float = options.subscribers / 256
    best_index = min(indexes, key=lambda index: abs(ETCD_BATCH_INTERVALS_MS[index] - estimate_ms))
    while True:
        # The longer interval wins a tie, so the search leaves a range in which etcd is overloaded.
        neighbours = [index for index in reversed(indexes) if abs(index - best_index) <= 1]
        if (next_index := min(neighbours, key=measure_p99)) == best_index:
            return ETCD_BATCH_INTERVALS_MS[best_index]
        best_index = next_index


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bench/run", description=__doc__)
    parser.add_argument("scenario", nargs="?", default="propagation", choices=DEFAULT_DURATIONS_S)
    parser.add_argument("--cases", type=lambda text: text.split(","), help="comma-separated; by default all")
    parser.add_argument("--subscribers", type=int, default=64000, help="default: %(default)s")
    parser.add_argument("--agents", action="store_true", help="attach the fleet to agents in every case")
    parser.add_argument("--duration", type=int, help="seconds of load in each run; the default depends on the scenario")
    parser.add_argument("--one-fleet", action="store_true", help="recovery: cause all faults in one run, in turn")
    parser.add_argument("--outage", type=int, default=300, help="seconds of the case long-outage; default: %(default)s")
    parser.add_argument("--rounds", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--seed", type=int, default=1, help="of the first round; default: %(default)s")
    parser.add_argument("--etcd-batch-ms", type=int, help="by default the best, which is searched first")
    parser.add_argument("--floor-batch-ms", type=int, default=50, help="default: %(default)s")
    parser.add_argument("--sync-delay-ms", type=int, help="the flush time of each member's disk; needs root")
    parser.add_argument("--simulator", type=shlex.split, default=[], help="cell, region: options of clustermap-sim")
    parser.add_argument("--setting", action="append", default=[], metavar="ROLE.NAME=INTEGER")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY_DIRECTORY / "build/bench")
    options = parser.parse_args()
    if options.one_fleet and options.scenario != "recovery":
        parser.error("--one-fleet needs the scenario recovery")
    return options


def main() -> int:
    options = parse_options()
    if options.scenario == "recovery":
        enter_network_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cases = list_cases(options)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    title = f"{options.scenario}, map and fleet for {options.subscribers:,} subscribers"
    if options.scenario in TARGETS:
        title = f"{options.scenario}, with its whole map and load, and a sample of its VMs"
    if options.scenario == "propagation" and "etcd" in cases:
        options.etcd_batch_ms = options.etcd_batch_ms or find_best_etcd_interval(options)
        title += f"; etcd with {options.etcd_batch_ms} ms batches"

    results: Results = {name: [] for name in cases}
    duration_s = options.duration or DEFAULT_DURATIONS_S[options.scenario]
    for index in range(options.rounds):
        for name, case in cases.items():
            label = f"round {index + 1}, {name}"
            results[name].append(run_case(options, label, case, options.seed + index, duration_s))

    output_stem = options.output_directory / options.scenario
    output_stem.with_suffix(".json").write_text(json.dumps(results, default=dataclasses.asdict) + "\n")
    print(f"\n{title}\n{format_table(results)}", end="", flush=True)
    plot_latency(results, title, output_stem.with_suffix(".png"))
    print(f"Wrote {output_stem}.json and .png")
    return int(any(result.violations for runs in results.values() for result in runs))


if __name__ == "__main__":
    sys.exit(main())
