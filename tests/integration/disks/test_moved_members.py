"""Members move by `member export` or by a plain copy, and the machines that they left start again."""

import copy
import shutil
import subprocess

import pytest

from harness import BINARY_DIRECTORY, wait_until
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


def copy_directory(source, directory):
    shutil.copytree(source.directory, directory, ignore=shutil.ignore_patterns("run"))


def export_directory(source, directory):
    source.cluster.run_program("member", "export", "--config", source.config_file, directory)


def adopt_store(member):
    return member.cluster.run_program("member", "adopt", "--config", member.config_file)


def run_failing_program(*arguments):
    result = subprocess.run([BINARY_DIRECTORY / "clustermapd", *arguments], capture_output=True, text=True, timeout=30)
    assert result.returncode == 1, result
    return result.stderr


def move_members(cluster, members, transfer_directory):
    """Gives `members` new addresses. Returns their stopped sources, which the cluster kills at its end."""
    sources = []
    for member in members:
        member.terminate()
        source = copy.copy(member)
        source.directory = member.directory.rename(cluster.directory / f"source-{member.id}")
        source.config_file = source.directory / "config.toml"
        source.log_file = source.directory.with_suffix(".log")
        transfer_directory(source, member.directory)
        sources.append(source)
    cluster.relays += sources
    for member in members:
        member.port = cluster.ports.allocate_ports(MEMBER_PORT_COUNT)
        member.https_port, member.address = member.port + 1, f"127.0.0.1:{member.port}"
        options = ["--id", str(member.id), "--address", member.address]
        cluster.run_program("move-member", "--dir", cluster.directory, *options)
    return sources


def start_moved_members(cluster, members):
    leader = cluster.start()
    for member in members:
        target, body = f"/v1/members/{member.id}", {"address": member.address}
        wait_until(lambda: leader.send_request("POST", target, body).status == 200, f"the update of member {member.id}")


def check_data_is_lost(members):
    for member in members:
        wait_for_warning(member, "data_lost")
    for member in members:
        assert wait_until(lambda: member.send_command(make_daemon_command(9)), "an answer").status == 503


@pytest.fixture
def create_filled_cluster(create_cluster):
    def create(member_count=3):
        cluster = create_cluster(member_count=member_count)
        create_daemons(cluster, [0])
        cluster.wait_for_convergence()
        return cluster

    return create


@pytest.mark.parametrize(("member_count", "moved_count"), [(1, 1), (3, 2), (3, 3)])
def test_exported_members_continue_and_their_sources_never_start(create_filled_cluster, member_count, moved_count):
    cluster = create_filled_cluster(member_count)
    moved_members = cluster.members[:moved_count]
    sources = move_members(cluster, moved_members, export_directory)
    start_moved_members(cluster, moved_members)
    create_daemons(cluster, [1])
    assert list_daemon_ids(cluster.wait_for_leader()) == [0, 1]
    assert all(SUSPECT_FIELD in member.log_file.read_text() for member in moved_members)

    cluster.kill_nodes()
    for source in sources:
        source.delete_memory_files()
        assert "was retired" in run_failing_program("run", "--config", source.config_file)


def test_export_starts_once(create_filled_cluster, tmp_path):
    cluster = create_filled_cluster(member_count=1)
    (member,) = cluster.members
    (source,) = move_members(cluster, [member], export_directory)
    assert "was retired" in run_failing_program("member", "export", "--config", source.config_file, tmp_path / "again")
    assert not (tmp_path / "again").exists()
    cluster.start()
    member.terminate()
    copy_directory(member, tmp_path / "second")
    member.directory.rename(tmp_path / "first")
    (tmp_path / "second").rename(member.directory)
    member.start()
    check_data_is_lost([member])


def test_refused_export_leaves_the_member_usable(create_filled_cluster, tmp_path):
    cluster = create_filled_cluster(member_count=1)
    (member,) = cluster.members
    arguments = ["member", "export", "--config", member.config_file]
    assert "already running" in run_failing_program(*arguments, tmp_path / "export")
    member.terminate()
    assert "is not empty" in run_failing_program(*arguments, cluster.directory)
    assert "inside the member's directory" in run_failing_program(*arguments, member.directory / "export")
    assert "neither a copy nor retired" in adopt_store(member)
    assert list_daemon_ids(cluster.start()) == [0]


