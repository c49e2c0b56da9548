"""A recorded history, with the indexes that several checks use."""

import base64
import bisect
import collections
import itertools
import json
import re
from datetime import datetime
from functools import cached_property
from types import SimpleNamespace

from faults.checker.records import (
    ACTING_GROUP_PREFIX,
    ADDRESS_FENCE_PREFIX,
    ALIVE_GROUP_PREFIX,
    DAEMON_PREFIX,
    MAINTENANCE_PREFIX,
    REGISTER_PREFIX,
    decode_acting_set,
    decode_alive_epochs,
    decode_daemon_up,
    decode_daemon_weight,
    decode_register,
)

FINAL_STATUSES = ("applied", "rejected")

Result = collections.namedtuple("Result", "request_id status log_index epoch code")
# `cause` is the supervisor's text, such as "signal=9" or "exit_status=1".
RoleExit = collections.namedtuple("RoleExit", "time role cause")


def parse_log_time(line):
    """Returns 0 for a line without a time."""
    match = re.search(r'\{"time":"([^"]+)"', line)
    return datetime.fromisoformat(match[1]).timestamp() if match else 0


def parse_role_exits(log_text):
    matches = re.findall(r"^(.*?)role_exited role=(\S+) (\S+)", log_text, re.MULTILINE)
    return [RoleExit(parse_log_time(prefix), role, cause) for prefix, role, cause in matches]


def load_events(directory):
    """Reads every *.jsonl file and every log of a member or a relay below `directory`."""
    events = []
    for file in directory.rglob("*.jsonl"):
        with file.open() as lines:
            events += (SimpleNamespace(**json.loads(line)) for line in lines)
    for file in [*directory.rglob("member-*.log"), *directory.rglob("relay-*.log")]:
        text = file.read_text(errors="replace")
        for time in re.findall(r'^\{"time":"([^"]+)".*"replica_state ', text, re.MULTILINE):
            events.append(SimpleNamespace(type="leader_change", time=datetime.fromisoformat(time).timestamp()))
        events.append(SimpleNamespace(type="member_log", time=0, file=file.name, exits=parse_role_exits(text)))
    return events


def get_result(attempt):
    return Result(*(getattr(attempt, field) for field in Result._fields))


def find_value(changes, epoch):
    """Returns the value at `epoch`, given the sorted (epoch, value) `changes` of one record."""
    index = bisect.bisect_right(changes, epoch, key=lambda change: change[0])
    return changes[index - 1][1] if index else None


class History:
    """An event's `time` is when it ended. Its `start_time`, if any, is before the request was sent."""

    def __init__(self, events):
        self._events = collections.defaultdict(list)
        for event in sorted(events, key=lambda event: event.time):
            self._events[event.type].append(event)

    def get_events(self, event_type):
        return self._events[event_type]

    @cached_property
    def commands(self):
        return {command.request_id: command for command in self.get_events("command")}

    @cached_property
    def attempts_by_request_id(self):
        attempts = collections.defaultdict(list)
        for attempt in self.get_events("attempt"):
            attempts[attempt.request_id].append(attempt)
        return attempts

    @cached_property
    def final_attempts(self):
        return [attempt for attempt in self.get_events("attempt") if attempt.status in FINAL_STATUSES]

    @cached_property
    def acknowledgements(self):
        """The first `applied` answer to each command, in order of time."""
        first_attempts = {}
        for attempt in self.final_attempts:
            if attempt.status == "applied":
                first_attempts.setdefault(attempt.request_id, attempt)
        return list(first_attempts.values())

    @cached_property
    def member_logs(self):
        """The audit trail of each member after the run."""
        return {state.member_id: [Result(*row) for row in state.results] for state in self.get_events("member_state")}

    @cached_property
    def log(self):
        """The results of the register commands in one member's audit trail."""
        return [result for result in next(iter(self.member_logs.values()), []) if result.request_id in self.commands]

    @cached_property
    def served_reads(self):
        return [read for read in self.get_events("read") if read.http_status in (200, 404)]

    @cached_property
    def epoch_observations(self):
        """Every event in which a member named an epoch to a client, in order of time."""
        events = self.acknowledgements + self.served_reads + self.get_events("update")
        return sorted(events, key=lambda event: event.time)

    @cached_property
    def contents(self):
        """The (key, value) writes for each `contents_id`. A value of None deletes the record."""
        return {
            event.contents_id: [(key, None if text is None else base64.b64decode(text)) for key, text in event.writes]
            for event in self.get_events("contents")
        }

    @cached_property
    def deltas(self):
        """One update for each epoch, in order of epochs."""
        updates = {update.epoch: update for update in self.get_events("update") if update.kind != "snapshot"}
        return dict(sorted(updates.items()))

    @cached_property
    def register_changes(self):
        """For each register name, every (epoch, Register) that subscribers received."""
        return self._collect_changes(REGISTER_PREFIX, str, decode_register)

    @cached_property
    def daemon_changes(self):
        """For each daemon id, every (epoch, is_up) that subscribers received."""
        return self._collect_changes(DAEMON_PREFIX, int, decode_daemon_up)

    @cached_property
    def weight_changes(self):
        """For each daemon id, every (epoch, weight) that subscribers received."""
        return self._collect_changes(DAEMON_PREFIX, int, decode_daemon_weight)

    @cached_property
    def address_fence_changes(self):
        """For each address, every (epoch, is_fenced) that subscribers received."""
        return self._collect_changes(ADDRESS_FENCE_PREFIX, str, bool)

    @cached_property
    def acting_changes(self):
        """For each pool id, every (epoch, (sequence, daemons)) that subscribers received."""
        return self._collect_changes(ACTING_GROUP_PREFIX, lambda name: int(name.partition("/")[0]), decode_acting_set)

    @cached_property
    def alive_changes(self):
        """For the first daemon id of each group, every (epoch, alive epochs) that subscribers received."""
        return self._collect_changes(ALIVE_GROUP_PREFIX, int, decode_alive_epochs)

    @cached_property
    def maintenance_changes(self):
        """For each scope, every (epoch, is_in_maintenance) that subscribers received."""
        return self._collect_changes(MAINTENANCE_PREFIX, str, bool)

    @cached_property
    def published_request_ids(self):
        return {value.request_id for changes in self.register_changes.values() for _, value in changes if value}

    def find_earliest_time(self, epoch):
        """Returns a time before `epoch` was chosen, which is after each command of an earlier one was first sent."""
        return find_value(self._latest_send_times, epoch - 1) or 0

    @cached_property
    def _latest_send_times(self):
        """For each acknowledged epoch, the latest time at which a command up to that epoch was first sent."""
        pairs = sorted(
            (ack.epoch, min(attempt.start_time for attempt in self.attempts_by_request_id[ack.request_id]))
            for ack in self.acknowledgements
        )
        return list(itertools.accumulate(pairs, lambda previous, pair: (pair[0], max(previous[1], pair[1]))))

    def _collect_changes(self, key_prefix, parse_name, decode_value):
        changes = collections.defaultdict(list)
        name_offset = key_prefix.rindex("/") + 1
        for epoch, delta in self.deltas.items():
            for key, value in self.contents[delta.contents_id]:
                if key.startswith(key_prefix):
                    changes[parse_name(key[name_offset:])].append((epoch, value and decode_value(value)))
        return changes
