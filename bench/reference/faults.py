"""The cases of the scenario `recovery`. Each causes its fault and repairs the cluster, so that another can follow."""

import shutil
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from harness import Cluster
from harness.cluster import Member
from harness.clustermapctl import Clustermapctl

# Longer than any subscriber needs to leave a member, also in version 0.1.
MEMBER_OUTAGE_S = 10
FAULT_INTERVAL_S = 7
REPEATED_FAULT_COUNT = 8
MASS_CHANGE_DELAY_S = 5


@dataclass(frozen=True)
class Injection:
    figures: dict[str, float] = field(default_factory=dict)
    restart_time: float | None = None  # The Unix time at which the members were started after a total outage.


@dataclass(frozen=True)
class Fault:
    inject: Callable[[Cluster], Injection]
    extra_s: int = 0  # Added to --duration, for a fault that takes long by itself.
    drops_caches: bool = False
    mass_change: str | None = None  # "fence" or "reweight", sent MASS_CHANGE_DELAY_S after the start of `inject`.


def select_members(cluster: Cluster, includes_leader: bool, follower_count: int) -> tuple[list[Member], Injection]:
    """Selects the followers that feed the most connections, because an earlier fault may have emptied one."""
    leader = cluster.wait_for_leader()
    counts = {member: cluster.sum_metric("relay_subscribers", [member]) for member in cluster.members}
    followers = sorted(set(cluster.members) - {leader}, key=lambda member: -counts[member])
    members = [leader] * includes_leader + followers[:follower_count]
    return members, Injection({"lost_connections": sum(counts[member] for member in members)})


def kill_members(
    cluster: Cluster, includes_leader: bool = False, follower_count: int = 0, outage_s: float = MEMBER_OUTAGE_S
) -> Injection:
    members, injection = select_members(cluster, includes_leader, follower_count)
    cluster.kill_nodes(members)
    time.sleep(outage_s)
    for member in members:
        member.start()
    return injection


def pause_member(cluster: Cluster, is_leader: bool, outage_s: float = MEMBER_OUTAGE_S) -> Injection:
    [member], injection = select_members(cluster, is_leader, int(not is_leader))
    member.send_signal(signal.SIGSTOP)
    time.sleep(outage_s)
    member.send_signal(signal.SIGCONT)
    return injection


def restart_members_in_turn(cluster: Cluster) -> Injection:
    """The loop of docs/runbooks/upgrade.md."""
    start_time = time.monotonic()
    for member in cluster.members:
        member.terminate()
        member.start()
        Clustermapctl(cluster).run_command("member wait")
    return Injection({"runbook_s": time.monotonic() - start_time})


def start_members(cluster: Cluster) -> Injection:
    restart_time = time.time()
    for member in cluster.members:
        member.start()
    return Injection(restart_time=restart_time)


def restart_all_members(cluster: Cluster, outage_s: float = 0) -> Injection:
    cluster.kill_nodes()
    time.sleep(outage_s)
    return start_members(cluster)


def restore_from_survivor(cluster: Cluster) -> Injection:
    """The leader stops last and survives, because the simulator's checks permit no loss of an acknowledged command."""
    leader = cluster.wait_for_leader()
    followers = [member for member in cluster.members if member is not leader]
    cluster.kill_nodes(followers)
    time.sleep(1)
    leader.terminate()
    for member in followers:
        shutil.rmtree(member.data_directory)
    cluster.run_program("backup", "restore", "--config", leader.config_file, "--from-survivor")
    return start_members(cluster)


def repeat_faults(cluster: Cluster) -> Injection:
    outage_s = FAULT_INTERVAL_S / 2
    injectors = [
        partial(kill_members, includes_leader=True, outage_s=outage_s),
        partial(pause_member, is_leader=False, outage_s=outage_s),
        partial(kill_members, follower_count=1, outage_s=outage_s),
        partial(pause_member, is_leader=True, outage_s=outage_s),
    ]
    start_time = time.monotonic()
    for index in range(REPEATED_FAULT_COUNT):
        time.sleep(max(0, start_time + index * FAULT_INTERVAL_S - time.monotonic()))
        injectors[index % len(injectors)](cluster)
    return Injection()


def list_faults(outage_s: int) -> dict[str, Fault]:
    """In the order of --one-fleet. A subscriber drops its cache in its first outage, so that case is the first."""
    return {
        "restart-uncached": Fault(restart_all_members, drops_caches=True),
        "mass-reweight": Fault(lambda cluster: Injection(), mass_change="reweight"),
        "leader-paused": Fault(partial(pause_member, is_leader=True)),
        "follower-paused": Fault(partial(pause_member, is_leader=False)),
        "leader-killed": Fault(partial(kill_members, includes_leader=True)),
        "follower-killed": Fault(partial(kill_members, follower_count=1)),
        "mass-fence": Fault(partial(kill_members, follower_count=1), mass_change="fence"),
        "restart": Fault(restart_all_members),
        "two-killed": Fault(partial(kill_members, includes_leader=True, follower_count=1)),
        "rolling-restart": Fault(restart_members_in_turn, extra_s=80),
        "repeated-faults": Fault(repeat_faults, extra_s=(REPEATED_FAULT_COUNT - 1) * FAULT_INTERVAL_S),
        "long-outage": Fault(partial(restart_all_members, outage_s=outage_s), extra_s=outage_s),
        "restore": Fault(restore_from_survivor, extra_s=10),
    }