def test_retired_source_starts_after_an_adoption(create_filled_cluster, tmp_path):
    cluster = create_filled_cluster(member_count=1)
    (member,) = cluster.members
    member.terminate()
    export_directory(member, tmp_path / "export")
    shutil.rmtree(tmp_path / "export")
    adopt_store(member)
    assert list_daemon_ids(cluster.start()) == [0]


@pytest.mark.parametrize("member_count", [1, 3])
def test_plain_copies_take_no_write_so_their_sources_may_continue(create_filled_cluster, member_count):
    cluster = create_filled_cluster(member_count)
    sources = move_members(cluster, cluster.members, copy_directory)
    for member in cluster.members:
        member.start()
    check_data_is_lost(cluster.members)
    cluster.kill_nodes()
    for source in sources:
        source.start()
    assert cluster.wait_for_leader(sources).send_command(make_daemon_command(1)).status == 200
    # The first start has not made them originals.
    for member in cluster.members:
        member.start()
    check_data_is_lost(cluster.members)


def test_plain_copies_take_writes_after_an_adoption(create_filled_cluster):
    cluster = create_filled_cluster()
    moved_members = cluster.members[:2]
    move_members(cluster, moved_members, copy_directory)
    for member in moved_members:
        member.start()
    check_data_is_lost(moved_members)
    for member in moved_members:
        member.terminate()
        assert "is adopted" in adopt_store(member)
    start_moved_members(cluster, moved_members)
    create_daemons(cluster, [1])
    assert list_daemon_ids(cluster.wait_for_leader()) == [0, 1]


def test_adopted_copy_does_not_vote_with_a_bare_majority(create_filled_cluster, tmp_path):
    """The copy lacks daemon 1, which only its source and member 1 have."""
    cluster = create_filled_cluster()
    holder, copied, lagging = cluster.members
    cluster.kill_nodes([copied, lagging])
    copy_directory(copied, tmp_path / "copy")
    copied.start()
    create_daemons(cluster, [1])
    cluster.kill_nodes()
    shutil.rmtree(copied.directory)
    (tmp_path / "copy").rename(copied.directory)
    copied.delete_memory_files()
    adopt_store(copied)
    for member in (copied, lagging):
        member.start()
    wait_for_warning(copied, "disk_suspect")
    assert not is_reached_within(lambda: read_replica_status(lagging).quorum, timeout_s=4)
    holder.start()
    assert list_daemon_ids(cluster.wait_for_leader()) == [0, 1]


def test_sources_of_members_that_were_copied_one_at_a_time_form_no_quorum(create_filled_cluster):
    cluster = create_filled_cluster()
    sources = []
    for member in cluster.members:
        sources += move_members(cluster, [member], copy_directory)
        start_moved_members(cluster, [member])
    log_sizes = [member.log_file.stat().st_size for member in cluster.members]
    for source in sources:
        # Otherwise the later sources would refuse the earlier ones, and need no sync position.
        (source.directory / "denied_keys.txt").unlink(missing_ok=True)
        source.start()
    # Both reach the last source, which knows their successors. They show `data_lost` only if they also reach each
    # other before the first has learned the new address of the second.
    for source in sources[:2]:
        wait_for_warning(source, "disk_suspect")
        assert wait_until(lambda: source.send_command(make_daemon_command(9)), "an answer").status == 503
    assert not is_reached_within(lambda: any(read_replica_status(source).quorum for source in sources), timeout_s=4)
    create_daemons(cluster, [1])
    for member, log_size in zip(cluster.members, log_sizes):
        assert SUSPECT_FIELD not in member.log_file.read_text()[log_size:]


def test_majority_without_the_deny_list_refuses_the_source_of_a_copy(create_filled_cluster):
    cluster = create_filled_cluster()
    successor, *unmoved_members = cluster.members
    (source,) = move_members(cluster, [successor], copy_directory)
    start_moved_members(cluster, [successor])
    cluster.kill_nodes()
    for member in unmoved_members:
        (member.directory / "denied_keys.txt").unlink()
    cluster.start()
    log_size = successor.log_file.stat().st_size
    source.start()
    wait_until(lambda: read_replica_status(source), "a status of the source")
    assert not is_reached_within(
        lambda: SUSPECT_FIELD in successor.log_file.read_text()[log_size:] or read_replica_status(source).quorum,
        timeout_s=2,
    )
    create_daemons(cluster, [1])
