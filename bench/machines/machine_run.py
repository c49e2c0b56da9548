"""What the runs of every system share: processes, CPU usage and the figures for each machine."""

import contextlib
import os
import signal
import statistics
import subprocess
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from harness import wait_until
from machines.group import MEMBER_COUNT, Group
from reference.measurement import USAGE_MARGIN_S, Result, Run
from reference.resources import compute_usage, sample_usage

OUTLIER_COUNT = 3


@dataclass
class MachineRun:
    group: Group
    run: Run
    base_port: int
    log_file: Path
    stack: contextlib.ExitStack  # Ends the processes.
    usages: list[dict[str, float]] = field(default_factory=list)  # Of each machine, on the coordinator.

    def start_process(self, *command: object, is_piped: bool = False) -> "subprocess.Popen[str]":
        pipe = subprocess.PIPE if is_piped else None
        with self.log_file.open("a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=pipe, stdout=pipe or log, stderr=log, text=True, start_new_session=True
            )

        def kill_process_group() -> None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            # The next run needs their ports.
            command = ["pgrep", "--pgroup", str(process.pid), "--runstates", "D,R,S,T"]
            wait_until(lambda: subprocess.run(command, capture_output=True).returncode, "the exit of every process")

        self.stack.enter_context(process)
        self.stack.callback(kill_process_group)
        return process

    def log_lines(self, lines: Iterable[str]) -> Iterator[str]:
        """Appends each line to the log as it is consumed."""
        for line in lines:
            with self.log_file.open("a") as log:
                log.write(line)
            yield line

    def measure_usage(self) -> dict[str, float]:
        """Call it when the load starts. It returns just before its end."""
        first_sample = sample_usage()
        time.sleep(max(0, first_sample.time_s + self.run.duration_s - USAGE_MARGIN_S - time.monotonic()))
        return compute_usage(first_sample, sample_usage())

    def add_machine_figures(self, result: Result, p99_ms_by_host: dict[str, float]) -> None:
        member_usages = self.usages[1:1 + MEMBER_COUNT]
        steal_by_host = {host: usage["steal_cores"] for host, usage in zip(self.group.hosts, self.usages)}
        result.figures["member_cores_max"] = max(usage["server_cores"] for usage in member_usages)
        result.figures["member_steal_max"] = max(usage["steal_cores"] for usage in member_usages)
        if not p99_ms_by_host:
            return
        result.figures["median_machine_p99_ms"] = statistics.median(p99_ms_by_host.values())
        result.figures["steal_max"] = max(steal_by_host.values())
        slowest_hosts = sorted(p99_ms_by_host, key=p99_ms_by_host.__getitem__, reverse=True)[:OUTLIER_COUNT]
        for host in slowest_hosts:
            steal_cores = steal_by_host.get(host, float("nan"))
            result.notes.append(f"{host}: p99 {p99_ms_by_host[host]:.0f} ms, steal {steal_cores:.2f} cores")
