"""The checkpoint of an import that the module of release 0.5 applies or has begun. Only that release needs this file.

Its text is "KEY:ENTRY_COUNT:ENTRIES_DIGEST", for the leading entries that are applied. With --request-id, the key is
the digest of that id. That module lists no keys, so the other imports take consecutive ones, and a file is compared
with all of them, whatever its name. Their text continues with ":STATE:START_LOG_INDEX:FILE_NAME". The state is the
digest of the only file that has run, or a constant from below. Their batches follow the log index.
"""

import contextlib
import hashlib
import itertools
import json
import re
from collections.abc import Callable
from typing import Any

from clustermap import Client, RefusedError, RejectedError
from clustermap.transport import encode_body
from clustermapctl import epochs
from clustermapctl.command_files import flatten_commands
from clustermapctl.import_batches import Batch, ImportFile, build_command, compute_command_digest
from clustermapctl.import_checkpoint import CheckpointChangedError

_DIGEST_LENGTH = 24
_MAX_FILE_NAME_LENGTH = 120
FILE_ID_PREFIX = "file:"
# Every file that has run has reached its end.
_COMPLETE = "complete"
# A file has reached its end, and another has not. Any file with that name may be an edit of the other one.
_SUPERSEDED = "superseded"
# Replaces the digest while several files have run and none has reached its end.
_SEVERAL_FILES = "several"


class LegacyCheckpoint:
    """Has the interface of Checkpoint."""

    def __init__(self, client: Client, file: ImportFile, request_id: str | None, key: str) -> None:
        self._client = client
        self._file = file
        self._request_id = request_id
        self._key = key
        self.text = self._read_text()
        _, count_text, _, self._state, index_text, file_name = (self.text.split(":") + [""] * 6)[:6]
        own_name = re.sub(r"[^\w.@+-]", "_", file.source, flags=re.ASCII)[:_MAX_FILE_NAME_LENGTH]
        self._file_name = file_name or own_name
        self._start_log_index = int(index_text) if index_text.isdecimal() else 0
        self.id = request_id or FILE_ID_PREFIX + self._file_name
        self.first_log_index = 0
        self.is_same_file = self._state == file.file_digest
        self.is_same_name = self._file_name == own_name
        self._hash, self._hashed_count = hashlib.sha256(encode_body(self.id)), 0
        count = min(int(count_text), len(file.entries)) if count_text.isdecimal() else 0
        is_prefix = self.text.startswith(self._format_text(count))
        self._is_repetition = is_prefix and count == len(file.entries)
        # The file may be an edited one, or the repetition of one whose last response was lost.
        self.is_ambiguous = self._state == _SUPERSEDED or (bool(self.text) and is_prefix == (self._state == _COMPLETE))
        self.is_ambiguous |= not (self.is_same_file or self.is_same_name)
        self._is_only_file = self._state in ("", _COMPLETE, file.file_digest)
        applied_entries = file.entries[:count] if is_prefix and not self.is_ambiguous else []
        self.applied_digests = file.digests[:len(list(flatten_commands(entry.command for entry in applied_entries)))]

    def submit_batch(self, batch: Batch, is_forced: bool) -> Any:
        if not batch.entries:
            return {"epoch": self._client.get_status()["epoch"]}
        text = self._format_text(batch.end_index)
        if not self._request_id:
            if self._state in ("", _COMPLETE):
                results = self._client.list_commands(order="desc", limit=1)["items"]
                self._start_log_index = results[0]["log_index"] if results else 0
            if batch.end_index == len(self._file.entries):
                self._state = _COMPLETE if self._is_only_file else _SUPERSEDED
            else:
                self._state = self._file.file_digest if self._is_only_file else _SEVERAL_FILES
            text += f":{self._state}:{self._start_log_index}:{self._file_name}"
        fields = {"checkpoint": text} | ({"if_checkpoint": self.text} if self.text else {})
        try:
            result = self._client.submit_command(build_command(batch.entries, is_forced) | fields)
        except RejectedError as error:
            if error.field == "if_checkpoint":
                raise CheckpointChangedError from error
            raise
        self.text = text
        return result

    def close(self) -> None:
        """The last batch has done that."""

    def may_have_applied_file(self) -> bool:
        """True if the import is complete with exactly this file, or is incomplete and may have one of its commands."""
        if self._state == _COMPLETE:
            return self._is_repetition
        digests = self._read_applied_digests()
        return digests is None or not digests.isdisjoint(self._file.digests)

    def _read_applied_digests(self) -> set[str] | None:
        """Returns None if the audit trail no longer has one of the batches, or hides its body."""
        digests: set[str] = set()
        text = ""
        with contextlib.suppress(RefusedError):
            for result in epochs.iterate_results(self._client, self._start_log_index + 1):
                if result["status"] != "applied" or f'"{self._key}:' not in result["body"]:
                    continue
                batch = json.loads(result["body"])
                previous_text = batch.get("if_checkpoint", "")
                is_first = not previous_text or f":{_COMPLETE}:" in previous_text
                is_own_batch = batch.get("checkpoint", "").startswith(f"{self._key}:")
                if not is_own_batch or not (is_first or previous_text == text):
                    continue
                digests = (set() if is_first else digests) | set(map(compute_command_digest, batch["commands"]))
                if (text := batch["checkpoint"]) == self.text:
                    return digests
        return None

    def _read_text(self) -> str:
        """Only the error of a failed condition shows it. The import's own first batch reports a refusal."""
        probe = build_command(self._file.entries[:1], is_forced=False)
        with contextlib.suppress(RefusedError):
            try:
                self._client.preview_command(probe | {"checkpoint": f"{self._key}:0", "if_checkpoint": "none"})
            except RejectedError as error:
                if error.field == "if_checkpoint":
                    return error.message.split("'")[1]
        return ""

    def _format_text(self, count: int) -> str:
        if count < self._hashed_count:
            self._hash, self._hashed_count = hashlib.sha256(encode_body(self.id)), 0
        for entry in self._file.entries[self._hashed_count:count]:
            self._hash.update(encode_body(entry.command))
        self._hashed_count = count
        return f"{self._key}:{count}:{self._hash.hexdigest()[:_DIGEST_LENGTH]}"


def find_legacy_checkpoint(
    client: Client, file: ImportFile, request_id: str | None, is_closed: Callable[[str], bool]
) -> LegacyCheckpoint:
    """Returns the import that `file` resumes or may repeat, or else a new one. `is_closed` takes an import's id."""
    if request_id:
        key = hashlib.sha256(encode_body(request_id)).hexdigest()[:_DIGEST_LENGTH]
        return LegacyCheckpoint(client, file, request_id, key)
    checkpoints = []
    for number in itertools.count(1):
        if not (unused := LegacyCheckpoint(client, file, None, f"import-{number}")).text:
            break
        checkpoints.append(unused)
    checkpoints = [item for item in checkpoints if not is_closed(item.id)]
    own_checkpoints = [item for item in checkpoints if item.is_same_file or item.is_same_name]
    own = max(own_checkpoints, key=lambda item: item.is_same_file, default=unused)
    if own.applied_digests or own.is_ambiguous:
        return own
    return next((item for item in checkpoints if item is not own and item.may_have_applied_file()), own)
