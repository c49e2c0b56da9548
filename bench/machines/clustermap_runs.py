"""Runs of clustermap-sim against five new members."""

import json
import math
import os
import socket
import ssl
import subprocess
import urllib.request
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import wait_until
from machines.machine_run import MachineRun
from reference.cell_runs import FAILING_MEMBER_IDS, Target, iterate_site_signals
from reference.clustermap_runs import MAX_DAEMON_COUNT, SUBSCRIBERS_PER_DAEMON, add_report_figures
from reference.measurement import LOAD_START_LINE, Result

# This build differs from the production one only in accepting the workload's poison.
PROGRAM = "clustermapd-faults"
MAX_IDENTITY_COUNT = 60000
SUBSCRIBERS_PER_PROCESS = 2500
SIMULATOR_PORT_OFFSET = 10
TIMEOUT_S = 180

Requests = Sequence[tuple[str, dict[str, object]]]


def start_members(machine: MachineRun, binary_directory: Path, setup_requests: Requests) -> int | None:
    """Waits until the first member leads, so that every run has its leader on the same machine.

    Returns the process group of this machine's member, if it has one.
    """
    group, directory = machine.group, machine.run.directory
    process_group = None
    if group.is_coordinator:
        addresses = ",".join(f"{host}:{machine.base_port}" for host in group.member_hosts)
        command = [str(binary_directory / PROGRAM), "init", "--dir", str(directory), "--members", addresses]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    files = {str(file.relative_to(directory)): file.read_text() for file in directory.rglob("*") if file.is_file()}
    for name, text in group.broadcast_value(files).items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).touch(0o600)
        (directory / name).write_text(text)
    if group.is_member:
        config_file = directory / f"member-{group.index}/config.toml"
        tables = machine.run.settings.items()
        lines = [f"{role}.{name} = {value}\n" for role, table in tables for name, value in table.items()]
        config_file.write_text("".join(lines) + config_file.read_text())
        command = [str(binary_directory / PROGRAM), "member", "permit", "--config", str(config_file)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        process_group = machine.start_process(binary_directory / PROGRAM, "run", "--config", config_file).pid
    if group.is_coordinator:
        wait_until(lambda: request_leadership(machine), "the leadership of member 1")
        for path, body in setup_requests:
            wait_until(lambda: bool(send_request(machine, path, body)), path)
    group.wait_for_all()
    return process_group


def send_request(machine: MachineRun, path: str, body: dict[str, object] | None = None) -> Any:
    directory = machine.run.directory
    url = f"https://{machine.group.member_hosts[0]}:{machine.base_port + 1}{path}"
    request = urllib.request.Request(url, json.dumps(body).encode() if body else None)
    request.add_header("Authorization", "Bearer " + (directory / "admin.token").read_text().strip())
    request.add_header("Content-Type", "application/json")
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=directory / "ca.pem")) as answer:
        return json.load(answer)


def request_leadership(machine: MachineRun) -> bool:
    if send_request(machine, "/v1/status").get("leader_id") == 1:
        return True
    send_request(machine, "/v1/leader/transfer", {"member_id": 1})
    return False


def fail_site_members(machine: MachineRun, lines: Iterable[str], member_process_group: int | None) -> None:
    """Pauses and resumes the members of the failing site when the coordinator's `lines` say so."""
    signals = iterate_site_signals(lines)
    while signal_number := machine.group.broadcast_value(next(signals, None)):
        if member_process_group and machine.group.index in FAILING_MEMBER_IDS:
            os.killpg(member_process_group, signal_number)


def measure_reference_fleet(machine: MachineRun, binary_directory: Path, arguments: list[object]) -> Result:
    subscriber_count = machine.run.subscriber_count
    daemon_count = min(MAX_DAEMON_COUNT, subscriber_count // SUBSCRIBERS_PER_DAEMON)
    fleet = ["--daemons", daemon_count, "--clients", subscriber_count - daemon_count]
    return measure_clustermap(machine, binary_directory, [*fleet, "--identities", MAX_IDENTITY_COUNT, *arguments])


def measure_target(
    machine: MachineRun, binary_directory: Path, target: Target, variant: str, further_arguments: list[str]
) -> Result:
    """With fewer subscribers than `target` has, the same share of its daemons and of its VMs runs."""
    subscriber_count = machine.run.subscriber_count
    daemon_count = subscriber_count * target.daemon_count // (target.daemon_count + target.client_count)
    arguments = [*target.list_arguments(variant, subscriber_count - daemon_count), "--daemons", daemon_count]
    setup_requests = target.list_setup_requests(variant)
    return measure_clustermap(machine, binary_directory, [*arguments, *further_arguments], setup_requests)


def measure_clustermap(
    machine: MachineRun, binary_directory: Path, arguments: list[object], setup_requests: Requests = ()
) -> Result:
    """`arguments` are those of the simulator's coordinator."""
    group, run = machine.group, machine.run
    member_process_group = start_members(machine, binary_directory, setup_requests)
    config_file = run.directory / "client.toml"
    simulator = [binary_directory / "clustermap-sim", "--config", config_file, "--timeout", TIMEOUT_S]
    port = machine.base_port + SIMULATOR_PORT_OFFSET
    report_file = run.directory / "report.json"
    if "--load-only" not in arguments:
        process_count = math.ceil(run.subscriber_count / len(group.rack_hosts) / SUBSCRIBERS_PER_PROCESS)
        process_count += "--rack-relays" in arguments  # For the storage hosts.
        arguments = [*arguments, "--listen", f"0.0.0.0:{port}", "--processes", process_count * len(group.rack_hosts)]
        if group.rack_index is not None:
            machine.start_process(*simulator, "--join", f"{group.hosts[0]}:{port}", "--processes", process_count)

    result = Result()
    lines = iter([""])
    if group.is_coordinator:
        process = machine.start_process(
            *(*simulator, "--seed", run.seed, "--duration", run.duration_s),
            *("--report", report_file, "--samples", run.samples_file, *arguments),
            is_piped=True,
        )
        assert process.stdout is not None
        lines = machine.log_lines(process.stdout)
    has_started = group.broadcast_value(any(line.startswith(LOAD_START_LINE) for line in lines))
    if group.is_coordinator and has_started:
        print("load started, ", end="", flush=True)
    usage = {}
    if has_started:
        with ThreadPoolExecutor(1) as executor:
            usage_future = executor.submit(machine.measure_usage)
            if "--fail-site-at" in arguments:
                fail_site_members(machine, lines, member_process_group)
            usage = usage_future.result()
    if group.is_coordinator:
        result.violations = [line.strip() for line in lines if line.startswith("VIOLATION")]
        if exit_status := process.wait():
            result.violations.append(f"clustermap-sim exited with status {exit_status}; see {machine.log_file}")
    machine.usages = group.gather_values(usage)
    hosts_by_name = dict(zip(group.gather_values(socket.gethostname()), group.hosts))
    if report_text := report_file.read_text() if report_file.exists() else "":
        machine.log_file.with_suffix(".json").write_text(report_text)
    if group.is_coordinator and not result.violations:
        report = json.loads(report_text)
        add_report_figures(run, result, report)
        machines = report.get("machines", {}).items()
        machine.add_machine_figures(result, {hosts_by_name[name]: figures["p99"] for name, figures in machines})
    return result
