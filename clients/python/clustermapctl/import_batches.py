"""Divides the commands of an import into batches."""

import bisect
import itertools
from collections.abc import Iterator
from typing import Any, NamedTuple

from clustermapctl.command_files import Entry

# Keeps a batch below the server's limits of 1 MiB and 150,000 JSON values.
_MAX_BATCH_TEXT_LENGTH = 256 << 10


class Batch(NamedTuple):
    """The entries from `start` up to but excluding `end`. `number` counts the batches before it."""

    number: int
    start: int
    end: int


def make_next_batch(previous: Batch | None, entry_count: int) -> Batch:
    if previous is None:
        return Batch(0, 0, entry_count)
    return Batch(previous.number + 1, previous.end, previous.end + entry_count)


def build_command(entries: list[Entry], is_forced: bool) -> Any:
    command = entries[0].command
    if command["type"] != "batch":
        command = {"type": "batch", "commands": [entry.command for entry in entries]}
    return command | {"force": True} if is_forced else command


class BatchSplitter:
    """Batches do not nest, so a batch in the file is sent alone."""

    def __init__(self, entries: list[Entry]) -> None:
        self.entries = entries
        lengths = (_MAX_BATCH_TEXT_LENGTH if item.command["type"] == "batch" else item.text_length for item in entries)
        self._text_offsets = list(itertools.accumulate(lengths, initial=0))

    def get_entries(self, batch: Batch) -> list[Entry]:
        return self.entries[batch.start:batch.end]

    def iterate_batches(self, previous: Batch | None, batch_size: int) -> Iterator[Batch]:
        """Yields the batches after `previous`, or all if it is None."""
        while (start := previous.end if previous else 0) < len(self.entries):
            end = bisect.bisect_right(self._text_offsets, self._text_offsets[start] + _MAX_BATCH_TEXT_LENGTH) - 1
            previous = make_next_batch(previous, max(1, min(batch_size, end - start)))
            yield previous
