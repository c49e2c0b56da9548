"""The summary of a history: verdicts, counts and write gaps."""

import collections
import itertools
import statistics

from faults.checker import run_check
from faults.checker.availability_checks import measure_restart, select_events

MAX_PRINTED_VIOLATIONS = 4
MAX_LINE_LENGTH = 700


def measure_gap_ms(fault, attempts):
    times = [fault.start_time, *(attempt.time for attempt in attempts), fault.time]
    return 1000 * max(later - earlier for earlier, later in itertools.pairwise(times))


def print_write_gaps(history):
    """A write gap is the longest time, during a fault and its recovery, without a newly acknowledged command."""
    cluster_gaps_ms = collections.defaultdict(list)
    member_gaps_ms = collections.defaultdict(list)
    for fault in history.get_events("fault"):
        attempts = select_events(history.acknowledgements, fault.start_time, fault.time)
        cluster_gaps_ms[fault.name].append(measure_gap_ms(fault, attempts))
        for member_id in {attempt.member_id for attempt in attempts}:
            member_attempts = [attempt for attempt in attempts if attempt.member_id == member_id]
            member_gaps_ms[fault.name].append(measure_gap_ms(fault, member_attempts))
    print(f"\n{'write gap in ms':36}{'faults':>8}{'median':>8}{'maximum':>9}{'on one member':>15}")
    for name, gaps_ms in sorted(cluster_gaps_ms.items()):
        member_gap_ms = max(member_gaps_ms[name] + gaps_ms)
        print(f"{name:36}{len(gaps_ms):8}{statistics.median(gaps_ms):8.0f}{max(gaps_ms):9.0f}{member_gap_ms:15.0f}")


def print_counts(history):
    statuses = collections.Counter(event.status for event in history.get_events("attempt") if event.action == "submit")
    print(f"\nsubmissions: {dict(statuses)}")
    print(f"results in the log: {dict(collections.Counter(result.code or 'applied' for result in history.log))}")
    print(f"epochs: {len(history.deltas)}; reads: {len(history.served_reads)}")
    if durations_s := [measure_restart(history, restart) for restart in history.get_events("restart")]:
        print(f"slowest of {len(durations_s)} restarts, until a new command is applied: {max(durations_s):.2f} s")


def print_report(history, check_names, skipped_checks=()):
    """Returns whether every check passes."""
    print_write_gaps(history)
    print_counts(history)
    print(f"\n{'check':36}{'evidence':>10}{'violations':>12}")
    violation_count = 0
    for name in check_names:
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
