"""Restarts without all members, after membership changes and after a restore."""

import shutil

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import create_daemons, list_daemon_ids
from harness.restores import run_restore


def test_member_that_missed_a_replacement_forms_a_quorum_with_the_new_member(create_cluster):
    cluster = create_cluster(member_count=3)
    removed, _, lagging = cluster.members
    cluster.wait_for_convergence()
    lagging.kill()
    added = cluster.create_member()
    added.start()
    cluster.wait_for_leader(cluster.members[:2])
    Clustermapctl(cluster).run_command(f"member add {added.id} {added.address}")
    wait_until(lambda: is_voter(added), f"the promotion of member {added.id}")
    wait_until(lambda: added.send_request("DELETE", f"/v1/members/{removed.id}").status in (200, 404), "the removal")
    removed.kill()
    cluster.members.remove(removed)
    wait_until(lambda: len(added.get_status()["members"]) == 3, "the last configuration")
    cluster.kill_nodes()
    lagging.start()
    added.start()
    create_daemons(cluster, [0])


def is_voter(member):
    states = {item["id"]: item["state"] for item in member.get_status().get("members", [])}
    return states.get(member.id) in ("follower", "leader")


def test_majority_takes_writes_after_a_restore(cluster):
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    for member in cluster.members[1:]:
        shutil.rmtree(member.data_directory)
    run_restore(cluster.members[0])
    for member in cluster.members[:3]:
        member.start()
    create_daemons(cluster, [1])
    cluster.start()
    cluster.wait_for_convergence()
    assert list_daemon_ids(cluster.members[4]) == [0, 1]
