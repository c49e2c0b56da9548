"""Barriers while a PG cannot peer, although every daemon that ever held it is up."""

from harness import wait_until
from harness.known_issues import check_promise, mark_known_issue
from object_store.store import POOL_NAME, SETTINGS, Store
from object_store.test_store_fencing import get_acting_daemons, mark_daemons, request_barrier


@mark_known_issue("while any daemon that serves by peering is down, a barrier waits for every PG to peer")
def test_barrier_ignores_a_blocked_pg_that_no_down_daemon_has_held(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"])
        acting_daemons = get_acting_daemons(store)
        unrelated_daemon = next(daemon for daemon in store.daemons if daemon not in acting_daemons)
        store.network.isolate_daemons({acting_daemons[0].id})
        # The primary boots again, which starts an interval for which it cannot reach its peers.
        mark_daemons(store, "daemon.mark_down", acting_daemons[:1])
        store.start_daemons()
        wait_until(lambda: store.get_json("/v1/usage")["pools"][0]["inactive_pg_count"] == 1, "an inactive PG")
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="first")
        assert request_barrier(store, epoch, 50_000)["reached"]

        unrelated_daemon.kill()
        mark_daemons(store, "daemon.mark_down", [unrelated_daemon])
        assert get_acting_daemons(store) == acting_daemons
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="second")

        def get_decided_barrier():
            barrier = request_barrier(store, epoch, 6000)
            return barrier if barrier["reached"] or barrier["pending_pgs"] else None

        barrier = wait_until(get_decided_barrier, "the confirmations of all up daemons")
        assert barrier["pending_pgs"] in ([], [{"pool": POOL_NAME, "pg": 0}])
        check_promise(barrier["reached"], f"the barrier failed: {barrier}")
