"""Identifies the commands of an import, and divides those that are not applied yet into batches."""

import base64
import collections
import hashlib
import json
import os
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from clustermapctl.command_files import Entry, flatten_commands, split_requests
from clustermapctl.values import MAX_BATCH_SIZE

DIGEST_LENGTH = 8
_MAX_SOURCE_LENGTH = 200


def _compute_short_digest(text: str) -> str:
    return base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode()[:DIGEST_LENGTH]


def compute_command_digest(command: Any) -> str:
    """Neither the order of the fields, nor `force`, nor the spelling of a number makes it another command."""
    fields = {
        name: int(value) if isinstance(value, float) and value.is_integer() else value
        for name, value in command.items()
        if name != "force"
    }
    return _compute_short_digest(json.dumps(fields, sort_keys=True))


def combine_digests(digests: Iterable[str]) -> str:
    return hashlib.sha256("".join(digests).encode()).hexdigest()


class Batch(NamedTuple):
    """`digests` also cover the commands that need not be sent. The indexes bound its entries in the file."""

    entries: list[Entry]
    digests: list[str]
    start_index: int
    end_index: int


def build_command(entries: list[Entry], is_forced: bool) -> Any:
    command = {"type": "batch", "commands": [entry.command for entry in entries]}
    if entries and entries[0].command["type"] == "batch":
        command = entries[0].command
    return command | {"force": True} if is_forced else command


class ImportFile:
    """`source` is the file's name without its directory, which differs between machines."""

    def __init__(self, path: str, entries: list[Entry]) -> None:
        self.source = json.dumps(os.path.basename(path))[1:-1][:_MAX_SOURCE_LENGTH]
        self.entries = entries
        self.digests = list(map(compute_command_digest, flatten_commands(entry.command for entry in entries)))
        self.file_digest = _compute_short_digest("".join(self.digests))

    def split_batches(
        self, applied_digests: list[str], batch_size: int, is_in_map: Callable[[Any], bool]
    ) -> list[Batch]:
        """Batches do not nest, so a batch in the file is sent alone. A command that `is_in_map` is not sent."""
        pending_entries = self.iterate_pending_entries(applied_digests)
        return [
            Batch(
                [entry for _, entry, _ in group if not is_in_map(entry.command)],
                # The service names the line of a batch that is too long.
                [digest for _, _, digests in group for digest in digests[:MAX_BATCH_SIZE]],
                group[0][0],
                group[-1][0] + 1,
            )
            for group in split_requests(pending_entries, lambda item: item[1].command, batch_size)
        ]

    def iterate_pending_entries(self, applied_digests: list[str]) -> Iterator[tuple[int, Entry, list[str]]]:
        """Each applied digest accounts for the first command that has it, so a line that the file repeats stays."""
        applied_counts = collections.Counter(applied_digests)
        digests = iter(self.digests)
        for index, entry in enumerate(self.entries):
            commands = list(flatten_commands([entry.command]))
            pending_commands, pending_digests = [], []
            for command, digest in zip(commands, digests):
                if applied_counts[digest]:
                    applied_counts[digest] -= 1
                else:
                    pending_commands.append(command)
                    pending_digests.append(digest)
            if len(pending_commands) == len(commands):
                yield index, entry, pending_digests
            elif pending_commands:
                yield index, entry._replace(command=entry.command | {"commands": pending_commands}), pending_digests
