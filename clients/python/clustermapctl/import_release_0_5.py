"""The checkpoint of an import that the module of release 0.5 applies or has begun. Only that release needs this file.

Its text is "ID_DIGEST:ENTRY_COUNT:ENTRIES_DIGEST", for the leading entries that are applied.
"""

import contextlib
import hashlib
from typing import Any

from clustermap import Client, RefusedError, RejectedError
from clustermap.transport import encode_body
from clustermapctl.command_files import flatten_commands
from clustermapctl.import_batches import Batch, ImportFile, build_command
from clustermapctl.import_checkpoint import CheckpointChangedError

_DIGEST_LENGTH = 24
# Follows the text after the last batch of an import without --request-id, whose id is the name of its file.
_COMPLETION_SUFFIX = ":complete"


class LegacyCheckpoint:
    """Has the interface of Checkpoint."""

    def __init__(self, client: Client, file: ImportFile, request_id: str | None) -> None:
        self._client = client
        self._file = file
        self._request_id = request_id
        self.id = request_id or f"file:{file.source}"
        self.first_log_index = 0
        self._hash, self._hashed_count = hashlib.sha256(encode_body(self.id)), 0
        self._name = self._hash.hexdigest()[:_DIGEST_LENGTH]
        self._text = self._read_text()
        is_complete = self._text.endswith(_COMPLETION_SUFFIX)
        count_text = self._text.split(":")[1] if self._text else ""
        count = min(int(count_text), len(file.entries)) if count_text.isdecimal() else 0
        is_prefix = self._text.removesuffix(_COMPLETION_SUFFIX) == self._format_text(count)
        # The file may be an edited one, or the repetition of one whose last response was lost.
        self.is_ambiguous = bool(self._text) and is_prefix == is_complete
        applied_entries = file.entries[:count] if is_prefix and not is_complete else []
        self._resumed_count = len(applied_entries)
        self.applied_digests = file.digests[:len(list(flatten_commands(entry.command for entry in applied_entries)))]

    def submit_batch(self, batch: Batch, is_forced: bool) -> Any:
        if not batch.entries:
            return {"epoch": self._client.get_status()["epoch"]}
        is_last = batch.end_index == len(self._file.entries) and not self._request_id
        # Another file may have applied the resumed entries. With their text, its rerun is ambiguous instead of new.
        count = self._resumed_count if is_last and self._resumed_count else batch.end_index
        fields = {"checkpoint": self._format_text(count) + _COMPLETION_SUFFIX * is_last}
        fields |= {"if_checkpoint": self._text} if self._text else {}
        try:
            result = self._client.submit_command(build_command(batch.entries, is_forced) | fields)
        except RejectedError as error:
            if error.field == "if_checkpoint":
                raise CheckpointChangedError from error
            raise
        self._text = fields["checkpoint"]
        return result

    def close(self) -> None:
        """The last batch has done that."""

    def reload(self) -> "LegacyCheckpoint":
        return LegacyCheckpoint(self._client, self._file, self._request_id)

    def _read_text(self) -> str:
        """Only the error of a failed condition shows it. The import's own first batch reports a refusal."""
        probe = build_command(self._file.entries[:1], is_forced=False)
        with contextlib.suppress(RefusedError):
            try:
                self._client.preview_command(probe | {"checkpoint": f"{self._name}:0", "if_checkpoint": "none"})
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
        return f"{self._name}:{count}:{self._hash.hexdigest()[:_DIGEST_LENGTH]}"
