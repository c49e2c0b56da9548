"""The summary of a history: verdicts, counts and write gaps."""

import collections
import itertools
import statistics

from faults.checker import CHECKS, run_check
from faults.checker.availability_checks import measure_restart, select_events

MAX_PRINTED_VIOLATIONS = 4
MAX_LINE_LENGTH = 700


def measure_write_gap(history, fault):
    """Returns the longest time, during `fault` and its recovery, in which no member acknowledged a new command."""
    times = [attempt.time for attempt in select_events(history.acknowledgements, fault.start_time, fault.time)]
    return max(later - earlier for earlier, later in itertools.pairwise([fault.start_time, *times, fault.time]))


def print_measurements(history):
    gaps_ms = collections.defaultdict(list)
    for fault in history.get_events("fault"):
        gaps_ms[fault.name].append(1000 * measure_write_gap(history, fault))
    print(f"\n{'fault':36}{'count':>6}  write gap in ms: median, maximum")
    for name, values in sorted(gaps_ms.items()):
        print(f"{name:36}{len(values):6}{statistics.median(values):25.0f}{max(values):9.0f}")
    statuses = collections.Counter(event.status for event in history.get_events("attempt") if event.action == "submit")
    print(f"\nsubmissions: {dict(statuses)}")
    print(f"results in the log: {dict(collections.Counter(result.code or 'applied' for result in history.log))}")
    print(f"epochs: {len(history.deltas)}; reads: {len(history.served_reads)}")
    if durations_s := [measure_restart(history, restart) for restart in history.get_events("restart")]:
        print(f"slowest of {len(durations_s)} restarts, until a new command is applied: {max(durations_s):.2f} s")


def print_report(history, skipped_checks=()):
    """Returns whether every check passes."""
    print_measurements(history)
    print(f"\n{'check':36}{'evidence':>10}{'violations':>12}")
    violation_count = 0
    for name in CHECKS:
        if name in skipped_checks:
            print(f"{name:36}{'skipped':>10}")
            continue
        verdict = run_check(name, history)
        violation_count += len(verdict.violations)
        print(f"{name:36}{verdict.evidence_count:10}{len(verdict.violations):12}")
        for violation in verdict.violations[:MAX_PRINTED_VIOLATIONS]:
            print("   ", violation[:MAX_LINE_LENGTH])
    print("FAILED" if violation_count else "PASSED")
    return violation_count == 0
