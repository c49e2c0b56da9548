"""Subscribers that record every frame, and subscribers that are fenced."""

import base64
import contextlib
import hashlib
import itertools
import math
import os
import random
import time

import zstandard

from harness.relay_connection import Credentials, parse_message
from faults.recorder import get_time
from harness.subscribers import encode_public_key

POOLS_SECTION = 2
ALL_FEATURES = 7
SILENCE_TIMEOUT_S = 5
RECONNECT_DELAY_S = 0.2
DENIAL_TIMEOUT_S = 90


def grant_client(context, name):
    credentials = Credentials(os.urandom(32), client_name=name)
    public_keys = [encode_public_key(credentials)]
    context.apply_command({"type": "client.grant", "name": name, "public_keys": public_keys, "pools": {}})
    return credentials


def make_fences(name, instance_id):
    """Returns each kind of command that fences the instance, with the code of the denial."""
    return [
        ({"type": "client.assign", "name": name, "instance_ids": ["replacement"]}, "blocklisted"),
        ({"type": "blocklist.add", "client": name, "instance_id": instance_id}, "blocklisted"),
        ({"type": "client.revoke", "name": name}, "revoked"),
    ]


def get_epoch_header(event):
    """Returns the message with `epoch` and `hash` if `event` completes an epoch."""
    if event.HasField("delta"):
        return event.delta
    return event.snapshot_chunk if event.snapshot_chunk.is_last else None


class Subscription:
    """A cursor that outlives connections. Without `member_id`, each connection is to a random member."""

    def __init__(self, context, credentials, member_id=None, sections=0, features=ALL_FEATURES, **hello_fields):
        self.credentials = credentials
        self.member_id = member_id
        self.epoch = 0
        self.is_accepted = False
        self.event_time = 0
        self._context = context
        self._fixed_member_id = member_id
        self._hello_fields = {"sections": sections, "features": features} | hello_fields
        self._hash = b""
        self._connection = None
        self._input_time = 0

    def close(self):
        if self._connection:
            self._connection.close()
        self._connection = None
        self.is_accepted = False

    def receive_event(self, timeout_s):
        """Connects if necessary. Returns None after a timeout or a connection failure."""
        try:
            if not self._connection:
                self._open_connection()
            event = self._connection.receive_event(timeout_s)
        except OSError as error:
            if not isinstance(error, TimeoutError) or get_time() - self._input_time > SILENCE_TIMEOUT_S:
                self.close()
                time.sleep(RECONNECT_DELAY_S)
            return None
        self._input_time = self.event_time = get_time()
        self.is_accepted |= event.HasField("heartbeat")
        if header := get_epoch_header(event):
            self.epoch, self._hash = header.epoch, header.hash
        return event

    def send_request(self, **fields):
        """Drops the request unless a relay has accepted the subscription."""
        if self.is_accepted:
            with contextlib.suppress(OSError):
                self._connection.send_request(**fields)

    def _open_connection(self):
        self.member_id = self._fixed_member_id or self._context.choose_member()
        self._connection = self._context.open_subscription(
            self.member_id, self.credentials, epoch=self.epoch, hash=self._hash, **self._hello_fields
        )
        self._input_time = get_time()


class EpochLog:
    """Records received epochs. Equal lists of writes are stored once."""

    def __init__(self, context):
        self._context = context
        self._contents_ids = set()
        self.delta_epochs = set()

    def record_epoch(self, subscriber, member_id, kind, header, writes):
        pairs = [
            (write.key.decode(), base64.b64encode(write.value).decode() if write.HasField("value") else None)
            for write in writes
        ]
        contents_id = hashlib.blake2b(repr(pairs).encode(), digest_size=12).hexdigest()
        if contents_id not in self._contents_ids:
            self._contents_ids.add(contents_id)
            self._context.record_event("contents", contents_id=contents_id, writes=pairs)
        if kind != "snapshot":
            self.delta_epochs.add(header.epoch)
        self._context.record_event(
            "update",
            subscriber=subscriber,
            member_id=member_id,
            kind=kind,
            epoch=header.epoch,
            hash=header.hash.hex(),
            parent_hash=header.parent_hash.hex(),
            contents_id=contents_id,
        )


