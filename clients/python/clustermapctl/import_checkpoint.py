"""The cluster's record of the progress of an import, which every principal shares.

Each batch replaces it by compare-and-swap. A run that lacks the progress of another, or a delayed request of an earlier
run, is therefore rejected at apply.
"""

import hashlib
import re
from typing import Any

from clustermap import Client, RefusedError, RejectedError
from clustermap.transport import encode_body

_DIGEST_LENGTH = 24


class CheckpointChangedError(Exception):
    """The batch was rejected, and the run must plan its batches again."""


class CheckpointUnsupportedError(Exception):
    """The active module is that of release 0.4 or earlier, so the batch was refused."""


class ImportCheckpoint:
    """Its text is "IMPORT_DIGEST:COMMAND_COUNT:COMMANDS_DIGEST", for the leading commands that are applied."""

    def __init__(self, client: Client, import_id: str, encoded_commands: list[bytes]) -> None:
        self._client = client
        self._encoded_commands = encoded_commands
        self._digests_by_count = {0: hashlib.sha256(encode_body(import_id))}
        self._stored_text = ""
        self.applied_count = 0

    def submit_batch(self, command: Any, request_id: str, end_index: int) -> Any:
        """`command` completes the commands before `end_index`."""
        applied_count = max(self.applied_count, end_index)
        fields = {"checkpoint": self._format_text(applied_count)}
        fields |= {"if_checkpoint": self._stored_text} if self._stored_text else {}
        try:
            result = self._client.submit_command(command | fields, request_id)
        except (RefusedError, RejectedError) as error:
            details = error.response["error"]
            if error.code == "version_mismatch" and details.get("field") == "if_checkpoint":
                self._set_stored_text(details["message"].split("'")[1])
                raise CheckpointChangedError from error
            if details.get("field") != "checkpoint" or error.command_index is not None:
                raise
            raise CheckpointUnsupportedError from error
        self._stored_text, self.applied_count = fields["checkpoint"], applied_count
        return result

    def _set_stored_text(self, text: str) -> None:
        """A checkpoint of other commands than those of the file counts as none."""
        match = re.search(r":(\d+):", text)
        count = min(int(match[1]), len(self._encoded_commands)) if match else 0
        self._stored_text = text
        self.applied_count = count if text == self._format_text(count) else 0

    def _format_text(self, count: int) -> str:
        digests = self._digests_by_count
        known_count = max(known_count for known_count in digests if known_count <= count)
        digest = digests[known_count].copy()
        digest.update(b"".join(self._encoded_commands[known_count:count]))
        self._digests_by_count = {0: digests[0], count: digest}
        return f"{digests[0].hexdigest()[:_DIGEST_LENGTH]}:{count}:{digest.hexdigest()[:_DIGEST_LENGTH]}"
