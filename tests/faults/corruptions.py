"""Changes to a valid history, each of which one named check must detect."""

import base64
import itertools

from faults.checker.availability_checks import ANSWER_TIMEOUT_S, DETECTION_TIMEOUT_S, select_events
from faults.checker.freshness_checks import MAX_AGE_S
from faults.checker.history import RoleExit, find_value, parse_role_exits
from faults.checker.library_checks import group_samples
from faults.checker.records import (
    ACTING_GROUP_PREFIX,
    ALIVE_GROUP_PREFIX,
    DAEMON_PREFIX,
    DAEMON_UP_FIELD,
    FENCED_ADDRESSES,
    MAINTENANCE_PREFIX,
    REGISTER_PREFIX,
    find_field,
)

CORRUPTIONS = []


def register_corruption(check_name, registry=CORRUPTIONS):
    def register_function(function):
        registry.append((check_name, function))
        return function

    return register_function


def find_event(history, event_type, **fields):
    """Returns the last event with `fields`."""
    return next(event for event in reversed(history.get_events(event_type)) if fields.items() <= vars(event).items())


def find_isolated_event(history, event_type, **fields):
    """Returns an event of a member that had noticed that it had no quorum."""
    for outage in history.get_events("outage"):
        start_time = outage.start_time + DETECTION_TIMEOUT_S
        for event in select_events(history.get_events(event_type), start_time, outage.time - ANSWER_TIMEOUT_S):
            origin = history.commands[event.request_id] if event_type == "attempt" else event
            is_new = getattr(origin, "start_time", origin.time) > start_time
            if is_new and event.member_id in outage.isolated_ids and fields.items() <= vars(event).items():
                return event
    raise LookupError(f"no {event_type} with {fields} during an outage")


def get_writes(history, epoch):
    return find_event(history, "contents", contents_id=history.deltas[epoch].contents_id).writes


def find_register_write(history):
    writes = get_writes(history, history.acknowledgements[-1].epoch)
    return next(write for write in writes if write[0].startswith(REGISTER_PREFIX))


def publish_request_id(history, request_id):
    write = find_register_write(history)
    value = base64.b64decode(write[1])
    offset = value.index(b"request-")
    write[1] = base64.b64encode(value[:offset] + request_id.encode().ljust(32) + value[offset + 32:])


def make_down_write(history, daemon_id):
    key = f"{DAEMON_PREFIX}{daemon_id:010}"
    boot_epoch = next(epoch for epoch, is_up in history.daemon_changes[daemon_id] if is_up)
    value = bytearray(base64.b64decode(dict(get_writes(history, boot_epoch))[key]))
    value[find_field(value, DAEMON_UP_FIELD)] = 0
    return [key, base64.b64encode(value)]


@register_corruption("acknowledged_commands_survive")
def lose_result_on_one_member(history):
    state = find_event(history, "member_state")
    state.results = [row for row in state.results if row[0] != history.acknowledgements[0].request_id]


@register_corruption("acknowledged_commands_survive")
@register_corruption("writes_are_linearizable")
def omit_acknowledged_write_from_its_epoch(history):
    get_writes(history, history.acknowledgements[-1].epoch).remove(find_register_write(history))


@register_corruption("acknowledged_commands_survive")
def lose_record_on_one_member(history):
    find_event(history, "member_state").registers.popitem()


@register_corruption("writes_are_linearizable")
def order_later_command_first(history):
    history.commands[history.log[0].request_id].time = history.acknowledgements[-1].time


@register_corruption("writes_are_linearizable")
def apply_command_despite_version_mismatch(history):
    history.commands[history.acknowledgements[-1].request_id].if_version = 1


@register_corruption("writes_are_linearizable")
def apply_poison(history):
    history.commands[history.acknowledgements[-1].request_id].kind = "poison"


@register_corruption("writes_are_linearizable")
def reject_command_as_timeout_at_once(history):
    def is_prompt(result):
        return history.attempts_by_request_id[result.request_id][-1].time < history.commands[result.request_id].time + 1

    request_id = next(result.request_id for result in history.log if result.code == "fault" and is_prompt(result))
    for state in history.get_events("member_state"):
        state.results = [[*row[:-1], "timeout"] if row[0] == request_id else row for row in state.results]


