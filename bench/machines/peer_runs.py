"""Runs of etcd and of the TCP floor. Each host of the fleet is one connection."""

import dataclasses
import json
import subprocess
from typing import Any

from harness import wait_until
from machines.group import MEMBER_COUNT
from machines.machine_run import MachineRun
from reference.measurement import Result, add_latency_figures, compute_percentile
from reference.peers import ETCD_WARMUP_S, PEER_BENCH, count_hosts, get_etcd_member_command, is_etcd_healthy

RELAY_PORT_OFFSET = 5


def read_value(process: "subprocess.Popen[str]") -> Any:
    assert process.stdout is not None
    if not (line := process.stdout.readline()):
        raise RuntimeError(f"peer_bench exited with status {process.wait()}")
    return json.loads(line)


class PeerRun:
    """In the topologies `racks` and `hosts`, a rack's connections go to a proxy or a forwarder on the next machine."""

    def __init__(self, machine: MachineRun, batch_ms: float, topology: str) -> None:
        machine.run = dataclasses.replace(machine.run, duration_s=machine.run.duration_s + ETCD_WARMUP_S)
        self._machine = machine
        self._group = machine.group
        self._batch_ms = batch_ms
        self._uses_racks = topology in ("racks", "hosts")
        self._has_fleet = topology != "commit"
        self._rack_count = len(self._group.rack_hosts)
        self._member_addresses = [f"{host}:{machine.base_port}" for host in self._group.member_hosts]
        self._relay_port = machine.base_port + RELAY_PORT_OFFSET
        self._rack_size = round(count_hosts(machine.run.subscriber_count) / max(1, self._rack_count))
        self._hosts_per_process = 1 if topology == "hosts" else self._rack_size

    def measure_etcd(self) -> Result:
        group, machine = self._group, self._machine
        if group.is_member:
            endpoints = [(host, machine.base_port) for host in group.member_hosts]
            command = get_etcd_member_command(machine.run.directory, endpoints[group.index - 1], endpoints)
            machine.start_process(*command)
            wait_until(lambda: is_etcd_healthy(machine.base_port), "a healthy etcd cluster")
        group.wait_for_all()
        if self._uses_racks and group.rack_index is not None:
            machine.start_process(
                *("etcd", "grpc-proxy", "start", f"--listen-addr=0.0.0.0:{self._relay_port}"),
                "--endpoints=" + self._member_addresses[group.rack_index % MEMBER_COUNT],
                f"--data-dir={machine.run.directory / 'proxy'}",
            )
            wait_until(lambda: is_etcd_healthy(self._relay_port), "a healthy etcd proxy")
        group.wait_for_all()
        publisher = None
        if group.is_coordinator:
            publisher = self._start_role("publish", "--etcd", "--upstreams", ",".join(self._member_addresses))
        return self._run_load(publisher, "--etcd")

    def measure_floor(self) -> Result:
        """The coordinator writes to a forwarder on each member, without consensus."""
        group, port = self._group, self._machine.base_port
        publisher = None
        if group.is_coordinator:
            publisher = self._start_role("publish", "--listen-port", port, "--subscribers", MEMBER_COUNT)
        group.wait_for_all()
        if group.is_member:
            downstream_count = len(range(group.index - 1, self._rack_count, MEMBER_COUNT))
            if not self._uses_racks:
                downstream_count = len(range(group.index - 1, self._rack_size, MEMBER_COUNT)) * self._rack_count
            self._start_forwarder(f"{group.hosts[0]}:{port}", port, downstream_count)
        group.wait_for_all()
        if self._uses_racks and group.rack_index is not None:
            upstream = self._member_addresses[group.rack_index % MEMBER_COUNT]
            self._start_forwarder(upstream, self._relay_port, self._rack_size)
        group.wait_for_all()
        return self._run_load(publisher)

    def _start_forwarder(self, upstream: str, port: int, downstream_count: int) -> None:
        self._start_role("forward", "--upstreams", upstream, "--listen-port", port, "--subscribers", downstream_count)

    def _start_role(self, role: str, *arguments: object) -> "subprocess.Popen[str]":
        run = self._machine.run
        plan_arguments = ("--seed", run.seed, "--duration", run.duration_s, "--batch-ms", self._batch_ms)
        process = self._machine.start_process(PEER_BENCH, "--role", role, *plan_arguments, *arguments, is_piped=True)
        read_value(process)
        return process

    def _run_load(self, publisher: "subprocess.Popen[str] | None", *receiver_arguments: object) -> Result:
        group, machine = self._group, self._machine
        receivers = []
        if self._has_fleet and group.rack_index is not None:
            relay_address = f"{group.rack_hosts[(group.rack_index + 1) % self._rack_count]}:{self._relay_port}"
            upstreams = relay_address if self._uses_racks else ",".join(self._member_addresses)
            arguments = ("--upstreams", upstreams, "--subscribers", self._hosts_per_process, *receiver_arguments)
            process_count = self._rack_size // self._hosts_per_process
            receivers = [self._start_role("receive", *arguments) for _ in range(process_count)]
        group.wait_for_all()
        initial_offsets_ns = group.measure_clock_offsets_ns()
        group.wait_for_all()
        if publisher is not None:
            print(file=publisher.stdin, flush=True)
        usage = machine.measure_usage()
        last_arrivals_ns = [max(times_ns) for times_ns in zip(*map(read_value, receivers))]
        outputs = group.gather_values(read_value(publisher) if publisher else last_arrivals_ns)
        machine.usages = group.gather_values(usage)
        offsets_ns = [(first + last) // 2 for first, last in zip(initial_offsets_ns, group.measure_clock_offsets_ns())]
        return self._compute_result(outputs, offsets_ns) if group.is_coordinator else Result()

    def _compute_result(self, outputs: list[Any], offsets_ns: list[int]) -> Result:
        commands, run = outputs[0], self._machine.run
        times_s = [(scheduled_ns - commands[0][0]) / 1e9 for scheduled_ns, _, _ in commands]
        commits_ms = [(commit_ns - scheduled_ns) / 1e6 for scheduled_ns, commit_ns, _ in commands]
        latencies_by_host = {
            host: [(arrivals_ns[index] - offset_ns - scheduled_ns) / 1e6 for scheduled_ns, _, index in commands]
            for host, arrivals_ns, offset_ns in list(zip(self._group.hosts, outputs, offsets_ns))[1:]
            if arrivals_ns
        }
        latencies_ms = [max(row) for row in zip(*latencies_by_host.values())] or commits_ms
        rows = [f"{time_s * 1000},{latency_ms}\n" for time_s, latency_ms in zip(times_s, latencies_ms)]
        run.samples_file.write_text("scheduled_ms,latency_ms\n" + "".join(rows))
        result = add_latency_figures(run, Result(), "latency_ms", ETCD_WARMUP_S)

        def get_percentile(values_ms: list[float], percent: int) -> float:
            return compute_percentile(list(zip(times_s, values_ms)), percent, ETCD_WARMUP_S)

        result.figures |= {f"commit_p{percent}_ms": get_percentile(commits_ms, percent) for percent in (50, 99)}
        p99_ms_by_host = {host: get_percentile(values_ms, 99) for host, values_ms in latencies_by_host.items()}
        self._machine.add_machine_figures(result, p99_ms_by_host)
        return result
