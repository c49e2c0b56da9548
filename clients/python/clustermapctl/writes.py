"""Commands and cluster operations."""

import collections
import hashlib
import os
import sys
from collections.abc import Sequence
from typing import Any

from clustermap import BarrierTimeoutError, Client, NotFoundError, RefusedError, RejectedError, RequestError
from clustermap import UnknownOutcomeError
from clustermap.transport import quote_segment
from clustermapctl import epochs, output
from clustermapctl.command_files import flatten_commands, locate_errors, read_commands
from clustermapctl.fence_targets import check_coverage, list_unknown_targets
from clustermapctl.keys import write_private_file
from clustermapctl.operation import EXIT_UNKNOWN_TARGET, Invocation, UsageError
from clustermapctl.order_condition import submit_unless_conflict
from clustermapctl.undo_plan import parse_commands

_TOKEN_BYTE_COUNT = 32
# By command type: the argument of its barrier, and the field that names all whose access the command restricts.
_BARRIER_SCOPES = {
    "blocklist.add": ("clients", "client"),
    "host.fence": ("hosts", "host"),
    "site.fence": ("sites", "site"),
    # An attachment also restricts the earlier writers of its namespace, which it does not name.
    "namespace.attach": ("pools", "pool"),
    "namespace.detach": ("pools", "pool"),
} | dict.fromkeys(("client.assign", "client.grant", "client.revoke", "client.set_keys"), ("clients", "name"))


def confirm_action(invocation: Invocation, description: str) -> None:
    """Raises UsageError unless --yes is given or the user confirms on a terminal."""
    if invocation.options.yes:
        return
    if not (sys.stdin and sys.stdin.isatty() and sys.stderr.isatty()):
        raise UsageError(f"{description}; pass --yes to confirm")
    output.print_diagnostic(f"{description}. Continue on cluster {invocation.client.config.cluster_id}? [y/N]", " ")
    if sys.stdin.readline().strip().lower() not in ("y", "yes"):
        raise UsageError("not confirmed; nothing was sent")


def confirm_commands(invocation: Invocation, commands: Sequence[Any]) -> None:
    """Asks once for all destructive commands in `commands` and in the batches among them."""
    consequences = {operation.command_type: operation.consequence for operation in invocation.operations}
    targets_by_type = collections.defaultdict(list)
    for command in flatten_commands(commands):
        if consequences.get(command["type"]):
            fields = ("name", "id", "host", "site", "namespace")
            target = next((command[field] for field in fields if field in command), None)
            targets_by_type[command["type"]].append(str(target))
    descriptions = []
    for command_type, targets in targets_by_type.items():
        descriptions.append(f"{command_type} of {output.format_names(targets)} {consequences[command_type]}")
    if descriptions:
        confirm_action(invocation, "; ".join(descriptions))


def submit_command(invocation: Invocation, command: Any, checked_index: int | None = None) -> Any:
    """With `checked_index`, it may raise OrderConflictError."""
    if invocation.options.force:
        command["force"] = True
    if invocation.options.dry_run:
        return invocation.client.preview_command(command)
    confirm_commands(invocation, [command])
    if checked_index is not None:
        return submit_unless_conflict(invocation.client, command, invocation.begin_write(), checked_index)
    return invocation.client.submit_command(command, invocation.begin_write())


def build_command(invocation: Invocation, **fields: Any) -> dict[str, Any]:
    return {"type": invocation.operation.command_type, **invocation.get_fields(), **fields}


def submit_and_wait(invocation: Invocation, command: Any, checked_index: int | None = None) -> Any:
    return wait_for_enforcement(invocation, command, submit_command(invocation, command, checked_index))


def find_earlier_result(invocation: Invocation) -> Any:
    """Returns the result that is recorded for --request-id, or None."""
    if invocation.options.dry_run or not (request_id := invocation.options.request_id):
        return None
    try:
        return invocation.client.read_json(f"/v1/commands/{quote_segment(request_id)}", {"consistency": "linearizable"})
    except NotFoundError:
        return None


def read_recorded_commands(client: Client, result: Any) -> list[Any]:
    """Returns the commands of `result`, or none if its body is trimmed or redacted."""
    return parse_commands(epochs.find_result(client, result["log_index"])) or []


def _find_barrier_scope(command: Any) -> dict[str, list[str]]:
    """Returns no name if `command` may restrict any client, so that its barrier covers every pool."""
    names = collections.defaultdict(set)
    for entry in flatten_commands([command]):
        argument, field = _BARRIER_SCOPES.get(entry["type"], ("", None))
        if field not in entry:
            return {}
        names[argument].add(entry[field])
    return {argument: sorted(values) for argument, values in names.items()}


def wait_for_enforcement(invocation: Invocation, command: Any, result: Any) -> Any:
    """With --wait, adds the barrier of the applied `command` to its `result`."""
    if not invocation.options.wait or invocation.options.dry_run:
        return result
    epoch = result["epoch"]
    invocation.recovery_hint = f"the command is applied in epoch {epoch}; wait with `clustermapctl barrier {epoch}`"
    if unknown_targets := list_unknown_targets(invocation, list(flatten_commands([command]))):
        output.print_diagnostic(
            f"the fence is committed, but may stop no writer: {output.format_names(unknown_targets)}; "
            "compare with `clustermapctl session list`"
        )
        result = result | {"unknown_targets": unknown_targets}
        invocation.exit_code = EXIT_UNKNOWN_TARGET
    coverage = check_coverage(invocation, list(flatten_commands([command])), epoch)
    result = result | ({"coverage": coverage} if coverage else {})
    # The coverage may depend on a later assignment or revocation, which the daemons must hold too.
    epoch = max([epoch, *(entry.get("epoch", 0) for entry in coverage.values())])
    try:
        scope = _find_barrier_scope(command)
        barrier = invocation.client.wait_for_barrier(epoch, invocation.options.wait_timeout, **scope)
    except RequestError as error:
        # Any other exit code would state that the command had no effect.
        response = result | {"barrier": error.response, "error": error.response["error"]}
        raise BarrierTimeoutError(response) from error
    return result | {"barrier": barrier}


