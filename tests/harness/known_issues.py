"""Expected failures that a failure of the test's setup does not satisfy."""

import contextlib
import time
from collections.abc import Callable

import pytest


class BrokenPromiseError(AssertionError):
    pass


def check_promise(is_kept: bool, description: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(description)


def mark_known_issue(issue_id: str, reason: str) -> pytest.MarkDecorator:
    """The test must fail in check_promise(). `issue_id` is the id of a row of the known issues in README.md."""
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=f"{issue_id}: {reason}")


def is_reached_within(condition: Callable[[], bool], timeout_s: float) -> bool:
    """As wait_until(), but returns False after the timeout."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if condition():
                return True
        time.sleep(0.02)
    return False
