"""Open bugs in the subject of `writes/test_name_reuse.py`."""

import pytest
from writes import test_name_reuse

from . import mark_known_issue


@pytest.mark.parametrize(
    "restarts_creator",
    [pytest.param(True, marks=mark_known_issue("A60: a new process deletes the record"))],
)
def test_damaged_record_does_not_hide_a_cut_off_node(testbed, restarts_creator):
    test_name_reuse.test_damaged_record_does_not_hide_a_cut_off_node(testbed, restarts_creator)
