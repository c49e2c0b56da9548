"""A download of the log over a link whose connections close before it ends."""

import contextlib
import time

import pytest

from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from test_snapshot_transfer import send_batch, start_behind_links

RESET_INTERVAL_S = 3


@pytest.mark.parametrize(
    "has_resets", [False, pytest.param(True, marks=mark_known_issue("a new connection repeats the whole Fetch reply"))]
)
def test_member_catches_up_although_its_connections_close(create_cluster, has_resets):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    cluster.wait_for_convergence()
    member.terminate()
    # The link needs about three reset intervals for this log.
    epoch = [send_batch(cluster, number) for number in range(8)][-1]["epoch"]
    with contextlib.ExitStack() as stack:
        links = start_behind_links(cluster, stack, 160_000)
        deadline = time.monotonic() + 40
        is_current = False
        while not is_current and time.monotonic() < deadline:
            is_current = is_reached_within(lambda: member.get_status()["epoch"] >= epoch, RESET_INTERVAL_S)
            for link in links if has_resets else ():
                link.reset_connections()
        check_promise(is_current, "the member has not caught up after 40 s")
