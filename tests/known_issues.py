"""Marks the tests of the bugs in `docs/known-issues.md`."""

import pytest


def mark_known_issue(reason):
    """Expect a failed assertion. Any other exception, such as a setup's timeout, fails the test."""
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)
