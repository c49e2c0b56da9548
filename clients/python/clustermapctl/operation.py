"""The types of the operation table, and the context in which an operation runs."""

import argparse
import functools
import shlex
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from clustermap import Client
from clustermap.config import ClientConfig, load_config, load_token
from clustermap.transport import quote_segment

EXIT_UNHEALTHY = 9
EXIT_UNKNOWN_TARGET = 10
EXIT_MISSING_RECORDS = 11
EXIT_DIFFERENT = 12


class UsageError(Exception):
    """The arguments or an input file are invalid, or confirmation is missing. Nothing was sent."""


class Argument:
    """An option or a positional argument. `settings` are those of argparse; `dest` is the field of the REST API.

    An argument with `is_field` false controls the tool and is not sent.
    """

    def __init__(self, names: str, description: str, *, is_field: bool = True, **settings: Any) -> None:
        self.names = names.split()
        self.description = description
        self.is_field = is_field
        self.settings = settings
        self.is_option = names.startswith("-")
        self.takes_value = settings.get("action") not in ("store_true", "store_const", "help", "version")
        self.destination: str = settings.get("dest", self.names[0].lstrip("-").replace("-", "_"))


class Operation(NamedTuple):
    """`run` returns the document that `-o json` prints and that `render` otherwise formats as lines.

    `route` is "METHOD PATH" as in the OpenAPI document. An operation with a `consequence` needs confirmation.
    """

    name: str
    summary: str
    route: str
    arguments: Sequence[Argument]
    run: Callable[["Invocation"], Any]
    render: Callable[[Any], list[str]]
    command_type: str | None = None
    consequence: str | None = None


class Invocation:
    def __init__(self, operation: Operation, options: argparse.Namespace, operations: Sequence[Operation]) -> None:
        self.operation = operation
        self.options = options
        self.operations = operations
        # Printed if the outcome is unknown or the process is interrupted.
        self.recovery_hint: str | None = None
        # If set, `recovery_hint` is printed after any error.
        self.is_partly_applied = False
        # Printed to standard output if the process is interrupted, because it cannot be read again.
        self.secret_document: dict[str, str] | None = None
        # Used if the operation returns a document.
        self.exit_code = 0

    @functools.cached_property
    def client(self) -> Client:
        return self.create_client(self.options.member)

    @functools.cached_property
    def _config_and_token(self) -> tuple[ClientConfig, str]:
        """Either file may be a pipe, which can be read only once."""
        config = load_config(self.options.config)
        return config, load_token(config, self.options.token_file)

    def create_client(self, members: Sequence[str] | None) -> Client:
        config, token = self._config_and_token
        return Client(
            config,
            token=token,
            members=members,
            timeout_s=self.options.timeout,
            linearizable=self.options.consistency is not None,
            min_epoch=self.options.min_epoch,
        )

    def get_fields(self) -> dict[str, Any]:
        """Returns the given arguments that belong in the body or the query."""
        names = [argument.destination for argument in self.operation.arguments if argument.is_field]
        values = {name: getattr(self.options, name) for name in names if f"{{{name}}}" not in self.operation.route}
        return {name: value for name, value in values.items() if value is not None}

    def get_path(self) -> str:
        segments = {name: quote_segment(value) for name, value in vars(self.options).items()}
        return self.operation.route.split()[1].format_map(segments)

    def begin_write(self) -> str:
        """Returns the request id for the invocation's write."""
        request_id: str = self.options.request_id or self.client.reserve_request_id()
        self.recovery_hint = (
            f"the command may take effect. Repeat it with `--request-id {shlex.quote(request_id)}`, "
            f"or get a final result with `clustermapctl command cancel {shlex.quote(request_id)}`"
        )
        return request_id
