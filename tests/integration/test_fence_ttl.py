"""A fence's TTL counts from its commit."""

import os
import signal
import time

import pytest

from harness import wait_until
from harness.known_issues import check_promise, mark_known_issue
from harness.upgrades import replace_program
from test_guard_upgrade import OLD_PROGRAM

TTL_S = 6


def measure_delayed_fence(cluster):
    """A fence is open during an outage. Returns the seconds to its expiry from the restart, and from its answer."""
    leader = cluster.wait_for_leader()
    followers = [member for member in cluster.members if member is not leader]
    cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})
    for member in followers:
        member.send_signal(signal.SIGSTOP)
    fence = {"type": "blocklist.add", "client": "vm", "instance_id": "7", "ttl_seconds": TTL_S}
    assert leader.send_command(fence, request_id="fence").status != 200
    cluster.kill_nodes()
    time.sleep(TTL_S)  # The outage.
    restart_time = time.monotonic()
    for member in (leader, followers[0]):
        member.start()
    cluster.apply_command(fence, request_id="fence")
    answer_time = time.monotonic()
    for member in cluster.get_running_members():
        for process_id in member.find_process_ids("controller"):
            os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: leader.get("/v1/blocklist?consistency=linearizable").json.get("items") == [], "the expiry")
    return time.monotonic() - restart_time, time.monotonic() - answer_time


def test_fence_that_is_open_at_a_crash_of_all_members_keeps_its_ttl(create_cluster):
    time_since_restart_s, _ = measure_delayed_fence(create_cluster(member_count=3))
    assert time_since_restart_s >= TTL_S


@pytest.mark.skipif("CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ, reason="needs CLUSTERMAP_RELEASE_DIRECTORY")
@mark_known_issue("the module of release 0.4 or earlier stores no TTL")
def test_fence_that_is_open_at_a_crash_keeps_its_ttl_before_the_finalization(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    if not cluster.run_program("--version").startswith("clustermapd 0.4."):
        pytest.skip("needs release 0.4")
    for member in cluster.members:
        replace_program(member, "clustermapd")
    _, time_since_answer_s = measure_delayed_fence(cluster)
    check_promise(time_since_answer_s >= TTL_S, "the outage counted against the TTL")


def test_fence_expires_although_its_controller_restarts_within_each_ttl(create_cluster):
    cluster = create_cluster(member_count=1)
    cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "7", "ttl_seconds": TTL_S})

    def restart_unless_expired():
        time.sleep(TTL_S / 2)
        if cluster.members[0].get("/v1/blocklist").json.get("items") == []:
            return True
        cluster.kill_nodes()
        cluster.start()
        return False

    assert wait_until(restart_unless_expired, "the expiry")
