"""Which member a request tries first, and how many requests may be repeated on suspicion."""

import os
import threading
import time
from collections.abc import Sequence

from clustermap.gateway_connection import Gateway

# Beyond this, the leader's gateway would queue dry runs that the other gateways can make.
_MAX_LEADER_REQUEST_COUNT = 32
_AVOIDANCE_INTERVAL_S = 5.0
_MAX_RETRY_TOKENS = 100.0
_RETRY_TOKENS_PER_RESPONSE = 0.1


class MemberChoice:
    """Shared by all requests of a client. Thread-safe."""

    def __init__(self, gateways: Sequence[Gateway]) -> None:
        self.gateways = gateways
        self._last_gateway = gateways[os.urandom(1)[0] % len(gateways)]
        self._avoidance_end_times = dict.fromkeys(gateways, 0.0)
        self._retry_tokens = _MAX_RETRY_TOKENS
        self._lock = threading.Lock()

    def order_gateways(self, is_write: bool) -> list[Gateway]:
        """A write starts at the leader, which saves a round trip, and a read at the member that answered last."""
        index = self.gateways.index(self._last_gateway)
        gateways = [*self.gateways[index:], *self.gateways[:index]]
        now = time.monotonic()
        if is_write and (leader := self._find_leader()) and self._avoidance_end_times[leader] <= now:
            is_busy = leader.request_count >= _MAX_LEADER_REQUEST_COUNT
            gateways.sort(key=lambda gateway: gateway.request_count if is_busy else gateway is not leader)
        return gateways

    def record_response(self, gateway: Gateway) -> None:
        self._last_gateway = gateway
        with self._lock:
            self._retry_tokens = min(_MAX_RETRY_TOKENS, self._retry_tokens + _RETRY_TOKENS_PER_RESPONSE)

    def avoid_gateway(self, gateway: Gateway) -> None:
        self._avoidance_end_times[gateway] = time.monotonic() + _AVOIDANCE_INTERVAL_S

    def take_retry_token(self) -> bool:
        """An overloaded member also looks silent, and repeating all its requests would overload the next one."""
        with self._lock:
            has_token = self._retry_tokens >= 1
            self._retry_tokens -= has_token
            return has_token

    def _find_leader(self) -> Gateway | None:
        """Until every member has answered once, this is a guess, which the answer then confirms or excludes."""
        if not (leader_id := self._last_gateway.leader_id):
            return None
        index = (leader_id - 1) % len(self.gateways)
        candidates = [*self.gateways[index:], *self.gateways[:index]]
        candidates.sort(key=lambda gateway: gateway.member_id is None)
        return next((gateway for gateway in candidates if gateway.member_id in (leader_id, None)), None)
