"""The promises of the two control loops: the leader's limit on bulk writes, and the rounds of the relays.

In a `slow_daemons` period, each daemon applies only its `apply_rates` bytes of deltas per second. In a `stall` period,
at most one rack and one other host, or one relay, apply nothing. A `slow_link` ends at its `time`. In a
`member_fault` period, members may be paused, down or cut off, so no answer is due. A `relay_loss` has each member's
`election_counts` from before all rack relays were killed until their agents were fed again.
"""

import itertools
import statistics

from faults.checker.availability_checks import ANSWER_TIMEOUT_S, select_events
from faults.checker.command_checks import RunningMaximum
from faults.checker.freshness_checks import MAX_AGE_S
from faults.checker.library_checks import group_samples

# From docs/limits.md.
MAX_WAIT_S = 5
# The leader's lowest rate admits fewer than 3 before a stall times out.
MIN_BULK_COMMAND_COUNT = 20
# Waiting for the daemons to apply one bulk command takes longer.
MAX_EXEMPT_MEDIAN_S = 0.3
CATCH_UP_TIMEOUT_S = 10
MAX_CURRENT_LAG_S = 1
MIN_CURRENT_DURATION_S = 2


def select_bulk_attempts(history, attempts):
    request_ids = {command.request_id for command in history.get_events("bulk_command")}
    return [attempt for attempt in attempts if attempt.request_id in request_ids]


def is_undisturbed(history, attempt):
    faults = history.get_events("member_fault")
    return not any(fault.start_time < attempt.time and attempt.start_time < fault.time for fault in faults)


def get_duration(event):
    return event.time - event.start_time


def check_bulk_writes_are_limited(history):
    """The bulk commands of a period never exceed what the daemons can apply within another 3 s."""
    for period in history.get_events("slow_daemons"):
        acknowledgements = select_events(history.acknowledgements, period.start_time, period.time)
        epoch_bytes = {}
        for attempt in select_bulk_attempts(history, acknowledgements):
            writes = history.contents[history.deltas[attempt.epoch].contents_id]
            epoch_bytes[attempt.epoch] = sum(len(key) + len(value or b"") for key, value in writes)
            backlog_s = sum(epoch_bytes.values()) / max(period.apply_rates) - (attempt.time - period.start_time)
            yield backlog_s <= MAX_AGE_S, (attempt, "leaves a backlog of", backlog_s, "s during", period)


def check_exempt_writes_never_wait(history):
    """While bulk writes wait, fences and small changes are never refused as overloaded, and are answered at once."""
    attempts = history.get_events("exempt_attempt")
    for attempt in attempts:
        yield attempt.code != "overloaded", (attempt, "was limited")
    for kind in {attempt.kind for attempt in attempts}:
        durations_s = [get_duration(item) for item in attempts if item.kind == kind and is_undisturbed(history, item)]
        yield durations_s, ("every", kind, "attempt met a fault")
        if durations_s:
            median_s, maximum_s = statistics.median(durations_s), max(durations_s)
            is_prompt = median_s <= MAX_EXEMPT_MEDIAN_S and maximum_s < MAX_WAIT_S
            yield is_prompt, (kind, "attempts took a median of", median_s, "s and up to", maximum_s, "s")


def check_waiting_writes_time_out(history):
    """A bulk write fails after 5 s, also across leaders, and is `refused` by a single one. One must have timed out."""
    attempts = select_bulk_attempts(history, history.get_events("attempt"))
    if any(attempt.code == "overloaded" for attempt in attempts):
        for attempt in attempts:
            if not is_undisturbed(history, attempt):
                continue
            has_one_leader = not select_events(history.get_events("leader_change"), attempt.start_time, attempt.time)
            timeout_s = MAX_WAIT_S + ANSWER_TIMEOUT_S
            yield get_duration(attempt) < timeout_s, (attempt, "must be answered within", timeout_s, "s")
            if has_one_leader and attempt.action == "submit" and attempt.code == "overloaded":
                yield attempt.status == "refused", (attempt, "must be refused")


def check_stalls_never_stop_writers(history):
    """A stalled host, rack or relay does not reduce the bulk writers to the lowest rate."""
    for stall in history.get_events("stall"):
        acknowledgements = select_events(history.acknowledgements, stall.start_time, stall.time)
        count = len(select_bulk_attempts(history, acknowledgements))
        yield count >= MIN_BULK_COMMAND_COUNT, ("only", count, "bulk commands were applied during", stall)


def check_readers_recover_from_slow_links(history):
    """Within 10 s of the end of a slow link, each reader has lagged by less than 1 s for 2 s on end."""
    acknowledged_epochs = RunningMaximum(history.acknowledgements, "epoch")

    def is_current(sample):
        lag_start_time = sample.start_time - MAX_CURRENT_LAG_S
        return not sample.stale and sample.epoch >= acknowledged_epochs.get_before(lag_start_time)

    samples_by_name = group_samples(history, "source")
    for link, end in itertools.product(history.get_events("slow_link"), history.get_events("host_end")):
        for name in end.names:
            samples = select_events(samples_by_name[name], link.time, link.time + CATCH_UP_TIMEOUT_S)
            runs = [list(run) for is_run_current, run in itertools.groupby(samples, is_current) if is_run_current]
            has_recovered = any(run[-1].time - run[0].time >= MIN_CURRENT_DURATION_S for run in runs)
            yield has_recovered, (name, "still lags", CATCH_UP_TIMEOUT_S, "s after", link)


def check_relay_loss_causes_no_election(history):
    """No member observes an election between the loss of all rack relays and their agents' return."""
    for loss in history.get_events("relay_loss"):
        yield not any(loss.election_counts), ("an election followed", loss)
