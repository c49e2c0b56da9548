"""The machines from which members were copied start again, although the runbook disables them."""

import copy
import shutil

import pytest

from harness import wait_until
from harness.cluster import MEMBER_PORT_COUNT
from harness.known_issues import is_reached_within
from harness.replica_connection import (
    create_daemons,
    list_daemon_ids,
    make_daemon_command,
    read_replica_status,
    wait_for_warning,
)

SUSPECT_FIELD = "suspect=true"


def copy_members(cluster, members):
    """Returns the stopped sources, which the cluster kills at its end."""
    sources = []
    for member in members:
        member.terminate()
        source = copy.copy(member)
        source.directory = member.directory.rename(cluster.directory / f"source-{member.id}")
        source.config_file = source.directory / "config.toml"
        source.log_file = source.directory.with_suffix(".log")
        shutil.copytree(source.directory, member.directory, ignore=shutil.ignore_patterns("run"))
        sources.append(source)
    cluster.relays += sources
    for member in members:
        member.port = cluster.ports.allocate_ports(MEMBER_PORT_COUNT)
        member.https_port, member.address = member.port + 1, f"127.0.0.1:{member.port}"
        options = ["--id", str(member.id), "--address", member.address]
        cluster.run_program("move-member", "--dir", cluster.directory, *options)
    return sources


def move_by_copy(cluster, members):
    sources = copy_members(cluster, members)
    leader = cluster.start()
    for member in members:
        target, body = f"/v1/members/{member.id}", {"address": member.address}
        wait_until(lambda: leader.send_request("POST", target, body).status == 200, f"the update of member {member.id}")
    return sources


@pytest.mark.parametrize("groups", [[[0, 1, 2]], [[0, 1]], [[0], [1]]], ids=["all", "majority", "one_at_a_time"])
def test_old_copies_neither_serve_nor_disturb_their_successors(create_cluster, groups):
    cluster = create_cluster(member_count=3)
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    sources = [source for group in groups for source in move_by_copy(cluster, [cluster.members[i] for i in group])][:2]
    create_daemons(cluster, [1])
    log_sizes = [member.log_file.stat().st_size for member in cluster.members]

    for source in sources:
        source.start()
    for source in sources:
        wait_for_warning(source, "disk_suspect")
        assert wait_until(lambda: source.send_command(make_daemon_command(9)), "an answer").status == 503
    create_daemons(cluster, [2])
    cluster.wait_for_convergence()
    for member, log_size in zip(cluster.members, log_sizes):
        assert list_daemon_ids(member) == [0, 1, 2]
        log = member.log_file.read_text()
        assert SUSPECT_FIELD in log[:log_size] and SUSPECT_FIELD not in log[log_size:]

    # The old copies remember it without their successors.
    cluster.kill_nodes([*cluster.members, *sources])
    for source in sources:
        source.start()
        assert wait_until(lambda: read_replica_status(source), "a status").suspect


@pytest.mark.parametrize("member_count", [1, 3])
def test_old_copies_that_all_start_at_once_are_stopped(create_cluster, member_count):
    cluster = create_cluster(member_count=member_count)
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    sources = move_by_copy(cluster, cluster.members)
    for source in sources:
        source.start()
    for source in sources:
        wait_for_warning(source, "disk_suspect")
        assert wait_until(lambda: source.send_command(make_daemon_command(9)), "an answer").status == 503
    create_daemons(cluster, [1])


@pytest.mark.parametrize("has_source_quorum", [False, True], ids=["simultaneously", "sources_first"])
def test_successors_stop_old_copies_that_started_no_later(create_cluster, has_source_quorum):
    cluster = create_cluster(member_count=3)
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    sources = copy_members(cluster, cluster.members)
    for source in sources:
        source.start()
    if has_source_quorum:
        wait_until(lambda: all(read_replica_status(source).quorum for source in sources), "a quorum of the sources")
    cluster.start()
    for source in sources:
        wait_for_warning(source, "data_lost")
        assert wait_until(lambda: source.send_command(make_daemon_command(9)), "an answer").status == 503
    create_daemons(cluster, [1])
    assert list_daemon_ids(cluster.wait_for_leader()) == [0, 1]


def test_old_copy_does_not_recover_from_the_other_old_copies(create_cluster):
    cluster = create_cluster(member_count=3)
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    sources = copy_members(cluster, cluster.members)
    for source in sources:
        source.start()
    cluster.wait_for_leader(sources)
    for member, source in zip(cluster.members, sources):
        member.start()
        wait_until(lambda: SUSPECT_FIELD in source.log_file.read_text(), f"the notice to source {source.id}")
        assert not is_reached_within(lambda: not read_replica_status(source).suspect, timeout_s=1)
    create_daemons(cluster, [1])
    for source in sources:
        assert source.send_command(make_daemon_command(9)).status == 503


def test_member_that_admits_old_copies_does_not_make_their_successors_suspect(create_cluster):
    cluster = create_cluster(member_count=3)
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    unmoved, *successors = cluster.members
    sources = move_by_copy(cluster, successors)
    unmoved.terminate()
    (unmoved.directory / "denied_keys.txt").unlink()
    log_sizes = [member.log_file.stat().st_size for member in successors]
    for source in sources:
        source.start()
    for member in successors:
        wait_until(lambda: member.log_file.read_text().count("old_copy_found") >= len(sources), "the notices")
    for source in sources:
        wait_for_warning(source, "data_lost")
    unmoved.start()
    wait_until(lambda: read_replica_status(unmoved), "a status of the unmoved member")
    assert not is_reached_within(
        lambda: any(SUSPECT_FIELD in member.log_file.read_text()[size:] for member, size in zip(successors, log_sizes)),
        timeout_s=2,
    )
    cluster.kill_nodes(sources)
    create_daemons(cluster, [1])


def test_majority_without_the_deny_list_refuses_an_old_copy_that_no_notice_reaches(create_cluster):
    cluster = create_cluster(member_count=3)
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    successor, *unmoved_members = cluster.members
    (source,) = move_by_copy(cluster, [successor])
    cluster.kill_nodes()
    for member in cluster.members:
        (member.directory / "former_addresses.txt").unlink()
    for member in unmoved_members:
        (member.directory / "denied_keys.txt").unlink()
    cluster.start()
    log_size = successor.log_file.stat().st_size
    source.start()
    wait_until(lambda: read_replica_status(source), "a status of the old copy")
    assert not is_reached_within(
        lambda: SUSPECT_FIELD in successor.log_file.read_text()[log_size:] or read_replica_status(source).quorum,
        timeout_s=2,
    )
    create_daemons(cluster, [1])
