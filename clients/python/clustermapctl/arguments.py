"""Arguments that several operations share."""

import argparse
from typing import Any

from clustermap import __version__
from clustermap.config import DEFAULT_CONFIG_FILE
from clustermap.transport import DEFAULT_TIMEOUT_S, validate_request_id
from clustermapctl import values
from clustermapctl.operation import Argument


class ExtendAction(argparse.Action):
    """Collects the elements of a list argument, whose parser returns a list for each word."""

    def __call__(self, parser: Any, namespace: Any, parsed: Any, option_string: str | None = None) -> None:
        elements = [element for group in (parsed if self.nargs else [parsed]) for element in group]
        setattr(namespace, self.dest, [*(getattr(namespace, self.dest) or []), *elements])


def make_switch(names: str, description: str) -> Argument:
    return Argument(names, description, is_field=False, action="store_true")


def make_integer(names: str, description: str, is_positive: bool = False, **settings: Any) -> Argument:
    if names.startswith("-"):
        settings.setdefault("metavar", "N")
    parse = values.parse_positive_integer if is_positive else values.parse_integer
    return Argument(names, description, type=parse, **settings)


def make_limit(default: int | None = None) -> Argument:
    return make_integer("--limit", f"the maximum number of items (default: {default or 'all'})", True, default=default)


def make_empty_value(name: str, field: str, description: str) -> Argument:
    """An empty argument is refused, because it may be an unset shell variable."""
    return Argument(name, description, dest=field, action="store_const", const="")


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
FORCE = make_switch("--force", "permit a change that is otherwise rejected as unsafe")
SUBMIT_OPTIONS = [
    make_switch("--dry-run", "show the changes and the number of PGs that would move; commit nothing"),
    FORCE,
    REQUEST_ID,
]
IF_VERSION = make_integer("--if-version", "apply only if the record has this version; 0: only if it does not exist")
WAIT_TIMEOUT = Argument(
    "--wait-timeout", "how long to wait for the daemons (default: 10s, at most 60s)",
    is_field=False, type=values.parse_barrier_timeout, default=10, metavar="DURATION",
)
WAIT_OPTIONS = [make_switch("--wait", "then wait until the daemons enforce the change"), WAIT_TIMEOUT]

COMMAND_FILE = Argument("file", "JSON lines, a JSON array, or daemons as CSV; - for standard input", metavar="FILE")
RECORDED_REQUEST_ID = Argument("request_id", "a request id of this token's principal", type=validate_request_id)
OPTIONAL_EPOCH = make_integer("epoch", "the epoch (default: the latest)", True, nargs="?")
DAEMON_IDS = Argument(
    "id", "ids or ranges, such as 7 or 10-19; all or nothing",
    type=values.parse_ids, nargs="+", action=ExtendAction,
)
LOCATION_FILTERS = [Argument(f"--{level}", f"only this {level}") for level in ("site", "rack", "host")]
POOL_CONFIRMATION = Argument("--confirm", "the pool name again, instead of --yes", metavar="NAME")
CLIENT = Argument("client", "the client name")
CLIENT_FILTER = Argument("--client", "only this client")
BLOCKLIST_ADDRESS = Argument("address", "an IP address or a CIDR range", nargs="?")
FLAG_SCOPE = Argument("scope", "cluster (default), site:NAME, rack:NAME or host:NAME", nargs="?", default="cluster")
MEMBER_ID = make_integer("id", "the member id")
FAULT_ID = Argument("id", "the fault id, from `fault list`")
