"""Expected failures that a failure of the test's setup does not satisfy."""

import pytest


class BrokenPromiseError(AssertionError):
    pass


def check_promise(is_kept: bool, description: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(description)


def mark_known_issue(reason: str) -> pytest.MarkDecorator:
    """The test must fail in check_promise()."""
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)
