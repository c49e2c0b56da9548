"""A member may be stopped as soon as its removal is acknowledged."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.poison import signal_apply_workers
from harness.replica_connection import create_daemons


@pytest.mark.parametrize("removes_leader", [False, True])
@pytest.mark.parametrize("is_own_gateway", [False, True])
def test_bare_majority_survives_the_crash_of_a_removed_member(create_cluster, removes_leader, is_own_gateway):
    cluster = create_cluster(member_count=4)
    cluster.wait_for_convergence()
    leader = cluster.wait_for_leader()
    stopped, follower, other = [member for member in cluster.members if member is not leader]
    removed = leader if removes_leader else follower
    stopped.kill()
    gateway = removed if is_own_gateway else other
    # 404 follows an attempt whose outcome was unknown.
    wait_until(lambda: gateway.send_request("DELETE", f"/v1/members/{removed.id}").status in (200, 404), "the removal")
    removed.kill()
    cluster.members.remove(removed)
    create_daemons(cluster, [0])


def test_lookup_acknowledges_no_removal_while_a_quorum_needs_the_member(create_cluster):
    """The leader is removed, and hangs before it can change the configuration. It then fails with one other member."""
    cluster = create_cluster(member_count=4)
    cluster.wait_for_convergence()
    removed = cluster.wait_for_leader()
    lost, *survivors = followers = [member for member in cluster.members if member is not removed]
    # The paused workers widen the interval between the leader's proposal and the followers' votes.
    signal_apply_workers(followers, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(removed.send_request, "DELETE", f"/v1/members/{removed.id}", request_id="removal")
        time.sleep(0.15)
        removed.send_signal(signal.SIGSTOP)
        for member in followers:
            member.send_signal(signal.SIGCONT)
        time.sleep(0.15)
        cluster.kill_nodes([removed, lost])
    # With other timing the removal is finished or absent, and this holds too.
    if survivors[0].get("/v1/commands/removal").status == 200:
        create_daemons(cluster, [0])
