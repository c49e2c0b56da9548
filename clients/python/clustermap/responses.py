"""The types of the REST API's responses, named as in its OpenAPI document."""

from typing import Any, Generic, Literal, NotRequired, TypedDict, TypeVar

from clustermap.commands import Access, Erasure, FailureDomain, FlagName, Role, SectionName

Severity = Literal["ok", "warning", "critical"]
Stage = Literal["validate", "dry_run", "apply", "query", "check_map"]
ItemType = TypeVar("ItemType")


class State(TypedDict):
    epoch: int
    hash: str
    stale: bool


class Item(State, Generic[ItemType]):
    item: ItemType


class Page(State, Generic[ItemType]):
    items: list[ItemType]
    next_cursor: str | None


class Error(TypedDict):
    code: str
    message: str
    retryable: bool
    field: NotRequired[str]
    command_index: NotRequired[int]
    stage: NotRequired[Stage]
    fault: NotRequired[str]


class Override(TypedDict):
    pool: str
    pg: int
    daemons: list[int]
    version: int


class Result(TypedDict):
    status: Literal["applied", "rejected"]
    request_id: str
    log_index: int
    epoch: NotRequired[int]
    deleted_overrides: NotRequired[list[Override]]
    deleted_override_count: NotRequired[int]
    error: NotRequired[Error]


class Change(TypedDict):
    key: str
    kind: str
    operation: Literal["put", "delete"]
    item: dict[str, Any] | None


class Preview(State):
    status: Literal["dry_run"]
    request_id: str
    changes: NotRequired[list[Change]]
    change_count: NotRequired[int]
    deleted_overrides: NotRequired[list[Override]]
    deleted_override_count: NotRequired[int]
    moved_pg_count: NotRequired[int]
    moved_pg_count_is_estimate: NotRequired[bool]
    error: NotRequired[Error]


class AuditEntry(TypedDict):
    status: Literal["applied", "rejected"]
    request_id: str
    log_index: int
    epoch: NotRequired[int]
    deleted_overrides: NotRequired[list[Override]]
    deleted_override_count: NotRequired[int]
    error: NotRequired[Error]
    principal: str
    timestamp_ms: int
    body: str


# The functional syntax permits the key "in".
Daemon = TypedDict(
    "Daemon",
    {
        "id": int,
        "host": str,
        "rack": str,
        "weight": float,
        "device_class": str | None,
        "public_key": str | None,
        "up": bool,
        "in": bool,
        "addresses": list[str],
        "up_from_epoch": int,
        "instance_id": str | None,
        "down_since_ms": int | None,
        "mark_in_on_boot": bool,
        "recent_down_count": int,
        "version": int,
    },
)


class Pool(TypedDict):
    id: int
    name: str
    pg_count: int
    size: int
    min_size: int
    erasure: Erasure | None
    failure_domain: FailureDomain
    device_class: str | None
    quota_bytes: int
    placement_version: int
    version: int


class Client(TypedDict):
    name: str
    public_keys: list[str]
    pools: dict[str, Access]
    owner: NotRequired[str]
    sections: NotRequired[list[SectionName]]
    version: int


class BlocklistEntry(TypedDict):
    address: str | None
    client: str | None
    instance_id: str | None
    expires_at_ms: int | None
    version: int


class Flag(TypedDict):
    flag: FlagName
    scope: str
    version: int


class Token(TypedDict):
    name: str
    role: Role
    expires_at_ms: NotRequired[int]
    client_prefix: NotRequired[str]
    pools: NotRequired[list[str]]
    version: int


class Relay(TypedDict):
    name: str
    address: str
    version: int


class Agent(TypedDict):
    host: str
    public_key: str
    version: int


class Revocation(TypedDict):
    subject: str
    reason: str
    revoked_at_ms: int
    version: int


class Member(TypedDict):
    id: int
    address: str
    version: int


class Placement(State):
    pool: str
    pg: int
    daemons: list[int | None]
    up: list[int | None]
    primary: int | None


class Host(TypedDict):
    name: str
    weight: float
    daemon_count: int
    up_count: int
    in_count: int
    version: int


class Rack(TypedDict):
    name: str
    weight: float
    daemon_count: int
    up_count: int
    in_count: int
    hosts: list[Host]


class Topology(State):
    weight: float
    daemon_count: int
    up_count: int
    in_count: int
    racks: list[Rack]


class HealthWarning(TypedDict):
    code: str
    severity: Severity
    message: str
    remedy: str


class Epoch(TypedDict):
    epoch: int
    hash: str
    parent_hash: str
    change_count: int
    changes: NotRequired[list[Change]]
    stale: NotRequired[bool]


class Fault(TypedDict):
    id: str
    status: Literal["refused", "rejected"]
    log_index: int | None
    timestamp_ms: int
    principal: str
    request_id: str
    stage: Stage
    fault: str
    module_hash: str
    function: str
    detail: str
    body: str


class FaultGroup(TypedDict):
    stage: Stage
    fault: str
    module_hash: str
    function: str
    detail: str
    count: int
    latest_id: str
    latest_timestamp_ms: int
    principals: list[str]


class Session(TypedDict):
    daemon_id: NotRequired[int]
    client: NotRequired[str]
    instance_id: str
    address: str
    epoch: int
    connected_at_ms: int
    agent: NotRequired[str]
    member_id: int


class Barrier(State):
    barrier_epoch: int
    reached: bool
    pending_daemons: list[int]
    unconfirmed_down_daemons: NotRequired[list[int]]
    error: NotRequired[Error]


class MemberStatus(TypedDict):
    id: int
    address: str
    state: str
    reachable: bool
    epoch: int
    key_sha256: NotRequired[str | None]
    offered_module: str | None


class Status(State):
    member_id: int
    leader_id: int | None
    quorum: bool
    members: list[MemberStatus]
    active_module: str
    severity: Severity
    health: list[HealthWarning]
    restart_counts: dict[str, int]
    ballot: int
    cluster_id: NotRequired[str]


class Budget(State):
    records: int
    max_records: int
    bytes: int
    max_bytes: int


class Upgrade(State):
    active_module: str
    offered_module: str
    pending: bool
    can_finalize: bool
    members: list[MemberStatus]


class Health(State):
    severity: Severity
    warnings: list[HealthWarning]


class FaultItem(TypedDict):
    item: Fault


class FaultPage(Page[Fault]):
    groups: list[FaultGroup]


class SessionPage(Page[Session]):
    complete: bool
    truncated: bool
