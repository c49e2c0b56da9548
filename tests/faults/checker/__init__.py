"""Checks a recorded history. Uses only the standard library, and no code of the server or its clients.

A check is a generator that yields one (holds, subject) pair for each piece of evidence that it examines.
"""

from dataclasses import dataclass, field

from faults.checker import (
    availability_checks,
    command_checks,
    epoch_checks,
    freshness_checks,
    library_checks,
    pacing_checks,
    peering_checks,
    restore_checks,
)


def collect_checks(*modules):
    return {
        name.removeprefix("check_"): function
        for module in modules
        for name, function in vars(module).items()
        if name.startswith("check_")
    }


CHECKS = collect_checks(
    command_checks, epoch_checks, freshness_checks, library_checks, peering_checks, availability_checks
)
# For a run with restores. The other checks assume that no acknowledged command is discarded.
RESTORE_CHECKS = collect_checks(restore_checks) | {
    name: CHECKS[name]
    for name in (
        "reads_are_current",
        "epochs_increase",
        "members_never_regress",
        "subscribers_catch_up",
        "fences_hold",
        "ready_members_are_fresh",
        "relay_claims_are_fresh",
        "library_claims_are_fresh",
        "library_epochs_increase",
        "library_subscribers_catch_up",
        "library_fences_hold",
        "agents_and_readers_never_crash",
        "roles_never_crash",
    )
}
# For a run with bulk writes. It has no evidence for the other checks.
PACING_CHECKS = collect_checks(pacing_checks) | {
    name: check
    for name, check in CHECKS.items()
    if name in RESTORE_CHECKS.keys() - {"fences_hold", "library_fences_hold"}
    or name.endswith("_without_quorum")
    or name in ("one_hash_per_epoch", "fences_last_their_ttl", "fences_refuse_admission", "running_daemons_stay_up")
    or name in collect_checks(command_checks).keys() - {"new_commands_wait_for_finalization"}
}
# A run with power losses has no upgrade, and fences no process of the library.
POWER_LOSS_CHECKS = {
    name: check
    for name, check in CHECKS.items()
    if name not in ("new_commands_wait_for_finalization", "library_fences_hold")
}
ALL_CHECKS = CHECKS | RESTORE_CHECKS | PACING_CHECKS
NO_EVIDENCE = "the history has no evidence for this check"


@dataclass
class Verdict:
    evidence_count: int = 0
    violations: list = field(default_factory=list)


def run_check(name, history):
    verdict = Verdict()
    for holds, subject in ALL_CHECKS[name](history):
        verdict.evidence_count += 1
        if not holds:
            verdict.violations.append(" ".join(map(str, subject)))
    if verdict.evidence_count == 0:
        verdict.violations.append(NO_EVIDENCE)
    return verdict