@register_corruption("reads_are_current")
@register_corruption("members_never_regress")
def serve_old_epoch_as_current(history):
    find_event(history, "read", stale=False).epoch = 1


@register_corruption("reads_match_their_epoch")
def serve_record_of_another_epoch(history):
    find_event(history, "read", http_status=200).register[0] -= 1


@register_corruption("refused_never_appears")
def refuse_command_that_commits(history):
    for attempt in history.attempts_by_request_id[history.acknowledgements[0].request_id]:
        attempt.status = "refused"


@register_corruption("refused_never_appears")
def apply_second_body_of_request_id(history):
    publish_request_id(history, "reuse-" + find_event(history, "attempt", action="reuse").request_id)


@register_corruption("rejected_leaves_no_write")
@register_corruption("one_hash_per_epoch")
def publish_write_of_rejected_command(history):
    publish_request_id(history, find_event(history, "attempt", code="version_mismatch").request_id)


@register_corruption("one_outcome_per_request_id")
def cancel_applied_command(history):
    vars(find_event(history, "attempt", action="cancel", status="applied")).update(status="rejected", code="cancelled")


@register_corruption("one_outcome_per_request_id")
def execute_retry_again(history):
    for state in history.get_events("member_state"):
        state.results.append(list(history.log[0]._replace(log_index=10**9)))


@register_corruption("unknown_resolves")
def leave_outcome_unknown(history):
    for attempt in history.attempts_by_request_id[history.acknowledgements[0].request_id]:
        attempt.status = "unknown"


@register_corruption("new_commands_wait_for_finalization")
def apply_new_command_before_finalization(history):
    history.commands[history.acknowledgements[0].request_id].kind = "next_only"


@register_corruption("new_commands_wait_for_finalization")
def finalize_with_old_member(history):
    find_event(history, "upgrade").early_statuses[0] = "applied"


@register_corruption("one_hash_per_epoch")
def serve_second_hash(history):
    history.served_reads[-1].hash = history.served_reads[0].hash


@register_corruption("one_hash_per_epoch")
def omit_record_from_snapshot(history):
    find_event(history, "contents", contents_id=find_event(history, "update", kind="snapshot").contents_id).writes.pop()


@register_corruption("epochs_increase")
def deliver_epoch_twice(history):
    find_event(history, "update", kind="delta").epoch -= 1


@register_corruption("subscribers_catch_up")
def leave_subscriber_behind(history):
    find_event(history, "end").held_epochs[0] = 1


@register_corruption("failure_reports_are_batched")
def mark_each_daemon_down_in_its_own_epoch(history):
    for index, (daemon_id, boot_epoch) in enumerate(find_event(history, "rack_failure").boot_epochs, 1):
        get_writes(history, boot_epoch + index).append(make_down_write(history, daemon_id))


@register_corruption("running_daemons_stay_up")
def mark_running_daemon_down(history):
    daemon_id = find_event(history, "running_daemons").daemon_ids[0]
    get_writes(history, max(history.deltas)).append(make_down_write(history, daemon_id))


@register_corruption("fences_hold")
def send_fence_epoch_to_fenced_subscriber(history):
    fence = find_event(history, "fence")
    fence.held_epoch = fence.epoch


@register_corruption("fences_hold")
def keep_feeding_unassigned_instance(history):
    find_event(history, "fence", command_type="client.assign").codes[0] = None


@register_corruption("required_features_hold")
def send_epoch_to_subscriber_without_its_feature(history):
    requirement = find_event(history, "required_feature")
    requirement.held_epoch = requirement.epoch


def find_first_write(history, key_prefix):
    """Returns the list of writes that has the first write of a key with `key_prefix`, and that write."""
    epoch, key = next(
        (epoch, key)
        for epoch, delta in history.deltas.items()
        for key, _ in history.contents[delta.contents_id]
        if key.startswith(key_prefix)
    )
    writes = get_writes(history, epoch)
    return writes, next(write for write in writes if write[0] == key)


