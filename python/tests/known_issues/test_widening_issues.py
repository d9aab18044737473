"""Open bugs of columns that change their type."""

from . import mark_known_issue


@mark_known_issue("L118: a row that if_greater skips still widens its columns", strict=True)
def test_skipped_upsert_changes_no_stored_value(table):
    rows = [{"id": 1, "released": "2024-01-31"}, {"id": 2, "released": ""}]
    table.add([row | {"revision": 5} for row in rows])
    stale_row = {"id": 1, "revision": 1, "released": "2024-01-30 10:00:00"}
    table.upsert([stale_row], if_greater="revision")
    assert table.search().select("released").to_list() == rows
