"""A Python subscriber whose program reads only is_stale() and `state`."""

from clustermap.subscriber import MapState, Sections, Subscriber
from harness import wait_until
from harness.epochs import advance_epoch
from harness.subscribers import grant_client


def test_polled_subscriber_turns_fresh_and_bounds_its_queue(create_cluster):
    cluster = create_cluster(member_count=1)
    with Subscriber(cluster.client_config_file, grant_client(cluster, "vm")) as subscriber:
        wait_until(lambda: not subscriber.is_stale(), "a fresh map")
        for _ in range(1100):
            epoch = advance_epoch(cluster)
            subscriber.is_stale()
        wait_until(lambda: not subscriber.is_stale() and subscriber.state.epoch == epoch, "the last epoch")
        updates = subscriber.wait_for_epoch(epoch)
        assert len(updates) <= 1024
        rebuilt_state = MapState(Sections.ALL)
        for update in updates:
            rebuilt_state.apply_update(update)
        assert rebuilt_state == subscriber.state
