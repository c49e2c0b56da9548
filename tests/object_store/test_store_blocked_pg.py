"""Barriers while a PG cannot peer."""

import contextlib
import copy

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.subscribers import create_daemon
from harness.upgrades import get_warning_codes
from object_store.store import POOL_NAME, SETTINGS, Store
from object_store.fencing_support import (
    NAME,
    cut_off_from_map,
    get_acting_daemons,
    mark_daemons,
    request_barrier,
    write_until_acknowledged,
)


def wait_for_decided_barrier(store, epoch):
    def get_decided_barrier():
        barrier = request_barrier(store, epoch, 6000)
        return barrier if barrier["reached"] or barrier["pending_pgs"] else None

    return wait_until(get_decided_barrier, "the confirmations of all up daemons")


def block_pg(store):
    """Returns a daemon that has never held the only PG, which cannot peer."""
    store.start(pg_count=1, flags=["nodown"])
    store.wait_until_clean()
    acting_daemons = get_acting_daemons(store)
    primary = acting_daemons[0]
    primary.process.terminate()
    assert primary.process.wait() == 0
    primary.kill()
    store.network.isolate_daemons({primary.id})
    # Its boot starts an interval for which it cannot reach its peers. The controller would hold the boot of the
    # previous process, once that has noticed its isolation.
    store.start_daemons()
    wait_until(lambda: store.get_json("/v1/usage")["pools"][0]["inactive_pg_count"] == 1, "an inactive PG")
    return next(daemon for daemon in store.daemons if daemon not in acting_daemons)


def test_past_epoch_with_a_quarantined_daemon_exempts_no_pg_and_stops_no_other_query(create_cluster):
    with Store(create_cluster("clustermapd-faults", member_count=1, settings=SETTINGS)) as store:
        (member,) = store.cluster.members
        unrelated_daemon = block_pg(store)
        create_daemon(store.cluster, 99, host="unchecked.controller.abort")
        wait_until(lambda: "record_quarantined" in get_warning_codes(member), "the quarantine")
        store.apply_command("daemon.remove", id=99)
        unrelated_daemon.kill()
        mark_daemons(store, "daemon.mark_down", [unrelated_daemon])
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
        # The controller reads the past epochs once the status reports have had 6 s to arrive.
        assert not request_barrier(store, epoch, 10_000)["reached"]
        assert member.get("/v1/usage").status == 200


@pytest.mark.parametrize("restarts_member", [False, True])
def test_barrier_ignores_a_blocked_pg_that_no_down_daemon_has_held(create_cluster, restarts_member):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        unrelated_daemon = block_pg(store)
        acting_daemons = get_acting_daemons(store)
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="first")
        assert request_barrier(store, epoch, 50_000)["reached"]

        if restarts_member:
            store.cluster.members[0].kill()
            store.cluster.start()
        unrelated_daemon.kill()
        mark_daemons(store, "daemon.mark_down", [unrelated_daemon])
        assert get_acting_daemons(store) == acting_daemons
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="second")
        barrier = wait_for_decided_barrier(store, epoch)
        assert barrier["reached"], barrier


def test_barrier_outlasts_the_lease_of_a_cut_off_primary_whose_successor_cannot_peer(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        store.wait_until_clean()
        primary, *replicas = get_acting_daemons(store)
        store.network.is_held = lambda request: request["type"] == "query"
        with contextlib.ExitStack() as stack:
            with cut_off_from_map(replicas):
                stack.enter_context(primary.map_route.cut_off())
                mark_daemons(store, "daemon.mark_down", [primary])
                epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
                assert not request_barrier(store, epoch, 4000)["reached"]
                write_until_acknowledged(primary, "fenced")
            assert request_barrier(store, epoch, 30_000)["reached"]
            assert "result" not in primary.send_request(type="get", name=NAME, instance_id="fenced")


def test_barrier_does_not_take_a_successor_for_the_replaced_process_of_a_cut_off_acting_set(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        store.wait_until_clean()
        daemons = get_acting_daemons(store)
        successor = copy.copy(daemons[-1])
        successor.process = successor.agent = None
        successor.config_file = store.cluster.client_config_file
        successor.key_file = store.cluster.directory / "new.pem"
        successor.directory = store.cluster.directory / "successor"
        successor.port = store.cluster.ports.allocate_ports(2)
        store.callback(successor.kill)
        with cut_off_from_map(daemons):
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            public_key = create_key_file(successor.key_file)
            store.apply_command("daemon.replace", id=successor.id, public_key=public_key, force=True)
            store.start_daemons([successor])
            assert wait_for_decided_barrier(store, epoch)["pending_pgs"] == [{"pool": POOL_NAME, "pg": 0}]
            store.cluster.members[0].kill()
            store.cluster.start()
            wait_for_decided_barrier(store, epoch)
            assert request_barrier(store, epoch, 4000)["pending_pgs"] == [{"pool": POOL_NAME, "pg": 0}]
