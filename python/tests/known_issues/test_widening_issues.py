"""Open bugs of columns that change their type."""

import pyarrow as pa
from harness import IMPORT_PREFIX, encode_parquet

from . import mark_known_issue


@mark_known_issue("L118: a row that an import skips still widens its columns", strict=True)
def test_skipped_row_of_an_import_changes_no_stored_value(testbed, node):
    table = node.create_table([{"id": 1, "revision": 5, "price": 2}])
    stale_rows = pa.table({"id": [1], "revision": [1], "price": [1.5]})
    testbed.write_object("incoming/rows.parquet", encode_parquet(stale_rows))
    table.import_parquet(IMPORT_PREFIX, mode="upsert", if_greater="revision").wait()
    assert repr(table.search().select("price").to_list()[0]["price"]) == "2"
