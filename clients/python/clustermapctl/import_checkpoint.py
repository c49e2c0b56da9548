"""The cluster's record of the commands that an import has applied, which every machine and operator shares.

Each batch advances it by compare-and-swap. A run that lacks the progress of another, or a delayed request of an earlier
run, is therefore rejected at apply.

Its `file_digest` concatenates the digests of the incomplete files: those that have applied a batch under it, and have
not reached their end. A run removes only the digest of its own file, so the others resume even a closed checkpoint.
While one is incomplete, any file with an applied command may be its edit, and is never taken for a new import.
"""

import hashlib
import re
from typing import Any

from clustermap import Client, NotFoundError, RejectedError
from clustermap.transport import quote_segment
from clustermapctl import output
from clustermapctl.import_batches import DIGEST_LENGTH, Batch, ImportFile, build_command, combine_digests
from clustermapctl.import_preview import is_repetition_without_effect
from clustermapctl.operation import UsageError

_PATH = "/v1/checkpoints"
_LINEARIZABLE = {"consistency": "linearizable"}
# The service limits `file_digest` to 255 characters.
_MAX_INCOMPLETE_FILE_COUNT = 255 // DIGEST_LENGTH
# Two markers share the list with the digests, whose alphabet lacks their first characters. One stands for the
# incomplete files that did not fit. The other has the start of the digest of the file that has closed the checkpoint.
_UNLISTED_FILES_MARKER = "*" * DIGEST_LENGTH
_COMPLETED_FILE_PREFIX = "="


class CheckpointChangedError(Exception):
    """The batch was rejected, and the run must read the checkpoint again."""


class Checkpoint:
    """`item` is None before the first batch. `is_named` is true if the operator has given the id."""

    def __init__(self, client: Client, file: ImportFile, import_id: str, item: Any, is_named: bool) -> None:
        self._client = client
        self._file = file
        self._is_named = is_named
        self._is_foreign = False  # The service has said that the id belongs to another principal.
        self._version = item["version"] if item else 0
        self._is_closed = bool(item and item["closed"])
        self._incomplete_file_digests = _list_incomplete_files(item) if item else []
        self.id = import_id
        self.first_log_index: int = item["first_version"] if item else 0
        self.applied_digests = _list_applied_digests(file, item) if item else []
        self._prefix_hash = hashlib.sha256("".join(self.applied_digests).encode())

    def submit_batch(self, batch: Batch, is_forced: bool) -> Any:
        digests = "".join(batch.digests)
        self._prefix_hash.update(digests.encode())
        if self._file.file_digest not in self._incomplete_file_digests:
            self._incomplete_file_digests = _append_file_digest(self._incomplete_file_digests, self._file.file_digest)
        file_digests = self._incomplete_file_digests
        step = {"source": self._file.source, "file_digest": "".join(file_digests), "command_digests": digests}
        self._is_closed = False
        step["prefix_digest"] = self._prefix_hash.hexdigest()
        return self._submit_step(build_command(batch.entries, is_forced), step)

    def close(self) -> None:
        """It is a command of its own, so that a rerun still resumes if the last batch's response is lost."""
        other_digests = [digest for digest in self._incomplete_file_digests if digest != self._file.file_digest]
        if not self._is_closed or other_digests != self._incomplete_file_digests:
            if other_digests:
                other_digests = _append_file_digest(other_digests, _format_completed_file(self._file))
            step = {"closed": True, "file_digest": "".join(other_digests)}
            self._submit_step({"type": "batch", "commands": []}, step)

    def reload(self) -> "Checkpoint":
        """Call it after CheckpointChangedError."""
        if self._version or self._is_named:
            item = read_checkpoint(self._client, self.id)
            return Checkpoint(self._client, self._file, self.id, item, self._is_named)
        items = list_checkpoints(self._client) or []
        if any(item["id"] == self.id for item in items):
            return find_checkpoint(self._client, self._file, items)
        # A token with scoped_reads lists only its own imports, so it needs an id that no other file gets.
        id_prefix = f"import-{self._file.file_digest.encode().hex()}"
        if not self._is_foreign or self.id.startswith(id_prefix):
            raise UsageError(f"import {self.id} exists, and this token cannot read it; pass a new --request-id")
        return find_checkpoint(self._client, self._file, items, id_prefix)

    def _submit_step(self, command: Any, step: dict[str, Any]) -> Any:
        step = step | {"id": self.id, "if_version": self._version, "takes_over": self._is_named}
        try:
            result = self._client.submit_command(command | {"import": step})
        except RejectedError as error:
            self._is_foreign = error.field == "import.id" and not (self._version or self._is_named)
            if error.field == "import.if_version" or self._is_foreign:
                raise CheckpointChangedError from error
            raise
        self._version = result["log_index"]
        return result


