"""Fences and clean stops of daemons that serve by peering. There is one PG, and only the tests mark daemons down."""

import contextlib

import pytest

from harness import wait_until
from object_store.fencing_support import (
    NAME,
    cut_off_from_map,
    get_acting_daemons,
    mark_daemons,
    request_barrier,
    write_until_acknowledged,
)
from object_store.store import POOL_NAME, SETTINGS, Client, Store


@pytest.fixture(scope="module")
def shared_store(open_cluster):
    with open_cluster(member_count=1, settings=SETTINGS) as cluster, Store(cluster) as store:
        yield store.start(pg_count=1, flags=["nodown"], has_only_agents=True)


@pytest.fixture
def store(shared_store):
    yield shared_store
    shared_store.network.reset_rules()
    shared_store.start_daemons()
    shared_store.wait_until_clean()
    shared_store.client.read_object(NAME)
    shared_store.check_history()


def test_barrier_names_a_pg_that_is_cut_off_with_the_fenced_instance(store):
    primary, *_ = daemons = get_acting_daemons(store)
    write_until_acknowledged(primary, "first")
    with cut_off_from_map(daemons):
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="first")
        mark_daemons(store, "daemon.mark_down", daemons)
        replacement = Client(store, min_epoch=epoch)
        # After the mark-out, every daemon of the PG's placement confirms the epoch.
        for is_out in (False, True):
            if is_out:
                mark_daemons(store, "daemon.mark_out", daemons)
            barrier = request_barrier(store, epoch, 5000)
            assert not barrier["reached"] and barrier["pending_pgs"] == [{"pool": POOL_NAME, "pg": 0}]
            assert f"PG 0 of pool {POOL_NAME}" in barrier["error"]["message"]
            # The old acting set serves only the fenced instance, and nobody serves the replacement.
            write_until_acknowledged(primary, "first")
            wait_until(lambda: "result" in primary.read_object(NAME), "a read")
            assert store.list_results(type="get", name=NAME, epoch=epoch, instance_id=replacement.instance_id) == []
    mark_daemons(store, "daemon.mark_in", daemons)
    value = replacement.write_object(NAME)
    assert request_barrier(store, epoch, 50_000)["reached"]
    assert all(daemon.write_object(NAME, "first") != {"result": {}} for daemon in daemons)
    assert replacement.read_object(NAME) == value


def test_one_confirmed_daemon_stops_the_rest_of_its_acting_set(store):
    primary, replica, _ = get_acting_daemons(store)
    write_until_acknowledged(primary, "second")
    with cut_off_from_map([primary, replica]):
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="second")
        mark_daemons(store, "daemon.mark_down", [primary, replica])
        # The PG is below min_size, but has peered.
        assert request_barrier(store, epoch, 50_000)["reached"]
        assert "result" not in primary.write_object(NAME, "second")
        assert "result" not in primary.read_object(NAME)


def test_barrier_outlasts_the_lease_of_a_primary_whose_peers_have_just_returned(store):
    primary, *replicas = get_acting_daemons(store)
    write_until_acknowledged(primary, "third")
    with contextlib.ExitStack() as stack:
        with cut_off_from_map(replicas):
            stack.enter_context(primary.map_route.cut_off())
            mark_daemons(store, "daemon.mark_down", [primary])
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="third")
            assert not request_barrier(store, epoch, 4000)["reached"]
            write_until_acknowledged(primary, "third")
        assert request_barrier(store, epoch, 50_000)["reached"]
        assert "result" not in primary.send_request(type="get", name=NAME, instance_id="third")


def test_primary_that_stops_cleanly_leaves_no_lease_to_wait_for(store):
    primary = store.get_primary(NAME)
    store.client.write_object(NAME)
    remaining_times_ms = []

    def record_lease(request, response):
        if request["type"] == "query" and "result" in response and response["result"]["lease_holder_id"] == primary.id:
            remaining_times_ms.append(response["result"]["lease_remaining_ms"])

    store.network.alter_response = record_lease
    with store.run_workload([NAME], client_count=1):
        primary.process.terminate()
        assert primary.process.wait() == 0
        primary.kill()
        store.client.write_object(NAME)
    assert remaining_times_ms and max(remaining_times_ms) <= 0
