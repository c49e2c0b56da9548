"""Commands that execute a bug in the test builds."""

import collections
import contextlib
import os
import random
import subprocess
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.cluster import Cluster, Member
from harness.floods import flood_with_commands

# The fault that each injected kind must cause.
EXPECTED_FAULTS = {
    "throw": "exception",
    "abort": "abort",
    "null_dereference": "null_dereference",
    "out_of_bounds_write": "out_of_bounds",
    "divide_by_zero": "divide_by_zero",
    "infinite_loop": "fuel_exhausted",
    "host_call_loop": "fuel_exhausted",
    "unbounded_allocation": "memory_exhausted",
    "deep_recursion": "stack_overflow",
    "invalid_map": "invalid_map",
    "oversized_output": "output_limit",
    "worker_crash": "sandbox_failure",
    "divergent_result": "divergent",
}
STAGES = ("validate", "dry_run", "apply")


def make_poison(kind: str, stage: str, **injection: str) -> dict[str, Any]:
    """Without its bug, the command would add a blocklist entry."""
    command = {"type": "blocklist.add", "client": "poison", "instance_id": f"{kind}-{stage}"}
    return command | {"inject": {"kind": kind, "stage": stage} | injection}


def make_unique_poison(kind: str, stage: str) -> dict[str, Any]:
    """The leader charges the repetitions of a body that has caused a costly fault to a separate flow."""
    return make_poison(kind, stage) | {"instance_id": uuid.uuid4().hex}


def list_helper_ids(process: subprocess.Popen[bytes]) -> list[int]:
    """Returns the process ids of the trial helpers of a subscriber."""
    files = Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(process_id) for file in files for process_id in file.read_text().split()]


def signal_apply_workers(members: Sequence[Member], signal_number: int) -> None:
    """Signals the zygote and the executor of each member's replica."""
    for member in members:
        for zygote_id in member.find_process_ids("worker", "replica"):
            os.kill(zygote_id, signal_number)
            for executor_id in Path(f"/proc/{zygote_id}/task/{zygote_id}/children").read_text().split():
                os.kill(int(executor_id), signal_number)


def flood_with_poison(
    cluster: Cluster, token: str, connection_count: int, stages: Sequence[str] = STAGES
) -> contextlib.AbstractContextManager[collections.Counter[str]]:
    def make_random_poison(generator: random.Random) -> dict[str, Any]:
        return make_unique_poison(generator.choice(list(EXPECTED_FAULTS)), generator.choice(stages))

    return flood_with_commands(cluster, token, connection_count, make_random_poison)
