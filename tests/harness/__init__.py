"""Runs clusters of real clustermapd processes for tests and benchmarks."""

from harness.cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, Cluster, Member, Node
from harness.rest import Response
from harness.waiting import wait_until

__all__ = ["BINARY_DIRECTORY", "REPOSITORY_DIRECTORY", "Cluster", "Member", "Node", "Response", "wait_until"]