@register_corruption("acting_sets_follow_decisions")
def apply_acting_request_twice(history):
    writes, write = find_first_write(history, ACTING_GROUP_PREFIX)
    writes.append(write)


@register_corruption("acting_sets_follow_decisions")
def apply_acting_set_that_was_not_decided(history):
    history.get_events("acting_decision")[0].daemons.append(0)


@register_corruption("alive_epochs_never_fall")
def forget_alive_confirmation(history):
    writes, (key, _) = find_first_write(history, ALIVE_GROUP_PREFIX)
    writes.append([key, None])


@register_corruption("guards_hold")
def start_second_maintenance(history):
    writes, (key, value) = find_first_write(history, MAINTENANCE_PREFIX)
    writes.append([f"{key}-other", value])


@register_corruption("barriers_hold")
def reach_barrier_early(history):
    barrier = find_event(history, "barrier")
    barrier.held_epochs[0][1] = barrier.epoch - 1


@register_corruption("barriers_outlast_down_daemons")
def reach_barrier_before_a_down_daemon_is_stale(history):
    barrier = find_event(history, "barrier")
    barrier.start_time = 0
    barrier.time = MAX_AGE_S - 0.01


@register_corruption("fences_last_their_ttl")
def end_fence_early(history):
    for fence in history.get_events("address_fence"):
        fence.start_time += 10


@register_corruption("fences_last_their_ttl")
def shorten_fence_by_repeating_it(history):
    next(fence for fence in history.get_events("address_fence") if fence.address != FENCED_ADDRESSES[0]).ttl_s = 3600


@register_corruption("fences_refuse_admission")
def admit_fenced_instance(history):
    admission = find_event(history, "fenced_admission", code="blocklisted")
    vars(admission).update(code=None, stale=False, epoch=admission.fence_epoch - 1)


def make_claim_too_old(history, event_type, **fields):
    """Removes from a fresh claim only the last epoch that was acknowledged more than 3 s before it."""
    claim = find_event(history, event_type, stale=False, **fields)
    # An acknowledgement exactly 3 s before the claim is not required, so it must not choose the epoch.
    limit_time = claim.start_time - MAX_AGE_S
    claim.epoch = max(attempt.epoch for attempt in history.acknowledgements if attempt.time < limit_time) - 1


@register_corruption("ready_members_are_fresh")
def report_lagging_member_as_ready(history):
    make_claim_too_old(history, "readiness")


@register_corruption("relay_claims_are_fresh")
def omit_stale_mark_from_greeting(history):
    make_claim_too_old(history, "relay_claim", kind="greeting")


@register_corruption("relay_claims_are_fresh")
def admit_to_lagging_relay_as_fresh(history):
    make_claim_too_old(history, "relay_claim", kind="admission")


@register_corruption("relay_claims_are_fresh")
def confirm_epoch_of_lagging_relay(history):
    make_claim_too_old(history, "relay_claim", kind="confirmation")


@register_corruption("library_claims_are_fresh")
def report_lagging_direct_reader_as_fresh(history):
    make_claim_too_old(history, "sample", uses_agent=False)


@register_corruption("library_claims_are_fresh")
def report_lagging_attached_reader_as_fresh(history):
    make_claim_too_old(history, "sample", uses_agent=True)


@register_corruption("library_claims_are_fresh")
def stay_fresh_after_pause(history):
    for samples in group_samples(history, "instance_id").values():
        for previous, sample in itertools.pairwise(samples):
            if sample.start_time - previous.time > MAX_AGE_S:
                vars(sample).update(stale=False, epoch=previous.epoch)


@register_corruption("library_maps_match_their_epoch")
def overwrite_saved_map(history):
    find_event(history, "sample", uses_agent=True).saved_map["marker_weight"] += 0.001


@register_corruption("library_maps_match_their_epoch")
def omit_fence_from_index(history):
    next(sample for sample in history.get_events("sample") if sample.fenced_indexes).fenced_indexes.pop()


