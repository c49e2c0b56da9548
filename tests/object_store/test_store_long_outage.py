"""No lease bounds the I/O of running guests during an outage of the map service."""

import time

from harness import wait_until
from harness.agents import Agent
from harness.clocks import SteppedClock
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from object_store.fencing_support import NAME, get_acting_daemons, write_until_acknowledged
from object_store.store import POOL_NAME, SETTINGS, Client, Store

# A subscriber checks its agent's credential every 2 s, and then tries a direct connection within 2 s.
DETACHMENT_TIME_S = 6


def test_store_serves_after_the_credentials_of_all_agents_have_expired(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(member_count=1, settings=SETTINGS)
    clock = SteppedClock(tmp_path / "clock-step")
    with Store(cluster) as store, Agent(cluster, "guests") as guest_agent:
        guest_agent.add_to_map()
        guest_agent.start()
        for name, value in (clock.environment | {"CLUSTERMAP_AGENT_SOCKET": str(guest_agent.socket_path)}).items():
            monkeypatch.setenv(name, value)
        store.start(pg_count=4, object_count=8, has_only_agents=True)
        store.wait_until_clean()
        store.get_json(f"/v1/barrier?epoch={store.get_json('/v1/daemons')['epoch']}")
        subscriber_count = len(store.daemons) + 1
        wait_until(lambda: cluster.sum_metric("relay_attached_subscribers") == subscriber_count, "all attachments")
        cluster.kill_nodes()
        clock.set_day(400)
        deadline = time.monotonic() + DETACHMENT_TIME_S
        while time.monotonic() < deadline:
            for name in store.names:
                assert store.client.write_object(name) == store.client.read_object(name)


def test_pg_serves_if_the_last_epoch_has_missed_its_primary_and_obeys_that_epoch(create_cluster):
    cluster = create_cluster(member_count=1, settings=SETTINGS)
    with Store(cluster) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        primary, *_ = get_acting_daemons(store)
        write_until_acknowledged(primary, "fenced")
        with primary.map_route.cut_off():
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            Client(store, min_epoch=epoch)  # The relay has sent the epoch.
            denial = {"result": {"denied": True}}
            wait_until(lambda: primary.write_object(NAME, "fenced") == denial, "the denial by a replica's map")
            cluster.kill_nodes()
            deadline = time.monotonic() + DETACHMENT_TIME_S
            while time.monotonic() < deadline:
                assert store.client.write_object(NAME) == store.client.read_object(NAME)
            wait_until(lambda: primary.write_object(NAME, "fenced") == denial, "the denial without quorum")
            # A replacement depends on the fence's epoch.
            assert "result" not in primary.send_request(type="get", name=NAME, epoch=epoch, min_epoch=epoch)
        store.check_history()


@mark_known_issue("T23", "a new primary needs a committed confirmation")
def test_pg_serves_if_the_last_epoch_has_changed_its_primary(create_cluster):
    cluster = create_cluster(member_count=1, settings=SETTINGS)
    with Store(cluster) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        primary, successor, replica = get_acting_daemons(store)
        with successor.map_route.cut_off():
            store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=[successor.id, primary.id, replica.id])
            refusal = "the daemon is not the primary"
            wait_until(lambda: refusal in str(primary.send_request(type="get", name=NAME)), "the end of the interval")
            cluster.kill_nodes()
        is_served = is_reached_within(lambda: store.list_results(type="get", name=NAME), DETACHMENT_TIME_S)
        check_promise(is_served, "no daemon serves the PG")


@mark_known_issue("T24", "the primary must hold the epoch of a client's start")
def test_client_that_has_started_in_the_last_epoch_is_served_although_the_primary_lacks_it(create_cluster):
    cluster = create_cluster(member_count=1, settings=SETTINGS)
    with Store(cluster) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        primary, *_ = get_acting_daemons(store)
        with primary.map_route.cut_off():
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="other")
            Client(store, min_epoch=epoch)  # The relay has sent the epoch.
            cluster.kill_nodes()
            request = {"type": "get", "name": NAME, "epoch": epoch, "min_epoch": epoch}
            is_served = is_reached_within(lambda: "result" in primary.send_request(**request), DETACHMENT_TIME_S)
        check_promise(is_served, "the primary does not serve the client")
