"""Runs of clustermap-sim against five new members with default settings."""

import contextlib
import dataclasses
import json
from collections.abc import Iterator
from typing import Any

from harness import BINARY_DIRECTORY, Cluster
from reference.disks import mount_delayed_disk
from reference.measurement import LoadDriver, Result, Run, add_latency_figures, run_load
from reference.resources import touch_memory

SUBSCRIBERS_PER_DAEMON = 16
MAX_DAEMON_COUNT = 4000
VALID_LOAD_ONLY = ("--load-only", "--malformed-percent", 0, "--poison-percent", 0)


@contextlib.contextmanager
def start_cluster(run: Run) -> Iterator[Cluster]:
    if run.uses_agents:
        touch_memory(run.subscriber_count)
    # This build differs from the production one only in accepting the workload's poison.
    with (
        contextlib.ExitStack() as disks,
        Cluster(run.directory / "cluster", "clustermapd-faults", settings=run.settings) as cluster,
    ):
        if run.sync_delay_ms is not None:
            for member in cluster.members:
                disks.enter_context(mount_delayed_disk(member.directory, run.sync_delay_ms))
        cluster.start()
        yield cluster


def run_simulator(
    run: Run, cluster: Cluster, arguments: list[object], drive_load: LoadDriver | None = None
) -> tuple[Result, Any]:
    """Returns the result and the simulator's report, which is None if the result has violations."""
    daemon_count = min(MAX_DAEMON_COUNT, run.subscriber_count // SUBSCRIBERS_PER_DAEMON)
    report_file = run.directory / "report.json"
    command = [
        *(BINARY_DIRECTORY / "clustermap-sim", "--config", cluster.client_config_file, "--report", report_file),
        *("--daemons", daemon_count, "--clients", run.subscriber_count - daemon_count, *arguments),
    ]
    if "--load-only" not in arguments:
        command += ["--agents"] if run.uses_agents else ["--processes", run.load_process_count]
    result = run_load(run, command, drive_load)
    if result.violations:
        return result, None
    report = json.loads(report_file.read_text())
    add_report_figures(run, result, report)
    return result, report


def add_report_figures(run: Run, result: Result, report: Any) -> None:
    add_latency_figures(run, result, "propagation_ms" if report["subscriber_count"] else "commit_ms")
    result.figures["unavailable_commands"] = sum(report["unavailable"].values())
    if report["subscriber_count"]:
        result.figures["fence_p99_ms"] = report["fence_ms"]["p99"]
        if "daemon_propagation_ms" in report:  # The simulator of release 0.5 lacks it, and the phases.
            result.figures["daemon_p99_ms"] = report["daemon_propagation_ms"]["p99"]
        result.figures["fence_max_ms"] = report["fence_ms"]["max"]
        result.figures["feed_starts"] = report["reconnection"]["feed_start_count"]
        result.figures["commit_p50_ms"] = report["commit_ms"]["p50"]
        result.figures["commit_p99_ms"] = report["commit_ms"]["p99"]
    if report["agent_count"]:
        result.figures["generations"] = report["generation_count"]
        result.figures["compactions"] = report["compaction_count"]
    if report["burst_commands"]["applied"] and not report.get("site_failure"):
        duration_s = report.get("burst_duration_s", run.duration_s)
        result.figures["burst_commands_per_s"] = report["burst_commands"]["applied"] / duration_s
        result.figures["burst_refused_commands"] = report["burst_commands"]["refused"]
    if report["mass_reweight_ms"]["count"]:
        result.figures["mass_reweight_ms"] = report["mass_reweight_ms"]["max"]
    for name, phase in report.get("phases", {}).items():
        result.figures[f"{name}_p99_ms"] = phase["propagation_ms"]["p99"]
        result.figures[f"{name}_daemon_p99_ms"] = phase["daemon_propagation_ms"]["p99"]
    if site_failure := report.get("site_failure"):
        result.figures["write_gap_ms"] = report["max_write_gap_ms"]
        result.figures |= {f"site_{name}": value for name, value in site_failure.items()}
    elif report["rack_failure"]["report_count"]:
        result.figures["rack_down_epochs"] = report["rack_failure"]["epoch_count"]
        result.figures["rack_down_ms"] = report["rack_failure"]["latency_ms"]
        result.figures["rack_up_epochs"] = report["rack_return"]["epoch_count"]
        result.figures["single_failure_ms"] = report["single_failure_ms"]["max"]
    for name, wave in report["peering"].items():
        result.figures |= {f"{name}_{figure}": wave[figure] for figure in ("pg_count", "epoch_count", "latency_ms")}
        result.figures[f"{name}_fence_max_ms"] = wave["fence_ms"]["max"]


def measure_load(run: Run, *arguments: object) -> Result:
    with start_cluster(run) as cluster:
        result, _ = run_simulator(run, cluster, list(arguments))
    return expect_availability(result)


def expect_availability(result: Result) -> Result:
    if unavailable_count := result.figures.get("unavailable_commands"):
        result.violations.append(f"{unavailable_count} commands met no quorum or an overload, although nothing failed")
    return result


def measure_reference(run: Run) -> Result:
    return measure_load(run, "--fail-rack-at", run.duration_s / 2)


def measure_peering(run: Run) -> Result:
    return measure_load(dataclasses.replace(run, uses_agents=True), "--fail-rack-at", 3, "--peering")
