"""Every operation of clustermapctl. Parsing, help and completion derive from this table."""

from collections.abc import Callable
from typing import Any, get_args

from clustermap import commands
from clustermapctl import arguments as shared
from clustermapctl import bulk_import, completion, faults, keys, readiness, reads, values, views, writes
from clustermapctl.arguments import make_integer, make_limit, make_public_key, make_state_filter, make_switch
from clustermapctl.operation import Argument, Invocation, Operation

_COMMAND_ROUTE = "POST /v1/commands"

Handler = Callable[[Invocation], Any]


def _define_command(
    name: str, summary: str, *arguments: Argument, run: Handler = writes.run_command, consequence: str | None = None
) -> Operation:
    all_arguments = [*arguments, shared.IF_VERSION, *shared.SUBMIT_OPTIONS, *shared.WAIT_OPTIONS]
    command_type = name.replace(" ", ".").replace("-", "_")
    return Operation(name, summary, _COMMAND_ROUTE, all_arguments, run, views.render_result, command_type, consequence)


def _define_read(
    name: str,
    summary: str,
    path: str,
    *arguments: Argument,
    run: Handler = reads.read_document,
    render: Callable[[Any], list[str]] = views.render_record,
) -> Operation:
    return Operation(name, summary, f"GET {path}", arguments, run, render)


def _define_list(name: str, summary: str, path: str, columns: str, *filters: Argument) -> Operation:
    render = views.make_table_renderer(columns)
    return _define_read(name, summary, path, *filters, make_limit(), run=reads.read_list, render=render)


def _define_cluster_operation(
    name: str, summary: str, route: str, *arguments: Argument, consequence: str | None = None
) -> Operation:
    run = writes.run_cluster_operation
    return Operation(name, summary, route, [*arguments, shared.REQUEST_ID], run, views.render_result, None, consequence)


_OVERVIEW = [
    _define_read(
        "status", "Show quorum, members, daemon counts and warnings", "/v1/status",
        run=reads.get_status, render=views.render_status,
    ),
    _define_read(
        "health", "Show the severity and the warnings; exit with 0 only if the severity is ok", "/v1/health",
        run=reads.get_health, render=views.render_health,
    ),
    _define_read(
        "watch", "Print each new epoch and its changes", "/v1/epochs",
        make_integer("--since", "the first epoch (default: the next)", True),
        make_integer("--count", "exit after N epochs", True, is_field=False),
        run=reads.watch_epochs,
    ),
    _define_read(
        "placement show", "Locate a PG or an object", "/v1/placement",
        shared.POOL,
        make_integer("--pg", "the PG number"),
        Argument("--object", "the object name, instead of --pg"),
    ),
    _define_read(
        "barrier wait", "Wait until every up daemon holds an epoch", "/v1/barrier",
        shared.OPTIONAL_EPOCH, shared.WAIT_TIMEOUT,
        run=reads.wait_for_barrier, render=views.render_barrier,
    ),
    Operation(
        "import", "Apply a file of commands in batches; a rerun resumes an incomplete import", _COMMAND_ROUTE,
        [
            shared.COMMAND_FILE,
            make_integer("--batch-size", "commands per batch (default and maximum: 1000)", True, default=1000),
            *shared.SUBMIT_OPTIONS,
        ],
        bulk_import.import_file, views.render_import,
    ),
]

