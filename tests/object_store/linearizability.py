"""Checks a history of registers in which every write has a unique value."""

import collections
import math
from dataclasses import dataclass


@dataclass(frozen=True)
class Operation:
    """`value` is None for a read of an absent object. `end_time` is infinite for a write whose outcome is unknown."""

    is_write: bool
    name: str
    value: str | None
    start_time: float
    end_time: float


def find_violations(operations):
    operations_by_name = collections.defaultdict(list)
    for operation in operations:
        operations_by_name[operation.name].append(operation)
    return [text for name, group in operations_by_name.items() for text in _check_register(name, group)]


def _check_register(name, operations):
    """A write and its reads are consecutive in any linearization, so the value is current at least from the earliest
    end to the latest start among them. No other value may be forced into that span (Gibbons and Korach)."""
    groups = collections.defaultdict(list)
    for operation in [Operation(True, name, None, -math.inf, -math.inf), *operations]:
        groups[operation.value].append(operation)
    spans = []
    for value, group in groups.items():
        first_end = min(operation.end_time for operation in group)
        writes = [operation for operation in group if operation.is_write]
        assert len(writes) <= 1, f"{value} was written to {name} twice"
        if not writes or first_end < writes[0].start_time:
            yield f"{name}: {value} was read before it was written"
        spans.append((value, first_end, max(operation.start_time for operation in group)))
    for index, (value, first_end, last_start) in enumerate(spans):
        for other_value, other_first_end, other_last_start in spans[:index]:
            if first_end < other_last_start and other_first_end < last_start:
                yield f"{name}: {value} was current both before and after {other_value}, or the reverse"
