"""A record on which the library's own code crashes, in an application without an agent."""

import contextlib
import signal

from harness import wait_until
from harness.agents import Host
from harness.known_issues import check_promise, mark_known_issue
from harness.pools import create_pool, delete_pool
from integration.poison.test_subscriber_poison import expect_crash, start_direct_reader


@mark_known_issue("a library with a direct connection indexes the newest map in the application's process")
def test_crash_in_indexing_the_newest_map_does_not_end_the_application(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host") as host:
        host.agent.stop()
        host.grant_client("vm")
        reader = start_direct_reader(host, client_name="vm")
        reader.wait_for_status(is_stale=False)
        epoch = create_pool(cluster, "inject.index.abort")

        def has_processed_epoch():
            with contextlib.suppress(AssertionError, BrokenPipeError):  # The reader exits during a call.
                if reader.get_epoch() >= epoch or reader.call_method("get_status")["error"] == "index_failed":
                    return True
            return reader.process.poll() is not None

        wait_until(has_processed_epoch, f"the reader to index epoch {epoch}")
        exit_status = reader.process.poll()
    assert exit_status in (None, -signal.SIGABRT)
    check_promise(exit_status is None, "the application ended with SIGABRT")


def test_newest_map_does_not_end_a_restarted_application_again(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host") as host:
        host.agent.stop()
        good_epoch = host.grant_client("vm")
        options = {"client_name": "vm", "cache_directory": tmp_path}
        with start_direct_reader(host, **options) as reader:
            reader.wait_for_epoch(good_epoch)
            wait_until((tmp_path / cluster.cluster_id / "snapshot").exists, "the cache's snapshot")
        create_pool(cluster, "inject.index.abort")
        expect_crash(lambda: start_direct_reader(host, **options))
        with start_direct_reader(host, **options) as reader:
            reader.wait_for_status(error="index_failed", is_stale=True)
        reader = start_direct_reader(host, **options)
        reader.wait_for_status(error="index_failed", is_stale=True)
        assert reader.get_epoch() == good_epoch
        reader.wait_for_epoch(delete_pool(cluster, "inject.index.abort"))
        reader.wait_for_status(error="ok", is_stale=False)
