"""Groups of clients that each need a process: one Python interpreter cannot keep up with all their frames."""

import contextlib
import functools
import itertools
import math

from faults.recorder import Recorder, get_time
from faults.workload import markers, probes
from faults.workload.context import Context
from faults.workload.daemons import Fleet
from faults.workload.features import FEATURE_BITS, OutdatedSubscriber
from faults.workload.pacing import DAEMON_IDS, RateLimitedDaemon
from faults.workload.subscribers import EpochLog, RecordingSubscriber, Subscription, grant_client
from faults.workload.threads import ThreadGroup
from harness import wait_until

# The other features are required at the start, and this one during the faults.
LATE_FEATURE = "gradual_splits"
LATE_FEATURE_DELAY_S = 40


class ClientGroup(contextlib.ExitStack):
    def __init__(self, config_file, history_file):
        super().__init__()
        self.context = Context(config_file, Recorder(self.enter_context(history_file.open("x"))))
        self._background_threads = self.enter_context(ThreadGroup())

    def retry_unauthenticated_writes(self):
        """A token is invalid from a restore until it gets its secret again."""
        self.context.retried_statuses += (401,)

    def add_member(self, member_id, address):
        self.context.addresses[member_id] = address
        self.context.member_ids += (member_id,)

    def remove_member(self, member_id):
        self.context.member_ids = tuple(other_id for other_id in self.context.member_ids if other_id != member_id)


class DaemonGroup(ClientGroup):
    """The daemons, and the subscribers that lack a feature."""

    def __init__(self, config_file, history_file):
        super().__init__(config_file, history_file)
        self._outdated_subscribers = {}
        self._operator_threads = self.enter_context(ThreadGroup())

    def start_clients(self):
        self._start_outdated_subscribers()
        fleet = Fleet(self.context)
        fleet.start_reporters(self._background_threads)
        fleet.fail_rack()
        fleet.start_peering(self._operator_threads)
        fleet.start_maintenances(self._operator_threads)
        self._background_threads.start_loop(fleet.request_barrier, 0.3)

    def record_final_state(self):
        self._operator_threads.stop_threads()
        for subscriber in self._outdated_subscribers.values():
            subscriber.record_final_state()

    def _start_outdated_subscribers(self):
        for feature in FEATURE_BITS:
            subscriber = self._outdated_subscribers[feature] = OutdatedSubscriber(self.context, feature)
            self._background_threads.start_loop(subscriber.process_event)
            subscriber.wait_for_epoch()
        for feature in FEATURE_BITS.keys() - {LATE_FEATURE}:
            self._outdated_subscribers[feature].require_feature()
        requirement_time = get_time() + LATE_FEATURE_DELAY_S

        def require_late_feature():
            if get_time() > requirement_time:
                self._outdated_subscribers[LATE_FEATURE].require_feature()

        self._operator_threads.start_loop(require_late_feature, 0.5)


class RateLimitedDaemonGroup(ClientGroup):
    """The first half of the daemons uses the members, and the second half a standalone relay."""

    def __init__(self, config_file, history_file):
        super().__init__(config_file, history_file)
        self._daemons = []

    def start_clients(self, relay_address):
        for index, daemon_id in enumerate(DAEMON_IDS):
            relay = relay_address if 2 * index >= len(DAEMON_IDS) else None
            self._daemons.append(RateLimitedDaemon(self.context, daemon_id, relay))
            self._background_threads.start_loop(self._daemons[-1].process_event)

    def set_apply_rates(self, apply_rates):
        """`apply_rates` has the bytes per second of the first daemons. The others have no limit."""
        for daemon, bytes_per_second in itertools.zip_longest(self._daemons, apply_rates, fillvalue=math.inf):
            daemon.bytes_per_second = bytes_per_second

    def wait_for_epoch(self, epoch):
        wait_until(lambda: all(daemon.subscription.epoch >= epoch for daemon in self._daemons), f"epoch {epoch}", 120)


