"""Each fault is a context manager that prepares it, and yields a function that applies it until a given time."""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator
from functools import partial

import psutil

from failover.gray.systems import System, run_shell
from failover.systems import kill_process_group
from harness import BINARY_DIRECTORY
from reference.disks import DelayedDisk

BUSY_LOOP_COUNT = 16

Injector = Callable[[float], None]
Fault = Callable[[System, int, list[DelayedDisk]], contextlib.AbstractContextManager[Injector]]


def sleep_until(end_time: float) -> None:
    time.sleep(max(0, end_time - time.monotonic()))


def alternate_states(states: list[tuple[Callable[[], object], float]], end_time: float) -> None:
    """Each state has the function that enters it, and its duration in seconds."""
    while time.monotonic() < end_time:
        for enter_state, duration_s in states:
            enter_state()
            time.sleep(duration_s)


def set_affinity(process: psutil.Process, cores: set[int]) -> None:
    for descendant in [process, *process.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in descendant.threads():
                os.sched_setaffinity(thread.id, cores)


@contextlib.contextmanager
def starve_member(system: System, index: int, _disks: list[DelayedDisk]) -> Iterator[Injector]:
    cores = os.sched_getaffinity(0)
    shared_core = max(cores)
    command = ["taskset", "-c", str(shared_core), "sh", "-c", "kill -STOP $$; while :; do :; done"]
    set_affinity(psutil.Process(), cores - {shared_core})
    busy_loops = [system.start_process(command, "busy-loop") for _ in range(BUSY_LOOP_COUNT)]

    def inject_fault(end_time: float) -> None:
        set_affinity(psutil.Process(system.processes[index].pid), {shared_core})
        for process in busy_loops:
            process.send_signal(signal.SIGCONT)
        sleep_until(end_time)
        for process in busy_loops:
            kill_process_group(process)

    yield inject_fault
    set_affinity(psutil.Process(), cores)


@contextlib.contextmanager
def pause_member(system: System, index: int, _disks: list[DelayedDisk]) -> Iterator[Injector]:
    send_signal = partial(os.killpg, system.processes[index].pid)
    states: list[tuple[Callable[[], object], float]]
    states = [(partial(send_signal, signal.SIGSTOP), 0.3), (partial(send_signal, signal.SIGCONT), 0.05)]
    yield partial(alternate_states, states)


@contextlib.contextmanager
def delay_link(round_trip_ms: int, system: System, index: int, _disks: list[DelayedDisk]) -> Iterator[Injector]:
    run_shell("ip link add name detour up master switch type veth peer name far-end", "ip link set far-end arp off up")
    program = str(BINARY_DIRECTORY.parent / "bench-bin/delay_link")
    forwarder = system.start_process([program, f"port-{index}", "far-end", str(round_trip_ms // 2)], "delay-link")
    run_shell(f"ip link set port-{index} nomaster arp off")

    def inject_fault(end_time: float) -> None:
        forwarder.send_signal(signal.SIGUSR1)
        sleep_until(end_time)

    yield inject_fault
    run_shell("ip link delete detour", f"ip link set port-{index} master switch")


@contextlib.contextmanager
def throttle_link(_system: System, index: int, _disks: list[DelayedDisk]) -> Iterator[Injector]:
    def inject_fault(end_time: float) -> None:
        run_shell(f"tc -n member-{index} qdisc add dev eth0 root tbf rate 1mbit burst 16kb latency 200ms")
        sleep_until(end_time)
        run_shell(f"tc -n member-{index} qdisc del dev eth0 root")

    yield inject_fault


@contextlib.contextmanager
def flap_link(_system: System, index: int, _disks: list[DelayedDisk]) -> Iterator[Injector]:
    set_port = f"ip link set port-{index}"
    states: list[tuple[Callable[[], object], float]]
    states = [(partial(run_shell, f"{set_port} nomaster"), 0.3), (partial(run_shell, f"{set_port} master switch"), 0.7)]
    yield partial(alternate_states, states)


@contextlib.contextmanager
def restart_member(system: System, index: int, _disks: list[DelayedDisk]) -> Iterator[Injector]:
    states: list[tuple[Callable[[], object], float]]
    states = [(lambda: kill_process_group(system.processes[index]), 0.1), (partial(system.start_member, index), 2)]
    yield partial(alternate_states, states)


@contextlib.contextmanager
def delay_disk(delay_ms: float | None, _system: System, index: int, disks: list[DelayedDisk]) -> Iterator[Injector]:
    """Without `delay_ms`, the first flush lasts as long as the fault."""

    def inject_fault(end_time: float) -> None:
        disks[index].set_delay(delay_ms or 1000 * (end_time - time.monotonic()))
        sleep_until(end_time)
        disks[index].set_delay(0)

    yield inject_fault


FAULTS: dict[str, Fault] = {
    "none": lambda *_: contextlib.nullcontext(sleep_until),
    "starved": starve_member,
    "paused": pause_member,
    "distant": partial(delay_link, 200),
    "remote": partial(delay_link, 60),
    "throttled": throttle_link,
    "flapping": flap_link,
    "restarting": restart_member,
    "slow-disk": partial(delay_disk, 50),
    "stalled-disk": partial(delay_disk, None),
}
