"""Samples the memory of processes."""

import collections
import contextlib
import re
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SAMPLE_INTERVAL_S = 0.25


def search_process_files(process_ids: Iterable[int], name: str, pattern: str) -> Iterator[re.Match[str]]:
    for process_id in process_ids:
        with contextlib.suppress(OSError):
            yield from re.finditer(pattern, Path(f"/proc/{process_id}/{name}").read_text(), re.MULTILINE)


def read_memory_mib(process_ids: Iterable[int], field: str = "Pss") -> int:
    return sum(int(match[1]) for match in search_process_files(process_ids, "smaps_rollup", rf"^{field}: +(\d+)")) >> 10


class HostMemory:
    """A set size omits the pages of a shared store that only the dead agent, or no process any longer, has touched."""

    def __init__(self) -> None:
        self.process_ids: list[int] = []
        self._used_bytes: collections.Counter[str] = collections.Counter()  # By the inode of a memory file.

    def read_total_mib(self) -> int:
        inodes = set()
        for match in search_process_files(self.process_ids, "maps", r"^(\w+)-(\w+) r.* (\d+) +/memfd:clustermap"):
            start, end, inode = match.groups()
            self._used_bytes[inode] = max(self._used_bytes[inode], int(end, 16) - int(start, 16))
            inodes.add(inode)
        private_sizes = search_process_files(self.process_ids, "status", r"^(?:RssAnon|VmPTE):\s+(\d+)")
        private_bytes = sum(int(match[1]) << 10 for match in private_sizes)
        return (private_bytes + sum(self._used_bytes[inode] for inode in inodes)) >> 20


@contextlib.contextmanager
def report_peak_memory(description: str, read_mib: Callable[[], int]) -> Iterator[None]:
    stop_event = threading.Event()

    def sample_memory() -> int:
        peak_mib = 0
        while not stop_event.wait(SAMPLE_INTERVAL_S):
            peak_mib = max(peak_mib, read_mib())
        return max(peak_mib, read_mib())

    with ThreadPoolExecutor(1) as executor:
        peak_mib = executor.submit(sample_memory)
        try:
            yield
        finally:
            stop_event.set()
    print(f"peak {description}: {peak_mib.result()} MiB", flush=True)
