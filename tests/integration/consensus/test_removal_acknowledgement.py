"""A member may be stopped as soon as its removal is acknowledged."""

import pytest

from harness import wait_until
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
