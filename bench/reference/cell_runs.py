"""The cell and the region: their map and load, and their runs on one machine with a sample of the VMs."""

import dataclasses
import re
import signal
import subprocess
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from harness import Cluster, wait_until
from reference.clustermap_runs import expect_availability, run_simulator, start_cluster
from reference.measurement import USAGE_MARGIN_S, Result, Run

# By member id. The simulator fails the first site, so member 1 must lead.
MEMBER_SITES = {1: "sim-s0", 2: "sim-s0", 3: "sim-s1", 4: "sim-s1", 5: "sim-s2"}
FAILING_MEMBER_IDS = [member_id for member_id, site in MEMBER_SITES.items() if site == MEMBER_SITES[1]]
SAMPLE_CLIENT_COUNT = 3000
EVENT_START_S = 5
VARIANT_ARGUMENTS: dict[str, list[object]] = {
    "steady": ["--placement-clients"],
    "whole-map": [],
    "burst": ["--placement-clients", "--burst-rate", 5000, "--burst-at", EVENT_START_S, "--burst-duration", 10],
    "site": ["--placement-clients", "--fail-site-at", EVENT_START_S],
    "racks": ["--placement-clients", "--fail-rack-at", EVENT_START_S, "--failed-racks", 2],
}


@dataclass(frozen=True)
class Target:
    daemon_count: int
    client_count: int
    command_rate: int
    # With an assignment for each VM, the region exceeds the default budget.
    assignment_budget: dict[str, int] | None = None

    def list_arguments(self, variant: str, running_client_count: int) -> list[object]:
        """Returns the options of clustermap-sim."""
        return [
            *("--agents", "--rack-relays", "--status-reports", "--sites", len(set(MEMBER_SITES.values()))),
            *("--map-daemons", self.daemon_count, "--map-clients", self.client_count, "--rate", self.command_rate),
            *("--daemons", self.daemon_count, "--clients", running_client_count, *VARIANT_ARGUMENTS[variant]),
        ]

    def list_setup_requests(self, variant: str) -> list[tuple[str, dict[str, object]]]:
        """Returns the paths and bodies of the POST requests that prepare the members."""
        requests: list[tuple[str, dict[str, object]]] = [
            (f"/v1/members/{member_id}", {"site": site, "leader_priority": 2 if member_id == 1 else 1})
            for member_id, site in MEMBER_SITES.items()
        ]
        if variant == "site" and self.assignment_budget:
            requests.append(("/v1/budget", dict(self.assignment_budget)))
        return requests


TARGETS = {
    "cell": Target(10_000, 250_000, 1000),
    "region": Target(40_000, 1_000_000, 3000, {"max_records": 5_000_000, "max_bytes": 512 << 20}),
}


def iterate_site_signals(lines: Iterable[str]) -> Iterator[int]:
    """Yields the signal for the failing site's members at each event of the simulator's output, until it returns."""
    for line in lines:
        if re.match(r"Site \S+ falls silent", line):
            yield signal.SIGSTOP
        elif re.match(r"Site \S+ returns", line):
            yield signal.SIGCONT
            return


def request_leadership(cluster: Cluster) -> bool:
    if (leader := cluster.wait_for_leader()).id != 1:
        leader.send_request("POST", "/v1/leader/transfer", {"member_id": 1})
    return leader.id == 1


def measure_target(run: Run, target: Target, variant: str, further_arguments: list[str]) -> Result:
    run = dataclasses.replace(run, uses_agents=True, subscriber_count=target.daemon_count + SAMPLE_CLIENT_COUNT)
    with start_cluster(run) as cluster:
        for path, body in target.list_setup_requests(variant):
            wait_until(lambda: cluster.wait_for_leader().send_request("POST", path, body).status == 200, path)
        wait_until(lambda: request_leadership(cluster), "the leadership of member 1")

        def fail_site_members(simulator: "subprocess.Popen[str]") -> None:
            assert simulator.stdout is not None
            end_time = time.monotonic() + run.duration_s - USAGE_MARGIN_S
            for signal_number in iterate_site_signals(simulator.stdout):
                for member_id in FAILING_MEMBER_IDS:
                    cluster.members[member_id - 1].send_signal(signal_number)
            time.sleep(max(0, end_time - time.monotonic()))

        arguments = ["--timeout", 180, *target.list_arguments(variant, SAMPLE_CLIENT_COUNT), *further_arguments]
        result, _ = run_simulator(run, cluster, arguments, fail_site_members if variant == "site" else None)
    return result if variant == "site" else expect_availability(result)
