"""The first start needs a permit, and members and subscribers keep generations apart."""

import contextlib
import os
import shutil
import subprocess
import time

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.cluster import BINARY_DIRECTORY
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import create_daemons, list_daemon_ids, wait_for_warning
from harness.restores import erase_member, finish_restore, restore_cluster, run_restore, save_backup
from harness.slow_link import SlowLink
from harness.subscribers import grant_client

FENCE = {"type": "blocklist.add", "address": "192.0.2.1"}


def expect_no_start(cluster):
    for member in cluster.members:
        member.start()
    for member in cluster.members:
        wait_for_warning(member, "start_not_permitted")
        assert member.send_command(FENCE).status == 503
        assert (member.get_status()["epoch"], member.get_status()["generation"]) == (0, None)


def test_reinstalled_members_create_nothing(create_cluster):
    cluster = create_cluster(member_count=3)
    generations = [member.get_status()["generation"] for member in cluster.members]
    assert generations == generations[:1] * 3 and abs(generations[0]["number"] / 1000 - time.time()) < 600
    cluster.kill_nodes()
    for member in cluster.members:
        erase_member(member)
    expect_no_start(cluster)


def test_kept_cluster_directory_carries_no_permit_once_the_cluster_is_used(create_cluster):
    cluster = create_cluster(member_count=1, start=False)
    member = cluster.members[0]
    kept_directory, member.directory = member.directory, cluster.directory / "machine"
    member.config_file = member.directory / "config.toml"
    shutil.copytree(kept_directory, member.directory)
    cluster.start()
    Clustermapctl(cluster).run_command("status")
    erase_member(member)
    shutil.rmtree(member.directory)
    shutil.copytree(kept_directory, member.directory)
    expect_no_start(cluster)


def test_expired_permit_is_renewed_on_one_running_member(create_cluster):
    cluster = create_cluster(member_count=3, start=False)
    for member in cluster.members:
        permit_file = member.directory / "start.permit"
        issue_time_ms, identity = permit_file.read_text().split()
        permit_file.write_text(f"{int(issue_time_ms) - 3600_000} {identity}")
    expect_no_start(cluster)
    command = [BINARY_DIRECTORY / "clustermapd", "member", "permit", "--config", cluster.members[2].config_file]
    subprocess.run(command, check=True)
    cluster.wait_for_leader()
    assert not list(cluster.directory.glob("member-*/start.permit"))
    wait_until((cluster.members[2].directory / "members.bin").exists, "the recorded members")
    assert "has started before" in subprocess.run(command, capture_output=True, text=True, check=False).stderr


def test_restore_by_mistake_neither_stops_nor_joins_a_cluster_with_quorum(create_cluster):
    cluster = create_cluster(member_count=3)
    *others, restored = cluster.members
    admin_token, generation = cluster.admin_token, restored.get_status()["generation"]
    restored.terminate()
    cluster.wait_for_leader(others)
    run_restore(restored)
    cluster.admin_token = admin_token
    restored.start()
    for member in others:
        wait_for_warning(member, "generation_conflict")
    cluster.members = others
    try:
        create_daemons(cluster, [0])
        assert [member.get_status()["generation"] for member in others] == [generation] * 2
    finally:
        restored.kill()


def test_member_with_later_changes_keeps_its_store_and_stops_nothing(create_cluster):
    cluster = create_cluster(member_count=3)
    empty, restored, old = cluster.members
    backup_file = save_backup(cluster, cluster.directory / "backup")
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    erase_member(empty)
    erase_member(restored)
    run_restore(restored, "--file", backup_file)
    for member in cluster.members:
        member.start()
    cluster.wait_for_leader([empty, restored])
    for member in (restored, old):
        wait_for_warning(member, "generation_conflict")
    assert list_daemon_ids(empty) == []
    assert not list(old.data_directory.glob("before-restore-*"))


def test_restarted_member_discards_its_partial_copy_of_the_old_generation(create_cluster):
    cluster = create_cluster(member_count=3, settings={"replica": {"retained_log_bytes": 2000}})
    empty, restored, old = cluster.members
    backup_file = save_backup(cluster, cluster.directory / "backup")
    cluster.apply_command(FENCE, request_id="abandoned-request")
    for _ in range(20):
        attribute = {"type": "attribute.set", "scope": "cluster"}
        commands = [attribute | {"key": f"key-{index}", "value": os.urandom(2000).hex()} for index in range(25)]
        cluster.apply_command({"type": "batch", "commands": commands})
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    erase_member(empty)
    erase_member(restored)
    run_restore(restored, "--file", backup_file)

    def has_abandoned_row():
        return any(b"abandoned-request" in file.read_bytes() for file in empty.data_directory.glob("store/*.log"))

    with contextlib.closing(SlowLink(cluster.ports.allocate_ports(), old.port, 60_000)) as link:
        empty.config_file.write_text(empty.config_file.read_text().replace(old.address, f"127.0.0.1:{link.port}"))
        old.start()
        empty.start()
        wait_until(has_abandoned_row, "a row of the old generation in the write-ahead log")
        cluster.kill_nodes([old, empty])
    empty.start()
    restored.start()
    cluster.wait_for_leader()
    pages = [member.get("/v1/commands?consistency=linearizable").json["items"] for member in (empty, restored)]
    assert pages[0] == pages[1] and "abandoned-request" not in str(pages)
    assert "generation_superseded" in empty.log_file.read_text()


def test_running_members_that_are_restoring_follow_a_second_restore(create_cluster):
    cluster = create_cluster(member_count=3)
    restored = cluster.members[0]
    backup_file = save_backup(cluster, cluster.directory / "backup")
    restore_cluster(cluster, "--file", backup_file, finishes=False)
    first_number = restored.get_status()["generation"]["number"]
    restored.terminate()
    run_restore(restored, "--file", backup_file, "--source", backup_file)
    cluster.start()
    assert all(member.get_status()["generation"]["number"] > first_number for member in cluster.members)
    finish_restore(cluster)


@pytest.mark.parametrize("has_adopted_generation", [True, False])
def test_subscriber_refuses_a_lower_generation_with_higher_epochs(create_cluster, has_adopted_generation):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    credentials = grant_client(cluster, "vm")
    backup_file = save_backup(cluster, cluster.directory / "backup")
    hour_ms = 3600_000
    with Subscriber(cluster.client_config_file, credentials) as subscriber:

        def poll_subscriber(condition):
            subscriber.receive_update(0.1)
            return condition()

        subscriber.wait_for_epoch(member.get_status()["epoch"])
        restore_cluster(cluster, "--file", backup_file, "--min-generation", int(time.time() * 1000) + 3 * hour_ms)
        if has_adopted_generation:
            subscriber.wait_for_epoch(member.get_status()["epoch"])
        epoch = subscriber.state.epoch

        # This restore knows nothing of the first, and the subscriber does not answer it.
        erase_member(member)
        run_restore(member, "--file", backup_file, "--min-epoch", int(time.time() * 1000) + 2 * hour_ms)
        cluster.start()
        finish_restore(cluster)
        if not has_adopted_generation:
            subscriber.wait_for_epoch(member.get_status()["epoch"])
            return
        wait_until(
            lambda: poll_subscriber(lambda: "does not follow generation" in str(subscriber.last_error)), "the refusal"
        )
        assert subscriber.state.epoch == epoch and subscriber.is_stale()
