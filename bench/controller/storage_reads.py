"""Readers of the PG list and the storage metrics, which run beside a scenario."""

import re
import statistics
import threading
from collections import defaultdict

from harness.cluster import Member
from reads.support import TimedConnection

# Each filter but the first selects almost nothing, so the leader examines every PG for it.
TARGETS = [
    "/v1/pgs?limit=1000",
    "/v1/pgs?pool=pool7&pg=5",
    "/v1/pgs?state=inactive",
    "/v1/pgs?daemon=5&limit=1000",
    "/v1/metrics",
]


class StorageReaders:
    """Each reader requests TARGETS in turn without a pause, and continues the first with its cursor."""

    def __init__(self, member: Member, reader_count: int) -> None:
        self._durations_ms: defaultdict[str, list[float]] = defaultdict(list)
        self._stop_event = threading.Event()
        self._threads = [threading.Thread(target=self._repeat_reads, args=(member,)) for _ in range(reader_count)]
        for thread in self._threads:
            thread.start()

    def close(self) -> None:
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def take_table_rows(self, stage: str) -> list[str]:
        """Describes the reads since the previous call."""
        durations_ms, self._durations_ms = self._durations_ms, defaultdict(list)
        return [
            f"| {stage} | `{name}` | {len(values)} | {statistics.median(values):.1f} | {max(values):.0f} |"
            for name, values in sorted(durations_ms.items())
        ]

    def _repeat_reads(self, member: Member) -> None:
        connection = TimedConnection(member, member.cluster.admin_token)
        cursor_parameter = ""
        while not self._stop_event.is_set():
            for target in TARGETS:
                is_paged = target == TARGETS[0]
                response = connection.send_request(target + (cursor_parameter if is_paged else ""))
                name = target if response.status == 200 else f"{target} with status {response.status}"
                self._durations_ms[name].append(connection.last_duration_ms)
                if is_paged:
                    cursor = re.search(rb'"next_cursor":"(\d+)"', response.body[:300])
                    cursor_parameter = f"&cursor={cursor[1].decode()}" if cursor else ""
