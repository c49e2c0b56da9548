"""The local files of an incomplete import."""

import contextlib
import fcntl
import functools
import glob
import hashlib
import os
import re
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from clustermap.transport import encode_body, generate_request_id
from clustermapctl import output
from clustermapctl.import_batches import Batch
from clustermapctl.operation import Invocation, UsageError


def _compute_digest(values: list[Any]) -> str:
    return hashlib.sha256(encode_body(values)).hexdigest()


class _LoggedBatch(NamedTuple):
    command_range: range
    is_in_file: bool


class ImportLog:
    """Supplements the cluster's results, which belong to one principal, are trimmed, and omit a request in flight.

    Each line is "sent REQUEST_ID LOG_INDEX", with the index of an earlier result or 0, or "applied REQUEST_ID_PREFIX
    LOG_INDEX". "batch START END DIGEST" precedes "sent", and "completed REQUEST_ID_PREFIX" follows the success of a
    file that has the batch. "started DIGEST" precedes "batch", and has the digest of the whole file. So have
    "failed DIGEST", which follows the failure of one of its lines, and "finished DIGEST", which follows its success.
    If `is_new`, no earlier run had the id.
    """

    def __init__(self, path: str, import_id: str, is_new: bool, commands: list[Any]) -> None:
        self.path = path
        self._commands = commands
        self._batch_lines = ""
        self.import_id = import_id
        self.is_new = is_new
        self.is_complete = False
        match = re.search(r"sent ([\w-]+) (\d+)\n\Z", self._read_text(), re.ASCII)
        self.unresolved_request_id = match[1] if match else None
        self.unresolved_since_index = int(match[2]) if match else 0
        self.indexes_by_prefix = dict(self._read_applications())

    @functools.cached_property
    def _file_digest(self) -> str:
        return _compute_digest(self._commands)

    def begin_batch(self, batch: Batch) -> None:
        """The following submissions are those of `batch`."""
        digest = _compute_digest(self._commands[batch.start:batch.end])
        self._batch_lines = f"started {self._file_digest}\nbatch {batch.start} {batch.end} {digest}\n"

    def record_submission(self, request_id: str, since_index: int) -> None:
        self._append_line(f"{self._batch_lines}sent {request_id} {since_index}")

    def record_application(self, request_id_prefix: str, log_index: int) -> None:
        self.indexes_by_prefix[request_id_prefix] = log_index
        self._append_line(f"applied {request_id_prefix} {log_index}")

    def record_failure(self) -> None:
        """The last submission is not applied because of its commands, so the next file may be their correction."""
        self._append_line(f"failed {self._file_digest}")

    def record_completion(self) -> None:
        lines = [f"completed {prefix}" for prefix, batch in self._read_batches().items() if batch.is_in_file]
        self._append_line("\n".join([*lines, f"finished {self._file_digest}"]))

    def has_progress(self) -> bool:
        """True if a batch is applied and not completed."""
        return not self._read_batches().keys().isdisjoint(dict(self._read_applications()))

    def has_unresolved_batch(self) -> bool:
        """True if this file has the batch of `unresolved_request_id`."""
        batch = self._read_batches().get((self.unresolved_request_id or "").rpartition("-")[0])
        return batch is not None and batch.is_in_file

    def list_common_ranges(self) -> list[range]:
        """Returns the command indexes of each applied, uncompleted batch that this file has."""
        return [
            batch.command_range
            for prefix, batch in self._read_batches().items()
            if batch.is_in_file and prefix in self.indexes_by_prefix
        ]

    def is_unused(self) -> bool:
        """True if it has no batch that a new import with its id could take for one of its own."""
        return not self.has_progress() and "\nfinished " not in self._read_text()

    def list_incomplete_files(self) -> set[str]:
        """Returns the digests of the files that have not succeeded. A success supersedes those with a failed line."""
        events_by_digest: dict[str, str] = {}
        has_application = False
        for event, digest in re.findall(r"(applied|started|failed|finished) (\S+)[ \n]", self._read_text()):
            if event == "applied":
                has_application = True
                continue
            if not has_application:
                events_by_digest.clear()
            events_by_digest[digest] = event
            if event == "finished":
                events_by_digest = {key: value for key, value in events_by_digest.items() if value == "started"}
        return set(events_by_digest)

    def has_same_file(self) -> bool:
        return self._file_digest in self.list_incomplete_files()

    def compute_rank(self) -> tuple[int, ...]:
        """Orders the logs that this file may resume. Empty if it may not resume this one."""
        batches = self._read_batches()
        applied_batches = [batch for prefix, batch in batches.items() if prefix in self.indexes_by_prefix]
        applied_ranges = [batch.command_range for batch in applied_batches if batch.is_in_file]
        starts = {command_range.start for command_range in applied_ranges}
        other_starts = {batch.command_range.start for batch in applied_batches if not batch.is_in_file}
        match_count = sum(batch.is_in_file for batch in batches.values())
        is_repetition = bool(self.indexes_by_prefix) and self.has_same_file()
        # After an edit of a batch that was in flight, both versions may be applied, and they have the same start.
        if not is_repetition and (not match_count or (other_starts and other_starts.isdisjoint(starts))):
            return ()
        first_index = min(starts, default=len(self._commands))
        return (is_repetition, -first_index, sum(map(len, applied_ranges)), match_count, -len(batches))

    def read_first_log_index(self) -> int:
        """Returns 0 if no batch is applied."""
        return min((log_index for _, log_index in self._read_applications()), default=0)

    def try_lock(self, open_files: contextlib.ExitStack) -> bool:
        """Returns False if another process has the lock. It ends with `open_files`."""
        try:
            fcntl.flock(open_files.enter_context(open(self.path, "ab")), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            return not isinstance(error, BlockingIOError)
        return True

    def _read_batches(self) -> dict[str, _LoggedBatch]:
        """By request id prefix, each batch that is sent and not completed."""
        text = self._read_text()
        completed_prefixes = set(re.findall(r"completed (\S+)\n", text))
        return {
            prefix: self._match_batch(int(start), int(end), digest)
            for start, end, digest, prefix in re.findall(r"batch (\d+) (\d+) (\w+)\nsent (\S+)-\d+ ", text)
            if prefix not in completed_prefixes
        }

    def _match_batch(self, start: int, end: int, digest: str) -> _LoggedBatch:
        return _LoggedBatch(range(start, end), _compute_digest(self._commands[start:end]) == digest)

    def _read_applications(self) -> list[tuple[str, int]]:
        return [(prefix, int(index)) for prefix, index in re.findall(r"applied (\S+) (\d+)\n", self._read_text())]

    def _read_text(self) -> str:
        with contextlib.suppress(OSError), open(self.path, encoding="ascii", errors="replace") as file:
            return file.read()
        return ""

    def _append_line(self, line: str) -> None:
        # An import with --request-id needs no writable directory.
        with contextlib.suppress(OSError), open(self.path, "a", encoding="ascii") as file:
            file.write(f"{line}\n")


def _select_link(
    logs_by_link: dict[str, ImportLog],
    open_files: contextlib.ExitStack,
    may_adopt_link: Callable[[str], bool],
    may_repeat_batches: Callable[[ImportLog], bool],
) -> str | None:
    """Returns the link of the import that this file resumes. Unrelated files may have one path, such as "-"."""
    ranks = [(rank, link) for link, log in logs_by_link.items() if (rank := log.compute_rank())]
    for _, link in sorted(ranks, reverse=True):
        # A running import has not failed, so another file is not its correction.
        if logs_by_link[link].try_lock(open_files) or logs_by_link[link].has_same_file():
            return link
    # An edited file must skip the common batches, an unrelated one must apply them, and the two are indistinguishable.
    for link, log in logs_by_link.items():
        with contextlib.ExitStack() as lock:
            has_common_batch = log.list_common_ranges() or log.has_unresolved_batch()
            if has_common_batch and log.try_lock(lock) and not may_repeat_batches(log):
                raise UsageError(
                    "the file has some, but not all, of the batches that a stopped import from this path has applied; "
                    f"pass --request-id {log.import_id} and that import's --batch-size to skip the unchanged batches; "
                    f"to apply the whole file, pass a new --request-id or delete {link}"
                )
    # The first batch may have been corrected, and release 0.4 has no log.
    for link, log in logs_by_link.items():
        with contextlib.ExitStack() as lock:
            if log.is_unused() and log.try_lock(lock) and may_adopt_link(link):
                open_files.push(lock.pop_all())
                return link
    return None


@contextlib.contextmanager
def open_import_log(
    invocation: Invocation,
    commands: list[Any],
    may_adopt_log: Callable[[ImportLog, bool], bool],
    may_repeat_batches: Callable[[ImportLog], bool],
) -> Iterator[ImportLog]:
    """The id is --request-id, or else one that is stored until the import of this file to this cluster succeeds.

    `may_adopt_log` decides on an unused log. Its second argument is true if release 0.4 has stored the id.
    `may_repeat_batches` decides on a stopped import that the file does not resume, although they have a common batch.
    """
    directory = os.path.join(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "clustermapctl")
    new_id = generate_request_id()

    def make_path(prefix: str, name: str) -> str:
        return os.path.join(directory, f"{prefix}-{_compute_digest([invocation.client.config.cluster_id, name])}")

    def read_log(import_id: str) -> ImportLog:
        return ImportLog(make_path("progress", import_id), import_id, import_id == new_id, commands)

    log, link_path = read_log(invocation.options.request_id or new_id), None
    with contextlib.ExitStack() as open_files:
        try:
            os.makedirs(directory, exist_ok=True)
            if log.is_new:
                link_prefix, logs_by_link = make_path("import", os.path.abspath(invocation.options.file)), {}
                for link in sorted(glob.glob(f"{glob.escape(link_prefix)}*")):
                    with contextlib.suppress(FileNotFoundError):
                        logs_by_link[link] = read_log(os.readlink(link))
                link_path = _select_link(
                    logs_by_link,
                    open_files,
                    lambda link: may_adopt_log(logs_by_link[link], link == link_prefix),
                    may_repeat_batches,
                )
                if link_path:
                    log = logs_by_link[link_path]
                else:
                    log.try_lock(open_files)
                    # A symbolic link is created together with its contents, in one atomic step.
                    os.symlink(new_id, link_path := f"{link_prefix}-{new_id}")
        except OSError as error:
            if log.is_new:
                hint = f"to resume, pass --request-id {new_id}"
                output.print_diagnostic(f"warning: {directory}: {error.strerror}; {hint}")
        yield log
        if log.is_complete:
            log.record_completion()
            is_needed = log.has_progress() or log.list_incomplete_files()
            for path in filter(None, [] if is_needed else [link_path, log.path]):
                if os.path.lexists(path):
                    os.remove(path)
