"""Planned downtime of a host or a rack."""

from typing import Any

from clustermapctl import arguments as shared
from clustermapctl import selection, values, views
from clustermapctl.declared import COMMAND_ROUTE
from clustermapctl.operation import EXIT_UNHEALTHY, Argument, Invocation, Operation, UsageError
from clustermapctl.output import format_names
from clustermapctl.steps import wait_until


def _get_scope(invocation: Invocation) -> str:
    options = invocation.options
    if bool(options.host) == bool(options.rack):
        raise UsageError("expected either --host or --rack")
    return f"host:{options.host}" if options.host else f"rack:{options.rack}"


def _list_scope_daemons(invocation: Invocation, scope: str) -> list[Any]:
    kind, name = scope.split(":", 1)
    parameters = {kind: name, "consistency": "linearizable"}
    return list(invocation.client.read_list("/v1/daemons", parameters)["items"])


def _submit_flag(invocation: Invocation, command_type: str, scope: str) -> Any:
    command: Any = {"type": command_type, "flag": "noout", "scope": scope}
    return invocation.client.submit_command(command, invocation.begin_write())


def enter_maintenance(invocation: Invocation) -> Any:
    """Another host or rack in maintenance may stop at any moment, so it counts as stopped."""
    client, options, scope = invocation.client, invocation.options, _get_scope(invocation)
    ids = {daemon["id"] for daemon in selection.list_location_daemons(invocation, options.host, options.rack)}
    if not options.force:
        flags = client.read_list("/v1/flags", {"consistency": "linearizable"})["items"]
        other_scopes = [flag["scope"] for flag in flags if flag["flag"] == "noout" and flag["scope"] != "cluster"]
        ids.update(daemon["id"] for other in other_scopes for daemon in _list_scope_daemons(invocation, other))
        answer = client.check_safe_to_stop(daemons=sorted(ids))
        if not answer["is_safe"]:
            invocation.exit_code = EXIT_UNHEALTHY
            answer["reasons"] += [f"{other} is in maintenance" for other in other_scopes if other != scope]
            return answer
    return _submit_flag(invocation, "flag.set", scope)


def exit_maintenance(invocation: Invocation) -> Any:
    scope = _get_scope(invocation)

    def describe_obstacle() -> str | None:
        daemons = _list_scope_daemons(invocation, scope)
        down_ids = [str(daemon["id"]) for daemon in daemons if daemon["in"] and not daemon["up"]]
        return f"daemons {format_names(down_ids)} are down" if down_ids else None

    if not invocation.options.force:
        wait_until(invocation, "daemons_down", describe_obstacle)
    return _submit_flag(invocation, "flag.unset", scope)


def render_outcome(document: Any) -> list[str]:
    return views.render_safety(document) if "is_safe" in document else views.render_result(document)


_SCOPE_OPTIONS = [
    Argument("--host", "the host", is_field=False), Argument("--rack", "the rack", is_field=False), shared.REQUEST_ID
]

OPERATIONS = [
    Operation(
        "maintenance enter", "If a host or rack is safe to stop, keep its daemons from being marked out", COMMAND_ROUTE,
        [*_SCOPE_OPTIONS, shared.make_switch("--force", "skip the check")], enter_maintenance, render_outcome,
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
        exit_maintenance, render_outcome,
    ),
]
