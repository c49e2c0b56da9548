"""Barriers that are limited to pools or clients, and confirmed stops, while an acting set is dead."""

import pytest

from clustermap.peering import is_declared_stopped
from clustermap.subscriber import Credentials, Subscriber, load_private_key
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from object_store.fencing_support import NAME, cut_off_from_map, get_acting_daemons, mark_daemons, request_barrier
from object_store.fencing_support import write_until_acknowledged
from object_store.restores import restore_map, save_backup
from object_store.store import POOL_NAME, SETTINGS, Store

PENDING_PGS = [{"pool": POOL_NAME, "pg": 0}]


@pytest.fixture
def store(create_cluster):
    """The only PG of POOL_NAME is on the daemons 0, 2 and 4, and that of the pool `other` on 1, 3 and 5."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=[0, 2, 4])
        store.wait_until_clean()
        commands = [{"type": "pool.create", "name": "other", "pg_count": 1, "size": 3, "failure_domain": "rack"}]
        commands += [{"type": "override.set", "pool": "other", "pg": 0, "daemons": [1, 3, 5]}]
        commands += [make_grant(store, "neighbor", "other")]
        store.apply_command("batch", commands=commands)
        wait_until(lambda: all(pool["clean_pg_count"] for pool in store.get_json("/v1/usage")["pools"]), "clean PGs")
        yield store


def make_grant(store, client_name, pool_name):
    return {"type": "client.grant", "name": client_name, "public_keys": [store.public_key], "pools": {pool_name: "rw"}}


def wait_for_decided_barrier(store, epoch, scope=""):
    """Returns the PGs that have not peered, or an empty list once the barrier is reached."""

    def get_decided_barrier():
        barrier = store.cluster.members[0].get(f"/v1/barrier?epoch={epoch}&timeout_ms=4000&{scope}").json
        return barrier if barrier.get("reached") or barrier.get("pending_pgs") else None

    return wait_until(get_decided_barrier, "the confirmations of all up daemons")["pending_pgs"]


def kill_acting_set(store):
    daemons = get_acting_daemons(store)
    for daemon in daemons:
        daemon.kill()
    mark_daemons(store, "daemon.mark_down", daemons)
    return daemons


@pytest.mark.parametrize("restarts_member", [False, True])
def test_dead_pg_blocks_only_the_barriers_of_its_pool(store, restarts_member):
    kill_acting_set(store)
    epoch = store.apply_command("blocklist.add", client="neighbor", instance_id="fenced")
    if restarts_member:
        store.cluster.members[0].kill()
        store.cluster.start()
    cli = Clustermapctl(store.cluster)
    cli.run_command(f"barrier {epoch} --pool other --wait-timeout 60s")
    cli.run_command("client assign neighbor successor --force --wait --wait-timeout 60s")
    for scope in ("", f"pool=other&pool={POOL_NAME}", "client=neighbor&client=vm"):
        assert wait_for_decided_barrier(store, epoch, scope) == PENDING_PGS, scope


def test_dead_pg_blocks_only_the_fences_of_hosts_and_sites_whose_clients_use_it(store):
    store.apply_command("rack.move", rack="rack3", site="east", force=True)
    # A host without a site may be in any.
    for host in ("compute", "elsewhere"):
        store.apply_command("agent.add", host=host, public_key=store.public_key, rack="vm-rack")
    store.apply_command("rack.move", rack="vm-rack", site="west")
    for name, host in (("neighbor", "host7"), ("vm", "compute")):
        epoch = store.apply_command("client.assign", name=name, instance_ids=["fenced"], host=host)
    # In an earlier epoch, both may write from any host.
    assert request_barrier(store, epoch, 50_000)["reached"]
    kill_acting_set(store)
    cli = Clustermapctl(store.cluster)
    cli.run_command("host fence host7 --wait --wait-timeout 60s")
    epoch = store.apply_command("host.fence", host="compute")
    cli.run_command(f"barrier {epoch} --site east --wait-timeout 60s")
    for scope in ("host=compute", "site=east&host=compute", "site=typo"):
        assert wait_for_decided_barrier(store, epoch, scope) == PENDING_PGS, scope

    # The dead daemons have missed these departures, so each scope keeps the pools of its former client, and no others.
    for name in ("neighbor", "vm"):
        epoch = store.apply_command("client.assign", name=name, instance_ids=["successor"], host="elsewhere")
    cli.run_command(f"barrier {epoch} --site east --wait-timeout 60s")
    assert wait_for_decided_barrier(store, epoch, "host=compute") == PENDING_PGS


def test_fence_of_a_host_covers_a_writer_that_only_the_cut_off_daemons_see_without_a_location(store):
    store.apply_command("client.assign", name="neighbor", instance_ids=["first"], host="compute")
    primary, *_ = daemons = get_acting_daemons(store)
    with cut_off_from_map(daemons):
        mark_daemons(store, "daemon.mark_down", daemons)
        store.apply_command("client.assign", name="vm", instance_ids=["successor"], host="elsewhere")
        epoch = store.apply_command("host.fence", host="compute")
        assert store.get_json("/v1/fence-coverage?scope=host:compute")["covered"]
        wait_until(lambda: not wait_for_decided_barrier(store, epoch, "client=neighbor"), "the other client's barrier")
        assert wait_for_decided_barrier(store, epoch, "host=compute") == PENDING_PGS
        write_until_acknowledged(primary, "unlocated")


def delete_pool(store, name):
    return store.apply_command("pool.delete", name=name, confirm=name, force=True)


@pytest.mark.parametrize("restarts_member", [False, True])
def test_barrier_counts_a_deleted_pool_that_cut_off_daemons_still_serve(store, restarts_member):
    primary, *_ = daemons = get_acting_daemons(store)
    with cut_off_from_map(daemons):
        mark_daemons(store, "daemon.mark_down", daemons)
        delete_pool(store, POOL_NAME)
        epoch = store.apply_command("client.revoke", name="vm")
        if restarts_member:
            store.cluster.members[0].kill()
            store.cluster.start()
        wait_until(lambda: not wait_for_decided_barrier(store, epoch, "client=neighbor"), "the other client's barrier")
        for scope in ("", "client=vm"):
            assert wait_for_decided_barrier(store, epoch, scope) == [{"pool": f"deleted/{store.pool_id}", "pg": 0}]
        write_until_acknowledged(primary, "revoked")
    wait_until(lambda: request_barrier(store, epoch, 4000)["reached"], "the barrier")


def test_deleted_pool_that_no_dead_daemon_has_served_blocks_no_barrier(store):
    store.daemons[7].kill()
    mark_daemons(store, "daemon.mark_down", [store.daemons[7]])
    epoch = delete_pool(store, "other")
    assert request_barrier(store, epoch, 50_000)["reached"]

    # Its record is then deleted, so a controller that has not seen its acting sets does not wait for it either.
    def is_forgotten():
        return "pool.forget" in str(store.get_json("/v1/commands?order=desc&limit=100"))

    wait_until(is_forgotten, "the controller's command")
    store.cluster.members[0].kill()
    store.cluster.start()
    wait_until(lambda: request_barrier(store, epoch, 4000).get("reached"), "the barrier")


def test_barrier_with_a_mistyped_name_is_not_reached(store):
    kill_acting_set(store)
    epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
    assert wait_for_decided_barrier(store, epoch, "client=mv") == PENDING_PGS
    codes = {"pool=other&pool=unknown": "not_found", "pool=": "not_found", "client=": "invalid_parameter"}
    for scope, code in codes.items():
        assert store.cluster.members[0].get(f"/v1/barrier?epoch={epoch}&{scope}").json["error"]["code"] == code


@pytest.mark.parametrize("restarts_member", [False, True])
def test_fence_covers_a_pool_whose_grant_only_the_cut_off_daemons_still_hold(store, restarts_member):
    primary, *_ = daemons = get_acting_daemons(store)
    with cut_off_from_map(daemons):
        store.apply_command("client.revoke", name="vm")
        store.cluster.apply_command(make_grant(store, "vm", "other"))
        mark_daemons(store, "daemon.mark_down", daemons)
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
        if restarts_member:
            store.cluster.members[0].kill()
            store.cluster.start()
        wait_until(lambda: not wait_for_decided_barrier(store, epoch, "client=neighbor"), "the other client's barrier")
        assert wait_for_decided_barrier(store, epoch, "client=vm") == PENDING_PGS
        write_until_acknowledged(primary, "fenced")


def test_confirmed_stop_ends_the_wait_of_barriers_but_not_that_of_peering(store):
    value = store.client.write_object(NAME)
    daemons = kill_acting_set(store)
    store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=[1, 3, 5], force=True)
    epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
    assert wait_for_decided_barrier(store, epoch, "client=vm") == PENDING_PGS

    cli = Clustermapctl(store.cluster)
    cli.run_command("daemon confirm-stopped 0 2 --yes")
    cli.run_command("daemon confirm-stopped --host host4 --yes")
    assert request_barrier(store, epoch, 50_000)["reached"]
    credentials = Credentials(load_private_key(store.key_file), client_name="vm")
    with Subscriber(store.cluster.client_config_file, credentials) as subscriber:
        subscriber.wait_for_epoch(store.get_json("/v1/status")["epoch"])
        items = store.get_json("/v1/daemons")["items"]
        stopped_ids = [item["id"] for item in items if is_declared_stopped(subscriber, item["id"], item["instance_id"])]
        assert stopped_ids == [0, 2, 4]
    store.wait_for_blocked_pg("it needs one of the daemons [0,2,4]")
    store.start_daemons(daemons)
    assert store.client.read_object(NAME) == value

    # The confirmation does not cover the next boot.
    store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=[0, 2, 4])
    wait_until(lambda: get_acting_daemons(store) == daemons, "the former acting set")
    store.client.write_object(NAME)
    kill_acting_set(store)
    epoch = store.apply_command("blocklist.add", client="vm", instance_id="second")
    assert wait_for_decided_barrier(store, epoch) == PENDING_PGS


def test_restore_ends_a_confirmed_stop_because_the_daemon_may_have_booted_since(store):
    kill_acting_set(store)
    Clustermapctl(store.cluster).run_command("daemon confirm-stopped 0 --yes")
    assert "stopped_boot_epoch" in store.get_json("/v1/daemons/0")["item"]
    restore_map(store, save_backup(store))
    assert "stopped_boot_epoch" not in store.get_json("/v1/daemons/0")["item"]
