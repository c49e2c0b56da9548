"""Checks a history of requests against the permissions that the test has given and withdrawn."""

import collections
import dataclasses
import math
from dataclasses import dataclass

from object_store import linearizability


@dataclass(frozen=True)
class Request:
    """`outcome` is "ok", "denied" (certainly without effect) or "unknown". `value` is the one written or returned."""

    process: str
    is_write: bool
    name: str
    value: str | None
    start_time: float
    end_time: float
    outcome: str = "ok"

    def get_namespace(self):
        return self.name.partition("/")[0] if "/" in self.name else ""


@dataclass
class Permission:
    """It may apply from the sending of the command that gives it, until the barrier of the one that withdraws it."""

    process: str
    namespace: str
    access: str
    start_time: float
    end_time: float = math.inf

    def covers_request(self, request):
        return (
            (self.process, self.namespace) == (request.process, request.get_namespace())
            and ("w" if request.is_write else "r") in self.access
            and self.start_time < request.end_time
            and request.start_time < self.end_time
        )


def find_violations(requests, permissions, exclusive_namespaces):
    """The write permissions of an exclusive namespace that have one `start_time` are those of one writer."""
    effective_requests = _list_effective_requests(requests)
    violations = []
    writes_by_name = collections.defaultdict(list)
    for request in effective_requests:
        start_times = [permission.start_time for permission in permissions if permission.covers_request(request)]
        is_exclusive_write = request.is_write and request.get_namespace() in exclusive_namespaces
        if not start_times:
            violations.append(f"{'a second writer' if is_exclusive_write else 'no permission'}: {request}")
        elif is_exclusive_write:
            writes_by_name[request.name].append((request, min(start_times), max(start_times)))
    for writes in writes_by_name.values():
        violations += _check_writer_order(writes)
    operations = [
        linearizability.Operation(request.is_write, request.name, request.value, request.start_time, request.end_time)
        for request in effective_requests
    ]
    return violations + linearizability.find_violations(operations)


def _list_effective_requests(requests):
    """A write with an unknown outcome had taken effect by the end of the first read that returned its value.

    A denied write is left out, so a read of its value is a violation of linearizability.
    """
    read_times = collections.defaultdict(lambda: math.inf)
    for request in requests:
        if request.outcome == "ok" and not request.is_write:
            read_times[request.value] = min(read_times[request.value], request.end_time)
    return [request for request in requests if request.outcome == "ok"] + [
        dataclasses.replace(request, end_time=read_times[request.value])
        for request in requests
        if request.outcome == "unknown" and request.is_write and request.value in read_times
    ]


def _check_writer_order(writes):
    """Even before the barrier of a handover, the previous writer changes no object that the next one has written."""
    for request, _, latest_start_time in writes:
        for earlier_request, earliest_start_time, _ in writes:
            if earlier_request.end_time < request.start_time and latest_start_time < earliest_start_time:
                yield f"a second writer: {request} follows {earlier_request}"
                break
