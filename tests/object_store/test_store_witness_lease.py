"""Daemons that serve a stale map because a majority of the witnesses answers, although most daemons do not."""

import time

import pytest

from harness import wait_until
from harness.witnesses import wait_for_witnesses
from object_store.fencing_support import NAME, cut_off_from_map, mark_daemons, request_barrier, write_until_acknowledged
from object_store.peering_support import move_pg
from object_store.store import SETTINGS, Store

RACK_SIZES = (3, 3, 5)
ACTING_IDS = [0, 3, 6]
# With the acting set, these are two daemons in each of two witnesses, and five of the eleven daemons.
PANEL_IDS = [1, 4]
MINORITY_IDS = set(ACTING_IDS + PANEL_IDS)
# After this time, every answer from before an isolation has expired.
ANSWER_EXPIRY_S = 2.5


def start_store(store, rack_sizes, acting_ids):
    """Returns the acting daemons, which hold the witnesses."""
    store.start(pg_count=1, flags=["nodown"], has_only_agents=True, rack_sizes=rack_sizes)
    wait_for_witnesses(store.cluster.members[0], len(rack_sizes))
    move_pg(store, acting_ids)
    assert request_barrier(store, store.get_json("/v1/daemons")["epoch"], 50_000)["reached"]
    return [store.daemons[daemon_id] for daemon_id in acting_ids]


def try_write(primary, instance_id):
    return primary.write_object(NAME, instance_id) == {"result": {}}


def test_minority_serves_without_quorum_only_while_it_has_the_witnesses(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        primary, *_ = start_store(store, RACK_SIZES, ACTING_IDS)
        store.cluster.members[0].kill()
        store.network.isolate_daemons(MINORITY_IDS)
        time.sleep(2 * ANSWER_EXPIRY_S)
        write_until_acknowledged(primary, "writer")
        store.network.isolate_daemons(MINORITY_IDS - {PANEL_IDS[0]})
        time.sleep(ANSWER_EXPIRY_S)
        assert not try_write(primary, "writer")


@pytest.mark.parametrize(
    "rack_sizes, acting_ids, isolated_ids",
    [
        pytest.param(RACK_SIZES, ACTING_IDS, MINORITY_IDS, id="panels_hold_the_declaration"),
        pytest.param((1, 1, 7), [0, 1, 2], {0, 1, 2}, id="witnesses_with_one_daemon"),
    ],
)
def test_fenced_instance_cannot_write_to_a_lost_acting_set(create_cluster, rack_sizes, acting_ids, isolated_ids):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        primary, *_ = daemons = start_store(store, rack_sizes, acting_ids)
        with cut_off_from_map(daemons):
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            write_until_acknowledged(primary, "fenced")
            store.network.isolate_daemons(isolated_ids)
            mark_daemons(store, "daemon.mark_lost", daemons)
            assert request_barrier(store, epoch, 50_000)["reached"]
            assert not try_write(primary, "fenced")


def test_daemons_that_have_seen_two_changes_of_the_witnesses_give_no_lease(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        primary, *_ = daemons = start_store(store, RACK_SIZES, ACTING_IDS)
        panel_daemons = [store.daemons[daemon_id] for daemon_id in PANEL_IDS]
        with cut_off_from_map(daemons):
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            for rack_index, daemon_id in ((3, 9), (4, 10)):
                store.apply_command("host.move", host=f"host{daemon_id}", rack=f"rack{rack_index}", force=True)
            wait_for_witnesses(store.cluster.members[0], 5)
            last_epoch = store.get_json("/v1/daemons")["epoch"]
            wait_until(lambda: not request_barrier(store, last_epoch, 500)["pending_daemons"], "the confirmations")
            write_until_acknowledged(primary, "fenced")
            with cut_off_from_map(panel_daemons):
                store.network.isolate_daemons(MINORITY_IDS)
                mark_daemons(store, "daemon.mark_down", panel_daemons)
                mark_daemons(store, "daemon.mark_lost", daemons + panel_daemons)
                assert request_barrier(store, epoch, 50_000)["reached"]
                assert not try_write(primary, "fenced")
