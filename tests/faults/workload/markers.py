"""Writers of the records that library subscribers look up: a daemon's weight, and address fences that expire."""

import random

from faults.checker.records import FENCED_ADDRESSES, MARKER_DAEMON_ID
from faults.recorder import get_time

MAX_SHORT_TTL_S = 8
LONG_TTL_S = 3600


def create_marker_daemon(context):
    """The daemon never boots, so its weight moves no data."""
    context.apply_command(
        {"type": "daemon.create", "id": MARKER_DAEMON_ID, "host": "fault-test-marker", "rack": "marker", "weight": 1}
    )


def reweight_marker_daemon(context):
    context.apply_command({"type": "daemon.reweight", "id": MARKER_DAEMON_ID, "weight": round(random.uniform(1, 2), 3)})


def fence_address(context):
    """Repeats an address with a shorter TTL too, which must keep the later expiry."""
    address = random.choice(FENCED_ADDRESSES)
    ttl_s = random.randint(1, MAX_SHORT_TTL_S)
    if address == FENCED_ADDRESSES[0]:
        ttl_s = random.choice((ttl_s, LONG_TTL_S))
    start_time = get_time()
    epoch = context.apply_command({"type": "blocklist.add", "address": address, "ttl_seconds": ttl_s})["epoch"]
    context.record_event("address_fence", start_time=start_time, address=address, ttl_s=ttl_s, epoch=epoch)
