"""Tests of open bugs. Each asserts the promised behaviour, and is marked as expected to fail.

A fix removes its test's `mark_known_issue`, and moves the test to its feature's directory.
`pytest --runxfail` shows how each test fails.
"""

import pytest


def mark_known_issue(reason, *, strict=False, raises=AssertionError):
    """Expect the test's body to raise `raises`. Any other error fails the test.

    `reason` starts with the bug's ID. With `strict`, a pass fails the run, so use it only if the
    bug shows at any load of the machine.
    """
    return pytest.mark.xfail(reason=reason, raises=raises, strict=strict)
