"""The promises about required features, acting sets, alive confirmations and guarded commands."""

import itertools

from faults.checker.history import find_value
from faults.checker.records import ACTING_SEQUENCE_COUNT


def check_required_features_hold(history):
    """A subscriber without a feature gets no epoch from the one that requires it on, from any member."""
    for requirement in history.get_events("required_feature"):
        yield requirement.held_epoch < requirement.epoch, (requirement, "received an epoch that it would misread")


def check_acting_sets_follow_decisions(history):
    """The changes of the acting set are the decisions, in order and each once, although old requests are repeated."""
    decisions = history.get_events("acting_decision")
    if not decisions:
        return
    expected = [((decision.sequence + 1) % ACTING_SEQUENCE_COUNT, decision.daemons) for decision in decisions]
    changes = history.acting_changes[decisions[0].pool_id]
    # The last decision may be pending.
    yield len(decisions) - len(changes) in (0, 1), (len(decisions), "decisions made", len(changes), "changes")
    for (epoch, actual), expected_change in zip(changes, expected):
        yield actual == expected_change, ("epoch", epoch, "has", actual, "and not the decision", expected_change)


def check_alive_epochs_never_fall(history):
    """No daemon's `alive_through_epoch` falls or exceeds the epoch that has it, although old ones are repeated."""
    for first_id, changes in history.alive_changes.items():
        for (_, previous), (epoch, current) in itertools.pairwise([(0, []), *changes]):
            for index, (before, after) in enumerate(itertools.zip_longest(previous or [], current or [], fillvalue=0)):
                if before or after:
                    yield before <= after <= epoch, ("daemon", first_id + index, "has", before, after, "in", epoch)


def check_guards_hold(history):
    """No epoch has two of the guarded PG's three hosts in maintenance, although all request it at the same time."""
    changes_by_scope = history.maintenance_changes
    for epoch in (epoch for changes in changes_by_scope.values() for epoch, is_started in changes if is_started):
        scopes = [scope for scope, changes in changes_by_scope.items() if find_value(changes, epoch)]
        yield len(scopes) <= 1, ("epoch", epoch, "has the maintenances", scopes)
