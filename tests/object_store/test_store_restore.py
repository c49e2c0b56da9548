"""The store serves every acknowledged write again after a restore of the map."""

import shutil

import pytest

from harness import wait_until
from harness.agents import create_key_file
from object_store.fencing_support import cut_off_from_map, write_until_acknowledged
from object_store.restores import restore_map, resume_io, save_backup, wait_for_restored_map
from object_store.store import POOL_NAME, Client, Daemon, Store


@pytest.fixture
def store(create_cluster):
    with Store(create_cluster(member_count=1)) as store:
        yield store


def stop_daemons(store, daemons):
    for daemon in daemons:
        daemon.kill()
        store.apply_command("daemon.mark_down", id=daemon.id, force=True)


def move_pg(store):
    """Moves the only PG to other daemons, writes to it there, and returns those daemons and the value."""
    store.wait_until_clean()
    previous_ids = store.get_placement("object0")["acting"]
    for daemon_id in previous_ids:
        store.apply_command("daemon.mark_out", id=daemon_id, force=True)
    store.wait_until_clean()
    acting_ids = store.get_placement("object0")["acting"]
    assert set(acting_ids).isdisjoint(previous_ids)
    return [store.daemons[daemon_id] for daemon_id in acting_ids], store.client.write_object("object0")


def test_pgs_wait_after_a_restore_until_a_down_daemon_is_marked_lost(store):
    store.start(pg_count=4, object_count=20)
    backup_file = save_backup(store)
    values = [store.client.write_object(name) for name in store.names]
    store.daemons[0].kill()
    restore_map(store, backup_file)
    stop_daemons(store, store.daemons[:1])
    store.apply_command("daemon.mark_out", id=0, force=True)
    resume_io(store)
    wait_for_restored_map(store)
    store.wait_for_blocked_pg("it needs all but 0 of the daemons [0]")
    store.apply_command("daemon.mark_lost", id=0, force=True)
    assert [store.client.read_object(name) for name in store.names] == values
    store.client.write_object("object0")
    store.check_history()


def test_primary_without_the_restored_map_serves_the_latest_value_and_its_writes_are_kept(store):
    store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
    store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=[2, 4, 6])
    store.wait_until_clean()
    backup_file = save_backup(store)
    value, primary = store.client.write_object("object0"), store.daemons[2]
    store.daemons[0].kill()
    with cut_off_from_map(store.daemons[1:]):
        restore_map(store, backup_file)
        stop_daemons(store, store.daemons[:1])
        store.apply_command("daemon.mark_out", id=0, force=True)
        resume_io(store)
        assert wait_until(lambda: primary.read_object("object0").get("result"), "a read") == {"value": value}
        write_until_acknowledged(primary, "outdated")
        value = store.operations[-1].value
    wait_for_restored_map(store)
    store.wait_for_blocked_pg("it needs all but 0 of the daemons [0]")
    store.apply_command("daemon.mark_lost", id=0, force=True)
    assert store.client.read_object("object0") == value
    store.check_history()


def test_pg_waits_for_the_daemons_to_which_it_moved_in_the_lost_epochs(store):
    store.start(pg_count=1)
    backup_file = save_backup(store)
    holders, value = move_pg(store)
    for daemon in holders:
        daemon.kill()
    restore_map(store, backup_file)
    stop_daemons(store, holders)
    resume_io(store)
    log_file = store.get_primary("object0").log_file
    wait_until(lambda: "which may have served before epoch" in log_file.read_text(), "the blocked peering")

    store.start_daemons(holders[:2])
    store.wait_for_blocked_pg(f"it needs all but 0 of the daemons [{holders[2].id}]")
    store.apply_command("daemon.mark_lost", id=holders[2].id, force=True)
    assert store.client.read_object("object0") == value


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("state", ["lost", "removed", "unused"])
def test_pg_waits_for_a_disk_that_the_backup_excuses_and_that_has_served_since(store, state, is_lost):
    store.start(pg_count=1, flags=["nodown"])
    placement = {"pool": POOL_NAME, "pg": 0}
    store.apply_command("override.set", **placement, daemons=[0, 2, 4])
    store.wait_until_clean()
    old_value, daemon = store.client.read_object("object0"), store.daemons[7]
    if state == "unused":
        store.daemons.append(daemon := Daemon(store, 8, has_agent=False))
    else:
        stop_daemons(store, [daemon])
        store.apply_command("daemon.mark_lost", id=7, force=True)
    if state == "removed":
        store.apply_command("daemon.remove", id=7, force=True)
        stop_daemons(store, [store.daemons[4]])  # The PG peers after the removal.
        store.start_daemons([store.daemons[4]])
        store.wait_until_clean()
    backup_file = save_backup(store)

    if state == "removed":
        store.apply_command("daemon.restore_disk", id=7)
    store.start_daemons([daemon])
    store.apply_command("pool.update", name=POOL_NAME, min_size=1, force=True)
    store.apply_command("override.set", **placement, daemons=[daemon.id, 2, 4])
    store.wait_until_clean()
    stop_daemons(store, [store.daemons[2], store.daemons[4]])
    value = store.client.write_object("object0")
    daemon.kill()

    restore_map(store, backup_file)
    stop_daemons(store, [store.daemons[2], store.daemons[4]])
    store.start_daemons([store.daemons[2], store.daemons[4]])
    if state == "unused":
        store.apply_command("daemon.remove", id=8, force=True)
    resume_io(store)
    store.wait_for_blocked_pg(f"it needs all but 0 of the daemons [{daemon.id}]")
    if is_lost:
        store.apply_command("daemon.mark_lost", id=daemon.id, force=True)
    else:
        if state != "lost":
            store.apply_command("daemon.restore_disk", id=daemon.id)
        store.start_daemons([daemon])
    assert store.client.read_object("object0") == (old_value if is_lost else value)


