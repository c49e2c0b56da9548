"""The store on a cluster that retains few epochs."""

import itertools
import time

import pytest

from harness import wait_until
from object_store.store import Store

RETAINED_EPOCH_COUNT = 40
INSTANCE_IDS = map(str, itertools.count())


@pytest.fixture
def store(create_cluster):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_epochs": RETAINED_EPOCH_COUNT}})
    with Store(cluster) as store:
        yield store.start(pg_count=1, flags=["nodown"])


def create_epoch(store):
    return store.apply_command("blocklist.add", client="vm", instance_id=next(INSTANCE_IDS))


def wait_for_retained_count(store, expected_count):
    def has_expected_count():
        for _ in range(15):
            create_epoch(store)
        # The first change after a second's pause trims.
        time.sleep(1.1)
        epoch = create_epoch(store)
        statuses = [store.cluster.members[0].get(f"/v1/epochs/{epoch - expected_count + n}").status for n in (-2, 2)]
        return statuses == [410, 200]

    wait_until(has_expected_count, f"{expected_count} retained epochs", timeout_s=120)


def test_pg_peers_after_its_activation_is_trimmed_and_an_inactive_pg_doubles_the_retention(store):
    value = store.client.write_object("object0")
    daemons = [store.daemons[daemon_id] for daemon_id in store.get_placement("object0")["acting"]]
    activation_epoch = create_epoch(store)
    wait_for_retained_count(store, RETAINED_EPOCH_COUNT)
    while store.cluster.members[0].get(f"/v1/epochs/{activation_epoch}").status == 200:
        wait_for_retained_count(store, RETAINED_EPOCH_COUNT)

    started_epochs = []
    store.network.alter_response = lambda request, response: started_epochs.append(
        request.get("started_epoch", 0) if "result" in response else 0
    )
    last_epoch = create_epoch(store)
    wait_until(lambda: max(started_epochs, default=0) >= last_epoch, "a recent started_epoch")
    daemons[0].kill()
    store.apply_command("daemon.mark_down", id=daemons[0].id, force=True)
    assert store.client.read_object("object0") == value

    daemons[1].kill()
    store.apply_command("daemon.mark_down", id=daemons[1].id, force=True)
    wait_for_retained_count(store, 2 * RETAINED_EPOCH_COUNT)