_DAEMONS = [
    _define_list(
        "daemon list", "List daemons", "/v1/daemons", "id host rack device_class weight up in version addresses",
        *shared.LOCATION_FILTERS,
        Argument("--device-class", "only this device class"),
        make_state_filter("up", "up", True),
        make_state_filter("down", "up", False),
        make_state_filter("in", "in", True),
        make_state_filter("out", "in", False),
    ),
    _define_read("daemon show", "Show a daemon", "/v1/daemons/{id}", shared.DAEMON_ID),
    _define_read(
        "daemon tree", "Show racks, hosts and daemons", "/v1/topology",
        *shared.LOCATION_FILTERS,
        make_switch("--no-daemons", "show only racks and hosts"),
        run=reads.get_tree, render=views.render_tree,
    ),
    _define_command(
        "daemon create", "Add a daemon, which is down and out until its first boot",
        shared.DAEMON_ID,
        Argument("--host", "the host name", required=True),
        Argument("--rack", "the rack name", required=True),
        Argument("--weight", shared.WEIGHT_DESCRIPTION, type=values.parse_weight, required=True),
        Argument("--device-class", "the device class, such as ssd"),
        make_public_key(note="; needed to boot"),
    ),
    _define_command(
        "daemon replace", "Install a new disk with the same placement",
        shared.DAEMON_ID, make_public_key(required=True),
        consequence="marks the daemon down and invalidates its key",
    ),
    _define_command(
        "daemon reweight", "Change the weight of daemons",
        shared.DAEMON_IDS,
        Argument("weight", shared.WEIGHT_DESCRIPTION, type=values.parse_weight),
        run=writes.run_daemon_command,
    ),
    _define_command("daemon mark-in", "Include daemons in placement", shared.DAEMON_IDS, run=writes.run_daemon_command),
    _define_command(
        "daemon mark-out", "Exclude daemons from placement", shared.DAEMON_IDS, run=writes.run_daemon_command
    ),
    _define_command(
        "daemon mark-down", "Mark daemons down until their next boot", shared.DAEMON_IDS, run=writes.run_daemon_command
    ),
    _define_command(
        "daemon remove", "Delete daemons", shared.DAEMON_IDS,
        run=writes.run_daemon_command, consequence="deletes each daemon and the overrides that name it",
    ),
    _define_command("host move", "Move a host to another rack", shared.HOST_NAME, Argument("rack", "the new rack")),
    _define_list("flag list", "List flags", "/v1/flags", "flag scope version"),
    _define_command("flag set", "Set a flag", *shared.FLAG_TARGET),
    _define_command("flag unset", "Clear a flag", *shared.FLAG_TARGET),
]

_POOLS = [
    _define_list(
        "pool list", "List pools", "/v1/pools",
        "name id pg_count size min_size erasure failure_domain device_class quota_bytes version",
    ),
    _define_read("pool show", "Show a pool", "/v1/pools/{name}", shared.POOL_NAME),
    _define_command(
        "pool create", "Create a pool, with either --size or --erasure",
        shared.POOL_NAME,
        make_integer("--pg-count", "the number of PGs", required=True),
        *shared.POOL_SETTINGS,
        Argument("--erasure", "data and parity shards, such as 8+3", type=values.parse_erasure, metavar="K+M"),
        Argument("--failure-domain", "separates replicas (default: host)", choices=get_args(commands.FailureDomain)),
        Argument("--device-class", "use only daemons of this class"),
        make_integer("--id", "the id of a pool that a restore lost (default: a new id)", True),
    ),
    _define_command(
        "pool update", "Change or rename a pool",
        shared.POOL_NAME,
        make_integer("--pg-count", "the number of PGs"),
        *shared.POOL_SETTINGS,
        Argument("--new-name", "the new pool name"),
    ),
    _define_command(
        "pool delete", "Delete a pool", shared.POOL_NAME, shared.POOL_CONFIRMATION,
        run=writes.run_confirmed_pool_command, consequence="permanently deletes the pool, its overrides and its grants",
    ),
    _define_command(
        "pool revoke-grants", "Remove up to 5,000 of a pool's grants", shared.POOL_NAME, shared.POOL_CONFIRMATION,
        run=writes.run_confirmed_pool_command, consequence="ends the access of up to 5,000 clients to the pool",
    ),
    _define_list(
        "override list", "List placement overrides", "/v1/overrides", "pool pg daemons version",
        Argument("--pool", "only this pool"),
        make_integer("--daemon", "only overrides that name this daemon"),
    ),
    _define_command(
        "override set", "Assign a PG to explicit daemons",
        shared.POOL, shared.PG,
        Argument("daemons", "daemon ids, primary first", type=values.parse_ids, nargs="+"),
        run=writes.set_override,
    ),
    _define_command("override remove", "Return a PG to computed placement", shared.POOL, shared.PG),
]

