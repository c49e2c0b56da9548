"""Clients that record each claim of a gateway or a relay to be fresh, with a time before the claim was made."""

import contextlib
import dataclasses
import re
import secrets

from faults.recorder import get_time
from faults.workload.subscribers import ALL_FEATURES, POOLS_SECTION, Subscription

ROUND_TRIP_INTERVAL_S = 0.2
ADMISSION_TIMEOUT_S = 5
FENCE_TTL_S = 600


def probe_readiness(context, member_id):
    """/readyz names no epoch, so /metrics is read after it, on the same connection."""
    start_time = get_time()
    http_status = context.send_request(member_id, "GET", "/readyz")[0]
    epoch = None
    if http_status == 200:
        readiness_socket = context.get_socket(member_id)
        metrics_status, metrics = context.send_request(member_id, "GET", "/metrics", parse_payload=bytes.decode)
        if metrics_status != 200 or context.get_socket(member_id) is not readiness_socket:
            return
        epoch = int(re.search(r"^clustermap_epoch (\d+)$", metrics, re.MULTILINE)[1])
    if http_status:
        context.record_event("readiness", source=member_id, start_time=start_time, stale=epoch is None, epoch=epoch)


def request_admission(context, relay, credentials):
    """Returns the greeting and the answer to the hello. Raises OSError if the connection fails."""
    connection = context.open_subscription(relay, credentials, sections=POOLS_SECTION, features=ALL_FEATURES)
    with contextlib.closing(connection):
        return connection.greeting, connection.receive_event(ADMISSION_TIMEOUT_S)


def probe_admission(context, relay, credentials):
    start_time = get_time()
    with contextlib.suppress(OSError):
        greeting, answer = request_admission(context, relay, credentials)
        fields = {"source": relay, "start_time": start_time}
        # A greeting of version 1 names no epoch.
        if epoch := greeting.epoch or answer.heartbeat.epoch:
            context.record_event("relay_claim", kind="greeting", stale=greeting.stale, epoch=epoch, **fields)
        if answer.HasField("heartbeat"):
            fields |= {"stale": answer.heartbeat.stale, "epoch": answer.heartbeat.epoch}
            context.record_event("relay_claim", kind="admission", **fields)


def probe_fenced_admission(context, relay, credentials):
    """Fences a new instance, and connects with it as soon as that is acknowledged."""
    credentials = dataclasses.replace(credentials, instance_id=secrets.token_hex(8))
    target = {"client": credentials.client_name, "instance_id": credentials.instance_id}
    fence_epoch = context.apply_command({"type": "blocklist.add", "ttl_seconds": FENCE_TTL_S} | target)["epoch"]
    with contextlib.suppress(OSError):
        answer = request_admission(context, relay, credentials)[1]
        heartbeat = answer.heartbeat
        context.record_event(
            "fenced_admission",
            source=relay,
            fence_epoch=fence_epoch,
            code=answer.disconnect.code or None,
            stale=heartbeat.stale,
            epoch=heartbeat.epoch,
        )


class HeartbeatProbe:
    """A subscriber of version 1, for which a heartbeat holds until the next one.

    A frame has no timestamp. The answer to a request shows that the relay wrote all later frames after that request.
    """

    def __init__(self, context, relay, credentials):
        self._context = context
        self._subscription = Subscription(context, credentials, relay, POOLS_SECTION)
        self._reset_connection_state()

    def process_event(self):
        subscription = self._subscription
        if not subscription.is_accepted:
            self._reset_connection_state()
        elif self._request_time is None and subscription.epoch and get_time() > self._next_request_time:
            self._request_time = get_time()
            subscription.send_request(get_past_epoch=subscription.epoch)
        event = subscription.receive_event(0.05)
        match event and event.WhichOneof("body"):
            case "heartbeat":
                self._heartbeat = event.heartbeat
                self._record_claim(event.heartbeat.stale, event.heartbeat.epoch)
            case "past_epoch":
                is_stale = self._heartbeat.stale or self._heartbeat.epoch > subscription.epoch
                self._record_claim(is_stale, subscription.epoch)
                self._answered_request_time, self._request_time = self._request_time, None
                self._next_request_time = get_time() + ROUND_TRIP_INTERVAL_S

    def _reset_connection_state(self):
        self._heartbeat = self._request_time = self._answered_request_time = None
        self._next_request_time = 0

    def _record_claim(self, is_stale, epoch):
        if start_time := self._answered_request_time:
            fields = {"source": self._subscription.member_id, "start_time": start_time}
            self._context.record_event("relay_claim", kind="heartbeat", stale=is_stale, epoch=epoch, **fields)
