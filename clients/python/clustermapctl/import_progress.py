"""Finds the batches that earlier runs of an import have applied, whatever their options were.

A batch's request id derives from the import's id, the batch's number and its commands. Releases up to 0.4.0 also
included --force. The earlier runs' batch sizes are unknown, so a resumed import looks up every possible batch where
the known ones end, and keeps the boundaries of those that are applied.
"""

import bisect
import concurrent.futures
import contextlib
import hashlib
import itertools
import zlib
from collections.abc import Iterable
from typing import Any

from clustermap import Client, NotFoundError, RefusedError, RejectedError
from clustermap.transport import encode_body
from clustermapctl.epochs import iterate_results
from clustermapctl.import_batches import Batch, BatchSplitter, build_command, make_next_batch
from clustermapctl.import_checkpoint import CheckpointChangedError, CheckpointUnsupportedError, ImportCheckpoint
from clustermapctl.import_log import ImportLog
from clustermapctl.operation import UsageError
from clustermapctl.order_condition import OrderConflictError, submit_unless_conflict
from clustermapctl.values import MAX_BATCH_SIZE

_LOOKUP_THREAD_COUNT = 8
_RESTART_HINT = "pass a new --request-id to apply the whole file, after removing the lines that are still in effect"
_ALL_BATCH_SIZES = range(1, MAX_BATCH_SIZE + 1)


def _get_end(batches: list[Batch]) -> int:
    return batches[-1].end


