"""Starts and stops all clients, and records the final state of each member."""

import contextlib
import functools
import heapq
import itertools
import multiprocessing.managers
import time

from faults.workload.barriers import request_barrier
from faults.workload.client_groups import ClientGroup, DaemonGroup, ProbeGroup, RateLimitedDaemonGroup, SubscriberGroup
from faults.workload.commands import RegisterClients, make_grant, summarize_register, summarize_result
from faults.workload.context import PRINCIPAL
from faults.workload.pacing import BULK_PRINCIPAL, DAEMONS_PER_RACK, PacingClients
from faults.workload.subscribers import FencedSubscribers
from faults.workload.threads import ThreadGroup
from harness import wait_until

WRITERS_PER_MEMBER = 2
RESOLVER_COUNT = 6
SLOW_PERIOD_DURATION_S = 30


class GroupProcess(multiprocessing.managers.BaseManager):
    """A child process that holds one ClientGroup."""


GroupProcess.register("create_daemons", DaemonGroup)
GroupProcess.register("create_probes", ProbeGroup)
GroupProcess.register("create_rate_limited_daemons", RateLimitedDaemonGroup)
GroupProcess.register("create_subscribers", SubscriberGroup)


class Workload(ClientGroup):
    """Each member has its own writers, reader and subscriber, so an isolated member stays under observation."""

    def __init__(self, config_file, directory):
        super().__init__(config_file, directory / "requests.jsonl")
        self.subscribers = self._start_process().create_subscribers(config_file, directory / "subscribers.jsonl")
        self._daemons = self._start_process().create_daemons(config_file, directory / "daemons.jsonl")
        self._probes = self._start_process().create_probes(config_file, directory / "probes.jsonl")
        self.callback(self._probes.close)
        self.callback(self.subscribers.close)
        self.callback(self._daemons.close)
        self._registers = RegisterClients(self.context)
        self._registers_by_principal = {PRINCIPAL: self._registers}
        self._scenario_threads = self.enter_context(ThreadGroup())
        self._member_threads = {}

    def start_clients(self):
        self.context.token = self.context.create_principal(PRINCIPAL).token
        self.subscribers.start_clients()
        for member_id in self.context.member_ids:
            self._start_member_clients(member_id)
        for _ in range(RESOLVER_COUNT):
            self._background_threads.start_loop(self._registers.resolve_command, 0.05)
        self._start_scenario_clients()
        self._probes.start_clients()

    def add_relay(self, name, address):
        self.context.apply_command({"type": "relay.add", "name": name, "address": address})
        self._probes.start_relay_probes(address)

    def add_member(self, member_id, address):
        for group in (super(), self.subscribers, self._daemons, self._probes):
            group.add_member(member_id, address)
        self._start_member_clients(member_id)

    def remove_member(self, member_id):
        for group in (super(), self.subscribers, self._daemons, self._probes):
            group.remove_member(member_id)
        self._member_threads.pop(member_id).stop_threads()

    def wait_for_applied_commands(self, command_count):
        expected_count = self._registers.applied_count + command_count
        wait_until(lambda: self._registers.applied_count >= expected_count, f"{command_count} applied commands")

    def start_unattended_clients(self):
        """Starts the clients that the faults of a local run would control."""

    def record_final_state(self):
        """Requires that every fault has ended."""
        self._daemons.record_final_state()
        self._stop_writers()
        queues = [registers.unresolved_commands for registers in self._registers_by_principal.values()]
        # The checker reports a command that stays unresolved.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not any(queue.unfinished_tasks for queue in queues), "every outcome")
        self._background_threads.stop_threads()
        self.subscribers.record_final_state()
        for member_id in self.context.member_ids:
            self._record_member_state(member_id)

    def _start_scenario_clients(self):
        self._daemons.start_clients()
        self._scenario_threads.start_loop(FencedSubscribers(self.context).fence_subscriber, 0.3)

    def _stop_writers(self):
        self._probes.stop_clients()
        for threads in (self._scenario_threads, *self._member_threads.values()):
            threads.stop_threads()

    def _start_process(self):
        # With fork, the child inherits the offset of get_time().
        return self.enter_context(GroupProcess(ctx=multiprocessing.get_context("fork")))

    def _start_member_clients(self, member_id):
        threads = self._member_threads[member_id] = self.enter_context(ThreadGroup())
        for _ in range(WRITERS_PER_MEMBER):
            threads.start_loop(functools.partial(self._registers.write_register, member_id), 0.08)
        threads.start_loop(functools.partial(self._registers.read_register, member_id), 0.04)

    def _list_items(self, member_id, target):
        page = self.context.read_current(target, member_id)
        yield from page["items"]
        while page["next_cursor"]:
            page = self.context.read_current(f"{target}&cursor={page['next_cursor']}", member_id)
            yield from page["items"]

    def _record_member_state(self, member_id):
        targets = [f"/v1/commands?principal={principal}&limit=1000" for principal in self._registers_by_principal]
        lists = [self._list_items(member_id, target) for target in targets]
        results = heapq.merge(*lists, key=lambda item: item["log_index"])
        registers = self._list_items(member_id, "/v1/clients?prefix=register-")
        self.context.record_event(
            "member_state",
            member_id=member_id,
            results=[[item["request_id"], *summarize_result(item).values()] for item in results],
            registers={item["name"]: summarize_register(item) for item in registers},
        )


class PacingWorkload(Workload):
    """Has bulk writers and rate-limited daemons in place of the other daemons. It needs one standalone relay."""

    def __init__(self, config_file, directory):
        super().__init__(config_file, directory)
        history_file = directory / "rate-limited-daemons.jsonl"
        self._rate_limited_daemons = self._start_process().create_rate_limited_daemons(config_file, history_file)
        self.callback(self._rate_limited_daemons.close)
        self.pacing = None

    def add_relay(self, name, address):
        super().add_relay(name, address)
        self._rate_limited_daemons.start_clients(address)

    def start_unattended_clients(self):
        def run_periods():
            self.pacing.stall_daemons(DAEMONS_PER_RACK + 1)
            with self.pacing.slow_all_daemons():
                time.sleep(SLOW_PERIOD_DURATION_S)

        self._scenario_threads.start_loop(run_periods)

    def _start_scenario_clients(self):
        self.pacing = PacingClients(self.context, self._rate_limited_daemons, self._background_threads)
        self._registers_by_principal[BULK_PRINCIPAL] = self.pacing.bulk_clients


class RestoreWorkload(Workload):
    """Omits the clients that depend on their earlier commands, and adds records that no command overwrites."""

    def start_clients(self):
        for group in (self, self._probes):
            group.retry_unauthenticated_writes()
        super().start_clients()

    def record_final_state(self):
        self._stop_writers()
        self._background_threads.stop_threads()
        self.subscribers.record_final_state(fetches_past_epochs=False)

    def _start_scenario_clients(self):
        names = (f"permanent-{index}" for index in itertools.count())

        def add_permanent_record():
            name = next(names)
            epoch = self.context.apply_command(make_grant(name, name))["epoch"]
            self.context.record_event("permanent_record", name=name, epoch=epoch)

        add_permanent_record()
        self._scenario_threads.start_loop(add_permanent_record, 0.02)
        self._scenario_threads.start_loop(functools.partial(request_barrier, self.context), 0.1)
