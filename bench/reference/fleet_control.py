"""Drives a running `clustermap-sim --interactive`."""

import json
import subprocess
import time
from dataclasses import dataclass

from harness import Cluster
from harness.cluster import Member

STATUS_PREFIX = "STATUS "
POLL_INTERVAL_S = 0.25
RECOVERY_TIMEOUT_S = 120
# A fleet that needs longer for the newest epoch is still working off a backlog.
MAX_SETTLED_LAG_S = 1
# An epoch that follows a fault by this many cannot have been in transit before it.
LATER_EPOCH_COUNT = 5


@dataclass(frozen=True)
class FleetStatus:
    subscriber_count: int
    current_count: int
    min_epoch: int
    failover_count: int


class FleetControl:
    def __init__(self, simulator: "subprocess.Popen[str]", cluster: Cluster) -> None:
        self.cluster = cluster
        self._simulator = simulator

    def send_command(self, command: str) -> FleetStatus:
        """The commands are in apps/clustermap-sim/README.md."""
        assert self._simulator.stdin is not None and self._simulator.stdout is not None
        print(command, file=self._simulator.stdin, flush=True)
        for line in self._simulator.stdout:
            if line.startswith(STATUS_PREFIX):
                return FleetStatus(**json.loads(line.removeprefix(STATUS_PREFIX)))
        raise RuntimeError(f"clustermap-sim exited before it answered {command!r}")

    def wait_for_recovery(self, failed_members: list[Member]) -> None:
        """Waits until the other members have a leader, and every subscriber is current and keeps up with it."""
        members = [member for member in self.cluster.members if member not in failed_members]
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            epoch = self.cluster.wait_for_leader(members).get_status()["epoch"] + LATER_EPOCH_COUNT
            start_time = time.monotonic()
            while True:
                time.sleep(POLL_INTERVAL_S)
                status = self.send_command("status")
                if status.current_count == status.subscriber_count and status.min_epoch >= epoch:
                    break
                if time.monotonic() > deadline:
                    raise TimeoutError(f"after {RECOVERY_TIMEOUT_S} s, expected epoch {epoch}, but {status}")
            if time.monotonic() - start_time <= MAX_SETTLED_LAG_S or time.monotonic() > deadline:
                return

    def wait_for_standbys(self) -> None:
        """Waits until every agent has its standby connection again."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while self.cluster.sum_metric("relay_standby_connections") < self.cluster.sum_metric("relay_agents"):
            if time.monotonic() > deadline:
                raise TimeoutError(f"after {RECOVERY_TIMEOUT_S} s, an agent has no standby connection")
            time.sleep(POLL_INTERVAL_S)
