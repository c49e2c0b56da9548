"""Clients that record each claim of a gateway or a relay to be fresh, with a time before the claim was made."""

import contextlib
import dataclasses
import re
import secrets

from faults.recorder import get_time
from faults.workload.subscribers import ALL_FEATURES, POOLS_SECTION, Subscription
from harness.relay_connection import is_stale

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
    """Returns the greeting, and the disconnect or the confirmation that answers the hello. May raise OSError."""
    connection = context.open_subscription(relay, credentials, sections=POOLS_SECTION, features=ALL_FEATURES, nonce=1)
    with contextlib.closing(connection):
        answer = connection.receive_event(ADMISSION_TIMEOUT_S)
        while answer.HasField("heartbeat"):
            answer = connection.receive_event(ADMISSION_TIMEOUT_S)
        return connection.greeting, answer


def record_confirmation(context, kind, confirmation, **fields):
    context.record_event("relay_claim", kind=kind, stale=is_stale(confirmation), epoch=confirmation.epoch, **fields)


def probe_admission(context, relay, credentials):
    start_time = get_time()
    with contextlib.suppress(OSError):
        greeting, answer = request_admission(context, relay, credentials)
        fields = {"source": relay, "start_time": start_time}
        context.record_event("relay_claim", kind="greeting", stale=greeting.stale, epoch=greeting.epoch, **fields)
        if answer.HasField("confirmation"):
            record_confirmation(context, "admission", answer.confirmation, **fields)


def probe_fenced_admission(context, relay, credentials):
    """Fences a new instance, and connects with it as soon as that is acknowledged."""
    credentials = dataclasses.replace(credentials, instance_id=secrets.token_hex(8))
    target = {"client": credentials.client_name, "instance_id": credentials.instance_id}
    fence_epoch = context.apply_command({"type": "blocklist.add", "ttl_seconds": FENCE_TTL_S} | target)["epoch"]
    with contextlib.suppress(OSError):
        answer = request_admission(context, relay, credentials)[1]
        context.record_event(
            "fenced_admission",
            source=relay,
            fence_epoch=fence_epoch,
            code=answer.disconnect.code or None,
            stale=is_stale(answer.confirmation),
            epoch=answer.confirmation.epoch,
        )


class ConfirmationProbe:
    """Requests confirmations on a lasting connection. A nonce is the time of its request, in microseconds."""

    def __init__(self, context, relay, credentials):
        self._context = context
        self._subscription = Subscription(context, credentials, relay, POOLS_SECTION)
        self._next_request_time = 0

    def process_event(self):
        subscription = self._subscription
        if (now := get_time()) > self._next_request_time:
            self._next_request_time = now + ROUND_TRIP_INTERVAL_S
            subscription.send_request(confirmation_request={"nonce": int(now * 1e6)})
        event = subscription.receive_event(0.05)
        if event and event.HasField("confirmation"):
            fields = {"source": subscription.member_id, "start_time": event.confirmation.nonce / 1e6}
            record_confirmation(self._context, "confirmation", event.confirmation, **fields)