@register_corruption("library_epochs_increase")
def return_to_agent_with_older_epoch(history):
    find_event(history, "sample", uses_agent=True).epoch = 1


@register_corruption("library_epochs_increase")
def call_back_twice(history):
    epochs = next(sample for sample in history.get_events("sample") if sample.callback_epochs).callback_epochs
    epochs.append(epochs[-1])


@register_corruption("library_subscribers_catch_up")
def never_return_to_agent(history):
    for sample in history.get_events("sample"):
        sample.uses_agent = False


@register_corruption("library_fences_hold")
def publish_fence_epoch_in_old_generation(history):
    fence = find_event(history, "library_fence", precedes_start=False)
    find_event(history, "sample", instance_id=fence.instance_id).epoch = fence.epoch


@register_corruption("library_fences_hold")
def attach_reader_after_its_fence(history):
    fence = find_event(history, "library_fence", precedes_start=True)
    find_event(history, "sample", instance_id=fence.instance_id).stale = False


@register_corruption("library_barriers_hold")
def confirm_barrier_for_lagging_daemon(history):
    """Changes the first sample after a middle barrier, of a daemon that is up and does not restart across it."""
    barriers = history.get_events("barrier")
    samples_by_daemon = group_samples(history, "daemon_id")
    for barrier, (daemon_id, samples) in itertools.product(barriers[len(barriers) // 2:], samples_by_daemon.items()):
        if all(find_value(history.daemon_changes[daemon_id], epoch) for epoch in (barrier.epoch, barrier.answer_epoch)):
            for previous, sample in itertools.pairwise(samples):
                is_first = previous.start_time <= barrier.time < sample.start_time
                if is_first and previous.instance_id == sample.instance_id:
                    sample.epoch = barrier.epoch - 1
                    return


@register_corruption("agents_and_readers_never_crash")
def report_bus_error(history):
    find_event(history, "process_exit").status = -7


@register_corruption("no_epoch_without_quorum")
def apply_command_without_quorum(history):
    vars(find_isolated_event(history, "attempt", action="submit")).update(status="applied", epoch=1)


@register_corruption("no_epoch_without_quorum")
def serve_new_epoch_without_quorum(history):
    find_isolated_event(history, "read", http_status=200).epoch = max(history.deltas)


@register_corruption("writes_fail_without_quorum")
def queue_write_until_quorum_returns(history):
    find_isolated_event(history, "attempt", action="submit").time += 10


@register_corruption("stale_reads_without_quorum")
def omit_stale_mark_from_read(history):
    find_isolated_event(history, "read", http_status=200).stale = False


@register_corruption("stale_reads_without_quorum")
def refuse_read_without_quorum(history):
    find_isolated_event(history, "read", http_status=200).http_status = 503


@register_corruption("stale_heartbeats_without_quorum")
def omit_stale_mark_from_heartbeats(history):
    for heartbeat in history.get_events("heartbeat"):
        heartbeat.stale = False


@register_corruption("lost_disk_serves_nothing")
def serve_epoch_from_restored_disk(history):
    outage = next(outage for outage in history.get_events("outage") if outage.suspect_ids)
    reads = select_events(history.get_events("read"), outage.start_time, outage.time)
    next(read for read in reads if read.member_id in outage.suspect_ids).epoch = 1


@register_corruption("quorum_after_restart")
def delay_quorum(history):
    restart = find_event(history, "restart")
    for attempt in select_events(history.get_events("attempt"), restart.time, float("inf")):
        attempt.time += 30


@register_corruption("roles_never_crash")
def report_segmentation_fault(history):
    find_event(history, "member_log").exits.append(RoleExit(0, "replica", "signal=11"))


@register_corruption("roles_never_crash")
def report_exit_with_error(history):
    line = '{"time":"2000-01-01T00:00:00.000Z","message":"role_exited role=gateway exit_status=1 restart_delay_ms=20"}'
    find_event(history, "member_log").exits += parse_role_exits(line)
