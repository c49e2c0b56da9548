"""The local files of an incomplete import."""

import contextlib
import hashlib
import os
import re
from collections.abc import Iterator

from clustermap.transport import encode_body, generate_request_id
from clustermapctl import output
from clustermapctl.operation import Invocation


class ImportLog:
    """Supplements the cluster's results, which belong to one principal, are trimmed, and omit a request in flight.

    Each line is "sent REQUEST_ID LOG_INDEX", with the index of an earlier result or 0, or "applied REQUEST_ID_PREFIX
    LOG_INDEX". If `is_new`, no earlier run had the id.
    """

    def __init__(self, path: str, import_id: str, is_new: bool) -> None:
        self._path = path
        self.import_id = import_id
        self.is_new = is_new
        self.is_complete = False
        text = ""
        with contextlib.suppress(OSError), open(path, encoding="ascii", errors="replace") as file:
            text = file.read()
        self.indexes_by_prefix = {prefix: int(index) for prefix, index in re.findall(r"applied (\S+) (\d+)\n", text)}
        match = re.search(r"sent ([\w-]+) (\d+)\n\Z", text, re.ASCII)
        self.unresolved_request_id = match[1] if match else None
        self.unresolved_since_index = int(match[2]) if match else 0

    def record_submission(self, request_id: str, since_index: int) -> None:
        self._append_line(f"sent {request_id} {since_index}")

    def record_application(self, request_id_prefix: str, log_index: int) -> None:
        self.indexes_by_prefix[request_id_prefix] = log_index
        self._append_line(f"applied {request_id_prefix} {log_index}")

    def _append_line(self, line: str) -> None:
        # An import with --request-id needs no writable directory.
        with contextlib.suppress(OSError), open(self._path, "a", encoding="ascii") as file:
            file.write(f"{line}\n")


@contextlib.contextmanager
def open_import_log(invocation: Invocation) -> Iterator[ImportLog]:
    """The id is --request-id, or else one that is stored until the import of this file to this cluster succeeds."""
    directory = os.path.join(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"), "clustermapctl")

    def make_path(prefix: str, name: str) -> str:
        key = encode_body([invocation.client.config.cluster_id, name])
        return os.path.join(directory, f"{prefix}-{hashlib.sha256(key).hexdigest()}")

    link_path = None if invocation.options.request_id else make_path("import", os.path.abspath(invocation.options.file))
    new_id = generate_request_id()
    import_id = invocation.options.request_id or new_id
    try:
        os.makedirs(directory, exist_ok=True)
        if link_path:
            # A symbolic link is created together with its contents, in one atomic step.
            with contextlib.suppress(FileExistsError):
                os.symlink(import_id, link_path)
            import_id = os.readlink(link_path)
    except OSError as error:
        if link_path:
            output.print_diagnostic(f"warning: {directory}: {error.strerror}; to resume, pass --request-id {import_id}")
    log_path = make_path("progress", import_id)
    log = ImportLog(log_path, import_id, is_new=import_id == new_id)
    yield log
    for path in (link_path, log_path):
        if log.is_complete and path and os.path.lexists(path):
            os.remove(path)
