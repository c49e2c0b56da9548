"""Peering waits for the disk of a replaced or removed daemon until an operator gives it up."""

import shutil

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.known_issues import is_reached_within
from harness.releases import RELEASE_DIRECTORY, requires_release
from object_store.peering_support import wait_for_checkpoint
from object_store.store import POOL_NAME, SETTINGS, Store

NAME = "object0"


@pytest.fixture
def store(create_cluster):
    """The pool has one PG, on the daemons 0, 2 and 4. Only the test marks daemons down."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"])
        store.apply_command("feature.require", feature="tombstones")
        store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=[0, 2, 4])
        store.wait_until_clean()
        yield store


def stop_daemon(store, daemon_id):
    store.daemons[daemon_id].kill()
    store.apply_command("daemon.mark_down", id=daemon_id, force=True)


@pytest.mark.parametrize("verb", ["remove", "replace"])
@pytest.mark.parametrize("is_lost", [False, True])
def test_pg_waits_for_the_retired_disk_with_its_last_write(store, verb, is_lost):
    ctl, daemon = Clustermapctl(store.cluster), store.daemons[2]
    old_value, directory = store.client.read_object(NAME), daemon.directory
    stop_daemon(store, 0)
    value = store.client.write_object(NAME)
    stop_daemon(store, 2)
    stop_daemon(store, 4)
    store.apply_command("daemon.mark_lost", id=4, force=True)
    if verb == "remove":
        ctl.run_command("daemon remove 2 --force --yes")
    else:
        daemon.replace_disk()
        store.start_daemons([daemon])
    store.start_daemons([store.daemons[0]])
    store.wait_for_blocked_pg("it needs one of the daemons [2,4]")
    assert "PG 0 of pool objects" in ctl.run_command("daemon release-disk 2 --yes", 3).stderr
    if is_lost:
        ctl.run_command("daemon mark-lost 2 --force --yes")
    else:
        if verb == "replace":
            stop_daemon(store, 2)
        ctl.run_command("daemon restore-disk 2")
        daemon.directory, daemon.key_file = directory, None
        store.start_daemons([daemon])
    assert store.client.read_object(NAME) == (old_value if is_lost else value)


@pytest.mark.parametrize("command_type", [None, "daemon.release_disk", "daemon.mark_lost"])
def test_pg_waits_for_a_returned_disk_after_the_loss_of_the_disk_that_it_displaced(store, command_type):
    daemon, directory = store.daemons[2], store.daemons[2].directory
    stop_daemon(store, 0)
    value = store.client.write_object(NAME)
    stop_daemon(store, 2)
    stop_daemon(store, 4)
    store.apply_command("daemon.mark_lost", id=4, force=True)
    daemon.replace_disk()
    store.start_daemons([daemon])
    stop_daemon(store, 2)
    store.apply_command("daemon.restore_disk", id=2)
    daemon.directory, daemon.key_file = directory, None
    # The daemon is up, so daemon.mark_lost names only the tombstone. It restarts before it has peered.
    store.start_daemons([daemon])
    daemon.kill()
    if command_type:
        store.apply_command(command_type, id=2, force=True)
    store.apply_command("daemon.mark_down", id=2, force=True)
    store.apply_command("daemon.mark_out", id=4, force=True)
    store.start_daemons([store.daemons[0]])
    is_served = is_reached_within(lambda: store.list_results(type="get", name=NAME) != [], timeout_s=8)
    store.start_daemons([daemon])
    assert store.client.read_object(NAME) == value and not is_served


@pytest.mark.parametrize("is_declared_before_return", [False, True])
def test_declaration_for_a_replacement_disk_spares_the_returned_one(store, is_declared_before_return):
    ctl, daemon, directory = Clustermapctl(store.cluster), store.daemons[2], store.daemons[2].directory
    stop_daemon(store, 0)
    value = store.client.write_object(NAME)
    wait_for_checkpoint(store, replica_count=1)
    stop_daemon(store, 2)
    stop_daemon(store, 4)
    store.apply_command("daemon.mark_lost", id=4, force=True)
    daemon.replace_disk()
    store.start_daemons([daemon])
    stop_daemon(store, 2)
    assert "2 disks that may hold data" in ctl.run_command("daemon mark-lost 2 --force --yes", 4).stderr
    if is_declared_before_return:
        ctl.run_command("daemon mark-lost 2 --epoch 0 --force --yes")
    epoch = store.apply_command("daemon.restore_disk", id=2)
    if not is_declared_before_return:
        ctl.run_command(f"daemon mark-lost 2 --epoch {epoch} --force --yes")
    assert ctl.get_json("tombstone show 2")["item"]["lost"]
    store.apply_command("daemon.mark_out", id=4, force=True)
    store.start_daemons([store.daemons[0]])
    store.wait_for_blocked_pg("it needs one of the daemons [2,4]")
    daemon.directory, daemon.key_file = directory, None
    store.start_daemons([daemon])
    assert store.client.read_object(NAME) == value


def test_disk_is_released_once_its_pg_has_peered_without_it(store):
    ctl, daemon = Clustermapctl(store.cluster), store.daemons[0]
    value, directory = store.client.write_object(NAME), daemon.directory
    stop_daemon(store, 0)
    daemon.replace_disk()
    wait_until(lambda: "disks_unreleased" in str(store.get_json("/v1/health")["warnings"]), "the health warning")
    assert "host0" in ctl.run_command("tombstone list").stdout
    store.start_daemons()
    store.wait_until_clean()
    ctl.run_command("daemon release-disk --host host0 --yes")
    shutil.rmtree(directory)
    assert ctl.get_json("tombstone list")["items"] == []
    assert store.client.read_object(NAME) == value


@requires_release
def test_daemons_of_release_0_5_are_not_told_of_a_removal_that_they_would_take_for_a_loss(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS), RELEASE_DIRECTORY / "bin") as store:
        store.start(pg_count=1, flags=["nodown"])
        ctl = Clustermapctl(store.cluster)
        assert "without the feature" in ctl.run_command("feature require tombstones --force", 4).stderr
        store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=[0, 2, 4])
        store.wait_until_clean()
        stop_daemon(store, 0)
        value = store.client.write_object(NAME)
        for daemon_id in (2, 4):
            stop_daemon(store, daemon_id)
        store.apply_command("daemon.mark_out", id=2, force=True)
        store.start_daemons([store.daemons[0]])
        store.wait_for_blocked_pg("it needs one of the daemons [2,4]")
        assert "unsafe_change" in ctl.run_command("daemon remove 2 --yes", 3).stderr
        store.daemons[2].replace_disk()
        assert "unsafe_change" in ctl.run_command("daemon release-disk 2 --yes", 3).stderr
        store.start_daemons()
        assert store.client.read_object(NAME) == value
        store.wait_until_clean()
        ctl.run_command("daemon release-disk 2 --yes")
