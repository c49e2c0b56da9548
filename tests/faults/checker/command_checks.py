"""The promises about commands and reads."""

import bisect
import collections
import itertools
import math

from faults.checker.history import FINAL_STATUSES, find_value, get_result
from faults.checker.records import Register

# From docs/result-agreement.md.
RESULT_TIMEOUT_S = 5


class RunningMaximum:
    """The greatest `field` among the `events`, which are in order of time, that ended before a given time."""

    def __init__(self, events, field):
        self._times = [event.time for event in events]
        self._maxima = list(itertools.accumulate((getattr(event, field) for event in events), max, initial=0))

    def get_before(self, time):
        return self._maxima[bisect.bisect_left(self._times, time)]


def is_new_module_active(history, log_index):
    activations = [(upgrade.log_index, upgrade.is_new_module) for upgrade in history.get_events("upgrade")]
    return bool(find_value(activations, log_index))


def may_time_out(history, command):
    """`timeout` needs 5 s without two results, which only an outage or overlapping faults of members can cause."""
    attempts = history.attempts_by_request_id[command.request_id]
    end_time = min((attempt.time for attempt in attempts if attempt.status in FINAL_STATUSES), default=math.inf)
    if end_time - command.time < RESULT_TIMEOUT_S:
        return False
    faults = [fault for fault in history.get_events("fault") if fault.name == "overlap_random_faults"]
    periods = faults + history.get_events("outage")
    return any(period.start_time < end_time and command.time < period.time for period in periods)


def predict_error_codes(history, result, versions):
    """Returns the codes that the sequential model permits for a command in the log. None stands for `applied`."""
    command = history.commands[result.request_id]
    codes = {"timeout"} if may_time_out(history, command) else set()
    if any(attempt.action == "cancel" for attempt in history.attempts_by_request_id[result.request_id]):
        codes.add("cancelled")
    if command.kind == "poison":
        return codes | {"fault"}
    is_unsupported = command.kind == "next_only" and not is_new_module_active(history, result.log_index)
    if is_unsupported or command.kind == "malformed":
        return codes | {"invalid_argument"}
    if command.if_version not in (None, versions.get(command.names[1], 0)):
        return codes | {"version_mismatch"}
    return codes | {None}


def check_acknowledged_commands_survive(history):
    """An applied command is in every member's log, and in every epoch from the one named until it is overwritten."""
    member_results = {member_id: set(log) for member_id, log in history.member_logs.items()}
    last_registers = {}
    for attempt in sorted(history.acknowledgements, key=lambda attempt: attempt.log_index):
        missing_ids = [member_id for member_id, results in member_results.items() if get_result(attempt) not in results]
        yield member_results and not missing_ids, (attempt, "is not in the log of members", missing_ids)
        for name in history.commands[attempt.request_id].names:
            expected = last_registers[name] = Register(attempt.log_index, attempt.request_id)
            actual = find_value(history.register_changes[name], attempt.epoch)
            is_present = actual and (actual == expected or actual.version > expected.version)
            yield is_present, (attempt, "is not in its epoch, where", name, "is", actual)
    for name, expected in last_registers.items():
        for (_, previous), (epoch, current) in itertools.pairwise(history.register_changes[name]):
            yield previous and current and current.version > previous.version, (name, "reverts in epoch", epoch)
        for state in history.get_events("member_state"):
            actual = state.registers.get(name)
            yield actual == list(expected), ("member", state.member_id, "ends with", name, actual, "and not", expected)


def check_writes_are_linearizable(history):
    """Log order respects real time, and a sequential model in log order gives the same results and epochs."""
    completed_indexes = RunningMaximum(history.final_attempts, "log_index")
    versions = {}
    expected_changes = collections.defaultdict(dict)
    last_index = last_epoch = 0
    for result in history.log:
        command = history.commands[result.request_id]
        earlier_index = max(last_index, completed_indexes.get_before(command.time))
        yield result.log_index > earlier_index, (result, "must follow log_index", earlier_index)
        last_index = result.log_index
        codes = predict_error_codes(history, result, versions)
        yield result.code in codes, (result, "of", command, "must have one of the codes", codes)
        if result.status == "applied":
            yield result.epoch >= last_epoch, (result, "follows a command of epoch", last_epoch)
            last_epoch = result.epoch
            for name in command.names:
                versions[name] = result.log_index
                expected_changes[name][result.epoch] = Register(result.log_index, result.request_id)
    for name in {*expected_changes, *history.register_changes}:
        difference = set(expected_changes[name].items()) ^ set(history.register_changes[name])
        yield not difference, ("the epochs and the model differ for", name, "in", difference)


