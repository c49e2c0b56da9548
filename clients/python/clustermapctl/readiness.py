"""Waits until the cluster can tolerate the loss of a member again."""

import re
import time
from typing import Any

from clustermap import RequestError, UnavailableError
from clustermap.responses import MemberStatus, Status
from clustermapctl.operation import Invocation
from clustermapctl.output import print_diagnostic

_POLL_INTERVAL_S = 0.25
_REQUEST_TIMEOUT_S = 3
_VOTING_STATES = {"leader", "follower"}
_BLOCKING_WARNING_CODES = {"history_incomplete", "relay_stale", "relay_unreachable"}
# A client reconnects within 3 s, and a member's metrics are up to 1 s old.
_SETTLING_WINDOW_S = 4
# Subscribers also start and exit for other reasons, so a change below this fraction per window does not count.
_CHANGE_TOLERANCE = 0.005
_CONNECTION_METRIC = re.compile(
    rb"^clustermap_relay_(?:subscribers|standby_connections|attached_subscribers) (\S+)", re.MULTILINE
)


class _ConnectionHistory:
    """The counts of the cluster's subscriber connections since all members became ready."""

    def __init__(self, window_s: float) -> None:
        self._window_s = window_s
        self._samples: list[tuple[float, float]] = []  # Time and count. Only the first may precede the window.

    def clear_samples(self) -> None:
        self._samples.clear()

    def add_sample(self, connection_count: float) -> None:
        now = time.monotonic()
        self._samples.append((now, connection_count))
        while len(self._samples) > 1 and self._samples[1][0] <= now - self._window_s:
            del self._samples[0]

    def is_settled(self) -> bool:
        last_time, last_count = self._samples[-1]
        # After a decrease, the missing subscribers may be about to reconnect.
        change = max(abs(last_count - count) for _, count in self._samples)
        return last_time - self._samples[0][0] >= self._window_s and change <= _CHANGE_TOLERANCE * last_count


def wait_for_members(invocation: Invocation) -> Any:
    """Asks each member of the current configuration at its own address, also one that client.toml lacks."""
    timeout_s = invocation.options.wait_timeout
    deadline = time.monotonic() + timeout_s
    invocation.options.timeout = min(timeout_s, _REQUEST_TIMEOUT_S)
    previous_causes = None
    relay_restart_counts: dict[int, int] = {}
    history = _ConnectionHistory(min(_SETTLING_WINDOW_S, timeout_s / 2))
    while True:
        try:
            status = invocation.client.get_status()
            causes = [
                f"member {member['id']}: {cause}"
                for member in status["members"]
                if (cause := _find_unready_cause(invocation, member, relay_restart_counts))
            ]
            member_ids = _list_member_ids(status)
            # The membership may have changed during the checks.
            if not causes and not status["stale"] and member_ids == _list_member_ids(invocation.client.get_status()):
                history.add_sample(sum(_count_connections(invocation, member) for member in status["members"]))
                if history.is_settled():
                    return {"epoch": status["epoch"], "member_ids": member_ids}
                causes = ["the count of subscriber connections is not yet stable"]
            else:
                history.clear_samples()
        except UnavailableError as error:
            causes = [error.message]
            history.clear_samples()
        description = "; ".join(causes) or "the member list is stale"
        if time.monotonic() >= deadline:
            message = f"after {timeout_s:g} s: {description}"
            raise UnavailableError({"error": {"code": "members_not_ready", "message": message, "retryable": True}})
        if causes != previous_causes:
            print_diagnostic(f"waiting: {description}")
        previous_causes = causes
        time.sleep(_POLL_INTERVAL_S)


def _list_member_ids(status: Status) -> list[int]:
    return [member["id"] for member in status["members"]]


def _count_connections(invocation: Invocation, member: MemberStatus) -> float:
    """Covers every relay that `member` feeds, and the subscribers of their agents."""
    with invocation.create_client([member["address"]]) as client:
        return sum(map(float, _CONNECTION_METRIC.findall(client.read_bytes("/metrics"))))


def _find_unready_cause(
    invocation: Invocation, member: MemberStatus, relay_restart_counts: dict[int, int]
) -> str | None:
    """Updates `relay_restart_counts`, which holds each member's count at its previous check."""
    try:
        with invocation.create_client([member["address"]]) as client:
            status = client.get_status()
    except RequestError as error:
        return error.message
    if status["member_id"] != member["id"]:
        return f"member {status['member_id']} answers at {member['address']}"
    state = next((entry["state"] for entry in status["members"] if entry["id"] == member["id"]), "recovering")
    if state not in _VOTING_STATES:
        return f"not voting ({state})"
    if not status["quorum"]:
        return "no quorum"
    restart_count = status.get("restart_counts", {}).get("relay", 0)
    has_restarted = restart_count > relay_restart_counts.get(member["id"], restart_count)
    relay_restart_counts[member["id"]] = restart_count
    # Health reports a crash loop later than the settling window ends.
    if has_restarted:
        return "a relay process has restarted"
    return "stale" if status["stale"] else _find_blocking_warning(status)


def _find_blocking_warning(status: Status) -> str | None:
    codes = {warning["code"] for warning in status["health"] if warning.get("member_id") == status["member_id"]}
    # The upgrade that ends a hold of the feed must not wait for the feed.
    if "feed_held" in codes:
        codes.discard("relay_stale")
    return ", ".join(sorted(codes & _BLOCKING_WARNING_CODES)) or None
