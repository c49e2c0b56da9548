"""Checks what a control plane, its VMs and a tenant's watch have seen while VMs moved and hosts were fenced."""

import itertools
from dataclasses import dataclass, field

from object_store import access_history


@dataclass(frozen=True)
class Allocation:
    request_id: str
    snapshot_id: int
    start_time: float
    end_time: float


@dataclass(frozen=True)
class MapObservation:
    """`digest` covers the records of the topology and the pools."""

    epoch: int
    digest: str


@dataclass
class History:
    exclusive_namespaces: list[str]
    tenant_prefix: str
    requests: list[access_history.Request] = field(default_factory=list)
    permissions: list[access_history.Permission] = field(default_factory=list)
    allocations: list[Allocation] = field(default_factory=list)
    whole_maps: list[MapObservation] = field(default_factory=list)
    # These three are by the instance, whose host has a filtered map.
    filtered_maps: dict[str, list[MapObservation]] = field(default_factory=dict)
    fence_epochs: dict[str, int] = field(default_factory=dict)
    denied_instances: set[str] = field(default_factory=set)
    # The tenant's watch has a kind, a name and an item for each change. Its last lists are by kind and name.
    watched_changes: list[tuple] = field(default_factory=list)
    listed_items: dict[tuple, dict] = field(default_factory=dict)


def check_store_requests(history):
    """The permissions of an instance end when the wait for its fence or for its migration has succeeded."""
    return access_history.find_violations(history.requests, history.permissions, history.exclusive_namespaces)


def check_snapshot_ids(history):
    for first, second in itertools.permutations(history.allocations, 2):
        if (first.request_id == second.request_id) != (first.snapshot_id == second.snapshot_id):
            yield f"request ids and snapshot ids do not correspond: {first} and {second}"
        elif first.end_time < second.start_time and first.snapshot_id > second.snapshot_id:
            yield f"{second} follows {first}"


def check_filtered_maps(history):
    digests = {observation.epoch: observation.digest for observation in history.whole_maps}
    for instance, observations in history.filtered_maps.items():
        if any(first.epoch >= second.epoch for first, second in itertools.pairwise(observations)):
            yield f"the epochs of {instance} do not increase"
        for observation in observations:
            if digests.get(observation.epoch, observation.digest) != observation.digest:
                yield f"{instance} has other records in epoch {observation.epoch}"


def check_denials(history):
    if history.denied_instances != history.fence_epochs.keys():
        yield f"fenced or denied, but not both: {history.denied_instances ^ history.fence_epochs.keys()}"
    for instance, epoch in history.fence_epochs.items():
        if any(observation.epoch >= epoch for observation in history.filtered_maps[instance]):
            yield f"{instance} has epoch {epoch} of its fence, or a later one"


def check_scoped_watch(history):
    copy = {}
    for kind, name, item in history.watched_changes:
        if history.tenant_prefix not in name:
            yield f"the watch shows {kind} {name} of another tenant"
        copy[kind, name] = item
    for key in copy.keys() | history.listed_items.keys():
        if copy.get(key) != history.listed_items.get(key):
            yield f"the copy has {copy.get(key)} for {key}, and the list {history.listed_items.get(key)}"


CHECKS = [check_store_requests, check_snapshot_ids, check_filtered_maps, check_denials, check_scoped_watch]


def find_violations(history):
    """Returns those of each check that fails, by its name."""
    return {check.__name__: violations for check in CHECKS if (violations := list(check(history)))}
