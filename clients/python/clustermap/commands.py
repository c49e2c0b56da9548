"""The type of each command. docs/commands.md describes the fields."""

from typing import Literal, NotRequired, TypedDict

FailureDomain = Literal["host", "rack"]
Access = Literal["r", "w", "rw"]
FlagName = Literal["noout", "nodown", "noup", "noin", "pause"]
SectionName = Literal["topology", "pools", "access"]
Role = Literal["reader", "orchestrator", "operator", "admin"]


class Erasure(TypedDict):
    k: int
    m: int


class DaemonCreate(TypedDict):
    type: Literal["daemon.create"]
    id: int
    host: str
    rack: str
    weight: float
    device_class: NotRequired[str]
    public_key: NotRequired[str]
    if_version: NotRequired[int]
    force: NotRequired[bool]


class DaemonReplace(TypedDict):
    type: Literal["daemon.replace"]
    id: int
    public_key: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class DaemonReweight(TypedDict):
    type: Literal["daemon.reweight"]
    id: int
    weight: float
    if_version: NotRequired[int]
    force: NotRequired[bool]


class DaemonMarkIn(TypedDict):
    type: Literal["daemon.mark_in"]
    id: int
    if_version: NotRequired[int]
    force: NotRequired[bool]


class DaemonMarkOut(TypedDict):
    type: Literal["daemon.mark_out"]
    id: int
    if_version: NotRequired[int]
    force: NotRequired[bool]


class DaemonMarkDown(TypedDict):
    type: Literal["daemon.mark_down"]
    id: int
    if_version: NotRequired[int]
    force: NotRequired[bool]


class DaemonRemove(TypedDict):
    type: Literal["daemon.remove"]
    id: int
    if_version: NotRequired[int]
    force: NotRequired[bool]


class HostMove(TypedDict):
    type: Literal["host.move"]
    host: str
    rack: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class PoolCreate(TypedDict):
    type: Literal["pool.create"]
    id: NotRequired[int]
    name: str
    pg_count: int
    size: NotRequired[int]
    erasure: NotRequired[Erasure]
    min_size: NotRequired[int]
    failure_domain: NotRequired[FailureDomain]
    device_class: NotRequired[str]
    quota_bytes: NotRequired[int]
    if_version: NotRequired[int]
    force: NotRequired[bool]


class PoolUpdate(TypedDict):
    type: Literal["pool.update"]
    name: str
    size: NotRequired[int]
    min_size: NotRequired[int]
    pg_count: NotRequired[int]
    quota_bytes: NotRequired[int]
    new_name: NotRequired[str]
    if_version: NotRequired[int]
    force: NotRequired[bool]


class PoolDelete(TypedDict):
    type: Literal["pool.delete"]
    name: str
    confirm: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class PoolRevokeGrants(TypedDict):
    type: Literal["pool.revoke_grants"]
    name: str
    confirm: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class OverrideSet(TypedDict):
    type: Literal["override.set"]
    pool: str
    pg: int
    daemons: list[int]
    if_version: NotRequired[int]
    force: NotRequired[bool]


class OverrideRemove(TypedDict):
    type: Literal["override.remove"]
    pool: str
    pg: int
    if_version: NotRequired[int]
    force: NotRequired[bool]


class ClientGrant(TypedDict):
    type: Literal["client.grant"]
    name: str
    public_keys: list[str]
    pools: dict[str, Access]
    sections: NotRequired[list[SectionName]]
    if_version: NotRequired[int]
    force: NotRequired[bool]


class ClientRevoke(TypedDict):
    type: Literal["client.revoke"]
    name: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class BlocklistAdd(TypedDict):
    type: Literal["blocklist.add"]
    address: NotRequired[str]
    client: NotRequired[str]
    instance_id: NotRequired[str | int]
    ttl_seconds: NotRequired[int]
    if_version: NotRequired[int]
    force: NotRequired[bool]


class BlocklistRemove(TypedDict):
    type: Literal["blocklist.remove"]
    address: NotRequired[str]
    client: NotRequired[str]
    instance_id: NotRequired[str | int]
    if_version: NotRequired[int]
    force: NotRequired[bool]


class FlagSet(TypedDict):
    type: Literal["flag.set"]
    flag: FlagName
    scope: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class FlagUnset(TypedDict):
    type: Literal["flag.unset"]
    flag: FlagName
    scope: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class TokenCreate(TypedDict):
    type: Literal["token.create"]
    name: str
    role: Role
    token_sha256: str
    ttl_seconds: NotRequired[int]
    client_prefix: NotRequired[str]
    pools: NotRequired[list[str]]
    if_version: NotRequired[int]
    force: NotRequired[bool]


class TokenRevoke(TypedDict):
    type: Literal["token.revoke"]
    name: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class RelayAdd(TypedDict):
    type: Literal["relay.add"]
    name: str
    address: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class RelayRemove(TypedDict):
    type: Literal["relay.remove"]
    name: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class AgentAdd(TypedDict):
    type: Literal["agent.add"]
    host: str
    public_key: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


class AgentRemove(TypedDict):
    type: Literal["agent.remove"]
    host: str
    if_version: NotRequired[int]
    force: NotRequired[bool]


Command = (
    DaemonCreate
    | DaemonReplace
    | DaemonReweight
    | DaemonMarkIn
    | DaemonMarkOut
    | DaemonMarkDown
    | DaemonRemove
    | HostMove
    | PoolCreate
    | PoolUpdate
    | PoolDelete
    | PoolRevokeGrants
    | OverrideSet
    | OverrideRemove
    | ClientGrant
    | ClientRevoke
    | BlocklistAdd
    | BlocklistRemove
    | FlagSet
    | FlagUnset
    | TokenCreate
    | TokenRevoke
    | RelayAdd
    | RelayRemove
    | AgentAdd
    | AgentRemove
)


class Batch(TypedDict):
    type: Literal["batch"]
    commands: list[Command]
    force: NotRequired[bool]
