"""The processes of a process group. pgrep reads every process's files, which is slow beside many clusters."""

import contextlib
import os
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Process:
    id: int
    parent_id: int
    is_zombie: bool
    thread_count: int
    command_line: str

    @property
    def has_exited(self) -> bool:
        """A process whose main thread is a zombie keeps its sockets and locks until its last thread has exited."""
        return self.is_zombie and self.thread_count <= 1


def list_group_processes(group_id: int) -> list[Process]:
    """In the order of their ids."""
    processes = []
    for process_id in sorted(map(int, filter(str.isdigit, os.listdir("/proc")))):
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            if os.getpgid(process_id) == group_id:
                fields = Path(f"/proc/{process_id}/stat").read_bytes().rpartition(b")")[2].split()
                command_line = os.fsdecode(Path(f"/proc/{process_id}/cmdline").read_bytes()).replace("\0", " ")
                is_zombie = fields[0] in (b"Z", b"X")
                processes.append(Process(process_id, int(fields[1]), is_zombie, int(fields[17]), command_line))
    return processes