def check_reads_are_current(history):
    """A read that is not marked stale has at least every epoch that any client had seen before it began."""
    observed_epochs = RunningMaximum(history.epoch_observations, "epoch")
    for read in history.served_reads:
        if read.is_linearizable or not read.stale:
            epoch = observed_epochs.get_before(read.start_time)
            yield read.epoch >= epoch and not read.stale, (read, "began after a client saw epoch", epoch)


def check_reads_match_their_epoch(history):
    """Every read, stale or not, returns the record of the epoch that it names."""
    for read in history.served_reads:
        expected = find_value(history.register_changes[read.name], read.epoch)
        yield read.register == (expected and list(expected)), (read, "must return", expected)


def check_refused_never_appears(history):
    """A command whose every submission was refused is in no log and no epoch. Nor is a second body for one id."""
    logged_ids = {
        result.request_id for log in history.member_logs.values() for result in log if result.code != "cancelled"
    }
    for request_id, attempts in history.attempts_by_request_id.items():
        if {attempt.status for attempt in attempts if attempt.action == "submit"} - {"not_sent"} == {"refused"}:
            is_absent = request_id not in logged_ids and request_id not in history.published_request_ids
            yield logged_ids and is_absent, (request_id, "was refused but appears:", attempts)
        if any(attempt.action == "reuse" for attempt in attempts):
            yield f"reuse-{request_id}" not in history.published_request_ids, (request_id, "applied a second body")


def check_rejected_leaves_no_write(history):
    """No epoch has a write of a rejected command, although its batch fails only after the first write."""
    for result in {*history.log, *map(get_result, history.final_attempts)}:
        if result.status == "rejected" and history.published_request_ids:
            yield result.request_id not in history.published_request_ids, (result, "has a write in an epoch")


def check_one_outcome_per_request_id(history):
    """Retries, cancellations and lookups all return the one result that every member's log has for the id."""
    for (member_id, log), (other_id, other_log) in itertools.pairwise(history.member_logs.items()):
        yield log == other_log, ("the logs of members", member_id, other_id, "differ in", set(log) ^ set(other_log))
    results = {}
    for result in history.log:
        yield results.setdefault(result.request_id, result) is result, (result, "repeats a request id")
    for attempt in history.final_attempts:
        expected = results.get(attempt.request_id)
        yield get_result(attempt) == expected, (attempt, "differs from", expected)
        if attempt.action == "reuse":
            yield attempt.code == "cancelled", (attempt, "has another body and must be refused")


def check_unknown_resolves(history):
    """Each command whose submission had no definite answer gets a final one by retry, cancellation or lookup."""
    for request_id, attempts in history.attempts_by_request_id.items():
        if any(attempt.action == "submit" and attempt.status in ("unknown", "no_answer") for attempt in attempts):
            yield any(attempt.status in FINAL_STATUSES for attempt in attempts), (request_id, "has no final answer")


def check_new_commands_wait_for_finalization(history):
    """A command that only the new module knows is applied only while that is active, which needs every member."""
    upgrades = history.get_events("upgrade")
    if not upgrades:
        return
    for upgrade in upgrades:
        yield "applied" not in upgrade.early_statuses, (upgrade, "was finalized while a member had the other program")
    commands = [command for command in history.commands.values() if command.kind == "next_only"]
    was_sent = any(upgrades[0].start_time < command.time < upgrades[0].time for command in commands)
    yield was_sent, ("no new command was sent during", upgrades[0])
    for result in history.log:
        if history.commands[result.request_id].kind == "next_only" and result.code != "cancelled":
            yield result.log_index > upgrades[0].log_index, (result, "was accepted before the first finalization")
            if result.status == "applied":
                yield is_new_module_active(history, result.log_index), (result, "was applied by the old module")
