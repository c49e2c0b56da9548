"""Commit latency of one principal at 200 commands/s, with and without another that sends poison without pause.

Usage: PYTHONPATH=tests python3 bench/poison/flood.py [--duration SECONDS] [--connections COUNT] [--stage STAGE]
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

from harness import Cluster
from harness.load import BackgroundLoad
from harness.poison import STAGES, flood_with_poison
from harness.tokens import create_token

ROUND_COUNT = 3


def measure_p99_ms(cluster: Cluster, label: str, duration_s: float) -> float:
    with BackgroundLoad(cluster, rate=200) as load:
        time.sleep(duration_s)
    if load.get_failures():
        raise RuntimeError(f"valid commands failed: {load.get_failures()[:3]}")
    # The first samples include a TLS handshake.
    percentiles = statistics.quantiles([1000 * sample.latency_s for sample in load.samples[20:]], n=100)
    print(f"{label:<8} p50 {percentiles[49]:6.2f} ms   p99 {percentiles[98]:6.2f} ms", flush=True)
    return percentiles[98]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=60)
    parser.add_argument("--connections", type=int, default=10)
    parser.add_argument("--stage", choices=STAGES, action="append")
    options = parser.parse_args()
    ratios = []
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory), "clustermapd-faults") as cluster:
        cluster.start()
        for index in range(ROUND_COUNT):
            normal_p99_ms = measure_p99_ms(cluster, "normal", options.duration)
            # A new principal starts with its whole allowance of faults.
            token = create_token(cluster, f"flooder-{index}", "orchestrator")
            with flood_with_poison(cluster, token, options.connections, options.stage or STAGES) as answer_counts:
                ratios.append(measure_p99_ms(cluster, "flood", options.duration) / normal_p99_ms)
            print(f"{'':<8} poison answers: {dict(answer_counts)}")
    print("p99 ratio, flood to normal:", ", ".join(f"{ratio:.2f}" for ratio in ratios))


if __name__ == "__main__":
    main()
