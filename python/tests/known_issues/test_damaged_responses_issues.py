"""Open bugs in the subject of `storage/test_damaged_responses.py`."""

import pytest
from storage import test_damaged_responses

from . import mark_known_issue


@pytest.mark.parametrize(
    "status",
    [pytest.param(404, marks=mark_known_issue("H51: one 404 of a read is trusted"))],
)
def test_damaged_status_fails_no_first_query(testbed, status):
    test_damaged_responses.test_damaged_status_fails_no_first_query(testbed, status)