def test_disk_snapshot_loses_no_write_of_the_lost_epochs(store):
    store.start(pg_count=1)
    backup_file = save_backup(store)
    reverted, intact, outdated = (store.daemons[daemon_id] for daemon_id in store.get_placement("object0")["acting"])
    stop_daemons(store, [outdated])
    store.client.write_object("object0")
    journal_file = reverted.directory / "journal"
    snapshot = journal_file.read_bytes()
    value = store.client.write_object("object0")
    stop_daemons(store, [reverted, intact])
    journal_file.write_bytes(snapshot)
    restore_map(store, backup_file)
    stop_daemons(store, [reverted, intact, outdated])
    store.start_daemons([reverted, outdated])
    resume_io(store)
    store.wait_for_blocked_pg(f"it needs all but 0 of the daemons [{intact.id}]")
    store.start_daemons([intact])
    assert store.client.read_object("object0") == value


def test_recreated_pool_finds_its_objects_on_other_daemons(store):
    store.start(pg_count=1)
    pool = {"name": POOL_NAME, "pg_count": 1, "size": 3, "failure_domain": "rack"}
    grant = {"name": "vm", "public_keys": [store.public_key], "pools": {POOL_NAME: "rw"}}
    store.apply_command("pool.delete", name=POOL_NAME, confirm=POOL_NAME, force=True)
    backup_file = save_backup(store)
    store.apply_command("pool.create", **pool)
    pool_id = store.get_json(f"/v1/pools/{POOL_NAME}")["item"]["id"]
    store.client = Client(store, store.apply_command("client.grant", **grant))
    _, value = move_pg(store)

    restore_map(store, backup_file)
    store.apply_command("pool.create", id=pool_id, **pool)
    store.apply_command("client.grant", **grant)
    resume_io(store)
    assert store.client.read_object("object0") == value


def test_daemons_that_were_added_after_the_backup_do_not_block_peering(store):
    store.start(pg_count=4, object_count=8)
    backup_file = save_backup(store)
    added_daemons = [Daemon(store, daemon_id, has_agent=False) for daemon_id in (8, 9)]
    store.daemons += added_daemons
    store.start_daemons()
    store.wait_until_clean()
    values = [store.client.write_object(name) for name in store.names]
    for daemon in added_daemons:
        daemon.kill()
    restore_map(store, backup_file)
    for daemon in added_daemons:
        location = {"host": f"host{daemon.id}", "rack": "rack4"}
        store.apply_command("daemon.create", id=daemon.id, weight=1, public_key=store.public_key, **location)
    store.start_daemons()
    resume_io(store)
    assert [store.client.read_object(name) for name in store.names] == values


def test_daemons_survive_a_restore_from_before_a_split(store):
    store.start(pg_count=4, object_count=8)
    backup_file = save_backup(store)
    split = {"name": POOL_NAME, "pg_count": 8, "placement_pg_count": 8}
    store.apply_command("pool.update", **split)
    values = [store.client.write_object(name) for name in store.names]
    restore_map(store, backup_file)
    epoch = store.apply_command("blocklist.add", client="vm", instance_id="other")
    wait_until(lambda: store.get_json(f"/v1/barrier?epoch={epoch}&timeout_ms=500")["reached"], "the barrier")
    store.apply_command("pool.update", **split)
    resume_io(store)
    assert [store.client.read_object(name) for name in store.names] == values
    assert all(daemon.process.poll() is None for daemon in store.daemons)


@pytest.mark.parametrize("disk_state", ["idle", "replaced"])
def test_restarted_daemons_with_all_their_data_do_not_block_peering(store, disk_state):
    store.start(pg_count=1)
    backup_file = save_backup(store)
    replaced_ids = store.get_placement("object0")["acting"][:2] if disk_state == "replaced" else []
    key_file = store.cluster.directory / "new.pem"
    replacement = {"public_key": create_key_file(key_file), "force": True}
    for daemon in (store.daemons[daemon_id] for daemon_id in replaced_ids):
        daemon.kill()
        store.apply_command("daemon.replace", id=daemon.id, **replacement)
        shutil.rmtree(daemon.directory)
        daemon.key_file = key_file
        store.start_daemons()
        store.wait_until_clean()
    value = store.client.write_object("object0")
    for daemon in store.daemons:
        daemon.kill()
    restore_map(store, backup_file)
    stop_daemons(store, store.daemons)
    for daemon_id in replaced_ids:
        store.apply_command("daemon.replace", id=daemon_id, **replacement)
    store.start_daemons()
    resume_io(store)
    wait_until(lambda: store.list_results(type="get", name="object0"), "the end of peering")
    assert store.client.read_object("object0") == value
