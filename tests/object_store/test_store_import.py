"""A PG that was pinned before any boot has its data on those daemons."""

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from object_store.network import DataNetwork
from object_store.peering_support import NAME, start_daemons
from object_store.store import POOL_NAME, Client, Daemon, Store

HOLDER_IDS = [0, 2, 4]
SETTINGS = {"controller": {"flap_delay_seconds": 0, "down_out_seconds": 1}}


@pytest.fixture
def store(create_cluster):
    """Every daemon runs except the holders, and daemon 11, which has no PG."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.network = store.enter_context(DataNetwork(store.cluster))
        store.apply_command("feature.require", feature="acting_sets")
        store.daemons = [Daemon(store, daemon_id, has_agent=False, rack_index=daemon_id % 5) for daemon_id in range(16)]
        store.apply_command("batch", commands=[{"type": "daemon.mark_in", "id": item.id} for item in store.daemons])
        store.apply_command("pool.create", name=POOL_NAME, pg_count=1, size=3, placement_version=2)
        store.pool_id = store.get_json(f"/v1/pools/{POOL_NAME}")["item"]["id"]
        store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=HOLDER_IDS, pinned=True)
        store.apply_command("client.grant", name="vm", public_keys=[store.public_key], pools={POOL_NAME: "rw"})
        store.names = [NAME]
        store.start_daemons([daemon for daemon in store.daemons if daemon.id not in (*HOLDER_IDS, 11)])
        yield store


def list_out_ids(store):
    return [daemon["id"] for daemon in store.get_json("/v1/daemons")["items"] if not daemon["in"]]


def test_holder_stays_in_and_unerased_until_its_pg_is_active(store):
    ctl = Clustermapctl(store.cluster)
    wait_until(lambda: 11 in list_out_ids(store), "the mark-out of a daemon without data")
    assert list_out_ids(store) == [11]
    ctl.run_command("safe-to-stop --erase 0,2,4", 9)
    assert "unsafe_change" in ctl.run_command("daemon mark-out 0", 3).stderr
    start_daemons(store, 0, 2)
    Client(store).write_object(NAME)
    wait_until(lambda: list_out_ids(store) == [4, 11], "the mark-out of the holder that the PG no longer needs")


@pytest.mark.parametrize("is_lost", [False, True])
def test_pg_waits_for_its_holders_after_their_forced_mark_out(store, is_lost):
    store.apply_command("batch", commands=[{"type": "daemon.mark_out", "id": id, "force": True} for id in HOLDER_IDS])
    store.wait_for_blocked_pg("it needs one of the daemons [0,2,4]")
    store.daemons[0].replace_disk()
    start_daemons(store, 0, 2)
    store.wait_for_blocked_pg("it needs a second of the daemons [0,2,4]")
    if is_lost:
        Clustermapctl(store.cluster).run_command("daemon mark-lost 0 4 --force --yes")
    else:
        start_daemons(store, 4)
    Client(store).write_object(NAME)
