"""No lease bounds the I/O of running guests during an outage of the map service."""

import time

from harness import wait_until
from harness.agents import Agent
from harness.clocks import SteppedClock
from object_store.fencing_support import NAME, get_acting_daemons, write_until_acknowledged
from object_store.store import SETTINGS, Client, Store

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
