"""The runbook for inactive PGs finds the daemons that peering waits for, although they have left the placement."""

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.runbooks import run_runbook
from object_store.fencing_support import mark_daemons
from object_store.store import POOL_NAME, SETTINGS, Store


def test_runbook_leads_from_an_inactive_pg_to_served_requests(create_cluster):
    cluster = create_cluster(member_count=1, settings=SETTINGS)
    with Store(cluster) as store:
        store.start(pg_count=1, flags=["nodown"])
        surviving_value = store.client.write_object("object0")
        first, *others = [store.daemons[daemon_id] for daemon_id in store.get_placement("object0")["acting"]]
        first.kill()
        mark_daemons(store, "daemon.mark_down", [first])
        store.client.write_object("object0")
        for daemon in others:
            daemon.kill()
        mark_daemons(store, "daemon.mark_down", others)
        mark_daemons(store, "daemon.mark_out", others)
        store.start_daemons([first])

        remaining_ids = sorted(daemon.id for daemon in others)
        while remaining_ids:

            def find_blocked_pgs():
                items = store.get_json("/v1/pgs?state=inactive")["items"]
                return [item for item in items if item["blocked_by"] == remaining_ids]

            (item,) = wait_until(find_blocked_pgs, f"a PG that is blocked by {remaining_ids}")
            assert not set(item["daemons"]) & set(remaining_ids)
            assert f"daemon {remaining_ids[0]} is down and out" in item["reason"]
            run_runbook(Clustermapctl(cluster), "inactive-pgs", pool=POOL_NAME, pg=0, id=remaining_ids.pop(0))
        assert store.client.read_object("object0") == surviving_value