_ACCESS = [
    _define_list(
        "client list", "List clients", "/v1/clients", "name version sections pools",
        Argument("--pool", "only clients with a grant on this pool"),
        Argument("--prefix", "only names with this prefix"),
    ),
    _define_read("client show", "Show a client", "/v1/clients/{name}", shared.CLIENT_NAME),
    _define_command(
        "client grant", "Set a client's keys and pools, replacing any earlier grant",
        shared.CLIENT_NAME,
        make_public_key(
            "--public-key --public-keys", note="; repeatable", dest="public_keys", action="append", required=True
        ),
        Argument(
            "--pool --pools", "a pool and its access: r, w or rw; repeatable",
            dest="pools", type=values.parse_grants, action="extend", required=True, metavar="POOL:ACCESS",
        ),
        Argument(
            "--section --sections", "receive only these sections: topology, pools or access; repeatable (default: all)",
            dest="sections", type=values.parse_sections, action="extend", metavar="SECTION",
        ),
        run=writes.grant_client,
    ),
    _define_command(
        "client revoke", "Delete a client", shared.CLIENT_NAME, consequence="ends the client's access to every pool"
    ),
    _define_read(
        "session list", "List connected clients and daemons", "/v1/sessions", shared.CLIENT_FILTER,
        run=reads.list_sessions,
        render=views.make_table_renderer("client daemon_id instance_id address agent epoch member_id connected_at_ms"),
    ),
    _define_read(
        "session find", "Show whether a member has seen a client instance, now or earlier", "/v1/instances",
        shared.CLIENT, Argument("instance_id", "the instance id"),
    ),
    _define_list(
        "blocklist list", "List blocklist entries", "/v1/blocklist", "address client instance_id expires_at_ms version",
        shared.CLIENT_FILTER,
        Argument("--address", "only entries that cover this IP address"),
    ),
    _define_command(
        "blocklist add", "Fence an address or a client instance; with --wait, until every up daemon enforces it",
        *shared.BLOCKLIST_TARGET,
        Argument(
            "--ttl --ttl-seconds", "expire after this time, such as 3600 or 1h (default: never)",
            dest="ttl_seconds", type=values.parse_ttl, metavar="DURATION",
        ),
        run=writes.run_blocklist_command,
    ),
    _define_command("blocklist remove", "Delete an entry", *shared.BLOCKLIST_TARGET, run=writes.run_blocklist_command),
    _define_list("token list", "List API tokens", "/v1/tokens", "name role client_prefix pools expires_at_ms version"),
    Operation(
        "token create", "Create an API token and print its secret", _COMMAND_ROUTE,
        [
            shared.TOKEN_NAME,
            Argument("--role", "the token's role", choices=get_args(commands.Role), required=True),
            Argument(
                "--ttl --ttl-seconds", "expire after this time, such as 12h or 30d (default: never)",
                dest="ttl_seconds", type=values.parse_ttl, metavar="DURATION",
            ),
            Argument("--client-prefix", "for an orchestrator: only these clients, whoever created them ('': all)"),
            Argument(
                "--pool --pools", "for an orchestrator: only clients of these pools; repeatable",
                dest="pools", type=values.parse_names, action="extend", metavar="POOL",
            ),
            Argument("--secret-file", "write the secret to this new file instead", is_field=False, metavar="FILE"),
            Argument("--token-sha256", "register an existing secret by its hash", metavar="HEX"),
            shared.IF_VERSION,
            *shared.SUBMIT_OPTIONS,
        ],
        writes.create_token, views.render_token, "token.create",
    ),
    _define_command("token revoke", "Delete an API token", shared.TOKEN_NAME, consequence="invalidates the token"),
    Operation(
        "key generate", "Write a new Ed25519 private key (PKCS #8 PEM) and print its public key", "",
        [Argument("file", "the file to create", metavar="FILE")],
        keys.generate_key, views.make_field_renderer("public_key"),
    ),
    Operation(
        "key show", "Print the public key of a PEM file", "",
        [Argument("public_key", "a private or public key file", type=keys.parse_public_key, metavar="FILE")],
        Invocation.get_fields, views.make_field_renderer("public_key"),
    ),
]

