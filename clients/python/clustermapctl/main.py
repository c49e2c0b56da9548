"""Runs one operation, prints its result or error, and chooses the exit code."""

import contextlib
import gc
import os
import shlex
import signal
import sys
from pathlib import Path

from clustermap import errors
from clustermapctl import output
from clustermapctl.command_line import list_completions, parse_command_line
from clustermapctl.operation import Invocation, UsageError

_EXIT_LOCAL_FAILURE = 1
_EXIT_USAGE = 2
_EXIT_SIGNAL_BASE = 128
_LABELS_AND_EXIT_CODES: dict[type[errors.RequestError], tuple[str, int]] = {
    errors.RefusedError: ("refused", 3),
    errors.RejectedError: ("rejected", 4),
    errors.UnavailableError: ("unavailable", 5),
    errors.UnknownOutcomeError: ("unknown outcome", 6),
    errors.NotFoundError: ("error", 7),
    errors.BarrierTimeoutError: ("barrier not reached", 8),
}


def _raise_interrupt(signal_number: int, _: object) -> None:
    raise KeyboardInterrupt(signal_number)


def _handle_termination_signals() -> None:
    """Like Ctrl-C, they must leave the request id of a write, and a new token's secret."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) == signal.SIG_DFL:
            signal.signal(signal_number, _raise_interrupt)


def main() -> int:
    # Decoded JSON has no cycles, and repeated collections dominate the time to load a large list.
    gc.set_threshold(1_000_000)
    try:
        if sys.argv[1:2] == ["__complete"]:
            output.print_lines(list_completions(sys.argv[2:]))
            return 0
        return _run_invocation(parse_command_line(sys.argv[1:]))
    except (UsageError, errors.ConfigError) as error:
        output.print_diagnostic(str(error))
        return _EXIT_USAGE
    except KeyboardInterrupt as interrupt:
        return _EXIT_SIGNAL_BASE + int(interrupt.args[0] if interrupt.args else signal.SIGINT)
    except BrokenPipeError:
        # The interpreter flushes standard output again at exit.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return _EXIT_SIGNAL_BASE + signal.SIGPIPE
    except OSError as error:
        output.print_diagnostic(f"{error.filename}: {error.strerror}" if error.filename else str(error))
        return _EXIT_LOCAL_FAILURE


def _run_invocation(invocation: Invocation) -> int:
    if not invocation.operation.route.startswith("GET"):
        _handle_termination_signals()
    try:
        return _run_operation(invocation)
    except KeyboardInterrupt:
        if invocation.secret_document and invocation.options.output == "json":
            output.print_json(invocation.secret_document)
        elif invocation.secret_document:
            output.print_lines([invocation.secret_document["token"]])
        output.print_diagnostic("; ".join(filter(None, ["interrupted", invocation.recovery_hint])))
        raise


def _run_operation(invocation: Invocation) -> int:
    try:
        document = invocation.operation.run(invocation)
    except errors.RequestError as error:
        return _report_error(invocation, error)
    if document is None:
        return 0
    if document.get("epoch") and invocation.operation.route:
        _delete_start_permits(invocation)
    if invocation.options.output == "json":
        output.print_json(document)
    else:
        output.print_lines(invocation.operation.render(document))
    _warn_if_stale(document)
    return _EXIT_LOCAL_FAILURE if document.get("reproduced") is False else invocation.exit_code


def _delete_start_permits(invocation: Invocation) -> None:
    """The cluster has started, so members that are installed again from the kept cluster directory must not."""
    for file in Path(invocation.client.config.ca_file).parent.glob("member-*/start.permit"):
        with contextlib.suppress(OSError):
            file.unlink()


def _warn_if_stale(document: dict[str, object]) -> None:
    if document.get("stale"):
        output.print_diagnostic("warning: this answer is stale: no member with quorum answered")


def _report_error(invocation: Invocation, error: errors.RequestError) -> int:
    options = vars(invocation.options)
    request_id = options.get("request_id")
    is_write = not invocation.operation.route.startswith("GET") and not options.get("dry_run")
    if request_id and is_write and isinstance(error, errors.UnavailableError):
        # A read before the write has failed, and an earlier run with `request_id` may take effect.
        fields = {"status": "unknown", "request_id": request_id, "final": False}
        error = errors.UnknownOutcomeError(error.response | fields)
        invocation.recovery_hint = invocation.recovery_hint or (
            "an earlier run with this request id may take effect; repeat the command"
        )
    label, exit_code = _LABELS_AND_EXIT_CODES[type(error)]
    if invocation.options.output == "json":
        output.print_json(error.response)
    if error.response.get("status") == "dry_run":
        label = "would be rejected"
    output.print_diagnostic(f"{label}: {error}".replace('"force": true', "--force"))
    if pending_daemons := error.response.get("barrier", error.response).get("pending_daemons"):
        output.print_diagnostic(f"pending daemons: {output.format_value(pending_daemons)}")
    if pending_pgs := error.response.get("barrier", error.response).get("pending_pgs"):
        names = [f"{pg['pool']}/{pg['pg']}" for pg in pending_pgs]
        output.print_diagnostic(f"pending PGs: {output.format_names(names)}")
    may_have_effect = isinstance(error, (errors.UnknownOutcomeError, errors.BarrierTimeoutError))
    if invocation.recovery_hint and (may_have_effect or invocation.is_partly_applied):
        output.print_diagnostic(invocation.recovery_hint)
    if error.response.get("status") == "refused" and request_id and not error.is_final:
        output.print_diagnostic(
            "this describes only this run: an earlier run with this request id may take effect; "
            f"`command cancel {shlex.quote(request_id)}` gives the final result"
        )
    if error.code == "unauthorized" and (request_id or may_have_effect):
        output.print_diagnostic(
            "the request may have replaced the token in use: after a rotation, run `command cancel` with the new "
            "secret in --token-file; after a revocation, run `audit` with another token"
        )
    _warn_if_stale(error.response)
    return exit_code
