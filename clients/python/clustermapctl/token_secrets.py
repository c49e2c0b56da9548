"""New secrets for the tokens that a restore has kept without one."""

import hashlib
import secrets
import time
from pathlib import Path
from typing import Any

from clustermapctl.declared import COMMAND_ROUTE
from clustermapctl.keys import write_private_file
from clustermapctl.operation import Argument, Invocation, Operation, UsageError


def reissue_tokens(invocation: Invocation) -> Any:
    """Each file is written before its command is sent, so a secret is kept whenever it may be valid."""
    items = invocation.client.read_list("/v1/tokens", {"consistency": "linearizable"})["items"]
    now_ms = time.time() * 1000
    tokens = [item for item in items if item.get("secret_lost") and not 0 < item.get("expires_at_ms", 0) <= now_ms]
    directory = Path(invocation.options.directory)
    files = {token["name"]: directory / f"{token['name']}.token" for token in tokens}
    if existing_files := [file for file in files.values() if file.exists()]:
        raise UsageError(f"{existing_files[0]} exists, and its secret is not valid; delete it, or use a new directory")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    invocation.recovery_hint = "repeat the command with a new directory; it skips the tokens that have a secret"
    for token in tokens:
        secret = secrets.token_hex()
        write_private_file(str(files[token["name"]]), f"{secret}\n".encode())
        invocation.client.submit_command(
            {
                "type": "token.rotate",
                "name": token["name"],
                "token_sha256": hashlib.sha256(secret.encode()).hexdigest(),
                "if_version": token["version"],
            }
        )
        invocation.is_partly_applied = True
    return {"secret_files": {name: str(file) for name, file in files.items()}}


def render_secret_files(document: Any) -> list[str]:
    return list(document["secret_files"].values()) or ["every unexpired token has a secret"]


OPERATIONS = [
    Operation(
        "token reissue", "After a restore, give each unexpired token without a secret a new one", COMMAND_ROUTE,
        [Argument("directory", "gets a file NAME.token for each", is_field=False, metavar="DIRECTORY")],
        reissue_tokens, render_secret_files,
    ),
]
