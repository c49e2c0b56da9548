"""The checkpoint of an import that the module of release 0.5 applies or has begun. Only that release needs this file.

Its text is "ID_DIGEST:ENTRY_COUNT:ENTRIES_DIGEST", for the leading entries that are applied. Without --request-id,
the id is the name of the file, and a fourth part is the digest of the only file that has run, or a state from below.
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
FILE_ID_PREFIX = "file:"
# Every file that has run has reached its end.
_COMPLETE = "complete"
# A file has reached its end, and another has not. Any file with that name may be an edit of the other one.
_SUPERSEDED = "superseded"
# Replaces the digest while several files have run and none has reached its end.
_SEVERAL_FILES = "several"


class LegacyCheckpoint:
    """Has the interface of Checkpoint."""

    def __init__(self, client: Client, file: ImportFile, request_id: str | None) -> None:
        self._client = client
        self._file = file
        self._request_id = request_id
        self.id = request_id or FILE_ID_PREFIX + file.source
        self.first_log_index = 0
        self._hash, self._hashed_count = hashlib.sha256(encode_body(self.id)), 0
        self._name = self._hash.hexdigest()[:_DIGEST_LENGTH]
        self._text = self._read_text()
        _, count_text, _, state = (self._text.split(":") + [""] * 4)[:4]
        is_complete = state == _COMPLETE
        count = min(int(count_text), len(file.entries)) if count_text.isdecimal() else 0
        is_prefix = self._text.startswith(self._format_text(count))
        # The file may be an edited one, or the repetition of one whose last response was lost.
        self.is_ambiguous = state == _SUPERSEDED or (bool(self._text) and is_prefix == is_complete)
        self._is_only_file = state in ("", _COMPLETE, file.file_digest)
        applied_entries = file.entries[:count] if is_prefix and not self.is_ambiguous else []
        self.applied_digests = file.digests[:len(list(flatten_commands(entry.command for entry in applied_entries)))]

    def submit_batch(self, batch: Batch, is_forced: bool) -> Any:
        if not batch.entries:
            return {"epoch": self._client.get_status()["epoch"]}
        if batch.end_index == len(self._file.entries):
            state = _COMPLETE if self._is_only_file else _SUPERSEDED
        else:
            state = self._file.file_digest if self._is_only_file else _SEVERAL_FILES
        fields = {"checkpoint": self._format_text(batch.end_index) + ("" if self._request_id else f":{state}")}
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
