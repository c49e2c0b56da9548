"""Measures how long fences and failure reports take while members, relays or daemons fail, on real processes.

Usage: scripts/build all && PYTHONPATH=bench:tests:clients/python /usr/bin/python3 -m outages [CASE_PREFIX...]
"""

import contextlib
import signal
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness import Cluster
from outages.failure_reports import measure_failure_sequence, measure_reports_of_one_rack
from outages.fences import measure_last_fence, measure_silent_rack_relays

CASES: dict[str, Callable[[Cluster, contextlib.ExitStack], str]] = {
    "quorum-killed": partial(measure_last_fence, rack_count=0, signal_number=signal.SIGKILL),
    "quorum-stopped": partial(measure_last_fence, rack_count=0, signal_number=signal.SIGSTOP),
    "quorum-racks-killed": partial(measure_last_fence, rack_count=5, signal_number=signal.SIGKILL),
    "quorum-racks-stopped": partial(measure_last_fence, rack_count=5, signal_number=signal.SIGSTOP),
    "silent-relays": measure_silent_rack_relays,
    "one-reporting-rack": measure_reports_of_one_rack,
    **{f"failures-{ms}ms": partial(measure_failure_sequence, spacing_ms=ms) for ms in (10, 30, 80, 300, 690)},
}


def main() -> None:
    for name, measure_case in CASES.items():
        if not name.startswith(tuple(sys.argv[1:] or [""])):
            continue
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            cluster = stack.enter_context(Cluster(directory / "cluster"))
            cluster.start()
            print(name, measure_case(cluster, stack), flush=True)


if __name__ == "__main__":
    main()