class ImportProgress:
    def __init__(self, client: Client, splitter: BatchSplitter, log: ImportLog) -> None:
        self._client = client
        self.splitter = splitter
        self._log = log
        self._encoded_commands = [encode_body(entry.command) for entry in splitter.entries]
        self._checkpoint = ImportCheckpoint(client, log.import_id, self._encoded_commands)
        self._non_creation_indexes = [
            index for index, entry in enumerate(splitter.entries) if entry.command["type"] != "daemon.create"
        ]
        self._applied_epochs: dict[Batch, int | None] = {}
        self._last_log_index = 0  # Of a result that precedes the next submission.
        self._has_checkpoints = True
        self._has_unlogged_batches = False  # Only the checkpoint shows that they are applied.
        self._checked_index = 0  # Without checkpoints: every applied batch up to it is known.

    def plan_batches(self, batch_size: int) -> list[Batch]:
        """Returns the batches up to the last applied one, and then the remaining entries in batches of `batch_size`."""
        batches: list[Batch] = []
        self.resolve_last_request()
        if not self._log.is_new:
            # Up to release 0.4.0, a run with another batch size started again at the first entry.
            sequences = map(self._extend_batches, self._find_continuations(None, _ALL_BATCH_SIZES))
            batches = max(sequences, key=_get_end, default=[])
        self._add_checkpoint_batches(batches)
        return [*batches, *self.splitter.iterate_batches(batches[-1] if batches else None, batch_size)]

    def resolve_last_request(self) -> None:
        """Cancels the request that an earlier run has left in flight, or logs that it is applied."""
        if self._log.unresolved_request_id:
            self._resolve_request(self._log.unresolved_request_id, self._log.unresolved_since_index)
            self._log.unresolved_request_id = None

    def has_applied_batch(self, batch_size: int) -> bool:
        """True if any principal has applied a batch of this file. For an id of release 0.4, which has no checkpoint."""
        if any(map(self.find_applied_epoch, self.plan_batches(batch_size))):
            return True
        try:
            self._read_other_batches(self._read_upgrade().get("checkpoint_start_index"))
        except CheckpointChangedError:
            return any(map(self.find_applied_epoch, self.plan_batches(batch_size)))
        return False

    def find_applied_epoch(self, batch: Batch) -> int | None:
        if batch not in self._applied_epochs and not self._log.is_new:
            prefixes = [self._make_prefix(batch, is_forced) for is_forced in (False, True)]
            epochs = itertools.chain(
                (self._read_attempts(prefix)[1] for prefix in prefixes),
                (self._find_logged_epoch(batch, prefix) for prefix in prefixes),
            )
            self._applied_epochs[batch] = next(filter(None, epochs), None)
        return self._applied_epochs.get(batch)

    def find_first_log_index(self) -> int:
        """Returns the log index of the earliest applied batch, or 0 if it is unknown."""
        return 0 if self._has_unlogged_batches else self._log.read_first_log_index()

    def submit_batch(self, batch: Batch, command: Any) -> Any:
        """`command` has those of the batch's entries that are still to be applied."""
        prefix = self._make_prefix(batch)
        request_id, applied_epoch = self._read_attempts(prefix)
        if applied_epoch is not None and self.find_applied_epoch(batch) is None:
            return {"epoch": applied_epoch}  # A concurrent run, or a delayed request, has applied it.
        self._log.record_submission(request_id, self._last_log_index or self._read_last_log_index())
        try:
            result = self._submit_with_condition(command, request_id, batch.end)
        except (RefusedError, RejectedError) as error:
            if error.command_index is not None or (isinstance(error, RejectedError) and error.code != "cancelled"):
                self._log.record_failure()
            raise
        self._last_log_index = result["log_index"]
        self._log.record_application(prefix, result["log_index"])
        return result

    def _submit_with_condition(self, command: Any, request_id: str, end_index: int) -> Any:
        import_number = zlib.crc32(encode_body(self._log.import_id))
        while True:
            if not (self._has_checkpoints and self._checkpoint.applied_count):
                with contextlib.suppress(NotFoundError):
                    self._check_finalization()
            if self._has_checkpoints:
                with contextlib.suppress(CheckpointUnsupportedError):
                    return self._checkpoint.submit_batch(command, request_id, end_index)
                self._has_checkpoints = False
                if self._log.is_new:
                    self._checked_index = self._read_last_log_index()
                self._read_other_batches()
            with contextlib.suppress(OrderConflictError):
                result = submit_unless_conflict(
                    self._client, command, request_id, self._checked_index, import_number=import_number
                )
                self._checked_index = result["log_index"]
                return result
            self._read_other_batches()

    def _check_finalization(self) -> None:
        """Only the audit trail has the batches that precede the finalization of an upgrade from release 0.4."""
        upgrade = self._read_upgrade()
        start_index = upgrade.get("checkpoint_start_index")
        self._has_checkpoints |= start_index is not None
        # A pending upgrade may be finalized before the next batch arrives.
        if self._has_checkpoints and not self._log.is_new and (start_index or upgrade["pending"]):
            self._read_other_batches(start_index)

    def _read_upgrade(self) -> Any:
        return self._client.read_json("/v1/upgrade", {"consistency": "linearizable"})

    def _read_other_batches(self, last_index: int | None = None) -> None:
        """Raises CheckpointChangedError if the audit trail has an unknown batch up to `last_index`, or its end."""
        indexes_by_prefix = self._log.indexes_by_prefix
        known_count = len(indexes_by_prefix)
        for result in iterate_results(self._client, self._checked_index + 1):
            if last_index is not None and result["log_index"] > last_index:
                break
            self._checked_index = result["log_index"]
            if result["status"] == "applied" and result["request_id"].startswith("import-"):
                indexes_by_prefix.setdefault(result["request_id"].rpartition("-")[0], result["log_index"])
        if len(indexes_by_prefix) > known_count:
            self._log.is_new = False
            self._applied_epochs.clear()
            raise CheckpointChangedError

    def _add_checkpoint_batches(self, batches: list[Batch]) -> None:
        """Extends `batches` to the checkpoint, and takes all up to it as applied."""
        if not (applied_count := self._checkpoint.applied_count):
            return
        self._has_unlogged_batches |= applied_count > (_get_end(batches) if batches else 0)
        for batch in self.splitter.iterate_batches(batches[-1] if batches else None, MAX_BATCH_SIZE):
            if batch.start < applied_count:
                batches.append(batch._replace(end=min(batch.end, applied_count)))
        epoch = self._client.read_json("/v1/flags", {"limit": 1, "consistency": "linearizable"})["epoch"]
        self._applied_epochs |= {batch: epoch for batch in batches if batch.end <= applied_count}

    def _read_last_log_index(self) -> int:
        with contextlib.suppress(NotFoundError):
            for result in self._client.read_json("/v1/commands", {"order": "desc", "limit": 1})["items"]:
                return int(result["log_index"])
        return 0

    def _resolve_request(self, request_id: str, since_index: int) -> None:
        """Logs `request_id` if it was applied for any principal. Its result would follow that of `since_index`."""
        # Otherwise it could be applied after this run has sent the same commands in another batch.
        own_result = self._client.cancel_command(request_id)
        if own_result["status"] == "applied":
            log_index: int | None = own_result["log_index"]
        else:
            log_index = self._search_audit_trail(request_id, since_index)
        if log_index is not None:
            self._log.record_application(request_id.rpartition("-")[0], log_index)

    def _search_audit_trail(self, request_id: str, since_index: int) -> int | None:
        """Returns the log index at which `request_id` was applied, if it was."""
        is_complete = since_index == 0
        for result in iterate_results(self._client, since_index):
            is_complete |= result["log_index"] == since_index
            if result["request_id"] == request_id and result["status"] == "applied":
                return int(result["log_index"])
        if not is_complete:
            raise UsageError(
                f"an earlier run may have applied request {request_id}, but the results from log index {since_index} "
                f"are trimmed or a restore has reverted them; {_RESTART_HINT}"
            )
        return None

    def _find_logged_epoch(self, batch: Batch, prefix: str) -> int | None:
        """The audit trail has the results of every principal."""
        if (log_index := self._log.indexes_by_prefix.get(prefix)) is None:
            return None
        parameters = {"since": log_index, "limit": 1, "consistency": "linearizable"}
        for result in self._client.read_json("/v1/commands", parameters)["items"]:
            if result["log_index"] == log_index and result["request_id"].startswith(prefix):
                return int(result["epoch"])
        raise UsageError(
            f"an earlier run applied the commands from line {self.splitter.entries[batch.start].line_number}, but "
            f"their result is trimmed or a restore has reverted them; {_RESTART_HINT}"
        )

    def _extend_batches(self, batches: list[Batch]) -> list[Batch]:
        likely_sizes = {MAX_BATCH_SIZE}
        while True:
            last_batch = batches[-1]
            likely_sizes.add(last_batch.end - last_batch.start)
            continuations = self._find_continuations(last_batch, likely_sizes)
            if not (continuations := continuations or self._find_continuations(last_batch, _ALL_BATCH_SIZES)):
                return batches
            longest_continuation = max(continuations, key=_get_end)
            batches += longest_continuation

    def _find_continuations(self, previous: Batch | None, batch_sizes: Iterable[int]) -> list[list[Batch]]:
        """Returns the sequences of batches that directly follow `previous` and end with an applied one."""
        candidates = {
            sequence[-1]: sequence for size in batch_sizes for sequence in self._list_candidates(previous, size)
        }
        executor = concurrent.futures.ThreadPoolExecutor(_LOOKUP_THREAD_COUNT)
        try:
            epochs = list(executor.map(self.find_applied_epoch, candidates))
        finally:
            executor.shutdown(wait=False, cancel_futures=True)
        return [sequence for sequence, epoch in zip(candidates.values(), epochs) if epoch is not None]

    def _list_candidates(self, previous: Batch | None, batch_size: int) -> list[list[Batch]]:
        candidates = []
        # This one ignores the limit on the text's length, because a correction can move that boundary.
        if (batch := make_next_batch(previous, batch_size)).end <= len(self.splitter.entries):
            if batch_size == 1 or self.splitter.entries[batch.start].command["type"] != "batch":
                candidates.append([batch])
        # A batch that only creates existing daemons is not sent, so it has no result although later ones may.
        index = bisect.bisect_left(self._non_creation_indexes, batch.start)
        required_end = self._non_creation_indexes[index] + 1 if index < len(self._non_creation_indexes) else 0
        sequence = []
        for batch in self.splitter.iterate_batches(previous, batch_size):
            sequence.append(batch)
            if len(sequence) == 1 or batch.end >= required_end:
                candidates.append(sequence.copy())
            if batch.end >= required_end:
                break
        return candidates

    def _make_prefix(self, batch: Batch, is_forced: bool = False) -> str:
        """Hashes the JSON of [import id, batch number, command], joined from commands that are encoded once."""
        if (entry := self.splitter.entries[batch.start]).command["type"] == "batch":
            body = encode_body(build_command([entry], is_forced))
        else:
            commands = b",".join(self._encoded_commands[batch.start:batch.end])
            body = b'{"type":"batch","commands":[%s]%s}' % (commands, b',"force":true' if is_forced else b"")
        digest = hashlib.sha256(b"[%s,%d,%s]" % (encode_body(self._log.import_id), batch.number, body))
        return f"import-{digest.hexdigest()[:24]}"

    def _read_attempts(self, request_id_prefix: str) -> tuple[str, int | None]:
        """Returns the first request id that has no result, and the epoch of the last applied attempt, if any."""
        attempt_index, applied_epoch = 0, None
        while True:
            request_id = f"{request_id_prefix}-{attempt_index}"
            try:
                result = self._client.read_json(f"/v1/commands/{request_id}", {"consistency": "linearizable"})
            except NotFoundError:
                return request_id, applied_epoch
            applied_epoch = result.get("epoch", applied_epoch)
            # A later run may have another principal.
            if "epoch" in result and request_id_prefix not in self._log.indexes_by_prefix:
                self._log.record_application(request_id_prefix, result["log_index"])
            attempt_index += 1
