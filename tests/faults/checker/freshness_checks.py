"""Whoever reports fresh has every epoch that was acknowledged more than 3 s ago.

A claim's `start_time` precedes the claim, its `epoch` was read after it, and an acknowledgement's `time` follows the
acknowledgement. A delay of a recording process can therefore hide a violation, but not cause one.
"""

from faults.checker.command_checks import RunningMaximum

MAX_AGE_S = 3


def compare_with_acknowledgements(history, event_type):
    acknowledged_epochs = RunningMaximum(history.acknowledgements, "epoch")
    for claim in history.get_events(event_type):
        if not claim.stale:
            epoch = acknowledged_epochs.get_before(claim.start_time - MAX_AGE_S)
            yield claim.epoch >= epoch, (claim, "is fresh without epoch", epoch)


def check_ready_members_are_fresh(history):
    """For /readyz."""
    return compare_with_acknowledgements(history, "readiness")


def check_relay_claims_are_fresh(history):
    """For greetings, and for confirmations at the admission and later."""
    return compare_with_acknowledgements(history, "relay_claim")


def check_library_claims_are_fresh(history):
    """For the status of libclustermap, with and without an agent."""
    return compare_with_acknowledgements(history, "sample")


def check_fences_refuse_admission(history):
    """As soon as a fence is acknowledged, every relay refuses the instance, or serves it an older epoch as stale."""
    for admission in history.get_events("fenced_admission"):
        is_stale = admission.stale and admission.epoch < admission.fence_epoch
        is_refused = admission.code in ("blocklisted", "unavailable", "overloaded")
        yield is_refused or is_stale, (admission, "was admitted after its fence")
