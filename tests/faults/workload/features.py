"""Subscribers that each lack one feature, and the operator who requires it."""

import random

from faults.recorder import get_time
from faults.workload.subscribers import ALL_FEATURES, POOLS_SECTION, Subscription, grant_client
from harness import wait_until

FEATURE_BITS = {"acting_sets": 1, "gradual_splits": 2, "client_assignment": 4}
MEAN_CONNECTION_LIFETIME_S = 1


class OutdatedSubscriber:
    """Keeps changing its member. It does not subscribe to the section that has the requirement."""

    def __init__(self, context, feature):
        self._context = context
        self._feature = feature
        credentials = grant_client(context, f"without-{feature}")
        features = ALL_FEATURES - FEATURE_BITS[feature]
        self._subscription = Subscription(context, credentials, sections=POOLS_SECTION, features=features)
        self._close_time = 0
        self._required_epoch = None
        self._was_refused = False

    def process_event(self):
        subscription = self._subscription
        if get_time() > self._close_time:
            self._close_time = get_time() + random.expovariate(1 / MEAN_CONNECTION_LIFETIME_S)
            subscription.close()
        event = subscription.receive_event(0.2)
        self._was_refused |= bool(event) and event.disconnect.code == "unsupported_version"

    def wait_for_epoch(self):
        wait_until(lambda: self._subscription.epoch, f"an epoch at the subscriber without {self._feature}")

    def require_feature(self):
        """Does nothing after the first call."""
        if self._required_epoch is None:
            command = {"type": "feature.require", "feature": self._feature, "force": True}
            self._required_epoch = self._context.apply_command(command)["epoch"]

    def record_final_state(self):
        self.require_feature()
        wait_until(lambda: self._was_refused, f"the refusal of the subscriber without {self._feature}")
        fields = {"feature": self._feature, "epoch": self._required_epoch, "held_epoch": self._subscription.epoch}
        self._context.record_event("required_feature", **fields)