class RecordingSubscriber:
    """Closes its connection after `connection_lifetime_s` on average."""

    _indexes = itertools.count()

    def __init__(self, context, epoch_log, subscription, connection_lifetime_s=math.inf):
        self.subscription = subscription
        self._name = f"subscriber-{next(self._indexes)}"
        self._context = context
        self._epoch_log = epoch_log
        self._connection_lifetime_s = connection_lifetime_s
        self._close_time = get_time() + connection_lifetime_s
        self._snapshot_writes = []

    def process_event(self):
        if get_time() > self._close_time:
            self._close_time = get_time() + random.expovariate(1 / self._connection_lifetime_s)
            self.subscription.close()
        event = self.subscription.receive_event(0.2)
        source = {"subscriber": self._name, "member_id": self.subscription.member_id}
        match event and event.WhichOneof("body"):
            case "heartbeat":
                self._context.record_event("heartbeat", stale=event.heartbeat.cannot_confirm, **source)
            case "disconnect":
                self._context.record_event("disconnect", code=event.disconnect.code, **source)
            case "delta":
                self._record_epoch("delta", event.delta, event.delta.writes)
            case "past_epoch" if event.past_epoch.HasField("delta"):
                self._record_epoch("past", event.past_epoch.delta, event.past_epoch.delta.writes)
            case "snapshot_chunk":
                self._add_snapshot_chunk(event.snapshot_chunk)

    def _add_snapshot_chunk(self, chunk):
        if chunk.chunk_index == 0:
            self._snapshot_writes = []
        payload = zstandard.ZstdDecompressor().decompressobj().decompress(chunk.compressed_records)
        self._snapshot_writes += parse_message("WriteSet", payload).writes
        if chunk.is_last:
            self._record_epoch("snapshot", chunk, self._snapshot_writes)

    def _record_epoch(self, kind, header, writes):
        self._epoch_log.record_epoch(self._name, self.subscription.member_id, kind, header, writes)


class FencedSubscribers:
    """Grants a new key, connects with it at once, and then fences the instance with each kind of command in turn."""

    def __init__(self, context):
        self._context = context
        self._indexes = itertools.count()

    def fence_subscriber(self):
        index = next(self._indexes)
        name = f"fenced-{index}"
        credentials = grant_client(self._context, name)
        fences = make_fences(name, credentials.instance_id)
        command, expected_code = fences[index % len(fences)]
        with contextlib.closing(Subscription(self._context, credentials, sections=POOLS_SECTION)) as subscription:
            admission_code = self._wait_for_denial(subscription, lambda: subscription.epoch > 0)
            epoch = self._context.apply_command(command)["epoch"]
            # The second denial is that of a new connection.
            codes = [self._wait_for_denial(subscription, lambda: subscription.epoch >= epoch) for _ in range(2)]
        self._context.record_event(
            "fence",
            name=name,
            command_type=command["type"],
            admission_code=admission_code,
            epoch=epoch,
            held_epoch=subscription.epoch,
            expected_code=expected_code,
            codes=codes,
        )

    @staticmethod
    def _wait_for_denial(subscription, should_stop):
        """Returns the code of the first disconnect that is not retryable, or None."""
        deadline = get_time() + DENIAL_TIMEOUT_S
        while not should_stop() and get_time() < deadline:
            event = subscription.receive_event(0.2)
            if event and (event.HasField("disconnect") or event.heartbeat.cannot_confirm):
                subscription.close()
                if event.disconnect.code not in ("", "unavailable", "overloaded"):
                    return event.disconnect.code
                time.sleep(RECONNECT_DELAY_S)
        return None
