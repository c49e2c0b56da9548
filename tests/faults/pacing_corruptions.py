"""Changes to a valid history with bulk writes, each of which one named check must detect."""

import functools

from faults import corruptions
from faults.checker.availability_checks import ANSWER_TIMEOUT_S, select_events
from faults.checker.pacing_checks import (
    CATCH_UP_TIMEOUT_S,
    MAX_CURRENT_LAG_S,
    MAX_WAIT_S,
    select_bulk_attempts,
)
from faults.corruptions import find_event

PACING_CORRUPTIONS = []
register_corruption = functools.partial(corruptions.register_corruption, registry=PACING_CORRUPTIONS)


@register_corruption("bulk_writes_are_limited")
def admit_every_bulk_write_at_once(history):
    for attempt in select_bulk_attempts(history, history.acknowledgements):
        attempt.time = find_event(history, "slow_daemons").start_time + 1


@register_corruption("exempt_writes_never_wait")
def refuse_fence_as_overloaded(history):
    find_event(history, "exempt_attempt", kind="fence").code = "overloaded"


@register_corruption("exempt_writes_never_wait")
def delay_each_small_change_by_one_bulk_write(history):
    for attempt in history.get_events("exempt_attempt"):
        attempt.time += 0.4 * (attempt.kind == "small")


@register_corruption("waiting_writes_time_out")
def keep_bulk_write_waiting(history):
    attempt = select_bulk_attempts(history, history.get_events("attempt"))[0]
    attempt.start_time -= MAX_WAIT_S + ANSWER_TIMEOUT_S


@register_corruption("stalls_never_stop_writers")
def apply_bulk_writes_only_after_the_stall(history):
    stall = find_event(history, "stall")
    for attempt in select_bulk_attempts(history, select_events(history.final_attempts, stall.start_time, stall.time)):
        attempt.time = stall.time + 1


@register_corruption("readers_recover_from_slow_links")
def keep_long_round_after_slow_link(history):
    """The readers stay fresh."""
    link = find_event(history, "slow_link")
    for sample in select_events(history.get_events("sample"), link.time, link.time + CATCH_UP_TIMEOUT_S):
        sample.start_time += 2 * MAX_CURRENT_LAG_S


@register_corruption("relay_loss_causes_no_election")
def elect_leader_after_one_loss(history):
    find_event(history, "relay_loss").election_counts[0] = 1
