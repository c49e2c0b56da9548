"""Changes to a valid history with restores, each of which one named check must detect."""

import functools

from faults import corruptions
from faults.checker.availability_checks import ABORT_CAUSE, MAX_CANARY_ABORTS_PER_HOLD
from faults.checker.freshness_checks import MAX_AGE_S
from faults.checker.history import RoleExit
from faults.corruptions import find_event

RESTORE_CORRUPTIONS = []
register_corruption = functools.partial(corruptions.register_corruption, registry=RESTORE_CORRUPTIONS)


@register_corruption("restores_reuse_no_number")
def start_two_histories_at_one_epoch(history):
    first_restore, second_restore, *_ = history.get_events("restore")
    second_restore.epoch = first_restore.epoch


@register_corruption("restores_reuse_no_number")
def reuse_log_index(history):
    stop_time = history.get_events("restore")[0].stop_time
    attempts = (item for item in history.acknowledgements if history.commands[item.request_id].time > stop_time)
    next(attempts).log_index = history.acknowledgements[0].log_index


@register_corruption("one_hash_across_restores")
def give_epoch_second_hash(history):
    vars(find_event(history, "sample")).update(epoch=find_event(history, "update").epoch, hash="0" * 64)


@register_corruption("one_hash_across_restores")
def omit_record_from_restored_snapshot(history):
    corruptions.omit_record_from_snapshot(history)


@register_corruption("discarded_history_is_stale")
def stay_fresh_on_discarded_history(history):
    restore = find_event(history, "restore")
    start_time = restore.stop_time + MAX_AGE_S + 1
    vars(find_event(history, "sample")).update(stale=False, start_time=start_time, epoch=restore.epoch - 1)


@register_corruption("restores_keep_their_source")
def lose_record_of_backup(history):
    """The first record precedes every backup."""
    history.get_events("permanent_record")[0].name = "absent"


@register_corruption("restores_keep_their_source")
def lose_epoch_that_survivor_served(history):
    read = history.served_reads[0]
    vars(find_event(history, "restore")).update(survivor_id=read.member_id, source_epoch=read.epoch - 1)


@register_corruption("quorum_after_restore")
def delay_quorum(history):
    for attempt in history.get_events("attempt"):
        attempt.time = find_event(history, "restore").time + 31


@register_corruption("barriers_hold_across_restores")
def confirm_barrier_for_daemon_of_discarded_history(history):
    for sample in history.get_events("sample"):
        sample.epoch = min(sample.epoch, find_event(history, "restore").epoch - 1)


@register_corruption("discarded_epochs_fail_barriers")
def reach_barrier_for_discarded_epoch(history):
    for barrier in history.get_events("restored_barrier"):
        barrier.is_reached = True


@register_corruption("held_epochs_reach_nobody")
def send_held_epoch(history):
    find_event(history, "update").epoch = find_event(history, "hold").epoch


@register_corruption("held_epochs_reach_nobody")
def pass_held_epoch_to_callback(history):
    find_event(history, "sample").callback_epochs.append(find_event(history, "hold").repair_epoch - 1)


@register_corruption("roles_never_crash")
def abort_canary_during_restore(history):
    find_event(history, "member_log").exits.append(RoleExit(find_event(history, "restore").time, "canary", ABORT_CAUSE))


@register_corruption("roles_never_crash")
def abort_canary_repeatedly_during_hold(history):
    role_exit = RoleExit(find_event(history, "hold").time, "canary", ABORT_CAUSE)
    find_event(history, "member_log").exits += [role_exit] * (MAX_CANARY_ABORTS_PER_HOLD + 1)
