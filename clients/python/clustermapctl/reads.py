"""Operations that change nothing in the cluster."""

import contextlib
import time
from typing import Any

from clustermap import Client, RequestError, UnavailableError
from clustermapctl import output, views
from clustermapctl.operation import EXIT_UNHEALTHY, Invocation

_WATCH_RETRY_DELAY_S = 1
_SUMMARY_TIMEOUT_S = 1


def read_document(invocation: Invocation) -> Any:
    return invocation.client.read_json(invocation.get_path(), invocation.get_fields())


def read_list(invocation: Invocation) -> Any:
    parameters = invocation.get_fields()
    limit = parameters.pop("limit", None)
    page = invocation.client.read_list(invocation.get_path(), parameters, limit)
    if page["next_cursor"] is not None:
        output.print_diagnostic(f"the list ends at --limit {limit}; more items may exist")
    return page


def list_commands(invocation: Invocation) -> Any:
    options = invocation.options
    options.order = options.order or ("desc" if options.since is None else "asc")
    return read_list(invocation)


def list_epochs(invocation: Invocation) -> Any:
    return invocation.client.list_epochs(**invocation.get_fields())


def list_sessions(invocation: Invocation) -> Any:
    page = read_document(invocation)
    if not page["complete"]:
        output.print_diagnostic("warning: a member or a relay did not answer, so sessions may be missing")
    if page["truncated"]:
        output.print_diagnostic("warning: the list is truncated; select one client with --client")
    return page


def get_status(invocation: Invocation) -> Any:
    """Adds daemon counts if the module can supply them. The status itself does not depend on the module."""
    status = read_document(invocation)
    invocation.client.timeout_s = _SUMMARY_TIMEOUT_S
    with contextlib.suppress(RequestError):
        topology = dict(invocation.client.get_topology())
        status["daemons"] = {name: topology[name] for name in ("daemon_count", "up_count", "in_count", "weight")}
    return status


def get_health(invocation: Invocation) -> Any:
    health = read_document(invocation)
    invocation.exit_code = 0 if health["severity"] == "ok" else EXIT_UNHEALTHY
    return health


def check_safe_to_stop(invocation: Invocation) -> Any:
    answer = invocation.client.check_safe_to_stop(**invocation.get_fields())
    invocation.exit_code = 0 if answer["is_safe"] else EXIT_UNHEALTHY
    return answer


def get_usage(invocation: Invocation) -> Any:
    return invocation.client.get_usage()


def get_metrics(invocation: Invocation) -> Any:
    return {"metrics": invocation.client.read_bytes(invocation.get_path()).decode()}


def list_pgs(invocation: Invocation) -> Any:
    options = invocation.options
    options.state = ",".join(options.state) if options.state else None
    return read_list(invocation)


def get_pg(invocation: Invocation) -> Any:
    return invocation.client.get_pg(invocation.options.pool, invocation.options.pg)


def get_tree(invocation: Invocation) -> Any:
    topology: Any = invocation.client.get_topology()
    filters = invocation.get_fields()
    daemons_by_host: dict[str, list[Any]] = {}
    if filters or not invocation.options.no_daemons:
        for daemon in invocation.client.list_daemons(**filters)["items"]:
            daemons_by_host.setdefault(daemon["host"], []).append(daemon)
    for rack in topology["racks"]:
        rack["hosts"] = [
            host if invocation.options.no_daemons else host | {"daemons": daemons_by_host.get(host["name"], [])}
            for host in rack["hosts"]
            if not filters or host["name"] in daemons_by_host
        ]
    topology["racks"] = [rack for rack in topology["racks"] if rack["hosts"]]
    return topology


def wait_for_barrier(invocation: Invocation) -> Any:
    epoch = invocation.options.epoch or _get_current_epoch(invocation.client)
    scope = {f"{name}s": getattr(invocation.options, name) or () for name in ("pool", "client", "host", "site")}
    return invocation.client.wait_for_barrier(epoch, invocation.options.wait_timeout, **scope)


def _get_current_epoch(client: Client) -> int:
    """A barrier on the epoch of a stale member would not cover the latest commands."""
    return int(client.read_json("/v1/status", {"consistency": "linearizable"})["epoch"])


def get_epoch(invocation: Invocation) -> Any:
    return invocation.client.get_epoch(invocation.options.epoch or invocation.client.get_status()["epoch"])


def watch_epochs(invocation: Invocation) -> None:
    """Prints each epoch as it appears, and continues through outages."""
    client, options = invocation.client, invocation.options
    current_epoch = client.get_status()["epoch"]
    next_epoch = options.since or current_epoch + 1
    remaining_count = options.count or 1 << 63
    previous_warning = None
    while remaining_count > 0:
        try:
            page = client.poll_epochs(next_epoch, kinds=options.kind or (), name=options.name, prefix=options.prefix)
            next_epoch = int(page["next_cursor"] or next_epoch)
            epochs, warning = page["items"], "no member has quorum" if page["stale"] else None
        except UnavailableError as error:
            epochs, warning = [], str(error)
            time.sleep(_WATCH_RETRY_DELAY_S)
        if warning != previous_warning:
            output.print_diagnostic(f"warning: {warning}; retrying" if warning else "the cluster is available again")
        previous_warning = warning
        for epoch in epochs[:remaining_count]:
            if options.output == "json":
                output.print_json(epoch, is_compact=True)
            else:
                output.print_lines(views.render_epoch(epoch))
        remaining_count -= len(epochs)
