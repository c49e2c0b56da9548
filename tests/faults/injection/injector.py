"""Runs faults one after the other and records their timeline."""

import contextlib
import random
import signal
import time

from faults.recorder import get_time
from harness import wait_until

# Longer than the checker's detection timeout plus its answer timeout.
OUTAGE_DURATION_S = 6


class Injector:
    def __init__(self, cluster, workload, hosts, seed):
        self.cluster = cluster
        self.workload = workload
        self.hosts = hosts
        self.context = workload.context
        self.random = random.Random(seed)
        self._fault_name = None

    def run_fault(self, inject_fault):
        """Calls `inject_fault`, then ends all process and network faults and waits until every member is current."""
        self._fault_name = inject_fault.__name__
        print(time.strftime("%T"), self._fault_name, flush=True)
        start_time = get_time()
        inject_fault(self)
        self.cluster.drop_packets([])
        self.start_processes()
        self.wait_for_members(self.cluster.members)
        self.sleep_between(0.3, 1)
        self.context.record_event("fault", name=self._fault_name, start_time=start_time)

    def start_processes(self):
        """Starts every stopped process and resumes every paused one."""
        nodes = [*self.cluster.members, self.cluster.relay, *self.cluster.rack_relays]
        for node in nodes:
            node.send_signal(signal.SIGCONT)
        self.cluster.start_members(nodes)
        for host in self.hosts:
            host.start_processes()

    def wait_for_hosts(self):
        """Returns the subscribers' hosts once their readers are fresh and attached."""
        for host in self.hosts:
            host.wait_until_fresh()
        return self.hosts

    def wait_for_agents(self):
        """As wait_for_hosts, but returns the agents in random order."""
        agents = [host.agent for host in self.wait_for_hosts() if host.agent]
        return self.random.sample(agents, len(agents))

    def wait_for_members(self, members):
        for member in members:
            self.context.read_current("/v1/flags", member.id)

    def wait_for_subscribers(self, members):
        """Only a connected subscriber can observe the heartbeats of an outage."""
        self.workload.subscribers.wait_for_frames([member.id for member in members])

    def wait_for_gateways(self, members):
        for member in members:
            wait_until(lambda: self.context.send_request(member.id, "GET", "/livez")[0], f"gateway {member.id}")

    def list_members(self):
        """Returns the leader, followed by the other members in random order."""
        leader_id = self.context.read_current("/v1/status")["leader_id"]
        return sorted(self.shuffle_members(), key=lambda member: member.id != leader_id)

    def shuffle_members(self):
        return self.random.sample(self.cluster.members, len(self.cluster.members))

    def choose_member(self):
        """Returns the leader with probability 0.5."""
        return self.random.choice(self.list_members()[:2])

    def sleep_between(self, minimum_s, maximum_s):
        time.sleep(self.random.uniform(minimum_s, maximum_s))

    def hold_outage(self, isolated_members, suspect_members=(), is_total=False):
        """Records a period in which `isolated_members` run without quorum. With `is_total`, no member has quorum."""
        start_time = get_time()
        time.sleep(OUTAGE_DURATION_S)
        self.context.record_event(
            "outage",
            name=self._fault_name,
            start_time=start_time,
            isolated_ids=[member.id for member in isolated_members],
            suspect_ids=[member.id for member in suspect_members],
            is_total=is_total,
        )

    def restore_majority(self, members):
        """Starts `members`, which completes a majority, and waits for their quorum."""
        self.context.record_event("restart")
        self.cluster.start_members(members)
        # The checker reports a late quorum.
        with contextlib.suppress(AssertionError):
            self.wait_for_members(members)
        self.sleep_between(0.5, 1)
