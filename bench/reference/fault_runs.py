"""Causes faults under the reference load, and finds the worst command and subscriber of each."""

import csv
import dataclasses
import itertools
import math
import time

from reference.clustermap_runs import run_simulator, start_cluster
from reference.faults import MASS_CHANGE_DELAY_S, Fault, Injection
from reference.measurement import Result, Run, compute_percentile, read_latencies

NORMAL_S = 5  # Of load before the first fault.
SIMULATOR_TIMEOUT_S = 200
# A command that changes nothing can name an epoch from before the outage, so one command does not prove recovery.
RECOVERY_COMMAND_COUNT = 10

Sample = dict[str, float]  # A row of the simulator's --samples, without its empty columns.


def read_samples(run: Run) -> list[Sample]:
    with run.samples_file.open() as file:
        rows = csv.DictReader(file)
        return [{name: float(text) for name, text in row.items() if text} for row in rows if row["propagation_ms"]]


def find_worst_latencies(samples: list[Sample]) -> dict[str, float]:
    return {
        "subscriber_ms": max((row["propagation_ms"] - row["commit_ms"] for row in samples), default=math.nan),
        "command_ms": max((row["propagation_ms"] for row in samples), default=math.nan),
        "fence_ms": max((row["fence_ms"] for row in samples if "fence_ms" in row), default=math.nan),
    }


def compute_recovery_s(samples: list[Sample], restart_ms: float) -> float:
    """Returns the time from `restart_ms` until every subscriber holds the first commands that were sent after it."""
    later_samples = [row for row in samples if row["scheduled_ms"] >= restart_ms]
    later_samples.sort(key=lambda row: row["scheduled_ms"] + row["commit_ms"])
    arrivals_ms = [row["scheduled_ms"] + row["propagation_ms"] for row in later_samples[:RECOVERY_COMMAND_COUNT]]
    return (max(arrivals_ms, default=math.nan) - restart_ms) / 1000


def measure_faults(run: Run, faults: dict[str, Fault]) -> Result:
    """Gives each of `faults` an interval of `run.duration_s` plus its `extra_s`, in one run of one fleet."""
    lengths_s = [run.duration_s + fault.extra_s for fault in faults.values()]
    boundaries_s = list(itertools.accumulate(lengths_s, initial=NORMAL_S))
    intervals_s = dict(zip(faults, itertools.pairwise(boundaries_s)))
    run = dataclasses.replace(run, duration_s=boundaries_s[-1])
    arguments: list[object] = ["--timeout", SIMULATOR_TIMEOUT_S + max(lengths_s)]
    for name, fault in faults.items():
        if fault.drops_caches:
            arguments += ["--drop-cache", run.subscriber_count * 5 // 16]
        if fault.mass_change:
            arguments += [f"--mass-{fault.mass_change}-at", intervals_s[name][0] + MASS_CHANGE_DELAY_S]
        if fault.mass_change == "fence":
            arguments += ["--restart-daemons-at", intervals_s[name][0] + MASS_CHANGE_DELAY_S]
    injections: dict[str, Injection] = {}
    overruns: list[str] = []

    def inject_faults() -> None:
        start_time = time.monotonic()
        for name, (start_s, end_s) in intervals_s.items():
            time.sleep(max(0, start_time + start_s - time.monotonic()))
            injections[name] = faults[name].inject(cluster)
            cluster.wait_for_leader()
            if (overrun_s := time.monotonic() - start_time - end_s) > 0:
                overruns.append(f"{name} exceeded its interval by {overrun_s:.1f} s; raise --duration")

    with start_cluster(run) as cluster:
        result, report = run_simulator(run, cluster, arguments, inject_faults)
    result.violations += overruns
    if report is None:
        return result
    samples = read_samples(run)
    result.figures["normal_p99_ms"] = compute_percentile(read_latencies(run, "propagation_ms"), 99, 0, NORMAL_S - 1)
    result.figures["feed_starts"] = report["reconnection"]["feed_start_count"]
    result.figures["snapshots"] = report["reconnection"]["snapshot_count"]
    for name, (start_s, end_s) in intervals_s.items():
        # A command that is sent just before a fault is delayed by it.
        start_ms, end_ms = (start_s - 1) * 1000, (end_s - 1) * 1000
        figures = dict(injections[name].figures)
        if kind := faults[name].mass_change:
            start_ms = (start_s + MASS_CHANGE_DELAY_S) * 1000
            figures["mass_change_ms"] = report[f"mass_{kind}_ms"]["max"]
            figures["mass_change_commands"] = report[f"mass_{kind}_ms"]["count"]
        if kind == "fence":
            figures["boot_ms"] = report["boot_ms"]["max"]
        if restart_time := injections[name].restart_time:
            figures["recovery_s"] = compute_recovery_s(samples, restart_time * 1000 - report["start_unix_ms"])
        else:
            figures |= find_worst_latencies([row for row in samples if start_ms <= row["scheduled_ms"] < end_ms])
        prefix = f"{name} " if len(faults) > 1 else ""
        result.figures |= {prefix + figure: value for figure, value in figures.items()}
    return result
