"""Causes faults under the reference load, and finds the worst command and subscriber of each."""

import csv
import dataclasses
import math
import subprocess
import time

from harness.cluster import Member
from reference.clustermap_runs import run_simulator, start_cluster
from reference.faults import Fault, Injection
from reference.fleet_control import FleetControl
from reference.measurement import Result, Run
from reference.resources import measure_steal_s

# Before each fault. A subscriber distrusts a relay that fails within 2 s of its feed's start.
QUIET_S = 2
# A command that is sent this long before a fault may be delayed by it.
LEAD_MS = 500
SIMULATOR_TIMEOUT_S = 600
MAX_DURATION_S = 100_000
# A command that changes nothing can name an epoch from before the outage, so one command does not prove recovery.
RECOVERY_COMMAND_COUNT = 10

Sample = dict[str, float]  # A row of the simulator's --samples, without its empty columns.


def read_samples(run: Run) -> list[Sample]:
    with run.samples_file.open() as file:
        rows = csv.DictReader(file)
        return [{name: float(text) for name, text in row.items() if text} for row in rows if row["propagation_ms"]]


def find_worst_latencies(samples: list[Sample], failed_members: list[Member]) -> dict[str, float]:
    failed_mask = sum(1 << (member.id - 1) for member in failed_members)
    fences = [row for row in samples if "fence_ms" in row]
    unaffected = [row for row in samples if int(row["member_mask"]) & failed_mask == 0]
    return {
        "subscriber_ms": max((row["propagation_ms"] - row["commit_ms"] for row in samples), default=math.nan),
        "command_ms": max((row["propagation_ms"] for row in samples), default=math.nan),
        "live_gateway_ms": max((row["propagation_ms"] for row in unaffected), default=math.nan),
        "fence_ms": max((row["fence_ms"] for row in fences), default=math.nan),
        "daemon_ms": max((row["fence_ms"] - row["commit_ms"] for row in fences), default=math.nan),
    }


def compute_recovery_s(samples: list[Sample], restart_ms: float) -> float:
    """Returns the time from `restart_ms` until every subscriber holds the first commands that were sent after it."""
    later_samples = [row for row in samples if row["scheduled_ms"] >= restart_ms]
    later_samples.sort(key=lambda row: row["scheduled_ms"] + row["commit_ms"])
    arrivals_ms = [row["scheduled_ms"] + row["propagation_ms"] for row in later_samples[:RECOVERY_COMMAND_COUNT]]
    return (max(arrivals_ms, default=math.nan) - restart_ms) / 1000


def run_fault(fleet: FleetControl, fault: Fault) -> tuple[Injection, float]:
    """Returns when the fleet has recovered from `fault` and from its repair. The second result is that Unix time."""
    time.sleep(QUIET_S)
    start_time, initial_steal_s, initial_status = time.time(), measure_steal_s(), fleet.send_command("wait")
    injection = fault(fleet)
    fleet.wait_for_recovery([])
    fleet.wait_for_standbys()
    end_time = time.time()
    injection.figures["failovers"] = fleet.send_command("wait").failover_count - initial_status.failover_count
    injection.figures["steal_cores"] = (measure_steal_s() - initial_steal_s) / (end_time - start_time)
    return injection, end_time


def measure_faults(run: Run, faults: dict[str, Fault]) -> Result:
    """Causes `faults` in turn, in one run of one fleet."""
    arguments: list[object] = ["--interactive", "--timeout", SIMULATOR_TIMEOUT_S]
    if "restart-uncached" in faults:
        arguments += ["--drop-cache", run.subscriber_count if run.uses_agents else run.subscriber_count * 5 // 16]
    injections: dict[str, tuple[Injection, float]] = {}

    def inject_faults(simulator: "subprocess.Popen[str]") -> None:
        fleet = FleetControl(simulator, cluster)
        fleet.wait_for_standbys()
        injections.update({name: run_fault(fleet, fault) for name, fault in faults.items()})

    run = dataclasses.replace(run, duration_s=MAX_DURATION_S)
    with start_cluster(run) as cluster:
        result, report = run_simulator(run, cluster, arguments, inject_faults)
    if report is None:
        return result
    samples = read_samples(run)
    result.figures["snapshots"] = report["reconnection"]["snapshot_count"]
    for name, (injection, end_time) in injections.items():
        start_ms, end_ms = (time_s * 1000 - report["start_unix_ms"] for time_s in (injection.start_time, end_time))
        if injection.is_restart:
            figures = {"recovery_s": compute_recovery_s(samples, start_ms)}
        else:
            case_samples = [row for row in samples if start_ms - LEAD_MS <= row["scheduled_ms"] < end_ms]
            figures = find_worst_latencies(case_samples, injection.failed_members)
        if kind := injection.mass_change:
            figures["mass_change_ms"] = report[f"mass_{kind}_ms"]["max"]
            figures["mass_change_commands"] = report[f"mass_{kind}_ms"]["count"]
        if kind == "fence":
            figures["boot_ms"] = report["boot_ms"]["max"]
        prefix = f"{name} " if len(faults) > 1 else ""
        result.figures |= {prefix + figure: value for figure, value in (figures | injection.figures).items()}
    return result
