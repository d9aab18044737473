"""Open bugs in the subject of `storage/test_damage.py`."""

import pytest
from harness import TABLE
from storage import test_damage

from . import mark_known_issue


@pytest.mark.parametrize(
    "bit_mask",
    [pytest.param(0b11, marks=mark_known_issue("H12: only one bit is corrected", strict=True))],
)
def test_file_store_starts_with_a_damaged_trailer(testbed, node, bit_mask):
    test_damage.test_file_store_starts_with_a_damaged_trailer(testbed, node, bit_mask)


@mark_known_issue("L113: a lost commit without a file leaves no evidence of its version number")
def test_repair_does_not_reuse_the_number_of_a_lost_commit_without_a_file(testbed, node):
    table = node.create_table([{"id": 1}], auto_index=False)
    earlier_keys = set(testbed.list_objects(f"data/tables/{TABLE}"))
    column = {"name": "brand", "type": "string"}
    lost_version = node.send_post("columns", column).require_success()["version"]

    def delete_last_commit():
        later_keys = set(testbed.list_objects(f"data/tables/{TABLE}")) - earlier_keys
        for key in [*later_keys, f"data/heads/{TABLE}"]:
            testbed.open_bucket().delete_file(key)

    test_damage.restart_after_change(testbed, node, delete_last_commit)
    connection = node.connect()
    candidates = connection.repair_table(table.name, dry_run=True)["candidates"]
    manifest = candidates[0]["manifest"] if candidates else None
    assert connection.repair_table(table.name, manifest=manifest)["version"] > lost_version
