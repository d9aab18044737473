"""Deletes by an indexed column, whose index also lists rows that were deleted earlier."""

import pytest
from harness import run_concurrently
from stagedex import ScalarIndex

# Over the 32 deletion files of a commit, so that the other offsets stay in the manifest.
FILE_COUNT = 50
FILE_ROW_COUNT = 10


@pytest.mark.parametrize("client_count", [1, 16])
def test_repeated_delete_by_an_indexed_column_changes_no_row(node, client_count):
    table = node.create_table([{"id": -2, "parity": 0}], ScalarIndex("id"), auto_index=False)
    row_count = FILE_COUNT * FILE_ROW_COUNT
    for first_key in range(0, row_count, FILE_ROW_COUNT):
        keys = range(first_key, first_key + FILE_ROW_COUNT)
        table.add([{"id": key, "parity": key % 2} for key in keys])
    # A build of a further index does not compact.
    table.create_index(ScalarIndex("parity")).wait()

    def delete_odd_rows(_):
        return node.send_post("delete", {"filter": "parity = 1"}).require_success()["row_count"]

    deleted_counts = [sum(run_concurrently(delete_odd_rows, range(client_count))) for _ in range(3)]
    rows = table.search().consistency("strong").limit(row_count).to_list()
    assert [row["id"] for row in rows] == list(range(-2, row_count, 2))
    assert table.count_rows() == len(rows)
    assert deleted_counts == [row_count // 2, 0, 0]
