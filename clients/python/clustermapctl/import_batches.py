"""Identifies the commands of an import, and divides those that are not applied yet into batches."""

import base64
import collections
import hashlib
import json
import os
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from clustermapctl.command_files import Entry, flatten_commands
from clustermapctl.values import MAX_BATCH_SIZE

DIGEST_LENGTH = 8
# Keeps a batch below the server's limits of 1 MiB and 150,000 JSON values.
MAX_BATCH_TEXT_LENGTH = 256 << 10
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
        batches: list[Batch] = []
        text_length = 0
        for index, entry, digests in self.iterate_pending_entries(applied_digests):
            length = MAX_BATCH_TEXT_LENGTH + 1 if entry.command["type"] == "batch" else entry.text_length
            text_length += length
            if not batches or len(batches[-1].digests) >= batch_size or text_length > MAX_BATCH_TEXT_LENGTH:
                batches.append(Batch([], [], index, index))
                text_length = length
            batches[-1].entries.extend([] if is_in_map(entry.command) else [entry])
            # The service names the line of a batch that is too long.
            batches[-1].digests.extend(digests[:MAX_BATCH_SIZE])
            batches[-1] = batches[-1]._replace(end_index=index + 1)
        return batches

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
