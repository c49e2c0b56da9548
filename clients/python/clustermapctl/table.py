"""Every operation of clustermapctl. Parsing, help and completion derive from this table.

A command or a read of the module is listed here only where it differs from the defaults of declared.py.
"""

from collections.abc import Callable
from typing import Any

from clustermapctl import arguments as shared
from clustermapctl import bulk_import, completion, epochs, faults, keys, readiness, reads, record_history, undo
from clustermapctl import backups, ceph_conversion, claims, desired_state, values, views, writes
from clustermapctl import maintenance, restore, selection, steps, token_secrets
from clustermapctl import namespaces
from clustermapctl.arguments import make_empty_value, make_integer, make_limit, make_state_filter, make_switch
from clustermapctl.declared import COMMAND_ROUTE, Customization, define_operations
from clustermapctl.operation import Argument, Invocation, Operation
from clustermapctl.record_names import RECORD_KINDS

Handler = Callable[[Invocation], Any]


def _define_read(
    name: str,
    summary: str,
    path: str,
    *arguments: Argument,
    run: Handler = reads.read_document,
    render: Callable[[Any], list[str]] = views.render_record,
) -> Operation:
    return Operation(name, summary, f"GET {path}", arguments, run, render)


def _define_cluster_operation(
    name: str, summary: str, route: str, *arguments: Argument, consequence: str | None = None
) -> Operation:
    run = writes.run_cluster_operation
    return Operation(name, summary, route, [*arguments, shared.REQUEST_ID], run, views.render_result, None, consequence)


def _make_lookback(purpose: str) -> Argument:
    description = f"search N epochs {purpose} (default: {epochs.DEFAULT_LOOKBACK})"
    return make_integer("--lookback", description, default=epochs.DEFAULT_LOOKBACK)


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
        "propagation", "Show how long epochs take to reach the subscribers, and who lags", "/v1/propagation",
        render=views.render_propagation,
    ),
    _define_read(
        "usage", "Show the reported usage of pools and daemons, and the states of the PGs", "/v1/usage",
        run=reads.get_usage, render=views.render_usage,
    ),
    _define_read(
        "pg list", "List PGs with their reported state, and what blocks each", "/v1/pgs",
        Argument("--pool", "only the PGs of this pool"),
        Argument(
            "--state", "only inactive, unreported, degraded, clean, unplaced or below_min_size ones; repeatable",
            action="append",
        ),
        make_integer("--daemon", "only the PGs that this daemon holds, serves or blocks"), make_limit(),
        run=reads.list_pgs,
        render=views.make_table_renderer("pool pg state since_ms blocked_by complete_daemons reason"),
    ),
    _define_read(
        "pg show", "Show a PG's reported state and daemons, and what blocks it", "/v1/pgs",
        Argument("pool", "the name of the pool"), make_integer("pg", "the PG number"), run=reads.get_pg,
    ),
    _define_read(
        "safe-to-stop", "Exit with 0 only if every PG stays writable without the selected daemons", "/v1/safe-to-stop",
        Argument(
            "daemons", "ids, such as 7, 1,2 or 20-39", type=values.parse_ids, action=shared.ExtendAction, nargs="*",
            default=[], metavar="ID",
        ),
        Argument("--host", "the daemons of this host"), Argument("--rack", "the daemons of this rack"),
        Argument("--site", "the daemons of this site"),
        Argument("--erase", "their data will be lost, as with `daemon replace`", action="store_true"),
        run=reads.check_safe_to_stop, render=views.render_safety,
    ),
    _define_read(
        "watch", "Print each new epoch and its changes", "/v1/epochs",
        make_integer("--since", "the first epoch (default: the next)", True),
        make_integer("--count", "exit after N epochs", True, is_field=False),
        Argument("--kind", "only changes of this kind of record, such as client; repeatable", action="append"),
        Argument("--name", "only changes of records whose name starts with these words, such as vm-17"),
        Argument("--prefix", "only changes of records whose name starts with these characters, such as vm-"),
        run=reads.watch_epochs,
    ),
    _define_read(
        "barrier wait", "Wait until the daemons enforce an epoch", "/v1/barrier",
        shared.OPTIONAL_EPOCH, shared.WAIT_TIMEOUT,
        Argument("--pool", "wait for the PGs of this pool, and not of all; repeatable", action="append"),
        Argument("--client", "likewise for the pools that this client could use; repeatable", action="append"),
        Argument("--host", "likewise for the clients that are assigned to this host; repeatable", action="append"),
        Argument("--site", "likewise for those of this site; repeatable", action="append"),
        run=reads.wait_for_barrier, render=views.render_barrier,
    ),
    Operation(
        "import", "Apply a file of commands in batches; a rerun resumes an incomplete import", COMMAND_ROUTE,
        [
            shared.COMMAND_FILE,
            make_integer("--batch-size", "commands per batch (default and maximum: 1000)", True, default=1000),
            *shared.SUBMIT_OPTIONS,
        ],
        bulk_import.import_file, views.render_import,
    ),
    Operation(
        "checkpoint close", "Abandon an incomplete import, so that other files may have its commands", COMMAND_ROUTE,
        [Argument("id", "the id of the import")], bulk_import.close_import, views.render_result,
    ),
]

