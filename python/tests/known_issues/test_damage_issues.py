"""Open bugs in the subject of `storage/test_damage.py`."""

import pytest
from storage import test_damage

from . import mark_known_issue


@pytest.mark.parametrize(
    "bit_mask",
    [pytest.param(0b11, marks=mark_known_issue("H12: only one bit is corrected", strict=True))],
)
def test_file_store_starts_with_a_damaged_trailer(testbed, node, bit_mask):
    test_damage.test_file_store_starts_with_a_damaged_trailer(testbed, node, bit_mask)
