"""Polling for a condition."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def wait_until(get_value: Callable[[], T | None], description: str, timeout_s: float = 60) -> T:
    """Returns the first true result of `get_value`. An OSError, such as a refused connection, counts as false."""
    deadline = time.monotonic() + timeout_s
    last_error = None
    while time.monotonic() < deadline:
        try:
            if value := get_value():
                return value
        except OSError as error:
            last_error = error
        time.sleep(0.02)
    raise AssertionError(f"timeout after {timeout_s} s waiting for: {description}") from last_error