_HISTORY = [
    _define_read(
        "epoch list", "List epochs", "/v1/epochs",
        make_integer("--since", "the first epoch (default: list the latest)", True), make_limit(20),
        run=reads.list_epochs, render=views.make_table_renderer("epoch hash change_count"),
    ),
    _define_read(
        "epoch show", "Show an epoch and its changes", "/v1/epochs/{epoch}", shared.OPTIONAL_EPOCH,
        run=reads.get_epoch, render=views.render_epoch,
    ),
    _define_read(
        "epoch diff", "Show the net changes between two epochs", "/v1/epochs",
        make_integer("from_epoch", "the earlier epoch"),
        make_integer("to_epoch", "the later epoch (default: the latest)", True, nargs="?"),
        make_integer("--lookback", "search N earlier epochs for previous values (default: 10000)", default=10_000),
        run=reads.diff_epochs, render=views.render_diff,
    ),
    _define_read(
        "command list", "Show the audit trail (also: audit)", "/v1/commands",
        Argument("--since", "the lowest log index, or a time such as 2027-01-31T14:30 (UTC without an offset)"),
        Argument("--principal", "only commands of this token name"),
        Argument("--order", "the order of log indexes (default: desc, or asc with --since)", choices=("asc", "desc")),
        make_limit(100),
        run=reads.list_commands,
        render=views.render_audit_trail,
    ),
    _define_read(
        "command show", "Show the recorded result of a request", "/v1/commands/{request_id}",
        shared.RECORDED_REQUEST_ID, run=writes.get_result, render=views.render_result,
    ),
    Operation(
        "command cancel", "Cancel a request unless it is in the log, and show its final result",
        "POST /v1/commands/{request_id}/cancel",
        [shared.RECORDED_REQUEST_ID], writes.cancel_command, views.render_result,
    ),
    Operation(
        "command submit", "Apply up to 1,000 commands from a file, all or nothing (also: batch)", _COMMAND_ROUTE,
        [shared.COMMAND_FILE, *shared.SUBMIT_OPTIONS, *shared.WAIT_OPTIONS],
        writes.submit_file, views.render_result, "batch",
    ),
    _define_read(
        "fault list", "List requests that trapped, newest first", "/v1/faults", make_limit(100),
        run=reads.read_list, render=views.render_faults,
    ),
    _define_read("fault show", "Show a fault and its command", "/v1/faults/{id}", shared.FAULT_ID),
    _define_read(
        "fault export", "Save a bundle for offline replay", "/v1/faults/{id}/bundle",
        shared.FAULT_ID,
        Argument("file", "the file to create (default: fault-ID.bundle)", nargs="?", metavar="FILE"),
        run=faults.export_fault,
    ),
    Operation(
        "fault replay", "Reproduce a fault on this machine with clustermapd", "",
        [Argument("source", "a fault id, or a bundle from `fault export`", metavar="ID_OR_FILE")],
        faults.replay_fault, views.render_record,
    ),
]

