"""Commit latency of one principal at 200 commands/s, with and without another that sends poison without pause.

Two clusters run at the same time, so that a stall of the machine or its disk affects both. They swap roles each round.
Usage: PYTHONPATH=tests python3 bench/poison/flood.py [--duration SECONDS] [--connections COUNT] [--stage STAGE]
"""

import argparse
import contextlib
import statistics
import tempfile
import time
from pathlib import Path

from harness import Cluster
from harness.load import BackgroundLoad
from harness.poison import STAGES, flood_with_poison
from harness.tokens import create_token

ROUND_COUNT = 3


def report_p99_ms(label: str, load: BackgroundLoad) -> float:
    if load.get_failures():
        raise RuntimeError(f"valid commands failed: {load.get_failures()[:3]}")
    # The first samples include a TLS handshake.
    percentiles = statistics.quantiles([1000 * sample.latency_s for sample in load.samples[20:]], n=100)
    print(f"{label:<8} p50 {percentiles[49]:6.2f} ms   p99 {percentiles[98]:6.2f} ms")
    return percentiles[98]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=60)
    parser.add_argument("--connections", type=int, default=10)
    parser.add_argument("--stage", choices=STAGES, action="append")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directories = [Path(stack.enter_context(tempfile.TemporaryDirectory())) for _ in range(2)]
        normal, flooded = [stack.enter_context(Cluster(directory, "clustermapd-faults")) for directory in directories]
        normal.start()
        flooded.start()
        for index in range(ROUND_COUNT):
            # A new principal starts with its whole allowance of faults.
            token = create_token(flooded, f"flooder-{index}", "orchestrator")
            with flood_with_poison(flooded, token, options.connections, options.stage or STAGES) as answer_counts:
                with BackgroundLoad(normal, rate=200) as normal_load, BackgroundLoad(flooded, rate=200) as flooded_load:
                    time.sleep(options.duration)
            ratio = report_p99_ms("flooded", flooded_load) / report_p99_ms("normal", normal_load)
            print(f"p99 ratio {ratio:.2f}; poison answers: {dict(answer_counts)}", flush=True)
            normal, flooded = flooded, normal


if __name__ == "__main__":
    main()
