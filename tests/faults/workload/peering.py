"""Daemons that keep changing one PG's acting set and confirming that they are alive, and that repeat old requests."""

import collections
import itertools
import random

from faults.checker.records import ACTING_SEQUENCE_COUNT

POOL_NAME = "fault-test"
# Far fewer than ACTING_SEQUENCE_COUNT, after which a request is current again.
REPEATED_NOTICE_COUNT = 24
HASH_MASK = 2**64 - 1
XXH64_PRIMES = (0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5)


def derive_hash(seed, number):
    """XXH64 of `number` as 4 little-endian bytes; see docs/placement.md."""
    value = ((seed + XXH64_PRIMES[4] + 4) ^ (number * XXH64_PRIMES[0])) & HASH_MASK
    value = ((value << 23 | value >> 41) * XXH64_PRIMES[1] + XXH64_PRIMES[2]) & HASH_MASK
    value = (value ^ value >> 33) * XXH64_PRIMES[1] & HASH_MASK
    value = (value ^ value >> 29) * XXH64_PRIMES[2] & HASH_MASK
    return value ^ value >> 32


def hash_mapping(up, acting):
    value = len(up)
    for daemon_id in (*up, *acting):
        value = derive_hash(value, daemon_id)
    return value


class PeeringDaemons:
    """The PG has only six acting sets, so it often returns to the mapping on which an old request was decided."""

    def __init__(self, context, daemons):
        """`daemons` are three up daemons by id."""
        self._context = context
        self._daemons = daemons
        self._up = tuple(daemons)
        self._decided_acting = self._up
        self._notices = collections.deque(maxlen=REPEATED_NOTICE_COUNT)
        self.decision_count = 0
        context.apply_command({"type": "pool.create", "name": POOL_NAME, "pg_count": 1, "size": len(daemons)})
        context.apply_command({"type": "override.set", "pool": POOL_NAME, "pg": 0, "daemons": self._up, "force": True})
        self._pool_id = context.read_current(f"/v1/pools/{POOL_NAME}")["item"]["id"]

    def send_notices(self):
        """Decides again once the map shows the last decision. Sends the newest notice, and old ones from the peers."""
        placement = self._context.read_current(f"/v1/placement?pool={POOL_NAME}&pg=0")
        if tuple(placement["acting"]) == self._decided_acting:
            self._decide_acting_set(placement["epoch"])
        notices = [self._notices[-1], *random.choices(self._notices, k=len(self._up) - 1)]
        for daemon_id, notice in zip(random.sample(self._up, len(self._up)), notices):
            self._daemons[daemon_id].notices.put({"peering": notice})

    def _decide_acting_set(self, epoch):
        previous = self._decided_acting
        acting = self._decided_acting = random.choice([*set(itertools.permutations(self._up)) - {previous}])
        request = {
            "pool_id": self._pool_id,
            "sequence": self.decision_count % ACTING_SEQUENCE_COUNT,
            "mapping_hash": hash_mapping(self._up, previous),
            "daemons": [] if acting == self._up else list(acting),
        }
        self._context.record_event("acting_decision", **request)
        self._notices.append({"epoch": epoch, "alive_through_epoch": epoch, "acting_requests": [request]})
        self.decision_count += 1