_SERVICE = [
    _define_list("member list", "List members", "/v1/members", "id address version"),
    _define_read(
        "member wait", "Wait until every member is ready and the subscribers have reconnected", "/v1/status",
        Argument(
            "--wait-timeout", "how long to wait (default: 10m)",
            is_field=False, type=values.parse_duration, default=600, metavar="DURATION",
        ),
        run=readiness.wait_for_members, render=views.render_readiness,
    ),
    _define_cluster_operation(
        "member add", "Add a member that `clustermapd join` prepared", "POST /v1/members",
        shared.MEMBER_ID, Argument("address", "its peer address", metavar="HOST:PORT"),
    ),
    _define_cluster_operation(
        "member update", "Change a member's address", "POST /v1/members/{id}",
        shared.MEMBER_ID, Argument("address", "its new peer address", metavar="HOST:PORT"),
    ),
    _define_cluster_operation(
        "member remove", "Remove a member", "DELETE /v1/members/{id}", shared.MEMBER_ID,
        Argument("--force", "permit a cluster of one member", action="store_const", const=True),
        consequence="member {id} will permanently leave the cluster",
    ),
    _define_list(
        "revocation list", "List denied keys and removed nodes", "/v1/revocations", "subject revoked_at_ms reason"
    ),
    _define_cluster_operation(
        "revocation add", "Deny the key of a leaked certificate", "POST /v1/revocations",
        Argument("key_sha256", "a certificate file, or its key's SHA-256", type=keys.parse_key_sha256, metavar="KEY"),
        Argument("--reason", "a note for `revocation list`"),
        consequence="every node that presents the key {key_sha256} will be disconnected",
    ),
    _define_cluster_operation(
        "revocation remove", "Accept a denied key or a removed relay again", "DELETE /v1/revocations/{subject}",
        Argument("subject", "a subject from `revocation list`"),
        consequence="certificates of {subject} will be accepted again",
    ),
    _define_cluster_operation(
        "leader transfer", "Make another member the leader", "POST /v1/leader/transfer",
        make_integer("member_id", "the new leader (default: any other member)", nargs="?"),
    ),
    _define_read(
        "upgrade status", "Show the module that each member offers", "/v1/upgrade", render=views.render_upgrade
    ),
    _define_cluster_operation(
        "upgrade finalize", "Activate the module that every member offers", "POST /v1/upgrade/finalize",
        Argument("--rollback", "activate the previous module instead", action="store_const", const=True),
    ),
    _define_read("budget show", "Show the size of the map and its budget", "/v1/budget"),
    _define_cluster_operation(
        "budget set", "Change the map's budget; every member needs the memory for it", "POST /v1/budget",
        make_integer("--max-records", "the most records, indexes included", True),
        make_integer("--max-bytes", "the most bytes of keys and values", True),
    ),
    _define_list("relay list", "List standalone relays", "/v1/relays", "name address version"),
    _define_command(
        "relay add", "Publish a standalone relay, or change its address",
        shared.RELAY_NAME, Argument("address", "its address for subscribers", metavar="HOST:PORT"),
    ),
    _define_command("relay remove", "Withdraw a standalone relay and revoke its certificates", shared.RELAY_NAME),
    _define_list("agent list", "List the hosts that may run an agent", "/v1/agents", "host public_key version"),
    _define_command(
        "agent add", "Authorize a host's agent, or replace its key", shared.HOST_NAME, make_public_key(required=True)
    ),
    _define_command(
        "agent remove", "Withdraw the authorization of a host's agent", shared.HOST_NAME,
        consequence="disconnects the host's agent",
    ),
    _define_read(
        "metrics", "Print one member's Prometheus metrics; select it with --member", "/metrics",
        run=reads.get_metrics, render=views.make_field_renderer("metrics"),
    ),
    Operation(
        "completion", "Print a shell completion script", "",
        [Argument("shell", "the shell", choices=tuple(completion.SCRIPTS))],
        completion.get_script, views.make_field_renderer("script"),
    ),
]

OPERATIONS = {operation.name: operation for operation in _OVERVIEW + _DAEMONS + _POOLS + _ACCESS + _HISTORY + _SERVICE}
_LISTED_NOUNS = [name.removesuffix(" list") for name in OPERATIONS if name.endswith(" list")]
NOUN_ALIASES = {f"{noun}s": noun for noun in _LISTED_NOUNS} | {"audit": "command", "batch": "command submit"}
DEFAULT_VERBS = dict.fromkeys(_LISTED_NOUNS, "list") | {"budget": "show"}
DEFAULT_VERBS |= {"placement": "show", "barrier": "wait", "upgrade": "status"}
# A noun has at most one verb of each group.
VERB_SYNONYMS = [("list", "ls"), ("show", "get", "status"), ("create", "add"), ("remove", "delete", "rm")]
