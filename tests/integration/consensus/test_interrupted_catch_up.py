"""A download of the log over links on which no connection lasts for a whole entry."""

import contextlib
import os
import signal
import time

import pytest

from harness import wait_until
from harness.freshness import move_behind_link, move_listeners
from harness.known_issues import is_reached_within
from integration.consensus.support import make_attribute_command, send_batch, start_behind_links

MAX_CONNECTION_BYTES = 60_000
BATCH_COUNT = 6
VALUE_COUNT = 25
VALUE_BYTES = 4000
RESET_INTERVAL_S = 3


def apply_large_batch(member, request_id):
    values = [os.urandom(VALUE_BYTES // 2).hex() for _ in range(VALUE_COUNT)]
    commands = [make_attribute_command(f"key-{index}", value) for index, value in enumerate(values)]

    def try_batch():
        return member.send_command({"type": "batch", "commands": commands}, request_id=request_id).json.get("epoch")

    return wait_until(try_batch, f"the epoch of {request_id}")


# A restarted member fetches the log, and a paused follower also receives it in the leader's Accepts.
@pytest.mark.parametrize("is_restarted", [True, False])
def test_member_catches_up_although_its_connections_close(create_cluster, is_restarted):
    cluster = create_cluster(member_count=3, start=False)
    lagging, *peers = cluster.members
    with contextlib.ExitStack() as stack:
        # No member listens at an address that another one knows, so every connection crosses a link.
        move_listeners(cluster, lagging)
        links = [move_behind_link(cluster, peer, stack) for peer in peers]
        cluster.start()
        lagging.send_signal(signal.SIGSTOP)
        for link in links:
            link.reset_connections()
        cluster.wait_for_leader(peers)
        epoch = max(apply_large_batch(peers[0], f"batch-{number}") for number in range(BATCH_COUNT))
        cluster.wait_for_convergence(peers)

        for link in links:
            link.max_connection_bytes = MAX_CONNECTION_BYTES
        if is_restarted:
            lagging.kill()
            lagging.start()
        else:
            lagging.send_signal(signal.SIGCONT)
        wait_until(lambda: lagging.get_status().get("epoch", 0) >= epoch, "the catch-up of member 1", 40)
        cluster.wait_for_convergence()
        # The last connection to each peer need not be exhausted.
        min_connection_count = BATCH_COUNT * VALUE_COUNT * VALUE_BYTES // MAX_CONNECTION_BYTES - len(peers)
        assert sum(link.exhausted_connection_count for link in links) >= min_connection_count


def test_member_catches_up_over_a_slow_link_that_is_reset(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    cluster.wait_for_convergence()
    member.terminate()
    # The link needs about three reset intervals for this log.
    epoch = [send_batch(cluster, number) for number in range(8)][-1]["epoch"]
    with contextlib.ExitStack() as stack:
        links = start_behind_links(cluster, stack, 160_000)
        deadline = time.monotonic() + 40
        while not is_reached_within(lambda: member.get_status()["epoch"] >= epoch, RESET_INTERVAL_S):
            assert time.monotonic() < deadline, "member 1 has not caught up after 40 s"
            for link in links:
                link.reset_connections()
