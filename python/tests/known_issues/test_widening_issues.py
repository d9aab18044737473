"""Open bugs in the subject of `writes/test_excluded_rows.py`."""

from writes.test_excluded_rows import read_rows, run_import_with_overtaken_selections

from . import mark_known_issue


@mark_known_issue("L130: an import chooses its schema at most twice", strict=True)
def test_row_that_is_superseded_after_the_second_selection_widens_no_column(testbed):
    table, _ = run_import_with_overtaken_selections(testbed, [1.5, 1.5, 7.0])
    assert read_rows(table)[0]["price"] == "2"
