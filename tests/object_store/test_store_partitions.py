"""Partitions of the data network that change while most daemons are down."""

from harness import wait_until
from harness.witnesses import wait_for_witnesses
from object_store.store import DAEMONS_PER_RACK, SETTINGS, Store


def test_majority_that_is_down_returns_and_replaces_the_isolated_rack(create_cluster):
    """The majority must probe its witnesses although they are down, or else it never learns that it is one."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1)
        wait_for_witnesses(store.cluster.members[0], 4)
        store.network.is_held = lambda request: (
            "sender_id" in request
            and request["sender_id"] // DAEMONS_PER_RACK != request["receiver_id"] // DAEMONS_PER_RACK
        )
        # The guard keeps three of the eight daemons up, and the fixed rule one whole rack.
        wait_until(lambda: len(store.list_down_ids()) == 5, "the mark-down of five daemons")
        down_racks = {daemon_id // DAEMONS_PER_RACK for daemon_id in store.list_down_ids()}
        rack_ids = {daemon.id for daemon in store.daemons if daemon.id // DAEMONS_PER_RACK not in down_racks}
        assert len(rack_ids) == DAEMONS_PER_RACK
        store.network.isolate_daemons(rack_ids)
        wait_until(lambda: store.list_down_ids() == rack_ids, f"only daemons {rack_ids} down")
        store.client.write_object(store.names[0])