_FOR_SEVERAL_DAEMONS = Customization(selection.ARGUMENTS, run=selection.run_command)
_FOR_CLUSTER_BY_DEFAULT = Customization([shared.FLAG_SCOPE])
_WITH_CONFIRMED_POOL = Customization([shared.POOL_CONFIRMATION], run=writes.run_confirmed_pool_command)
_WITH_POSITIONAL_ADDRESS = Customization([shared.BLOCKLIST_ADDRESS], run=writes.run_blocklist_command)
_SECRET_OPTIONS = [
    Argument("--secret-file", "write the secret to this new file instead", is_field=False, metavar="FILE"),
    Argument("--token-sha256", "register an existing secret instead of printing a new one", metavar="HEX"),
]

_CUSTOMIZATIONS = {
    "daemon list": Customization(
        [
            make_state_filter("up", "up", True),
            make_state_filter("down", "up", False),
            make_state_filter("in", "in", True),
            make_state_filter("out", "in", False),
        ],
        render=views.make_table_renderer("id host rack device_class weight up in down_reason version addresses"),
    ),
    "topology show": Customization(
        [*shared.LOCATION_FILTERS, make_switch("--no-daemons", "show only racks and hosts")],
        run=reads.get_tree, render=views.render_tree, name="daemon tree",
    ),
    "snapshot allocate": Customization(render=views.render_snapshot_id),
    "daemon create": Customization(options="host rack weight"),
    "daemon update": Customization(
        [
            shared.DAEMON_IDS,
            Argument("--device-class", "the new device class"),
            make_empty_value("--no-device-class", "device_class", "clear the device class"),
        ],
        run=writes.run_daemon_command,
    ),
    "daemon reweight": _FOR_SEVERAL_DAEMONS,
    "daemon mark-in": _FOR_SEVERAL_DAEMONS,
    "daemon mark-out": _FOR_SEVERAL_DAEMONS,
    "daemon mark-down": _FOR_SEVERAL_DAEMONS,
    "daemon mark-lost": _FOR_SEVERAL_DAEMONS,
    "daemon confirm-stopped": Customization(
        [*selection.ARGUMENTS, make_integer("--up-from-epoch", "the boot of one daemon (default: the latest)")],
        run=selection.confirm_stopped_daemons,
    ),
    "acting-group list": Customization(render=views.render_acting_sets, name="acting-set list"),
    "daemon remove": _FOR_SEVERAL_DAEMONS,
    "daemon release-disk": Customization(selection.ARGUMENTS, run=selection.run_tombstone_command),
    "tombstone list": Customization(render=views.render_tombstones),
    "checkpoint list": Customization(render=views.make_table_renderer("id source principal applied_count closed")),
    "flag set": _FOR_CLUSTER_BY_DEFAULT,
    "flag unset": _FOR_CLUSTER_BY_DEFAULT,
    "pool list": Customization(
        render=views.make_table_renderer(
            "name id pg_count size min_size erasure failure_domain device_class quota_bytes version"
        )
    ),
    "pool create": Customization(options="pg_count"),
    "pool update": Customization(
        [
            Argument("--device-class", "use only daemons of this class"),
            make_empty_value("--any-device-class", "device_class", "use daemons of every class"),
            Argument(
                "--site --sites", "use only daemons of these sites; repeatable",
                dest="sites", type=values.parse_names, action=shared.ExtendAction,
            ),
            Argument("--any-site", "use daemons of every site", dest="sites", action="store_const", const=[]),
        ]
    ),
    "pool delete": _WITH_CONFIRMED_POOL,
    "pool revoke-grants": _WITH_CONFIRMED_POOL,
    "agent list": Customization(
        render=views.make_table_renderer("host rack state epoch lag_ms release relay public_key version")
    ),
    "client list": Customization(render=views.make_table_renderer("name version sections instance_ids pools")),
    "client grant": Customization(
        [
            Argument(
                "--pool --pools", "a pool and its access: r, w or rw; repeatable",
                dest="pools", type=values.parse_grants, action="extend", metavar="POOL:ACCESS",
            ),
            make_switch("--no-pools", "for a client that uses only namespaces"),
        ],
        run=writes.grant_client,
    ),
    "client assign": Customization(
        [
            Argument(
                "instance_ids", "the instances that may connect and do I/O; two during a live migration",
                type=values.parse_names, nargs="*", action=shared.ExtendAction, metavar="INSTANCE_ID",
            ),
            make_switch("--none", "fence every instance"),
            Argument(
                "--instance-key", "accept that instance only with this key, or with an empty one unbind it; repeatable",
                dest="instance_keys", type=keys.parse_instance_key, action="append", metavar="INSTANCE_ID=KEY_OR_FILE",
            ),
        ],
        run=writes.assign_client,
    ),
    "namespace list": Customization(render=namespaces.render_namespaces),
    "namespace attach": Customization(namespaces.EXCLUSIVE_OPTIONS),
    "blocklist add": _WITH_POSITIONAL_ADDRESS,
    "blocklist remove": _WITH_POSITIONAL_ADDRESS,
    "token list": Customization(
        render=views.make_table_renderer("name role client_prefix pools scoped_reads expires_at_ms secret_lost version")
    ),
    "token create": Customization(
        [
            Argument("--client-prefix", "for an orchestrator: only these clients, whoever created them"),
            make_empty_value("--all-clients", "client_prefix", "for an orchestrator: also those of other tokens"),
            Argument("--scoped-reads", "its scope limits its reads too", action="store_const", const=True),
            *_SECRET_OPTIONS,
        ],
        options="role", run=writes.submit_token_secret, render=views.render_token, can_wait=False,
    ),
    "token rotate": Customization(
        _SECRET_OPTIONS, run=writes.submit_token_secret, render=views.render_token, can_wait=False
    ),
    "revocation list": Customization(render=views.make_table_renderer("subject revoked_at_ms reason")),
}

