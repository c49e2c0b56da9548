"""What the operations on namespaces add to the defaults."""

from typing import Any

from clustermap.client import make_handover
from clustermapctl import arguments, output, views, writes
from clustermapctl.declared import COMMAND_ROUTE
from clustermapctl.operation import Argument, Invocation, Operation


def hand_over_namespace(invocation: Invocation) -> Any:
    options = invocation.options
    # The operation names the client that loses its access, so it needs no further confirmation.
    options.yes = True
    handover = make_handover(options.pool, options.namespace, options.old_client, options.new_client)
    return writes.submit_and_wait(invocation, handover)


def render_namespaces(document: Any) -> list[str]:
    rows = [
        item | {"attachments": {attachment["client"]: attachment["access"] for attachment in item["attachments"]}}
        for item in document["items"]
    ]
    return output.format_table(rows, "pool namespace exclusive attachments version")


EXCLUSIVE_OPTIONS = [
    Argument("--exclusive", "permit at most one writer (default: unchanged)", action="store_const", const=True),
    Argument("--no-exclusive", "permit several writers again", dest="exclusive", action="store_const", const=False),
]
_ARGUMENTS = [
    Argument("pool", "the pool name"),
    Argument("namespace", "the part of the pool, such as a volume"),
    Argument("old_client", "the writer that is detached"),
    Argument("new_client", "the exclusive writer from then on; start it only after --wait has succeeded"),
    *arguments.SUBMIT_OPTIONS,
    *arguments.WAIT_OPTIONS,
]

OPERATIONS = [
    Operation(
        "namespace hand-over", "Replace the writer of an exclusive namespace, in one batch", COMMAND_ROUTE,
        _ARGUMENTS, hand_over_namespace, views.render_result,
    )
]
