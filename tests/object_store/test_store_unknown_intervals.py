"""A PG that waits for the holders of its last write while its intervals are trimmed, or lost in a restore."""

import collections
import contextlib
import json
import signal
import time

import pytest

from harness import wait_until
from harness.known_issues import is_reached_within
from object_store.restores import restore_map, resume_io, save_backup
from object_store.store import POOL_NAME, SETTINGS, Daemon, Store
from object_store.peering_support import NAME, create_epoch, move_pg, start_daemons, stop_daemons


@pytest.fixture
def store(create_cluster):
    """The pool has one PG, on the daemons 4, 2 and 0. Only the test marks daemons down."""
    settings = SETTINGS | {"replica": {"retained_epochs": 40}}
    with Store(create_cluster(member_count=1, settings=settings)) as store:
        store.start(pg_count=1, flags=["nodown"])
        move_pg(store, [4, 2, 0])
        yield store


def block_pg(store, holder_ids=(0, 2)):
    """Only `holder_ids` acknowledge a write, and then stop. Returns its value."""
    other_ids = {4, 2, 0} - set(holder_ids)
    stop_daemons(store, *other_ids)
    value = store.client.write_object(NAME)
    stop_daemons(store, *holder_ids)
    start_daemons(store, *other_ids)
    return value


def trim_current_epoch(store):
    epoch = create_epoch(store)

    def is_trimmed():
        for _ in range(45):
            create_epoch(store)
        time.sleep(1.1)  # The first change after a second's pause trims.
        create_epoch(store)
        return store.cluster.members[0].get(f"/v1/epochs/{epoch}").status == 410

    wait_until(is_trimmed, "a trimmed epoch", timeout_s=120)


def restore_current_backup(store):
    restore_map(store, save_backup(store))
    resume_io(store)


def trim_and_restart_primary(store):
    trim_current_epoch(store)
    primary = store.get_primary(NAME)
    stop_daemons(store, primary.id)
    start_daemons(store, primary.id)


def wait_for_end_of_peering(store, missing_ids):
    """Returns True if the PG is blocked by `missing_ids`, or the results of a read if it serves."""
    reason = f"of the daemons {missing_ids}, which may have served before epoch"

    def is_blocked_or_serving():
        is_blocked = any(reason in daemon.log_file.read_text() for daemon in store.daemons)
        return store.list_results(type="get", name=NAME) or is_blocked

    return wait_until(is_blocked_or_serving, "the end of peering")


def assert_pg_waits_for_daemon_2(store, value, missing_ids="[2]"):
    """The other missing daemons are then marked lost."""
    assert wait_for_end_of_peering(store, missing_ids) is True
    start_daemons(store, 2)
    for daemon_id in set(json.loads(missing_ids)) - {2}:
        store.apply_command("daemon.mark_lost", id=daemon_id, force=True)
    assert store.client.read_object(NAME) == value


def mark_holders_out(store):
    for daemon_id in (0, 2):
        store.apply_command("daemon.mark_out", id=daemon_id, force=True)


@pytest.mark.parametrize("discard_intervals", [trim_and_restart_primary, restore_current_backup])
@pytest.mark.parametrize(
    "command",
    [{"type": "pool.update", "name": POOL_NAME, "size": 4, "min_size": 3}, {"type": "daemon.remove", "id": 0}],
    ids=["raised_min_size", "removed_holder"],
)
def test_later_map_does_not_limit_the_daemons_that_may_have_served(store, command, discard_intervals):
    value = block_pg(store)
    mark_holders_out(store)
    store.cluster.apply_command(command | {"force": True})
    discard_intervals(store)
    assert_pg_waits_for_daemon_2(store, value, missing_ids="[0,2]")


@pytest.mark.parametrize("restarts_all_daemons", [False, True])
def test_pg_waits_for_a_daemon_that_served_alone_under_a_reverted_min_size(store, restarts_all_daemons):
    store.apply_command("pool.update", name=POOL_NAME, min_size=1, force=True)
    value = block_pg(store, holder_ids=[2])
    store.apply_command("daemon.mark_out", id=2, force=True)
    store.apply_command("pool.update", name=POOL_NAME, min_size=2, force=True)
    if restarts_all_daemons:
        running_ids = [daemon.id for daemon in store.daemons if daemon.process]
        stop_daemons(store, *running_ids)
        start_daemons(store, *running_ids)
    restore_current_backup(store)
    assert_pg_waits_for_daemon_2(store, value)


def test_pg_does_not_start_empty_after_all_but_one_of_its_disks_were_replaced(store):
    value = block_pg(store)
    mark_holders_out(store)
    stop_daemons(store, 4)
    for daemon_id in (0, 4):
        store.apply_command("daemon.mark_lost", id=daemon_id, force=True)
        store.daemons[daemon_id].replace_disk()
    start_daemons(store, 0, 4)
    restore_map(store, save_backup(store))
    for daemon_id in (0, 4):
        store.apply_command("daemon.mark_lost", id=daemon_id, force=True)
    resume_io(store)
    assert_pg_waits_for_daemon_2(store, value, "[0,2,4]")


