"""Runs one load program and turns its samples into figures."""

import csv
import math
import os
import re
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from reference.resources import compute_usage, measure_server_memory, sample_usage

LOAD_START_LINE = "Running the load"
# The last usage sample precedes the end of the load by this much, while every process still runs.
USAGE_MARGIN_S = 0.5


@dataclass(frozen=True)
class Run:
    directory: Path  # Temporary.
    seed: int
    subscriber_count: int
    duration_s: int
    settings: dict[str, dict[str, int]]  # Of clustermap's members, by role.
    uses_agents: bool = False
    sync_delay_ms: int | None = None  # Gives each member a disk of its own whose flushes take this long.

    @property
    def samples_file(self) -> Path:
        return self.directory / "samples.csv"

    @property
    def load_process_count(self) -> int:
        """Processes that hold direct subscribers. It is the same for every system, because it bounds their latency."""
        return max(1, len(os.sched_getaffinity(0)) // 2, math.ceil(self.subscriber_count / 7000))


@dataclass
class Result:
    figures: dict[str, float] = field(default_factory=dict)
    timeline_ms: list[int | None] = field(default_factory=list)  # The highest latency of each second.
    violations: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)


LoadDriver = Callable[["subprocess.Popen[str]"], None]


def parse_settings(texts: list[str]) -> dict[str, dict[str, int]]:
    settings: dict[str, dict[str, int]] = {}
    for text in texts:
        if not (match := re.fullmatch(r"(\w+)\.(\w+)=(\d+)", text)):
            sys.exit(f"--setting: {text!r} is not ROLE.NAME=INTEGER")
        settings.setdefault(match[1], {})[match[2]] = int(match[3])
    return settings


def run_load(run: Run, command: list[object], drive_load: LoadDriver | None = None) -> Result:
    """The load lasts until `drive_load` returns, or else `run.duration_s`. The result has its resource usage."""
    command = [*command, "--seed", run.seed, "--duration", run.duration_s, "--samples", run.samples_file]
    result = Result()
    with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdin is not None and process.stdout is not None
        try:
            if any(line.startswith(LOAD_START_LINE) for line in process.stdout):
                first_sample = sample_usage()
                if drive_load:
                    drive_load(process)
                else:
                    time.sleep(max(0, first_sample.time_s + run.duration_s - USAGE_MARGIN_S - time.monotonic()))
                result.figures = compute_usage(first_sample, sample_usage()) | measure_server_memory()
            process.stdin.close()
            result.violations = [line.strip() for line in process.stdout if line.startswith("VIOLATION")]
            if exit_status := process.wait():
                result.violations.append(f"{Path(str(command[0])).name} exited with status {exit_status}")
        finally:
            process.kill()
    return result


def read_latencies(run: Run, column: str) -> list[tuple[float, float]]:
    """Returns the scheduled time in seconds and the latency in milliseconds of each command."""
    with run.samples_file.open() as file:
        return [(float(row["scheduled_ms"]) / 1000, float(row[column])) for row in csv.DictReader(file) if row[column]]


def compute_percentile(
    latencies: list[tuple[float, float]], percent: int, start_s: float = 0, end_s: float = math.inf
) -> float:
    """Returns the nearest-rank percentile of the commands scheduled from `start_s` until `end_s`."""
    values = sorted(latency for time_s, latency in latencies if start_s <= time_s < end_s)
    return values[math.ceil(len(values) * percent / 100) - 1] if values else math.nan


def add_latency_figures(run: Run, result: Result, column: str, warmup_s: int = 0) -> Result:
    if result.violations:
        return result
    latencies = [(time_s - warmup_s, latency) for time_s, latency in read_latencies(run, column) if time_s >= warmup_s]
    percentiles = {"p50_ms": 50, "p99_ms": 99, "max_ms": 100}
    elapsed_s = max(time_s + latency / 1000 for time_s, latency in latencies)
    result.figures = {
        **{name: compute_percentile(latencies, percent) for name, percent in percentiles.items()},
        "commands_per_s": len(latencies) / elapsed_s,
        **result.figures,
    }
    maxima: dict[int, int] = {}
    for time_s, latency in latencies:
        maxima[int(time_s)] = max(maxima.get(int(time_s), 0), math.ceil(latency))
    result.timeline_ms = [maxima.get(second) for second in range(max(maxima) + 1)]
    return result