def format_import_id(request_id: str) -> str:
    """A request id may have characters that a name must not."""
    is_name = re.fullmatch(r"\w[\w.:@+-]{0,127}", request_id, re.ASCII)
    return request_id if is_name else hashlib.sha256(request_id.encode()).hexdigest()


def list_checkpoints(client: Client) -> list[Any] | None:
    """Returns None if the active module is that of release 0.5."""
    try:
        return list(client.read_list(_PATH, _LINEARIZABLE)["items"])
    except NotFoundError:
        return None


def read_checkpoint(client: Client, import_id: str) -> Any:
    return client.read_json(f"{_PATH}/{quote_segment(import_id)}", _LINEARIZABLE)["item"]


def _is_prefix(file: ImportFile, item: Any) -> bool:
    return bool(combine_digests(file.digests[:item["applied_count"]]) == item["prefix_digest"])


def _split_digests(text: str) -> list[str]:
    return [text[offset:offset + DIGEST_LENGTH] for offset in range(0, len(text), DIGEST_LENGTH)]


def _append_file_digest(digests: list[str], digest: str) -> list[str]:
    # Index 0 is the original file, which is more likely to be run again than its oldest correction.
    if len(digests) >= _MAX_INCOMPLETE_FILE_COUNT:
        digests = [digests[0], _UNLISTED_FILES_MARKER, *digests[3:]]
    return [*digests, digest]


def _format_completed_file(file: ImportFile) -> str:
    return (_COMPLETED_FILE_PREFIX + file.file_digest)[:DIGEST_LENGTH]


def _list_incomplete_files(item: Any) -> list[str]:
    return [digest for digest in _split_digests(item["file_digest"]) if not digest.startswith(_COMPLETED_FILE_PREFIX)]


def _is_incomplete_file(file: ImportFile, item: Any) -> bool:
    return file.file_digest in _list_incomplete_files(item)


def _may_be_continued_by(file: ImportFile, item: Any) -> bool:
    is_completed_file = _format_completed_file(file) in _split_digests(item["file_digest"])
    return not item["closed"] or (bool(_list_incomplete_files(item)) and not is_completed_file)


def _is_digest_list_partial(item: Any) -> bool:
    return bool(len(item["command_digests"]) < item["applied_count"] * DIGEST_LENGTH)


def _count_common_commands(file: ImportFile, item: Any) -> int:
    return len(set(file.digests).intersection(_split_digests(item["command_digests"])))


def _list_applied_digests(file: ImportFile, item: Any) -> list[str]:
    if _is_prefix(file, item):
        return file.digests[:item["applied_count"]]
    digests = _split_digests(item["command_digests"])
    if combine_digests(digests) != item["prefix_digest"]:
        raise UsageError(
            f"the file does not start with the {item['applied_count']} commands that import {item['id']} has applied, "
            "and the cluster no longer lists them; remove them from the file, and pass a new --request-id"
        )
    return digests


def find_checkpoint(client: Client, file: ImportFile, items: list[Any], id_prefix: str = "import") -> Checkpoint:
    """Returns the import that `file` resumes, or a new one. `items` are all checkpoints.

    Raises UsageError if `file` has a command of an incomplete import, and may be either its edit or a new import.
    """
    candidate_items = [read_checkpoint(client, item["id"]) for item in items if _may_be_continued_by(file, item)]
    resumable_items = [
        item
        for item in candidate_items
        if _is_incomplete_file(file, item)
        or (not item["closed"] and item["source"] == file.source and _is_prefix(file, item))
    ]
    if resumable_items:
        item = max(resumable_items, key=lambda item: (_is_incomplete_file(file, item), item["applied_count"]))
        return Checkpoint(client, file, item["id"], item, is_named=False)
    related_items = [
        item
        for item in candidate_items
        if _count_common_commands(file, item) or (_is_digest_list_partial(item) and item["source"] == file.source)
    ]
    # An edited file must skip the common commands, an unrelated one must apply them, and only the operator knows which.
    for item in related_items:
        # Every correction leaves a closed import with an incomplete file, so that one asks only if the answer matters.
        if item["closed"] and len(related_items) == 1 and not _is_digest_list_partial(item):
            checkpoint = Checkpoint(client, file, item["id"], item, is_named=False)
            if is_repetition_without_effect(client, file, checkpoint.applied_digests):
                return checkpoint
        raise UsageError(
            f"the incomplete import of {item['source']} has applied commands of this file "
            f"({output.format_count(_count_common_commands(file, item), 'command')} at least); pass --request-id "
            f"{item['id']} to skip them; to apply the whole file, pass a new --request-id, or run `clustermapctl "
            f"checkpoint close {item['id']}`"
        )
    # Every run takes the next number, so only one of them, or one delayed request, applies its first batch under it.
    numbers = [int(match[1]) for item in items if (match := re.fullmatch(id_prefix + r"-(\d{1,18})", item["id"]))]
    return Checkpoint(client, file, f"{id_prefix}-{max(numbers, default=0) + 1}", None, is_named=False)
