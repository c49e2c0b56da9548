"""A PG that was pinned before any boot has its data on those daemons."""

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.reporting_fleet import get_outcome, make_command
from object_store.network import DataNetwork
from object_store.peering_support import NAME, start_daemons, stop_daemons
from object_store.store import POOL_NAME, Client, Daemon, Store

HOLDER_IDS = [0, 2, 4]
SETTINGS = {"controller": {"flap_delay_seconds": 0, "down_out_seconds": 1}}


@pytest.fixture
def empty_store(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.network = store.enter_context(DataNetwork(store.cluster))
        store.apply_command("feature.require", feature="acting_sets")
        # Until the end of import_pool(), which may take longer than down_out_seconds.
        store.apply_command("flag.set", flag="noout", scope="cluster")
        yield store


@pytest.fixture
def store(empty_store):
    create_daemons(empty_store)
    import_pool(empty_store)
    return empty_store


def create_daemons(store):
    store.daemons = [Daemon(store, daemon_id, has_agent=False, rack_index=daemon_id % 5) for daemon_id in range(16)]
    store.apply_command("batch", commands=[{"type": "daemon.mark_in", "id": item.id} for item in store.daemons])


def make_import_commands(pool_name):
    return [
        {"type": "pool.create", "name": pool_name, "pg_count": 1, "size": 3, "placement_version": 2},
        {"type": "override.set", "pool": pool_name, "pg": 0, "daemons": HOLDER_IDS, "pinned": True},
    ]


def import_pool(store):
    """Afterwards every daemon runs except the holders, and daemon 11, which has no PG."""
    store.apply_command("batch", commands=make_import_commands(POOL_NAME))
    store.pool_id = store.get_json(f"/v1/pools/{POOL_NAME}?consistency=linearizable")["item"]["id"]
    store.apply_command("client.grant", name="vm", public_keys=[store.public_key], pools={POOL_NAME: "rw"})
    store.names = [NAME]
    store.start_daemons([daemon for daemon in store.daemons if daemon.id not in (*HOLDER_IDS, 11)])
    store.apply_command("flag.unset", flag="noout", scope="cluster")


def list_out_ids(store):
    return [daemon["id"] for daemon in store.get_json("/v1/daemons")["items"] if not daemon["in"]]


def try_mark_out(store, daemon_id):
    """A new controller waits for missing reports, for longer than an attempt of clustermapctl lasts."""
    return get_outcome(store.cluster.resolve_command(make_command("mark_out", daemon_id)))


def test_holder_stays_in_and_unerased_until_its_pg_is_active(store):
    ctl = Clustermapctl(store.cluster)
    wait_until(lambda: 11 in list_out_ids(store), "the mark-out of a daemon without data")
    assert list_out_ids(store) == [11]
    ctl.run_command("safe-to-stop --erase 0,2,4", 9)
    assert try_mark_out(store, 0) == "unsafe_change"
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


def test_import_that_is_repeated_after_its_deletion_waits_for_its_holders(empty_store):
    store, ctl = empty_store, Clustermapctl(empty_store.cluster)
    # The first attempt lacks the keys.
    creations = [{"type": "daemon.create", "id": id, "host": f"h{id}", "rack": "r", "weight": 1} for id in HOLDER_IDS]
    creations += [{"type": "daemon.mark_in", "id": id} for id in HOLDER_IDS]
    store.apply_command("batch", commands=[*creations, *make_import_commands("first")])
    ctl.run_command("pool delete first --yes")
    ctl.run_command("daemon remove 0 2 4 --force --yes")
    create_daemons(store)
    import_pool(store)
    ctl.run_command("daemon release-disk 0 --force --yes")
    assert [try_mark_out(store, daemon_id) for daemon_id in HOLDER_IDS] == ["unsafe_change"] * 3
    ctl.run_command("daemon mark-out 0 2 4 --force --yes")
    store.wait_for_blocked_pg("it needs one of the daemons [0,2,4]")
    start_daemons(store, 0, 2)
    Client(store).write_object(NAME)


@mark_known_issue("T20", "only a pin whose daemons have never booted gives its PG a past interval")
def test_pg_waits_for_holders_that_have_booted_before_its_import(empty_store):
    store = empty_store
    create_daemons(store)
    start_daemons(store, 0, 2)
    stop_daemons(store, 0, 2)
    import_pool(store)
    is_served = is_reached_within(lambda: store.list_results(type="get", name=NAME), 120)
    check_promise(not is_served, "the PG is served without the data of its holders")