@pytest.mark.parametrize("discard_intervals", [trim_and_restart_primary, restore_current_backup])
def test_pg_does_not_start_empty_while_only_a_tombstone_has_its_data(store, discard_intervals):
    value, holder = store.client.write_object(NAME), store.daemons[2]
    directory = holder.directory
    stop_daemons(store, 0, 2, 4)
    for daemon_id in (0, 2, 4):
        store.daemons[daemon_id].replace_disk()
    start_daemons(store, 0, 2, 4)
    discard_intervals(store)
    assert wait_for_end_of_peering(store, "[0,2,4]") is True
    stop_daemons(store, 2)
    epoch = store.apply_command("daemon.restore_disk", id=2)
    store.apply_command("daemon.mark_lost", id=2, epoch=epoch, force=True)
    holder.directory, holder.key_file = directory, None
    start_daemons(store, 2)
    for daemon_id in (0, 4):
        store.apply_command("daemon.mark_lost", id=daemon_id, force=True)
    assert store.client.read_object(NAME) == value


def test_replaced_disk_of_a_daemon_that_was_added_after_the_backup_is_no_answer(store):
    backup_file = save_backup(store)
    added_daemon = Daemon(store, 8, has_agent=False)
    store.daemons.append(added_daemon)
    start_daemons(store, 8)
    move_pg(store, [4, 2, 8])
    stop_daemons(store, 4)
    value = store.client.write_object(NAME)
    stop_daemons(store, 2, 8)
    added_daemon.replace_disk()
    start_daemons(store, 4, 8)
    added_daemon.kill()
    added_daemon.key_file = None
    restore_map(store, backup_file)
    stop_daemons(store, 2, 4)
    store.apply_command("daemon.mark_out", id=2, force=True)
    store.apply_command("daemon.create", id=8, weight=1, public_key=store.public_key, host="host8", rack="rack4")
    start_daemons(store, 4, 8)
    resume_io(store)
    assert wait_for_end_of_peering(store, "[2,8]") is True
    stop_daemons(store, 8)
    assert_pg_waits_for_daemon_2(store, value, missing_ids="[2,8]")


def test_pg_waits_for_a_daemon_that_served_alone_while_all_others_were_cut_off_from_the_map(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        move_pg(store, [2, 4, 0])
        other_daemons = [daemon for daemon in store.daemons if daemon.id != 2]
        with contextlib.ExitStack() as stack:
            for daemon in other_daemons:
                stack.enter_context(daemon.map_route.cut_off())
                daemon.agent.stop(signal.SIGKILL)  # A paused agent would read the epochs from its socket later.
            store.apply_command("pool.update", name=POOL_NAME, min_size=1, force=True)
            for daemon_id in (0, 4):
                store.apply_command("daemon.mark_down", id=daemon_id, force=True)
            value = store.client.write_object(NAME)
            stop_daemons(store, 2)
            store.apply_command("daemon.mark_out", id=2, force=True)
            store.apply_command("pool.update", name=POOL_NAME, min_size=2, force=True)
            restore_map(store, save_backup(store))
            for daemon in other_daemons:
                daemon.agent.start()
        store.start_daemons(other_daemons)
        resume_io(store)
        store.wait_for_blocked_pg("it needs all but 0 of the daemons [2]")
        # A logged attempt that lacked daemon 2 does not show that the next one waits too.
        assert not is_reached_within(lambda: bool(store.list_results(type="get", name=NAME)), 60)
        start_daemons(store, 2)
        assert store.client.read_object(NAME) == value


@pytest.mark.parametrize("are_holders_lost", [False, True])
def test_pg_peers_after_the_start_of_its_current_interval_is_trimmed(store, are_holders_lost):
    old_value = store.client.read_object(NAME)
    value = block_pg(store)
    store.apply_command("override.remove", pool=POOL_NAME, pg=0)
    mark_holders_out(store)
    trim_current_epoch(store)
    if are_holders_lost:
        for daemon_id in (0, 2):
            store.apply_command("daemon.mark_lost", id=daemon_id, force=True)
    else:
        start_daemons(store, 0, 2)
    results = wait_until(lambda: store.list_results(type="get", name=NAME), "the end of peering")
    assert results == [{"value": old_value if are_holders_lost else value}]


@pytest.mark.parametrize("adds_daemon", [False, True])
def test_pg_peers_although_the_oldest_epoch_is_trimmed_during_each_attempt(store, adds_daemon):
    """Only the retained intervals show that an added daemon has not served."""
    value = store.client.write_object(NAME)
    holders = [store.daemons[2], store.daemons[0]]
    for daemon in holders:
        daemon.process.send_signal(signal.SIGSTOP)
    commands = [{"type": "daemon.mark_down", "id": daemon.id, "force": True} for daemon in holders]
    store.apply_command("batch", commands=commands)
    # An inactive PG doubles the retention, which suspends trimming.
    wait_until(lambda: store.get_json("/v1/usage")["pools"][0]["inactive_pg_count"] == 1, "an inactive PG")
    trim_current_epoch(store)
    if adds_daemon:
        store.daemons.append(Daemon(store, len(store.daemons), has_agent=False))
        start_daemons(store, store.daemons[-1].id)
    epoch_counts = collections.Counter()

    # The proxy calls it six times in the query's timeout of a second, in which the member trims once.
    def hold_query_and_trim(request):
        is_held = (request["type"], request["receiver_id"]) == ("query", 7)
        if is_held and epoch_counts[str(request["ballot"])] < 6:
            epoch_counts[str(request["ballot"])] += 1
            create_epoch(store)
        return is_held

    store.network.is_held = hold_query_and_trim
    for daemon in holders:
        daemon.process.send_signal(signal.SIGCONT)
    store.start_daemons()
    epoch = create_epoch(store)
    assert store.client.read_object(NAME) == value
    assert store.cluster.members[0].get(f"/v1/epochs/{epoch}").status == 200, "peering has outlasted the retention"
