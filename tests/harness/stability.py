"""Checks that a workload disturbs no consensus."""

import contextlib
from collections.abc import Iterator
from typing import Any

from harness.cluster import Cluster


@contextlib.contextmanager
def expect_stable_cluster(cluster: Cluster) -> Iterator[None]:
    """Asserts that no election occurs within the `with` block, and that no process but a worker exits."""

    def get_identities() -> list[Any]:
        cluster.wait_for_leader()
        return [
            (member.get_status()["ballot"], [member.find_process_ids(role) for role in ("replica", "gateway", "relay")])
            for member in cluster.get_running_members()
        ]

    expected = get_identities()
    yield
    assert get_identities() == expected


def restart_cluster(cluster: Cluster) -> None:
    """Kills and starts all members, and asserts that they form quorum within 30 s on an unchanged map."""
    expected = cluster.wait_for_convergence()
    cluster.kill_nodes()
    for member in cluster.members:
        member.start()
    cluster.wait_for_leader(timeout_s=30)
    assert cluster.wait_for_convergence() == expected
