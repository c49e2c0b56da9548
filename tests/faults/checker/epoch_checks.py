"""The promises to subscribers."""

import bisect
import itertools

from faults.checker.freshness_checks import MAX_AGE_S
from faults.checker.history import find_value
from faults.checker.records import MapHasher

# From docs/liveness.md.
REPORT_COUNT = 600
MAX_FAILURE_EPOCH_COUNT = 4


def check_one_hash_per_epoch(history):
    """Every delta, snapshot and read of an epoch has the hash that is recomputed from the records of that epoch."""
    hasher = MapHasher()
    hashes = {}
    for epoch, delta in history.deltas.items():
        hasher.apply_writes(history.contents[delta.contents_id])
        hashes[epoch] = hasher.compute_hash(epoch)
    for event in history.get_events("update") + history.served_reads:
        yield event.hash == hashes.get(event.epoch), (event, "must have the hash", hashes.get(event.epoch))
    for update in history.get_events("update"):
        if update.kind == "snapshot":
            hasher = MapHasher()
            hasher.apply_writes(history.contents[update.contents_id])
            yield hasher.compute_hash(update.epoch) == update.hash, (update, "has records with another hash")
        else:
            yield update.contents_id == history.deltas[update.epoch].contents_id, (update, "has other writes")
            if update.epoch > 1:
                yield update.parent_hash == hashes.get(update.epoch - 1), (update, "has another parent")


def check_epochs_increase(history):
    """Across relays and restarts, a subscriber's epochs increase strictly, and only a snapshot skips any."""
    held_epochs = {}
    for update in history.get_events("update"):
        if update.kind != "past":
            held_epoch = held_epochs.get(update.subscriber, 0)
            is_next = update.epoch > held_epoch if update.kind == "snapshot" else update.epoch == held_epoch + 1
            yield is_next, (update, "follows epoch", held_epoch)
            held_epochs[update.subscriber] = update.epoch


def check_members_never_regress(history):
    """A member never serves a read from an older epoch than before, even after a restart or the loss of its disk.

    The exception is a stale read after a host has booted from a snapshot, which leaves the member no evidence.
    """
    previous_reads = {}
    for read in history.served_reads:
        previous = previous_reads.get(read.member_id, read)
        is_exempt = read.stale and any(
            rollback.member_id == read.member_id and previous.start_time < rollback.time < read.time
            for rollback in history.get_events("host_rollback")
        )
        yield read.epoch >= previous.epoch or is_exempt, (read, "follows", previous)
        previous_reads[read.member_id] = read


def check_subscribers_catch_up(history):
    """A subscriber with a valid key is never denied, and holds the last epoch after the faults."""
    for end in history.get_events("end"):
        for held_epoch in end.held_epochs:
            yield held_epoch >= end.epoch, ("a subscriber ends at epoch", held_epoch, "of", end.epoch)
        for disconnect in history.get_events("disconnect"):
            yield disconnect.code in ("unavailable", "overloaded"), (disconnect, "is not retryable")


def check_failure_reports_are_batched(history):
    """600 reports in 2 s mark all their targets down in at most 4 epochs."""
    for failure in history.get_events("rack_failure"):
        times = [report.time for report in history.get_events("failure_report") if report.time >= failure.start_time]
        yield len(times) >= REPORT_COUNT, ("only", len(times), "reports were sent")
        down_epochs = set()
        for daemon_id, boot_epoch in failure.boot_epochs:
            epochs = [epoch for epoch, is_up in history.daemon_changes[daemon_id] if epoch > boot_epoch and not is_up]
            yield epochs, ("daemon", daemon_id, "was reported but stays up")
            down_epochs.update(epochs[:1])
        duration_s = max(times, default=0) - min(times, default=0)
        yield len(down_epochs) <= MAX_FAILURE_EPOCH_COUNT, ("reports in", duration_s, "s made the epochs", down_epochs)


def check_running_daemons_stay_up(history):
    """No fault of the map service marks a running daemon down."""
    for event in history.get_events("running_daemons"):
        for daemon_id in event.daemon_ids:
            states = [bool(is_up) for _, is_up in history.daemon_changes[daemon_id]]
            yield any(states) and states == sorted(states), ("daemon", daemon_id, history.daemon_changes[daemon_id])


def check_fences_hold(history):
    """An acknowledged grant admits at once. A fenced subscriber is told so, and gets no epoch from the fence on."""
    for fence in history.get_events("fence"):
        yield fence.admission_code is None, (fence, "was denied after its grant")
        yield fence.held_epoch < fence.epoch, (fence, "received an epoch after its fence")
        # A new connection with a revoked key is unauthenticated.
        expected_codes = {"revoked", "unauthenticated"} if fence.expected_code == "revoked" else {fence.expected_code}
        yield set(fence.codes) <= expected_codes, (fence, "must be denied with", expected_codes)


def check_fences_last_their_ttl(history):
    """No subscriber receives the removal of a fence before its TTL has passed, whatever a minority's clocks show."""
    updates = history.get_events("update")
    newest_epochs = list(itertools.accumulate((update.epoch for update in updates), max))
    for fence in history.get_events("address_fence"):
        changes = history.address_fence_changes[fence.address]
        if not find_value(changes, fence.epoch):
            yield False, (fence, "is not in its epoch")
        elif removal_epoch := next((epoch for epoch, is_fenced in changes if epoch > fence.epoch and not is_fenced), 0):
            duration_s = updates[bisect.bisect_left(newest_epochs, removal_epoch)].time - fence.start_time
            yield duration_s >= fence.ttl_s, (fence, "ended after", duration_s, "s, in epoch", removal_epoch)


def check_barriers_hold(history):
    """When a barrier is reached, each daemon that is up holds its epoch."""
    for barrier in history.get_events("barrier"):
        for daemon_id, held_epoch in barrier.held_epochs:
            changes = history.daemon_changes[daemon_id]
            if find_value(changes, barrier.epoch) and find_value(changes, barrier.answer_epoch):
                yield held_epoch >= barrier.epoch, ("daemon", daemon_id, "held epoch", held_epoch, "at", barrier)


def check_barriers_outlast_down_daemons(history):
    """A barrier is reached only once each down daemon that lacks its epoch is stale, or knows that it is down."""
    for barrier in history.get_events("barrier"):
        for daemon_id, held_epoch in barrier.held_epochs:
            changes = [change for change in history.daemon_changes[daemon_id] if change[0] <= barrier.answer_epoch]
            down_epochs = [epoch for (_, was_up), (epoch, is_up) in itertools.pairwise(changes) if was_up > is_up]
            if not down_epochs or changes[-1][1] or held_epoch >= barrier.epoch:
                continue
            stop_time = min(history.find_earliest_time(down_epochs[-1]), barrier.start_time) + MAX_AGE_S
            yield barrier.time >= stop_time, ("daemon", daemon_id, "may serve until", stop_time, "after", barrier)
