"""Runs the commands of a runbook that needs only clustermapctl."""

import re
import subprocess
import textwrap

from harness.cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY
from harness.clustermapctl import Clustermapctl


def run_runbook(
    ctl: Clustermapctl, runbook_name: str, blocks: slice = slice(None), exit_code: int = 0, **variables: object
) -> "subprocess.CompletedProcess[str]":
    """`blocks` selects among those after the first, whose assignments `variables` override."""
    text = (REPOSITORY_DIRECTORY / f"docs/runbooks/{runbook_name}.md").read_text()
    assignments, *commands = map(textwrap.dedent, re.findall(r"```sh\n(.*?) *```", text, re.DOTALL))
    script = "\n".join([assignments, *(f"{name}={value}" for name, value in variables.items()), *commands[blocks]])
    environment = ctl.environment | {"PATH": f"{BINARY_DIRECTORY.resolve()}:{ctl.environment['PATH']}"}
    command = ["bash", "-euc", script]
    result = subprocess.run(command, cwd=ctl.cluster.directory, env=environment, capture_output=True, text=True)
    assert result.returncode == exit_code, result.stderr
    return result