def run_command(invocation: Invocation) -> Any:
    return submit_and_wait(invocation, build_command(invocation))


def run_daemon_command(invocation: Invocation) -> Any:
    """Several ids become one batch."""
    commands = [build_command(invocation, id=daemon_id) for daemon_id in dict.fromkeys(invocation.options.id)]
    return submit_and_wait(invocation, combine_commands(commands))


def run_confirmed_pool_command(invocation: Invocation) -> Any:
    options = invocation.options
    if options.confirm not in (None, options.name):
        raise UsageError(f"--confirm {options.confirm!r} differs from the pool name {options.name!r}")
    options.yes |= options.confirm is not None
    return submit_and_wait(invocation, build_command(invocation, confirm=options.name))


def run_blocklist_command(invocation: Invocation) -> Any:
    command = build_command(invocation)
    if command.keys() & {"address", "client", "instance_id"} not in ({"address"}, {"client", "instance_id"}):
        raise UsageError("expected either ADDRESS, or --client and --instance-id (see `clustermapctl session list`)")
    return submit_and_wait(invocation, command)


def grant_client(invocation: Invocation) -> Any:
    grants = invocation.options.pools or []
    if bool(grants) == invocation.options.no_pools:
        raise UsageError("expected either --pool POOL:ACCESS, or --no-pools")
    if len(dict(grants)) < len(set(grants)):
        raise UsageError("--pool gives one pool two access modes; use POOL:rw for both")
    return submit_and_wait(invocation, build_command(invocation, pools=dict(grants)))


def assign_client(invocation: Invocation) -> Any:
    instance_ids = invocation.options.instance_ids or []
    if bool(instance_ids) == invocation.options.none:
        raise UsageError("expected either INSTANCE_ID..., or --none to fence every instance")
    command = build_command(invocation, instance_ids=instance_ids)
    if bindings := invocation.options.instance_keys:
        if len(dict(bindings)) < len(set(bindings)):
            raise UsageError("--instance-key gives one instance two keys")
        command["instance_keys"] = dict(bindings)
    return submit_and_wait(invocation, command)


def submit_token_secret(invocation: Invocation) -> Any:
    """Only the hash of the secret is sent. The secret is kept whenever the token may exist."""
    options = invocation.options
    if options.token_sha256:
        if options.secret_file:
            raise UsageError("--secret-file and --token-sha256 exclude each other")
        return submit_command(invocation, build_command(invocation))
    token = os.urandom(_TOKEN_BYTE_COUNT).hex()
    # A repetition with --token-sha256 must send the same body.
    options.token_sha256 = hashlib.sha256(token.encode()).hexdigest()
    command = build_command(invocation)
    if options.dry_run:
        return submit_command(invocation, command)
    confirm_commands(invocation, [command])
    client, request_id = invocation.client, invocation.begin_write()
    invocation.recovery_hint = f"the token is valid if `clustermapctl command cancel {request_id}` reports applied"
    if options.request_id:
        invocation.recovery_hint = (
            "an earlier run with this request id may have set another secret. This one is valid only if the same "
            f"command succeeds with `--token-sha256 {options.token_sha256}` and without --secret-file"
        )
    secret_fields = {"secret_file": options.secret_file} if options.secret_file else {"token": token}
    if options.secret_file:
        write_private_file(options.secret_file, f"{token}\n".encode())
    else:
        invocation.secret_document = {"status": "unknown", "request_id": request_id, "token": token}
    try:
        return client.send_write("POST", invocation.get_path(), command, request_id) | secret_fields
    except UnknownOutcomeError as error:
        error.response.update(secret_fields)
        if options.output != "json" and not options.secret_file:
            output.print_lines([token])
        raise
    except RequestError:
        if options.secret_file:
            os.remove(options.secret_file)
        raise


def submit_file(invocation: Invocation) -> Any:
    entries = read_commands(invocation.options.file)
    try:
        return submit_and_wait(invocation, combine_commands([entry.command for entry in entries]))
    except (RefusedError, RejectedError) as error:
        if error.command_index is None and len(entries) > 1:
            raise
        with locate_errors(invocation.options.file, entries, applied_count=0):
            raise


def run_cluster_operation(invocation: Invocation) -> Any:
    operation = invocation.operation
    if operation.consequence:
        confirm_action(invocation, operation.consequence.format_map(vars(invocation.options)))
    method, path = operation.route.split()[0], invocation.get_path()
    return invocation.client.send_write(method, path, invocation.get_fields(), invocation.begin_write())


def get_result(invocation: Invocation) -> Any:
    return check_applied(invocation.client.get_result(invocation.options.request_id))


def cancel_command(invocation: Invocation) -> Any:
    invocation.recovery_hint = "the command is not known to be cancelled; repeat the cancellation"
    return check_applied(invocation.client.cancel_command(invocation.options.request_id))


def check_applied(result: Any) -> Any:
    if result["status"] == "rejected":
        raise RejectedError(result)
    return result


def combine_commands(commands: list[dict[str, Any]]) -> dict[str, Any]:
    return commands[0] if len(commands) == 1 else {"type": "batch", "commands": commands}
