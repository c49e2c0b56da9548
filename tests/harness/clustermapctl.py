"""Runs clustermapctl as a process."""

import json
import os
import shlex
import subprocess
from typing import Any

from harness.cluster import BINARY_DIRECTORY, Cluster

PROGRAM = BINARY_DIRECTORY / "clustermapctl"


class Clustermapctl:
    """Runs in the directory of `cluster`. `arguments` are split as a shell would split them."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.environment = {
            "PATH": os.environ["PATH"],
            "CLUSTERMAP_CONFIG": str(cluster.client_config_file),
            "XDG_STATE_HOME": str(cluster.directory / "state"),  # For the tool of release 0.5.
        }

    def start_process(self, arguments: str, **options: Any) -> "subprocess.Popen[str]":
        """`options` are those of Popen; `env` adds variables."""
        options = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE) | options
        options["env"] = self.environment | options.get("env", {})
        return subprocess.Popen([PROGRAM, *shlex.split(arguments)], cwd=self.cluster.directory, text=True, **options)

    def run_command(
        self, arguments: str, exit_code: int = 0, input_text: str = "", **options: Any
    ) -> "subprocess.CompletedProcess[str]":
        """Asserts that the process exits with `exit_code`."""
        process = self.start_process(arguments, **options)
        stdout, stderr = process.communicate(input_text)
        assert process.returncode == exit_code and "Traceback" not in stderr, (arguments, process.returncode, stderr)
        return subprocess.CompletedProcess(arguments, exit_code, stdout, stderr)

    def get_json(self, arguments: str, exit_code: int = 0, **options: Any) -> Any:
        return json.loads(self.run_command(f"{arguments} -o json", exit_code, **options).stdout)
