"""Planned downtime of a host, a rack or a site."""

from typing import Any

from clustermap import RefusedError, RejectedError
from clustermapctl import arguments as shared
from clustermapctl import selection, values, views
from clustermapctl.declared import COMMAND_ROUTE
from clustermapctl.operation import EXIT_UNHEALTHY, Argument, Invocation, Operation, UsageError
from clustermapctl.output import format_names
from clustermapctl.steps import wait_until


def _get_scope(invocation: Invocation) -> str:
    scopes = [invocation.options.scope, *map(":".join, selection.list_locations(invocation))]
    given_scopes: list[str] = [scope for scope in scopes if scope]
    if len(given_scopes) != 1 or not given_scopes[0].startswith(("host:", "rack:", "site:")):
        raise UsageError("expected either --host, --rack, --site, host:NAME, rack:NAME or site:NAME")
    return given_scopes[0]


def _list_scope_daemons(invocation: Invocation, scope: str) -> list[Any]:
    kind, name = scope.split(":", 1)
    parameters = {kind: name, "consistency": "linearizable"}
    return list(invocation.client.read_list("/v1/daemons", parameters)["items"])


def _submit_command(invocation: Invocation) -> Any:
    fields = invocation.get_fields() | {"scope": _get_scope(invocation), "force": bool(invocation.options.force)}
    command: Any = {"type": invocation.operation.command_type} | fields
    return invocation.client.submit_command(command, invocation.begin_write())


def enter_maintenance(invocation: Invocation) -> Any:
    try:
        return _submit_command(invocation)
    except (RefusedError, RejectedError) as error:
        if error.code != "unsafe_change":
            raise
        invocation.exit_code = EXIT_UNHEALTHY
        return {"is_safe": False, "reasons": [error.message.removesuffix('; set "force": true to proceed')]}


def exit_maintenance(invocation: Invocation) -> Any:
    scope = _get_scope(invocation)

    def describe_obstacle() -> str | None:
        daemons = _list_scope_daemons(invocation, scope)
        down_ids = [str(daemon["id"]) for daemon in daemons if daemon["in"] and not daemon["up"]]
        return f"daemons {format_names(down_ids)} are down" if down_ids else None

    if not invocation.options.force:
        wait_until(invocation, "daemons_down", describe_obstacle)
    return _submit_command(invocation)


def render_outcome(document: Any) -> list[str]:
    return views.render_safety(document) if "is_safe" in document else views.render_result(document)


_SCOPE_OPTIONS = [
    Argument("scope", "host:NAME, rack:NAME or site:NAME, instead of an option", nargs="?"),
    Argument("--host", "the host", is_field=False),
    Argument("--rack", "the rack", is_field=False),
    Argument("--site", "the site", is_field=False),
    shared.IF_VERSION,
    shared.REQUEST_ID,
]

OPERATIONS = [
    Operation(
        "maintenance enter", "If a host, rack or site is safe to stop, keep its daemons from being marked out",
        COMMAND_ROUTE,
        [*_SCOPE_OPTIONS, shared.make_switch("--force", "skip the check")], enter_maintenance, render_outcome,
        "maintenance.enter",
    ),
    Operation(
        "maintenance exit", "Wait until its daemons are up, and end its maintenance", COMMAND_ROUTE,
        [
            *_SCOPE_OPTIONS,
            shared.make_switch("--force", "do not wait; daemons that stay down are then marked out"),
            Argument(
                "--wait-timeout", "how long to wait for the daemons (default: 10m)",
                is_field=False, type=values.parse_duration, default=600, metavar="DURATION",
            ),
        ],
        exit_maintenance, render_outcome, "maintenance.exit",
    ),
]
