"""Arguments that several operations share."""

from typing import Any, get_args

from clustermap import __version__, commands
from clustermap.config import DEFAULT_CONFIG_FILE
from clustermap.transport import DEFAULT_TIMEOUT_S, validate_request_id
from clustermapctl import keys, values
from clustermapctl.operation import Argument


def make_switch(names: str, description: str) -> Argument:
    return Argument(names, description, is_field=False, action="store_true")


def make_integer(names: str, description: str, is_positive: bool = False, **settings: Any) -> Argument:
    if names.startswith("-"):
        settings.setdefault("metavar", "N")
    parse = values.parse_positive_integer if is_positive else values.parse_integer
    return Argument(names, description, type=parse, **settings)


def make_limit(default: int | None = None) -> Argument:
    return make_integer("--limit", f"the maximum number of items (default: {default or 'all'})", True, default=default)


def make_public_key(names: str = "--public-key", note: str = "", **settings: Any) -> Argument:
    description = f"an Ed25519 public key in base64, or a PEM file{note}"
    return Argument(names, description, type=keys.parse_public_key, metavar="KEY_OR_FILE", **settings)


def make_state_filter(state: str, field: str, value: bool) -> Argument:
    return Argument(f"--{state}", f"only daemons that are {state}", dest=field, action="store_const", const=value)


GLOBAL_OPTIONS = [
    Argument("--config -c", f"client.toml (default: $CLUSTERMAP_CONFIG, {DEFAULT_CONFIG_FILE})", metavar="FILE"),
    Argument(
        "--token-file",
        "the API token (default: $CLUSTERMAP_TOKEN, $CLUSTERMAP_TOKEN_FILE, token_file in client.toml)",
        metavar="FILE",
    ),
    Argument("--output -o", "the output format (default: table)", choices=("table", "json"), default="table"),
    make_switch("--yes -y", "confirm a destructive command"),
    Argument(
        "--timeout",
        f"how long to retry a request (default: {DEFAULT_TIMEOUT_S:g}s)",
        type=values.parse_duration, default=DEFAULT_TIMEOUT_S, metavar="DURATION",
    ),
    Argument("--member", "use only the member with this peer address", action="append", metavar="HOST:PORT"),
    Argument("--consistency", "fail instead of reading stale data", choices=("linearizable",)),
    make_integer("--min-epoch", "fail instead of reading an epoch before N"),
    Argument("--help -h", "show this help", action="help"),
    Argument("--version", "show the version", action="version", version=f"clustermapctl {__version__}"),
]

REQUEST_ID = Argument(
    "--request-id", "a repetition with the same id takes effect at most once (default: random)",
    is_field=False, type=validate_request_id, metavar="ID",
)
SUBMIT_OPTIONS = [
    make_switch("--dry-run", "show the changes and the number of PGs that would move; commit nothing"),
    make_switch("--force", "permit a change that is otherwise rejected as unsafe"),
    REQUEST_ID,
]
IF_VERSION = make_integer("--if-version", "apply only if the record has this version; 0: only if it does not exist")
WAIT_TIMEOUT = Argument(
    "--wait-timeout", "how long to wait for the daemons (default: 10s, at most 60s)",
    is_field=False, type=values.parse_barrier_timeout, default=10, metavar="DURATION",
)
WAIT_OPTIONS = [make_switch("--wait", "then wait until every up daemon holds the change"), WAIT_TIMEOUT]

COMMAND_FILE = Argument("file", "JSON lines, a JSON array, or daemons as CSV; - for standard input", metavar="FILE")
RECORDED_REQUEST_ID = Argument("request_id", "a request id of this token's principal", type=validate_request_id)
OPTIONAL_EPOCH = make_integer("epoch", "the epoch (default: the latest)", True, nargs="?")
DAEMON_ID = make_integer("id", "the daemon id")
DAEMON_IDS = Argument("id", "ids or ranges, such as 7 or 10-19; all or nothing", type=values.parse_ids, nargs="+")
WEIGHT_DESCRIPTION = "the capacity in TiB, or with a unit, such as 6.82 or 7.5TB"
LOCATION_FILTERS = [Argument("--rack", "only this rack"), Argument("--host", "only this host")]
POOL_NAME = Argument("name", "the pool name")
POOL_CONFIRMATION = Argument("--confirm", "the pool name again, instead of --yes", metavar="NAME")
POOL = Argument("pool", "the pool name")
PG = make_integer("pg", "the PG number")
POOL_SETTINGS = [
    make_integer("--size", "the number of replicas"),
    make_integer("--min-size", "the number of replicas or shards that I/O requires"),
    Argument("--quota-bytes --quota", "the quota, such as 500GiB; 0 for none", type=values.parse_size, metavar="SIZE"),
]
CLIENT_NAME = Argument("name", "the client name")
CLIENT = Argument("client", "the client name")
CLIENT_FILTER = Argument("--client", "only this client")
BLOCKLIST_TARGET = [
    Argument("address", "an IP address or a CIDR range", nargs="?"),
    Argument("--client", "the client name, instead of ADDRESS"),
    Argument("--instance-id", "the client's instance, from `session list`"),
]
FLAG_TARGET = [
    Argument("flag", "the flag", choices=get_args(commands.FlagName)),
    Argument("scope", "cluster (default), rack:NAME or host:NAME", nargs="?", default="cluster"),
]
TOKEN_NAME = Argument("name", "the token name, which is the principal in the audit trail")
HOST_NAME = Argument("host", "the host name")
RELAY_NAME = Argument("name", "the relay name")
MEMBER_ID = make_integer("id", "the member id")
FAULT_ID = Argument("id", "the fault id, from `fault list`")
