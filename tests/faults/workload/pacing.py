"""Bulk writers, daemons that apply epochs at a limited rate, and the writers that must not wait for those."""

import contextlib
import functools
import itertools
import math
import os
import time

from faults.checker.pacing_checks import MIN_BULK_COMMAND_COUNT
from faults.recorder import get_time
from faults.workload.commands import RegisterClients, make_grant, summarize_result
from faults.workload.subscribers import Subscription
from faults.workload.threads import ThreadGroup
from harness import wait_until
from harness.relay_connection import Credentials
from harness.subscribers import encode_public_key

BULK_PRINCIPAL = "fault-test-bulk"
BULK_WRITERS_PER_MEMBER = 3
GRANTS_PER_BULK_COMMAND = 400
FIRST_BULK_SEQUENCE_NUMBER = 10**6
# The batch exceeds the size of a small change.
FENCES_PER_COMMAND = 250
# The ids are outside the ranges of clustermap-sim.
DAEMON_IDS = range(800_400, 800_412)
DAEMONS_PER_RACK = 3
SLOW_BYTES_PER_SECOND = 120_000
CONFIRMATION_INTERVAL_S = 0.5
# Longer than the 2 s after which the leader forgets the rate of the previous period.
IDLE_DURATION_S = 2.5
STALL_TIMEOUT_S = 30


class RateLimitedDaemon:
    """Answers a relay's probe once it has applied the preceding epochs. It keeps sending requests while it lags."""

    def __init__(self, context, daemon_id, relay):
        credentials = Credentials(os.urandom(32), daemon_id=daemon_id)
        location = {"host": f"fault-test-{daemon_id}", "rack": f"fault-test-{daemon_id // DAEMONS_PER_RACK}"}
        command = {"type": "daemon.create", "id": daemon_id, "weight": 1, "public_key": encode_public_key(credentials)}
        context.apply_command(command | location)
        self.subscription = Subscription(context, credentials, relay, reports_delivery=True)
        self.bytes_per_second = math.inf
        self._next_request_time = 0

    def process_event(self):
        subscription = self.subscription
        if get_time() > self._next_request_time:
            self._next_request_time = get_time() + CONFIRMATION_INTERVAL_S
            subscription.send_request(confirmation_request={"nonce": 1})
        if not (bytes_per_second := self.bytes_per_second):
            time.sleep(0.05)
        elif event := subscription.receive_event(0.2):
            time.sleep(event.delta.ByteSize() / bytes_per_second)
            if event.report_delivery:
                subscription.send_request(delivered_epoch=subscription.epoch)


class BulkClients(RegisterClients):
    """Each command writes two registers, so that every check of commands covers it, and many other records."""

    kind_weights = {"write": 1}

    def __init__(self, context):
        super().__init__(context, FIRST_BULK_SEQUENCE_NUMBER)

    def _create_command(self):
        request_id, body = super()._create_command()
        body["commands"] += [make_grant(f"bulk-{index}", request_id) for index in range(GRANTS_PER_BULK_COMMAND)]
        self._context.record_event("bulk_command", request_id=request_id)
        return request_id, body


class PacingClients:
    """The bulk writers run only during a period."""

    def __init__(self, context, daemons, threads):
        """`daemons` is a RateLimitedDaemonGroup."""
        self._context = context
        self._daemons = daemons
        self._bulk_context = context.create_principal(BULK_PRINCIPAL)
        self._normal_context = context.create_principal("fault-test-normal")
        self._change_numbers = itertools.count()
        self.bulk_clients = BulkClients(self._bulk_context)
        for _ in context.member_ids:
            threads.start_loop(self.bulk_clients.resolve_command, 0.05)

    @contextlib.contextmanager
    def slow_all_daemons(self):
        """The bulk writers offer more than the daemons apply, beside fences and a small load."""
        with self._run_period("slow_daemons", [SLOW_BYTES_PER_SECOND] * len(DAEMON_IDS)) as threads:
            threads.start_loop(self._send_fences, 0.5)
            threads.start_loop(self._send_small_change, 0.02)
            yield

    def stall_daemons(self, stalled_count, inject_fault=None):
        """Returns once the bulk writers have made progress, or after a timeout, which the checker reports."""
        with self._run_period("stall", [0] * stalled_count, inject_fault), contextlib.suppress(AssertionError):
            expected_count = self.bulk_clients.applied_count + MIN_BULK_COMMAND_COUNT
            wait_until(lambda: self.bulk_clients.applied_count >= expected_count, "bulk commands", STALL_TIMEOUT_S)

    @contextlib.contextmanager
    def _run_period(self, event_type, apply_rates, inject_fault=None):
        wait_until(lambda: not self.bulk_clients.unresolved_commands.unfinished_tasks, "every outcome", 120)
        self._daemons.wait_for_epoch(self._context.read_current("/v1/status")["epoch"])
        self._daemons.set_apply_rates(apply_rates)
        if inject_fault:
            inject_fault()
        time.sleep(IDLE_DURATION_S)
        with ThreadGroup() as threads:
            start_time = get_time()
            for member_id in self._context.member_ids * BULK_WRITERS_PER_MEMBER:
                threads.start_loop(functools.partial(self.bulk_clients.write_register, member_id), 0.2)
            yield threads
            self._context.record_event(event_type, start_time=start_time, apply_rates=apply_rates)
            self._daemons.set_apply_rates([])

    def _send_fences(self):
        """The principal is that of the bulk writers. Only the first of these commands adds records."""
        fences = [
            {"type": "blocklist.add", "client": "bulk-0", "instance_id": f"instance-{index}"}
            for index in range(FENCES_PER_COMMAND)
        ]
        self._send_exempt_command(self._bulk_context, "fence", {"type": "batch", "commands": fences})

    def _send_small_change(self):
        self._send_exempt_command(self._normal_context, "small", make_grant("small", str(next(self._change_numbers))))

    @staticmethod
    def _send_exempt_command(context, kind, command):
        start_time, member_id = get_time(), context.choose_member()
        result = summarize_result(context.send_request(member_id, "POST", "/v1/commands", command)[1])
        context.record_event("exempt_attempt", kind=kind, member_id=member_id, start_time=start_time, **result)
