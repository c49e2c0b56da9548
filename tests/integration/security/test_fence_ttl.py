"""A fence's TTL counts from its commit."""

import os
import signal
import time

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.tokens import create_token
from harness.upgrades import replace_program, transfer_leadership

TTL_S = 6


def commit_delayed_fence(cluster, ttl_s=TTL_S):
    """A fence is open during an outage. Returns the member that proposed it, and the time of the restart."""
    leader = cluster.wait_for_leader()
    followers = [member for member in cluster.members if member is not leader]
    cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})
    for member in followers:
        member.send_signal(signal.SIGSTOP)
    fence = {"type": "blocklist.add", "client": "vm", "instance_id": "7", "ttl_seconds": ttl_s}
    assert leader.send_command(fence, request_id="fence").status != 200
    cluster.kill_nodes()
    time.sleep(TTL_S)  # The outage.
    restart_time = time.monotonic()
    for member in (leader, followers[0]):
        member.start()
    cluster.apply_command(fence, request_id="fence")
    return leader, restart_time


def measure_delayed_fence(cluster):
    """Returns the seconds to the fence's expiry from the restart."""
    leader, restart_time = commit_delayed_fence(cluster)
    for member in cluster.get_running_members():
        for process_id in member.find_process_ids("controller"):
            os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: leader.get("/v1/blocklist?consistency=linearizable").json.get("items") == [], "the expiry")
    return time.monotonic() - restart_time


def test_fence_that_is_open_at_a_crash_of_all_members_keeps_its_ttl(create_cluster):
    time_since_restart_s = measure_delayed_fence(create_cluster(member_count=3))
    assert time_since_restart_s >= TTL_S


@requires_release
def test_fence_that_is_open_at_a_crash_keeps_its_ttl_before_the_finalization(create_cluster):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=3)
    first, second, old_member = cluster.members
    for member in (first, second):
        replace_program(member, "clustermapd")
    transfer_leadership(first)
    time_since_restart_s = measure_delayed_fence(cluster)
    assert time_since_restart_s >= TTL_S
    old_member.start()
    cluster.wait_for_convergence()
    assert old_member.get("/v1/commands/fence").json["status"] == "applied"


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


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_undo_of_the_removal_of_a_delayed_fence_restores_its_ttl(create_cluster, is_confirmed):
    cluster = create_cluster(member_count=3)
    token = create_token(cluster, "undoer", "operator")
    leader, restart_time = commit_delayed_fence(cluster)
    # Otherwise the removal usually precedes the controller's next scan.
    if is_confirmed:
        wait_until(lambda: "blocklist.confirm" in str(leader.get("/v1/commands").json), "the confirmation")
    log_index = cluster.apply_command({"type": "blocklist.remove", "client": "vm", "instance_id": "7"})["log_index"]
    Clustermapctl(cluster).run_command(f"undo {log_index} --yes", env={"CLUSTERMAP_TOKEN": token})
    (fence,) = leader.get("/v1/blocklist?consistency=linearizable").json["items"]
    remaining_s = fence["expires_at_ms"] / 1000 - time.time()
    assert restart_time + TTL_S - time.monotonic() <= remaining_s <= TTL_S + 1


def test_undo_restores_the_ttl_of_a_delayed_fence_whose_command_is_trimmed(create_cluster):
    cluster = create_cluster(member_count=3, settings={"replica": {"retained_results": 50}})
    leader, restart_time = commit_delayed_fence(cluster, ttl_s=3600)
    wait_until(lambda: "blocklist.confirm" in str(leader.get("/v1/commands").json), "the confirmation")
    ordinary_fence = {"client": "ordinary", "instance_id": "7"}
    cluster.apply_command({"type": "blocklist.add", "ttl_seconds": 3600} | ordinary_fence)
    wait_until(lambda: str(leader.get("/v1/commands").json).count("blocklist.confirm") == 2, "the next confirmation")

    def apply_until_trimmed():
        for _ in range(20):
            cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})
        return "blocklist.add" not in str(leader.get("/v1/commands").json)

    wait_until(apply_until_trimmed, "the trimming of the fence's command")

    def read_expiry_s(client_name):
        (fence,) = leader.get(f"/v1/blocklist?client={client_name}&consistency=linearizable").json["items"]
        return fence["expires_at_ms"] / 1000

    ordinary_expiry_s = read_expiry_s("ordinary")
    for client_name in ("vm", "ordinary"):
        removal = {"type": "blocklist.remove", "client": client_name, "instance_id": "7"}
        log_index = cluster.apply_command(removal)["log_index"]
        undo_time = time.monotonic()
        Clustermapctl(cluster).run_command(f"undo {log_index} --yes --member {leader.address}")
    assert read_expiry_s("vm") - time.time() >= restart_time + 3600 - time.monotonic()
    assert 0 <= read_expiry_s("ordinary") - ordinary_expiry_s <= time.monotonic() - undo_time + 1
