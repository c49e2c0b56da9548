"""Predicts from the status reports how full a movement of PG copies leaves each daemon."""

import collections
import time
from collections.abc import Callable, Sequence
from typing import Any

from clustermap import RejectedError

# Below the ratio at which a daemon is flagged as full, because PGs differ in size and clients keep writing.
MAX_FILL_RATIO = 0.9
# A daemon reports at least every 5 s, and a new leader starts without reports.
_REPORT_TIMEOUT_S = 6
_POLL_INTERVAL_S = 0.2


class UsageReader:
    """Reads /v1/usage for the steps of one command."""

    def __init__(self, get_usage: Callable[[], Any]) -> None:
        self._get_usage = get_usage
        self._silent_ids: set[int] = set()

    def read_usage(self, movement: list[Any]) -> Any:
        """Waits for the report of each daemon that gains copies, unless an earlier call waited for it in vain."""
        target_ids = {change["id"] for pool in movement for change in pool["copy_changes"] if change["count"] > 0}
        deadlines: dict[int, float] = {}
        while True:
            usage, now = self._get_usage(), time.monotonic()
            reported_ids = {daemon["id"] for daemon in usage["daemons"]}
            self._silent_ids -= reported_ids
            missing_ids = target_ids - reported_ids - self._silent_ids if usage["has_reports"] else set()
            deadlines = {daemon_id: deadlines.get(daemon_id, now + _REPORT_TIMEOUT_S) for daemon_id in missing_ids}
            self._silent_ids |= {daemon_id for daemon_id, deadline in deadlines.items() if now >= deadline}
            if missing_ids <= self._silent_ids:
                return usage
            time.sleep(_POLL_INTERVAL_S)


def _estimate_copy_sizes(usage: Any, movement: list[Any], pools: Sequence[Any]) -> dict[str, float]:
    """Returns the bytes of one copy by pool, scaled up to what the daemons use, which includes their overhead."""
    # A pool reports the size of its objects, of which an erasure shard holds a k-th.
    shard_counts = {pool["name"]: pool["erasure"]["k"] for pool in pools if pool["erasure"]}
    sizes = {}
    for pool in usage["pools"]:
        reported_count = pool["clean_pg_count"] + pool["degraded_pg_count"] + pool["inactive_pg_count"]
        sizes[pool["name"]] = pool["used_bytes"] / max(1, reported_count) / shard_counts.get(pool["name"], 1)
    if not any(sizes.values()):
        sizes = dict.fromkeys(sizes, 1)
    pool_bytes = sum(sizes.get(pool["pool"], 0) * pool["copy_count"] for pool in movement)
    scale = max(1, sum(daemon["used_bytes"] for daemon in usage["daemons"]) / max(1, pool_bytes))
    return {name: size * scale for name, size in sizes.items()}


def check_capacity(usage: Any, movement: list[Any], pools: Sequence[Any] = ()) -> None:
    """Raises `unsafe_change` if a daemon that gains data would exceed MAX_FILL_RATIO.

    `usage` is that of /v1/usage, and `pools` are the items of /v1/pools.
    """
    copy_sizes = _estimate_copy_sizes(usage, movement, pools)
    added_bytes: dict[int, float] = collections.defaultdict(float)
    for pool in movement:
        for change in pool["copy_changes"]:
            added_bytes[change["id"]] += change["count"] * copy_sizes.get(pool["pool"], 0)
    ratios = [
        ((daemon["used_bytes"] + added_bytes[daemon["id"]]) / daemon["capacity_bytes"], daemon["id"])
        for daemon in usage["daemons"]
        if daemon["capacity_bytes"] and added_bytes[daemon["id"]] > 0
    ]
    ratio, daemon_id = max(ratios, default=(0, 0))
    if ratio > MAX_FILL_RATIO:
        message = (
            f"daemon {daemon_id} would be {ratio:.0%} full, and the limit is {MAX_FILL_RATIO:.0%}; "
            "add capacity to its failure domain, or pass --force"
        )
        raise RejectedError({"error": {"code": "unsafe_change", "message": message, "retryable": False}})
