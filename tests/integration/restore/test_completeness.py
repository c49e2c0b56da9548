"""What the answers of the subscribers prove, and which step `restore status` derives from them."""

import shutil

import pytest

from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import wait_for_warning
from harness.restores import erase_member, restore_cluster, run_restore, save_backup
from integration.restore.support import (
    FENCE, FENCE_COMMAND, boot_direct_daemon, list_items, start_direct_daemon, wait_for_restore,
)

EXIT_REFUSED = 3
EXIT_UNAVAILABLE = 5
EXIT_BARRIER_TIMEOUT = 8


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def host(cluster):
    with Host(cluster, "host-1") as host:
        yield host


@pytest.mark.parametrize("later_daemon_answers", [False, True])
def test_complete_restore_promises_only_the_fences_that_its_daemons_confirmed(cluster, host, later_daemon_answers):
    """Without the later daemon, the backup and the answers are those of a cluster that stopped at the backup."""
    tool = Clustermapctl(cluster)
    host.agent.stop()
    with boot_direct_daemon(host, 0):
        backup_file = save_backup(cluster, cluster.directory / "backup")
    cluster.apply_command({"type": "daemon.mark_down", "id": 0, "force": True})
    later_daemon = boot_direct_daemon(host, 1)
    tool.run_command(FENCE_COMMAND)
    if not later_daemon_answers:
        later_daemon.process.kill()
    restore_cluster(cluster, "--file", backup_file, finishes=False)
    start_direct_daemon(host, 0)

    if later_daemon_answers:
        assert wait_for_restore(cluster, "conflicts")["conflicts"][0]["subscriber"] == "daemon 1"
    else:
        assert "no fence that one of them confirmed is lost" in wait_for_restore(cluster, "complete")["summary"]
        assert list_items(cluster, "blocklist") == []


@pytest.mark.parametrize("loses_cache", [False, True])
def test_mark_that_began_with_a_stale_map_is_not_reliable(create_cluster, loses_cache):
    cluster = create_cluster(member_count=3)
    *lost_members, lagging_member = cluster.members
    with Host(cluster, "host-1") as host:
        with boot_direct_daemon(host, 0):
            host.agent.stop()
            cluster.wait_for_convergence()
            lagging_member.terminate()
            Clustermapctl(cluster).run_command(FENCE_COMMAND)
            for member in lost_members:
                erase_member(member)
        lagging_member.start()
        if loses_cache:
            shutil.rmtree(cluster.directory / "cache-0")
            with start_direct_daemon(host, 0) as daemon:
                daemon.wait_for_epoch(1)
        restore_cluster(cluster, "--members", 3, member=lagging_member, kept_members=[lagging_member], finishes=False)
        start_direct_daemon(host, 0)
        error = Clustermapctl(cluster).run_command("restore finish --wait-timeout 5", EXIT_REFUSED).stderr
        assert ("have not answered with a reliable" if loses_cache else "does not descend from") in error


def test_no_barrier_succeeds_before_the_finish(cluster, host):
    """The source lacks the daemon, which keeps its map, and a second restore would discard the fence."""
    tool = Clustermapctl(cluster)
    backup_file = save_backup(cluster, cluster.directory / "backup")
    host.boot_daemon(0)
    restore_cluster(cluster, "--file", backup_file, finishes=False)
    assert "restore finish" in tool.run_command(f"{FENCE_COMMAND} --wait-timeout 5", EXIT_BARRIER_TIMEOUT).stderr
    tool.run_command(f"restore finish --accept-loss --discard-through {1 << 52} --wait-timeout 1ms")
    tool.run_command("barrier wait")


def test_cache_that_is_older_than_the_source_is_not_the_next_step(cluster, host):
    """The agent holds an epoch that the first restore discarded, and is stopped until the second."""
    backup_file = save_backup(cluster, cluster.directory / "backup")
    with host.attach_client("reader") as reader:
        discarded_epoch = cluster.apply_command(FENCE)["epoch"]
        reader.wait_for_epoch(discarded_epoch)
    host.agent.stop()
    restore_cluster(cluster, "--file", backup_file)
    boot_direct_daemon(host, 0)
    restore_cluster(cluster, kept_members=cluster.members, finishes=False)
    host.agent.start()
    next_command = wait_for_restore(cluster, "conflicts")["next_command"]
    assert next_command.startswith(f"clustermapctl restore finish --discard-through {discarded_epoch} ")


def test_status_without_quorum_names_the_step_for_a_member_that_is_ahead(create_cluster):
    cluster = create_cluster(member_count=5)
    tool = Clustermapctl(cluster)
    *lost_members, lagging_member, newest_member = cluster.members
    cluster.wait_for_convergence()
    lagging_member.terminate()
    cluster.apply_command(FENCE)
    cluster.wait_for_convergence()
    for member in lost_members:
        erase_member(member)
    run_restore(lagging_member, "--members", "4,5")
    lagging_member.start()
    wait_for_warning(lagging_member, "generation_conflict")
    for command in ("restore status", "restore finish --wait-timeout 1ms"):
        assert "restore again with its store" in tool.run_command(f"{command} --timeout 3", EXIT_UNAVAILABLE).stderr

    newest_member.terminate()
    run_restore(newest_member, "--members", "4,5")
    newest_member.start()
    cluster.wait_for_leader()
    assert len(tool.get_json("blocklist list")["items"]) == 1
