"""Keeps state consistent although a signal handler can raise an exception between any two bytecode instructions."""

import collections
import operator
import sys
import threading
from collections.abc import Callable
from typing import Any


def run_atomically(*steps: Callable[[], object]) -> None:
    """Each step must be implemented in C, such as a `functools.partial` of a built-in, so that no handler can run."""
    call_step: Callable[[Any], object] = operator.call
    collections.deque(map(call_step, steps), maxlen=0)


def call_with_visitor(function: Callable[[Any], int], prototype: Any, visitor: Callable[..., None]) -> int:
    """Passes `visitor` to `function` as a C callback of type `prototype`, and raises the first exception in it.

    ctypes would discard that exception and continue. A handler can raise before the callback has entered its `try`
    block, which only `sys.unraisablehook` observes.
    """
    errors: list[BaseException] = []

    def call_visitor(*arguments: Any) -> None:
        try:
            if not errors:
                visitor(*arguments)
        except BaseException as error:
            errors.append(error)

    callback = prototype(call_visitor)
    reports: list[Any] = []
    previous_hook = sys.unraisablehook
    if threading.current_thread() is threading.main_thread():  # No other thread runs signal handlers.
        try:
            sys.unraisablehook = reports.append
            result = function(callback)
        finally:
            sys.unraisablehook = previous_hook
    else:
        result = function(callback)
    for report in reports:
        frame = report.exc_traceback and report.exc_traceback.tb_frame
        if report.object is call_visitor or (frame and frame.f_code is call_visitor.__code__):
            errors.append(report.exc_value)
        else:
            previous_hook(report)
    if errors:
        raise errors[0]
    return result
