"""The promises about outages. An `outage` event covers only a period in which its fault was certainly in force."""

import bisect
import collections
import math

# The time that a member may take to notice that it has no quorum, and then to answer a request.
DETECTION_TIMEOUT_S = 3
ANSWER_TIMEOUT_S = 2
QUORUM_TIMEOUT_S = 30
# Exceeds the clients' timeouts.
MAX_REQUEST_DURATION_S = 30
INJECTED_EXIT_CAUSE = "signal=9"
ABORT_CAUSE = "signal=6"
# From docs/poison.md.
MAX_CANARY_ABORTS_PER_HOLD = 2


def select_events(events, start_time, end_time):
    """Returns those of the sorted `events` that ended between the two times."""
    indexes = [bisect.bisect(events, time, key=lambda event: event.time) for time in (start_time, end_time)]
    return events[slice(*indexes)]


def select_isolated_requests(history, event_type, outage):
    """Returns the requests to isolated members that were open during `outage`, with time to be answered in it."""
    requests = select_events(history.get_events(event_type), outage.start_time, outage.time + MAX_REQUEST_DURATION_S)
    return [
        request
        for request in requests
        if request.member_id in outage.isolated_ids and get_answer_deadline(request, outage) < outage.time
    ]


def get_answer_deadline(request, outage):
    return max(request.start_time, outage.start_time + DETECTION_TIMEOUT_S) + ANSWER_TIMEOUT_S


def measure_restart(history, restart):
    """Returns the seconds from `restart` until a command that was created after it is applied."""
    for attempt in select_events(history.acknowledgements, restart.time, math.inf):
        if history.commands[attempt.request_id].time > restart.time:
            return attempt.time - restart.time
    return math.inf


def check_no_epoch_without_quorum(history):
    """A member without quorum names no epoch that holds a later command. Without any quorum, epochs stop."""
    applied_results = [result for result in history.log if result.status == "applied"]
    command_epochs = [(history.commands[result.request_id].time, result.epoch) for result in applied_results]
    for outage in history.get_events("outage"):
        epoch_limit = min((epoch for time, epoch in command_epochs if time > outage.start_time), default=math.inf)
        # An acknowledgement may name an epoch that is sealed only after the outage.
        for event in select_events(history.epoch_observations, outage.start_time, outage.time):
            if outage.is_total or event.member_id in outage.isolated_ids:
                if event.type == "attempt":
                    yield history.commands[event.request_id].time < outage.start_time, (event, "during", outage)
                else:
                    yield event.epoch < epoch_limit, (event, "has a command that was sent during", outage)
        if outage.is_total:
            detection_time = outage.start_time + DETECTION_TIMEOUT_S
            earlier_events = select_events(history.epoch_observations, 0, detection_time)
            last_epoch = max((event.epoch for event in earlier_events), default=0)
            for event in select_events(history.epoch_observations, detection_time, outage.time):
                yield event.epoch <= last_epoch, (event, "has a new epoch during", outage)


def check_writes_fail_without_quorum(history):
    """A member without quorum answers every open write in time, and refuses new ones once it has noticed."""
    for outage in history.get_events("outage"):
        for attempt in select_isolated_requests(history, "attempt", outage):
            yield attempt.time <= get_answer_deadline(attempt, outage), (attempt, "was queued during", outage)
            is_new = history.commands[attempt.request_id].time > outage.start_time + DETECTION_TIMEOUT_S
            if is_new and attempt.action == "submit":
                yield attempt.status == "refused", (attempt, "must be refused during", outage)


def check_stale_reads_without_quorum(history):
    """A member without quorum marks every read stale from the first moment, and keeps serving reads."""
    for outage in history.get_events("outage"):
        for read in select_events(history.served_reads, outage.start_time, outage.time):
            if read.member_id in outage.isolated_ids and read.start_time > outage.start_time:
                yield read.stale, (read, "must be stale during", outage)
        for read in select_isolated_requests(history, "read", outage):
            if read.start_time > outage.start_time + DETECTION_TIMEOUT_S:
                is_answered = read.http_status in ((503,) if read.is_linearizable else (200, 404))
                yield is_answered and read.time <= get_answer_deadline(read, outage), (read, "failed during", outage)


def check_stale_heartbeats_without_quorum(history):
    """The relay of a member without quorum keeps sending heartbeats, which are marked stale."""
    for outage in history.get_events("outage"):
        detection_time = outage.start_time + DETECTION_TIMEOUT_S
        if detection_time + ANSWER_TIMEOUT_S > outage.time:
            continue
        heartbeats = select_events(history.get_events("heartbeat"), outage.start_time, outage.time)
        for member_id in outage.isolated_ids:
            is_announced = any(heartbeat.stale for heartbeat in heartbeats if heartbeat.member_id == member_id)
            yield is_announced, ("member", member_id, "sent no stale heartbeat during", outage)
        for heartbeat in select_events(heartbeats, detection_time, outage.time):
            if heartbeat.member_id in outage.isolated_ids:
                yield heartbeat.stale, (heartbeat, "must be stale during", outage)


def check_lost_disk_serves_nothing(history):
    """A member with an empty or restored disk serves no record until it has recovered."""
    for outage in history.get_events("outage"):
        for event_type in ("read", "update"):
            for event in select_events(history.get_events(event_type), outage.start_time, outage.time):
                if event.member_id in outage.suspect_ids:
                    yield not event.epoch, (event, "was served during", outage)


def check_quorum_after_restart(history):
    """With poison in the log, a restarted majority applies a new command within 30 s."""
    poison_time = next((attempt.time for attempt in history.final_attempts if attempt.code == "fault"), math.inf)
    restarts = history.get_events("restart")
    if any(restart.time > poison_time for restart in restarts):
        for restart in restarts:
            duration_s = measure_restart(history, restart)
            yield duration_s <= QUORUM_TIMEOUT_S, ("the first command after", restart, "took", duration_s, "s")


def find_hold(history, time):
    """Returns the latest hold whose record a canary may have indexed at `time`, or None."""
    for hold in reversed(history.get_events("hold")):
        if history.find_earliest_time(hold.epoch) <= time <= hold.time + DETECTION_TIMEOUT_S:
            return hold
    return None


def check_roles_never_crash(history):
    """A role ends only with the injected SIGKILL. The canary may also abort twice during each hold."""
    for log in history.get_events("member_log"):
        abort_counts = collections.Counter()
        unexpected_exits = []
        for role_exit in log.exits:
            is_canary_abort = (role_exit.role, role_exit.cause) == ("canary", ABORT_CAUSE)
            if is_canary_abort and (hold := find_hold(history, role_exit.time)):
                abort_counts[hold.epoch] += 1
                is_expected = abort_counts[hold.epoch] <= MAX_CANARY_ABORTS_PER_HOLD
            else:
                is_expected = role_exit.cause == INJECTED_EXIT_CAUSE
            if not is_expected:
                unexpected_exits.append(role_exit)
        yield not unexpected_exits, (log.file, "reports", unexpected_exits)
