"""Starts and stops all clients, and records the final state of each member."""

import contextlib
import functools
import secrets

from faults.recorder import get_time
from faults.workload.commands import RegisterClients, summarize_register, summarize_result
from faults.workload.context import PRINCIPAL
from faults.workload.daemons import Fleet
from faults.workload.subscribers import EpochLog, FencedSubscribers, RecordingSubscriber, Subscription, grant_client
from faults.workload.threads import ThreadGroup
from harness import wait_until
from harness.tokens import hash_token

WRITERS_PER_MEMBER = 2
RESOLVER_COUNT = 6


class Workload(contextlib.ExitStack):
    """Each member has its own writers, reader and subscriber, so an isolated member stays under observation."""

    def __init__(self, context):
        super().__init__()
        self.context = context
        self._registers = RegisterClients(context)
        self._epoch_log = EpochLog(context)
        self._fleet = Fleet(context)
        self._credentials = None
        self._background_threads = self.enter_context(ThreadGroup())
        self._request_threads = self.enter_context(ThreadGroup())
        self._writer_threads = {}
        self._observer_threads = {}
        self._subscribers = {}

    def start_clients(self):
        token = secrets.token_hex()
        self.context.apply_command(
            {"type": "token.create", "name": PRINCIPAL, "role": "admin", "token_sha256": hash_token(token)}
        )
        self.context.token = token
        self._credentials = grant_client(self.context, "fault-test-subscriber")
        for member_id in self.context.member_ids:
            self._start_member_clients(member_id)
        for _ in range(RESOLVER_COUNT):
            self._background_threads.start_loop(self._registers.resolve_command, 0.05)
        self._background_threads.start_loop(self._create_subscriber(connection_lifetime_s=1).process_event)
        self._fleet.start_reporters(self._background_threads)
        self._fleet.fail_rack()
        self._request_threads.start_loop(self._fleet.request_barrier, 0.3)
        self._request_threads.start_loop(FencedSubscribers(self.context).fence_subscriber, 0.3)

    def add_member(self, member_id, address):
        self.context.addresses[member_id] = address
        self.context.member_ids += (member_id,)
        self._start_member_clients(member_id)

    def remove_member(self, member_id):
        self.context.member_ids = tuple(other_id for other_id in self.context.member_ids if other_id != member_id)
        self._writer_threads.pop(member_id).stop_threads()
        self._observer_threads.pop(member_id).stop_threads()
        self._subscribers.pop(member_id).subscription.close()

    def wait_for_applied_commands(self, command_count):
        expected_count = self._registers.applied_count + command_count
        wait_until(lambda: self._registers.applied_count >= expected_count, f"{command_count} applied commands")

    def wait_for_subscriber(self, member_id):
        subscription, start_time = self._subscribers[member_id].subscription, get_time()
        wait_until(lambda: subscription.event_time > start_time, f"a frame from the relay of member {member_id}")

    def record_final_state(self):
        """Requires that every fault has ended."""
        for threads in (self._request_threads, *self._writer_threads.values()):
            threads.stop_threads()
        # The checker reports a command that stays unresolved, and a subscriber that stays behind.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not self._registers.unresolved_commands.unfinished_tasks, "every outcome")
        epoch = self.context.read_current("/v1/status")["epoch"]
        subscriptions = [subscriber.subscription for subscriber in self._subscribers.values()]
        with contextlib.suppress(AssertionError):
            wait_until(lambda: all(subscription.epoch >= epoch for subscription in subscriptions), "the last epoch")
        self.context.record_event("end", epoch=epoch, held_epochs=[item.epoch for item in subscriptions])
        for threads in (self._background_threads, *self._observer_threads.values()):
            threads.stop_threads()
        for member_id in self.context.member_ids:
            self._record_member_state(member_id)

    def _create_subscriber(self, member_id=None, **options):
        subscription = Subscription(self.context, self._credentials, member_id)
        self.callback(subscription.close)
        return RecordingSubscriber(self.context, self._epoch_log, subscription, **options)

    def _start_member_clients(self, member_id):
        self._subscribers[member_id] = self._create_subscriber(member_id)
        writers = self._writer_threads[member_id] = self.enter_context(ThreadGroup())
        for _ in range(WRITERS_PER_MEMBER):
            writers.start_loop(functools.partial(self._registers.write_register, member_id), 0.08)
        observers = self._observer_threads[member_id] = self.enter_context(ThreadGroup())
        observers.start_loop(functools.partial(self._registers.read_register, member_id), 0.04)
        observers.start_loop(self._subscribers[member_id].process_event)

    def _list_items(self, member_id, target):
        page = self.context.read_current(target, member_id)
        yield from page["items"]
        while page["next_cursor"]:
            page = self.context.read_current(f"{target}&cursor={page['next_cursor']}", member_id)
            yield from page["items"]

    def _record_member_state(self, member_id):
        results = self._list_items(member_id, f"/v1/commands?principal={PRINCIPAL}&limit=1000")
        registers = self._list_items(member_id, "/v1/clients?prefix=register-")
        self.context.record_event(
            "member_state",
            member_id=member_id,
            results=[[item["request_id"], *summarize_result(item).values()] for item in results],
            registers={item["name"]: summarize_register(item) for item in registers},
        )
        # A new subscriber gets a snapshot of the member's records, and then the deltas that the others skipped.
        subscriber = self._create_subscriber(member_id)
        self._process_events_until(subscriber, lambda: subscriber.subscription.epoch, "a snapshot")
        for epoch in set(range(1, subscriber.subscription.epoch + 1)) - self._epoch_log.delta_epochs:
            subscriber.subscription.send_request(get_past_epoch=epoch)
            self._process_events_until(subscriber, lambda: epoch in self._epoch_log.delta_epochs, f"epoch {epoch}")

    @staticmethod
    def _process_events_until(subscriber, is_complete, description):
        deadline = get_time() + 60
        while not is_complete():
            assert get_time() < deadline, f"member {subscriber.subscription.member_id} did not send {description}"
            subscriber.process_event()
