"""`clustermapd repair` keeps the module's indexes and totals consistent with the records."""

import subprocess

import pytest

from harness import BINARY_DIRECTORY
from harness.agents import create_key_file
from harness.known_issues import check_promise, mark_known_issue
from harness.replica_connection import make_local_command
from harness.restores import run_restore, save_backup
from harness.scripted_replica import get_message_type
from harness.local_commands import submit_commands
from integration.restore.support import list_items


def delete_record(member, key):
    """Returns the warnings."""
    command = [BINARY_DIRECTORY / "clustermapd", "repair", "--config", member.config_file, "--delete", key]
    return subprocess.run(command, capture_output=True, text=True, check=True).stderr


def create_host_daemon(cluster, daemon_id):
    cluster.apply_command({"type": "daemon.create", "id": daemon_id, "host": "h", "rack": "r", "weight": 1})


def list_host_daemon_ids(cluster):
    return [item.get("id") for item in list_items(cluster, "daemons?host=h")]


def test_deletion_leaves_no_index_entry(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    for daemon_id in (0, 1):
        create_host_daemon(cluster, daemon_id)
    cluster.apply_command({"type": "pool.create", "name": "p", "pg_count": 8, "size": 3})
    key = create_key_file(tmp_path / "key.pem")
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": [key], "pools": {"p": "rw"}})
    for member, key in zip(cluster.members, ("a/client/vm", "t/daemon/0000000000")):
        assert delete_record(member, key) == ""
    assert list_host_daemon_ids(cluster) == [1]
    assert list_items(cluster, "clients?pool=p") == []
    create_host_daemon(cluster, 2)
    cluster.apply_command({"type": "pool.delete", "name": "p", "confirm": "p", "force": True})


def test_deleted_daemon_leaves_a_tombstone(create_cluster):
    cluster = create_cluster(member_count=1)
    create_host_daemon(cluster, 0)
    assert delete_record(cluster.members[0], "t/daemon/0000000000") == ""
    assert [(item["id"], item["lost"]) for item in list_items(cluster, "tombstones")] == [(0, False)]
    cluster.apply_command({"type": "daemon.mark_lost", "id": 0, "force": True})
    assert [item["lost"] for item in list_items(cluster, "tombstones")] == [True]
    cluster.apply_command({"type": "daemon.restore_disk", "id": 0})
    cluster.apply_command({"type": "daemon.update", "id": 0, "host": "h", "rack": "r"})
    assert list_host_daemon_ids(cluster) == [0]


@pytest.mark.parametrize("key", ["p/pool/0000000001", "a/client/vm"])
def test_next_release_restores_a_map_from_which_a_referenced_record_is_deleted(create_cluster, tmp_path, key):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    create_host_daemon(cluster, 0)
    public_key = create_key_file(tmp_path / "key.pem")
    for name in ("deleted", "kept"):
        cluster.apply_command({"type": "pool.create", "name": name, "pg_count": 8, "size": 1, "force": True})
    for name in ("vm", "other-vm"):
        grant = {"type": "client.grant", "name": name, "public_keys": [public_key]}
        cluster.apply_command(grant | {"pools": {"deleted": "r", "kept": "r"}})
    for pool in ("deleted", "kept"):
        cluster.apply_command({"type": "override.set", "pool": pool, "pg": 0, "daemons": [0], "force": True})
        cluster.apply_command({"type": "attribute.set", "scope": f"pool:{pool}", "key": "key", "value": "value"})
        cluster.apply_command({"type": "snapshot.allocate", "pool": pool})
        for name in ("vm", "other-vm"):
            attachment = {"type": "namespace.attach", "pool": pool, "namespace": "disk", "client": name}
            cluster.apply_command(attachment | {"access": "r"})
    assert delete_record(member, key) == ""
    pool_count, client_count = (1, 2) if key.startswith("p/") else (2, 1)
    assert [len(item["attachments"]) for item in list_items(cluster, "namespaces")] == [client_count] * pool_count
    assert len(list_items(cluster, "overrides")) == pool_count
    assert len(list_items(cluster, "clients?pool=kept")) == client_count

    backup_file = save_backup(cluster, tmp_path / "backup")
    member.terminate()
    member.program = "clustermapd-next"
    run_restore(member, "--file", backup_file, "--pending-entries", "apply")


@mark_known_issue("T6", "the rebuild removes references to missing records, and a host has no record")
def test_deletion_of_the_last_daemon_of_a_host_deletes_its_attributes(create_cluster):
    cluster = create_cluster(member_count=1)
    create_host_daemon(cluster, 0)
    cluster.apply_command({"type": "attribute.set", "scope": "host:h", "key": "key", "value": "value"})
    assert delete_record(cluster.members[0], "t/daemon/0000000000") == ""
    check_promise(list_items(cluster, "attributes") == [], "a host without daemons has an attribute")


def test_rebuild_that_is_sent_again_to_a_new_leader_gets_its_result(create_cluster):
    """A member repeats an unanswered submission after a change of leader."""
    cluster = create_cluster(member_count=3)
    rebuild = make_local_command(b"", kind="REPAIR", description=b'{"type":"repair.rebuild"}')
    leader = cluster.wait_for_leader()
    [first_answer] = submit_commands(leader, [rebuild])
    assert first_answer.result.kind == get_message_type("Command").CONTINUE_MIGRATION
    leader.kill()
    new_leader = cluster.wait_for_leader()
    answers = submit_commands(new_leader, [rebuild, rebuild | {"description": b'{"type":"repair"}'}])
    assert answers[0] == first_answer
    assert answers[1].refused.code == b"request_id_reused"
