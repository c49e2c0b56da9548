"""Shows and ends the restoring state of a generation."""

import contextlib
import itertools
import json
import os
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from clustermap import Client, RefusedError, UnavailableError
from clustermap.responses import Restore
from clustermapctl import arguments as shared
from clustermapctl import values, views
from clustermapctl.operation import Argument, Invocation, Operation, UsageError
from clustermapctl.output import format_fields, format_names, format_table, print_diagnostic
from clustermapctl.record_commands import REMOVED_KEY, correct_agent_racks

_POLL_INTERVAL_S = 0.25
_BATCH_SIZE = 500

Command = dict[str, Any]


def _print_health(client: Client) -> None:
    """Without a quorum no member serves the restore's state, but the remedies in health name the next step."""
    with contextlib.suppress(UnavailableError):
        print_diagnostic("health is " + "\n".join(views.render_health(client.get_health())))


def get_restore(invocation: Invocation) -> Restore:
    try:
        return invocation.client.get_restore()
    except UnavailableError:
        _print_health(invocation.client)
        raise


def _wait_for_answers(invocation: Invocation) -> Restore:
    """Returns once the restore is complete, or a further answer could not make it complete or reveal a conflict."""
    deadline = time.monotonic() + invocation.options.wait_timeout
    discarded_epoch = invocation.options.discard_through or 0
    is_announced = False
    while True:
        try:
            status = invocation.client.get_restore()
            has_all_answers = status.get("up_daemon_count", 0) > 0 and status["missing_daemon_count"] == 0
            has_conflict = any(conflict["epoch"] > discarded_epoch for conflict in status.get("conflicts", []))
            if not status["restoring"] or has_all_answers or has_conflict or time.monotonic() >= deadline:
                return status
        except UnavailableError:
            if time.monotonic() >= deadline:
                _print_health(invocation.client)
                raise
        if not is_announced:
            print_diagnostic(f"waiting up to {invocation.options.wait_timeout:g} s for the subscribers' answers")
        is_announced = True
        time.sleep(_POLL_INTERVAL_S)


def _list_key_changes(client: Client) -> Iterator[tuple[Command, Command]]:
    """Yields, for each record that authorizes a subscriber, the command that ends that and the one that reverts it."""
    def list_items(path: str) -> list[Any]:
        return list(client.read_list(path, {"consistency": "linearizable"})["items"])

    def select_fields(item: Any, names: str) -> Command:
        return {name: item[name] for name in names.split() if item.get(name)}

    for relay in list_items("/v1/relays"):
        removal = {"type": "relay.remove", "name": relay["name"]}
        yield removal, {"type": "relay.add"} | select_fields(relay, "name address rack")
    daemons = list_items("/v1/daemons")
    agents = list_items("/v1/agents")
    correct_agent_racks(agents, daemons)
    for agent in agents:
        removal = {"type": "agent.remove", "host": agent["host"]}
        yield removal, {"type": "agent.add"} | select_fields(agent, "host public_key rack needs_session_proofs")
    for daemon in daemons:
        if daemon["public_key"] not in (None, REMOVED_KEY):
            removal = {"type": "daemon.set_key", "id": daemon["id"]}
            yield removal, removal | {"public_key": daemon["public_key"]}
    for item in list_items("/v1/clients"):
        if item["public_keys"] != [REMOVED_KEY]:
            command = {"type": "client.set_keys", "name": item["name"]}
            yield command | {"public_keys": [REMOVED_KEY]}, command | {"public_keys": item["public_keys"]}


