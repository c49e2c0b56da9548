"""The history stays linearizable, and every object becomes available again, under each fault.

The tests share one store and one history, so each also checks that no earlier write was lost.
"""

import signal
import time

import pytest

from harness import wait_until
from harness.relay_connection import MAX_FRESH_AGE_S
from object_store.store import POOL_NAME, SETTINGS, Client, Store

HOT_OBJECT_COUNT = 10


@pytest.fixture(scope="module")
def shared_store(open_cluster, request):
    """Its optional parameter has further fields of pool.create."""
    with open_cluster(member_count=3, settings=SETTINGS) as cluster, Store(cluster) as store:
        # Each PG has too many objects to move without a backfill.
        yield store.start(pg_count=8, object_count=240, **getattr(request, "param", {}))


@pytest.fixture
def store(shared_store):
    with shared_store.run_workload(shared_store.names[:HOT_OBJECT_COUNT]):
        yield shared_store
        shared_store.network.reset_rules()
        shared_store.start_daemons()
        update_hot_objects(shared_store)
    for name in shared_store.names:
        shared_store.client.read_object(name)
    shared_store.check_history()


def update_hot_objects(store):
    for name in store.names[:HOT_OBJECT_COUNT]:
        store.client.read_object(name)
        store.client.write_object(name)


def find_primary(store, has_agent):
    """Returns the primary of a hot object, if possible one with or without an agent."""
    primaries = [store.get_primary(name) for name in store.names[:HOT_OBJECT_COUNT]]
    return next((daemon for daemon in primaries if bool(daemon.agent) == has_agent), primaries[0])


def wait_until_down(store, daemon_ids):
    wait_until(lambda: daemon_ids <= store.list_down_ids(), f"the mark-down of {daemon_ids}")


def test_primary_is_killed(store):
    primary = find_primary(store, has_agent=False)
    primary.kill()
    wait_until_down(store, {primary.id})
    update_hot_objects(store)


def test_all_daemons_are_killed_and_restarted(store):
    for daemon in store.daemons:
        daemon.kill()
    for daemon in store.daemons:
        daemon.start()


def test_primary_is_paused(store):
    primary = find_primary(store, has_agent=False)
    primary.process.send_signal(signal.SIGSTOP)
    wait_until_down(store, {primary.id})
    update_hot_objects(store)
    primary.process.send_signal(signal.SIGCONT)


def test_primary_is_cut_off_from_its_peers_and_from_the_map(store):
    primary = find_primary(store, has_agent=True)
    with store.cut_off_daemon(primary):
        update_hot_objects(store)


def test_rack_is_cut_off_from_the_data_network(store):
    first_id = find_primary(store, has_agent=True).id // 2 * 2
    rack_ids = {first_id, first_id + 1}
    store.network.isolate_daemons(rack_ids)
    wait_until_down(store, rack_ids)
    update_hot_objects(store)


def test_daemons_are_marked_out_and_in(store):
    daemons = [find_primary(store, has_agent) for has_agent in (False, True)]
    for daemon in daemons:
        store.apply_command("daemon.mark_out", id=daemon.id, force=True)
    store.wait_until_clean()
    for daemon in daemons:
        store.apply_command("daemon.mark_in", id=daemon.id)
    # A backfill may be in progress.
    daemons[0].kill()
    daemons[0].start()
    store.wait_until_clean()


def test_pool_splits_while_a_primary_is_dead(store):
    primary = find_primary(store, has_agent=False)
    primary.kill()
    store.apply_command("pool.update", name=POOL_NAME, pg_count=11)
    update_hot_objects(store)
    store.apply_command("pool.update", name=POOL_NAME, pg_count=16)
    store.start_daemons()
    # The controller takes the remaining steps.
    store.apply_command("pool.update", name=POOL_NAME, placement_pg_count=14, force=True)
    store.wait_until_clean()


def test_fenced_client_changes_nothing(store):
    fenced_client = Client(store)
    names = store.names[:HOT_OBJECT_COUNT]
    for name in names:
        fenced_client.write_object(name)
    epoch = store.apply_command("blocklist.add", client="vm", instance_id=fenced_client.instance_id)
    assert store.get_json(f"/v1/barrier?epoch={epoch}")["reached"]
    answers = [fenced_client.try_write_object(name) for name in names]
    assert {answer for answer, _ in answers} == {"denied"}
    # The daemons refuse it too, without the cooperation of its library.
    for name in names:
        fields = {"type": "put", "name": name, "value": "fenced", "request_number": 1000}
        responses = wait_until(lambda: store.list_results(instance_id=fenced_client.instance_id, **fields), "an answer")
        assert all(response == {"denied": True} for response in responses)
        store.client.read_object(name)
    read_values = {operation.value for operation in store.operations if not operation.is_write}
    assert read_values.isdisjoint(value for _, value in answers)


def test_store_serves_without_map_quorum_and_a_primary_dies_meanwhile(store):
    store.wait_until_clean()
    primary = find_primary(store, has_agent=False)
    # Without quorum, an epoch that only some daemons hold might never reach the others.
    store.get_json(f"/v1/barrier?epoch={store.get_json('/v1/daemons')['epoch']}")
    store.cluster.kill_nodes(store.cluster.members[1:])
    stale_time = time.monotonic() + 2 * MAX_FRESH_AGE_S
    while time.monotonic() < stale_time:
        update_hot_objects(store)
    primary.kill()
    store.cluster.start()
    wait_until_down(store, {primary.id})
    update_hot_objects(store)


def test_peers_replace_a_daemon_that_gets_no_epochs(store):
    def list_unconfirmed_daemons():
        epoch = store.apply_command("blocklist.add", client="vm", instance_id=f"absent-{time.monotonic_ns()}")
        return store.get_json(f"/v1/barrier?epoch={epoch}&timeout_ms=50000")["unconfirmed_down_daemons"]

    # A barrier also names a process that the previous test has just replaced.
    wait_until(lambda: list_unconfirmed_daemons() == [], "a barrier that every process confirms")
    primary = find_primary(store, has_agent=True)
    with primary.map_route.cut_off():
        assert list_unconfirmed_daemons() == [primary.id]
        assert store.get_json(f"/v1/daemons/{primary.id}")["item"]["down_reason"] == "reports"
        update_hot_objects(store)


@pytest.mark.parametrize("shared_store", [{"placement_version": 1}], ids=["v1"], indirect=True)
def test_pgs_of_an_upgraded_pool_move_and_split(store):
    """Only these faults depend on the placement version."""
    test_daemons_are_marked_out_and_in(store)
    test_pool_splits_while_a_primary_is_dead(store)
