"""`backup save`: the choice of the file, and retention."""

import contextlib
import datetime
import re
import signal
import sys
import time
from pathlib import Path
from typing import Any

from clustermap.backups import PARTIAL_SUFFIX, is_saved_with_quorum
from clustermap.transport import quote_segment
from clustermapctl import output
from clustermapctl.operation import Invocation, UsageError

# A download that has written nothing for this time was killed.
_MAX_PARTIAL_AGE_S = 24 * 3600


def _apply_retention(earlier_files: list[Path], name_prefix: str, keep_count: int) -> list[str]:
    """Returns the deleted backups. `earlier_files` preceded the new one, so no two concurrent runs delete each other's.

    Only backups with quorum count, since a stale one may have an older map than all others.
    """
    name_pattern = rf"{re.escape(name_prefix)}\d{{8}}T\d{{6}}\.\d{{6}}Z\.backup"
    kept_count, deleted_names = 1, []
    for file in sorted(earlier_files, reverse=True):
        with contextlib.suppress(FileNotFoundError):
            if re.fullmatch(rf"\.{name_pattern}\.\w+{re.escape(PARTIAL_SUFFIX)}", file.name):
                if time.time() - file.stat().st_mtime > _MAX_PARTIAL_AGE_S:
                    file.unlink()
            elif not re.fullmatch(name_pattern, file.name):
                continue
            elif kept_count < keep_count:
                kept_count += is_saved_with_quorum(file)
            else:
                file.unlink()
                deleted_names.append(file.name)
    return deleted_names


def save_backup(invocation: Invocation) -> Any:
    target, keep_count = invocation.options.file, invocation.options.keep
    is_directory = target != "-" and (target.endswith("/") or Path(target).is_dir())
    if keep_count is not None and (not is_directory or keep_count < 1):
        raise UsageError("--keep needs a count of at least 1, and a directory in place of FILE")
    if target == "-" and sys.stdout.isatty():
        raise UsageError("a backup is binary; redirect standard output, or name a file")
    # The exception deletes the partial file.
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))

    client = invocation.client
    name_prefix = f"{quote_segment(client.config.cluster_id)}-"
    file = Path(target)
    earlier_files = [] if keep_count is None else list(file.iterdir())
    if is_directory:
        file /= f"{name_prefix}{datetime.datetime.now(datetime.UTC):%Y%m%dT%H%M%S.%fZ}.backup"
    if target == "-":
        backup = client.record_backup(client.stream_backup(sys.stdout.buffer))
    else:
        backup = client.save_backup(file)
    if backup["record_error"]:
        output.print_diagnostic(f"warning: health does not count this backup: {backup['record_error']}")
    if target == "-":
        return None
    document: dict[str, Any] = {"file": str(file), **backup}
    # A stale backup may be older than those that it would displace.
    if keep_count is not None and not backup["stale"]:
        document["deleted"] = _apply_retention(earlier_files, name_prefix, keep_count)
    return document
