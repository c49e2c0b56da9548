"""An exception from a signal handler reaches the caller, and leaves the Python subscriber's state complete."""

import itertools
import sys

import pytest

from clustermap import records
from clustermap.pg_history import DaemonPgs
from clustermap.subscriber import Subscriber
from harness.subscribers import create_daemon


@pytest.fixture(scope="module")
def shared_cluster(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def subscriber(shared_cluster):
    with Subscriber(shared_cluster.client_config_file, create_daemon(shared_cluster, 0)) as subscriber:
        yield subscriber


def call_with_interrupt(function, event_index):
    """Raises KeyboardInterrupt at one of the points where the interpreter runs signal handlers, and expects it.

    Returns false if `function` has fewer of those points.
    """
    remaining_count = event_index

    def handle_event(frame, event, argument):
        nonlocal remaining_count
        if event in ("call", "c_return") and "/clustermap/" in frame.f_code.co_filename:
            # The interpreter also calls a generator to close it, which is no such point.
            if frame.f_code.co_name not in ("<genexpr>", "__del__") and (remaining_count := remaining_count - 1) == -1:
                raise KeyboardInterrupt

    try:
        sys.setprofile(handle_event)
        function()
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
    assert remaining_count >= 0, f"the exception at event {event_index} was discarded"
    return False


def replace_attributes(cluster, generation):
    commands = [{"type": "attribute.set", "scope": "cluster", "key": f"{generation}{x}", "value": "1"} for x in "ab"]
    if generation:
        commands += [{"type": "attribute.remove", "scope": "cluster", "key": f"{generation - 1}{x}"} for x in "ab"]
    return cluster.apply_command({"type": "batch", "commands": commands})["epoch"]


def list_attribute_keys(state):
    return sorted(attribute.key for attribute in records.select_records(state.records, records.Attribute))


def test_interrupted_update_is_applied_completely_or_later(shared_cluster, subscriber):
    epoch = replace_attributes(shared_cluster, 0)
    subscriber.wait_for_epoch(epoch)
    for generation in itertools.count(1):
        epoch = replace_attributes(shared_cluster, generation)
        was_interrupted = call_with_interrupt(lambda: subscriber.wait_for_epoch(epoch), generation - 1)
        held_generation = generation - (subscriber.state.epoch < epoch)
        assert list_attribute_keys(subscriber.state) == [f"{held_generation}a", f"{held_generation}b"]
        subscriber.wait_for_epoch(epoch)
        assert list_attribute_keys(subscriber.state) == [f"{generation}a", f"{generation}b"]
        if not was_interrupted:
            break
    assert generation > 20


def test_timeout_keeps_the_updates_that_have_arrived(shared_cluster, subscriber):
    epoch = shared_cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})["epoch"]
    while subscriber.state.epoch < epoch:
        with pytest.raises(TimeoutError):
            subscriber.wait_for_epoch(epoch + 1000, 0.05)
    assert [update.epoch for update in subscriber.wait_for_epoch(epoch)][-1:] == [epoch]


def test_interrupted_pg_update_loses_no_change(shared_cluster, subscriber):
    def create_pool(name):
        command = {"type": "pool.create", "name": name, "pg_count": 4, "size": 1, "force": True}
        subscriber.wait_for_epoch(shared_cluster.apply_command(command)["epoch"])

    shared_cluster.apply_command({"type": "daemon.mark_in", "id": 0})
    create_pool("first")
    trackers = [DaemonPgs(0) for _ in range(100)]
    for tracker in trackers:
        assert len(tracker.update_map(subscriber).added) == 4
    create_pool("second")
    for event_index, tracker in enumerate(trackers):
        call_with_interrupt(lambda: tracker.update_map(subscriber), event_index)
        previous_count = len(tracker.pgs)
        assert previous_count in (4, 8)
        assert len(tracker.update_map(subscriber).added) == 8 - previous_count
        assert len(tracker.pgs) == 8
