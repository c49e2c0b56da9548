"""The cases of the scenario `recovery`. Each causes its fault and repairs the cluster, so that another can follow."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from harness import Cluster
from harness.cluster import MEMBER_PORT_COUNT, Member
from harness.clustermapctl import Clustermapctl
from harness.restores import finish_restore, reinstate_admin_token, run_restore
from harness.waiting import wait_until
from reference.fleet_control import FleetControl
from reference.packet_loss import drop_packets
from reference.resources import AGENT_ROLE, list_processes

FAULT_INTERVAL_S = 7
# An agent that has just started is not yet waiting for the members.
AGENT_START_S = 1


@dataclass(frozen=True)
class Injection:
    start_time: float = field(default_factory=time.time)  # The Unix time from which commands count.
    figures: dict[str, float] = field(default_factory=dict)
    failed_members: list[Member] = field(default_factory=list)
    is_restart: bool = False  # The members were started at `start_time`, after a total outage.
    mass_change: str | None = None  # "fence" or "reweight".


Fault = Callable[[FleetControl], Injection]
# The members are failed within the context.
Failure = Callable[[Cluster, list[Member]], contextlib.AbstractContextManager[None]]


@contextlib.contextmanager
def kill_members(cluster: Cluster, members: list[Member]) -> Iterator[None]:
    cluster.kill_nodes(members)
    yield
    for member in members:
        member.start()


@contextlib.contextmanager
def pause_members(_: Cluster, members: list[Member]) -> Iterator[None]:
    for member in members:
        member.send_signal(signal.SIGSTOP)
    yield
    for member in members:
        member.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def pause_replicas(_: Cluster, members: list[Member]) -> Iterator[None]:
    """The relays go on answering, with an epoch that turns stale."""
    process_ids = [process_id for member in members for process_id in member.find_process_ids("replica")]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    yield
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)


@contextlib.contextmanager
def cut_power(cluster: Cluster, members: list[Member]) -> Iterator[None]:
    """Unlike a pause, nothing is acknowledged or accepted, and the members return without their connections."""
    with drop_packets(member.port + offset for member in members for offset in range(MEMBER_PORT_COUNT)):
        for member in members:
            member.send_signal(signal.SIGSTOP)
        yield
        cluster.kill_nodes(members)
    for member in members:
        member.start()


def select_members(cluster: Cluster, includes_leader: bool, follower_count: int) -> tuple[list[Member], float]:
    """Returns the members that feed the most connections, and their number. Moves the leadership as needed."""
    counts = {member: cluster.sum_metric("relay_subscribers", [member]) for member in cluster.members}
    ranking = sorted(cluster.members, key=lambda member: -counts[member])
    if includes_leader and cluster.wait_for_leader() is not ranking[0]:
        Clustermapctl(cluster).run_command(f"leader transfer {ranking[0].id}")
        time.sleep(1)
    leader = cluster.wait_for_leader()
    members = [leader] * includes_leader + [member for member in ranking if member is not leader][:follower_count]
    return members, sum(counts[member] for member in members)


def fail_members(fleet: FleetControl, failure: Failure, includes_leader: bool, follower_count: int) -> Injection:
    """The members return only after every subscriber has recovered without them."""
    members, connection_count = select_members(fleet.cluster, includes_leader, follower_count)
    injection = Injection(figures={"lost_connections": connection_count}, failed_members=members)
    with failure(fleet.cluster, members):
        time.sleep(1)
        fleet.wait_for_recovery(members)
    return injection


def run_steadily(_: FleetControl, duration_s: int) -> Injection:
    injection = Injection()
    time.sleep(duration_s)
    return injection


def contend_for_cpu(_: FleetControl, duration_s: int) -> Injection:
    """Each busy loop has its own session, like a member, because the kernel may schedule a session as one group."""
    injection = Injection()
    command = ["timeout", str(duration_s), "sh", "-c", "while :; do :; done"]
    for process in [subprocess.Popen(command, start_new_session=True) for _ in os.sched_getaffinity(0)]:
        process.wait()
    return injection


def lose_quorum(fleet: FleetControl, duration_s: int) -> Injection:
    """Every relay stays reachable, so no subscriber has a reason to move."""
    cluster = fleet.cluster
    members, _ = select_members(cluster, True, len(cluster.members) // 2)
    initial_count = cluster.sum_metric("relay_handshakes_total")
    with pause_replicas(cluster, members):
        time.sleep(duration_s)
        injection = Injection(is_restart=True)
    fleet.wait_for_recovery([])
    injection.figures["handshakes"] = cluster.sum_metric("relay_handshakes_total") - initial_count
    return injection


def send_mass_fence(fleet: FleetControl) -> Injection:
    members, _ = select_members(fleet.cluster, False, 1)
    with kill_members(fleet.cluster, members):
        fleet.wait_for_recovery(members)
        injection = Injection(mass_change="fence")
        fleet.send_command("mass-fence")
        time.sleep(0.25)
        fleet.send_command("restart-daemons")
        fleet.send_command("wait")
        fleet.wait_for_recovery(members)
    return injection


def send_mass_reweight(fleet: FleetControl) -> Injection:
    injection = Injection(mass_change="reweight")
    fleet.send_command("mass-reweight")
    fleet.send_command("wait")
    return injection


def restart_members_in_turn(fleet: FleetControl) -> Injection:
    """The loop of docs/runbooks/upgrade.md."""
    injection = Injection()
    for member in fleet.cluster.members:
        member.terminate()
        member.start()
        Clustermapctl(fleet.cluster).run_command("member wait")
    injection.figures["runbook_s"] = time.time() - injection.start_time
    return injection


def start_members(cluster: Cluster) -> Injection:
    injection = Injection(is_restart=True)
    for member in cluster.members:
        member.start()
    return injection


def restart_all_members(fleet: FleetControl, outage_s: float = 0) -> Injection:
    fleet.cluster.kill_nodes()
    time.sleep(outage_s)
    return start_members(fleet.cluster)


def list_agent_ids() -> set[int]:
    return {process.pid for process, role in list_processes() if role == AGENT_ROLE}


def restart_without_caches(fleet: FleetControl) -> Injection:
    """The simulator replaces each agent when it turns stale. The members start when all new agents are waiting."""
    previous_ids = list_agent_ids()
    fleet.cluster.kill_nodes()
    if previous_ids:
        wait_until(lambda: len(list_agent_ids() - previous_ids) >= len(previous_ids), "the restart of every agent")
        time.sleep(AGENT_START_S)
    return start_members(fleet.cluster)


def restore_from_leader(fleet: FleetControl) -> Injection:
    """The leader stops last and keeps its store, because the simulator permits no loss of an acknowledged command."""
    cluster = fleet.cluster
    leader = cluster.wait_for_leader()
    followers = [member for member in cluster.members if member is not leader]
    cluster.kill_nodes(followers)
    time.sleep(1)
    leader.terminate()
    for member in followers:
        shutil.rmtree(member.data_directory)
    previous_token = cluster.admin_token
    run_restore(leader, "--pending-entries", "apply")
    injection = start_members(cluster)
    reinstate_admin_token(cluster, previous_token)
    finish_restore(cluster, "--accept-loss")
    return injection


def repeat_faults(fleet: FleetControl) -> Injection:
    """Waits for no subscriber between the faults."""
    failures: list[tuple[Failure, bool]] = [
        (kill_members, True), (pause_members, False), (kill_members, False), (cut_power, True),
        (pause_replicas, False), (pause_members, True), (cut_power, False), (pause_replicas, True),
    ]
    cluster = fleet.cluster
    injection = Injection()
    for index, (failure, is_leader) in enumerate(failures):
        time.sleep(max(0, injection.start_time + index * FAULT_INTERVAL_S - time.time()))
        members = [cluster.wait_for_leader()] if is_leader else select_members(cluster, False, 1)[0]
        with failure(cluster, members):
            time.sleep(FAULT_INTERVAL_S / 2)
    return injection


def list_faults(duration_s: int, outage_s: int) -> dict[str, Fault]:
    """In the order of --one-fleet. A subscriber drops its cache in its first outage, so that case comes early."""
    faults: dict[str, Fault] = {
        "steady": partial(run_steadily, duration_s=duration_s),
        "restart-uncached": restart_without_caches,
    }
    failures = {"killed": kill_members, "paused": pause_members, "stale": pause_replicas, "power-loss": cut_power}
    for name, failure in failures.items():
        faults[f"follower-{name}"] = partial(fail_members, failure=failure, includes_leader=False, follower_count=1)
        faults[f"leader-{name}"] = partial(fail_members, failure=failure, includes_leader=True, follower_count=0)
    return faults | {
        "two-killed": partial(fail_members, failure=kill_members, includes_leader=True, follower_count=1),
        "restart": restart_all_members,
        "mass-reweight": send_mass_reweight,
        "mass-fence": send_mass_fence,
        "cpu-contention": partial(contend_for_cpu, duration_s=duration_s),
        "quorum-loss": partial(lose_quorum, duration_s=duration_s),
        "rolling-restart": restart_members_in_turn,
        "repeated-faults": repeat_faults,
        "long-outage": partial(restart_all_members, outage_s=outage_s),
        "restore": restore_from_leader,
    }
