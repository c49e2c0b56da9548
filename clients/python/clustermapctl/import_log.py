"""The local files of an incomplete import."""

import contextlib
import fcntl
import glob
import hashlib
import os
import re
from collections.abc import Iterator
from typing import Any

from clustermap.transport import encode_body, generate_request_id
from clustermapctl import output
from clustermapctl.import_batches import Batch
from clustermapctl.operation import Invocation


def _compute_digest(values: list[Any]) -> str:
    return hashlib.sha256(encode_body(values)).hexdigest()


class ImportLog:
    """Supplements the cluster's results, which belong to one principal, are trimmed, and omit a request in flight.

    Each line is "sent REQUEST_ID LOG_INDEX", with the index of an earlier result or 0, or "applied REQUEST_ID_PREFIX
    LOG_INDEX". "batch START END DIGEST" precedes "sent", and "completed REQUEST_ID_PREFIX" follows the success of a
    file that has the batch. If `is_new`, no earlier run had the id.
    """

    def __init__(self, path: str, import_id: str, is_new: bool, commands: list[Any]) -> None:
        self.path = path
        self._commands = commands
        self._batch_line = ""
        self.import_id = import_id
        self.is_new = is_new
        self.is_complete = False
        match = re.search(r"sent ([\w-]+) (\d+)\n\Z", self._read_text(), re.ASCII)
        self.unresolved_request_id = match[1] if match else None
        self.unresolved_since_index = int(match[2]) if match else 0
        self.indexes_by_prefix = dict(self._read_applications())

    def begin_batch(self, batch: Batch) -> None:
        """The following submissions are those of `batch`."""
        self._batch_line = f"batch {batch.start} {batch.end} {_compute_digest(self._commands[batch.start:batch.end])}\n"

    def record_submission(self, request_id: str, since_index: int) -> None:
        self._append_line(f"{self._batch_line}sent {request_id} {since_index}")

    def record_application(self, request_id_prefix: str, log_index: int) -> None:
        self.indexes_by_prefix[request_id_prefix] = log_index
        self._append_line(f"applied {request_id_prefix} {log_index}")

    def record_completion(self) -> None:
        for prefix, command_range in self.match_batches().items():
            if command_range:
                self._append_line(f"completed {prefix}")

    def match_batches(self) -> dict[str, range]:
        """By request id prefix, the range of each batch that is sent and not completed; empty if this file lacks it."""
        text = self._read_text()
        completed_prefixes = set(re.findall(r"completed (\S+)\n", text))
        return {
            prefix: self._match_range(int(start), int(end), digest)
            for start, end, digest, prefix in re.findall(r"batch (\d+) (\d+) (\w+)\nsent (\S+)-\d+ ", text)
            if prefix not in completed_prefixes
        }

    def has_progress(self) -> bool:
        """True if a batch is applied and not completed."""
        return not self.match_batches().keys().isdisjoint(dict(self._read_applications()))

    def compute_rank(self) -> tuple[int, ...]:
        """Orders the logs that this file may resume. Empty if the file has no batch of this one."""
        ranges_by_prefix = self.match_batches()
        matches = {prefix: match for prefix, match in ranges_by_prefix.items() if match}
        applied_ranges = [match for prefix, match in matches.items() if prefix in self.indexes_by_prefix]
        first_index = min((match.start for match in applied_ranges), default=len(self._commands))
        return (-first_index, sum(map(len, applied_ranges)), len(matches), -len(ranges_by_prefix)) if matches else ()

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

    def _match_range(self, start: int, end: int, digest: str) -> range:
        return range(start, end) if _compute_digest(self._commands[start:end]) == digest else range(0)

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


def _select_link(logs_by_link: dict[str, ImportLog], open_files: contextlib.ExitStack) -> str | None:
    """Returns the link of the import that this file resumes. Unrelated files may have one path, such as "-"."""
    if ranks := [(rank, link) for link, log in logs_by_link.items() if (rank := log.compute_rank())]:
        link_path = max(ranks)[-1]
        logs_by_link[link_path].try_lock(open_files)
        return link_path
    # The first batch may have been corrected, and release 0.4 has no log.
    unused_links = (link for link, log in logs_by_link.items() if not log.has_progress() and log.try_lock(open_files))
    return next(unused_links, None)


@contextlib.contextmanager
def open_import_log(invocation: Invocation, commands: list[Any]) -> Iterator[ImportLog]:
    """The id is --request-id, or else one that is stored until the import of this file to this cluster succeeds."""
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
                if link_path := _select_link(logs_by_link, open_files):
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
            for path in filter(None, [] if log.has_progress() else [link_path, log.path]):
                if os.path.lexists(path):
                    os.remove(path)
