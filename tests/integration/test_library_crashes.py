"""A record on which the library's own code crashes, in an application without an agent."""

import contextlib
import signal

from harness import wait_until
from harness.agents import Host
from harness.known_issues import check_promise, mark_known_issue
from harness.pools import create_pool
from test_subscriber_poison import start_direct_reader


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