class ProbeGroup(ClientGroup):
    """The probes of each member and standalone relay, and the writers of the markers."""

    def __init__(self, config_file, history_file):
        super().__init__(config_file, history_file)
        self._credentials = grant_client(self.context, "fault-test-probe")
        self._relay_threads = {}

    def start_clients(self):
        markers.create_marker_daemon(self.context)
        self._background_threads.start_loop(functools.partial(markers.reweight_marker_daemon, self.context), 0.1)
        self._background_threads.start_loop(functools.partial(markers.fence_address, self.context), 0.4)
        for member_id in self.context.member_ids:
            self._start_member_probes(member_id)

    def stop_clients(self):
        for threads in (self._background_threads, *self._relay_threads.values()):
            threads.stop_threads()

    def add_member(self, member_id, address):
        super().add_member(member_id, address)
        self._start_member_probes(member_id)

    def remove_member(self, member_id):
        super().remove_member(member_id)
        self._relay_threads.pop(member_id).stop_threads()

    def start_relay_probes(self, relay):
        threads = self._relay_threads[relay] = self.enter_context(ThreadGroup())
        arguments = (self.context, relay, self._credentials)
        threads.start_loop(probes.ConfirmationProbe(*arguments).process_event)
        threads.start_loop(functools.partial(probes.probe_admission, *arguments), 0.4)
        threads.start_loop(functools.partial(probes.probe_fenced_admission, *arguments), 1)

    def _start_member_probes(self, member_id):
        self.start_relay_probes(member_id)
        probe_readiness = functools.partial(probes.probe_readiness, self.context, member_id)
        self._relay_threads[member_id].start_loop(probe_readiness, 0.2)


class SubscriberGroup(ClientGroup):
    """One subscriber for each member, and one that keeps changing its member."""

    def __init__(self, config_file, history_file):
        super().__init__(config_file, history_file)
        self._epoch_log = EpochLog(self.context)
        self._credentials = grant_client(self.context, "fault-test-subscriber")
        self._roaming_subscriber = self._create_subscriber(connection_lifetime_s=1)
        self._subscriptions = {}
        self._member_threads = {}

    def start_clients(self):
        self._background_threads.start_loop(self._roaming_subscriber.process_event)
        for member_id in self.context.member_ids:
            self._start_subscriber(member_id)

    def add_member(self, member_id, address):
        super().add_member(member_id, address)
        self._start_subscriber(member_id)

    def remove_member(self, member_id):
        super().remove_member(member_id)
        self._member_threads.pop(member_id).stop_threads()
        self._subscriptions.pop(member_id).close()

    def wait_for_frames(self, member_ids):
        start_time = get_time()
        for member_id in member_ids:
            subscription = self._subscriptions[member_id]
            wait_until(lambda: subscription.event_time > start_time, f"a frame from the relay of member {member_id}")

    def wait_for_disconnection(self):
        """Waits until every subscriber has read the last frames of the killed members."""
        subscriptions = [self._roaming_subscriber.subscription, *self._subscriptions.values()]
        wait_until(lambda: not any(item.is_accepted for item in subscriptions), "every subscriber to disconnect")

    def record_final_state(self, fetches_past_epochs=True):
        epoch = self.context.read_current("/v1/status")["epoch"]
        subscriptions = self._subscriptions.values()
        # The checker reports a subscriber that stays behind.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: all(subscription.epoch >= epoch for subscription in subscriptions), "the last epoch")
        self.context.record_event("end", epoch=epoch, held_epochs=[item.epoch for item in subscriptions])
        for threads in (self._background_threads, *self._member_threads.values()):
            threads.stop_threads()
        for member_id in self.context.member_ids:
            self._record_snapshot(member_id, fetches_past_epochs)

    def _create_subscriber(self, member_id=None, **options):
        subscription = Subscription(self.context, self._credentials, member_id)
        return RecordingSubscriber(self.context, self._epoch_log, subscription, **options)

    def _start_subscriber(self, member_id):
        subscriber = self._create_subscriber(member_id)
        self._subscriptions[member_id] = subscriber.subscription
        self._member_threads[member_id] = self.enter_context(ThreadGroup())
        self._member_threads[member_id].start_loop(subscriber.process_event)

    def _record_snapshot(self, member_id, fetches_past_epochs):
        """A new subscriber gets the member's records, and then the deltas that all other subscribers skipped."""
        subscriber = self._create_subscriber(member_id)
        self._process_events_until(subscriber, lambda: subscriber.subscription.epoch, "a snapshot")
        if not fetches_past_epochs:
            return
        for epoch in set(range(1, subscriber.subscription.epoch + 1)) - self._epoch_log.delta_epochs:
            subscriber.subscription.send_request(get_past_epoch=epoch)
            self._process_events_until(subscriber, lambda: epoch in self._epoch_log.delta_epochs, f"epoch {epoch}")

    @staticmethod
    def _process_events_until(subscriber, is_complete, description):
        deadline = get_time() + 60
        while not is_complete():
            assert get_time() < deadline, f"member {subscriber.subscription.member_id} did not send {description}"
            subscriber.process_event()