def _sync_parent_directory(path: str) -> None:
    descriptor = os.open(os.path.dirname(path) or ".", os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _bind_file_to_generation(path: str, generation_id: str) -> None:
    """Renames the file of another restore. Its keys may have been removed since, but it may be their only copy."""
    id_file = Path(f"{path}.generation")
    if id_file.exists() and id_file.read_text(encoding="utf-8") == generation_id:
        return
    if os.path.isfile(path) and os.path.getsize(path) > 0:
        new_path = next(name for index in itertools.count(1) if not os.path.lexists(name := f"{path}.{index}"))
        os.rename(path, new_path)
        _sync_parent_directory(path)
        print_diagnostic(f"{path} is not of this restore, so it is now {new_path}")
    with open(id_file, "w", encoding="utf-8") as file:
        file.write(generation_id)
        file.flush()
        os.fsync(file.fileno())


def _move_keys_to_file(invocation: Invocation, path: str, generation_id: str) -> None:
    """The file is durable before any key is removed, and a second run for the same restore only adds to it."""
    changes = list(_list_key_changes(invocation.client))
    _bind_file_to_generation(path, generation_id)
    with open(path, "a+", encoding="utf-8") as file:
        file.seek(0)
        old_lines = file.readlines()
        if old_lines and not old_lines[-1].endswith("\n"):
            file.write("\n")
        known_lines = set(old_lines)
        file.writelines(line for _, command in changes if (line := json.dumps(command) + "\n") not in known_lines)
        file.flush()
        os.fsync(file.fileno())
    _sync_parent_directory(path)
    invocation.is_partly_applied = True
    invocation.recovery_hint = f"keep {path}, which has the removed keys, and repeat the command"
    for start in range(0, len(changes), _BATCH_SIZE):
        batch: Any = {"type": "batch", "commands": [removal for removal, _ in changes[start:start + _BATCH_SIZE]]}
        invocation.client.submit_command(batch)
    print_diagnostic(f"review the {len(changes)} commands in {path}, and then run `clustermapctl import {path}`")


def finish_restore(invocation: Invocation) -> Any:
    options = invocation.options
    if options.incomplete and options.remove_keys:
        raise UsageError("expected only one of --accept-loss and --remove-keys")
    status: Any = _wait_for_answers(invocation)
    fields = invocation.get_fields()
    if options.remove_keys:
        fields["incomplete"] = "keys_removed"
    request_id = invocation.begin_write()
    try:
        return invocation.client.finish_restore(request_id, **fields)
    except RefusedError as error:
        # The member checks this last, so no key is removed for a restore that cannot finish, or that is complete.
        if not options.remove_keys or error.field != "incomplete":
            raise
    _move_keys_to_file(invocation, options.remove_keys, status["generation"]["id"])
    return invocation.client.finish_restore(request_id, **fields)


def render_restore(status: Any) -> list[str]:
    generation = status["generation"]
    fields = {
        "state": "restoring" if status["restoring"] else "serving",
        "generation": generation and f"{generation['number']} ({generation['id']})",
    }
    if "source" in status:
        fields |= {"source epoch": status["source"]["epoch"], "outcome": status["outcome"]}
    if status.get("missing_daemons"):
        fields["missing daemons"] = format_names([str(daemon_id) for daemon_id in status["missing_daemons"]])
    lines = [*format_fields(fields), "", status["summary"]]
    if status.get("conflicts"):
        lines += ["", *format_table(status["conflicts"], "subscriber host is_known epoch")]
    for index, step in enumerate(status["steps"]):
        lines += ["", f"{'or' if index else 'next'}: {step['command']}", f"  {step['effect']}"]
    return lines


OPERATIONS = [
    Operation(
        "restore status", "Show what a restore waits for, and the next command", "GET /v1/restore", [],
        get_restore, render_restore,
    ),
    Operation(
        "restore finish", "End a restore, so that the subscribers receive the restored map", "POST /v1/restore/finish",
        [
            Argument(
                "--accept-loss", "if the restore is incomplete: accept that later fences and revocations may be lost",
                dest="incomplete", action="store_const", const="loss_accepted",
            ),
            Argument(
                "--remove-keys", "if it is incomplete: move all subscribers' keys and the relays to this command file",
                is_field=False, metavar="FILE",
            ),
            shared.make_integer("--discard-through", "discard the subscribers' epochs up to this one", True),
            Argument(
                "--force", "finish although a subscriber has reached this generation's counters",
                action="store_const", const=True,
            ),
            Argument(
                "--wait-timeout", "how long to wait for the subscribers' answers (default: 30s)",
                is_field=False, type=values.parse_duration, default=30, metavar="DURATION",
            ),
            shared.REQUEST_ID,
        ],
        finish_restore, views.render_result,
    ),
]
