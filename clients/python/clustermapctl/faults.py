"""Export and offline replay of fault bundles."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from typing import Any

from clustermapctl.keys import write_private_file
from clustermapctl.operation import Invocation


def export_fault(invocation: Invocation) -> Any:
    bundle = invocation.client.get_fault_bundle(invocation.options.id)
    path = invocation.options.file or f"fault-{invocation.options.id}.bundle"
    write_private_file(path, bundle)
    return {"file": path, "size_bytes": len(bundle)}


def replay_fault(invocation: Invocation) -> Any:
    source = invocation.options.source
    if os.path.isfile(source) or os.sep in source or source.endswith(".bundle"):
        return _replay_bundle(os.path.abspath(source))
    with tempfile.NamedTemporaryFile(suffix=".bundle") as file:
        file.write(invocation.client.get_fault_bundle(source))
        file.flush()
        return _replay_bundle(file.name)


def _replay_bundle(path: str) -> Any:
    search_path = os.pathsep.join([os.path.dirname(os.path.realpath(sys.argv[0])), *os.get_exec_path()])
    if (program := shutil.which("clustermapd", path=search_path)) is None:
        raise OSError("fault replay needs clustermapd, beside clustermapctl or in PATH")
    process = subprocess.run([program, "fault", "replay", path], capture_output=True, errors="replace", check=False)
    if not process.stdout:
        raise OSError(f"clustermapd fault replay exited with code {process.returncode}: {process.stderr.strip()}")
    return json.loads(process.stdout)
