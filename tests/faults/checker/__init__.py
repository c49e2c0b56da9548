"""Checks a recorded history. Uses only the standard library, and no code of the server or its clients.

A check is a generator that yields one (holds, subject) pair for each piece of evidence that it examines.
"""

from dataclasses import dataclass, field

from faults.checker import availability_checks, command_checks, epoch_checks, freshness_checks, library_checks

CHECKS = {
    name.removeprefix("check_"): function
    for module in (command_checks, epoch_checks, freshness_checks, library_checks, availability_checks)
    for name, function in vars(module).items()
    if name.startswith("check_")
}
NO_EVIDENCE = "the history has no evidence for this check"


@dataclass
class Verdict:
    evidence_count: int = 0
    violations: list = field(default_factory=list)


def run_check(name, history):
    verdict = Verdict()
    for holds, subject in CHECKS[name](history):
        verdict.evidence_count += 1
        if not holds:
            verdict.violations.append(" ".join(map(str, subject)))
    if verdict.evidence_count == 0:
        verdict.violations.append(NO_EVIDENCE)
    return verdict
