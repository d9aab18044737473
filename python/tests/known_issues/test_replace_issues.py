"""Open bugs of imports that replace a table's rows."""

import pyarrow as pa
from harness import IMPORT_PREFIX, encode_parquet

from . import mark_known_issue


def create_rows(first_value):
    return pa.table({"id": [1, 1, 2], "ts": [first_value, 9, 1], "tag": ["a", "deleted", "a"]})


@mark_known_issue("L122: a repeated key is compared by a row that a later delete has removed")
def test_replace_keeps_the_greater_of_the_rows_that_a_delete_leaves(testbed, node):
    table = node.create_table(create_rows(5))
    options = {"since_version": table.describe()["version"], "if_greater": "ts"}
    table.delete("tag = 'deleted'")
    testbed.write_object("incoming/rows.parquet", encode_parquet(create_rows(4)))
    table.import_parquet(IMPORT_PREFIX, mode="replace", **options).wait()
    assert table.search().where("id = 1").select("ts").to_list() == [{"id": 1, "ts": 5}]