_ROUTINE = steps.OPERATIONS + maintenance.OPERATIONS + token_secrets.OPERATIONS
_ROUTINE += desired_state.OPERATIONS + ceph_conversion.OPERATIONS

_ACCESS = [
    *namespaces.OPERATIONS,
    _define_read(
        "session list", "List connected clients and daemons", "/v1/sessions", shared.CLIENT_FILTER,
        run=reads.list_sessions,
        render=views.make_table_renderer(
            "client daemon_id instance_id address agent relay epoch member_id connected_at_ms"
        ),
    ),
    _define_read(
        "session find", "Show whether a member has seen a client instance, now or earlier", "/v1/instances",
        shared.CLIENT, Argument("instance_id", "the instance id"),
    ),
    _define_read(
        "location-fence show", "Show whether the fence of a host or a site denies every instance that ran there",
        "/v1/fence-coverage", Argument("scope", "host:NAME or site:NAME"),
    ),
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
        _make_lookback("for previous values that release 0.1 did not store"),
        run=epochs.diff_epochs, render=views.render_diff,
    ),
    _define_read(
        "history", "Show who changed one record, when and how, newest first", "/v1/epochs",
        Argument("kind", "the kind of record", choices=tuple(RECORD_KINDS)),
        Argument("name", "what identifies it, as in the command that deletes it", nargs="+"),
        make_limit(20), _make_lookback("for a record that no longer exists"),
        run=record_history.get_history, render=views.render_history,
    ),
    Operation(
        "undo", "Revert one command, unless a record that it wrote has changed since", COMMAND_ROUTE,
        [make_integer("log_index", "from `history` or `audit`", True), *shared.SUBMIT_OPTIONS, *shared.WAIT_OPTIONS],
        undo.undo_command, views.render_result,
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
        "command submit", "Apply up to 1,000 commands from a file, all or nothing (also: batch)", COMMAND_ROUTE,
        [shared.COMMAND_FILE, *shared.SUBMIT_OPTIONS, *shared.WAIT_OPTIONS],
        writes.submit_file, views.render_result, "batch",
    ),
    _define_read(
        "fault list", "List requests that trapped, newest first", "/v1/faults", make_limit(100),
        run=reads.read_list, render=views.render_faults,
    ),
    _define_read("fault show", "Show a fault and its command", "/v1/faults/{id}", shared.FAULT_ID),
    _define_read(
        "backup save", "Download a backup, and record its time for health", "/v1/backup",
        Argument("file", "a file, a directory, or - for standard output", is_field=False, metavar="FILE"),
        make_integer("--keep", "then delete the backups before the newest N with quorum", True, is_field=False),
        run=backups.save_backup,
    ),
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
    *restore.OPERATIONS,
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
        "member update", "Change a member's address, site or leader priority", "POST /v1/members/{id}",
        shared.MEMBER_ID, Argument("address", "its new peer address", nargs="?", metavar="HOST:PORT"),
        Argument("--site", "the site that it is in", metavar="NAME"),
        make_empty_value("--no-site", "site", "clear the site"),
        make_integer("--leader-priority", "the highest leads, and 0 only if nobody else can (initially 1)"),
    ),
    _define_cluster_operation(
        "member remove", "Remove a member", "DELETE /v1/members/{id}", shared.MEMBER_ID,
        Argument("--force", "permit a cluster of one member", action="store_const", const=True),
        consequence="member {id} will permanently leave the cluster",
    ),
    Operation(
        "member resume", "End the wait of a bare majority after a reboot", "POST /v1/recovery/resume",
        [], claims.resume_recovery, claims.render_claims, None,
        "acknowledged commands will be lost if a listening member has booted from a snapshot",
    ),
    _define_read(
        "claim list", "List the subscribers that hold epochs which the members lack", "/v1/claims",
        render=claims.render_claims,
    ),
    Operation(
        "claim overrule", "Ignore the claims of a faulty subscriber, which ends their data_lost",
        "POST /v1/claims/overrule", [Argument("subscriber", "a subscriber or a forwarder from `claim list`")],
        claims.overrule_claims, claims.render_claims, None,
        "acknowledged commands will be lost if the claim of {subscriber} is true",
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
    _define_read(
        "metrics", "Print one member's Prometheus metrics; select it with --member", "/metrics",
        run=reads.get_metrics, render=views.make_field_renderer("metrics"),
    ),
    _define_read(
        "storage-metrics", "Print the Prometheus metrics of usage, PG states and expiry", "/v1/metrics",
        run=reads.get_metrics, render=views.make_field_renderer("metrics"),
    ),
    Operation(
        "completion", "Print a shell completion script", "",
        [Argument("shell", "the shell", choices=tuple(completion.SCRIPTS))],
        completion.get_script, views.make_field_renderer("script"),
    ),
]

OPERATIONS = {
    operation.name: operation
    for operation in _OVERVIEW + define_operations(_CUSTOMIZATIONS) + _ROUTINE + _ACCESS + _HISTORY + _SERVICE
}
_LISTED_NOUNS = [name.removesuffix(" list") for name in OPERATIONS if name.endswith(" list")]
NOUN_ALIASES = {f"{noun}s": noun for noun in _LISTED_NOUNS} | {"audit": "command", "batch": "command submit"}
DEFAULT_VERBS = dict.fromkeys(_LISTED_NOUNS, "list") | {"budget": "show"}
DEFAULT_VERBS |= {"placement": "show", "barrier": "wait", "upgrade": "status", "restore": "status"}
# A noun has at most one verb of each group.
VERB_SYNONYMS = [("list", "ls"), ("show", "get", "status"), ("create", "add"), ("remove", "delete", "rm")]
